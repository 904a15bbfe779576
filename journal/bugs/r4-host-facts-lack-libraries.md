# `host facts` left out `libraries`, with no gap

**State:** fixed

**Found by** a model testing the clients and connectors.

**How it showed.** A host that matched a question about a jar showed neither `libraries` nor a gap in it among all its facts.

**Cause.** `*` was the facts that an agent keeps ready, and lists that are put together for a question are not among those.

**Fix.** `*` has `libraries` and `system_packages`. One that is too long for the reply is a gap, and so are the libraries of a host whose scan is not ready.

**Test.** `an_advisory_finds_a_library_with_its_path_and_a_host_with_a_gap_never_says_no`.

**Cost.** It counts as a question about libraries, so that host scans more often for a day.
