# Progress showed the count to an asker that was then refused

**State:** fixed

**Found by** a model that tested [streams that begin at once](r4-progress-is-silent-in-an-election.md).

**How it showed.** A querier was frozen or cut off while a token was revoked, or a fact was marked sensitive. As it came back, it streamed the true number of matches, and only then the 401 or 403. That was so in 8 of 8 tries. No host was named. The case of the sensitive fact was in 0.3.0 too, and that of the token was in no release.

**Cause.** Figures were shown once the querier had caught up with a majority, whatever it had learned from that. Only the answer was held against the asker's rights again. While the handler made the stream, a layer round it had happened to check the token at the right moment.

**Fix.** The check that guards the answer also runs before the first figure is shown. If it fails, every host stays pending until the refusal.

**Cost.** A streamed question of an asker who may not see sensitive facts is compiled once more.

**What is left.** A right that ends after the question has arrived may not stop its figures. It does stop its answer.

**Test.** `progress_shows_no_host_to_an_asker_that_lost_its_right_while_the_querier_was_frozen`, in `crates/tallyproof/tests/fleet/out_of_touch.rs`.
