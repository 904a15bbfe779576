# A large jar that a server still ran counted as mended

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** A replaced jar of over 64 MiB, or one that was open for writing too, was passed over with no gap.

**Cause.** The search for libraries shared the filter for deleted scripts with the search for hashes.

**Fix.** It is given every deleted file that is open, and goes by its first bytes.

**Cost.** 512 bytes are read of each such file.

**Test.** `a_replaced_jar_that_is_still_open_is_listed_however_large_and_even_if_it_is_written`, in `crates/tallyproof/tests/scanner/libraries.rs`.
