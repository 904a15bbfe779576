# 8. With three queriers, an answer on two disks reads back as saved

**State:** fixed

**How it showed.** The asker was told `saved: false`, but the answer was read, listed and streamed as saved while the third querier was dead. `/readyz` stayed 200.

**Cause.** With three queriers a commit means two disks, and only reads by key asked about the third.

**Fix.** In such a fleet the leader commits a mark: the serial before which every answer has been on three disks. It does so before it confirms a save, and again when a missing querier is back. Lists and streams end at the mark, and a read past it gives 503. `/readyz`, `/v1/status` and the gauge say that nothing can be saved, while backups and changes still work with two.

**Test.** `an_answer_on_two_disks_is_not_shown_until_it_reaches_the_third` in `crates/ledger/tests/cluster/saving.rs`.

**Cost.** With three queriers, a save takes a second commit. Answers from before the upgrade all count as saved. While a querier of the earlier release leads, the upgraded ones' lists and streams may lag.

**Checked.** `tallyproof-lab check` now runs with three queriers, and kept all six promises through 150 faults. The 503 from `/readyz` did harm behind a load balancer, which would drop both survivors. Clients and rolling upgrades rely on it, so it stays, and a balancer can ask `/readyz?saving=false`: `two_queriers_of_three_stay_ready_for_a_load_balancer`.
