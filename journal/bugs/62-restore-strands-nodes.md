# 62. A restore strands hosts and relays

**State:** partly fixed

**How it showed.** After a restore, hosts stayed unheard if a leader's clock had once been ahead, or if relays had moved since the backup. A host that had moved or enrolled since, and was off during a repeated rotation, was refused. It was neither counted nor listed.

**Cause.** Versions were numbered by one clock. A relay that the registry knew never showed its newer certificate. A forgotten host had nothing to show but a signature by the retired key, and only a log said that it had been turned away.

**Fix.** Versions are numbered by the middle one of the queriers' clocks. A relay sends its certificate when it asks for its view, and a restored ledger takes a newer address. A host whose key is enrolled gets that identity, whoever signed its certificate.

We first held that a forgotten host cannot be told from the retired key's thief. That overlooked the token that enrolled it, of which queriers keep only a hash. So a host now signs its enrolment with a key that is made from the token, and keeps that *voucher*, but not the token. The ledger has the public half. After a restore a voucher does what its token could still do, for that one key, name and store.

We then held that a token from after the backup can show nothing. That overlooked the admin token that made it, whose secret no querier keeps either. So as it makes or rotates a token, its key signs a *warrant* for it, which hosts keep beside the voucher. A restored ledger follows up to eight warrants back to an admin token that it has. Every token on the way must be unexpired, and must not have been revoked, rotated or made again since the restore, which works on forgotten names too. The host's certificate must also be by a key that the fleet had.

A host that is turned away with a certificate by a retired key, or with good warrants, is saved in the ledger. Every answer has a warning, and `tallyproof keys` names it, until it is enrolled or revoked, or has not called for a week. The status stays as it is, or a thief could make every answer `suspect`.

**Why no fix is possible.** All that such a host has comes from the fleet key, which is retired because it may be stolen, and from its token and the tokens that made that. Once one of those has expired, or been revoked or rotated, it too may be in other hands. Whoever has both can enrol a host in a copy of the fleet, at any date he likes, and hold the very same bytes. The restored ledger has no record to tell the two apart, and would hand the new secrets to either. A session has no secret that outlasts it, so a token that it made is in the same case. If both the token and the fleet key are newer than the backup, the host has nothing that the holder of a token which was revoked before the restore could not make, so it is only named. With no good warrant either, any stranger can make the same request, so naming such hosts would let anybody write into every answer.

**Test.** `one_clock_that_is_ahead_gives_the_registry_no_version_from_the_future`, `a_relay_that_moved_since_the_backup_is_found_at_its_new_address`, `a_host_that_moved_since_the_backup_outlasts_a_rotation_that_it_sleeps_through`, `a_host_that_enrolled_since_the_backup_outlasts_a_rotation_that_it_sleeps_through`, `a_forgotten_host_comes_back_while_its_token_is_valid_and_is_otherwise_named_in_answers`, `a_host_that_enrolled_with_a_token_from_after_the_backup_outlasts_a_rotation_too`, `a_token_that_a_restore_forgot_lets_in_no_host_that_the_fleet_never_certified` and `a_token_that_a_restore_forgot_vouches_only_while_it_and_the_admins_who_made_it_stand` in `crates/tallyproof/tests/fleet/restore.rs`. `a_host_that_enrolled_since_the_backup_outlasts_a_rotation_after_its_token_has_ended` is expected to fail.

**Cost.** New tables: `relay-moves`, `voucher-keys`, `warrants` and `turned-away`. A `voucher` and `warrants` in `credentials.json`, which hosts that enrolled with an earlier release lack. A warrant tells a host the names and limits of its token and of the admin tokens behind it. Until it is revoked again, a token that was made and revoked after the backup can put a warning on answers, and with a retired fleet key can enrol a host.

**Checked.** Vouchers were tried with a spent token, one for another store or role, a revoked key, another host's name and new labels, and none got in: see `a_voucher_does_no_more_than_its_token_could_and_takes_no_hosts_name`. By reading, a name that was revoked between the check and the write could still get in. The write now depends on the check, and `a_revocation_that_comes_just_after_a_voucher_is_checked_keeps_its_host_out` in `crates/querier/src/http/routes/enrol.rs` plays that race, for a name and for a token. The first reproduction was run with a new host too, and that came back. A thief of any retired key can keep the warning up for as long as he invents names, and with 1,000 keep real hosts off the list. He changes no count or status. Warrants had two holes, both mended. A token that was made and revoked after the backup, and so was on no list, enrolled any new host with a certificate of its own making. And a forgotten secret outlived its successor if a fast clock had dated it later, so the order of the ledger now decides. Somebody else read both mends, ran their tests, and found no fault. A warrant holds only a public key of the admin's token. Agents of two earlier releases enrol and answer beside them.

**Later.** [Relays keep what a backup lacks](../keepsakes.md), so the restored registry has these hosts' keys, and needs no voucher.

**Still open.** If the keepsakes are lost too, a host that enrolled after the backup and sleeps through a rotation needs a valid token to vouch for it, or `tallyproof host readmit`. Once it calls, it is inside every interval. If it enrolled after a rotation that the backup lacks, and its token cannot vouch for it, only the queriers' logs name it.
