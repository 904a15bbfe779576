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

The first try listed every name in a manifest. That gave `spring.core` and `jar`, and `spring.core` would fail any advisory for an artifact called `core`. Such names are now kept only for a jar that seems renamed: 37 more items on the tree below, where there had been 108.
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

## What is left

- Tar in xz, zstd or bzip2, 7z, bundled JavaScript, Flatpaks and shared libraries within archives are not read, and are no gap.
- A jar whose file name, manifest and packages all lack its artifact's name is still denied.
- rpm's databases in containers are a gap, and are not read.
- A shared library that is moved aside, and not deleted, is not in `deleted_libraries`.
