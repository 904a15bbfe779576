# A record with Go's `custom_ranges` means every version

**State:** fixed

**Found by** a model that was mending how advisories are read.

**How it showed.** A module at 1.5.0 matches a record whose `custom_ranges` say that 1.4.0 has the fix.

**Cause.** `feed/packages/osv.rs` reads only `ranges`, which in such records start at 0 and have no end.

**Fix.** Those ranges take the place of the one for every version. They use the product's numbers, which a commit on an old tag is below, so a version that is below a range and not in the series of a fix is `=unknown`.

**Test.** `a_go_module_is_judged_by_its_records_custom_ranges`.

**Cost.** A module with such a version fails, where it matched. A record whose custom ranges are not in plain numbers still means every version.
