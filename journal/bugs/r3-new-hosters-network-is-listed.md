# A feed put a hoster's whole network on the list

**State:** fixed. [A later rule](../feeds-with-two-readings.md) replaced this fix and its tests.

**Found by** a model testing feeds.

**How it showed.** A record with a site's `ip_address` and its `cidr_block` gave a /12, so any host that used that hoster matched.

**Cause.** Every member that is named for addresses was taken.

**Fix.** A prefix is left out, and named, if the same record or row gives one host inside it.

**Test.** `the_network_that_a_listed_host_is_in_is_left_out_and_named`, in `crates/indicators/tests/feed_misreadings.rs`.

**Cost.** A feed of bad networks that gives a sample host for each yields only the hosts. In a table, `--column` takes the networks.

**Checked.** Another model found the network still listed under a key such as `network` or `range`, or in an inner object, as services that enrich addresses give it. `9816bd34` had taken only the address there.
Now only the host needs a label. The network may have any key, or lie in an object within the record. One in an array is still taken. The same test has those cases.
A third model found that this dropped a record's own `indicator`, for a host that was not even taken. A network under such a key now stays, also in an inner object.
That mend also demanded that the host be taken. A fourth model showed that a domain's record with `resolved_ip` then listed its hoster's network, so the demand is gone. `so_is_the_network_in_which_a_listed_domain_resolves` replaces the one case that had asserted it.

**Still open.** A host and its network in two inner objects look like two records, and both are taken, with a remark: `so_is_one_whose_host_is_in_another_inner_object` is expected to fail.
