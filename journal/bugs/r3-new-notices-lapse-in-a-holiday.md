# Notices lapse on the fifth day of a holiday

**State:** fixed

**Found by** a model testing counts.

**How it showed.** Answers were `suspect` from the fifth day of a holiday that an admin had set.

**Cause.** A holiday only kept a store from being overdue. Its hosts' four days ran on.

**Fix.** A lease leaves out its store's holidays, wherever it is read. One that had ended is not revived. A holiday is kept after its end while a notice depends on it, and so is the past part of one that is set again or cancelled.

**Test.** `a_notice_grows_no_older_in_a_holiday_even_one_that_is_set_again_or_has_ended` in `crates/tallyproof/tests/fleet/opening.rs`.

**Cost.** None.
