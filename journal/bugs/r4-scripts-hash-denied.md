# A script that ran was recorded only with its interpreter's hash

**State:** partly fixed

**Found by** a model testing the clients and connectors.

**How it showed.** `list check` of a running shell script's SHA-256 said that no host matches.

**Cause.** By the time that the kernel reports an `exec`, its file is the interpreter.

**Fix.** A script gets an entry of its own. The first version looked for its file up to 250 ms later, through the process. So 20 of 20 brief runs of `./x.sh` had no hash, and nor had 4 entries of one upgrade by dpkg, and ordinary hosts failed `list check` of hashes. Now the probe of `exec` says that there was a script, in which directory it was called, and which other processes have its root. It wakes the recorder, which finds and reads the file at once, on a thread of its own. [The design](../finding-a-script.md) has the options and figures.

**Test.** `crates/recorder/tests/kernel/scripts.rs`. `a_brief_script_that_is_moved_before_the_recorder_gets_to_run_has_its_hash` is expected to fail.

**Cost.** One more entry for each script, and a waking of the recorder. A host still fails questions about hashes for the period if a script was changed, moved or deleted before the recorder got a processor, or was written within 30 ms before it ran and had ended by then, or is on tmpfs.
