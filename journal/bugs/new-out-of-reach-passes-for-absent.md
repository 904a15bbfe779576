# A package database or a process that is out of reach passes for absent

**State:** fixed

**How it showed.** A host had both dpkg and rpm, and the agent's user could not enter rpm's directory. It denied every rpm package. Likewise a process whose directory in `/proc` led to another file system, as after a mount on it, was left out of `processes`.

**Cause.** Any error in looking at a database was taken to mean that there is none. A process without a `status` was taken to have ended.

**Fix.** Only a file that does not exist is passed over. A process's directory that lacks its files and is on another device fails the reading.

**Test.** `a_package_database_that_cannot_be_reached_is_not_taken_to_be_absent` in `crates/facts/tests/wrong_facts.rs`, and `a_process_that_something_is_mounted_on_is_not_taken_to_have_ended` in `crates/facts/src/platform/linux/processes.rs`.

**Cost.** Such a host fails questions about `packages` or `processes`.

**Checked.** An unprivileged agent went on answering in a container, under `hidepid` with its group, among short-lived processes, and on Debian with an rpm directory that was empty or held an empty database. One that it cannot enter costs it `packages` even if it is empty, since it cannot tell. A real tmpfs on `/proc/PID` fails the reading. A part of `/proc` itself that is bound there still hides the process. That takes root, who can make the agent say anything, so it was left.
