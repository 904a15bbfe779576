# A host that has just enrolled or moved is outside a certain 0

**State:** fixed

**Found by** a model testing counts, and another that checked recorded histories.

**How it showed.** For 3 s after `enrol` or `enrol --move` had returned, a running match gave a `verified` 0 with the interval [0, 0].

**Cause.** Enrolment returns once the newest version of the registry has the host, and sweeps use that version 3 s later. The machines that an answer allows for were a count, which was worked out twice a second against the newest version, and not against that of the sweep.

**Fix.** They are now a set of keys, read after the sync that runs beside each sweep. It has the members of the newest version that the sweep's version lacks. A host that has moved is in it only if the question reads a label that changed, and the sweep has neither counted it nor allowed for it. A querier that cannot read the set is out of touch, so its answer rules nothing out and is not saved.

**Test.** `a_host_is_inside_the_interval_as_soon_as_it_has_enrolled_or_moved` in `crates/tallyproof/tests/fleet/population.rs`.

**Cost.** An answer whose scope has such a host is not `certain` for those 3 s.

**Checked.** Another model found that for those 3 s a match which had moved was still a certain match of its old store. A move is now reported only once sweeps use it, as a revocation is, so it takes 3 s longer.
