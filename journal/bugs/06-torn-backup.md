# 6. A torn backup is reported as written

**State:** fixed

**How it showed.** A second `ledger backup` to the same name emptied the first one's file. The first said that it had written 6,000 answers, and its restore failed.

**Cause.** Both opened `FILE.partial` with truncation and no lock.

**Fix.** The file is locked before it is emptied, so the second run is refused. A run renames or deletes it only if it is still its own, and refuses to replace a file that has appeared meanwhile. `restore` had the same flaw, and now locks the `data_dir`.

**Test.** `a_second_backup_to_the_same_name_leaves_the_first_whole` and the two beside it in `crates/ledger/src/backup.rs`. They order the two runs by hand, so they do not race.

**Cost.** A backup needs a file system that has locks.

**Checked.** Eight backups to one name and four restores to one `data_dir` were run at once, five times. Exactly one of each succeeded every time.
