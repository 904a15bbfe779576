# Indicators are fetched from the queriers, and scanned for in a child process

Every sweep names the version of a signed list, and an agent that is behind fetches the change over HTTPS. A host that has not finished its scan fails the question, so it is never counted as clean.

**Corrected.** Hosts were called clean that had not been fully scanned. The scanner passed over [files above 64 MiB](large-files.md) and [file systems mounted under a scanned path](false-clean-answers.md). And with eight hosts in ten not yet scanned, the answer was [a `verified` 0 with the interval 0 to 0](before-and-after.md).

Indicators now [travel through the relays](content.md), so the route and the example below are gone. Hashes have since gone to [every local disk](hash-index.md), and [`yara-x` has been weighed again](yara-x.md).

## The problem

A new YARA rule, hash or path meant editing every host's config. During an outbreak it must reach the fleet in about a minute, and the analyst must be able to tell "not found" from "not looked for".

## The options

Only the rows in bold were built, and `yara-x`. The others were reasoned about.

| To reach the hosts | |
|---|---|
| Put the rule in the question | A question has 768 bytes and under 5 s. A rule may have 256 KiB, and its scan may take minutes. |
| Pass it down through the relays | It would spare the queriers. But links carry datagrams that are each useful alone, so it needs a transfer protocol, and a relay could keep the rule from a host that it lets answer. |
| Agents poll | Within a minute, that is 6,700 TLS handshakes a second for ever. |
| **Sweeps name a version, and agents fetch** | Nothing is fetched until something is published. A relay can hold the news back only by leaving the host unheard. A store's uplink carries a copy for each host. |

| For a host that has not finished | |
|---|---|
| `false` | It reads as clean. |
| Agents report their progress to the queriers | A second channel and a row for each host, with none of an answer's checks. |
| **The question fails there** | Answers already count failures apart, so progress is an ordinary verified answer. Questions that use `in`, `has` or a loop must be refused, since they would say "no". |

| To scan | |
|---|---|
| `yara-x`, as a separate program | We had this before. It brings a WebAssembly compiler, took 24 CPU-minutes to build, and was off by default, so a published rule would have found no scanner. |
| In the agent's process | A rule that never ends or a hostile file would take the agent with it. |
| **`boreal`, in the same program run as a child** | Every agent has it. The child has limits on CPU, memory and time, and gives all its memory back. |

## On shipped agents

Both runs are of `f9c2a89`, once each, on a busy machine (load averages of 35 to 175).

    cargo build --release && scripts/plant-a-file target/release 10 120

Ten agents run with the config that enrolment writes, and one has the file in its `/tmp`.

| | |
|---|--:|
| From publishing until an answer names that host, and no other | 0.04 s |
| Until all ten are scanned, each reading 53 MB in 14 files | at most 3.1 s |
| CPU of a clean host's first scan | 50 ms |
| The agent in the next 120 s, in which no scan was due | 60 ms of CPU, 18.4 MB |

That is the best case: ten agents need not spread their fetches, links lose nothing, and the disk is nearly empty. At 400,000 hosts the last fetch comes 40 s after publishing, which leaves 20 s of the minute
for the scan. At a quarter of a core, a host with gigabytes under `/opt` may miss that, and is "not scanned yet" meanwhile.

With the scanner and sign-on built in, and no indicator published, `scripts/idle-agent target/dist` measured 13.8 MB and 0.099% of a core in one run, at load averages of 150 to 280.
The limits are 20 MB and 0.1%, so the CPU has no room to spare on a busy machine.

## What publishing to 400,000 costs the queriers

    tallyproof-lab up --dir /tmp/lab --agents 400000 --churn 1 &
    cargo run --release -p tallyproof-lab --example fetch_indicators -- /tmp/lab 400000 40

Simulated agents fetch nothing, so this fetches for each of them, with its own token and its own TLS connection.

| | |
|---|--:|
| Served | 400,000 of 400,000, in 40.0 s |
| Each reply | 2,172 bytes, or 869 MB in all |
| Wait | 2 ms at the median, about 1 s at p99, and 2 s at worst |
| CPU of all five queriers | 218.5 s, against 5.8 s in the 40 s before |

That is 0.53 ms a fetch, or about one core at each querier for 40 s. No questions were being asked, so this does not show what it adds to their waits.
