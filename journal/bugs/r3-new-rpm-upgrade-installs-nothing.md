# `rpm -U` installs nothing

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** `rpm -U` said "already installed", and the old agent stayed.

**Cause.** Every build since 0.2.0 had that version, so two releases made a package of one name.

**Fix.** The version is 0.2.1.

**Test.** `the_version_is_that_of_the_changelogs_newest_release` in `crates/tallyproof/tests/manual.rs`.
