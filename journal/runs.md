# A key for each run of an agent

Every run of an agent draws a random number, and its receipts are keyed by it. The ledger names one run for each host, and only that run's "no" counts.
Two runs with one key prove it to each other through any relay that they share. A disk that lacks its host's last answers cannot say no, unless it is in the same physical machine.

## The problem

Two machines with one disk made the same receipts, so the queriers could only infer a second machine from timing ([clones.md](clones.md)). With real agents at `23f36eb5`:

| Scene | Answers |
|---|---|
| The original matches and is frozen, and a clean copy of its earlier disk starts | 40 of 41 were a `verified` 0, with the interval [0, 0] |
| A matching copy on other hardware reaches the relays, but no querier | 37 of 37 |
| A matching exact copy reaches the relays, but no querier | The first 24, over 10 s |

The two also shared a keystream, as did an agent that had lost its record of sweeps with its own earlier run ([68](bugs/68-invented-orders-and-old-sweeps.md)).

## How the sweeper learns the run

A tag covers up to 256 hosts, so one unknown run must not spoil it, and five hosts start each second. These were weighed on paper, and the last was built.

| Option | Why not |
|---|---|
| A numbered run, with its leave and key handed out in advance | What is handed out in advance is on the disk. Two copies then start with the same run, which is the fault itself. |
| A numbered run, of which each receipt carries two to four bits | That doubles or triples the ciphertexts of a lone question, for ever. A run that has reached no querier has no number. And the bits wrap while an original is frozen. |
| The whole run in every receipt | 32 bits where a verdict takes two. |
| Relays learn runs from hellos, and pass them up | A new leader would need 1.6 MB from the relays before it could check anything. |
| The sweeper tries the runs that it knows of until the tag fits | It cannot guess a random one, and the work doubles with each doubtful seat. |
| **The ledger has the run, and a receipt names it only while the sweeper may not know it** | |

Notices already put a random run in the ledger, so every querier has the table, and no stored format changed. A receipt names its run until 3 s after its leave, and otherwise carries nothing more than before.
If the table is wrong all the same, as after a restore, the tag fails and the part is asked singly, as for any wrong tag. Receipts then name their runs, and those agents check in and ask for leave again.

The token that requests a witness is keyed by the run too. So only the run that was heard testifies, and a recorded request draws nothing from a later one.

## How a copy that reaches no querier is found

| Option | Why not |
|---|---|
| Its report travels up through the relays | That is a new path to every querier, which anybody below can flood. It also needs a serial number, or a relay could replay a report for ever. |
| Its own receipts show it | The relays ask one address, and a collector takes the first reply. So the original's "no" is usually the one that comes. |
| The original believes its relays, as before | It had to hear it from all of them, since each may lie, and only once the copy had taken its links. That took 10 s, and one honest relay that the copy could not reach prevented it. |
| **The two runs prove it to each other** | |

A run without leave greets its relays, which pass that on to the key's other address. Three greetings, with a challenge each way, show each run that the other is alive now. Both then fail what they do not match.

## How an older disk is found

[The handover](handover.md) has since replaced these dates.

Each sweep is dated by its querier, in four bytes of its nonce, and an agent with leave keeps the latest date with its replay window. The leader knows the date of the last sweep that heard such a run.
Both dates come from the same sweeps, so no host's clock matters. Serial numbers were the first idea, since the disk has them already. But two sweeps are 0.4 s apart under load and 28 s in an idle fleet, and no allowance in sweeps suits both.

| The disk is behind by | It may be | The host fails what it does not match |
|---|---|---|
| Up to 1 s | A power cut during a slow sync | Not at all |
| Up to 60 s | A drive that reports writes before it makes them | For ten minutes |
| More | A copy, or a disk that was rolled back or lost | Until the earlier run turns up, or an admin dismisses it |

## An older disk in the host's own machine

At first every such host was unheard until an admin dismissed it. In an audit, 28 of them made most answers `suspect` for 13 minutes, and tills with write filters would have done so for good.
To spare those their daily boot, a disk was not looked at after a notice of switching off. So a copy could say no for an original that was off.

A rollback and a copy send the same bytes, so the difference must come from outside the disk. These were weighed on paper.

| Option | Why not |
|---|---|
| Trust the disk after ten minutes | An original can be unplugged for a weekend. |
| Count the host as away or dormant | A fleet with write filters would end up saying no to nothing. |
| The machine ID, or the boot ID | The first is on the disk, and the second is new at every boot. |
| The firmware's UUID | A virtual machine's is copied with it, and on Linux only root can read it. |
| A counter in the TPM | Many tills have none, and a virtual one is copied too. |
| The processor's hypervisor bit, to know a physical machine | Windows sets it on physical machines that use virtualisation-based security. |
| **The network cards, if one has its maker's address** | Chosen. Enrolment already records their fingerprint, so most hosts cost no write. |

Where the cards prove nothing, the host now fails instead of being unheard. The tolerance is there to show hiding by relays, and no relay can make a disk older. It is also what every other run does that cannot rule out a clone.
With that, the disk is checked after a notice too. It costs one call to the leader at each start of a host that is not physical.
That first broke the cure for a copy which had won the race for leave: once it had its own key, the original was behind the copy's answers. So a machine that stops with another key on its disk says so, and is not taken to be left behind.

## Attacks on this design

| Attack | Outcome |
|---|---|
| A relay strips, adds or changes a receipt's run | The tag fails, as for any other change. |
| A relay replays greetings, or reflects an agent's own | A challenge is accepted once, and a run ignores its own number. A relay that held back a real twin's last echo can renew the doubt once, for 100 s. |
| A relay has a host's old run answer its new run's challenge | They never run at once. |
| A relay asks for named receipts all the time | Each costs 5 bytes more, and the agent checks in no more often than for a false word of a move. |
| A relay replays an old sweep just before a crash, to make the disk look older | The date goes back only for a querier's newest sweep, so that needs one that the host missed, from a querier whose clock or last sweep was over a minute behind. |
| A stolen agent | It has only its own key, so it can put only its own host in doubt. It adds at most 21 rows, and one that lasts. |
| A copy is stopped while it waits, and gives notice that the host is off | A run without leave cannot do that for another. At `23f36eb5` it could, and its next start was not listened for. |
| A copy answers without leave, and is restarted with a newer date | Only a run with leave moves the date. |
| Two runs draw one number | One chance in four billion for each pair of a host's runs. |

## What was deleted, and what that costs

Unchecked agents, the waits for solitude, roll calls, the longer listening for an agent that had answered, and inferring a twin from welcomes.

A run without leave now never says no, where it used to after two keepalives. So a host whose HTTPS is blocked from its start fails what it does not match, as does one that starts in an outage of the queriers.
After the outage it calls at its next retry, which is within the outage's own length and at most 75 s. The roll call made that 10 s in place of 18 s among 40,000 hosts.

## What is left

- A copy of the memory too has the same run.
- A copy made within a second or two of its original's last answer, or after it, cannot be told from a restart unless it is on other network cards.
- A virtual machine that was given a physical card's address, or one from a hypervisor that the agent does not list, passes for physical. An older copy that keeps that address is then believed.
- A virtual machine that is rolled back needs an admin before it says no again.
- The dates are in the queriers' memory, and are learned again from saved answers. A leader may not know of idle sweeps before its time.
