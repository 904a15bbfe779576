# A version that could not be read was unequal to all

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** `== "5.6*"`, or a package's whole file name, was a silent no.

**Cause.** Equality turned the failure into false, in published lists too, and a wildcard was read as a letter.

**Fix.** It fails, unless the text has no digit or the installed text is itself no version. `5.x.x` and leading spaces are read.

**Cost.** Nothing.

**Test.** `a_version_that_cannot_be_read_is_not_just_unequal`, in `crates/question/tests/false_answers.rs`.
