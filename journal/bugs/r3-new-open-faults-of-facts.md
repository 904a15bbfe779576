# Open faults that the fixes to facts and scans brought

**State:** open. None has a test.

**Found by** a model trying to break those fixes. Each showed at least twice, and none on `9816bd34`. The fixes stay, since the bugs that they end gave a false no in plain use.

| How it showed | Cause | A fix to try |
|---|---|---|
| A cleaned host goes on matching after osquery gets a new database. A restart used to end that. | Tables are saved, and a query that is now empty logs nothing. | Doubt the other queries when one shows a new database. That must not also happen when one query is edited. |
| An excluded file is hashed through a container's second mount. | Those file systems are now scanned, and their other names are not matched with `exclude`. | Resolve them first. |
| With only snapshot queries, the gap from one torn line never ends. | It is saved, and only a differential run of a new epoch ends it. | End it once every query has had the time to run again. |
| A host with a Firefox tab, or with `systemd-journal` in osquery's rows, fails `name.contains(...)`. | The part of a name that Linux cut is unknown. | Complete osquery's names from `path` or `cmdline`. |
| A stalled `data_dir` takes `osquery` away at the next rotation. | Tables are saved on the reader's thread. | Save them on another. |
| An empty folder that a removed snap left takes `packages` away. | It passes for a snap that is not mounted. | Look for its image. |

The same tester judged two tests less strict. `a_run_whose_counter_is_back_at_0_…` now takes a gap where it demanded the old rows, and the test of a half-logged run no longer has a live writer. Neither has been mended.
