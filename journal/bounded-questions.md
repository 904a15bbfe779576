# Evaluating questions at a bounded cost

Agents evaluate CEL with our own metered walk over the `cel` crate's syntax tree, and not with its interpreter. The costliest question that we know takes 4.6 ms and 2.5 MB, against limits of 10 ms and 10 MB.

**Problem.** No signed question may cost an agent more than 10 ms or 10 MB, and the lab evaluates each question up to
400,000 times on hosts that are not in any cache. The first version (622ffc3) handed both jobs to the `cel`
crate's interpreter. Figures here are from a shared 32-core machine with a load average between 5 and 25, unless they say otherwise.

    cargo run --release -p tallyproof-question --example evaluation_speed
    cargo run --release -p tallyproof-question --example worst_questions

## What was wrong with the interpreter

- It limits loop iterations, but not what one iteration builds, compares or scans.
- It compiles a regular expression at every call, with no way to set its size: 9.5 µs for a tiny one.
- Its default parser alone broke the limit: 17.6 ms on 751 bytes of `-1--1--1…`. The crate's other parser
  (`parser_pratt`) took 0.13 ms on that, and at most 0.22 ms on the inputs tried. We use that one.

## Options

1. *Static bounds alone.* A real host has 3,000 packages, and a dropped file can hold a list of 100,000. Assuming the
   largest facts refuses honest questions with two loops, and assuming less bounds nothing. Not built.
2. *A deadline.* The interpreter checks it only between iterations, it does not bound memory, and a verdict would
   depend on how busy the host is. Not built.
3. **Our own metered walk over the crate's syntax tree**, plus a static estimate that refuses what explodes
   even on small facts. Parsing, conversions and calendars stay with the crate.

The price of the third is an evaluator to keep right. A property test compares it with the interpreter on 30,000
random expressions at every run, in both verdicts and failures. One run of 1,500,000 found no difference.

| ns an evaluation, cold (warm) | Interpreter | Packed facts | And inlined leaves | And facts inside the host (shipped) |
|---|---|---|---|---|
| `patch == … && … in signatures` | 1,066 (111) | 520 (108) | 531 (90) | 426 (97) |
| `region == … && uptime_days > 30` | 1,491 (263) | 682 (172) | 649 (132) | 556 (132) |
| `signatures.exists(…)` | 1,996 (777) | 631 (154) | 569 (134) | 393 (141) |
| `….matches(…)` | 11,457 (9,482) | 581 (133) | 428 (99) | 381 (89) |
| a missing fact | 749 (149) | 332 (53) | 293 (55) | 198 (55) |
| bytes a host | 2,542 | 564 | 564 | 648 |

**Wrong guess:** that a simple question would fall to about 50 ns. Warm, the interpreter was already as quick as we are.
The gain is in cache misses, which are still most of the cost. Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`)
took off another 15% or so.

### Larkspur's questions

    cargo run --release -p tallyproof-lab --example question_speed

On 400,000 hosts, at load averages of 170 to 570, a question compiles in 1.2 to 2.1 µs, so an agent need not care. An evaluation takes
about 85 ns warm, and `could_match` 80 ns. The rest of a cold evaluation is waiting for memory, so we tried to overlap the misses:

| ns a cold evaluation, in each run | |
|---|---|
| As shipped | 640, 782, 587, 530, 567 |
| First touch each cache line of the host | 555, 620, 543, 778, 682 |
| That, with huge pages, which the lab uses | 474 |
| Touch each cache line of 16 hosts, then evaluate on those | 229, 345, 220, 338, 294 |
| That, with huge pages | 196 |
| The same by walking `fact_names`, which needs no new method | 745 |

**Wrong guess:** that one host's misses come one after another, and would overlap. We measured no gain. Only overlapping the misses of several hosts
helps, and only the lab has several, so the evaluator is unchanged. It would save the lab about 0.1 CPU-seconds a question.

## The worst questions

Each is compiled and evaluated in a fresh process, on a host with 3,000 packages, a list of 50,000 and a string of 200 kB.
With 250,000 steps and one step for each pair of values compared, `processes == processes` in a loop took 10.3 ms and
a shared tree of lists 8.0 ms. Comparing lists and maps now costs more, and the budget is 200,000. The slowest of the 45
now takes **4.6 ms** (median of five, on a very busy machine), and none needs over **2.5 MB**. The bound is in steps, so a processor
less than half as fast as this one could pass 10 ms.

## Patterns

The usual engine builds its table lazily, so the only honest charge is the worst case of states times bytes, and that would fail a plain
pattern over 3,000 package names. We build the whole table at compile time when that takes bounded work, and charge by the byte.
Otherwise we simulate, and charge the worst case. Unicode classes are refused, because case folding happens before any size limit applies.

Our hand-written worst cases missed a hole. A one-off search over 44,000 random patterns found ones that took 14 ms to compile,
such as a class of 30 scattered letters repeated 100 times: we had counted every state as equally quick to visit. With states weighed by
their size, and a smaller allowance, the slowest of 77,000 took 5.4 ms to compile and run (best of four, on an overloaded machine).

## Versions

`deb-version` compares without allocating, where `debversion` brings a regular expression and big integers. It indexes
text by character count, which can panic beyond ASCII, so we check that first. A test sorts every installed version and
21 awkward ones, and asks dpkg about each pair of neighbours.
