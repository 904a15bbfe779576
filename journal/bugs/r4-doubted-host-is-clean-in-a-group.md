# A host with an open run or a clone was certainly clean in a grouped question

**State:** fixed

**Found by** a model testing the core.

**How it showed.** With an infected virtual machine paused and its older disk running, `infected` gave [1, 2], but `true --by infected` gave `certain`, with `true: [1, 1]`.

**Cause.** A doubted host's yes is believed, and its value came with it. But a value is a no to every other value.

**Fix.** Such a match goes into the group that failed, which is inside every other group's interval. That needs no change to evidence. Its witness is left out, since it signed another value.

**Test.** `an_older_copys_value_rules_its_original_out_of_no_group`.

**Cost.** If many of a count's matches are doubted, too few have witnesses, and the answer is `incomplete`. A stack still shows such a host's value.
