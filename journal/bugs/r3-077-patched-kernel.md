# A patched kernel was older than its own package

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** Debian's 6.1.76-1 said yes to `kernel < "6.1.76-1"`, and SUSE's likewise.

**Cause.** A kernel's name lacks Debian's revision and SUSE's last number, and other parts of it were compared instead.

**Fix.** The fact `kernel_revision` has Debian's, from the description of the build. Where that cannot decide, the host fails. SUSE's last number is not compared.

**Cost.** One more reserved name of a fact.

**Test.** `a_kernel_is_as_old_as_the_package_that_it_came_from`, in `crates/question/tests/false_answers.rs`.
