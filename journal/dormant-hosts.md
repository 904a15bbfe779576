# An expired host is dormant, and keeps its key

**Problem.** Expiry removed a host from the registry and ended its key. A spare till that came back from a month in a cupboard matched, kept calling, and was outside all 28 answers of the next 30 s: each was a `verified` 0 with the interval [0, 0]. The guide said to expire daily.

| Option | Why not |
|---|---|
| Remove the entry, and enrol the key again when it calls | The host is unheard until a version has been made and spread, 4 to 14 s. Evidence would need sets of hosts that are no members, and a question's scope would have to be worked out for them apart. |
| A fourth state beside unheard, cut off and away | Those are rebuilt from each sweep. A host that no sweep has asked yet, as after `host readmit`, would begin as unheard, and ten thousand of them would make every answer suspect. |
| **A table of keys, beside the registry** | Chosen. Sweeps treat these hosts as away, so the timing code knows nothing of them. A dormant host is still in its relays' views, so it is counted as soon as it answers. |

The price is that a host which is gone for good stays in the upper end until it is revoked. That is the truth: nobody has said that it is gone.

Expiry used to free a name, and we first kept that. But then any enrolment token, in any store, ended a dormant host's key, and that host was outside the interval until it called and was taken for a clone. So its name now needs a revocation or a `--reimage` rule, like any other.

## Hosts that earlier releases expired

We first meant to make them dormant members at the upgrade. But those releases listed an expired host as `revoked`, and `host revoke` on one succeeded and wrote nothing. So a stolen laptop that an admin believes revoked cannot be told from a spare till, and taking it back would hand it the fleet's secrets.

They are therefore inside the interval, by their labels, and outside the registry, until an admin readmits or revokes them. They are found from the audit log, which is kept forever, and not by a migration. That also covers an old backup that is restored later, and an expiry that was still waiting for its version at the upgrade.

A host that is turned away used to drop off the list a week after its last call. It now stays.

**Tests.** `an_expired_host_is_dormant_inside_the_interval_and_comes_back_with_its_key`, `dormant_hosts_count_against_no_tolerance_and_are_inside_the_interval_until_they_are_heard`, and the disks of two releases in `releases.rs`.
