# 28. Patterns, times and durations differ from CEL's

**State:** fixed

**How it showed.** `\>` in a pattern did not match `>`, `getHours()` ignored UTC for a time with an offset, and `duration("1h 30m")` was an hour.

**Cause.** `regex-syntax` has syntax that RE2 lacks. The `cel` crate keeps a time's offset, and ignores what follows the first valid part of a duration.

**Fix.** `\<`, `\>` and `\s` mean what they do in RE2. Nested classes, set operations and counts with spaces are refused. Times are converted to UTC, and a duration's whole text is checked.

**Test.** `crates/question/tests/standard_cel.rs`.

**Cost.** During an upgrade, old and new agents give different verdicts on such questions.

**Checked.** Of 22 more patterns, times and durations, one gave a no that the documents do not explain: RE2 takes `{01}` for plain text. It is now refused.
Of about 375,000 expressions run against CEL's C++ library, a leap second and a duration's `getMilliseconds` could give a false no. The first now fails, and so does the second from one second on, where the specification and cel-go disagree. Our text for times and durations is the specification's, which leaves that of a double open.
