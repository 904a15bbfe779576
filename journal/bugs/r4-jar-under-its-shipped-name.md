# A jar was denied under the name that it is shipped with

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** Stock Tomcat, jars as Quarkus, Ivy and Eclipse name them, and Bouncy Castle's `-160.jar` gave a verified no. A jar with no group also matched its artifact in any group.

**Cause.** The file's name won over the manifest, and only one reading was kept.

**Fix.** Each name is an item, and the version holds all its readings. A group counts only if the jar's packages or manifest show it, and otherwise the host fails.

**Cost.** A few affected jars that matched now fail. [The decision](../every-reading-of-a-library.md) has the numbers.

**Test.** `a_jar_is_found_by_every_reading_of_its_name_and_only_in_a_group_that_it_shows`, in `crates/tallyproof/tests/scanner/libraries.rs`, and `a_list_finds_a_library_by_any_reading_and_fails_where_readings_disagree`, in `crates/question/tests/libraries.rs`.
