# 31. After a restore, hosts may answer from an older rule of the same name

**State:** fixed

**How it showed.** A host that had not fetched the new list said no from the rule that the name had before the restore. It showed once the host was kept from fetching.

**Cause.** A question named an indicator, and nothing said which definition the name stood for.

**Fix.** A sweep has a tag for each question or grouping that reads indicators, made from their digests. A host whose own list gives another tag fails that question. Questions about other indicators are answered as before. A least version of the list would have done less: it relies on the clock, and fails every question in the sweep.

**Test.** `after_a_restore_a_host_does_not_answer_from_the_rule_that_a_name_had_before` in `crates/tallyproof/tests/fleet/indicators.rs`.

**Cost.** Four bytes for each such question, after the fields that older agents know. They ignore the tags, so they keep the bug until they are upgraded.

**Checked.** A host fetched only a list with a higher number. So if a restore brought back a withdrawn indicator, or the new list's number was no higher, it failed those questions until some later list. A tag that differs now makes it fetch, whatever the numbers: `after_a_restore_a_host_goes_back_to_a_list_with_a_lower_number`. A pause that hid this is gone from the first test, and both fail without the change.
