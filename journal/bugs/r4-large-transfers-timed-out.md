# Large transfers failed on an ordinary link

**State:** fixed

**Found by** models testing the limits and the clients.

**How it showed.** At 8 Mbit/s, `hunt export` and `list show --entries` timed out. The console could neither export a hunt of 14 MB nor publish 200,000 hashes, and said that no querier could be reached.

**Cause.** Ten seconds covered the whole transfer, except on a list of routes in the command line, which lacked these.

**Fix.** That list is gone. A reply may take as long as it needs, if it never pauses for 10 s. The console also allows an upload the time for 1 Mbit/s.

**Test.** `a_reply_that_keeps_coming_may_take_as_long_as_its_link_needs`, and "a list that takes long to go up a slow link is published" in Chromium.
