# A damaged Mach-O program was clean where YARA matches

**State:** fixed for `macho`

**Found by** a model comparing the scanner with YARA 4.2.3, on small programs with one byte changed or their end cut off.

**How it showed.** Of 640 thin Mach-O files that YARA matched, 22 were `clean`, and so were 22 of 204 fat ones. All 514 DEX files were found.

**Cause.** `boreal` stops at a damaged command or part, where YARA reads on.

**Fix.** Such a file leaves the host `undecided`, if a rule could match by what `macho` would say. A Java class, which starts as a fat program does, is not counted as one. Of those files, only one that is cut to 15 bytes is still `clean`. `dotnet` has still not been compared on a .NET program.

**Test.** `a_mach_o_program_with_a_damaged_command_is_not_clean` in `crates/tallyproof/tests/scanner/as_published.rs`.

**Cost.** None.
