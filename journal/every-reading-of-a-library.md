# Every reading of a library

## The problem

Tried on real packages, hosts gave a verified no in eight new kinds of case. Stock Tomcat was never found. Each time, the scanner had made one guess at a library's name, version or place, and the question took it for the truth.
The opposite fault was there too. One damaged archive, as in Go's toolchain, kept a host from denying anything.

## Names and versions

Only the options in bold were built.

| Doubt | Option | |
|---|---|---|
| Two versions | List none | A patched host fails even when both readings clear it. |
| | An item for each | `exists` says yes if either is affected, which is a guess again. |
| | Alternatives in the item, tried by the loop | They are lost in `map(l, l.version)`. |
| | **Both in the version's text** | They follow it anywhere, and an analyst sees them. |
| No group | Match in any group, as before | A false yes for `core` or `annotations`. |
| | Always fail | Spring, Kafka and Tomcat would never match. |
| | **Match if the jar shows each word of the group** | Its packages and manifest go behind the name as clues, which are no part of its text. |

The first try listed every name in a manifest. That gave `spring.core` and `jar`, and `spring.core` would fail any advisory for an artifact called `core`. Such names are now kept only for a jar that seems renamed: 38 more items on the tree below, where there had been 108.
The first rule for groups wanted whole words, and 15 of 110 affected jars then failed where they had matched. Spring Boot's starters have no classes. So the vendor counts too, and a word may be the start of the group's.
`catalina-ant.jar` was still denied after the first try, since nothing in it has its artifact's name. The end of its title, `Apache Tomcat`, gives the missing word.

## Gaps

A gap names the ecosystems that it may be in. A loop drops it if its condition is false of any item of those, going by `ecosystem`, by which names an ecosystem allows, and by a list's entries. Anything else in a condition counts as unknown.
Evaluating the condition on a stand-in item was considered. `has(l.version)` or `size(l.name)` would have had a value on it, and so could give a false no.

Failing for every container was considered too. But a table with no ecosystem is also looked for in `system_packages`, so every host with a container would have failed it. Their databases are read, except rpm's.

## Which files are opened

Going by first bytes for every file would make a first scan read the whole disk, which takes hours on a spinning one. So files with 72 common endings of documents and source code are left closed. That is still a guess by name, and the manual says so.

## Against other tools

The tree had 36,596 files: Tomcat 9.0.90's own zip, Spring Boot 3.4.3 and Quarkus 3.19.2 with what Maven resolves for them, Next.js 15.2.2, Django, three Go programs and Go 1.26.8. Quarkus's jars were named as it names them, by Maven's `prependGroupId`.
A real fleet was asked about each package that the package managers list, once with its version as affected and once as the first mended one. Before the change, Go's sources had to be removed, or every no failed.

| | Questions | Before | After |
|---|--:|---|---|
| Affected | 396 | 383 yes, **13 no** | 393 yes, 3 failed, **0 no** |
| Mended | 373 | 372 no | 357 no, **15 failed (4.0%)** |

The other mended one is a true yes both times: the test's own project is called `next`. Of the 15, 13 are packages of which Next.js carries a second copy with no version, so their no had no grounds. One is a Go program stamped with a commit, and one a jar that may be another group's `annotations`. Two of the three affected that fail are Square's, whose jars do not show their group.

syft, from conda-forge, listed 600 items, and 579 are here under the same name and version, where 444 had been. Of the rest, ten are Go's commands, which are `toolchain` here. Six are Tomcat's jars of APIs, for which syft gives the specification's version, and not the artifact's. Five are entry points of `rxjs`.

## Cost

The scanner was given its job directly and measured by `wait4`, on a machine with a load of about 150. The trees were 3 and 30 copies of the one above, as hard links on a tmpfs. The old program is a release build and the new one a development build, which counts against it. The worse of two rounds is shown for the small tree, and the large had one.

| Files | | First scan | Later scans | Memory |
|--:|---|--:|--:|--:|
| 109,788 | Before | 1.4 s | 1.3 s | 17 MB |
| | After | 3.0 s | 1.4 s | 23 MB |
| 1,097,880 | Before | 12.7 s | 9.8 s | 101 MB |
| | After | 25.5 s | 15.5 s | 116 MB |

An earlier round on the large tree had 13.0 s and 16.1 s for the later scan. A cold disk and an idle agent were not measured. The pause between unasked scans still grows with a walk's cost.
The index has a new checksum, so the first scan after an upgrade reads every file again. It gave the same list as a scan from nothing.

## What is left

- Tar in xz, zstd or bzip2, 7z, bundled JavaScript, Flatpaks and shared libraries within archives are not read, and are no gap.
- A jar whose file name, manifest and packages all lack its artifact's name is still denied.
- rpm's databases in containers are a gap, and are not read.
- A shared library that is moved aside, and not deleted, is not in `deleted_libraries`.
