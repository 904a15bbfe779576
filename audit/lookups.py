"""Questions about a few hosts: scenes that fail around them, their rows of PROMISES.md, and the self-test's lies.

More are asked behind every scene, and all the rows about answers judge them.
"""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

import json
import time

from . import questions
from .answers import HEARD, Answer
from .check import Audit, Trials, promise
from .doctor import Doctor, lie
from .fleet import Node
from .opening_checks import trial
from .opening_scenes import ways_to_lose
from .scenes import OPENING_SCENES, Stage, among

MOST_HOSTS = 16
LOOKUPS_STOP_S = 2


def keep_looking_up(s: Stage, seconds: float, hosts: list[Node], at: list[Node]) -> None:
    until = time.time() + seconds
    while time.time() < until:
        names = [host.name for host in s.rng.sample(hosts, s.rng.choice([1, 1, 2]))]
        s.clients.spawn(s.clients.ask, s.rng.choice(at), {"where": questions.about_hosts(s.rng, names)}, "cat")
        s.hold(0.05, 0.35)


@among(OPENING_SCENES)
def hosts_and_the_sweeper_fail_during_lookups(s: Stage) -> None:
    """Of six hosts, one freezes, one crashes and one stops. Their verdicts change meanwhile."""
    for how, harm in ways_to_lose(s).items():
        sweeper, hosts = s.fleet.leader("sweeper"), s.rng.sample(s.hosts, 6)
        keep_looking_up(s, 1.5, hosts, s.queriers)
        for action, host in zip((s.pause, s.kill, s.stop), hosts, strict=False):
            action(host)
            s.fleet.set_facts(host, ticket=s.fleet.facts[host.name]["ticket"] + 1)
        keep_looking_up(s, 1.5, hosts, s.queriers)
        s.note("sweeper_is_lost", how=how)
        harm(sweeper)
        keep_looking_up(s, 3, hosts, s.queriers)
        s.heal()
        keep_looking_up(s, 3, hosts, s.queriers)
        s.await_ready(*s.queriers)


@among(OPENING_SCENES)
def relays_hide_a_quarter_during_lookups(s: Stage) -> None:
    """Every relay does, so no extra path helps. The hosts that are asked about are in other stores."""
    hidden = s.hosts_in(s.stores_holding(0.25))
    others = [host for host in s.hosts if host not in hidden]
    keep_looking_up(s, 3, others, s.queriers)
    s.cut(hidden, s.fleet.relays, udp_only=True)
    keep_looking_up(s, 10, others, s.queriers)


def is_lookup(answer: Answer) -> bool:
    """A sweep hears some host outside so small a scope."""
    is_narrow = 0 < 2 * len(answer.scope) < len(answer.states)
    return is_narrow and answer.hosts_in("not_asked") == answer.states.keys() - answer.scope


@promise(
    "A46", f"a lookup has a witness from each of its hosts, and none is made {LOOKUPS_STOP_S} s into a hidden fifth"
)
def lookups_are_whole(a: Audit) -> Trials:
    lookups = [it for it in a.proven if is_lookup(it)]
    for answer in lookups:
        signed = {witness["host"] for witness in answer.evidence["witnesses"]}
        is_whole = signed == answer.scope == answer.hosts_in(*HEARD) and len(signed) <= MOST_HOSTS
        yield trial(is_whole, answer.t, f"{answer} asked only {len(answer.scope)} hosts, and {len(signed)} signed")
    for answer, hidden in a.hiding(0.2, 1):
        lately = a.during(answer.t - LOOKUPS_STOP_S, answer.t)
        if len(answer.scope) <= MOST_HOSTS and all(map(lately.was_hidden, hidden)):
            what = f"{answer} was looked up, and {len(hidden)} hosts had been hidden for {LOOKUPS_STOP_S} s"
            yield trial(not is_lookup(answer), answer.t, what)
    if times := sorted(it.period.b - it.t for it in lookups):
        a.remarks["A46"].append(f"{len(times)} lookups, in a median of {times[len(times) // 2]:.2f} s")


@lie("A46")
def a_lookup_lacks_a_witness(d: Doctor) -> None:
    answer = next(it for it in d.a.proven if is_lookup(it))
    d.change(answer.evidence_hash, witnesses=json.loads(d.texts[answer.evidence_hash])["witnesses"][1:])
