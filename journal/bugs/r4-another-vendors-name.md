# A mended host fails if another vendor names its package differently

**State:** open

**Found by** a model that was mending how advisories are read.

**How it showed.** A mended host of Debian fails a list in which Debian's record names the source, such as `xz-utils`, and Ubuntu's names a package that is built from it, such as `liblzma5`.

**Cause.** The host takes the second name for a package of which the list left its release out.

**Fix.** Not made. The host would have to know which source each of its packages is from.

**Test.** `a_mended_host_denies_records_in_which_another_vendor_names_its_package_differently`, which is expected to fail.
