# 39. "No, it does not match", of a host on which the question failed, or that was revoked

**State:** fixed

**How it showed.** `ask --host` with a question that comes to a list printed "VERIFIED  No, it does not match". Behind `store == ... &&` it was a `verified` 0, with no failures counted. The open page of a host that had just been revoked said the same.

**Cause.** Hosts on which a question could only fail were left out of its scope, and failures count only in the scope. And a count of 0 was read as "No" even if no host had been asked.

**Fix.** A part of a question that can only fail rules no host out, so those hosts are in scope, and the answer is `incomplete`. Of a name that no enrolled host could match, the sentence says just that, and not "No".

**Test.** `hosts_on_which_a_question_can_only_fail_are_not_taken_to_say_no` in `crates/protocol/tests/fleet/scopes.rs`, and `one_host_is_said_to_match_or_not_only_on_its_own_word` in `crates/api/src/explain/mod.rs`. For the revoked host, `a_host_that_was_not_asked_is_not_explained_as_saying_no` in `crates/tallyproof/tests/fleet/one_host.rs`, and "a host that is revoked while its page is open is not said to say no" in `crates/tallyproof/tests/console/misread.test.js`.

**Cost.** None.

**Checked.** The scope's half was reviewed, and its reproduction was run again: the failures were counted, and nothing said no. Unknown hosts were asked about with questions and groups that fail, and were refused. But if the question failed on over a tenth of the other hosts, that warning took the place of the one that nobody could match, from which the verdict is read. An answer now has both: `failures_on_other_hosts_do_not_hide_that_nobody_could_match` in `crates/sketch/src/tally.rs`.
