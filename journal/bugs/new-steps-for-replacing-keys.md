# The guide's steps for replacing keys fail

**State:** fixed

**How it showed.** Every procedure under "Rotating keys" was followed word for word, with three queriers, three relays and four agents as processes, and each querier in its own copy of its directory. That was done on a new fleet, after a restore and after a replacement. A token, an agent's key, a querier's HTTPS key, the certificate authority and the fleet key were replaced each time. Four things failed.

1. A relay with a new key stayed `waiting`, and its old name was gone.
2. After the queriers' key was replaced, a machine that was set up from `fleet/` could not join.
3. Replacing that key a second time left the first querier unable to start.
4. So did restoring a backup from before it was replaced, for all of them.

**Cause.** The guide did not say to restart the relay, or to update the queriers' directories in `fleet/`. Its first step overwrote the key in use with the fleet's first. It said to keep the old line, but not where to put it back.

**Fix.** The guide says each of these. All the procedures were then followed again, and worked.

**Test.** The three in `crates/tallyproof/tests/fleet/key_procedures.rs` follow the steps with real processes. They also quote each step that was missing, and fail if the guide no longer gives it.

**Cost.** None.

**Checked.** Somebody else replaced the queriers' key while questions were asked, and killed a querier in the middle of the rotation. All 88 answers were verified and saved, and the evidence of the first and the last verified. A backup from afterwards was restored without the old line, and the fleet then enrolled a host and rotated again.
