# `sockets` kept a sleeping process's old path

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** A listener's file was moved, and the new path was denied until the process ran.

**Cause.** Its description was kept while it slept.

**Fix.** It is made again when the program's path changes.

**Cost.** One more `readlink` every 30 s for each process with a listed socket.

**Test.** `a_sleeping_holder_has_the_new_path_of_its_program`, in `crates/facts/src/platform/linux/socket_owners.rs`.
