# Every receipt has a fingerprint of its host's value

Each host puts 8 bytes into its receipt that stand for its value. The sweeper fetches the text of each different fingerprint once. [protocol.md](../docs/protocol.md#values) has the rules.

## The problem

Groups were scaled up from 512 witnesses. A version that 5 of 3,204 hosts had was missing from about half of the `verified` answers, and had a wrong count in the rest.
Values were cut to 64 bytes, so two SHA-256 hashes could be one group. And nothing said which host had which value.

## What we chose, and what we did not

Only the rows with figures were built.

| Choice | Instead of | Why |
|---|---|---|
| A fingerprint in the receipt | The value, padded to 1 KiB | That is 400 MB for the fleet, against 3.2 MB. Unpadded, a relay could pick out the odd host by its length. |
| SHA-256, cut to 64 bits | SipHash, as for tags | Every agent knows the key, so the hash must resist a search by itself. |
| A witness signs its fingerprint | It carries 64 bytes of the value | A grouped witness falls from 178 bytes to the plain 106, and an answer need no longer wait for all 512. |
| Texts are not signed | Fetching them as witnesses | The fingerprint already checks them, and 10,000 signatures would be checked on every layer. |
| Hosts are drawn at random, and doubled | Asking the first that was heard | Stolen agents could claim a common fingerprint first, and never send its text. |
| The direct path first up to 600 groups, and relays first beyond | Always one of them | The direct path shows relays nothing, but costs the sweeper a datagram for each copy of each request. |
| Values are plain strings in the evidence | zlib, which we wrote first | A test that searches every route for a secret would have gone blind to the evidence, and so would a person with `grep`. |
| Up to eight grouped questions in a sweep | One, in the spare bits of the 128 that verdicts have | That was the smaller change, but a page of ten charts would have needed ten sweeps. |

The querier accepts only the canonical spelling of a value. Otherwise a stolen agent could send `7.0`, and a client that keys groups by value would overwrite the count of `7` with 1.

Matches whose agents are too old to send a fingerprint have [a group of their own](extensions.md).

## What it costs

These figures are from before the merge that gave a receipt with fingerprints 3 more bytes.

    tallyproof-lab simulate --profile uneven --agents 400000 --matches 0.999999 --seed 1 --questions 16 --group-by 10000

Values have about 100 bytes. Of the 10,000, half are on one host each. The judge checked every host's group, and all 80 answers were verified and right. This is one seed, on virtual time.

| Values | Mean wait | Worst | Into the sweeper | Uplinks, a host | Unnamed |
|---|--:|--:|--:|--:|--:|
| No groups | 1.95 s | 2.74 s | 6.1 MB | 266 B | |
| 5 | 2.05 s | 2.74 s | 21.7 MB | 399 B | 0 |
| 300 | 2.16 s | 2.74 s | 21.8 MB | 401 B | 0 |
| 10,000, as first built | 2.48 s | 3.20 s | 26.4 MB | 439 B | 1 of 155,578 |
| 10,000 | 2.35 s | 2.94 s | 26.9 MB | 442 B | 0 of 155,580 |

We had guessed that texts would hide behind the witnesses. But an answer can do without its slowest witnesses, and not without the text of a slow host that is alone in its group. That host was waited for twice.
So with over 600 groups, late hosts are asked for their texts before their receipts come, and a late request takes both paths at once. Together those saved 0.13 s. We did not time them apart.

Virtual time leaves out computing. The sweeper's CPU time for a question rose from 0.7 s to 0.9, 1.0 and 1.8 s, on a busy machine. So a real fleet of 400,000 may lose more than this, and none has been run.

    tallyproof-lab up --dir DIR --agents 20000 --seed 3 --profile uneven
    tallyproof-lab bench --attach --dir DIR --mix 20000 --questions 8 --rate 20 --group-by 10000

With real sockets, and all of the fleet on four cores, each was run twice in turn. Every answer was verified and right.

| `--group-by` | Groups | Mean wait | Worst | Evidence |
|---|--:|--:|--:|--:|
| None | | 1.39 s | 1.69 s | 130 kB |
| 5 | 5 | 1.53 s | 2.22 s | 150 kB |
| 300 | 264 | 1.51 s | 1.98 s | 182 kB |
| 10000 | 1,577 | 2.08 s | 2.60 s | 329 kB |

**The last row misses the aim of 0.5 s by 0.2 s,** and we have not found where that goes. At 300 grouped questions a minute, 60 of 60 were verified and right, in 3.74 s at worst.
Grouping by `host` named 12,000 of 19,011 values in 1.6 s, and its export took 44 ms.

## Left to try

- The sweeper could keep the texts of an earlier answer, and hash them under the new key. A repeated question would then fetch only new values.
- A late receipt makes its relay send the whole aggregate again. That was free when it had 50 bytes, and may be much of why 3.2 MB of fingerprints cost the sweeper 15 MB.
- The pace and the width of sweeps count a grouped question like any other. Eight in one sweep were tried only on small fleets.

## On real sockets at full size

Six questions each, which all 400,000 uneven hosts match, on `91c0503f` and 32 cores. Every group was exact and named. The mean wait was 2.62 s for the plain question, 2.62 s with 5 values, 3.03 s with 300, and **3.35 s with 10,000,** which misses the target by 0.23 s.
