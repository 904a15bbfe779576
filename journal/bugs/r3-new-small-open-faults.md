# Two finds that stay

**State:** left as they are. Neither has a test.

| How it showed | Found by | Cause | |
|---|---|---|---|
| An agent of `23f36eb5` that starts during an upgrade passes for switched off for 10 s. The interval holds it. | a model testing upgrades | Its notice `starting` is refused. | Left, since the fix would only keep an old program running. |
| `3` and `3.0` make two groups, though a question takes them for equal. | a model testing counts | Groups go by JSON. | Not a bug: each group's count is true. |
