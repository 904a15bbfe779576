# Reading advisories whole

Six kinds of [false no](bugs/r4-advisories-read-in-part.md) came from readers that passed over what they did not know, and one from [releases that an advisory leaves out](bugs/r4-release-that-an-advisory-leaves-out.md). The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who parses a cell? | One small reader that must reach the cell's end. `semver`, `pep440_rs` and `maven-version` check and order the versions in it. | Each ecosystem's parser of ranges. Most tables name no ecosystem, and mix notations with prose. To `semver`, `1.0.1, 1.0.2` is an intersection of two carets. |
| How is a series written? | `=2.x`, which the host reads as in a question | `>=2 <3` leaves out `2.0-beta9` and takes in `3.0-beta1`. No lowest pre-release is spelled alike in all ecosystems. |
| What is `<=1.4`? | npm's series. Elsewhere a host with 1.4.2 fails. OSV's `1.4` is one release, so it is published as `1.4.0`. | Refusing the table, which would stop the hosts for which it does not matter. |
| Where is a name checked? | When a list is encoded | When an entry is parsed, which would make hosts fail on lists that are already published. |
| Who notices a release that is left out? | The host, for each package | The querier does not know who has the package, and a second question is saved and reported like any other. |
| Do other distributions count as left out? | Yes | Only the host's own would make every Ubuntu host a no for Debian's advisory. |

The last choice has a price. Red Hat names `openssh-server` where Debian names its source, `openssh`, so a patched Debian host would fail a list with both records. Facts do not say which source a package is from. So another vendor's name raises no doubt if the host's own release has an entry for the part before a hyphen. Names that differ otherwise, such as `liblzma5` and `xz-utils`, still fail.

## Checks and cost

91 variants of a CSV table, a JSON table and a file of lines, as people and spreadsheets save them, gave no silent misreading. 32 were refused or reported with the cause.

These are seconds of CPU for `list publish --dry-run`, in one run on a busy machine. The old program is a release build and the new one a development build, so they show only that the time grows with the file. How much of the difference is the change's was not measured.

| Rows | 20,000, old | new | 200,000, old | new |
|---|--:|--:|--:|--:|
| Typed indicators | 0.36 | 0.65 | 3.0 | 5.5 |
| Labelled addresses | 0.22 | 0.40 | 1.7 | 2.7 |
| Packages | 0.57 | 1.6 | 5.7 | over 11, where it may have been stopped |

## Left as it is

- A list does not say which flaw an entry is for. One flaw's entry for a release hides that another flaw's record, about the same package, left that release out.
- Records for two module streams, such as Node.js 18 and 20, make a mended host of the older one match.
- Go's `custom_ranges` are not read, so those records mean every version. They use the product's numbers, which a module's pseudo-version would always be below.
