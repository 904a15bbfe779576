# A dropped file that is not JSON leaves the default in its place

**State:** fixed

**How it showed.** A later file held `{'infected': True}`, or an error message, and the host answered with `"infected": false` from an earlier one.

**Cause.** A bad file took away only the facts whose names it held in double quotes.

**Fix.** It takes away those that it names in any way. One that does not start as an object takes away the facts of all earlier files, as an empty one does.

**Test.** `a_later_dropped_file_that_is_not_json_does_not_leave_the_default` in `crates/facts/tests/wrong_facts.rs`.

**Cost.** More facts may be missing until the file is mended.

**Checked.** The test fails on the old code. Editors' lock, swap and backup files took no fact away, and nor did a later object with a stray comma that names other facts. A later `.json` file that is half written, an array or plain text takes away all earlier files' facts, as the documents say.
