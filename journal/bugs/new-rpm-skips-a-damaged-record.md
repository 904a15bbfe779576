# A host denies a package whose rpm record is damaged

**State:** fixed

**How it showed.** With one record of two cut short, `rpm --query --all` listed the other and exited with 0.

**Cause.** The agent went by the exit code, and rpm reports this only on its error output.

**Fix.** A line there that starts with `error:` fails the reading, so `packages` is missing.

**Test.** `a_package_installed_with_rpm_is_listed` in `crates/facts/tests/this_host.rs`, where rpm is installed.

**Cost.** Such a host fails questions about packages until its database is rebuilt.

**Checked.** Somebody else cut a SQLite database of 31 packages at each page, and filled each page with zeros and with noise. In all 263 cases rpm 4.18 either listed every package, or failed in a way that the agent looks for. Its other formats were not tried. A database that is out of reach was passed over, which is [a bug of its own](new-out-of-reach-passes-for-absent.md).
