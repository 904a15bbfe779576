# Tests had features of a library that the shipped programs lacked

**State:** fixed

**Found by** a model testing the fixes to feeds.

**How it showed.** A pattern with `\pL` passed every test, and aborted the release build's `list publish` at any link. It was rewritten before it was released.

**Cause.** Dev-dependencies turn on all of `regex`'s Unicode tables, and Cargo gives them to the whole test build.

**Fix.** The shipped programs have them too. The other libraries that differ gain only functions that shipped code does not call, or speed.

**Test.** `.ci/features` fails for any further difference, until it is shipped or listed as harmless.

**Cost.** The release build of the agent grew by 300 kB, to 14.4 MB.
