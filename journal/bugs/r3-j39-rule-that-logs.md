# A rule that imports `console` was refused

**State:** fixed for `console`

**Found by** a model trying published rules.

**How it showed.** The rule could not be published, though YARA runs it.

**Cause.** `boreal` has the module only if it is given somewhere to log.

**Fix.** It logs nowhere. `magic` and `cuckoo` are still refused: one needs libmagic's database on each host, and the other a sandbox's report.

**Test.** `a_rule_that_logs_is_run` in `crates/tallyproof/tests/scanner/as_published.rs`.

**Cost.** None.
