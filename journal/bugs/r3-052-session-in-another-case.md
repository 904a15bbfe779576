# A session under another spelling outlives its end

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** An admin session of `Ann@Example.com` outlasted a demotion and `session end`.

**Cause.** Sessions and owners were found by the letters of a name.

**Fix.** A session saves the provider's subject, and is ended by that. Older sessions go by the name in any case, as do the owners of things.

**Test.** `a person's sessions end together, however their address is spelt` in `crates/tallyproof/tests/console/sign-on.test.js`.

**Cost.** One more JSON field in a session's row.
