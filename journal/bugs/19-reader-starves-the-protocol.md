# 19. A reader's requests starve the protocol's thread

**State:** fixed

**How it showed.** While a reader's script read `/v1/outages` in a loop, a healthy fleet's answers were `suspect`, with no host heard.

**Cause.** The protocol's thread read its socket and ran its timers only when no command was waiting. Each such request was a command that went through every store.

**Fix.** The thread goes back to its socket after a millisecond of commands. All who wait for the fleet's health, or for who was last heard, share the next read, and such reads are 25 ms apart. So they do not pile up ahead of questions, and nobody gets a value from before they asked.

**Test.** `the_socket_is_read_while_commands_are_waiting` and `callers_who_wait_together_share_a_read_and_none_gets_an_old_one` in `crates/overlay/src/lib.rs`. Both hold the thread until their commands are queued, so neither races.

**Cost.** Such a read may wait 25 ms.

**Checked.** The shared reads and the thread's turns were reviewed, and no way round them was found.
