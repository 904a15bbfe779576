# One host without a list delays `monitor.stopped`

**State:** fixed

**Found by** a model following up a design review.

**How it showed.** The question failed everywhere, and health stayed `verified`.

**Cause.** Any incomplete check with a lacking host was taken for a list on its way.

**Fix.** The cause of a status is the enum `Shortfall`. A check awaits a list only if it would be healthy once every host had it.

**Test.** `hosts_that_lack_a_list_do_not_excuse_a_question_that_fails_on_the_others` in `crates/monitors/src/histories.rs`.

**Cost.** None.
