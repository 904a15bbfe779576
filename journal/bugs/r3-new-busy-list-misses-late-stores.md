# A list that kept changing never reached the last stores

**State:** fixed

**Found by** a model reading [the fix that has stores take turns](r3-k47-a-list-spoils-answers.md).

**How it showed.** In virtual time, with the spread of 400,000 hosts and a new version every 30 s, 25 hosts of 100 got no version at all. It was not run on real processes, where it takes a fleet of over 300,000.

**Cause.** Each version began the store's wait again, and the last stores wait for 40 s.

**Fix.** A store keeps its turn when an item is replaced before it has come, and fetches the new one then.

**Test.** `a_list_that_is_replaced_before_a_stores_turn_does_not_put_that_turn_off`, in `crates/protocol/tests/fleet/content.rs`.

**Cost.** The last stores of one version then fetch beside the first of the next. They still skip versions, so questions that read a list which changes faster than it spreads stay `incomplete`: `a_list_that_changes_faster_than_it_spreads_is_whole_on_every_host_now_and_then` is expected to fail.
