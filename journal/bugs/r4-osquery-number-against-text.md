# A number that osquery logs as a number is denied as text

**State:** fixed

**Found by** a model that was mending false no's.

**How it showed.** `row.port == "4444"` matches a host whose osquery logs text, and is a no on one that runs it with `--logger_numerics`.

**Cause.** A column's text is also read as a number, but its number is not also read as text.

**Fix.** In a question that reads `osquery`, a number equals its digits, and 1 and 0 equal true and false. A column's fractions count as numbers too, and two numeric texts are ordered as numbers. Making text of every column would have broken arithmetic for those who log numbers.

**Test.** `a_column_compares_alike_whether_osquery_logs_it_as_text_or_as_a_number`.

**Cost.** The rule also holds for other facts in such a question.
