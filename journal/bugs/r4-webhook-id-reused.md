# After a restore, other hosts were sent under a `webhook-id` that had been used

- **Found by:** two models, testing the operator's tools and the clients.
- **How it showed:** a receiver that ignores IDs that it has seen never learned of a hunt's later match.
- **Cause:** the ID was the hunt and the number of earlier matches, which a restore winds back. The IDs of outages had the same mistake, with the number of checks.
- **Fix:** an ID is a hash of the event's content. A hunt's call sends the event that was logged with its batch, so one that 0.3.0 left owed keeps its ID, with no new format.
- **Tests:** `a_restored_hunt_names_other_hosts_under_another_id` and `an_outage_after_a_restore_has_its_own_id_although_as_many_checks_are_counted`.
- **Cost:** an outage's events are not saved, so while queriers run two releases one may come under two IDs.
