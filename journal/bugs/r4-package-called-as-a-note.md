# A package that was called as a note is was passed over

**State:** fixed

**Found by** a model that tried how advisories are read.

**How it showed.** In `{"url": {"version": "0.11.0"}}`, the package `url` was in no list, with no remark.

**Cause.** What is under a key such as `url` or `link` was taken for a note by the key alone.

**Fix.** Such a member is a package if its value is like one's and it stands among packages, or under a key for them. If it only looks like one, it is named as not checked. Keys such as `cvss` and `metadata` have versions of their own, and count only under a key for packages.

**Test.** `a_package_that_is_called_as_a_note_is_taken_or_else_named`.

**Cost.** A file with a member such as `"tag": "v1.2.3"` beside its list now exits with 4.
