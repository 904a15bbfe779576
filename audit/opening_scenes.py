"""Long scenes about takeover, sites, healing, groups and hunts. A run plays each once, at its start."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

import random
import threading
import time
from collections.abc import Callable

from .fleet import Node, in_parallel, wait_until
from .hunting import HUNT_PARTS, SELECT
from .network import ROUTER
from .scenes import OPENING_SCENES, Stage, among
from .sites import site_of
from .world import QUERIER_REJOINS_S

HEALS_WITHIN_S = 30
PATHS_END_WITHIN_S = 40  # 15 s of being back, a round of pings, and a version of the registry, with 10 s to spare.
HUNTED_WITHIN_S = 30


def ways_to_lose(s: Stage) -> dict[str, Callable[..., None]]:
    def cut_off(*nodes: Node) -> None:
        s.cut(nodes, set(s.everyone()) - set(nodes))

    return {"killed": s.kill, "frozen": s.pause, "cut off": cut_off}


def site_with(s: Stage, querier: Node, nodes: list[Node]) -> list[Node]:
    return [it for it in nodes if site_of(it.name) == site_of(querier.name)]


def lose_in_mid_sweep(s: Stage, what: str, how: str, harm: Callable[..., None], lost: list[Node]) -> None:
    """`lost` begins with the sweeper. Two hosts are paused, so that sweeps stay open for a while."""
    others, slow = [it for it in s.queriers if it not in lost], s.rng.sample(s.hosts, 2)
    s.pause(*slow)
    for querier in s.rng.choices(others, k=6):
        s.clients.spawn(s.clients.ask, querier, {"where": f"ticket < {s.rng.randrange(300, 1000)}"}, "cat")
        s.hold(0.01, 0.12)
    s.note("leader_must_be_replaced", node=lost[0].name, role="sweeper")
    s.note(what, how=how)
    harm(*lost)
    in_parallel(Node.resume, slow)
    s.keep_asking(5, at=others)
    s.heal()
    s.await_ready(*s.queriers)
    s.hold(QUERIER_REJOINS_S)


@among(OPENING_SCENES)
def the_sweeper_is_lost_in_mid_sweep(s: Stage) -> None:
    for how, harm in (ways_to_lose(s) | {"stopped": s.stop}).items():
        lose_in_mid_sweep(s, "sweeper_is_lost", how, harm, [s.fleet.leader("sweeper")])


@among(OPENING_SCENES)
def the_sweepers_site_is_lost(s: Stage) -> None:
    """With its relays, if they have zones."""
    for how, harm in ways_to_lose(s).items():
        sweeper = s.fleet.leader("sweeper")
        others = s.peers(sweeper) + (s.fleet.relays if s.fleet.network.has_sites else [])
        lose_in_mid_sweep(s, "site_is_lost", how, harm, [sweeper, *site_with(s, sweeper, others)])


@among(OPENING_SCENES)
def the_sweepers_site_is_lost_while_progress_is_shown(s: Stage) -> None:
    sweeper = s.fleet.leader("sweeper")
    lost = [sweeper, *site_with(s, sweeper, s.peers(sweeper))]
    how, harm = s.rng.choice(list(ways_to_lose(s).items()))
    s.pause(*s.rng.sample(s.hosts, 2))
    for number, querier in enumerate(s.peers(*lost)):
        s.clients.spawn(s.clients.ask_for_a_stream, querier, {"where": f"ticket % 4 == {number}"})
        s.hold(0.05, 0.1)
    s.note("site_is_lost", how=how)
    harm(*lost)
    s.hold(5)


@among(OPENING_SCENES)
def a_sites_links_come_and_go(s: Stage) -> None:
    site = site_with(s, s.leader(role="sweeper"), s.queriers)
    for _ in range(4):
        s.note("site_is_lost", how="flapping")
        s.cut(site, s.peers(*site))
        s.hold(0.3, 1.5)
        s.mend()
        s.hold(0.3, 1.5)


@among(OPENING_SCENES)
def every_top_relay_dies(s: Stage) -> None:
    s.kill(*s.fleet.layout()[0])
    died = time.time()
    s.keep_asking(HEALS_WITHIN_S + 2)
    s.hold(2)
    shown, returned = s.fleet.get("/v1/extra-paths").get("paths"), time.time()
    s.heal()
    have_ended = wait_until(lambda: s.fleet.get("/v1/extra-paths").get("paths") == [], PATHS_END_WITHIN_S)
    s.note("top_relays_died", died=died, returned=returned, paths=shown, have_ended=have_ended)


def ask_by_ticket(s: Stage, querier: Node, where: str) -> None:
    """Most hosts have a ticket of their own, so there are more groups than an answer shows."""
    answer = s.clients.ask(querier, {"where": where, "group_by": "ticket"}, "ann").json
    if answer.get("saved"):
        pages = [f"/groups?order=rarest&limit=100&after={after}" for after in range(0, answer["count"] or 1, 100)]
        for part in *pages, "/export?format=jsonl":
            s.fleet.call(random.choice(s.fleet.usable()), "GET", f"/v1/queries/{answer['id']}{part}", token="reader")


@among(OPENING_SCENES)
def the_sweeper_fails_while_it_gathers_groups(s: Stage) -> None:
    for harm in ways_to_lose(s).values():
        sweeper = s.fleet.leader("sweeper")
        for number in range(12):
            s.clients.spawn(ask_by_ticket, s, s.peers(sweeper)[0], f"disk_free < {100 - 3 * number}")
            s.hold(0.02, 0.3)
            if number == 7:
                harm(sweeper)
        s.hold(2)
        s.heal()
        s.await_ready(*s.queriers)


def keep_reading(s: Stage, path: str, is_over: threading.Event) -> None:
    while not is_over.wait(0.1):
        querier, part = random.choice(s.queriers), random.choice(HUNT_PARTS)
        s.clients.spawn(s.fleet.call, querier, "GET", path + part, None, "reader")


def succeeds(s: Stage, method: str, path: str, body: object = None) -> bool:
    """Tries any querier, for a while."""
    return bool(wait_until(lambda: s.fleet.call(random.choice(s.queriers), method, path, body).status // 100 == 2, 20))


def start_hunt(s: Stage, path: str, where: str) -> bool:
    hunt = {"where": where, "select": SELECT, "for_s": 3600}
    if not succeeds(s, "PUT", path, hunt | {"webhook": f"http://{ROUTER}:8080/hunt"}):
        s.note("hunt_was_refused")
        return False
    s.clients.read_at_the_end += [path + part for part in HUNT_PARTS]
    return True


def finish_hunt(s: Stage, path: str) -> None:
    def have_all_answered() -> bool:
        pending = s.fleet.get(path + "/hosts?state=pending", recorded=True).get("hosts")
        return pending is not None and not {host.name for host in s.hosts} & set(pending)

    wait_until(have_all_answered, HUNTED_WITHIN_S + 2, 0.5)
    succeeds(s, "DELETE", path)


@among(OPENING_SCENES)
def every_querier_is_killed_during_a_hunt(s: Stage) -> None:
    """Most hosts are off as it starts, and return with other verdicts. Two stores have no path but through relays."""
    path, off = f"/v1/hunts/hunt-{next(s.clients.numbers)}", s.rng.sample(s.hosts, int(0.7 * len(s.hosts)))
    s.stop(*off)
    s.block_direct_path(s.rng.sample(list(s.fleet.stores), 2))
    if not start_hunt(s, path, "ticket % 2 == 0"):
        return
    is_over = threading.Event()
    s.clients.spawn(keep_reading, s, path, is_over)
    try:
        for host in off:
            s.fleet.set_facts(host, ticket=s.fleet.facts[host.name]["ticket"] + 1)
        for number, (querier, disk) in enumerate(zip(s.peers(), ["own", "empty", "own", "old", "own"], strict=True)):
            in_parallel(Node.start, off[number::5])
            s.hold(0.3, 2)
            s.kill(querier)
            s.hold(1)
            querier.start(disk)
            s.await_ready(querier)
        finish_hunt(s, path)
    finally:
        is_over.set()


@among(OPENING_SCENES)
def a_hunts_list_is_replaced_while_hosts_are_off(s: Stage) -> None:
    """They never had the hunt's version, and the next one gives the opposite verdicts. The leader then fails."""
    number, off = next(s.clients.numbers), s.rng.sample(s.hosts, len(s.hosts) // 4)

    def publish(parity: int) -> bool:
        body = {"kind": "text", "entries": list(map(str, range(parity, 1010, 2)))}
        return succeeds(s, "PUT", f"/v1/lists/hunted_{number}", body)

    s.stop(*off)
    if not publish(0):
        s.note("list_was_refused")
    elif start_hunt(s, path := f"/v1/hunts/hunt-{number}", f"ticket in lists.hunted_{number}"):
        if not publish(1):
            s.note("list_was_refused")
        s.heal()
        s.kill(s.leader(role="leader"))
        finish_hunt(s, path)
        succeeds(s, "DELETE", f"/v1/lists/hunted_{number}")
