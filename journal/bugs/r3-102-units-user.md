# A unit was given the wrong user

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** A drop-in's `User=`, an empty one, the prefix `+` and `DynamicUser=` each gave a wrong answer about what runs as root.

**Cause.** Each file was read alone.

**Fix.** The user comes from the unit and all its drop-ins, in systemd's order.

**Cost.** Nothing.

**Test.** `a_units_user_is_the_one_that_systemd_would_use`, in `crates/facts/tests/hunting.rs`.

**Checked.** A tester found that `PermissionsStartOnly` was ignored. It is now read, and is in the same test.
