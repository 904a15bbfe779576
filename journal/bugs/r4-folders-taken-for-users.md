# Folders under /home were taken for users

**State:** fixed

**Found by** a model testing the changes to libraries, containers and keys.

**How it shows.** On a host with no directory service, a key in `/home/backup/USER` matched, and 10,500 files in `/home/data` crowded out real keys. NIS through `compat`, and SUSE's `/usr/etc/nsswitch.conf`, gave no gap. A host in a domain said only that it could not read files.

**Cause.** Every entry two levels under `/home` was a home, and `compat` was always local.

**Fix.** Those entries count only where there is a directory service, and come last. A `+` in `/etc/passwd` makes `compat` one. The gap gives its reason.

**Test.** `a_folder_in_home_is_taken_for_a_domain_only_where_there_is_a_directory_service`, in `crates/facts/tests/persistence.rs`.
