# A mended host matches the record for another module stream

**State:** partly fixed

**Found by** a model that was mending how advisories are read.

**How it showed.** A host has the mended build of the stream 18. It says no to that stream's record, and yes once the record for the stream 20 is in the list too.

**Cause.** Each record means every version below its fix. Neither a list's entry nor a host's package says which stream of rpm it belongs to.

**Fix.** A release mends a flaw once in each stream. So of two modular fixes of one flaw, the higher now starts at its own series, and the versions between the two series are `=unknown`. Hosts could tell their streams, but records do not name theirs, and a stream's lesser packages do not follow its number.

A model testing this fix found a false no in it. If one stream mends a flaw twice, as in 18.19.1 and 18.20.4, a host with the first fix was taken for a mended host of another stream. Records cannot tell that from PHP's streams 8.1 and 8.2, so within one major version all from the lower fix up to the higher one's series is now `=unknown`.

**Test.** `a_host_is_judged_by_the_record_for_its_own_module_stream`. `a_host_does_not_match_a_flaw_that_has_a_record_only_for_a_newer_module_stream` and `a_flaw_that_one_stream_mends_again_in_a_new_major_version_is_not_denied` are expected to fail.

**Cost.** A host that has moved to a later minor version of the older stream fails, where it matched, and so does a mended host of the older of two streams that share a major version. A stream that mends one flaw again in a new major version still denies a host with the first fix. With only the newer stream's record for a flaw, a host of the older one still matches.
