# A library in the image of a disk is denied

**State:** partly fixed

**Found by** a model that was mending the search for libraries.

**How it showed.** A jar in an ISO image that is not mounted was denied, with no gap. So was one in a self-extracting 7z archive, or in a later piece of a split archive.

**Cause.** The scanner has no readers of file systems, knew 7z only at a file's start, and took a first piece for a damaged archive with nothing more in it.

**Fix.** A 7z archive within a program's first 1 MiB is read. An ISO image keeps its names and files unpacked, so it is a gap in the ecosystems that its bytes hint at. A gap for every image would be on each host with cloud-init's seed. An archive that is cut short and is named as a first piece is a gap in all ecosystems.

**Cost.** A first scan reads up to 1 MiB of each program, all of each ISO image, and six more bytes of each unknown file over 32 KiB. One first scan of Debian's programs and libraries took 4.3 s of CPU, against 5.4 s before, on a busy machine whose cache favoured it. An image of some hundred megabytes has a hint by chance.

**What is left.** SquashFS, the disks of virtual machines and Windows's installers pack their names too, so no hint shows. A gap for each would be on every host that has a snap, and on all of Windows. They need readers.

**Tests.** `a_library_in_the_image_of_a_disk_is_not_denied`, `an_iso_image_is_a_gap_only_in_the_ecosystems_that_it_hints_at`, `a_library_is_found_in_a_7z_archive_that_unpacks_itself` and `a_library_in_a_later_piece_of_a_split_archive_is_not_denied`. `a_library_in_a_squashfs_image_is_not_denied` is expected to fail.
