# A mended host matches the record for another module stream

**State:** open

**Found by** a model that was mending how advisories are read.

**How it showed.** A host has the mended build of the stream 18. It says no to that stream's record, and yes once the record for the stream 20 is in the list too.

**Cause.** Each record means every version below its fix. Neither a list's entry nor a host's package says which stream of rpm it belongs to.

**Fix.** Not made. Both would need the stream.

**Test.** `a_mended_host_does_not_match_the_record_for_another_module_stream`, which is expected to fail.
