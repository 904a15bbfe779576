# 27. Packages from an unfinished dpkg run are denied, and so is the newer of two versions

**State:** partly fixed

**How it showed.** A package that `dpkg-query` called installed was not in `packages`. With two versions installed, a question about the newer one said no.

**Cause.** The agent read dpkg's `status` and not its journal, and kept only a package's oldest version.

**Fix.** The journal is applied in order. The other versions are in `newer_packages`. A question that is false of the oldest version is tried on the newer ones, and fails if it is true of one. It does not match, because "is it patched?" must not say yes of a host that has an old version too.

**Test.** `the_changes_of_an_unfinished_dpkg_run_count` and `no_installed_version_of_a_package_is_denied` in `crates/facts/tests/this_host.rs`.

**Cost.** A new fact. A host with several kernels fails `version(packages.kernel) >= ...` where its versions disagree.

**Checked.** A question about two packages tried their oldest versions together, then their second ones, and so on. So the newer of one with the older of the other got a wrong no. Every combination of the packages that a question spells out is now tried, and the test has those cases. In a loop over all packages there would be too many: `a_loop_denies_no_combination_of_installed_versions` is expected to fail.

**Still open.** Packages that a question reaches through a loop are tried only with their oldest versions together, then their second ones, and so on. If two of them each have several versions, a loop that needs the newer of one and the older of the other says no.
