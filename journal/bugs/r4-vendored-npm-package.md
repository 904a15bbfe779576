# A package that another had copied in was denied

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** None of the 129 manifests with no version in Next.js 15.2.2 was listed.

**Cause.** Only a direct child of `node_modules` could lack a version.

**Fix.** Any named manifest under `node_modules` is listed, unless it has the enclosing package's name or a path for a name.

**Cost.** A host with Next.js fails a question about a range of `ws`, since nothing says which version it has.

**Test.** `a_package_that_another_has_copied_in_is_listed_and_an_entry_point_is_not`, in `crates/tallyproof/tests/scanner/libraries.rs`.
