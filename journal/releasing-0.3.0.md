# Releasing 0.3.0

A pilot of 0.2.1 by a model had left bugs that give no wrong count, but send an operator the wrong way. This entry says how each was mended, and what the release's checks then showed.

## Advice

| What was said | Why | Now |
|---|---|---|
| To expire "the hosts that are away", of a store behind a firewall | The advice went by which limit was passed, and one limit counts the unheard and the away together | It goes by which of the two most of the missing hosts are |
| To look at a store's power and uplink, in a fleet with no relay | Stores with no relay were left out of the search for an obstacle | `no_relay` is an obstacle. An agent also logs that no relay answers |
| That a person is in no group, when Entra had left the groups out | A missing claim was read as an empty one, which also ended their sessions | The sign-on is refused before any session is looked at. Fetching the groups from Microsoft Graph would need a further permission, and code for one provider |
| Nothing, of the indicators in an OSV record of a malicious package | Only its packages were read | A remark names the key that has them |
| "This may be out of date", for as long as a console's page stayed open | The mark of a route ended only if the page read that route again | The console reads it again by itself, and the mark ends if a querier that is sure says the same. Ending it at any fresh reply would have been shorter, and wrong for a page that still shows the old one |

## Metrics and alerts

The time of the last backup is a row in the ledger, which `ledger backup` writes once the file is whole. Noting it in the querier that served the copy would have counted a backup that broke off, and lost it at a restart.
The row is not in keepsakes, so after a restore the age is that of the backup before, which can only raise the alert early.

A certificate's expiry comes from rustls, which names the date when asked to verify at the end of time. A parser of X.509 would have been a new dependency for one field. The date is that of the chain in use, and not of the file on disk.
The fleet's own authority is not in that chain, and so has no metric.

| Alert | Fired on a healthy fleet because | Now |
|---|---|---|
| `TallyproofNoCheckIns` | A new fleet has had none yet | Hosts must have been registered, and on, for the whole window |
| `TallyproofSeveralQueriersSweep` | Other queriers sweep now and then while a host is unheard | Each must sweep over once a minute |
| `TallyproofAnswersSlow` | Its limit was a p99 of 3 s, below our own benchmark's | Over a tenth take over 4 s |
| `TallyproofFleetCongested` | Its limit of 0.7 s dated from uniform links | 2 s |

A test in CI checks that a real querier gives every metric that the alerts and the dashboard name. The dashboard has not been opened in Grafana.
