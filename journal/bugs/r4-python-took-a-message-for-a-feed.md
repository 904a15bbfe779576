# Python replaced a list with a server's message

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A feed replied "Your IP 203.0.113.9 has been blocked". The loop in the manual replaced 199 addresses with that one, and a firing monitor recovered.

**Cause.** The queriers refuse such a text only if they are told which list it would replace, and `read_feed` does not know that.

**Fix.** The entries of a short text keep the request that read them. `publish_list` repeats it with the name first. An argument for the name would have left every existing script as it was.

**Test.** In `python/tests/test_client.py`, with the other checks of lists.

**Cost.** Entries that a script copies into a list of its own are not checked.
