# The SSH keys of a directory service's users were denied

**State:** fixed

**Found by** a model testing hosts' verdicts.

**How it shows.** Keys under `/home/DOMAIN/USER`, at `/etc/ssh/keys/%u` for a user with no home, or at a path in single quotes were missing, with no gap.

**Cause.** Such users were guessed from `/home/*` alone, and only double quotes were understood.

**Fix.** Both places are searched, and quotes are read as sshd reads them. A directory service in `nsswitch.conf` is a gap, since its homes may be anywhere.

**Cost.** A host in a domain can match a key, and cannot deny one.

**Test.** `the_keys_of_a_directory_services_users_are_found_and_never_denied`, in `crates/facts/tests/persistence.rs`.
