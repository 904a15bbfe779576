# What a scan did not read is a gap

## The problem

A program ran from `/tmp` in a container. `processes` gave `/tmp/miner`, and both that path and a YARA rule were `clean`. Only hashes entered containers, and only file systems that the host lacked. A jail was passed over, and so was an overlay with relative layers on a host with any `exclude`. Each skip was a bare `continue` or `return true`, and nothing listed them.

## The rule

`scanner/skips.rs` has one enum of reasons, and one exhaustive match that says which leave the host `clean`. The functions that decide about a name, a mount and a process return the thing to read or a `Skip`, and an I/O error becomes a gap unless it says that the thing has gone. The manual lists the harmless reasons. The compiler does not stop new code from going round those functions.

Every file tree that a running thread sees is a scope of its own, with its own links, mounts and exclusions. Paths, rules and hashes enter them through one loop, which replaces `Way`, `enough_of`, `lost_sight_of` and `follow_containers`. A place is known by its device and its path in that file system, so what the host or an earlier container has shown is not read again, and the host's exclusions hold under any name.

| Option | Result |
|---|---|
| A gap for every container | No host with a container or a sandboxed service would be `clean`. |
| Only the files of running programs | Misses a script, a library or a dropped file. |
| Search each tree whole | A sandboxed service sees nearly all of the host, so each would cost one more scan. |
| Each tree, less what was seen | Chosen. |

## Cost

With 40 containers on overlays and 10 services with a private `/tmp`, every kind of scan was `clean`, with and without exclusions. A rule over 2,000 files on the host and 50 in each container took 0.2 to 0.3 s of CPU (0.1 to 0.3 s before), a plain path 0.05 to 0.06 s (0.04 s), and a hash 0.6 s (0.6 to 0.7 s). Those are single runs on a busy machine.

My first version searched each container's `/proc` for a wildcard. That took 10 s of CPU for `/*/*/*/miner`, where it had taken 0.15 s. It now takes 0.5 to 0.6 s.

An agent that may not enter other users' processes now needs `running_programs = false` for paths too, if anything on its host has a mount namespace of its own.

## Exclusions with two readings

Refusing the config would stop every scan, and reading the place would leak it. So the place is not read, and the host is `outside_limits` and names it.

- **A deep link.** An earlier fix excluded its target, and a link in a container's image then blinded the host. As a gap it can only cost a verdict. Searching only after a match would be cheaper, but `clean` against a gap would still tell a publisher what the file holds. So the search comes first, and takes 0.6 s of CPU in each scan for 40,000 directories, where a path had taken 0.03 s. Links in containers are no longer sought for a pattern for any depth.
- **Two mounts of one directory.** A new namespace keeps the order only of mounts on one parent. Where that does not show which came first, the other is a gap.
- **Relative layers** are looked for from the directories above the overlay and its other layers, where container engines start them. If they are not found, the overlay is a gap.
- **Layers by another name.** That gap was at first only for hashes, and a full path was believed even if a container had mounted it. So a rule read an excluded directory through a container's overlay of a bind mount, or of relative layers. Now each file of such an overlay must be found in a layer on the host, with the same size and times or the same inode and birth, and is judged by that name. Otherwise it is a gap. So on a host with any `exclude`, a container that another container started is a gap.
- **The host's own overlays** with full paths were believed, so an excluded directory was read through one once its layer's path led elsewhere. They now follow the same rule, but for a layer that a later mount hides, as `systemd-sysext` hides `/usr`. Making that a gap too would take `clean` from every such host that excludes anything. It is judged by its name, and by the names of any mount that lies hidden there. A layer that was unmounted, in an overlay that also has a hidden one, still gets past that.
- **A jail in an overlay that the host lacks** has no line in any table of mounts, so its layers are unknown. It is a gap on a host with any `exclude`.

## Roots with one name

A tree was known by its namespace and the text of its root's link. An unmounted jail's reads `/`, like the agent's own, and two jails may have one path, so both were `clean` unread. The root's mount, device and inode now count too. The kernel also lists a later mount over a jail's root as that jail's `/`, which would pass for read, so a mount at `/` that is not the root's own is left out of the table. That needs the mount's ID, which Linux gives since 5.8.

## Images before Linux 6.8

The stamp had the disk's sequence number and a loop device's file name, and neither changes when a partition is rewritten. It now has a number that is drawn again whenever the kernel reports a change of mounts, and that the agent hands to its scanners. So on such a kernel, a host that starts containers all day reads its snaps again in each scan. No old kernel was run: the test gives the code an old kernel's `statx`. The recorder still cannot tell for an image that only another namespace mounts.

## .NET

A program counts as read whole only if the module gives every row of its references and resources, each with a name, if its heaps are sound, and if it does not hold a GUID that a rule compares with a `typelib` which the module lacks. Doubting every missing `typelib` would fail sound programs.

A program from `mcs` had each byte of its metadata changed in three ways, and was scanned for all that YARA 4.2.3 said of it, out of 16 tests. Of 2,514 files, 27 were `clean` with the rule for rows alone, 8 with the heaps too, and none with the GUIDs and a check that each resource lies within the file. 114 are `undecided`. Three end the scanner, which fails the scan. Mono's own 11 assemblies stayed `clean` of a rule for another `module_name`.

## Windows

| Option | Result |
|---|---|
| Every locked file is a gap | No host would be `clean`. |
| Read locked files from a shadow copy, or from the raw volume | The right answer, but neither can be tried under Wine, and reading the registry's hives that way is what credential thieves do. Not built. |
| A gap, but for a list of Windows' own | Chosen. The list is from memory. One that it lacks costs a verdict, and the host names the file. |

A stamp now has the number of the file's last change in NTFS's journal, from one listing of the drive in each scan. With no such number, a hash ages and is read again, as on any file system whose writes may not show. So a failure of that code, which has been compiled and never run against a journal, costs time and not truth.

Under Wine 8, by hand, on a small drive with no journal: an idle drive was `clean`, and so was one with a locked `pagefile.sys`. Another locked file was `unreadable`, and a file that was overwritten with its size and time kept was found. A locked file that an earlier scan had read leaves `clean` as old as that reading.

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `a_file_that_is_always_deleted_and_written_again_elsewhere_is_not_passed_over` | `a_file_that_is_deleted_and_written_again_elsewhere_is_read_once_it_stays` | A file that never stays gives the same events as temporary files. This is the smaller claim. |
| `a_file_that_leaves_before_every_listing_is_not_passed_over_where_directories_keep_no_times` | `a_file_that_dodges_listings_is_read_once_it_stays_where_directories_keep_no_times` | Likewise. I first claimed that one listing is enough. That is false of the first listing, when the times are not yet trusted. |
