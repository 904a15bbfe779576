# An idle sweep could spoil the scene of a test of clones

**State:** fixed

**Found by** CI, and a model tracing its failure.

**How it showed.** `a_host_whose_run_the_ledger_does_not_name_is_heard_and_gets_leave_again` gave up waiting for a notice to be taken. Its logs were not kept.

**Cause.** The test. It gives two notices in a running host's name, "off" and then "on". A sweep between them makes the real agent call, and it rightly gets leave again. The second notice is then a clone's, and is refused for good.
An idle sweep was doubted at first, because the test seemed to get there 4 to 6 s before one was due. But they come every 9.8 to 18.2 s, and not every 14. The test gets there 4 to 15 s after its last question, since the first check-in is at a random time.
With 19 s between the notices, it failed in the same words twice of two.

**Fix.** The agent is paused for the two notices. With the same 19 s between them, the test then passed twice of two. What it demands is the same.

**Cost.** If the two notices take over a second, the agent may notice its pause and call by itself. That run of the test then shows less, and still passes.
