# Samples of every format

## The problem

Postcard numbers variants by position, and has no names for fields. Main and [the draft](draft-of-0.3.0.md) put different fields in the same place after a sweep, and both kept version 5. Both called different evidence version 4.
No test noticed, since each writes and reads with the same code.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Values written by hand, with a `match` that must be exhaustive | A new variant of a nested enum compiles unless somebody has remembered a `match` for that enum too. Every value must be ported when the types change. |
| Datagrams captured from a simulated fleet | It shows only what that run sends, and changes with every rule of timing. |
| `serde-reflection` | It describes layouts, and gives no bytes. Receipts, seals and aggregates choose their encoding by their contents, so they have no one layout. |
| A `Deserializer` that invents a value for each variant | Chosen. It is 250 lines, and serde's derive hands it every field and variant. |

Each number is distinct and has its top bit set, so the bytes show order and width. The fields' names are kept beside the bytes, since a swap of two fields of one type leaves those the same.
Datagrams are written by `LinkKey::write`, and records are signed by the code that ships, so a changed domain string or key derivation shows too. `ADD_SAMPLES=1` only appends.

The first version took every combination of variants, and wrote 129 samples of evidence in 370 KB. Varying one enum at a time gives 15.
There are 133 samples, in 99 KB, made by the code of `fd6e1ac4`. Their tests take 0.01 s.

## What was planted

| Fault | Caught by |
|---|---|
| Two `u32` fields of a welcome swap places | The datagrams |
| The witness's domain string gains a space | The signed records |
| An empty list is left out of evidence | The evidence |
| Two fields of a registry's agent swap places | The signed records, and the stored registry |

## What it does not guard

- A new kind of record that nobody lists. A new kind of datagram does not compile without a sample.
- Bytes that a sender appends outside a message's type, as after a knock. Those that exist are sampled.
- A change of meaning that keeps the bytes.
- The ledger's other rows, and keepsakes, whose types are private. The archives of releases show that the old ones open, but not that a new one has a new number.

A new release of `miniz_oxide` may compress a sweep's questions, or evidence's sets, to other bytes. That would be a false alarm.

## The archive of `fd6e1ac4`

Its test first failed with a 503 for a revoked token, where older archives give 401. That is right: its queriers know of a keepsake, so after they all restart they take no such token until the keeper has called. The test starts the relay first, and then demands the same.
