# A closed hunt was read with the present state

**State:** fixed

**Found by** two models, testing the console and the clients.

**How it showed.** A stopped hunt's pending hosts turned from switched off to running. `stack` exited with 0 while three hosts in ten were away. In the console, a taken name showed the old hunt as if it were new, and the table of values kept fixed hosts.

**Cause.** Reasons were worked out for each reader. Each client had its own rule for the exit code, which left out the away.

**Fix.** The leader saves the reasons with the final counts, just after the hunt closes. The querier says `too_many_silent`, by an answer's default shares, and both clients go by that. The console refuses a taken name, and redraws the values when a match ends.

**Test.** `crates/tallyproof/tests/console/hunts.test.js`. The exit code has only the script that found it.

**Cost.** One row for each closed hunt. Those that 0.3.0 closed have no reasons, and now show none.
