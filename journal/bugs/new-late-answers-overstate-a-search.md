# Answers from a kept store make a host's search claim too much

**State:** fixed

**How it showed.** After 40 old answers had been saved late, a host's matches were said to have been searched back 32 hours, although a match of a minute ago had not been reached.

**Cause.** History is in the order of saving, and the search took that for the order of asking. `searched_from` was the date of the last answer read, and the first match for a question passed for its latest.

**Fix.** `searched_from` is no earlier than the latest of the next 50,000 answers that were not searched. Matches are chosen and sorted by their dates. History itself stays in the order of saving, on which its pages and the streams depend, and each answer shows its own date.

**Test.** `answers_that_come_back_late_hide_no_newer_match` in `crates/tallyproof/tests/fleet/kept_stores.rs`.

**Cost.** A search that stops early reads up to 50,000 more labels, which was not timed. More late answers than that in a row could still hide a newer one from the bound.

**Checked.** Somebody else took the bound out, and the test failed. Reading it found nothing more.
