# The count comes from receipts, and two sketches prove it

`count` is the number of receipts that say "match", and every answer saves each host's state as compressed bitmaps. The signed witnesses are the 512 matches and the 88 other hosts of lowest rank, and `verify` checks them against those bitmaps exactly.

## The problem

On `bcc8b30`, a lab of 8,000 hosts at 20% loss was asked these. The same lab, with the same disks, was then started on the new programs.

| Question | Before | After |
|---|---|---|
| `n < 4081`, ten times | 3,897 to 4,303 | 4,081 each time. `estimate` was 3,961 to 4,201. |
| The same by region: 1,429, 1,326 and 1,326 | 1,438, 1,112 and 1,518 | Right |
| Names saved with it | 512 | 4,081 |
| `store == "s0001" && no_such_fact == 1` | Exit 0, `verified`, [0, 0] | Exit 4, `incomplete`, [0, 200] |
| A fact that 88% of hosts lack | Exit 0, `verified`, [0, 0] | Exit 4, `incomplete`, [0, 7,040] |
| An indicator that six hosts in eight have not scanned for | Exit 0, `verified`, [0, 0] | Exit 4, `incomplete`, [0, 6,000] |
| A question that fails on a fifth | Exit 0, [0, 0], no warning | Exit 0, [0, 1,600], a warning |
| `verify` with another fleet's key | No such option, and no key printed | Exit 1 |

The answer that the old programs had saved read back byte for byte, and verified.

`tallyproof-lab simulate --agents 400000 --churn 1 --matches 40,600,4081,0.1,0.9 --questions 200` gave 1,000 `verified` answers. In every one, `count` was the matches that were heard, and `estimate` was within 15%. With flows, at `0d333ac` and `--seed 9`, it did so again.
On real sockets, `bench --rate 600 --questions 1000 --distinct` verified 1,000 of 1,000 at `a63fa77`. Every `count` was the matches that were heard, and all 491 estimates from a sample were within 15%.
`attack --simulated --agents 20000 grid` had no miss in 1,300 answers, before or after. Writing an answer took 16 to 47 ms of one thread on a busy machine, against 4 to 13 before. That is not the thread that sweeps.

## How a set is written

Bytes of one set of random hosts among 400,000, as JSON and then after the ledger's zstd. These are from Python's `zlib` and `pyroaring`.

| Share of hosts | Run lengths, as in version 2 | Roaring, in hex | A bitmap through zlib, in hex |
|--:|--:|--:|--:|
| 0.01% | 246, 132 | 260, 145 | 782, 367 |
| 1% | 20,812, 6,305 | 16,064, 8,067 | 15,322, 7,699 |
| 5% | 87,607, 23,321 | 79,648, 39,860 | 40,740, 20,409 |
| 10% | 158,621, 39,932 | 101,076, 32,125 | 59,028, 29,553 |
| 50% | 399,609, 83,112 | 111,838, 53,729 | 100,052, 50,065 |

A bit for each host is 50,000 bytes, which run lengths pass. Roaring spends 16 bits on each member of a sparse set, so it is twice the size at 5%, just where a fleet's dead hosts are. zlib won, and
every language has it. Compressors differ, so a set keeps the bytes that it was read from, which are what was signed.

A saved answer and its evidence, after zstd, from the simulator at 400,000 agents with churn:

| Matches | Before | After | Before, with a random 30% switched off | After |
|--:|--:|--:|--:|--:|
| 0 | 15,117 | 15,716 | 13,882 | 59,953 |
| 40 | 19,410 | 20,530 | 16,749 | 65,602 |
| 4,081 | 63,954 | 72,202 | 62,711 | 118,299 |
| 40,000 | 63,990 | 99,640 | 62,698 | 134,322 |
| 200,000 | 64,051 | 120,371 | 62,759 | 157,320 |

Absent hosts are saved with every answer, and not once for each sweep. That would save up to 46 KB an answer here, but evidence would no longer be one file that stands alone, and the ledger would have to
count references to shared rows. It was not built.

## Choices

- **Hosts that fail are in the complement.** Otherwise a question about a fact that only infected hosts have would have no non-matches to testify, and relays would see just the matches sign.
- **The sketches must be full.** The first draft checked only that every host under a cutoff was accounted for. A cutoff of zero passes that with no witness at all.
- **A sketch may lag behind the receipts.** The evidence lists as not awaited whoever is under a cutoff and is neither a witness nor withheld. So a receipt that comes at the last moment cannot make evidence invalid.
- **`not_asked` is the querier's word.** Checking it would put CEL into every verifier, and a querier that lies could as well call those hosts switched off. They count in `complement`, since they cannot match.
  Rates of silence are taken only from the parts that were waited for. In the others, only quick hosts are counted, which would make ordinary silence look like hiding.
- **A question with nobody in scope is judged on the whole fleet.** `store > 5` fails everywhere, so no host could match it, and by its scope alone it would be a `verified` 0.
- **The estimates make no allowance for witnesses that were not awaited.** They are what signatures show, and an allowance would rest on the querier again.
- **3% unheard is too many once it is ten hosts.** The binomial test alone excuses 60 of 2,000.

## What went wrong

- With failed hosts in the interval, `watch` could never show a change on a question that often fails. It now sets them aside, and takes no host that begins to fail for cured.
- Drawing the non-matches by rank changed the order of the querier's random numbers, and a test of route changes then failed. It had passed by luck: two hostile relays could pass a part back and forth for as long as a coin fell their way. A random move now avoids the last two that failed.
- A stolen agent that claims to match and never signs now adds one to the count. It is listed as withheld, and `estimate` leaves it out.
- An indicator is judged by the hosts on which the question fails. In `indicators["x"] && os == "windows"`, an unscanned Linux host says no, and rightly does not count as unscanned.

## A second verifier, from the page alone

`examples/python` was brought to version 3 by someone who had not read the Rust. Its tests forge evidence, sign it with a lab's fleet key, and require both verifiers to agree. The page needed these repairs:

- It promised too much under the cutoffs. With up to 512 matches, a querier can drop a match and its witness if its rank is above `complement_cutoff`, and both verifiers accept that.
  No sample can close this, since only a host's own signature shows that it does not match. Signatures from all would be 26 MB an answer, and a querier could still list the host as unheard. So the page and `verify` now say [what is proved](../docs/evidence.md#what-that-proves).
- It did not say that `not_awaited` has no limit. Evidence of 238 matches, with every witness moved there, was `verified` with an `estimate` of 0. It is now [`incomplete`](attack-on-flows.md).
- The registry's signature cannot be checked from the page, and it did not say what `--fleet-key` is worth without that.
- With nobody heard, `complement` is null, `interval` is not, and `error_share` is 0. The page gave a number for the first, and divided by zero for the last.
- It left open whether 4 MiB is before or after inflating, which lists are sets, who is in `not_awaited`, what "the highest rank there is" means, and that unknown fields are refused. Three fields were missing from its table.
