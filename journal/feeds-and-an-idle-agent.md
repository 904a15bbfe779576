# Published advisories, users' files and an idle agent, after the fixes to facts

## Advisories

2,126 files came from the public repositories of Unit 42, ESET, Talos, Sophos, Volexity, Avast, Doctor Web, Citizen Lab and Black Lotus Labs. None is kept here.
Each went through `list publish --dry-run`, 48 of them with `--skip-damaged` after a refusal. A separate search in Python refanged the text, and took every hash, address and name with a public ending. Each of its finds had to be taken, or named as left out.

| | `d7c7adbb` | `482f67fe` |
|---|--:|--:|
| Files refused, with a reason. All but 5 had nothing to take, as when a MISP event marks nothing for detection | 138 | 151 |
| Finds that were taken | 160,092 | 159,994 |
| Named as left out | 5,123 | 5,206 |
| Neither, the same finds in both | 301 | 301 |

The 13 further refusals are of READMEs that hold only links, to their own report and the like. The later fixes for flows and hosters' networks changed no count.

Of those 301, 293 end as files do, and all that were looked at are in paths, such as `/gate/libs.zip`. The other 8 are parts of longer names, patterns or a link's query. So no indicator was lost unsaid.
79 ranges were taken. All were counted, and all that are wider than a /24 were named.

Sources were taken, though, as reading the domains from sentences and markup showed. An XML namespace gave `www.w3.org` in 41 files, and a publisher's own server, unsaid, in 11. Hyperlinks gave the publishers' blogs.
Such links are now left out and named. Any other whole link is named before the defanged ones, since a remark names only ten. That costs an indicator which a report gives only as a hyperlink, and does not defang.
The first version of that fix aborted the shipped program, since its pattern needed a Unicode table that only test builds have.

**Still taken unsaid.** A whole link with no path, at the start of its line, looks like an entry of a plain list. A few sources are still taken so, or from among over ten whole links: `a_sources_bare_link_at_the_start_of_a_line_is_left_out_or_named` is expected to fail. A feed that lists a shared suffix such as `dweb.link` gets no remark either.

## Users' files

Small feeds, lists of text, rules, configs, facts and a list of stores were saved again in about 500 ways, as spreadsheets, Windows and people do.
MISP's JSON in a Markdown fence, or after a comment, was read as text, so what it marks as not for detection was taken. That is fixed.
A list of text keeps decomposed accents, no-break spaces and a row of totals as they are. A look-alike name may be what is sought.

## An idle agent

`scripts/idle-agent` ran on both release builds side by side, three times, on three shared cores of a machine with a load of over 200.

| | Idle, in % of a core | At 50 questions a minute | Idle memory, in MB |
|---|--:|--:|--:|
| `9816bd34` | 0.15 to 0.17 | 0.28 to 0.33 | 16.3 to 17.5 |
| `d7c7adbb` | 0.20 to 0.23 | 0.34 to 0.42 | 16.6 to 17.0 |

Later builds ran in pairs too, once each:

| | Load | Idle | At 50 questions a minute | Idle memory |
|---|--:|--:|--:|--:|
| `9816bd34` | 50 | 0.12 | 0.23 | 16.1 |
| `482f67fe` | 50 | 0.18 | 0.29 | 17.4 |
| `482f67fe` | 200 | 0.15 | 0.23 | 17.2 |
| `e74ac516` | 200 | 0.14 | 0.23 | 17.5 |

So the fixes cost about 0.06% of a core, mostly in the threads that read processes and sockets. Every build was over the budget of 0.1%, so the script exited with 1. A quiet machine was not measured.

A default agent among 300 sleeping processes gave a certain no to ten questions about ports, processes, hashes, packages, sockets, users, autostarts and its kernel. `indicator try` with default limits was `clean` for a rule, a path and a hash, on a Debian system with its data directories empty.
At `482f67fe`, `tallyproof facts --test` said `false` to nine such questions, and the three scans were `clean` again, with `/usr/share` and `/usr/local` emptied too. The hash took 106 s.
