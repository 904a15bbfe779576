# Revoking an infected host ended its alarm

- **Found by:** a model using the product as a new user would.
- **How it showed:** a monitor sent "has recovered: 0 hosts match", and its export was empty, while the revoked host ran and had the file.
- **Cause:** a host that had left the registry counted as a no.
- **Fix:** it counts as not heard, so a match stays among the unconfirmed, and in the export. `monitor excuse` takes the names of revoked hosts, and works below the threshold too, where such matches would otherwise add up for ever. A host that never matched is still not awaited once it is revoked.
- **Tests:** `a_revoked_match_counts_towards_the_next_alarm_until_it_is_excused`, and two older ones that had ended their alarms by revoking, and now must excuse too.
- **Cost:** replacing an infected machine by revoking it takes one more command. A restore still loses which hosts matched after the backup, so one that matched and was revoked in that time is not awaited.
