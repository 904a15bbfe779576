# A search of a Maven name saw only one spelling

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** `l.name.startsWith("log4j")` was a no where `l.name == "log4j-core"` was true.

**Cause.** Only equality knew a name's spellings.

**Fix.** Searches and patterns try the artifact too, and PyPI's own spelling. They fail if a missing group that the jar hints at may matter.

**Cost.** A search for a group that a jar shows no trace of is still a no.

**Test.** `a_search_of_a_librarys_name_tries_each_spelling_and_fails_if_a_missing_group_may_matter`, in `crates/question/tests/libraries.rs`.
