# Persistence beside a command

## The problem

`Environment=LD_PRELOAD=` in a unit, `BASH_ENV=` in a crontab and systemd's generators were in no fact. Drop-ins for a type, a prefix or an alias had `enabled` false, though systemd runs them.

## Variables

| Option | Result |
|---|---|
| A new member | Fleets have stored which members are sensitive, so passwords would be open to every analyst after an upgrade. |
| Only the variables that are known to load code | Any program may have one of its own, which would be a false no. |
| Every value | Puts each service's passwords in a fact. |
| Every name, in `command`, with its value if that names a file or a loader acts on it | Chosen. |

A password that starts with `/` is kept, behind the right to read commands. A generator may be a compiled program of several megabytes, which would have been a gap, so only its first four bytes are read.

## Enabled

One function gives the names under which files apply to a unit, for `enabled` and for `user`. `enabled` is now the closure of the linked units over aliases, dependencies and triggers. It errs towards true: all of a template's instances count as one, and a file that another overrides still counts.

The tables in two tests of `hunting.rs` gained the rows `PIN=`, `MAILTO=` and `START_HOURS_RANGE=`, which show that those values are left off.

On a Debian 12 machine the list grew from 216 items of 58 kB to 257 of 68 kB, with no gap.
