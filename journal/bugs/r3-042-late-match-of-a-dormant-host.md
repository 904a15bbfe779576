# A dormant host's late match is dropped from a complete record

**State:** fixed

**Found by** a model following up a review of the design.

**How it showed.** A dormant host came back 5 s slow, and matched. The records of those answers were `complete`, and lacked it.

**Cause.** Each reader of an answer picked its own few of the five sets of absent hosts, and the late record's left out the dormant.

**Fix.** Absence is one enum, which the answer, the late record and the memory of matches match with no wildcard. A record is about the unheard, away and dormant hosts.

**Test.** `a_dormant_hosts_late_verdict_is_kept_like_an_away_ones` in `crates/asking/src/late/followed.rs`.

**Cost.** A verifier of late records must accept a host that the evidence has as dormant.
