# A leader's death empties its open late records

**State:** fixed

**Found by** a model auditing late records.

**How it showed.** When the leader died, 43 of 120 records were closed with no hosts, whatever it had heard by then.

**Cause.** A record was saved only when it closed.

**Fix.** An open record is saved as a draft within half a second of gaining a match. Whoever closes the record of a lost querier signs that draft. It is still not complete, since nobody listened afterwards: relays send a receipt only to the querier that swept.

**Test.** `a_late_match_outlives_a_sweeper_that_dies_before_the_record_closes` in `crates/lab/tests/interface/late.rs`.

**Cost.** Up to two writes a second for a record that is gaining matches.
