# An attacker's own bucket was left out as a shared site

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** A link to `NAME.s3.amazonaws.com` was left out, though hosts record that name.

**Cause.** A shared site covered all its subdomains.

**Fix.** For stores of files, only the store's own names are shared, its regional ones too.

**Test.** `a_bucket_with_a_name_of_its_own_is_taken` in `crates/indicators/tests/feed_accounts.rs`.

**Cost.** None.
