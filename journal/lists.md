# Lists

## The problem

A question of 768 bytes holds 44 addresses. An advisory brings thousands of addresses, domains and hashes, and a feed changes every hour.
[docs/content.md](../docs/content.md) says how bytes reach hosts. This entry is about what the bytes are, how an answer is tied to them, and how files become entries.

## One table for four kinds

Each entry becomes a key, such that one search for the greatest key that is not above the value's finds any entry that holds it. A range is keyed by its first address, and a domain by its name backwards.
That works only once the entries that lie within others are set aside, so those go in a second table, which is never searched. Keys share their beginnings, in blocks of 16, and a host searches the bytes as it got them.
So nothing is parsed on arrival, simulated hosts share one copy, and the hash of the bytes is the same for the same entries. [docs/lists.md](../docs/lists.md#cost) has the sizes and times.

Only this was built. The others are worked out:

| Option | For 200,000 IPv4 addresses | Why not |
|---|---|---|
| The least that any exact code needs | 2.0 bytes each | It saves 340 kB, which is 0.9 s of the narrowest uplink, and needs a code for each kind. |
| A Bloom filter | 3.6 bytes each, for one false match in a million | A fleet that looks up a million different addresses would get false matches. It knows no prefixes, and cannot name the entry. |
| A search for each length of prefix | As now | Up to 33 searches for an address, and 129 for IPv6. It would give the innermost entry. |
| Hashes cut to 12 bytes | A third of the size, for SHA-256 | The entries could not be read back or named. It is the first thing to try if large lists of hashes prove slow to spread. |

A wrong guess: that a search would take 200 ns, and fit in a question's ordinary steps. It takes 400 to 600 ns with the loop round it. At its true price, a host with 4,000 connections ran out of steps.
Multiplying all the steps of a question that reads a list would have let any costly loop run that much longer. So searches have steps of their own, three for each ordinary one.

A list of text is keyed by what a text's spellings have in common, and each candidate is then compared by the rule for a text in a question. Comparing letter for letter would have denied `XMRig.exe` on Windows, and a name that Linux has cut.

## Tying an answer to a version

The querier that takes a question syncs with the ledger, and puts each list's version and hash in the sweep. Seals cover them. Hosts go by the hash, since a restore can give a number twice.

Relays can keep a list from just the infected stores. Those hosts are heard, so no rule about silence applies, and failures are tolerated up to three quarters.
So lacking a list has the receipt's fourth value, and a limit of its own. A host that lacks it does not say no even when it has no connections at all, which keeps the rule to one sentence.

Asking monitors with the last version until the next has spread would need both on hosts, and a judgement of "spread" that relays could put off. They use the newest at once instead, and only their health waits, for five minutes.
Otherwise every version of a feed would page someone with `stopped` and `resumed`.

## Which entry

A `hits()` with no argument, meaning the `where`, would be shorter. But whether an answer is sensitive is judged from its `group_by` alone, and 200,000 guesses at a command line would then have shown in it. `hits(CONDITION)` reads what it shows.

## Reading files

The reader was run on 680 text, CSV, STIX, MISP and AsciiDoc files from the public repositories of indicators of ESET, Sophos, Cisco Talos and Amnesty International.
It read 590, found nothing in 63 and refused 27. A regular expression found 22,910 plainly meant addresses and domains in those that it did not refuse, and the reader lacked 17: links to shared sites, files' names, and two fragments.
The rules were mended on these same files, so that is no measure for others.

| First rule | What happened | Now |
|---|---|---|
| Any plain link is an indicator, unless the file defangs others | 135 files listed their publisher's blog, and one that mixed both habits lost two servers | A link at the start of its line or cell is taken, unless it is on a known publisher's or a shared site |
| STIX names an address as `ipv4-addr` | Over 7,000 addresses are under `network-traffic:dst_ref` or `src_ref` | Both are read |
| A damaged entry refuses the file | 26 of the 27 refusals. Many are real slips, such as a hash of 63 digits, and the others are serial numbers and keys | It still does, with the line, and `--skip-damaged` goes on |

On one core, 200,000 entries take 0.8 s as plain addresses or hashes, and 2.2 s as STIX. As quoted CSV they took 7.5 s, because a CSV reader was made for each line. Splitting lines directly where no quote spans a delimiter brought that to 2.4 s.
