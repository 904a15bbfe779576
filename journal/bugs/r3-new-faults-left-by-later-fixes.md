# Faults that later fixes brought, or left

**State:** open. None has a test.

**Found by** two models that tried to break the fixes. Those fixes stay, since the bugs that they end took fewer faults, or gave wrong answers.

| How it showed | New | Cause | A fix to try |
|---|---|---|---|
| Relays can hide a match from a querier that has just started on an empty disk with no restore, until it has the hosts' addresses. | no | [The fix](r3-k09-hosts-with-no-direct-path-yet.md) covers only restores, and its test no longer has this scene. | Fixed: the rule applies to every start with no addresses. |
