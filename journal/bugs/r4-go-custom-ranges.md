# A record with Go's `custom_ranges` means every version

**State:** open

**Found by** a model that was mending how advisories are read.

**How it showed.** A module at 1.5.0 matches a record whose `custom_ranges` say that 1.4.0 has the fix.

**Cause.** `feed/packages/osv.rs` reads only `ranges`, which in such records start at 0 and have no end.

**Fix.** Not made. Those ranges use the product's numbers, which a module's pseudo-version would always be below, so they cannot just be taken for `ranges`.

**Test.** `a_go_module_past_the_fix_in_its_records_custom_ranges_does_not_match`, which is expected to fail.
