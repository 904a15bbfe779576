# 25. A process name of over 15 bytes never matches

**State:** fixed

**How it showed.** `p.name == "tp-till-skimmer-daemon"` was false while that program ran.

**Cause.** The kernel keeps 15 bytes of a name.

**Fix.** The agent completes such a name from the program, the script or the link to the executable. A comparison with 15 bytes or more gets a warning that gives a test for both forms, since a process can hide the rest.

**Test.** `a_long_name_is_whole_for_a_program_and_for_a_script` in `crates/facts/tests/this_host.rs`.

**Cost.** A saved question that has the cut name no longer matches. Its answers have the warning, and the changelog says so.

**Checked.** The change was read, and the reproduction was run again. Nothing was found beyond the cost above.
