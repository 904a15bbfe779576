# A list of work missed its advisory's new list, and a new indicator

**State:** fixed

**Found by** the model that made hunts follow their lists.

**How it showed.** An advisory of addresses gained domains, and a hunt with `--until-no` went on asking about addresses alone, so it could close while hosts matched. One that searched `indicator_scans` kept its no's when another indicator was published, and its matches could never be cleared. One that began before its indicator was published got no answers.

**Cause.** A batch could revise only the versions of the lists.

**Fix.** It revises the question, the lists and the indicators' tags together. The question grows by [the code that monitors use](r4-monitor-follows-its-advisory.md), and the same people may add to such a family. An answer does not name its tags, so for 5 s after those change no no is taken.

**Test.** `a_hunt_until_no_asks_about_a_kind_that_its_advisorys_publisher_adds_and_nobody_else_may` and `a_hunt_until_no_goes_by_an_indicator_that_was_published_after_it_began`.

**Cost.** At first, matches under a wider question [were not signed](r4-wider-question-was-not-signed.md).
