# What a value means

## The problem

`version(packages.git) < "2.45.1"` gave a `verified` 0 on hosts with `1:2.39.5-0+deb12u3`, and so did the guide's own example on Red Hat 9.
An rpm was ordered as dpkg would. An address, a hash or a CVE in another spelling, and a process under the name that `ps` shows, were a plain no.
Each was right by the letter of CEL or of dpkg, and wrong for whoever copied a value from an advisory.

## Options

| Option | Why not |
|---|---|
| Warn, and add `upstream()` or `ip()` | The answer stays wrong for whoever misses the warning, and a webhook shows none |
| Fail the host where the readings differ | It refuses where a right answer is possible, and 121 of one Debian 12 machine's 871 packages have an epoch |
| Try every spelling whenever two texts differ | Every comparison pays, and most texts differ |
| Rewrite literals into the usual spelling | It cannot do a prefix, or a hash that the *host* has in upper case, and changes `size()` and `+` |
| Work out at compile time which nodes hold a version or a name | It must follow values through loops, lists and conditionals, and does not know a package's manager |
| **Read literals once, and mark the host's texts once** | Chosen |

The first five were weighed on paper. A literal that has other spellings becomes a `Spelled`. A version or a name gets another tag byte in the packed facts, so a host is no larger.
Both are values, so they pass through any loop or list, and two ordinary texts take the same branch as before.

## Versions

The side that comes from the question may leave out its epoch and its revision. An installed version never does: there a missing epoch is 0.
The first idea was to compare a part only if both sides have it. Then a package with no epoch is not older than `1:1.0`, which it is.

`packages.x` needs no `version()`. `packages["xz-utils"] in ["5.6.0", "5.6.1"]` is how people ask, and as text it is false of `5.6.1-1`.

`deb-version` and `rpm-version` do the ordering. The crate that we found for apk binds C code, so apk's versions are rewritten into texts that dpkg sorts alike.
That agreed with the C code on each of 3,000 random pairs.
`tests/version_order.rs` tries 6,000 pairs against each of the real `dpkg --compare-versions` and `rpm.vercmp`: 1,500 whole, and the same with a literal that lacks its epoch, its revision, or both.

A kernel's release cannot be split at its last hyphen. dpkg reads `5.15.0-91-generic` as upstream `5.15.0-91`, which is above `5.15.0-101`, whose upstream is `5.15.0`.

## Cost

Instructions for one evaluation, by callgrind, on the hosts of `examples/evaluation_speed.rs`. Wall times on the shared machine varied by more than the differences.
The middle column includes the lists with gaps, which landed at the same time.

| Question | `23f36eb5` | At first | With a cheaper lookup |
|---|--:|--:|--:|
| `patch == "7.2" && "CVE-2026-31337" in signatures` | 1,077 | 1,177 | 1,031 |
| `region == "west" && uptime_days > 30` | 1,436 | 1,509 | 1,314 |
| `signatures.exists(s, s.startsWith("CVE-2026"))` | 1,094 | 1,512 | 1,286 |
| `packages.openssl.matches(...)` | 1,102 | 1,230 | 1,061 |
| `missing == 1` | 719 | 790 | 722 |

The third now also finds `cve-2026`, and is still 18% dearer. Testing its first letter before the rest made it 17 instructions slower.

The first prices in steps were too low: a list of malformed addresses ran for 7.1 ms of the 10 allowed. With the present ones the costliest case in `examples/worst_questions.rs` takes 5.5 ms, on apk's versions.

## Package databases

An empty list was taken for "nothing is installed", which is true of no host. rpm was the surprise: given a database in a format that it lacks, it *makes* an empty one in its own, lists that, and exits with 0.
So it is shown a copy wherever it could write, and an empty listing counts only if no second database has appeared.

## Asking a host why

The cause could have travelled as a group value, with no HTTPS and no row in the ledger. But that holds 64 bytes, and the question must share its datagram with the host's name, so the longest questions could not be explained.
The errand has a digest instead, and the host fetches the question. A cause has two parts, since a key that a question computes, as in `till[pin]`, would quote a sensitive value.
