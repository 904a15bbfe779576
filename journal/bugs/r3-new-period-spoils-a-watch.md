# Choosing a period replaces a watch with one that is refused

**State:** fixed

**Found by** a model using the console.

**How it showed.** A watch's question did not read `seen`. Once a period was chosen, every later question of it was refused.

**Cause.** Only a new wording was checked before it replaced a running watch.

**Fix.** A new period is checked too, and the watch runs on if it is refused.

**Test.** `a period that its question cannot have leaves a watch running` in `crates/tallyproof/tests/console/unsaid.test.js`. The test after it had passed on a refused watch, and now asks about `seen`.

**Cost.** `POST /v1/check` takes `since_s`.
