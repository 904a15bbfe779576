# A dropped file that is a broken link leaves the default in its place

**State:** fixed

**How it showed.** `20-scanner.json` was a link that could not be followed, and the host answered with `"infected": false` from `10-defaults.json`.

**Cause.** Whatever could not be shown to be a regular file was passed over.

**Fix.** It now counts as a file that cannot be read, which takes away the earlier files' facts.

**Test.** `a_default_does_not_stand_in_for_a_later_link_that_cannot_be_followed` in `crates/facts/tests/logs.rs`.

**Cost.** None.

**Checked.** Somebody else tried it as an ordinary user, with a link that loops, dangles, leads through a file or into a locked directory, or to a file that cannot be read. Each took the default away. A directory, a pipe or a link to `/dev/null` still counts as no file. A file that is not JSON left the default, which is [a bug of its own](new-a-file-that-is-not-json-leaves-a-default.md).
