# 38. One analyst keeps nearly all monitors from firing, and crowds out other analysts

**State:** fixed

**How it showed.** Beside a loop of long questions, 3 and 1 of twelve monitors had fired six periods after a match. Another analyst got 33 of 180 questions in.

**Cause.** Monitors asked under one name, so only the first of a group got the last of the room. Room was counted in questions like those that waited, so a queue of long ones had none for short ones. A token's questions were counted at each querier apart.

**Fix.** A group of monitors goes to the head of the queue, however full it is. That is bounded, since a group fits one sweep and the schedule rests as long as it took. A refusal for overload is tried again for 2 s before it is recorded, and a refused check is repeated soon, whatever the period.
Room is now worked out for the question that asks for it, so long questions leave a sweep free, and short ones fit into it. The leader also counts an asker's queued questions itself.

**Test.** `a_group_of_monitors_is_answered_however_full_the_queue_is` and `one_analysts_long_questions_leave_room_for_anothers_short_ones` in `crates/protocol/tests/fleet/greedy_analysts.rs`.

**Cost.** On a full queue, each group of monitors puts the analysts' questions back by one sweep.

**Checked.** The queue was reviewed for ways to misuse the monitors' first place, and none was found beyond the stated cost.
