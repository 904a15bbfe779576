# A library in a tar in xz is denied

**State:** fixed

**Found by** a model that was mending the search for libraries.

**How it showed.** A jar is found in `app.tar`. In `app.tar.xz` it is denied, with no gap.

**Cause.** `Kind::of` knows gzip and no other compression, so the file passes for one that is no archive.

**Fix.** A packed file is unpacked and then known by its own first bytes, so a jar in gzip is found too. There are decoders of bzip2, xz, lzma, lzip, zstd and lz4, and readers of 7z, cpio, ar and rpm. All are in Rust, since the scanner can read every file. Other archives that have a mark, such as RAR, are a gap. A gap for `.deb` and cpio would have been on nearly every host, so those are read.

**Test.** `crates/tallyproof/tests/scanner/archives.rs`.

**Cost.** Five more crates. A host with a RAR archive, or an encrypted 7z, denies no library until that is excluded. An old package in the cache of apt or dnf now matches, as one in Maven's does. A development build read a tar of 39 MB in 0.2 s of CPU from gzip, 0.4 s from zstd, 0.9 s from xz and 3 s from bzip2, and found the jar at its end in each. A first scan of 176,590 files of a Debian machine took 6.1 s, against 6.6 s before, and had no gap.
