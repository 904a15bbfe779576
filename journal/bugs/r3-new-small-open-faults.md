# A fault that blames the wrong node, and two finds that stay

**State:** open. None has a test.

| How it showed | Found by | Cause | |
|---|---|---|---|
| With the leader's clock ten minutes slow, a virtual machine that restarts on its own disk is `older_disk` until that is dismissed. `9816bd34` passes. | a model testing counts | The agent dates its disk by the sweep, and the querier's saved date does not go back. | [Fixed](r3-new-slow-clock-ages-a-disk.md). |
| An agent of `23f36eb5` that starts during an upgrade passes for switched off for 10 s. The interval holds it. | a model testing upgrades | Its notice `starting` is refused. | Left, since the fix would only keep an old program running. |
| `3` and `3.0` make two groups, though a question takes them for equal. | a model testing counts | Groups go by JSON. | Not a bug: each group's count is true. |
