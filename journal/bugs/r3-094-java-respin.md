# A respin of Java was older than its release

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** 11.0.20.1+1 was `< "11.0.20+8"`.

**Cause.** Builds were compared though the releases differed in a fourth number.

**Fix.** Where both sides have a build, all their numbers decide first.

**Cost.** Nothing.

**Test.** `a_respin_of_java_is_newer_than_its_release_and_a_downgrade_starts_as_it_really_is`, in `crates/question/tests/false_answers.rs`.
