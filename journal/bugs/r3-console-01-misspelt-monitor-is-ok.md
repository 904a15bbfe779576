# A monitor with a misspelt fact is shown as OK

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** Its question failed on all 19 servers of 2,000 hosts, and it was green after 2 s.

**Cause.** Any verified check was taken to show that the question's facts exist.

**Fix.** A fact is doubted until it is known, or a host gives a verdict that needs it. A monitor with such a fact has a warning. Making it `suspect` too was undone, since a tester found that sound monitors then stayed so for good. It also has a warning while it fails on enough hosts to fire it.

**Test.** `a_question_that_fails_on_the_few_hosts_that_could_match_is_never_ok` in `crates/lab/tests/interface/monitor_health.rs`, and `a monitor with a misspelt fact has a lasting warning, and is not OK` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** A monitor with a threshold of 0 has a warning while any host fails it.
