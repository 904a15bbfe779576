# Finding libraries

## The problem

Five hosts had Log4Shell's jar. Its hash found three, a YARA rule two, and nothing found the one in a `.war`. An advisory's table of 795 npm packages needed a converter and an inventory of the user's own.
An idle agent may take 20 MB and 0.1% of a core, and one walk of 100,000 files takes 2 s of CPU.

## When to scan

Only the one in bold was built. The others follow from the walk's cost.

| | Idle cost at 100,000 files | |
|---|--:|---|
| Every ten minutes, as for hashes | 0.33% | Three times the budget by itself. |
| Inside the walk for hashes | 0 or 0.33% | That walk runs only while a hash is published, and stops at its first match. So the two share their code and limits, and not their pass. |
| Once a day | 0.002% | A no would be a day old during a worm. |
| Only when asked | 0 | Every host would fail the first question, and open all its archives in the incident. |
| **Every ten minutes for a day after a question, and otherwise within 0.025% of a core** | 0.025% | A no is at most an hour old. Small hosts are always ready, and large ones fail the first question for the length of one walk. |

The list is a file, and the agent keeps only its digest and an open handle. So a list that is damaged, or swapped by a later scan, is never taken for a shorter one.

## What a library is called

50 of 115 jars that Maven resolved for Spring Boot, Hibernate, Kafka and Struts have no `pom.properties`, and so no group. A guessed group would make a wrong guess a no. Such a jar is listed by its artifact, and matches that artifact in any group. That can match too much, which the path then shows.
A library whose manifest is damaged, or has no version, is listed without one. That fails only the questions that name it, where a gap would fail them all.

For a release that a distribution's advisory leaves out, failing was considered. But every advisory leaves out most of a mixed fleet, so most answers would be `incomplete`. Those hosts say no, and the command names them.

## Against other tools

The tree had 20,277 files: packages from Maven Central, npm and PyPI as their own clients install them, Struts' showcase `.war`, a shaded jar, and Go programs for Linux and Windows. syft was 1.44.0, with its catalogers for images.

| | syft | Also found here | Only here |
|---|--:|--:|---|
| Maven | 181 | 181 | 5 second names, from manifests' titles |
| npm | 448 | 448 | |
| PyPI | 24 | 24 | 2 wheels |
| Go | 15 | 14, and one main module with no version, for which syft makes one up | conda-forge's build of syft itself, which neither it nor `go version -m` reads |

All 115 jars of `mvn dependency:list` were found with their versions, and every module that `go version -m` prints. No program of Go before 1.18 could be built here, so the reader of that older layout is untried.

Rust has no well-kept crate for Maven's order. `maven-version` and `mvn_version` each differed from Maven 3.8.7 on 91 of 2,300 pairs, of real versions and of common qualifiers. Maven now takes `.RC1` as `-RC1`. Rewriting every dot before a letter left 19, all with `.redhat-00001`, where Maven keeps the dot. With that exception there are none.

Five published tables, by Wiz Research and Datadog Security Labs, and four OSV records from osv.dev's test data were read. 221 variants of such files, as Windows and spreadsheets save them, gave no misreading. 54 were refused with the cause, most for a name that no registry allows.

## Cost

The scanner was given its job directly and measured by `wait4`, three times at each size. The trees were 5 and 50 copies of the one above, as hard links, so the first scan read from a warm cache.

| Files | First | Second | Third | Memory | Two `**` paths |
|--:|--:|--:|--:|--:|---|
| 101,385 | 2.4 s | 2.0 s | 2.0 s | 26 to 32 MB | 2.3 s, 48 MB |
| 1,013,850 | 22.8 s | 18.1 s | 18.3 s | 145 MB | 21.5 s, 363 MB |

A first scan of a developer's machine, with a cold cache and 2,934 libraries, took 22 s of CPU.

Two agents ran among 300 sleeping processes, on a machine with a load of over 100. Idle, each took 0.2% of a core, as earlier releases did [on such a machine](feeds-and-an-idle-agent.md). The threads for libraries, keys, sudoers, preloads and modules took 2 of those 240 ms in two minutes. What the new members of `processes` add was not measured apart.
After questions about 50,000 libraries, a release build kept 26 MB, since glibc held on to the buffer for the list. Reserving 33 MiB for it, which is always mapped afresh, left 21.7 MB, and 19.9 MB in the packaged build.

Reading every process's maps every 3 s for `deleted_libraries` was not tried, since a library can be deleted while its process sleeps, and so none could be skipped. It is read for each question instead, and an answer about 300 processes took 0.1 s in all.

## What is left

- [A later change](every-reading-of-a-library.md) dealt with groups, damaged archives, tar and containers.
- The Windows side compiles, and was not run.
