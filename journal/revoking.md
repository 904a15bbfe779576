# A revocation needs no second step

**Problem.** A revoked host read every question until an admin remembered to rotate the keys. A revoked token read and asked at a querier that was cut off, with no limit of time. Both were found by reading, and were documented. Only the options in bold were built.

## Hosts: the queriers rotate

| Option | |
|---|---|
| A rotation for each revocation | One takes four minutes and a request from every host, at 400,000. Staging again discards the staged key, so steady revocations would keep any from finishing. |
| A rotation on a fixed schedule | It costs a quiet fleet as much as a busy one, and a stolen host waits half a period on average. |
| A row that each revocation writes | Every way of ending a key would have to write it: the command, a reimage, a restore, and the repeats from a damaged store. It would miss the hosts that earlier releases revoked. |
| **The need is read from the registry** | A host that left after the newest key was staged may hold it. A version's number is its time, so the registry also says when the last rotation began. There is no new state to lose. |

A host that a restore forgot has a bar and no entry, so a bar that is newer than the key's salt counts too. We first missed that case.

**We first gave reimaged hosts the same hour.** But a fleet of 400,000 reimages some host every hour, and each rotation adds about 110 bytes to every update of every relay's view, for good. That would be 960 kB after a year, by arithmetic. They now wait a day, which makes 40 kB. A fleet that *revokes* a host every hour still grows at the higher rate. The cure is for an update to carry only the rotations that the relay lacks, which is not built.

**A dormant host may read questions.** Expiry says that a host has been silent, and not that it is distrusted. It must read a question to be counted when it returns. It gets a later secret only by checking in, which wakes it and shows in the list of hosts. A removed relay never had the question secret, so it causes no rotation.

**The price.** Backups are now often older than the last rotation. A relay that enrolled after both must enrol again after a restore.

## Tokens: a querier trusts its copy for five minutes

A querier cannot tell a cut from the death of the others. So whatever ends the leak also ends service when a majority is down, which release 0.2.0 promised.

| Option | |
|---|---|
| Refuse at once | Every election would be an outage. |
| `token revoke` waits for every querier | It would never return while one is down. |
| Refuse only questions, and serve what is saved | A thief would have all the history for as long as the cut lasts. |
| Take a refused connection to mean that a peer is down | A firewall that rejects looks the same. |
| A setting that the operator raises in an outage | It needs a restart, after which a querier waits for the others. |
| **A time limit, and a file by which the operator extends it** | Five minutes outlast a reboot. The file lapses after an hour and is deleted at the next contact, so it cannot be forgotten. |

The time runs from the *start* of the last sync that succeeded, by a clock that counts suspension and ignores the date.

Webhooks get the same limit. That alone would have lost `monitor.stopped` for a daily monitor, which was sent only once a check was due. So every monitor is reported in the last 30 s.

`/metrics` is exempt. Without its gauge, Prometheus would end the alert for a monitor that is firing, on no evidence. Agents and relays are exempt too: a querier that missed a host's revocation also lacks every key that was staged after it.

## The other places

| Access | Finding |
|---|---|
| Streams | No connection stays open. Each page is a request, which checks the token before and after, and needs a sync. |
| Idempotent replays | The token is checked first, so they end with it. |
| Vouchers and warrants | Each is checked against its token's row, and the enrolment commits only if that row is unchanged. |
| Removed relays | Every signed request is checked against the registry. |
| `host why` | It syncs, needs the right that the question needs, and leaves out the host's values for a searchable fact. |
| Sessions | One kept its role after the provider lowered it. Now the person's next sign-on ends it. Without a sign-on it lasts its eight hours, unless an admin ends it: asking the provider again would mean keeping refresh tokens in the ledger. |
| A revoked analyst's monitors | They run on, and the analyst can read nothing of them. |
| A revoked admin's webhooks and tokens | They work on. Ending them would silence the fleet's alarms whenever an admin leaves. |

## Weighed and not built: a fixed sample of non-matches

A patient relay learns who matches, because the non-matches that testify change from sweep to sweep, and a few matches do not. If they were drawn from a secret that is fixed for each question and day, repeats within the day would show it nothing.
But the relay would then know, after one sweep, which non-matches will be checked all day, and could drop others with less risk. And it would still learn the matches by comparing two days, or two wordings of the question. That is a weaker check for a delay of one day.

**Tests.** `crates/tallyproof/tests/fleet/revocation.rs`, and `sign-on.test.js` beside the console's other tests.
