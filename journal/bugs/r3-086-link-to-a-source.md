# A report's link to its own post matched clean hosts

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** `www.linkedin.com` was published from most of one publisher's reports.

**Cause.** A whole link at the start of a line was always taken, unless its site was on a short list.

**Fix.** Whole links under a heading of sources are left out, on any site. The list is longer, and a well-known site that is taken is named in a remark.

**Test.** `a_reports_sources_are_left_out` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
