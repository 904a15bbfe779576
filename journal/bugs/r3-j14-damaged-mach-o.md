# A damaged Mach-O program was clean where YARA matches

**State:** fixed for `macho` and `dex`, and mostly for `dotnet`

**Found by** a model comparing the scanner with YARA 4.2.3, on small programs with one byte changed or their end cut off.

**How it showed.** Of 640 thin Mach-O files that YARA matched, 22 were `clean`, and so were 22 of 204 fat ones. All 514 DEX files were found.

**Cause.** `boreal` stops at a damaged command or part, where YARA reads on.

**Fix.** Such a file leaves the host `undecided`, if a rule could match by what `macho` would say. A Java class, which starts as a fat program does, is not counted as one. Of those files, only one that is cut to 15 bytes is still `clean`.

**Test.** `a_mach_o_program_with_a_damaged_command_is_not_clean` in `crates/tallyproof/tests/scanner/as_published.rs`.

**Cost.** None.

## .NET and DEX

Programs from `mcs` and `smali` had each byte set to 0 and to 255, or their end cut off. Each was scanned for all that YARA 4.2.3 said of it, out of 12 and 6 tests.

| | YARA matched | `clean` before | `clean` now | `undecided` now |
|---|--:|--:|--:|--:|
| .NET | 1,422 | 76, of which Mono ran 35 | 8, of which it ran 4 | 43 |
| DEX | 660 | 9 | 0 | 9 |

One more .NET file ends the scanner, which fails the scan. `boreal` also reads no table of a sound program with over 15,000 methods, where YARA gives its `module_name`.

**Fix.** `headers/bytecode.rs` checks that the module came to the end of the file's tables, and otherwise leaves the host `undecided` if a rule could match. It reads a large program's `module_name` itself.

**Test.** `a_dotnet_program_that_is_large_or_has_an_odd_size_is_not_clean` and `a_dex_program_with_a_damaged_method_is_not_clean_of_its_class`.

**Cost.** For a rule that uses its module, such a program is scanned up to three times. A .NET module that is no assembly counts as damaged.

**Later,** damage to `assembly_refs`, `resources` and the heaps came to count too. See [what a scan did not read](../what-a-scan-did-not-read.md).
