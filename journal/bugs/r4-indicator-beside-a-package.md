# An indicator that was also a word of a package was dropped unsaid

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A table had the Go module `gocommunity.io/btree` and the domain `gocommunity[.]io`. The domain was neither taken nor reported. Addresses under `Name,Range` became versions, with no remark.

**Cause.** Every entry that equalled a word of any package was removed, wherever it had come from.

**Fix.** One that the file also gives apart, or defanged, is kept. A model testing the first fix found that it still lost one given in a link, with a port, after `*.` or with a final dot. A table that says neither "package" nor "version" gets a remark if an address is taken for a version.

**Test.** `an_indicator_that_is_also_a_word_of_a_package_is_kept_if_it_stands_apart`.

**Cost.** A domain that is a package's whole name, such as `socket.io`, must be defanged to count as a domain too.
