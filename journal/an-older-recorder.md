# An older recorder's record says only yes

## The problem

The packages left the recorder running through an upgrade, to spare every host a gap. So a new agent answered from the old recorder until the next boot, and gave a verified 0 for a bind shell that the new one sees. Even after a restart, a week's question would have rested on what the old one missed.

## Options

| | Covers | Costs |
|---|---|---|
| Restart it in the packages | Those who use them, from then on | A gap at each upgrade |
| A number for what the recorder can see, raised by hand | Everybody, and the past | Nothing in a release that keeps it, and a false no when somebody forgets |
| The release's number, in the record | Everybody, and the past | A gap at each upgrade, which the restart brings anyway |
| Hand over from the old recorder with no gap | Nothing more: its past would still be in doubt | A second protocol |

The first and the third were built. An agent takes a record of an earlier release as having a gap until now. A recorder that opens one notes a gap until its last write. Entries are kept either way. rpm runs the old package's `%postun` in an upgrade, so the restart is in the new one's `%posttrans`.

A new heading was the first idea for the number. But the old recorder takes such a file for damaged and writes over it, so going back would lose 90 days. The number is instead a row for an entry that was taken out, which every earlier reader passes over, and every earlier writer drops. For the same reason the stored gap has a cause that they know.

## Cost

After an upgrade, `--since 7d` fails on hosts that do not match, for seven days. Shorter periods answer as soon as they fit. Each file is 15 bytes longer. Two builds of one release cannot be told apart, so there only the restart helps.

`an_earlier_releases_record_keeps_its_entries_and_denies_nothing` opens a file that the code of 0.2.1 wrote.

## A value with a gap

Asking a host that had just matched for its hits gave "no such value", since a list with a gap failed as a value. The signed value has no room for a flag, but it already has a form for a list that was cut off: no closing bracket. The known items are now given so, and every verifier reads them as before.
