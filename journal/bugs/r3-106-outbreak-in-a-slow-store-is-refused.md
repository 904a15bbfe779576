# An outbreak in a slow store is refused as "the leader was lost"

**State:** fixed

**Found by** a model testing the core.

**How it showed.** One store of 100 replied 2 s late, and had all 20 matches. Up to nine in ten questions about them got 503, though the leader stayed and had every receipt.

**Cause.** The question's missing witnesses were weighed against a trial of `true`, which needs few or none from that store. The trial seemed ahead, so the leader disowned its answer. Every refusal of forwarding had the same reason.

**Fix.** An answer is disowned only if the trial lacked under half of what the answer's own trouble would have cost a trial. The witnesses of non-matches show that. A refusal says whether the leader was lost, late or outdone, or time ran out.

**Test.** `a_trial_refutes_only_an_answer_that_lacks_what_it_has_brought` in `crates/asking/src/handover.rs`.

**Cost.** None.
