# Callers say what they mean

Twice, two different wishes reached the queriers as the same request, and they picked one. Both were known issues of 0.2.1, with tests that were expected to fail.

## Requests with no change ID

| Option | Why not, or what it costs |
|---|---|
| Require an ID | It breaks every plain script. |
| A deadline from the client | Plain scripts send none, and it trusts their clocks. |
| Refuse only where the wrong thing could be hit, and keep to the querier's own deadline | **Chosen.** |

Tokens' and relays' names are never used twice, but a host's is. For two minutes after one has passed to another machine, by a revocation or a renaming, a revocation by that name needs an ID or the key.

A request could outlive its deadline in three places.

- **In its handler.** A querier that was frozen there woke, and proposed the change with a fresh timeout. The deadline now belongs to the request.
- **In the socket of a frozen querier,** which dated it when it woke. The kernel knows when the bytes came, but reading that needs unsafe code. So for a second after a stall, a request with no ID is dated from the stall's start. After a stall of 5 s, such requests get a 503 for that second.
- **On its way to the leader.** The proposal now expects its subject's row, so it cannot land after a later change. Two that merely race are proposed again, and both succeed. No test holds a proposal up there.

A repeat, and a request that a proxy held up, still have the same bytes as a new one. Each is applied, and is in the audit log, unless it is [a repeat over somebody else's change](bugs/r4-repeat-with-no-id.md).

## What a revoked admin made

[Three rules were weighed before](bugs/r3-k26-access-that-outlasts-its-end.md), and each is wrong for either a theft or a retirement. So the request says which it is, but only if something that the admin made still works. The cost is one more word in such a command, and a 409 for a script that lacks it.

A thief can also rotate somebody else's token, so a secret now records who rotated it. That is an optional field, and rotations by earlier releases are only in the audit log.

The caller's token was at first spared by name, and so was a secret that the thief had got by rotating it. Ending just that secret would leave whatever was made with it, and would leave the caller an old secret that is about to expire. So `end` ends the rest, and then fails until it is repeated with another admin token, which ends the shared one like any other. The thief's secret works until that repeat.

One atomic change was the first design. It would have to expect that nothing was made meanwhile, and a thief who keeps making tokens would then hold off their own revocation. So the admin is revoked first, and the rest is ended in rounds until none is left.

## Tests that were replaced

| Old, and expected to fail | New | Why |
|---|---|---|
| `a_repeat_with_no_id_undoes_no_later_change_either` | `a_repeat_with_no_id_is_a_new_change_and_is_in_the_audit_log_as_one`, and the two after it | Its three requests are also a script that changes its mind. |
| `revoking_a_stolen_admin_token_ends_the_tokens_that_it_made` | `revoking_a_stolen_admin_token_ends_all_that_came_of_it_and_nothing_else` | The command now needs the choice. |
