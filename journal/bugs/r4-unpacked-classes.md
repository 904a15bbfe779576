# An unpacked jar was denied

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages.

**How it shows.** `JndiLookup.class` failed the question in an archive, and gave a no in a folder.

**Cause.** Classes and manifests were noted only in archives.

**Fix.** The walk notes them too, unless a `META-INF` above them declares that library.

**Cost.** None measured.

**Test.** `an_unpacked_jar_is_known_by_its_classes_unless_it_says_what_it_is`, in `crates/tallyproof/tests/scanner/libraries.rs`.
