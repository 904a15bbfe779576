# Enrolling an older copy makes its cards pass for the last run's

**State:** fixed

**Found by** a model testing the core. `9816bd34` had it too.

**How it showed.** A physical host matched and was switched off. An older copy of its disk was put in another machine, given `enrol --move` and started. It was not listed, and answers were a certain 0.

**Cause.** A key that has only run where it enrolled has no row for its last run, so its home stood for that. Enrolling again replaced the home.

**Fix.** The first home is kept when a key enrols on other hardware, and stands for the last run until one is noted.

**Test.** `an_older_copy_on_other_cards_is_doubted_although_it_is_enrolled_there` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** One row for each such key. A host with a write filter that gets new cards is listed once, even after `--move`, until an admin dismisses that.
