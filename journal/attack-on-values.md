# Trying to get a false no from values, logs, feeds and readers

Somebody who wrote none of the fixes read them, and then tried inputs of the kinds that advisories, feeds and logs have. Most inputs were chosen where the code looked weak, so the shares below are no error rates.
They were written from memory of those formats, and no real osquery or Suricata was run. All runs used test builds on a busy machine.

## What broke

| Tried | Wrong at first | Wrong now |
|---|--:|--:|
| 59 questions about versions, spellings and osquery | 39 | 12 |
| 27 feeds of hashes | 11 `clean`, and 4 refused | 0 |

- **Versions.** Only a list of packagers' words was left out of an upstream version, so OpenJDK's `17.0.9+9` was not `17.0.9`. `4.4.3-P2` was taken for revision `P2`, and `3.13.0rc1` came after `3.13.0`.
  Reading every `+` as a build, and every `rc` as a pre-release, would part from dpkg on texts such as `1+1` and `1rc`. So those readings need three numbers first, and the comparisons with the real dpkg and rpm pass unchanged.
- **Spellings.** `203.0.113[.]7:4444` was taken for the start of an address, and so was never looked for in a command. `HKLM` was not osquery's `HKEY_LOCAL_MACHINE`, and `SID:` or `1:2027501:3` was no rule's ID.
- **osquery.** A stale snapshot, or one that is always over 1 MiB, was left out. `has(osquery.q) && ...` then said no. The first now has a gap, and after a lost line `osquery` itself has one until the agent restarts without that line.
- **Feeds.** Hashes were dropped unsaid from JSON keys, from beside a `type` and a `value`, from a STIX path in double quotes, and after `\n`. A heading outlived its table, and a row could pass for a heading.

## What is still wrong

- Nine of the 12 are [versions that only the product's name explains](bugs/new-versions-that-only-a-name-explains.md).
- `5.6.1+really5.4.5` does not start with `5.4.`: use `== "5.4.x"`. `4.18.0-513.el8` is newer than `4.18.0-513`, as rpm has it. A domain under `.app` is compared letter for letter unless it is defanged.
- From reading, and not tried: `contains`, `endsWith` and `matches` on a process's name that Linux cut can say no about the part that is gone. Failing there would fail most hosts with osquery, whose names are all cut.
- Suricata's log is not read from `eve.json.old`, nor from a rotated file whose only line is unfinished, and an alert that is cut short is passed over if the JSON has spaces, which Suricata does not write. Each gives a no.
- YARA rules that import `console`, `magic` or `cuckoo` are refused, though YARA runs them.
- "Not in the count: 10 hosts switched off" counts the whole fleet's, though only one was in the question's scope. The interval was right.

## What held

| Tried | Result |
|---|---|
| The 484 versions of a Debian 12 machine, each against itself, its series and two later versions | All right |
| 1,700 Windows and ELF programs with 3 to 12 random header bytes changed, and the rules that YARA 4.2.3 matches in each | 1,641 found, 59 without a verdict, none `clean` |
| 14 YARA files, with Latin-1, a byte order mark, `private`, `global`, `xor` and percentages | None `clean` where YARA matches |
| 17 rotated logs of Suricata, and 8 odd lines | Right or failed, but for the three above |
| A real agent and its scanner, killed six times. Each time a file was overwritten with its old size and time, and four times the index was cut, zeroed, scrambled or emptied | Found each time, and never a `verified` 0 meanwhile |
| `ask`, `--by`, `--host`, `--export`, `answer list`, `verify` and the Python example, on 60 hosts of which 5 failed, 2 were unplugged and 10 were switched off | All gave the interval or a floor, and none called those hosts a no |

**Wrong guess:** that gzip files of several members were misread. The test's rotated file began with the very line of the live log, and so was rightly taken for a copy of it.

Dormant hosts were not tried, since the lab's hosts could expire only after 45 minutes. Nor were the console, Windows, or a load on the fleet. The checks on lists with gaps were read, and no hole was seen.
