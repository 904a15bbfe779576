# A late host's answers are not dated

**State:** fixed

**Found by** a model following up a review of the design.

**How it showed.** A host that was always 5 s late matched in signed late records. A clean copy of its disk from that time then gave a certain 0.

**Cause.** Hosts were dated once in a sweep, when it stopped waiting. A second pass dated nobody, and a closed sweep had none.

**Fix.** A sweep keeps which of its receipts have been dated, and the rest are dated whenever dates are saved, and before the sweep is dropped. A late record waits for its dates to be saved.

**Test.** `a_receipt_dates_its_host_however_late_it_comes_and_nothing_else_does` in `crates/protocol/tests/fleet/runs.rs`.

**Cost.** A bit for each host in each open sweep.
