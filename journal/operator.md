# An operator follows the guide, and the tests are run under stress

Somebody who had written neither followed docs/operations.md from the built package under systemd, and ran the multi-process tests again and again on three cores.
We fixed six faults in the package and the guide, three in the queriers and three in tests, and changed no test's limits.

## The guide

`packaging/build-deb` ran in a fresh Debian 12 root. Its package went onto 19 containers made of namespaces, each with systemd 252 as process 1: an admin, five queriers
and a spare, seven relays and five agents. The steps were installing, scans, access, metrics, settings, LANs, stopping, sleep, shutdown and boot, moving hosts, relays and a store,
an upgrade, backup, restore, replacing a querier, every rotation, a suspect answer, and purging. Lintian had no error or warning, and `promtool` accepted the alerts.

The first run packaged a release build of `c0e1a8f`. At `3b52a61`, with a debug build in place of the `dist` one, all 22 steps passed.

| Step | What went wrong | Mended by |
|---|---|---|
| Build | `debhelper` alone does not satisfy `dpkg-buildpackage`. | Naming `build-essential`. |
| Install, step 4 | The YARA example failed on every host, since the agent could not list systemd's private directories in `/tmp`. | The step installs `read-all-files.conf`. |
| Restore | Root owned the restored files, so that querier was out of service and the other four waited for it. | The unit takes over its data directory. |
| Replace a querier | `ledger status` failed until the others' configs had the new address, which the guide said could wait. | The guide. |
| A new certificate authority | The guide did not say how to make one. | The steps that were run. |
| Remove the package | The service went on running. | A `prerm` script. |

Not run: the Dockerfile, since there was no Docker engine; a real suspend, and NetworkManager; sign-on past the loading of its config, which the console's tests cover; and Prometheus itself.

## The tests

Some runs had a preloaded library that held up 15% of fsyncs, 2% of futex waits and 0.8% of `epoll_wait` calls, each by up to 60 to 100 ms.

| Found by | What was wrong | Mended by |
|---|---|---|
| `a_webhook_hears_when_...`, once in six runs with no stress | **The system.** A leader without a majority sends heartbeats in bursts, and its follower was ready for 1.7 s in every 2.4. So `/readyz` passed, and it never reported the outage. We reproduced that by killing three followers. | A follower that hears its leader again first asks whether it has a majority. A new ledger test fails without that. |
| Reading | **The system.** A change was reported as in force by the asked querier's timer, but the leader sweeps, by its own. | It asks the leader too. No test forces that order. |
| Reading | **The system.** A notice's time is in whole seconds, so a receipt from just before it could make a host `on` once its lease had ended. | Comparing whole seconds. |
| `racing_repeats_save_one_answer_...` | The test read a follower's local count, which may lag. | It syncs first. |
| `strangers_hold_few_connections_...` | 1,200 hosts each waited for the one before, with 10 s for all. Once a connection was closed first. | All send their requests before any reads its reply. |
| Reading the console's monitor test | It raised 7 matches to 12 and demanded an alarm at 12, but a sweep may see 11. | It goes through 10, which must not fire, to 11. |

The LAN test passed 17 runs of 17, the Python example 8 of 8, and the console 3 of 3. At `3b52a61` the lab's suite passed its one run alone on two cores.

**What still fails.** The other runs were beside other suites, at up to seven tests to a core, and sometimes beside a package build. Then 2 of 12 runs of the real fleet and all 5 of the lab's suite had tests
that got `suspect` or unsaved answers, because a question's 5 s ran out. We saw no wrong answer. Six of the lab's tests that failed so then passed 19 runs of 19 at two tests to a core.
In 1 of 15 runs of the ledger's suite, one of 200 calls at once lost its connection. We think that it passed the 3 s allowed for a handshake, and have not shown it.
