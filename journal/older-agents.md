# Whose no to believe during an upgrade

## The problem

An upgrade of 400,000 agents takes weeks. An old agent fails a question about a fact that it lacks. But it says a plain no where a later release has a new member, a new value, a better reader or another rule of comparison. Four such questions gave a `certain` 0 with agents of 0.2.1, and this release changes how libraries are found, so agents of 0.3.0 would do the same.

## The options

| Option | Why not, or why |
|---|---|
| Add a guard to the question that old agents cannot compile | Released agents would fail it by themselves. But witnesses sign the text, so evidence would show another question than was asked. Not built. |
| Put the release in each receipt | It is exact, but released agents do not send it, and their collectors drop what they do not know. Not built. |
| Fail every no of every older agent | Nobody has to remember anything, but no count of `role == "pos"` is verified for weeks. It is the fallback. |
| **The queriers go by each agent's check-in, and a table of facts** | It works with agents that are already installed. |

`facts/src/releases.rs` gives each built-in fact, and the function `version`, the release that last changed it. A build whose version is above the table's takes the third option, and a test fails until the table is brought up to date. So forgetting costs availability, and never a wrong answer. A hash of the readers' source was considered in place of that, and would have failed on every comment.

The table is mostly by fact, and not by member. That fails more than it must: a question about `processes.name` fails on an agent of 0.2.1, which mainly lacks `processes.container`.

An old agent's no fails, also in late records. Its value goes into the group `too_old`. A hunt waits for its upgrade, since a failure there is final.

## What is left

- An old agent's yes counts, although a negation can make that wrong too. Failing it would hide real matches.
- A stack shows an old agent's value.
- An agent gives its release at its first check-in, up to 10 s after it starts, and one that has not is taken for as old as the oldest that has. An older agent [gets no leave](bugs/r4-rolled-back-agent-was-believed.md) while it would pass for a newer one. But a sweeper may read that up to 5 s late in a large fleet, and a rollback from 0.3.0 to 0.2.1 shows only at the check-in.
- Each querier reads every host's row when the table changes, with at most a tenth of a core. That was not timed at 400,000 hosts.
