# Four incidents, by the guides

Each command of the four guides was run as written, on five queriers, three relays and twelve agents of a release build. Every agent had its own root, processes and default settings.
The jars were Maven Central's, and the tables and indicators were Wiz Research's and Datadog Security Labs'. The ranges of GHSA-jfh8-c2jp-5v3q and USN-6859-1 were typed from the published records. The Debian record, dpkg's databases, the infected npm package and the file of indicators were made up.

| Incident | Result |
|---|---|
| Log4Shell | All 8 hosts: plain and renamed jars, 2.0-beta9, a `.war`, an `.ear`, a jar behind a script, a container, and a till that was off. 2.12.2 and 2.17.1 did not match, and a damaged jar failed its host. After the fix, only the server that held the deleted jar was left. |
| regreSSHion | Both hosts, a remark about Debian 11, and none after the upgrade. |
| The npm worm | 1 host by the table of 1,089 versions and by `/**/setup_bun.js`, and none after the removal. |
| An address, a domain and a hash | The 3 hosts, from real recorders. The 9 with no recorder failed. |
| A skimmer | The stack showed it on 2 tills. The hunt added the till that started it 20 s after booting. The monitor called its webhook, and recovered after the cleaning. |
| Killed queriers | The leader and one other were killed five times, as five tills returned, and then all five at once. All 12 verdicts were right, and the 3 signed rows verified. |

## What was wrong

| What happened | Now | What lost |
|---|---|---|
| A question that read `deleted_libraries` saw null for a process's name of over 15 bytes, so `p.name == "tallyproof-agent" && ...` was a verified no. The conversion to JSON dropped every marked text, as all names on Windows are. | It keeps them, and names each kind of value, so a new kind does not compile. | |
| `Fixed versions` of `2.3.1, 2.12.2, 2.15.0` left out 2.14.1. Versions under `Last affected version` or `Upgrade to version` were taken as exact, and so were `2.14+` and `2.0-2.14.1`. | A heading must have only plain words, and a fix must be one version. Anything else is refused with its line. | A meaning for each heading: the next unknown word would be a silent no again. |
| With `--until-no`, the last till was restarted and said no. The hunt closed with none left and a warning, and the skimmer started again. | `--until-no` settles for ten minutes unless told otherwise. | The same for every hunt: a warning stays there, since those do not claim that the work is done. |
| With `--until-no`, a host that had failed on a damaged jar was never asked again. | It is asked while the hunt is open. | Staying open for it: one that always fails would hold the hunt for 30 days. |

286 variants of six files, as Windows and spreadsheets save them, gave no silent misreading. The tables above were written by hand, after reading the code.

## What is left

- A table of indicators that also has packages, as Datadog's for axios does, gives none of them to either command. Both say so, but `list publish` calls them entries "with nothing to look for".
- An idle agent among 300 processes took 0.24% of a core and 20.0 MB in 150 s, and so **missed both targets**. That was one run of `scripts/idle-agent`, with a load of about 200 on the machine, and with thin LTO where packages have fat.
