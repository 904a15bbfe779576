# 27. Packages from an unfinished dpkg run are denied, and so is the newer of two versions

**State:** fixed

**How it showed.** A package that `dpkg-query` called installed was not in `packages`. With two versions installed, a question about the newer one said no.

**Cause.** The agent read dpkg's `status` and not its journal, and kept only a package's oldest version.

**Fix.** The journal is applied in order. The other versions are in `newer_packages`. A question that is false of the oldest versions is tried on every combination of the others, and fails if it is true of one, or if its usual budget runs out first. It does not match, because "is it patched?" must not say yes of a host that has an old version too.

Eight kernel packages in three versions have 6,561 combinations, so those that cannot matter are left out. Each item of a loop tries the versions that it reads by itself, and they count only if they change its result. Nor do they count if the other side of `&&` or `||` decides anyway. Two earlier attempts tried all second versions together, and then did that only in loops. Both gave a wrong no for the newer of one package with the older of another.

**Test.** In `crates/facts/tests/this_host.rs`: `the_changes_of_an_unfinished_dpkg_run_count`, `no_installed_version_of_a_package_is_denied`, `a_loop_denies_no_combination_of_installed_versions` and `a_host_with_a_few_kernels_answers_loops_over_all_its_packages_or_fails_them`.

**Cost.** A new fact. A host with several kernels fails `version(packages.kernel) >= ...` where its versions disagree. On such a host a no takes at least two evaluations from one budget, and a count that many versions could change fails.

**Checked.** The two tests about loops, and the comparison with trying every combination in `crates/question/tests/versions.rs`, fail on the earlier evaluator. The ways in which choices are dropped were read for a wrong no, and none was found.
