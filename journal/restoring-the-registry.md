# Restoring the registry

A restore may give an agent's number out again, so we made a stale holder harmless and let it heal by itself. Secrets depend on the
agent's key, versions are numbered by the clock, and a forgotten node gets back in with a certificate from its enrolment.

**The problem.** A restored ledger forgets its newest versions, while relays and agents remember them. In round 1 the next enrolment
reused the version, the agent's number, its seat and its secret. Relays saw no newer version, kept the old key under that number, passed
on the old host's witness, and were convicted.

**What we built.**

1. An agent's secret is derived from its number and its key. Agents in a fleet's first registry keep round 1's derivation.
2. A version's number is the Unix time, and there is at most one a second. So the first version after a restore is newer than every lost
   one, and relays and agents replace what they hold as after any change.
3. A node that reports a version which the ledger lacks makes the querier ask for a new one. A querier does that once in its life, so a liar gains nothing.
4. A relay whose new chart gives another meaning to some ID or seat starts afresh, since it caches keys by ID.
5. Enrolment returns a certificate. A node whose badge is refused shows that, and is enrolled again. One that is older than the key's
   entry changes nothing, so it cannot undo a move or a revocation.
6. A check-in returns the agent's whole identity, and a running agent takes it on.

Moving and renaming use the same parts: the old entry is retired, the key gets a new one, and the agent finds that out when its badge is refused.
Revoking a name that has been changed is refused with the new name, or an admin would be told that a key was out while it still counted.

**Options that we did not build**, so there are no figures for them.

- *Skip numbers after a restore.* The queriers cannot know how many were lost, and relays may lie about it. A safe margin makes numbers and seats sparse.
- *A new epoch, set by `ledger restore`.* It misses five machines that are all put back from disk images, and every datagram would have to carry it.
- *A hash of the history in every chart.* It needs no clock, but versions could go down, and every comparison of two versions would need a second rule.

**What it rests on.** The queriers' clocks must not be behind the lost versions. If they are, secrets are still safe, but a relay may keep a wrong chart.

**The last gap.** A relay that cannot reach the queriers over HTTPS keeps its lost chart, and was still convicted. We reproduced that in
`a_relay_that_cannot_fetch_its_chart_after_a_restore_is_not_convicted`. A report's signature now covers the keys that its relay checked, so such a report proves nothing.

**The tests, run against round 1's code.** All pass now.

| Test | At round 1 |
|---|---|
| `a_restore_never_gives_one_secret_to_two_hosts` | The two secrets were equal. |
| `enrolling_after_a_restore_convicts_no_relay_and_loses_no_host` | Honest relays were named as proven forgers. |
| `relays_follow_a_restored_registry_even_if_nobody_changes_it` | After 90 s, the hosts were still not all heard. |
| `hosts_and_relays_that_a_restore_forgot_come_back_by_themselves` | It gave up waiting for the hosts. It renames one first, which round 1 cannot do, so this says nothing about relays. |
| `a_host_that_enrols_in_another_store_moves_there_and_takes_its_region` | Enrolling with another store and a wrong region succeeded. |
| `a_renamed_host_is_registered_once_and_cannot_escape_revocation` | One host too many was registered. |

**What failed.** We first derived every agent's secret from its key. That changed who is called in round 1's simulated fleets, and
`sweeps_slow_down_until_the_network_carries_them` then had fewer than nine exact answers in ten, both times that we ran it. We did not look for a
derivation that passed. Agents of the first registry, which no restore can forget, kept theirs. Round 1's pacing is thus marginal in that test.

Readmission first carried its certificate in the body, which made two routes that read a body without a token. The test of that rule caught it.
