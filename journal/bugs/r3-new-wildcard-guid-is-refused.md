# An upgrade stopped a path indicator with `{*}` for a GUID

**State:** fixed

**Found by** a model testing the console and upgrades.

**How it showed.** `/home/<user>/extensions/{*}/svc.so` found its hosts with 9816bd34. After the upgrade every host was `outside_limits`, and the path could not be published again.

**Cause.** The fix of [bug 98](r3-098-path-with-a-placeholder.md) took all braces but a whole GUID's for a placeholder. And a stored path that was refused was looked for letter for letter, with no `~`, `<user>` or `%APPDATA%` filled in.

**Fix.** Braces are real around a part of a GUID or a pattern for one. Checking a path is now apart from filling it in, so a stored path matches all that it did, whatever the check says.

**Test.** `a_path_is_found_as_a_report_prints_it` in `crates/tallyproof/tests/scanner/as_published.rs`, and `a_stored_path_that_seems_to_have_a_placeholder_still_matches_and_is_never_clean` in `crates/indicators/src/scanner/names.rs`.

**Cost.** A real name that looks like a placeholder still leaves hosts without a match `outside_limits`, until it is published with `?` for its first character. A range such as `{1000-9999}`, which passed for a GUID, is now one of those.
