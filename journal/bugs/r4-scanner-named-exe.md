# The scanner was named `exe`

**State:** fixed

**Found by** a model following the guides as a new user.

**How it shows.** A stack of processes' names put `exe` first, as the rarest, and it was gone when asked again.

**Cause.** Linux names a process after the link that it was run by, `/proc/self/exe`.

**Fix.** It takes its own name as it starts.

**Cost.** None.

**Test.** `a_scanner_has_a_name_that_says_what_it_is`, in `crates/tallyproof/tests/scanner/main.rs`.
