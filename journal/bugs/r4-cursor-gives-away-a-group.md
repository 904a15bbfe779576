# A stream's cursor gave away a sensitive group

**State:** fixed

**Found by** a model testing access.

**How it showed.** A reader who was refused an answer's groups found a four-digit PIN offline, from the line and its cursor.

**Cause.** The cursor was an unkeyed hash of the saved bytes, and the line showed all the rest of those.

**Fix.** It hashes the answer's ID. Followers have stored the earlier kind, which is shorter and is still taken. Checking one against a hidden answer would have moved the guessing online, by 200 against 410, so there it is not checked.

**Test.** `a_streams_cursor_confirms_no_guess_at_a_group_that_its_line_leaves_out`.

**Cost.** An answer that is streamed again has another cursor than it had under 0.3.0.
