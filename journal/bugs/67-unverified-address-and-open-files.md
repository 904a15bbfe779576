# 67. Sign-on accepts an unverified address, and anyone on the machine can read the ledger

**State:** fixed

**How it showed.** A person signed on under an address that UserInfo marked as unverified. Outside the packaged unit, the ledger's files, with webhooks' secrets, were readable by all.

**Cause.** Only the source that gave the address was asked whether it was verified. The files were made with whatever umask the querier was given.

**Fix.** An address is refused if any source says that it is unverified. The querier sets its own umask, and closes an existing `data_dir` to other users. A restore makes its directory private too.

**Test.** `an_address_that_only_user_info_marks_as_unverified_is_refused` in `crates/access/src/sign_on/person.rs`, and `other_users_cannot_read_the_ledgers_files_whatever_the_umask` in `crates/tallyproof/tests/fleet/callers.rs`.

**Cost.** A tool that read `data_dir` as another user no longer can.

**Checked.** Nothing tested that a restore's directory is private. `a_backup_restores_into_a_new_cluster_of_another_size` now does.
