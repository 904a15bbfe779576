# Large files are scanned in pieces, with rules that admit what they cannot tell

A file above `max_file_bytes` is hashed and searched 8 MiB at a time. Where a rule needs the whole file and might match, the host is `too_large`, and never clean.

## The problem

The scanner passed over any file above 64 MiB. With a marker at the end of a 65 MiB file on one of ten shipped agents, `bcc8b30` answered a verified 0, and all ten said `clean`.
The host's own rule files had the same gap.

## The options

Only the last was built.

| | |
|---|---|
| Report every large file as not scanned | Honest, but one browser or Java runtime under `/opt` would keep its host from ever being clean. |
| Map the file into memory | Every rule works. But it needs `unsafe`, the file's owner can kill the scan by truncating it, and the resident size grows with the file. |
| Run the rules on each piece as if it were a file | Wrong both ways: `$a and $b` misses strings in different pieces, and `not $a` matches a piece that lacks it. |
| `boreal`'s scan of fragments, as it is | It joins the pieces' matches. But `filesize` is undefined, a string across a cut is lost unless pieces overlap, and then it is counted twice. |
| **Fragments that overlap, with the rules rewritten** | `filesize` becomes a variable, and each test that pieces cannot decide becomes a guess. |

The rules run first with every guess in favour of a match. If none matches, the file is clean, after one pass. Otherwise they run with every guess against, and a match is then certain.
So `filesize < 1MB and pe.imports(...)` clears a large file, and so does `$a and #a > 2` on a file without `$a`. The tests that pieces can decide are listed, so a new kind is a guess until someone adds it.

Large files go last, smallest first. Otherwise anyone could use up each scan's time with one sparse file, and keep the rest from being read.

## On ten shipped agents

One has the marker in a 65 MiB file, and another has a harmless file of that size. One run each.

| Indicator | `bcc8b30` | Now |
|---|---|---|
| A string | 0 found, 10 clean | That host found |
| The file's SHA-256 | 0 found, 10 clean | That host found |
| `$a and #a == 1` | 0 found, 10 clean | That host `too_large`, 9 clean |

A marker at the end of a sparse file of 2 GiB was found with a peak of 18 MB resident, in 7.6 CPU-seconds for the two passes. That was a development build on a busy machine.

## What is left

- A `fullword` string that begins or ends exactly at the edge of a piece is taken as a whole word, whatever lies beyond.
- A file that cannot be read within one scan's time starts again each time, so its host stays `out_of_time`.
- A host's own rule files cannot be rewritten if they use `include`. A large file then fails that scan.
