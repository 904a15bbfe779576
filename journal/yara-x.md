# `boreal` stays, and its modules see a mended header

## The problem

A program with an ELF version byte of 0, or with 17 data directories, runs and matches in YARA. The scanner called it clean, because `boreal` gives up on the whole file. Its parser also split `not_a` into `not _a`.
We already had 1,186 lines that rewrite rules to make `boreal` agree with YARA. Would `yara-x` let us delete them?

## The comparison

Two Windows programs and one ELF program had each byte of their headers set to 0, 255 and one more, and were cut short in eight places. That gave 2,451 files. Each program had a rule for each of up to 35 values that YARA reads from the sound file. A file counts as missed if YARA 4.2.3 and 4.5.4 both match a rule that the engine does not.

| | `boreal` 1.4 | `yara-x` 1.25 | `boreal`, mended |
|---|--:|--:|--:|
| Of 1,517 Windows files, missed | 77 | 13 | 0, and 61 undecided |
| Of 934 ELF files, missed | 53 | 892 | 0 |
| Of 19 awkward rules, no match where a version of YARA has one | | 5 | 0, and 3 undecided |
| Of those, refused though both versions take them | | 2 | 0 |

All but 30 at most of `yara-x`'s ELF misses are one value, `dynamic_section_entries`, on which it differs from YARA even for the sound file. The awkward rules were chosen from what our rewriting handles, so they favour us. It missed lazy gaps across a line end, and the cases in which versions of YARA disagree. It refuses `entrypoint`.

| | `boreal` | `yara-x`, with our nine modules |
|---|---|---|
| Size | The whole agent was 11.2 MB | 20.3 MB by itself, stripped |
| Idle memory | | 6 MB by itself, so the agent would stay under 30 MB |
| Cold release build | | 14 CPU-minutes, and 248 crates. It failed until `roxmltree` was held back. |
| Licence | MIT or Apache | BSD |
| `MemoryDenyWriteExecute` in the agent's unit | Stays | Conditions are compiled to machine code, so it must go, or they run in an interpreter, which was not tried |
| Windows, and limits on time and memory | In use | Not tried |

The guess was that `yara-x` would agree with YARA and let the rewriting go. It does read damaged Windows programs far better than plain `boreal`. But it differs elsewhere, so it would need rewriting of its own before `clean` could be true, and it would nearly triple the agent.
It was only ever driven from a few lines that compile a rule and scan a file, so there is no code to keep.

## What was built

- `scanner/headers/` shows `pe`, `dotnet` and `elf` a copy in which the values that YARA passes over are ordinary, and puts the real ones back in what the modules report.
- Where tables overlap or leave the file, the rules run again with every test of that module going their way. If another rule then matches, the host is `undecided`. That reuses the guesses that were made for files in pieces.
- `scanner/rule_text.rs` renames what `boreal` would split, and puts includes in place.

The first attempt still called 21 files clean: `pe.rva_to_offset` parses the file again by itself. It is now a guess in a mended file.
Another 228 are undecided about a rule that neither version matches, and no sound program in a Debian `/usr/bin` or its libraries was.
On 40 files the scanner matches a rule that neither version does, mostly where it reports true values from a table that YARA gives up on. `macho` and `dex` were not compared, and nor was `dotnet` on a .NET program.
