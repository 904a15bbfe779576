# Trying release 0.3.0

Tests opened the saved disks of `23f36eb5`, but nobody had followed the changelog's upgrade on a running fleet.
Each trial here ran once, on one busy machine, with release builds. The programs are those of `c0830963` unless another commit is named. They still called themselves 0.2.0.

## The known faults of `23f36eb5`

Each of 55 faults has a script that shows it on that commit. On `c0830963` all 55 ran, and none showed its fault.
The console's faults and the five failure scenes have no such script, and were not played again.

## The upgrade

Five queriers, three relays and ten agents of `23f36eb5` ran as processes on loopback. They held all that `scripts/keep-release` stores, and a firing monitor with a webhook.
Six running hosts matched. The earlier command line asked about them once a second.

| While | Asked | Verified | Suspect | Refused |
|---|---|---|---|---|
| All was old | 8 | 8 | 0 | 0 |
| The backup was taken, the queriers restarted together, and 15 s passed | 20 | 0 | 20 | 0 |
| The relays were upgraded | 3 | 0 | 2 | 1 |
| The agents were upgraded | 10 | 3 | 7 | 0 |
| All was new | 19 | 19 | 0 | 0 |

Every interval held the truth, and all 59 saved answers passed `verify` afterwards. One `verified` answer counted 5, in [5, 9], while the sixth match was restarting and had given notice.

- Five earlier answers and their evidence read back byte for byte, and verified: after the upgrade, after the old backup was restored on the new release, and after going back.
- Tokens kept their rights, and revoked ones stayed out. The indicator and the named question gave the same hosts. No host became a clone.
- The webhook got `monitor.firing` once, and then `monitor.suspect` and `monitor.resumed`. An earlier `follow audit` that ran throughout wrote 52 lines for 52 entries, none twice.
- The restores put the backup on all five queriers, where the guide says one. The steps about firewalls, capabilities, holidays, the recorder and alert rules were not tried.

What the changelog did not say:

- It asked for a new `tallyproof` only where evidence is verified. But the earlier `host list` and `host show` fail on the new state `dormant`, and the earlier `ask` does not mention such hosts. The earlier `ask.py` rejects every new answer, since it verifies each one. So every client needs the upgrade.
- An hourly monitor that is checked during the upgrade stays `suspect` until its next check.

**Not mended:** the one refusal said that too many questions were in flight, at one question a second, while a relay restarted. Its cause was not traced.

## Installing

Twelve machines each had a network namespace and an overlay of the root file system: five queriers, three relays, three hosts and an admin's.
They followed [the guide](../docs/operations.md#install) once from the Debian packages, through `dpkg -i`, and once from `cargo install --locked --git URL tallyproof tallyproof-agent tallyproof-recorder` at `bdbd296b`.
Both gave `verified` answers from all three hosts, and no node logged a warning. There was no systemd, so a script ran each unit's commands with its user and capabilities. Cargo's programs ran as root.

## `.ci/release`

It was run in parts, and never whole. The packages held the `release` profile's programs, and not `dist`'s.

| Part | Result |
|---|---|
| The Debian packages, and lintian | Passed. It warns that the recorder has no man page, and that one changelog is not in Debian's format. |
| `real-fleet.sh` | Passed |
| `test-rsyslog` | Passed |
| `api-conformance.sh` | Passed unchanged: 118 operations and 8,458 cases, and the alert rules. It draws its cases at random, and an earlier failure was not explained. |
| `test-rpm-and-image` | **Failed.** The rpms and the image built, and the rpms installed. The containers could not start, since their storage does not work on the overlay that the trial ran in. |
| `worst_questions`, `idle-agent`, `test-mixed-fleet`, advisories | Not run |

`scripts/keep-release` has not been run for this release.
