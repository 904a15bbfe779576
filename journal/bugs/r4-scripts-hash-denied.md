# A script that ran was recorded only with its interpreter's hash

**State:** partly fixed

**Found by** a model testing the clients and connectors.

**How it showed.** `list check` of a running shell script's SHA-256 said that no host matches.

**Cause.** By the time that the kernel reports an `exec`, its file is the interpreter.

**Fix.** The kernel passes the script's name to the interpreter, which shows that there is one. The recorder looks for that file among those that the process holds, or under the process's root, and gives it an entry of its own. It has a hash only if the file has not changed since the start. A probe of the script's own file would be exact, but needs `fentry` or kprobes, which the recorder does not ask of a kernel.

**Test.** `crates/recorder/tests/kernel/scripts.rs`.

**Cost.** One more entry for each script. A brief one that was called by a relative path or in a container has no hash, so its host fails a question about hashes for that period.
A model that tried the fix found that this is common: 20 of 20 brief runs of `./x.sh`, and 4 or 5 entries for one upgrade by dpkg. So `list check` of hashes is `incomplete` on ordinary hosts, where 0.3.0 gave a verified no. The fix stays, since a brief script that deletes itself is just what a dropper is, and that no was false. The exact probe would end the cost.
