# A setuid root process was not root

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** `p.uid == 0` denied what `ps` shows as root.

**Cause.** `uid` was the real ID.

**Fix.** It is the effective one, in `processes`, `sockets` and `seen.processes`.

**Cost.** Entries that are already in a record keep the real ID.

**Test.** `a_process_has_the_user_whose_rights_it_runs_with`, in `crates/facts/tests/hunting.rs`.
