# An upgrade stopped a monitor, and hid saved answers

**State:** fixed. [A later rule](../questions-that-can-only-say-no.md) replaced this fix and its tests.

**Found by** a model testing clients and connectors.

**How it showed.** A monitor that compared `local_address` in `sockets` with `"localhost"` was `stopped` after the upgrade. An answer that was grouped by `"eve" in local_users || 4444 in ports` gave 403 to its reader.

**Cause.** The refusal of comparisons that are never true was part of compiling, and [had grown stricter](r3-101-slips-about-sockets-and-users.md). What does not compile is taken to read every sensitive fact.

**Fix.** Compiling no longer refuses those. The routes that take a wording do, and so does `facts --test`. A monitor's or a named question's stored wording can still be asked, and saved again as it is.

**Test.** `a_slip_that_an_earlier_release_stored_still_compiles_and_can_be_asked`, in `crates/querier/src/http/routes/slips.rs`. `a_comparison_that_no_host_could_satisfy_is_refused_wherever_it_is_written`, in `crates/tallyproof/tests/fleet/asking.rs`.

**Cost.** A stored monitor with such a slip goes on running as it did, so that comparison is false on every host. Each question is parsed once more.
