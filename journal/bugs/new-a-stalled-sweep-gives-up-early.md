# A sweep that stalls at first gives up stores that it has hardly asked

**State:** open

**How it showed.** In uniform seed 10101648, every fault had been healed, but an answer lacked 10 of 47 hosts, in two whole stores. It was `suspect`, and its interval held the truth.

**Cause.** Each store had one route, and bursts on the link to the only top relay took the first orders. With most stores silent, the sweep counted as stalled, and repeated only its scouts. That lasted until 1.5 s, and counted towards the other stores' wait all the same. So a store of eight hosts was asked again for only 0.36 s. Its hosts replied, the reply was lost, and no order followed, although the answer went on waiting for 2 s. The other store had just come back, and was not waited for.

**Fix.** None has been kept. Starting the other silent stores' wait afresh when a stall ends, unless the fleet is behind, made this seed pass, and the protocol's tests passed with it. But it adds repeats just when a fleet may be overloaded, and came too late for the runs at full size that this needs.

**Test.** `a_store_is_heard_although_its_sweep_stalls_at_first` in `crates/lab/src/simulator/seeds/mod.rs` shows it.

**Cost.** None.

**Still open.** If losses keep most stores silent for the first second or so of a question, some can be given up after only a few tries. They are listed as unheard, the interval holds them, and the answer can be `suspect`.
