# A container that used rpm kept its host from saying no

**State:** fixed

**Found by** a model that was mending how advisories are read.

**How it showed.** A host with one such container failed every distribution's advisory.

**Cause.** The agent reads rpm's database by running `rpm`, which is not safe on one that a container has written, and most hosts of containers have none.

**Fix.** The agent reads the three formats itself, with bounds on every length and on all that it reads. It keeps each list until its files change. SQLite's own library would take locks in the container's files, and would leave the other two formats to write anyway.

**Test.** `a_containers_database_is_read_in_each_format_and_no_damage_to_it_is_fatal`, and `a_containers_packages_are_listed_or_are_a_gap_in_its_release`.

**Cost.** Up to 1 MB of lists in an agent that has been asked. A Berkeley DB from a big-endian machine is still a gap. On 15 real databases from go-rpmdb's samples, of CentOS 5 to 8, Rocky, Fedora and Mariner, the lists were the same as `rpm`'s, in 0.1 to 38 ms. SUSE's gave 35 packages, which the `rpm` at hand could not check.
