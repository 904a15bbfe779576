# A dismissed older disk is listed again

**State:** fixed

**Found by** a model trying suspected losses.

**How it showed.** A querier died between listing a disk and saving its run's notice. An admin dismissed the listing, and the run's next try brought it back.

**Cause.** The disk was judged at each try, and a dismissal left nothing behind.

**Fix.** The change that lists a disk also records which notice it followed, and the disk's date. The same case is not judged again.

**Test.** `a_notice_that_is_sent_again_does_not_undo_a_dismissal` in `crates/tallyproof/tests/fleet/forgetting.rs`.

**Cost.** One row for each host that has had an older disk.
