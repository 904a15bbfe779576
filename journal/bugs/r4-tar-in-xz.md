# A library in a tar in xz is denied

**State:** open

**Found by** a model that was mending the search for libraries.

**How it showed.** A jar is found in `app.tar`. In `app.tar.xz` it is denied, with no gap.

**Cause.** `Kind::of` knows gzip and no other compression, so the file passes for one that is no archive.

**Fix.** Not made. The agent would need a decoder of xz.

**Test.** `a_library_in_a_tar_in_xz_is_not_denied`, which is expected to fail.
