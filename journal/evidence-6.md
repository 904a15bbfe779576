# Evidence 6, only for the answers that need it

## The problem

Two rules of version 5 were wrong for groups. A witness had to be in the group of the value that it signed, so an old agent's value could be set aside only with its witness, and [the answer was `incomplete`](bugs/r4-old-agent-leaves-groups-incomplete.md). And [a list with a gap](bugs/r4-gap-is-in-no-other-group.md) widened no other group. Verifiers of 0.3.0 are in use, and refuse any later version.

## The options

Only the last was built. The others were judged from the rules of version 5.

| Option | Why not, or why |
|---|---|
| Leave the old host in its group, and count it as `unregistered`, as a clone is | It fits version 5. But the export would give that host a value that may be a false no, and with half of a fleet upgraded the count's own interval would be half as wide again. |
| Make the match a failure | It hides a real match, and the sample would be short of its 512. |
| List its witness as `withheld` | That allows a tenth, and blames relays. |
| Put the new rules in an extension | An extension may change no interval. An old verifier would skip it, and vouch for narrower groups than the answer has. |
| Send `group_by` in an extension that old agents skip, so that they sign no value | It is right, and fits version 5. But fingerprints are placed by their order in a sweep, which released relays and collectors know, and it does nothing for gaps. |
| Version 6 for every answer | Every verifier of 0.3.0 would refuse every answer, for the sake of a few. |
| **Version 6 only where one of its rules applies** | It has no new field. Old verifiers check all other answers, and say of these that they need a newer release. |

## What it costs

A querier can put any match into `too_old`, whatever that host signed. That only widens every group's interval, and the answer warns of it.

An unnamed group's text is not known, so [it may be a list with a gap](bugs/r4-unnamed-list-with-a-gap.md). An answer with over 12,000 different lists has wider intervals for that.

## What is left

If no list at all is named, unnamed groups do not allow for each other.
