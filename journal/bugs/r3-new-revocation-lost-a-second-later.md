# A revocation is lost in a restore a second later

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** With two queriers of five frozen, `token revoke` succeeded while no keeper had it.

**Cause.** A keeper called each querier in turn, and waited for a frozen one. The revocation waited only a fixed 300 ms.

**Fix.** A keeper watches every querier at once, and fetches from the first with news. A change by a person is reported only once most of the keepers that are in touch have it on their disks.

**Test.** `a_revocation_is_on_the_keepers_disks_before_it_is_reported_though_queriers_are_frozen` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** Such a change waits for a keepsake to be made and fetched, for at most 2 s, so that no relay can hold it up. Each keeper has a thread and a connection for each querier.
