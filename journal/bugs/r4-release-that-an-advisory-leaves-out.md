# A host said no to an advisory that left out its release

**State:** fixed

**Found by** a second reading of the code, and then by models testing the console, a host's verdict, and the guides.

**How it showed.** A record for Debian 12 made every Debian 11 host a no. Only the command line warned, and not if any other entry was for Debian 11. It asked a second, saved question to find out, so a report said that every patched host matched.

**Cause.** The host dropped the entries for other releases, and one client made up for it.

**Fix.** The host fails the question for a package that the list names only for other releases or distributions. The second question is gone.

**Test.** `a_host_fails_if_the_list_names_its_package_only_for_other_releases`.

**Cost.** Hosts and containers that were never affected fail until the list has a line for their release. A container whose packages cannot be read now fails any distribution's advisory.
