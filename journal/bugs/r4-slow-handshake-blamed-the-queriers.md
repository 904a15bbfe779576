# A slow handshake was reported as overload, or as a lost majority

**State:** fixed

**Found by** a model that tested [the fix that counts a handshake against a question's time](r4-deadline-waited-behind-its-work.md). No release had it.

**How it showed.** A client took 4.3 to 4.7 s over its handshake with a healthy querier. All 24 such questions were refused with a false cause: 9 with 429 `overloaded`, 7 with `no_majority` and 8 with `leader_lost`. The console asks no querier for a while after a 429. A short `timeout_ms` needed only a handshake of about that length.

**Cause.** A question's time was clamped to at least 500 ms before the handshake was taken off it. So it could begin with none, and whichever step failed first named its own usual cause.

**Fix.** A question has at least 500 ms from its arrival. If that would end after the 4.6 s, it is refused at once with `out_of_time`.

**Cost.** A reply can come later than a short `timeout_ms` by up to the length of the handshake, as in 0.3.0.

**What is left.** A handshake of about 4 s can leave an `incomplete` answer, which is then saved under the question's key.

**Test.** `a_question_has_half_a_second_after_its_handshake_or_is_refused_as_out_of_time`, in `crates/querier/src/http/routes/queries.rs`.
