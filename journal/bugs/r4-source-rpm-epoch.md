# A source rpm was judged by a guessed epoch

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** With `device-mapper-libs` and no `lvm2`, a mended host matched for ever. With another package's higher epoch, an affected host said no.

**Cause.** A source's file name has no epoch, and the guess was compared as if it were known.

**Fix.** Unless a package has the source's name, a list compares without epochs. If a guessed epoch gives another verdict, the host fails.

**Cost.** A fix that raises the epoch and lowers the version is missed for a source whose packages show no epoch.

**Test.** `a_source_rpm_is_not_judged_by_an_epoch_that_was_guessed`, in `crates/question/tests/libraries.rs`.
