# Time switched off needs the system's word

## The problem

A stop with the machine, followed by a start with it, was taken to mean that the machine had been off. A boot without the recorder could lie between. The agent looked for signs of one: its own starts, kept in `boots.json`, and boots in `wtmp` in which no program was first or last seen. With no sign it said no, as on a system that has no `wtmp`, and as a new agent did everywhere.

## Options

- **A gap at every boot** needs no evidence, and fails every period of more than a day on tills that are off at night.
- **The journal as one more sign for the agent** keeps the no where neither list is kept.
- **The recorder asks, as it starts, which boot was the last.** Time off is no gap only if the journal or `wtmp` shows that it was the recorder's own, and neither denies that. This was built. It needs no state, since the gap goes in the record.

The journal names boots by their IDs. `journalctl --boot=-1` was the first idea, but until the journal has a line of the present boot, that counts from the missed one, and names the recorder's. So the offset is from the present boot's ID. That was tried against systemd 252's own journald, over three made-up boots, with the last still in `/run`. The repository's tests use a stand-in. No machine was rebooted.

`wtmp` has only times. It vouches if the entries since its last earlier boot include one from the recorder's last boot. So a file that nothing writes any more vouches for nothing.

The agent lost `boots.rs`, `wtmp.rs` and their use, about 100 lines, and the recorder gained about 90. A gap in an old `boots.json` lies within [the one that an older record gets](an-older-recorder.md).

## What it costs honest fleets

A system with neither list on disk has a gap at each boot. The machine's services wait for one `journalctl`, for at most 5 s, and the recorder now waits for `/var/log` to be mounted.

## What is left

Early boot, and a boot that wrote to neither list, as from a rescue disk or with `/var` read-only, leave the same bytes as time off. A no claims only that the recorder saw nothing, and ran in every boot that the system noted.

## Tests

`crates/facts/tests/missed_boot.rs` gave way to `crates/recorder/tests/kernel/boots.rs`, which runs the real recorder.

| Old | New |
|---|---|
| `a_boot_in_which_only_the_agent_ran_is_a_gap`, `so_is_one_that_only_the_system_noted` | `a_boot_without_the_recorder_is_a_gap_if_either_list_has_it`, `a_night_switched_off_is_no_gap_if_the_journal_or_wtmp_shows_no_boot_in_it` |
| `so_is_one_that_nothing_noted`, which was expected to fail | `time_switched_off_is_a_gap_on_a_system_that_keeps_no_list_of_boots` |
