# A successor's `verified` can replace the `suspect` of a leader that gave way

**State:** fixed

**Found by** a model working on [forwarding](../forwarding.md).

**How it shows.** A leader lacks hosts that another querier reaches, and gives way. Its poor answer is dropped, and the analyst gets the successor's.

**Cause.** A leader gives way only when another would hear more. A fault of its own link, and relays that hide hosts from it alone, give it the same bytes.

**At first** no fix was built. Keeping the first answer would make every fault of a leader's link a false `suspect`, and would throw away a count that heard the missing hosts. A warning would change no status. The successor's answer stands on its own evidence, and it is told who testified to the first, so relays that go on hiding those hosts make it `suspect` too.

**Fix.** Trials are gone, and no sweeper disowns an answer ([takeover](../takeover.md)). A handover moves the open sweep itself, and the first answer that stands is the one that is given.

**Test.** `a_second_verified_does_not_replace_a_first_suspect_that_had_its_time` in `crates/protocol/src/forwarding/tests.rs`.
