# 35. The console's form changes a monitor's question

**State:** fixed

**How it showed.** Editing the period of a firing monitor, whose question had a comment and a second line, saved another question. The monitor then recovered.

**Cause.** The form replaced line breaks with spaces, so the comment swallowed the rest.

**Fix.** The field is a textarea, in which Enter still saves. A question that was not touched is sent back byte for byte, and questions are shown with their line breaks.

**Test.** "a question of several lines, with a comment, means the same as a monitor" and "editing a monitor's period leaves its question and its alert alone" in `crates/tallyproof/tests/console/misread.test.js`.

**Cost.** None.

**Checked.** The browser tests pass. The same mistake was in `ask --host` and the host page, where a comment swallowed the closing bracket and the question was refused. That is fixed, and `a_host_that_is_asked_alone_is_said_not_to_match_only_if_it_said_so` has the case.
