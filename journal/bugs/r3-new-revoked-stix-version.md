# A STIX indicator was taken though its later version is revoked

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** A bundle with both versions gave the entry, so clean hosts matched.

**Cause.** Each object was judged alone.

**Fix.** An object is left out if another in its list has the same `id` and is revoked.

**Test.** `a_stix_object_is_revoked_in_all_its_versions` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
