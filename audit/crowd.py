"""As many monitors as there can be: a scene in which queriers fail under them, its row of PROMISES.md, and its lies.

The scene is played only when `--only` names it. It takes about ten minutes, and leaves its monitors in place.
"""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

import json
import random
import time
from collections import Counter

from .check import Audit, Trials, promise, some
from .clients import MONITORS
from .doctor import Doctor, lie
from .fleet import Node, in_parallel, wait_until
from .opening_checks import Json, trial
from .scenes import Stage, among

MOST_MONITORS = 3000
PERIOD_S = 300  # That is ten checks a second, of the 25 that the manual allows.
NAMES = [f"crowd-{number}" for number in range(MOST_MONITORS - len(MONITORS))]
FIRING = NAMES[::50]


def settings(name: str) -> Json:
    """Three hosts have the alert of each monitor in `FIRING`."""
    return {"where": f'"{name}" in alerts', "every_s": PERIOD_S, "above": 2}


def set_all(s: Stage) -> None:
    def is_set(name: str) -> bool:
        return bool(
            s.fleet.call(random.choice(s.queriers), "PUT", f"/v1/monitors/{name}", settings(name)).status == 200
        )

    in_parallel(lambda name: wait_until(lambda: is_set(name), 30), NAMES, 4)


def listed(s: Stage, querier: Node) -> dict[str, Json]:
    """What matters of each, since the whole list is large."""
    monitors = s.fleet.call(querier, "GET", "/v1/monitors", recorded=False, connection=s.fleet.connect(querier)).json
    return {
        it["name"]: {"where": it["where"], "check": it["last_check"], "is_firing": bool(it["firing_since"])}
        for it in monitors.get("monitors", [])
    }


@among([])
def queriers_fail_under_three_thousand_monitors(s: Stage) -> None:
    """The leader and the sweeper are killed while those are set, and another loses its disk before all are checked."""
    outbreaks = {name: s.rng.sample(s.hosts, 3) for name in FIRING}
    for name, hosts in outbreaks.items():
        s.fleet.set_alert(hosts, name, True)
    s.clients.monitors_path = "/v1/monitors/worm"
    s.hold(10)  # So that no host can rightly say no.

    def fail() -> None:
        s.hold(5)
        s.kill(*s.leader_and_sweeper())
        s.hold(3)
        s.heal()

    began = time.time()
    in_parallel(lambda step: step(), [lambda: set_all(s), fail])
    all_set = time.time()
    s.await_ready(*s.queriers)
    s.fleet.call(s.queriers[0], "PUT", "/v1/monitors/one-too-many", settings("one-too-many"), purpose="one_too_many")
    s.kill(sweeper := s.leader(role="sweeper"))
    sweeper.start("empty")
    s.await_ready(sweeper)

    def are_all_checked() -> bool:
        checks = [it["check"] for name, it in listed(s, s.rng.choice(s.queriers)).items() if name not in MONITORS]
        return bool(checks) and all(it and it["count"] is not None for it in checks)

    wait_until(are_all_checked, all_set + PERIOD_S - time.time(), 3)
    times = {"set_in_s": all_set - began, "checked_in_s": time.time() - all_set}
    s.hold(2)
    tables = {it.name: s.fleet.record.text(json.dumps(listed(s, it)).encode()) for it in s.queriers}
    hosts = {name: [host.name for host in its] for name, its in outbreaks.items()}
    wheres = {name: settings(name)["where"] for name in NAMES}
    s.note("crowd", tables=tables, outbreaks=hosts, wheres=wheres, **times)


def is_right(name: str, monitor: Json | None) -> bool:
    if not monitor or not monitor["check"] or monitor["where"] != settings(name)["where"]:
        return False
    check, matches = monitor["check"], 3 * (name in FIRING)
    known = (check["count"] or 0) + check["unconfirmed"]
    is_bounded = check["at_most"] is not None and known <= matches <= check["at_most"]
    return is_bounded and monitor["is_firing"] == bool(matches)


@promise(
    "A48", f"{MOST_MONITORS:,} monitors are kept and checked, just those with an outbreak fire, and no more are taken"
)
def a_crowd_of_monitors_works(a: Audit) -> Trials:
    for note in a.world.notes("crowd"):
        for querier, digest in note["tables"].items():
            table = a.world.json(digest)
            wrong = [name for name in NAMES if not is_right(name, table.get(name))]
            yield trial(
                not wrong, note["t"], f"{querier} has {some(wrong)} wrong: {[table.get(it) for it in wrong[:1]]}"
            )
        events = (it for it in a.stream("events", "event") if it["type"] == "monitor.firing")
        fired = [it["data"] for it in events if it["data"]["monitor"] not in MONITORS]
        times = Counter(it["monitor"] for it in fired)
        odd = [name for name in NAMES if times[name] != (name in FIRING)]
        yield trial(not odd, note["t"], f"{some(odd)} did not fire as often as they had outbreaks")
        for data in fired:
            is_true = set(data["hosts"]) <= set(note["outbreaks"].get(data["monitor"], ()))
            yield trial(is_true, note["t"], f"{data['monitor']} fired for {some(data['hosts'])}")
        a.remarks["A48"].append(f"set in {note['set_in_s']:.0f} s, and checked {note['checked_in_s']:.0f} s later")
    for call in (it for it in a.calls if it["purpose"] == "one_too_many"):
        yield trial(400 <= call["status"] < 500, call["t"], a.describe(call))


@lie("A48")
def a_querier_loses_one_of_many_monitors(d: Doctor) -> None:
    tables = d.a.world.notes("crowd")[0]["tables"]
    tables["q1"] = d.text(json.dumps(d.a.world.json(tables["q1"]) | {NAMES[-1]: None}))


@lie("A48")
def an_outbreak_among_many_monitors_sends_no_event(d: Doctor) -> None:
    if not d.a.world.notes("crowd"):
        raise StopIteration
    d.edit_stream("events", lambda line: "" if f'"monitor":"{FIRING[1]}"' in line else line)
