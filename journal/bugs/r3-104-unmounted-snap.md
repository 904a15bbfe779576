# A snap that was disabled or not mounted was denied

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** `"lxd" in packages` was a no.

**Cause.** A missing `current/meta/snap.yaml` was passed over.

**Fix.** A snap with any revision is installed. Without `current` its last is read, and if that fails `packages` is missing.

**Cost.** An agent in a container needs the snaps' mounts, or has no `packages`.

**Test.** `a_snap_that_is_disabled_or_not_mounted_is_not_denied`, in `crates/facts/tests/packages.rs`.
