# A host denies a package whose rpm record is damaged

**State:** fixed

**How it showed.** With one record of two cut short, `rpm --query --all` listed the other and exited with 0.

**Cause.** The agent went by the exit code, and rpm reports this only on its error output.

**Fix.** A line there that starts with `error:` fails the reading, so `packages` is missing.

**Test.** `a_package_installed_with_rpm_is_listed` in `crates/facts/tests/this_host.rs`, where rpm is installed.

**Cost.** Such a host fails questions about packages until its database is rebuilt.
