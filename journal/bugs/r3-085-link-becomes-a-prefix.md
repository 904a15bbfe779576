# A link or a version became a wide prefix

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** The link `198.51.100.9/1` was published as `128.0.0.0/1`, and `10.4.*` in a sentence as a /16, with no remark.

**Cause.** The label and the host's bits were ignored.

**Fix.** A slash starts a path under a label for links, and with no label if the prefix would be wider than a /16 and not start at that address. A short form with a star is not taken from a sentence. The widest ranges are named in a remark.

**Test.** `a_link_or_a_version_is_no_prefix_and_every_range_is_named` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
