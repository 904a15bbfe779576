# A sweep that stalls at first gives up stores that it has hardly asked

**State:** fixed

**How it showed.** In uniform seed 10101648, every fault had been healed, but an answer lacked 10 of 47 hosts, in two whole stores. It was `suspect`, and its interval held the truth.

**Cause.** Each store had one route, and bursts on the link to the only top relay took the first orders. With most stores silent, the sweep counted as stalled, and repeated only its scouts. That lasted until 1.5 s, and counted towards the other stores' wait all the same. So a store of eight hosts was asked again for only 0.36 s. Its hosts replied, the reply was lost, and no order followed, although the answer went on waiting for 2 s. The other store had just come back, and was not waited for.

**Fix.** When a stall ends, the wait of the other silent stores starts afresh, unless the fleet is behind.

**Test.** `a_store_is_heard_although_its_sweep_stalls_at_first` in `crates/lab/src/simulator/seeds/mod.rs`.

**Cost.** After a stall, a dead store holds the answer for up to 0.8 s longer, and a sweep sends up to 41% more orders. In bursts of questions with many stores dark, refusals rose from 85 to 91.

**Checked.** In 109 small scenes with and without the fix, no answer passed its deadline, no `verified` one was lost, and two `suspect` ones became `verified`. By reading, the question's last moment caps the wait, however often a stall ends.
