# The lead moves for nothing when one outage closely follows another

**State:** fixed

**How it showed.** A browser test failed twice, and a loop of it once in 15 runs. The whole fleet came back, and about a second later a third of it went dark. The first answer after that had the right count and was rightly `suspect`, but took 4.7 s and was not `exact`.

**Cause.** A trial for the first outage ran in the gap, and heard every host. The leader's own sweep for comparison began 0.4 s later, met the second outage, and lacked far more. So it gave way after 3.9 s, and the question was asked again with 0.7 s left. The rule of [bug 74](74-a-leader-that-hears-less.md) that passes over a trial for earlier trouble did not apply. It needs a calm sweep between the outages, and never passes over two in a row. The log does not show which of these held it back.

**Fix.** None was tried. A second trial would tell this from a leader whose link has just failed, but would delay every handover that is needed, and questions wait for those.

**Test.** `nor_do_they_just_after_another_outage` in `crates/asking/src/handover.rs` is expected to fail. It shows the rule alone, with no fleet. The browser test was about a watch's wording, and [now allows for an answer that is not exact](../replaced-tests.md#a-watch-whose-first-answer-is-not-exact).

**Cost.** None.

**Since [takeover](../takeover.md)** there are no trials, so this cannot happen, and its test is gone.
