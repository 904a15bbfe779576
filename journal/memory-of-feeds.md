# The memory that feeds take

## The problem

Eight uploads of 18 MB of small JSON records took a querier from 48 MB to 6.7 GB, and one took it to 870 MB. Each was parsed into a tree, in which a record of one member takes hundreds of bytes. Each also ran on its own thread, whose arena the allocator then kept.

## What was done

- JSON is read a level at a time, from slices of the file. That scans each level again, so 120 levels round 16 MiB took 10.8 s, and the depth is now limited to 40. A compact tree of our own was the alternative, at about 12 times the bytes of `[0,0,…]`, and was not built.
- A file has room for 800,000 entries, taken or not, and a line for as many dots. Lines, words and cells had the same fault as JSON: `a` on each line is an entry for two bytes.
- A querier reads one feed at a time, on one thread. All feeds and lists that are being sent share 160 MiB, and a list's body keeps only one entry more than a list may have.

| On the real querier | Before | After |
|---|--:|--:|
| A MISP export | 190 MB | 109 MB |
| Small records | 870 MB | 140 MB |
| Eight of those | 6.7 GB | 452 MB |

Those are peaks, from about 50 MB, in one run of a debug build on a busy machine. The three changes were not measured apart, but the first two rows show the first.
Of 14 shapes of up to 16 MiB that were made to be costly, the command line took at most 216 MB for twelve. A STIX pattern of empty strings took 885 MB, and a line of `a(dot)co` 329 MB, so the limit on a line now counts quotes and defanged dots.

## What failed, and what it costs

With 128 MiB of room, the eighth upload was refused before its body was read, and its client saw only a closed connection. The room now holds one token's share. Callers beyond it may still see that in place of the 503.
Feeds wait for each other, for some seconds each at the largest size.
