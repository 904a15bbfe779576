# An excluded directory was scanned

**State:** partly fixed

**Found by** a model testing what one agent says.

**How it showed.** A published rule or hash read a file inside `exclude` if the pattern ended in a slash, named a directory above one of `paths`, or named a directory that a link gave a second name.

**Cause.** A pattern was held only against the path by which the walk had come, and never against what lay above a starting point.

**Fix.** `scanner/exclusions.rs` tidies each pattern, makes it cover all below it, and follows it through root's links and through bind mounts, so that it has every name of the place. A walk's start is judged by its real place too. A user's link is not followed, since one to `/` would blind the scanner. No share is touched in doing so.

**Test.** `a_directory_is_excluded_however_its_pattern_is_written` and its neighbours in `crates/tallyproof/tests/scanner/exclusions.rs`.

**Cost.** A pattern that is not a full path used to exclude nothing, and now applies at any depth. On Windows a pattern is not followed through junctions, whose owner the scanner cannot tell.

**Checked.** Another model found that `~/` took in services' homes, such as `/bin` and `/dev`, and so blinded the scan there. A bare `~`, a mount of an excluded directory's subdirectory, and a link that a wildcard names were still read. Those are mended: `homes_are_those_of_people_and_of_root` and its neighbours. A pattern for any depth now finds root's links too, in the top four levels: `a_link_that_is_excluded_at_any_depth_excludes_its_target`. Each scan on a host with such a pattern first lists those directories.
A third model found that `*/secrets` then added a pattern for every link, and slowed a scan twentyfold. Those that the pattern covers anyway are dropped.

**Deep links'** targets are now neither read nor `clean`. See [what a scan did not read](../what-a-scan-did-not-read.md). An earlier fix walked every disk for them after a match, and scanned again if that excluded more. It was undone: a link in a container's image then excluded the host's `/tmp`, which gave a false `clean`, and a match among 40,000 directories took 13 s where it had taken 0.03 s.

**A false `clean`.** A fourth model found that `/chroot/home/*` excluded `/home`, where `/chroot/home` did not. A pattern that ends in nothing but wildcards now stays with a copy. A link to `/`, or one in `/proc`, excluded the whole host, and is no longer followed: `all_that_is_in_a_copy_or_behind_a_way_to_the_root_can_be_excluded_alone`.
