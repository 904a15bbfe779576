# 33. A monitor recovers while its question fails on most hosts

**State:** fixed

**How it showed.** With 120 of 200 hosts failing, a monitor sent `recovered`, from checks whose `at_most` was 0.

**Cause.** Any `verified` answer could clear a monitor, and hosts that failed were left out of `at_most`.

**Fix.** Only a healthy check can clear it, which also rules out one that no host could match. Up to a tenth may fail, and are taken to match as often as the rest, so a few broken hosts do not keep it firing. Beyond that, `at_most` includes them all.

**Test.** `a_monitor_does_not_recover_while_its_question_fails_on_many_hosts` in `crates/lab/tests/interface/monitors.rs`.

**Cost.** A monitor whose question always fails on over a tenth of its hosts keeps firing until the question guards that fact.

**Checked.** Matches that began to fail the question, among others that were unplugged or switched off, at 20% loss and through two failovers, brought no recovery.
