# A pattern or an outer list denied a signature of the source that a host lacks

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** With YARA alone, `s.matches("Skimmer|sid:2027501")` was a no.

**Cause.** A pattern was judged by its shortest match, and it and a list's items only as parts of a name.

**Fix.** Each alternative is judged. One that is anchored at both ends, or an item under `==`, is a whole name.

**Cost.** Nothing.

**Test.** `no_pattern_or_outer_list_denies_the_other_sources_signature`, in `crates/question/tests/false_answers.rs`.
