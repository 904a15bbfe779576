# Revoking a host revokes its replacement

**State:** fixed.

**Found by** a model checking a record of clients' requests.

**How it showed.** A rebuilt machine took the freed name while `host revoke` still waited. The command revoked it too, and its matches were outside every answer.

**Cause.** The command repeated its request until the version was in force, and each repeat revoked whoever had the name by then.

**Fix.** The first attempt saves the host's key under [the change's ID](r3-002-abandoned-publish-replaces-a-newer-list.md), and repeats go by that. A delayed first attempt is about the host that had the name when its ID was issued, and is refused if none had. With no ID, `repeat=true` gets a 409 if the name has changed hands in the last two minutes, since either host may be meant. At first it was taken to mean the earlier one, and a model testing this fix got a 204 that revoked nothing. Relays' names are never used twice.

**Test.** `revoking_a_host_spares_the_machine_that_takes_its_name_while_the_command_waits` in `crates/tallyproof/tests/fleet/lost_requests.rs`, and `a_repeated_or_delayed_revocation_spares_the_host_that_has_taken_the_name` in `changes.rs`.

**Cost.** One more small commit for each revocation.

**What is left.** A request by name with neither an ID nor `repeat=true` cannot be told from a new revocation. Guessing that it is a repeat could leave a stolen host enrolled.
