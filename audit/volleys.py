"""Volleys of long questions, which share paged sweeps: their scenes, their row of PROMISES.md, and its lie."""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

import json
import time
from collections import defaultdict

from .answers import Answer
from .check import Audit, Trials, promise, some
from .doctor import Doctor, lie
from .fleet import PATCHES, Node
from .opening_checks import trial
from .opening_scenes import ways_to_lose
from .scenes import OPENING_SCENES, Stage, among

# What a sweep without pages can carry.
PLAIN_QUESTIONS, PLAIN_BYTES = 64, 900
HASH_BYTES = 32


def volley(s: Stage, questions: int, hashes: int, at: list[Node]) -> None:
    """No two have the same matches, so a verdict in the wrong place shows. A few are grouped."""
    began = time.time()
    for number in range(questions):
        texts = [s.rng.choice(PATCHES), *(s.rng.randbytes(HASH_BYTES).hex() for _ in range(hashes))]
        body = {"where": f"ticket % {number // 2 + 2} == {number % 2} && patch in {json.dumps(texts)}"}
        grouped = {"group_by": "role"} if number % 16 == 0 else {}
        s.clients.spawn(s.clients.ask, s.rng.choice(at), body | grouped, "cat")
    s.note("volley", began=began)


@among(OPENING_SCENES)
def the_sweeper_is_lost_during_volleys(s: Stage) -> None:
    """Two hosts are paused, so that the sweep is still open."""
    shapes = s.rng.sample([(20, 9), (20, 9), (80, 1)], 3)
    for (how, harm), (questions, hashes) in zip(ways_to_lose(s).items(), shapes, strict=True):
        sweeper, slow = s.fleet.leader("sweeper"), s.rng.sample(s.hosts, 2)
        s.pause(*slow)
        volley(s, questions, hashes, s.peers(sweeper))
        s.hold(0.05, 0.4)
        s.note("sweeper_is_lost", how=how)
        harm(sweeper)
        for host in slow:
            host.resume()
        s.hold(5)
        s.heal()
        s.await_ready(*s.queriers)
        s.hold(4)


@among(OPENING_SCENES)
def relays_and_lans_fail_during_volleys(s: Stage) -> None:
    """Then two hosts can get their pages only over the path with no relay, and then a fifth of them not at all."""
    volley(s, 80, 1, s.queriers)
    s.hold(5)
    for store in s.stores_holding(0.4):
        s.cut(s.hosts_in([store]), s.hosts_in([store]), udp_only=True)
    volley(s, 20, 9, s.queriers)
    s.hold(0.05, 0.2)
    s.kill_or_pause(*s.spare_relays(6))
    s.hold(5)
    s.heal()
    for hide in (
        lambda: s.hide_behind_relays(s.rng.sample(s.hosts, 2)),
        lambda: s.hide(s.hosts_in(s.stores_holding(0.2))),
    ):
        s.hold(3)
        hide()
        volley(s, 20, 9, s.queriers)
        s.hold(5)


def is_in_a_volley(where: str) -> bool:
    return " && patch in [" in where


def is_paged(sweep: list[Answer]) -> bool:
    """Hashes do not compress."""
    hashes = sum(it.where.count(",") for it in sweep if is_in_a_volley(it.where))
    return len(sweep) > PLAIN_QUESTIONS or hashes * HASH_BYTES > PLAIN_BYTES


@promise("A47", "each question of a volley gets its own true verdicts, and an answer, from a paged sweep too")
def volleys_are_answered(a: Audit) -> Trials:
    yield from a.due_when(lambda ask, _: is_in_a_volley(ask.body["where"]))
    sweeps = defaultdict(list)
    for answer in a.proven:
        sweeps[answer.evidence["query"][32:]].append(answer)  # After its ID come its querier and its sweep.
        if is_in_a_volley(answer.where):
            wrong = a.wrong_verdicts(answer)
            yield trial(not wrong, answer.t, f"{answer}: {some(wrong.items())}")
    if notes := a.world.notes("volley"):
        paged = [len(sweep) for sweep in sweeps.values() if is_paged(sweep)]
        yield trial(paged, notes[0]["t"], "no sweep was paged")
        a.remarks["A47"].append(f"{len(paged)} sweeps were paged, with up to {max(paged, default=0)} questions")


@lie("A47")
def a_volleys_verdicts_change_places(d: Doctor) -> None:
    answers = (it for it in d.a.proven if is_in_a_volley(it.where) and it.count)
    first = next(answers)
    other = next(it for it in answers if it.hosts_in("matched") != first.hosts_in("matched"))
    d.change(first.evidence_hash, hosts=other.evidence["hosts"])
