# A watch says "Shrinking" above a chart that climbs

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** With some stores off, counts of 150, 0, 5, 40 and 140 showed no rise.

**Cause.** A fall that missing hosts could explain left the old baseline in place.

**Fix.** The trend also keeps the low points since its last change, and names only answers that show its direction. Failing hosts no longer offset absent ones.

**Test.** `every_clear_rise_shows_and_no_change_is_reported_that_did_not_happen` in `crates/api/src/explain/trend.rs`.

**Cost.** Two more fields in an explanation's `level`.
