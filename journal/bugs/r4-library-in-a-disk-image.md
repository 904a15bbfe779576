# A library in the image of a disk is denied

**State:** open

**Found by** a model that was mending the search for libraries.

**How it showed.** A jar in an ISO image that is not mounted is denied, with no gap. So is one in SquashFS, in a Windows installer or in a self-extracting 7z archive.

**Cause.** The scanner has no readers of file systems.

**Fix.** Not made. A gap would be on every host that has a snap, and on all of Windows.

**Test.** `a_library_in_the_image_of_a_disk_is_not_denied`, which is expected to fail.
