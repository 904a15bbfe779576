# A destroyed version of the registry

Each version is written twice, by two changes. So one destroyed change no longer takes the later enrolments, moves and rotations with it, nor the evidence of later answers.

## The problem

An amendment holds what differs from the version before, by position in the lists of hosts, stores and relays. With one destroyed, none after it could be applied, and an answer that named a later version could not be verified.

## Options

| Option | Why not, or why |
|---|---|
| Let each entry stand alone, and leave holes for lost ones | A later host may sit in a store that the lost version began, behind relays that it placed. Every reader of the registry would have to allow for holes. And a later answer in which the lost host testified needs that host's key, which no hole has. Not built. |
| Each amendment repeats the one before | The newest has no successor, and answers are given under it. |
| A whole copy with each version | Tens of megabytes a version at 400,000 hosts. |
| Write the spare after the amendment | Answers could be given in between. |
| **Write a compressed spare first, and have the amendment expect it** | One more commit for each version, and none for a question. Chosen. |

A snapshot is many changes, and the amendments that it replaces are deleted. So the snapshot before it is kept, with the spares since. That costs the room of one more snapshot, and no more writing.
A new fleet key's salt is written again with the spare.

A spare is never taken for a version by itself while changes are repeated, since its amendment may have been refused. A later amendment that builds on it is the proof.

## One change, known by two IDs

Two copies of a damaged store may know one change by its entry in the log and by its rows, and its line was then audited twice. Giving both the same ID looked simplest. But the copy that knows less may go first, and the other's revocation would then be skipped as done. So each appended row is recorded by itself, and the other writes are safe to make again.

## What this did not delete

The hope was to delete most of the rules for repeating changes. They serve tokens, marks and monitors, whose destroyed change may have been a revocation, and the stores of releases that wrote no spares. They stay, and grew by about 50 lines.
