# The second of two overlapping spans of an OSV range was lost

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** The events `introduced 0, last_affected 1.4.0, introduced 1.4.0, fixed 1.6.0` gave only `<=1.4.0`, so 1.5.0 was denied.

**Cause.** A start within an open span was dropped, and then so was its end.

**Fix.** Such a start is paired with the next end that has none, or else stays open if it is written just after a `last_affected` of the same version. The first fix remembered only one such start. A model testing it found that three spans in a row, or a second with no end, still lost versions.

**Test.** `spans_of_one_range_that_meet_or_overlap_are_both_kept` and `any_number_of_spans_of_one_range_may_meet_or_overlap`.
