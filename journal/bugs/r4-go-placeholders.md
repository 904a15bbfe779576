# Advisories for Go could only say no

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** Records for `toolchain`, a program stamped with a commit, a module replaced by a folder, and a package's path in place of its module's all gave a verified no.

**Cause.** Placeholders were taken for versions, and names were compared whole.

**Fix.** A list judges each much-listed module once for each version, since 100 programs with `stdlib` took more steps than a question may. Go's commands are `toolchain`. A placeholder settles nothing. A name within a module fails in the affected versions, unless the program has a closer module.

**Cost.** An advisory for a nested module that a program lacks fails if the outer module's version is in its range.

**Test.** `a_go_program_is_not_denied_by_a_placeholder_or_by_the_name_of_a_package`, in `crates/tallyproof/tests/scanner/libraries.rs`.
