# An agent is deaf while another program deletes network interfaces

**State:** fixed

**How it showed.** In the audit, 27 of 240 agents went unheard in the same second, while network namespaces were being deleted on their machine. They were listed, so no answer was wrong.

**Cause.** An agent looked for its LAN on the thread that answers, each minute and at each new store config. Listing the interfaces waits for a lock that the kernel holds while it deletes any.

**Fix.** That runs on a thread of its own. The agent waits 20 ms for it, and then goes on answering from the segment that it was on.

**Test.** `a_discovery_that_the_kernel_holds_up_does_not_hold_up_answering` in `crates/agent/src/lan.rs`. It fails if the agent waits for the result.

**Cost.** One short-lived thread a minute.

**Checked.** Somebody else held up every listing of the interfaces for 200 ms, so that each result came late, and ran `scripts/test-lans`. All 111 answers were right, and a host that moved was on its new LAN within a second.
