# The part of a process's name that Linux cut was denied

**State:** fixed

**Found by** a model following the journal's leads.

**How it shows.** `contains`, `endsWith` and `matches` said no to the end of a name that `==` accepted.

**Cause.** They searched only the 15 bytes that were kept.

**Fix.** They fail on a cut name unless those bytes decide.

**Cost.** A host with any cut name fails such a search unless it matches. In osquery's rows that is any name of 15 bytes. So is one of just 15 that a program gives itself: `a_name_of_just_15_bytes_that_a_program_gives_itself_is_whole` is expected to fail.

**Test.** `the_part_of_a_name_that_was_cut_is_not_denied`, in `crates/question/tests/false_answers.rs`.
