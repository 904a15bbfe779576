# An ordinary host failed every search of process names

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** `name.contains(...)` failed on a host with a Firefox tab, or with `systemd-journal` in osquery's rows.

**Cause.** [A cut name denies nothing](r3-081-cut-part-of-a-name.md), and these names were never restored.

**Fix.** osquery's names are restored from `path` or `cmdline`, by the code that restores the agent's own, and a kernel thread's is taken as it is. Firefox's processes name themselves, and nothing on the host shows the rest, so their names are listed.

**Cost.** Such a row has its whole `name`, which still equals the cut one, and `name_is_cut: false`. Any other program that gives itself a long name still fails those searches, as does a row with neither column.

**Test.** `an_ordinary_hosts_rows_deny_a_name_that_none_of_them_has`, in `crates/facts/tests/log_faults.rs`.

**Checked.** Another model found names that were restored wrongly: through a link, with a space, or of a program that the kernel starts. `cmdline` now comes first, and a name stays cut unless its end is sure. `matches` tries the cut name too. A text that is computed from the name, as by `lowerAscii()`, has only the whole one.
