# Questions that can only say no

## The problem

A model that worked four incidents on real agents got `verified` 0 from questions that were only worded amiss: `"glibc" in packages`, `os.version == "9"` on 9.4, and a monitor with `c.remote_adress`, which stayed green through its outbreak.
0.2.1 refused two kinds of slip, from three lists of names that were kept by hand. It let any stored wording through, and so also the same words typed afresh.

## The rules

1. **The built-in facts have one declaration,** `question/src/shapes.rs`. A test of a member, a value or a type that it rules out is refused at every route, whoever stored it. Compiling does not check it, so saved answers open. In debug builds, what a reader gives is held to the same declaration, so a test that reads a new member stops until that is declared.
2. **Where a name or a version has two readings, a no must hold under both.** Otherwise the host fails and names the cause.

## Options

| For a source's name in `packages` | Why it lost, or won |
|---|---|
| Count it as installed | `"cups" in packages` would be a verified yes wherever `libcups2` is. |
| Fail whenever the name is a source's | It also fails hosts that are patched under both readings. |
| Evaluate again with `source_packages` in place of `packages` | A question that has one name of each kind is false both times. |
| Evaluate again with the union of both | A test against a list of allowed packages would fail on every host. |
| **Evaluate again with the sources that the question or its lists spell** | It costs a few lookups unless a name differs. |

None but the last was built. dpkg's database cannot tell `glibc`, which no package is called, from `cups`, which one is. So a yes is not possible there, and `source_packages` gives it.

`os.version == "9"` is true of 9.4, since the documents already say that what a question leaves out is not compared. For packages the same would turn `<= "2.14"` into a yes for the fixed 2.14.1, so `==` and `<=` fail there. `>` stays true.
The first attempt also failed `3.12.0rc1` against `>= "3.12"`, and the table of versions caught that.

Typed structs for the readers would make drift fail to compile. They were not tried: rows are built in a dozen places on two systems, and `seen` is packed without JSON. A declared member that no reader gives is not caught.

## What it costs honest fleets

The Debian 12 machine on which this was built has 909 packages from 514 sources. 311 of the sources' names are no installed package's, and were a plain no. 55 of those, such as `cups` and `iptables`, are also among the archive's 63,658 packages.
There a bare `"cups" in packages` now fails, and must be written with `string("cups")`. For the other 63,603 names a bare test is unchanged.
Agents hold a second map of names, of about half the size of `packages`. Its memory and the second evaluation's time were not measured.

Of 286 fragments of questions that a pattern found in the documents, examples, lab and tests of other crates, only the documents' examples of slips are refused.
`crates/question/src` lost 257 lines and gained 887, of which the declaration is 239. The querier lost its exemption for stored words.

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `a_slip_that_an_earlier_release_stored_still_compiles_and_can_be_asked` | `a_member_that_no_built_in_fact_has_is_refused_however_it_is_reached` | The exemption was the bug. The new one checks that slips still compile. The refusal no longer has a ledger to look in. |
| `a_domain_that_ends_like_a_file_has_no_case_in_any_fact`, expected to fail | `texts_that_differ_only_in_case_and_may_be_domains_are_not_unequal` | `Bad.zip` may be a file, so it fails and is no yes. |
| `a_bare_fact_is_numbered_as_its_products_advisories_are`, expected to fail | `a_bare_version_fails_where_its_order_depends_on_its_product` | Likewise. |

Three tests in `spellings.rs` asserted the no for `Bad.zip` or `RUN.sh`, and now use texts that cannot be domains. `the_systems_version_is_ordered_by_number` asserted `9.3 > "9"`, and now has `"9.0"`.
The comparisons with the real dpkg and rpm allow `==` to fail only against the installed version's own series, and still check `<` and `>` for every pair. Quoted numbers moved from the warned to the refused cases of `a_slip_is_refused_or_warned_of_in_every_list_and_behind_filter_and_map`.

## The other direction

`"libc6" in source_packages` was still a plain no. The second reading now runs both ways, here only for names that are no source on the host. Debian's signed kernels have the source `linux-signed-amd64`, while advisories say `linux`, so they are listed under both. `Built-Using` would give that too, but also every library that was ever linked statically.

## Names from open sets

`"OpenSSL" in packages`, `libc6:amd64`, `os.id == "redhat"`, `os.version == "jammy"` and `has(row.nmae)` were still a plain no. The querier cannot refuse them, since a fleet may have any package, system or column.

| Name | Chosen | Not chosen |
|---|---|---|
| A package in another case | It matches, as it already did on Windows, so that special case is gone | A second reading that fails: `!("OpenSSL" in packages)` would stay a wrong yes |
| With an architecture | A second reading, which fails | A yes: the facts do not say which architecture is installed |
| With an architecture, in a list of texts | The same. Each installed name is searched for as the start of entries, on a budget of its own | Trying each of 25 architectures: 50 searches a package |
| With an architecture, in a list of packages | It matches, since an advisory repeats one flaw for each architecture | Cutting it off as the list is read: `lodash.any` is a library |
| A pattern that fits only a source's name | The second reading adds the sources that fit it | Adding every source: `!(p in lists.allowed)` would fail on every host |
| Another name of a system | The host that it may mean fails, by a table of 26 IDs and their full names, or by one slip of a letter | Refusing unknown IDs: tills run distributions of their makers' own. Comparing with `os.name` in a second reading: any text of the question, such as `"12"`, would be tried as the ID |
| A code name | Every host whose version is a number fails | Looking in `os.name`: Ubuntu's has no code name |
| A column | A row fails if it has one that is one slip away | Failing for any missing column: the manual tells analysts to guard keys with `has` |

Windows searched a map from end to end for a key in another case, which for 40 names among 3,000 packages would pass the limit of steps. The search now narrows ranges of the sorted keys a letter at a time.

The refusal now follows lists, maps and conditionals that a question builds. A value has a set of readings, and a test is a slip only if it is one under all. A literal that a loop gives is a slip only if every use of it is, because one list of indicators may be held against both addresses and domains.

`windows_ignores_the_case_of_names` and `ordinary_text_is_compared_letter_for_letter` asserted the no for a Linux package in another case. `a_package_is_found_in_any_case` asserts the yes, and the second now checks that a package's name is not refanged.

Still a plain no: a published list's entry with an architecture, a pattern that fits only a source's name, and a column or a system that is not near the host's own.
