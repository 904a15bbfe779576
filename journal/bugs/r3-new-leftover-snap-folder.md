# A removed snap's empty folder took `packages` away

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** Every question about packages failed on that host.

**Cause.** It passed for a snap that is not mounted.

**Fix.** An empty folder counts only while snapd has that revision's image.

**Cost.** Nothing.

**Test.** `an_empty_folder_is_a_snap_only_while_its_image_is_there`, in `crates/facts/tests/packages.rs`.
