# A host with an open run or a clone was certainly clean in a grouped question

**State:** fixed

**Found by** a model testing the core.

**How it showed.** With an infected virtual machine paused and its older disk running, `infected` gave [1, 2], but `true --by infected` gave `certain`, with `true: [1, 1]`.

**Cause.** A doubted host's yes is believed, and its value came with it. But a value is a no to every other value.

**Fix.** Its value stands, since it is true of the machine that answered. The other machine counts in `coverage.unregistered`, which is inside every interval, so evidence needs no change.

The first fix put such a match into the group that failed, and left out its witness, which had signed another value. A model that tried it found that one such host then made every grouped count of up to 512 `incomplete`, for good, since those may lack no witness.

**Test.** `an_older_copys_value_rules_its_original_out_of_no_group`.

**Cost.** The count's own interval also grows by one for each such host. A stack still shows only the value of the machine that answered.
