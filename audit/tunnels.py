"""Stores whose UDP goes nowhere: their scene, its row of PROMISES.md, and the self-test's lies."""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

import time

from .answers import HEARD, Answer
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


def heard_only_by_a_spare(d: Doctor) -> tuple[Answer, str]:
    return next(
        (answer, host)
        for answer in d.a.proven
        if answer.period.sure_cuts
        for host in sorted(answer.heard_by_spares)
        if answer.period.was_silent(host) and not answer.period.may_have_clone(host)
    )


@lie("D4")
def a_host_is_heard_by_a_spare_that_carried_nothing(d: Doctor) -> None:
    answer, host = heard_only_by_a_spare(d)
    store, samples = d.a.world.hosts_of[d.a.world.nodes[host]["store"]], d.a.world.events["connections"]
    # Its connections stand all through, but no byte arrives.
    idle = {querier: [[it, 1, 0] for it in store] for querier in d.a.world.queriers}
    for sample in samples:
        sample["to"] = {it: [row for row in rows if row[0] not in store] + idle[it] for it, rows in sample["to"].items()}
    d.add(*({"kind": "connections", "t": t, "t1": t, "to": idle} for t in (answer.t - 5, answer.period.b + 5)))


@lie("D4")
def a_host_is_heard_by_a_spare_through_a_cut_of_https(d: Doctor) -> None:
    answer, host = heard_only_by_a_spare(d)
    store, (since, until) = d.a.world.nodes[host]["store"], (answer.t - 1, answer.period.b + 1)
    cut = {"senders": [store], "receivers": d.a.world.queriers, "udp_only": False, "direct_only": False, "no_https": []}
    d.add(
        {"kind": "cut", "t": since, "t1": since, "number": 0, **cut},
        {"kind": "mend", "t": until, "t1": until, "number": 0},
    )


@lie("A6")
def a_firewall_lets_through_a_host_that_sent_nothing(d: Doctor) -> None:
    answer = next(
        it for it in d.a.proven if all(map(it.period.is_behind_firewall, it.states)) and not it.period.tunnelled
    )
    direct = {"heard": len(answer.heard_by_spares) + 1, "left_out": 0, "was_down": True}
    d.change(answer.evidence_hash, coverage={**answer.evidence["coverage"], "direct_path": direct})
