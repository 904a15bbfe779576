# Giving an older copy a new identity forgets its original

**State:** fixed

**Found by** a model testing the core.

**How it showed.** A virtual machine was off. An older copy started, was listed, and was given `--new-identity` and a restart. The original then failed every question until an admin dismissed the listing. And once that was dismissed, a second copy of the same template was not judged, and gave a certain 0 although the original matched.

**Cause.** After a machine had left for another key, the next disk was not judged at all. Nothing recorded which answers the original had, so it could not be told from another copy.

**Fix.** When a disk is doubted, the dates that it was held against are saved. After such a departure, the next disk is held against those. If it has them, and no answer from after the copy's start, it is the original, and the listing ends. That is so only if the listing stands for no other machine.

**Test.** `the_next_older_copy_is_doubted_too_and_the_original_is_believed_once_both_have_other_keys` in `crates/tallyproof/tests/fleet/virtual_machines.rs`. `a_copy_of_the_older_copy_does_not_pass_for_the_original` is its control.

**Cost.** One row for each host that has been listed, and one write at each start of an older disk while it stays listed.

**Limits.** If the first copy had every answer, it was never doubted, and the next disk after its departure is not judged. That is [K5](r3-k05-copy-that-is-as-new-as-its-original.md): the same bytes come from a host that restarts and then takes a new key, and leaves no machine behind. A listing from an earlier release has no saved dates, and still needs its dismissal.

**A regression that is still open.** A model that tried to break this stopped one copy before it gave it `--new-identity`, so no departure was noted. After a second copy and a dismissal, the original was listed again, and needed a second dismissal. The fix stays, since the old bug gave a false no.
