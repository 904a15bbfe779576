"""Stores whose UDP goes nowhere: their scene, its row of PROMISES.md, and the self-test's lie."""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

import time

from .answers import HEARD
from .check import Audit, Trials, promise, some
from .doctor import Doctor, lie
from .fleet import Node, in_parallel
from .network import ANYONE
from .opening_checks import trial
from .opening_scenes import ways_to_lose
from .scenes import OPENING_SCENES, Stage, a_disk_is_cloned, among

TUNNELS_OPEN_S = 20  # An agent's first knocks take 10 s to fail.


@among(OPENING_SCENES)
def the_sweeper_is_lost_while_stores_have_no_udp(s: Stage) -> None:
    """Their agents restart, and so find that out at once. Afterwards one of them is copied."""
    stores, alert = s.stores_holding(0.05), f"no-udp-{next(s.clients.numbers)}"
    s.hosts = [host for host in s.hosts_in(stores) if host in s.hosts]
    s.fleet.set_alert(s.hosts[::3], alert, True)
    s.cuts.append(s.fleet.network.cut(stores, [ANYONE], udp_only=True))
    in_parallel(Node.stop, s.hosts)
    in_parallel(Node.start, s.hosts)
    s.hold(TUNNELS_OPEN_S)
    began, sweeper = time.time(), s.fleet.leader("sweeper")
    wheres = [f'"{alert}" in alerts', f'host == "{s.hosts[0].name}" && "{alert}" in alerts', "ticket % 2 == 0"]
    s.keep_asking(4, wheres, "no_udp", s.peers(sweeper))
    s.rng.choice(list(ways_to_lose(s).values()))(sweeper)
    s.keep_asking(5, wheres, "no_udp", s.peers(sweeper))
    s.hold(4)
    s.note("no_udp", began=began, hosts=[host.name for host in s.hosts])
    s.fleet.set_alert(s.hosts[::3], alert, False)
    a_disk_is_cloned(s)


@promise("A50", f"a host whose UDP goes nowhere is heard from {TUNNELS_OPEN_S} s after it starts, under any sweeper")
def hosts_without_udp_are_heard(a: Audit) -> Trials:
    for note in a.world.notes("no_udp"):
        for ask in (it for it in a.asks if it.purpose == "no_udp" and note["began"] < it.t < note["t"]):
            if not (answer := ask.answer) or not answer.evidence:
                yield ask.t, a.describe(ask.event)
                continue
            lost = (answer.scope & set(note["hosts"])) - answer.hosts_in(*HEARD)
            wrong = a.wrong_verdicts(answer)
            yield trial(not lost and not wrong, ask.t, f"{answer} lacks {some(lost)}. Wrong: {some(wrong.items())}")


@lie("A50")
def a_host_without_udp_is_refused_its_answer(d: Doctor) -> None:
    next(it for it in d.a.asks if it.purpose == "no_udp").event.update(status=503, reply=d.text("{}"))
