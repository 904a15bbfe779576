# A relay that forges only after using up its quota is not named

**State:** fixed

**Found by** a model attacking [the naming of forgers](71-unnamed-forgers.md), whose entry held that no fix was possible.

**How it showed.** A relay sent hundreds of true reports and then a false one, and was named in none of 10 answers. Nothing forged was counted.

**Cause.** A parent read nothing more from a child that had used up its quota.

**Fix.** The old argument was that a child can sign any number of true reports. That is so, but it has few true *witnesses*. So beyond the quota a parent checks each witness once, and passes a report up only if one is false. The querier then convicts or names the child as usual. A host that has signed two different witnesses is stolen, and no more of its are checked. [`excess.rs`](../../crates/protocol/src/relay/excess.rs) has the rule.

**Not built.** Naming a child for the excess itself. An honest relay reports over every route that has brought it an order, and so can exceed the quota of one of them. It can also exceed that of a parent which has just restarted.

**Test.** `a_relay_that_forges_only_after_using_up_its_quota_is_named` and `no_number_of_true_reports_hides_an_invented_witness`, in `crates/protocol/tests/fleet/forgers.rs`.

**On real programs.** The lab's `flood` mode uses up its quota with false receipts, and sends the odd false report. Three such relays in turn, among 24 relays and 600 hosts, were named in 30 of 36 answers before, and in 34 after. All answers were right.

**Cost.** A parent now opens every datagram of a child that it has sent orders. For each child, route from above and sweep, it checks up to 2,066 more signatures, and passes up to four more reports. Under that flood of 20 Mbit/s, the busiest honest relay went from about 2% of a core to 3%.

**Limits.** A child that has over 2,048 true witnesses to send beyond its quota can still bury a forgery. That takes a wide sweep, and then ten or more stolen agents or other relays' witnesses. Beyond 16 reports, a false signature on a report of true witnesses is not looked for.
