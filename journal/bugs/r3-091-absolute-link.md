# An absolute link hid facts from an agent in a container

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** With `root` set and `/home`, `/var/spool` or `/snap` a link, what lay behind it was a no.

**Cause.** The kernel followed the link into the container's own files.

**Fix.** Each reader of the host's files finds them through one function, which follows links as the scanner does.

**Cost.** With `root` set, a system call for each part of a path.

**Test.** `an_absolute_link_anywhere_in_a_path_stays_within_the_root`, in `crates/facts/tests/hunting.rs`.
