# 62. A restore strands hosts and relays

**State:** partly fixed

**How it showed.** After a restore, hosts stayed unheard if a leader's clock had once been ahead, or if relays had moved since the backup. A host that had moved or enrolled since, and was off during a repeated rotation, was refused. It was neither counted nor listed.

**Cause.** Versions were numbered by one clock. A relay that the registry knew never showed its newer certificate. A forgotten host had nothing to show but a signature by the retired key, and only a log said that it had been turned away.

**Fix.** Versions are numbered by the middle one of the queriers' clocks. A relay sends its certificate when it asks for its view, and a restored ledger takes a newer address. A host whose key is enrolled gets that identity, whoever signed its certificate.

We first held that a forgotten host cannot be told from the retired key's thief. That overlooked the token that enrolled it, of which queriers keep only a hash. So a host now signs its enrolment with a key that is made from the token, and keeps that *voucher*, but not the token. The ledger has the public half. After a restore a voucher does what its token could still do, for that one key, name and store.

A host that is turned away with a certificate by a retired key is saved in the ledger. Every answer has a warning, and `tallyproof keys` names it, until it is enrolled or revoked, or has not called for a week. The status stays as it is, or a thief could make every answer `suspect`.

**Why no fix is possible.** If the token was made after the backup, the restored ledger can check only what a querier of that time could sign. The thief has those keys, so he can enrol a host in a copy of the fleet, and hold the very same bytes. If the token has expired or been revoked, nothing shows that the voucher is from before then. If the fleet key is newer than the backup too, any stranger can make the same request, so naming such hosts would let anybody write into every answer.

**Test.** `one_clock_that_is_ahead_gives_the_registry_no_version_from_the_future`, `a_relay_that_moved_since_the_backup_is_found_at_its_new_address`, `a_host_that_moved_since_the_backup_outlasts_a_rotation_that_it_sleeps_through`, `a_host_that_enrolled_since_the_backup_outlasts_a_rotation_that_it_sleeps_through` and `a_forgotten_host_comes_back_while_its_token_is_valid_and_is_otherwise_named_in_answers` in `crates/tallyproof/tests/fleet/restore.rs`. `a_host_that_enrolled_with_a_token_from_after_the_backup_outlasts_a_rotation_too` is expected to fail.

**Cost.** New tables: `relay-moves`, `voucher-keys` and `turned-away`. A `voucher` in `credentials.json`, which hosts that enrolled with an earlier release lack.

**Checked.** Vouchers were tried with a spent token, one for another store or role, a revoked key, another host's name and new labels, and none got in: see `a_voucher_does_no_more_than_its_token_could_and_takes_no_hosts_name`. By reading, a name that was revoked between the check and the write could still get in. The write now depends on the check, but no test plays that race. The first reproduction was run with a new host too, and that came back. A thief of any retired key can keep the warning up for as long as he invents names, and with 1,000 keep real hosts off the list. He changes no count or status.

**Still open.** A host that enrolled after the backup, and is off while you restore it and then rotate the keys, must enrol again unless its token is in the backup and still valid. Answers name it in a warning once it calls. If it enrolled after a rotation that the backup lacks, only the queriers' logs do.
