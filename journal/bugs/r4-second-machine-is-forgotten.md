# Hunts and monitors forgot a second machine once it was no longer listed

**State:** fixed

**Found by** a model that tested real queriers, relays and agents, with each machine as a folder that it could copy.

**How it showed.**

1. An infected virtual machine was parted from its clean copy with `enrol --new-identity`. A hunt of the whole fleet closed with no match and nothing unsure. A hunt of named hosts listed it as cleared.
2. A spare took the name of a match. The match started again, was listed as a `replaced` clone, and was shut down. The hunt closed as cleared, and the monitor recovered.
3. A closed hunt counted a no as unsure while the host's clone ran, and was clean again once that stopped or got a new identity.

**Cause.** The only record of a second machine was the doubt about its host, which ends when that machine stops or has another key. Neither shows that it did not match. Nothing linked a new key to the one that it replaced.

**Fix.** The ledger remembers second machines, in `membership/src/clones/second_machines.rs`.

- `--new-identity` signs the new key with the old one, and the link is saved with the registry's version. The new host joins every open hunt that has the old one. If its labels rule it out, it is never asked, since it would say no by those alone. It then fails, or with `until_no` inherits the match.
- A clone that is heard beside its host leaves a row. A hunt's no is unsure while its host has had a second machine that the hunt does not ask.
- A replaced machine that runs leaves an open run, since it never handed over. Answers, late records, monitors and hunts all ask for those already.

**What was considered.**

| Option | Why not |
|---|---|
| No clone's report ever ends by itself | Every copy that is started by mistake would make its host fail questions until an admin acts. Most have never answered for the host. |
| Save the doubt in each hunt | A closed hunt takes no batches, and every clone would write to every hunt that is kept. |
| Learn the link from the departing agent's notice | A machine that is given its identity while its agent is stopped sends none. |
| Ask a machine that is outside the scope | Its no would clear the match. |

The first try wrote the replaced machine's open run from its report, so the withdrawal ended both. The new test showed that. It also remembered only clones that had reported themselves, and the tester's script stopped its clone sooner. So the sweeper now saves a newcomer itself, once a sweep has heard the run that had leave before it. Looking only until the newcomer lapsed missed it in one of two runs of that script.

A second model then gave one host two clones during an open hunt, parted the clean one and shut down the infected one. The hunt closed with nothing unsure, since it took the machine that parted for the clone that had been seen. That guess is gone. Counting a row for each run against the partings was not tried: a copy that parts without having run would still account for another.

**What is left.** A monitor awaits the new host only as it does any host: if an alarm is open and its labels allow a match. That is also how it treats a move. A copy that stops before it has reported itself is remembered only after the next sweep, so in an idle fleet a closed hunt can read clean for some seconds. It is taken for a restart if the sweeper or the host's run changes before the next sweep. An expected failure shows the first. A new identity from the `enrol` of 0.3.0 has no link.

**Tests.** All but the last in `tallyproof/tests/fleet/second_machines.rs`. Each fails with the earlier program.

**Cost.** A row for each new identity, and one for each host that has had such a clone. They are never deleted, but for the second by a dismissal. A batch of a hunt has one more field. So that an open hunt is sure of a host whose clone has run and then parted, the host must be dismissed. A replaced machine that starts once and is then scrapped must be dismissed. A clean copy of a match that gets a name outside an `until_no` hunt must be excused. Closed hunts are unsure of a host that is copied later, since nothing shows when the copy was made.
