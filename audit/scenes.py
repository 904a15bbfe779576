"""The faults. A run is a series of acts, each a scene among the queriers, or one in the fleet, or one of each at
once, or one that takes the whole stage.

Whatever a scene has harmed is healed when it ends. Then the fleet must recover, before the next act begins.
The seed decides the order, the victims and the lengths, but not the timing of the programs.
"""

import itertools
import json
import random
import re
import shutil
import socket
import threading
import time
import traceback
from collections.abc import Callable

from . import questions
from .clients import STREAMS
from .fleet import (
    CHECK_IN_S,
    CLOCK_IS_READ_S,
    KEEPALIVE_S,
    MARKER,
    ROLES_OF_QUERIERS,
    STORE_WITHOUT_SCANS,
    Node,
    empty,
    fill,
    free,
    in_parallel,
    wait_until,
)

RECOVER_WITHIN_S = 60
HOUR, DAY = 3600, 86400
JUMPS = 5 * HOUR, -5 * HOUR, 2 * DAY, -2 * DAY, 400 * DAY  # Longer than any run, so that the checker can undo them.
QUERIER_SCENES, FLEET_SCENES, WHOLE_SCENES, OPERATOR_SCENES = [], [], [], []
Scene = Callable[..., None]
OPENING_SCENES: list[Scene] = []
SCENES: dict[str, Scene] = {}


def among(scenes: list[Scene]) -> Callable[[Scene], Scene]:
    return lambda scene: scenes.append(scene) or SCENES.setdefault(scene.__name__, scene)


def also_at_the_sweeper(scene: Scene) -> Scene:
    """Adds a scene in which the sweeper takes the place of the ledger's leader, in the name too."""

    def twin(s: "Stage") -> None:
        s.role = "sweeper"
        scene(s)

    twin.__name__ = scene.__name__.replace("leader", "sweeper")
    among(QUERIER_SCENES)(twin)
    return scene


class Stage:
    """What one scene acts on. It remembers the harm done, to heal it."""

    def __init__(self, fleet, clients, rng, reserved=()):
        self.fleet, self.clients, self.rng = fleet, clients, rng
        self.queriers, self.hosts = fleet.queriers, [host for host in fleet.hosts if host not in reserved]
        self.role = "leader"
        self.harmed, self.cuts, self.wrong_clocks, self.troubled = [], [], [], []

    def hold(self, least, most=None):
        time.sleep(self.rng.uniform(least, most or least))

    def _harm(self, action, nodes):
        self.harmed += nodes
        in_parallel(action, nodes, 256)

    def kill(self, *nodes):
        self._harm(Node.kill, nodes)

    def stop(self, *nodes):
        self._harm(Node.stop, nodes)

    def pause(self, *nodes):
        self._harm(Node.pause, nodes)

    def kill_or_pause(self, *nodes):
        self.rng.choice([self.kill, self.pause])(*nodes)

    def cut(self, senders, receivers, **options):
        self.cuts.append(
            self.fleet.network.cut({node.name for node in senders}, {node.name for node in receivers}, **options)
        )

    def hide(self, hosts):
        self.cuts.append(self.fleet.network.hide([host.name for host in hosts]))

    def hide_behind_relays(self, hosts: list[Node]) -> None:
        """No relay brings these hosts, not even through a collector. They still reach the queriers."""
        self.cut(hosts, [node for node in self.everyone() if node.role != "querier"], udp_only=True)

    def block_direct_path(self, stores: list[str]) -> None:
        self.cuts.append(self.fleet.network.block_direct_path(stores))

    def mend(self):
        while self.cuts:
            self.fleet.network.mend(self.cuts.pop())

    def set_clocks(self, offset_s, *nodes):
        self.wrong_clocks += nodes
        for node in nodes:
            node.set_clock(offset_s)

    def put_clocks_right(self):
        if self.wrong_clocks:
            while self.wrong_clocks:
                self.wrong_clocks.pop().set_clock(0)
            self.hold(CLOCK_IS_READ_S)

    def trouble(self, querier, how):
        """Its process runs on, but may be out of service until `relieve`."""
        self.troubled.append(querier)
        self.fleet.record.add("trouble", node=querier.name, how=how)

    def fill(self, *queriers):
        for querier in queriers:
            self.trouble(querier, "full")
            fill(querier.data)

    def relieve(self, *queriers):
        for querier in queriers:
            free(querier.data)
            self.troubled.remove(querier)
            querier.troubled_at = time.time()
            self.fleet.record.add("relief", node=querier.name)

    def await_ready(self, *queriers, seconds=20):
        return wait_until(lambda: all(map(self.fleet.is_ready, queriers)), seconds)

    def heal(self):
        self.mend()
        self.relieve(*self.troubled)
        self.put_clocks_right()
        in_parallel(lambda node: (node.resume(), node.start()), set(self.harmed), 64)
        self.harmed = []

    def note(self, about, **fields):
        self.fleet.record.add("note", about=about, **fields)

    def leader(self, must_be_replaced=False, role: str | None = None):
        """Also asks a few questions, so that they are at different stages when the leader is harmed. It must be
        replaced in the role that is given, or else in each that it has."""
        holders = {it: self.fleet.leader(it) for it in ([role] if role else ROLES_OF_QUERIERS)}
        leader = holders[role or self.role]
        for querier in self.rng.choices(self.queriers, k=3):
            self.clients.spawn(self.clients.ask, querier, {"where": f"ticket < {self.rng.randrange(1000)}"}, "cat")
            self.hold(0.005, 0.04)
        for it in (it for it in holders if must_be_replaced and holders[it] is leader):
            self.note("leader_must_be_replaced", node=leader.name, role=it)
        return leader

    def leader_and_sweeper(self) -> set[Node]:
        return {self.fleet.leader(), self.leader(role="sweeper")}

    def peers(self, *queriers):
        return self.rng.sample([querier for querier in self.queriers if querier not in queriers], 5 - len(queriers))

    def everyone(self):
        return list(self.fleet.nodes.values())

    def hosts_in(self, stores):
        return [node for node in self.everyone() if self.fleet.store_of.get(node.name) in stores]

    def stores_holding(self, share):
        """Random stores that together have just over this share of the hosts."""
        share_of = lambda some: (
            sum(self.fleet.store_of[host.name] in some for host in self.hosts) / (len(self.fleet.hosts) + 4)
        )

        def draw():
            stores = self.rng.sample(list(self.fleet.stores), len(self.fleet.stores))
            return next(stores[:number] for number in itertools.count(1) if share_of(stores[:number]) > share)

        return (
            min((draw() for _ in range(8)), key=share_of) if share >= 0.1 else draw()
        )  # One large store would overshoot.

    def spare_relays(self, most):
        """Relays whose loss leaves every store a path."""
        (top, stores), chosen = self.fleet.layout(), []
        in_use = sorted(set(top).union(*stores.values()), key=lambda relay: relay.name)
        for relay in self.rng.sample(in_use, len(in_use)):
            lost = {*chosen, relay}
            if len(chosen) < most and all(
                any(last not in lost and set(parents) - lost for last, parents in relays.items())
                for relays in stores.values()
            ):
                chosen.append(relay)
        return chosen

    def keep_asking(self, seconds, wheres=("true", "ticket % 2 == 0"), purpose=None, at=None):
        for where in itertools.islice(itertools.cycle(wheres), int(seconds * 2)):
            self.clients.spawn(
                self.clients.ask, self.rng.choice(at or self.queriers), {"where": where}, "dan", None, purpose
            )
            time.sleep(0.5)


# Among the queriers


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_is_killed(s):
    leader = s.leader(must_be_replaced=True)
    s.kill(leader)
    leader.keep_old_disk()
    s.hold(3.5, 5)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_is_killed_during_a_burst(s):
    leader = s.fleet.leader(s.role)
    for number in range(30):
        s.clients.spawn(
            s.clients.ask,
            s.rng.choice(s.queriers),
            {"where": f"ticket < {30 * number}"},
            "cat",
            f"burst-{next(s.clients.numbers)}",
        )
    s.hold(0.05, 0.25)
    s.kill(leader)
    s.hold(0.1, 3)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_is_paused(s):
    s.pause(s.leader(must_be_replaced=True))
    s.hold(4, 8)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leaders_stutter(s):
    for _ in range(4):
        s.pause(s.leader())
        s.hold(0.3, 1.2)
        s.heal()
        s.hold(0.5, 1.5)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_is_isolated(s):
    leader = s.leader(must_be_replaced=True)
    s.cut([leader], s.rng.choice([s.peers(leader), set(s.everyone()) - {leader}]))
    s.keep_asking(3, at=[leader])
    s.hold(5, 6)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_is_cut_from_its_peers_one_way(s):
    leader = s.leader(must_be_replaced=True)
    s.cut(*s.rng.sample([[leader], s.peers(leader)], 2), both_ways=False)
    s.hold(5, 8)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_is_cut_from_some_peers(s):
    leader = s.leader()
    s.cut([leader], s.peers(leader)[: s.rng.randint(1, 3)])
    s.hold(5, 8)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_keeps_only_the_peer_that_is_asked(s):
    """That peer passes questions on to a leader that never learns of its successor."""
    leader = s.fleet.leader(s.role)
    kept, *others = s.peers(leader)
    s.cut([leader], others)
    for number in range(6):
        s.clients.spawn(s.clients.ask, kept, {"where": f"ticket < {100 * number}"}, "cat")
        s.hold(0.1)
    s.hold(5)


@among(QUERIER_SCENES)
def sweeper_is_cut_from_every_top_relay(s):
    top, _ = s.fleet.layout()
    s.cut([s.leader(True, "sweeper")], top, udp_only=True)
    s.hold(5, 8)


@among(QUERIER_SCENES)
def sweeper_is_cut_from_every_top_relay_one_way(s):
    top, _ = s.fleet.layout()
    s.cut(*s.rng.sample([[s.leader(True, "sweeper")], top], 2), udp_only=True, both_ways=False)
    s.hold(5, 8)


@among(QUERIER_SCENES)
def sweeper_can_send_to_only_one_top_relay(s):
    top, _ = s.fleet.layout()
    s.cut([s.leader(role="sweeper")], s.rng.sample(top, len(top) - 1), udp_only=True, both_ways=False)
    s.hold(5, 8)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_and_its_successor_fail(s):
    s.kill_or_pause(s.leader())
    s.hold(1, 2)
    s.kill_or_pause(s.leader())
    s.hold(5, 7)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def the_leader_and_another_fail_at_once(s):
    leader = s.leader(must_be_replaced=True)
    s.kill_or_pause(leader, s.peers(leader)[0])
    s.hold(5, 7)


@among(QUERIER_SCENES)
def three_queriers_fail(s):
    queriers = s.peers()
    s.kill_or_pause(*queriers[:3])
    s.keep_asking(3, at=queriers[3:])
    s.hold(5, 6)


@among(QUERIER_SCENES)
def all_five_are_killed(s):
    s.kill(*s.queriers)
    s.hold(0.5, 2)
    for querier, disk in zip(
        s.peers(),
        s.rng.choice([["own"] * 5, ["old", "empty", "own", "own", "own"], ["own", "own", "own", "old", "old"]]),
    ):
        querier.start(disk)
        s.hold(0, 1)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def four_restart_while_the_leader_is_paused(s):
    leader = s.leader()
    s.pause(leader)
    s.kill(*s.peers(leader))
    in_parallel(Node.start, s.peers(leader))
    s.hold(4, 6)


def leader_returns_alone(s, disk):
    leader = s.leader()
    s.kill(leader)
    s.cut([leader], s.peers(leader))
    leader.start(disk)
    s.keep_asking(4, at=[leader])


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_returns_on_an_old_disk(s):
    leader_returns_alone(s, "old")


@among(QUERIER_SCENES)
@also_at_the_sweeper
def leader_returns_on_an_empty_disk(s):
    leader_returns_alone(s, "empty")


@among(QUERIER_SCENES)
def leader_returns_on_a_damaged_disk(s):
    leader = s.leader()
    s.kill(leader)
    leader.damage_disk(s.rng)
    leader.start("damaged")
    s.hold(4)


@among(QUERIER_SCENES)
def three_save_alone_and_two_of_them_forget(s):
    """The four that know nothing of those answers then meet, while the only copy is out of reach."""
    keeper, *rest = s.peers()
    forgetful, outsiders = rest[:2], rest[2:]
    s.cut(outsiders, [keeper, *forgetful])
    s.keep_asking(5, at=[keeper, *forgetful])
    s.kill_or_pause(keeper)
    s.kill(*forgetful)
    s.mend()
    for querier in forgetful:
        querier.start(s.rng.choice(["old", "empty"]))
    s.keep_asking(3, at=rest)
    s.hold(4, 5)


@among(QUERIER_SCENES)
def queriers_restart_in_turn(s):
    for querier in s.peers():
        for number in range(3):  # So that questions are in flight.
            s.clients.spawn(s.clients.ask, querier, {"where": f"disk_free < {10 + number}"}, "cat")
        s.hold(0.08)
        s.stop(querier)
        querier.keep_old_disk()
        querier.start()
        wait_until(lambda: s.fleet.is_ready(querier), 30)
        s.hold(0.5)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def the_leaders_clock_jumps(s):
    """Perhaps another's too, and perhaps the leader then restarts."""
    leader = s.leader()
    s.set_clocks(s.rng.choice(JUMPS), leader, *s.peers(leader)[: s.rng.randrange(2)])
    s.hold(4, 6)
    if s.rng.random() < 0.5:
        s.kill(leader)
        leader.start()
        s.hold(3)


def a_revoked_admin_waits_for(s, querier, harm):
    """The token is revoked while this querier is out of service, and keeps trying it as it comes back."""
    fleet, name = s.fleet, f"leaver-{next(s.clients.numbers)}"
    made = fleet.call(querier, "POST", "/v1/tokens", {"name": name, "role": "admin"})
    harm()
    is_revoked = lambda: fleet.call(s.peers(querier)[0], "DELETE", f"/v1/tokens/{name}").status == 204
    if made.status == 201 and wait_until(is_revoked, 10):
        fleet.secrets[name], until = made.json["token"], time.time() + 4

        def keep_trying():
            connection = fleet.connect(querier)
            while time.time() < until:
                body = {"name": f"{name}-{next(s.clients.numbers)}", "role": "admin"}
                fleet.call(querier, "POST", "/v1/tokens", body, name, purpose="forbidden", connection=connection)
                time.sleep(0.01)

        for _ in range(3):
            s.clients.spawn(keep_trying)
    s.relieve(querier)
    s.await_ready(querier)


@among(QUERIER_SCENES)
@also_at_the_sweeper
def the_leaders_disk_fills(s):
    leader = s.fleet.leader(s.role)
    a_revoked_admin_waits_for(s, leader, lambda: (s.leader(), s.fill(leader), s.hold(7, 9)))


@among(QUERIER_SCENES)
def a_disk_is_emptied_under_a_running_querier(s):
    querier = s.rng.choice([*map(s.fleet.leader, ROLES_OF_QUERIERS), s.peers()[0]])

    def harm():
        s.trouble(querier, "emptied")
        empty(querier.data)
        wait_until(lambda: not s.fleet.is_ready(querier), 10, 0.05)

    a_revoked_admin_waits_for(s, querier, harm)


# In the fleet


@among(FLEET_SCENES)
def relays_fail_but_every_store_keeps_a_path(s):
    relays = s.spare_relays(9)
    s.kill(*relays[:3])
    s.pause(*relays[3:6])
    s.cut(*s.rng.sample([relays[6:], set(s.everyone()) - set(relays[6:])], 2), both_ways=False)
    s.hold(6, 9)


@among(FLEET_SCENES)
def two_top_relays_fail(s):
    s.kill_or_pause(*s.rng.sample(s.fleet.layout()[0], 2))
    s.hold(6, 8)


@among(FLEET_SCENES)
def relays_return_on_old_and_empty_disks(s):
    relays = s.spare_relays(6)
    s.kill(*relays)
    s.hold(0, 2)
    for relay in relays:
        relay.start(s.rng.choice(["old", "empty"]) if relay.old_data.exists() else "empty")
    s.hold(4, 6)


def relays_hide(s, share):
    """To the fleet, a relay that drops a store is a cut between the two. The hosts go on checking in.
    A firewall blocks their path with no relay, from the start or at the end."""
    relays, stores = s.fleet.layout()[1], s.stores_holding(share)
    both_ways, is_blocked = s.rng.random() < 0.5, s.rng.random() < 0.5
    if is_blocked:
        s.block_direct_path(stores)
    for store in stores:
        s.cuts.append(
            s.fleet.network.cut([store], [relay.name for relay in relays[store]], udp_only=True, both_ways=both_ways)
        )
    wheres = [f'store == "{stores[0]}"', "true", '"nothing" in alerts']
    s.keep_asking(s.rng.uniform(9, 11), wheres)
    if not is_blocked:
        s.block_direct_path(stores)
        s.keep_asking(5, wheres)


def relays_hide_new_matches(s: Stage, first: Callable[[str], object]) -> None:
    """One to three hosts, too few to exceed the tolerance. They match only once they are hidden, so the queriers
    remember nothing of them. `first` is given the question, and runs just before it is asked."""
    alert, hosts = f"new-{next(s.clients.numbers)}", s.rng.sample(s.hosts, s.rng.randint(1, 3))
    s.hide_behind_relays(hosts)
    s.fleet.set_alert(hosts, alert, True)
    where = f'"{alert}" in alerts'
    s.hold(questions.greatest_age(where, None))  # So that no host can rightly say no.
    first(where)
    s.keep_asking(6, [where])
    s.hold(1)
    s.fleet.set_alert(hosts, alert, False)


@among(FLEET_SCENES)
def relays_hide_a_few_matches_behind_a_firewall(s: Stage) -> None:
    s.block_direct_path(list(s.fleet.stores))
    relays_hide_new_matches(s, lambda _: None)


@among(FLEET_SCENES)
def relays_hide_a_few_matches_behind_a_firewall_that_stops_tunnels_too(s: Stage) -> None:
    s.cuts.append(s.fleet.network.block_direct_path(list(s.fleet.stores), [host.name for host in s.fleet.hosts]))
    relays_hide_new_matches(s, lambda _: None)


@among(FLEET_SCENES)
def relays_hide_a_fifth(s):
    relays_hide(s, 0.2)


@among(FLEET_SCENES)
def relays_hide_an_eighth(s):
    relays_hide(s, 0.12)


@among(FLEET_SCENES)
def every_relay_of_some_stores_fails(s):
    relays = s.fleet.layout()[1]
    s.kill_or_pause(*{relay for store in s.stores_holding(0.2) for relay in relays[store]})
    s.hold(6, 8)


@among(FLEET_SCENES)
def the_whole_fleet_falls_silent(s):
    """Either the top relays still answer pings, or they do not."""
    top, _ = s.fleet.layout()
    s.cut(top, s.rng.choice([s.queriers, set(s.fleet.relays) - set(top)]), udp_only=True)
    s.hold(10, 13)
    s.heal()
    s.hold(3)


@among(FLEET_SCENES)
def a_store_goes_dark(s):
    store = s.rng.choice(list(s.fleet.stores))
    s.kill(*set(s.hosts_in([store])) & set(s.hosts))
    s.keep_asking(6, [f'store == "{store}"', "true"])


@among(FLEET_SCENES)
def agents_crash_and_return_on_any_disk(s):
    hosts = s.rng.sample(s.hosts, s.rng.choice([3, 15, 40]))
    s.kill(*hosts)
    for host in hosts:
        s.fleet.set_facts(host, ticket=s.rng.randrange(1000))
    s.hold(0, 4)
    disks = {host: s.rng.choice(["own", "empty", "old" if host.old_data.exists() else "own"]) for host in hosts}
    for host, disk in disks.items():
        host.start(disk)
    s.hold(3)
    dismiss_older_disks(s, {host.name for host, disk in disks.items() if disk != "own"})


def dismiss_older_disks(s: Stage, names: set[str]) -> None:
    """As docs/operations.md tells an admin to. Until then, each may be a copy whose original is unplugged."""
    listed = lambda: {it["host"] for it in s.fleet.get("/v1/clones", recorded=True).get("clones", [])}
    dismiss = lambda name: s.fleet.cli("host", "clones", "--dismiss", name, timeout=15).status == 0
    if wait_until(lambda: names <= listed(), 20, 0.5) and names:
        s.keep_asking(2, ['"nothing" in alerts'])
    in_parallel(lambda name: wait_until(lambda: dismiss(name), 20, 1), names & (wait_until(listed, 2) or set()), 8)


@among(FLEET_SCENES)
def agents_are_paused_while_their_facts_change(s):
    hosts = s.rng.sample(s.hosts, s.rng.choice([4, 20]))
    s.pause(*hosts)
    for host in hosts:
        s.fleet.set_facts(host, ticket=s.fleet.facts[host.name]["ticket"] + 1)
    s.hold(11)
    s.keep_asking(1, ["ticket % 2 == 0"])
    s.clients.spawn(s.keep_asking, 1, ["ticket % 2 == 1"])  # These are in flight as the agents wake.
    s.hold(0.03)


@among(FLEET_SCENES)
def store_lans_break(s):
    for store in s.stores_holding(0.4):
        hosts = s.hosts_in([store])
        s.cut(hosts, s.rng.choice([hosts, hosts[::2]]), udp_only=True, both_ways=False)
    s.hold(6, 8)


@among(FLEET_SCENES)
def datagrams_are_duplicated_and_replayed(s):
    """Each is sent again a moment later, and then a few seconds later."""
    network, began = s.fleet.network, time.time()
    for seconds in [0.05] * 30 + [2]:
        network.replay(network.overhear(seconds), seconds, s.rng.random())
    s.note("replay", began=began)


@among(FLEET_SCENES)
def an_indicator_is_published(s):
    fleet, name = s.fleet, f"skimmer-{next(s.clients.numbers)}"
    rule = fleet.dir / f"{name}.yar"
    rule.write_text(f'rule Skimmer {{ strings: $a = "{MARKER}" condition: $a }}')
    if fleet.cli("indicator", "publish", name, "--yara", rule).status == 0:
        where = f'indicators["{name}"]'
        s.keep_asking(8, [where, f'store == "{STORE_WITHOUT_SCANS}" && {where}', where], "indicator")
        rule.write_text('rule Other { strings: $a = "something else" condition: $a }')
        fleet.cli("indicator", "publish", name, "--yara", rule, purpose="indicator_again")
        s.hold(1)
        wait_until(lambda: fleet.cli("indicator", "withdraw", name).status == 0, 30)


@among(FLEET_SCENES)
def a_list_is_replaced_while_some_hosts_are_paused(s: Stage) -> None:
    """Its two versions give opposite verdicts on every host. The other entries make it take a while to arrive."""
    name = f"tickets_{next(s.clients.numbers)}"
    where, path = f"ticket in lists.{name}", f"/v1/lists/{name}"
    change = lambda method, body=None: s.fleet.call(s.rng.choice(s.queriers), method, path, body, "fay").status
    for parity in 0, 1:
        entries = [*map(str, range(parity, 1002, 2)), *(f"x{s.rng.getrandbits(60):x}" for _ in range(10_000))]
        s.pause(*s.rng.sample(s.hosts, 3 * parity))
        if not wait_until(lambda: change("PUT", {"kind": "text", "entries": entries}) in (200, 201), 60):
            return s.note("list_was_refused")
        s.keep_asking(2, [where], "list")
        s.heal()
        s.keep_asking(6, [where], "list")
    if wait_until(lambda: change("DELETE") in (200, 204), 30):
        s.keep_asking(1, [where], "withdrawn_list")


@among(FLEET_SCENES)
def a_disk_is_cloned(s, while_frozen=False, kills_the_leader=False):
    fleet, original = s.fleet, s.rng.choice(s.hosts)
    copy = fleet.add_host(fleet.store_of[original.name], s.rng)
    fleet.set_alert([original if while_frozen else copy], copy.name, True)
    shutil.copytree(original.home, copy.home)
    config = copy.home / "agent.toml"
    config.write_text(config.read_text().replace(str(original.home), str(copy.home)))
    fleet.point_at_facts(copy)
    is_exact = while_frozen or kills_the_leader or s.rng.random() < 0.6
    if is_exact:
        shutil.copy(original.machine_id, copy.machine_id)
    if while_frozen:
        s.pause(original)
    fleet.record.add("clone", node=copy.name, of=original.name, is_exact=is_exact)
    original.touched_at = time.time()
    copy.start()
    if while_frozen:
        s.hold(6)
        original.resume()
    if kills_the_leader:
        s.keep_asking(1, [f'"{copy.name}" in alerts'])
        s.kill(*set(map(s.fleet.leader, ROLES_OF_QUERIERS)))
    s.keep_asking(8, [f'"{copy.name}" in alerts'])
    if not is_exact:
        fleet.enrol_host(copy, purpose="name_taken")
    wait_until(lambda: fleet.get("/v1/clones", recorded=True).get("clones"), 20, 1)
    s.note("clone_ends", node=copy.name)
    if wait_until(
        lambda: fleet.enrol_host(copy, "--new-identity", "--store", fleet.store_of[copy.name]).status == 0, 30
    ):
        s.stop(copy, *[original] * while_frozen)
        fleet.hosts.append(copy)
    else:
        copy.kill()


@among(FLEET_SCENES)
def a_disk_is_cloned_while_the_original_is_frozen(s):
    a_disk_is_cloned(s, while_frozen=True)


@among(FLEET_SCENES)
def relays_join_and_leave(s):
    """Three enrol and never start, one starts, and one is removed."""
    fleet, (leaving,) = s.fleet, s.spare_relays(1)
    *idle, new = [fleet.add_relay() for _ in range(4)]
    if in_parallel(fleet.enrol_relay, [*idle, new])[-1].status == 0:
        new.start()
        fleet.relays.append(new)
    s.hold(3)
    if fleet.cli("relay", "remove", leaving.name).status == 0:
        fleet.relays.remove(leaving)
        s.hold(3)
        leaving.kill()
    s.hold(2)


@among(FLEET_SCENES)
def clocks_of_hosts_and_relays_jump(s):
    """Some of them then restart."""
    hosts, relays = s.rng.sample(s.hosts, 60), s.rng.sample(s.fleet.relays, len(s.fleet.relays) // 2)
    for node in hosts + relays:
        with s.fleet.lock:
            if node in hosts:
                s.fleet.set_facts(node, lease="held", lease_ends=int(time.time()) + 1000 * DAY)
            s.set_clocks(s.rng.choice(JUMPS), node)
    s.hold(4)
    restarted = hosts[:4] + [relay for relay in s.spare_relays(6) if relay in relays]
    s.stop(*restarted)
    in_parallel(Node.start, restarted)
    s.hold(5, 6)


@among(FLEET_SCENES)
def an_analyst_asks_costly_questions(s):
    """Most cost only the leader, which works out their scope, since no host has a ticket under 0."""
    for number in range(48):
        where = (
            f"ticket < {s.rng.choice([0, 0, 0, 50])} && ticket % {number + 2} == 0 && {s.rng.choice(questions.COSTLY)}"
        )
        s.clients.spawn(s.clients.ask, s.rng.choice(s.queriers), {"where": where}, "eve", None, "costly")
        s.hold(0.15)
    s.hold(1)


@among(FLEET_SCENES)
def groups_have_hostile_values(s):
    """Everything that shows such an answer must go on working."""
    for group_by, where in itertools.product(questions.HOSTILE_GROUPS, ["true", "ticket < 300"]):
        body, key = {"where": where, "group_by": group_by}, f"hostile-{next(s.clients.numbers)}"
        answer = s.clients.ask(s.rng.choice(s.queriers), body, "ann", key).json
        if answer.get("saved"):
            s.clients.ask(s.rng.choice(s.queriers), body, "ann", key)
            own = [
                f"/v1/queries/{answer['id']}{part}"
                for part in ("?explain=true", "/export?format=csv", "/export?format=jsonl")
            ]
            for path in (
                *own,
                "/v1/queries?limit=100",
                "/v1/queries?limit=100&explain=true",
                f"/v1/hosts/{s.hosts[0].name}",
            ):
                s.fleet.call(s.rng.choice(s.queriers), "GET", path, token="reader", purpose=f"shows {answer['id']}")
            for words in ("answer", "show", answer["id"]), ("host", "show", s.hosts[0].name):
                s.fleet.cli(*words, token="reader", purpose=f"shows {answer['id']}", timeout=15)
        s.hold(0.5)


# In the fleet and among the queriers together


@among(WHOLE_SCENES)
def sweeper_reaches_only_a_top_relay_that_cannot_reach_one_store(s):
    top, stores = s.fleet.layout()
    kept, *others = s.rng.sample(top, len(top))
    s.cut([kept], stores[s.stores_holding(0)[0]], udp_only=True)
    s.cut([s.leader(role="sweeper")], others, udp_only=True)
    s.hold(5, 8)


@among(WHOLE_SCENES)
def hosts_answer_late(s: Stage) -> None:
    """The last time, the leader fails while it listens for them."""
    for is_last in False, False, True:
        hosts = s.rng.sample(s.hosts, 3)
        s.pause(*hosts)
        s.keep_asking(s.rng.uniform(5, 8))
        if is_last:
            s.kill_or_pause(*s.leader_and_sweeper())
        in_parallel(Node.resume, hosts)
        s.hold(4)


@among(WHOLE_SCENES)
def night_and_morning(s):
    hosts = s.rng.sample(s.hosts, int(0.8 * len(s.hosts)))
    s.stop(*hosts)
    for host in hosts[::4]:
        s.fleet.set_facts(host, ticket=s.rng.randrange(1000))
    s.hold(6, 8)
    s.heal()
    s.hold(4)


@among(WHOLE_SCENES)
def old_datagrams_are_replayed_after_a_store_has_restarted(s):
    """The store's own are sent over and over, since this fleet's short keepalive soon undoes what one replay does."""
    network, hosts = s.fleet.network, set(s.hosts_in(s.stores_holding(0.03))) & set(s.hosts)
    packets, addresses = (
        network.overhear(KEEPALIVE_S + 1, most=200_000),
        {socket.inet_aton(network.addresses[host.name]) for host in hosts},
    )
    packets = s.rng.sample(packets, min(5000, len(packets))) + 10 * [
        packet for packet in packets if packet[12:16] in addresses
    ]
    s.stop(*hosts)
    s.heal()
    s.hold(4)
    began = time.time()
    s.clients.spawn(s.keep_asking, 4)
    network.replay(packets, 4, s.rng.random())
    s.hold(KEEPALIVE_S + 1)
    s.note("replay", began=began)


@among(WHOLE_SCENES)
def relays_hide_a_known_outbreak(s, cures_the_rest=False):
    """They hide four of its twelve hosts, too few to exceed the tolerance. Then the leader changes."""
    alert, hosts = f"outbreak-{next(s.clients.numbers)}", s.rng.sample(s.hosts, 12)
    s.fleet.set_alert(hosts, alert, True)
    wordings = [f'"{alert}" in alerts', f'alerts.exists(a, a == "{alert}")']
    if wait_until(lambda: len(s.clients.ask_anywhere(wordings[0]).get("hosts", [])) == len(hosts), 10, 1):
        s.hide(hosts[:4])
        if cures_the_rest:
            s.fleet.set_alert(hosts[4:], alert, False)
        s.keep_asking(3, wordings, "known_outbreak")
        s.kill(*s.leader_and_sweeper())
        s.keep_asking(4, wordings[::-1], "known_outbreak")
        s.hold(1)
    s.fleet.set_alert(hosts, alert, False)


@among(WHOLE_SCENES)
def relays_hide_a_known_outbreak_as_the_rest_is_cured(s):
    relays_hide_a_known_outbreak(s, cures_the_rest=True)


@among(WHOLE_SCENES)
def relays_hide_a_few_matches_and_the_leader_is_killed(s: Stage) -> None:
    relays_hide_new_matches(s, lambda where: (s.keep_asking(4, [where]), s.kill(*s.leader_and_sweeper())))


@among(OPERATOR_SCENES)
def relays_hide_a_few_matches_after_the_queriers_restart(s: Stage) -> None:
    relays_hide_new_matches(s, lambda _: queriers_restart_in_turn(s))


@among(WHOLE_SCENES)
def a_monitors_only_match_is_unplugged(s):
    host = s.rng.choice(s.hosts)
    s.fleet.set_alert([host], "stuck", True)
    if wait_until(lambda: s.fleet.get("/v1/monitors/stuck").get("firing_since"), 15):
        s.kill(host)
        s.hold(3)
        s.kill(*s.queriers)
        in_parallel(Node.start, s.queriers)
        s.hold(9)
    s.fleet.set_alert([host], "stuck", False)


@among(WHOLE_SCENES)
def the_leader_is_killed_just_after_a_disk_is_cloned(s):
    a_disk_is_cloned(s, kills_the_leader=True)


@among(WHOLE_SCENES)
def no_leader_for_over_half_a_minute(s):
    s.kill(*s.peers()[:3])
    s.hold(35)


@among(WHOLE_SCENES)
def keys_are_rotated(s):
    fleet, hosts = s.fleet, s.rng.sample(s.hosts, 12)
    s.stop(*hosts[:10])
    s.kill(*hosts[10:], *s.spare_relays(2))
    before = fleet.get("/v1/keys")
    if fleet.cli("keys", "rotate", "--no-wait").status == 0:
        began = time.time()
        s.hold(0.5, 3)
        s.kill(*(both := s.leader_and_sweeper()))
        s.hold(2)
        in_parallel(Node.start, both)
        has_ended = lambda keys: keys.get("state") == "settled" and keys["fleet_key"] != before["fleet_key"]
        s.note(
            "rotation",
            finished=bool(wait_until(lambda: has_ended(fleet.get("/v1/keys")), 240, 0.5)),
            began=began,
            keys=fleet.get("/v1/keys"),
        )


# What an operator does, or has to mend


@among(OPERATOR_SCENES)
def older_disks_start_after_a_rolling_restart_and_are_left_alone(s: Stage) -> None:
    """Nobody dismisses them until their agents have restarted, and so have all the queriers at once."""
    hosts = s.rng.sample([host for host in s.hosts if host.old_data.exists()], 3)
    s.kill(*hosts)
    queriers_restart_in_turn(s)
    in_parallel(lambda host: host.start("old"), hosts)
    for nodes in hosts, s.queriers:
        s.keep_asking(6, ['"nothing" in alerts'])
        s.kill(*nodes)
        in_parallel(Node.start, nodes)
    s.keep_asking(8, ['"nothing" in alerts'])
    dismiss_older_disks(s, {host.name for host in hosts})


@among(WHOLE_SCENES)
def infected_hosts_enrol(s: Stage) -> None:
    """Each is asked about at once. The last time, the leader is killed first."""
    alert = f"enrolled-{next(s.clients.numbers)}"
    for is_last in False, False, True:
        host = s.fleet.add_host(s.rng.choice(list(s.fleet.stores)), s.rng)
        s.fleet.set_alert([host], alert, True)
        s.fleet.enrolled(s.fleet.enrol_host(host))
        host.start()
        s.fleet.hosts.append(host)
        if is_last:
            s.kill(*set(map(s.fleet.leader, ROLES_OF_QUERIERS)))
        s.keep_asking(2, [f'"{alert}" in alerts', f'store == "{s.fleet.store_of[host.name]}" && "{alert}" in alerts'])


@among(OPERATOR_SCENES)
def agents_crash_after_the_leaders_clock_was_ahead(s):
    s.set_clocks(5 * HOUR, *s.leader_and_sweeper())
    s.keep_asking(4)
    s.put_clocks_right()
    s.kill(*s.rng.sample(s.hosts, 4))
    s.hold(2)


@among(OPERATOR_SCENES)
def the_leaders_clock_is_wrong_while_answers_expire(s):
    """Every answer is well under a day old, so none may go."""
    if s.fleet.ledger(s.peers()[0], "retention", "1d").status == 0:
        began = time.time()
        for offset_s in -2 * DAY, 400 * DAY:
            s.set_clocks(offset_s, s.leader())
            s.hold(5)
        s.put_clocks_right()
        s.hold(10)
        wait_until(lambda: s.fleet.ledger(s.peers()[0], "retention", "forever").status == 0, 30)
        s.note("retention", began=began)


@among(OPERATOR_SCENES)
def every_disk_fills_and_four_are_freed(s):
    """The leader's stays full. It may hold an entry that it never wrote."""
    others = s.peers(s.fleet.leader())
    s.fill(*s.queriers)
    s.hold(7, 8)
    s.relieve(*others)
    s.await_ready(*others)
    s.hold(4)


@among(OPERATOR_SCENES)
def three_disks_fill_and_the_other_two_are_lost(s):
    """So an answer that was called saved, and that the three had not written, is gone."""
    leader = s.leader()
    *full, other = s.peers(leader)
    s.fill(*full)
    s.keep_asking(4, at=[leader, other])
    s.kill(leader, other)
    s.relieve(*full)
    leader.start("empty")
    other.start("old")


@among(OPERATOR_SCENES)
def the_followers_disk_fills(s):
    """`follow` may end then. Started again, after its file was rotated, it must neither lose a line nor repeat one."""
    processes = s.clients.take_followers()
    fill(s.clients.followers_disk)
    s.hold(4)
    end(processes)
    for stream in STREAMS:
        s.clients.rotate(stream)
    free(s.clients.followers_disk)
    s.clients.start_followers()


def end(processes):
    for process in processes:
        process.kill()
        process.wait()


@among(OPERATOR_SCENES)
def the_leader_is_replaced_and_its_old_machine_runs_on(s):
    """The new machine will have the same address. Until it comes, the old one and two others are cut off together."""
    fleet, old = s.fleet, s.leader()
    peers = s.peers(old)
    s.trouble(old, "replaced")
    if (
        fleet.ledger(
            peers[0], "replace", old.name, f"{fleet.network.addresses[old.name]}:7541", purpose="must_work"
        ).status
        == 0
    ):
        s.hold(4)
        s.cut([old, *peers[:2]], peers[2:])
        s.keep_asking(4, at=[old, *peers[:2]])
        s.mend()
        s.kill(old)
        s.relieve(old)
        old.start("empty")
        s.await_ready(old)
        old.renew_old_disk()


@among(OPERATOR_SCENES)
def every_disk_is_lost_and_a_backup_is_restored(s):
    """As docs/operations.md says. Since the backup one host has enrolled, and a host and a token were revoked, which
    nobody repeats. Later a lost disk turns up."""
    fleet, clients, backup = s.fleet, s.clients, s.fleet.dir / f"backup-{next(s.clients.numbers)}"
    leaver, newcomer = (fleet.add_host(s.rng.choice(list(fleet.stores)), s.rng) for _ in range(2))
    fleet.enrolled(fleet.enrol_host(leaver))
    leaver.start()
    with clients.without_admins():
        # The restore would hide what earlier faults cost any one querier. One thread leaves the load undisturbed.
        clients.read_back("before_restore", 1)
        end(clients.take_followers())  # Or they would rightly stop, at a line that is lost.
        try:
            backup_at = time.time()
            if fleet.ledger(s.peers()[0], "backup", backup, purpose="must_work").status:
                return
            fleet.enrolled(fleet.enrol_host(newcomer))
            newcomer.start()
            fleet.hosts.append(newcomer)
            fleet.cli("host", "revoke", leaver.name)
            if clients.live_tokens:
                clients.revoke_a_token(s.rng)
            for _ in range(3):  # So that the lost disks are from a later term than the restored ones.
                s.kill(s.leader())
                s.hold(1)
                s.heal()
                s.await_ready(*s.queriers)
            cursor = restore(s, backup, backup_at)
        finally:
            clients.start_followers()
    late, *rest = s.peers()
    for querier in rest:
        querier.renew_old_disk()
    s.kill(late)
    late.start("undone")
    s.keep_asking(6, at=[late, *rest[:1]])
    s.kill(late, leaver)
    late.start("empty")
    s.await_ready(late)
    late.renew_old_disk()
    fleet.call(late, "GET", f"/v1/streams/answers?after={cursor}", token="reader", purpose="lost_cursor")


def restore(s, backup, backup_at):
    """Returns the cursor of a line that is lost by it."""
    fleet, cursor = s.fleet, None
    after = lambda: f"&after={cursor}" if cursor else ""
    while lines := fleet.call(
        s.queriers[0], "GET", f"/v1/streams/answers?limit=1000{after()}", token="reader", recorded=False
    ).raw.splitlines():
        cursor = json.loads(lines[-1])["cursor"]
        if len(lines) < 1000:
            break
    fleet.get("/v1/fleet", recorded=True)  # For the evidence that will be lost.
    lost_at = time.time()
    s.kill(*s.queriers)
    for querier in s.queriers:
        querier.keep_old_disk()
        empty(querier.data)
    first, *others = s.peers()
    fleet.ledger(first, "restore", backup, purpose="must_work")
    fleet.record.add("restore", t=lost_at, t1=time.time(), backup_at=backup_at)
    first.start("restored")
    for querier in others:
        querier.start("empty")
    s.await_ready(*s.queriers, seconds=RECOVER_WITHIN_S)
    return cursor


def two_hosts_die_and_one_is_hidden_for_long(s):
    """Goes on behind the other scenes, for over two check-in periods."""
    s.kill(*s.hosts[:2])
    s.hide(s.hosts[2:])
    s.clients.stopping.wait(100)


def a_host_expires_and_comes_back_infected(s: Stage) -> None:
    """Goes on behind the other scenes too. A host can expire after three check-in periods."""
    (host,), alert, stopping = s.hosts, f"dormant-{next(s.clients.numbers)}", s.clients.stopping

    def ask_for(seconds: int) -> None:
        for _ in range(seconds):
            s.clients.spawn(s.clients.ask, s.rng.choice(s.queriers), {"where": f'"{alert}" in alerts'}, "bob")
            if stopping.wait(1):
                break

    s.kill(host)
    s.fleet.set_alert([host], alert, True)
    stopping.wait(3 * CHECK_IN_S)
    expire = lambda: s.fleet.cli("host", "expire", "--unseen-for", f"{3 * CHECK_IN_S}s", timeout=15).raw.decode()
    wait_until(lambda: stopping.is_set() or host.name in expire(), 240, 3)
    ask_for(45)
    s.heal()
    ask_for(25)
    s.fleet.set_alert([host], alert, False)


# By the act before which each begins, with the number of hosts that it keeps to itself.
LONG_SCENES = {12: (two_hosts_die_and_one_is_hidden_for_long, 3), 24: (a_host_expires_and_comes_back_infected, 1)}


class Director:
    def __init__(self, fleet, clients, only, seed, part):
        """The fleets of one seed each play a part of every deck."""
        self.fleet, self.clients, self.only, self.rng = fleet, clients, only, random.Random(f"{fleet.seed} scenes")
        dealer = random.Random(f"{seed} parts")
        self.opening, *self.decks = (
            dealer.sample(scenes, len(scenes))[part]
            for scenes in (OPENING_SCENES, QUERIER_SCENES, FLEET_SCENES, WHOLE_SCENES, OPERATOR_SCENES)
        )
        dealt = [scene.__name__ for scene in itertools.chain(self.opening, *self.decks)]
        self.own_scenes = re.split("[,+]", only) if only else dealt
        self.reserved = set()  # Hosts that are in a long scene.

    def acts(self):
        """Each deck is dealt to its end before it is shuffled again."""

        def deck(scenes):
            while True:
                yield from self.rng.sample(scenes, len(scenes))

        if self.only:
            yield from itertools.cycle([[SCENES[name] for name in act.split("+")] for act in self.only.split(",")])
        yield from ([scene] for scene in self.opening)
        querier, fleet, whole, operator = map(deck, self.decks)
        while True:
            for decks in [querier], [fleet], [querier, fleet], [whole], [querier], [operator]:
                yield [next(it) for it in decks]

    def play(self, scene, stage, delay=0):
        time.sleep(delay)
        self.fleet.record.add("scene", name=scene.__name__)
        try:
            scene(stage)
        except Exception:
            self.fleet.record.add("note", about="recorder_failed", trace=traceback.format_exc())
        stage.heal()

    def stage(self):
        return Stage(self.fleet, self.clients, random.Random(self.rng.random()), self.reserved)

    def begin_long_scene(self, scene, hosts):
        stage = self.stage()
        stage.hosts = self.rng.sample(stage.hosts, hosts)
        self.reserved.update(stage.hosts)

        def play():
            self.play(scene, stage)
            self.reserved.difference_update(stage.hosts)

        self.clients.spawn(play)

    def start_clients(self):
        """The first answers are dated long ago. Answers expire from the first one on, so that is where a wrong date
        does harm."""
        stage = Stage(self.fleet, self.clients, self.rng)
        stage.hold(2)  # The queriers were just paused, so the lead may be moving.
        stage.set_clocks(-2 * DAY, *set(map(self.fleet.leader, ROLES_OF_QUERIERS)))
        stage.hold(CLOCK_IS_READ_S)
        self.clients.start()
        self.settle()
        stage.heal()

    def run(self, seconds, say):
        """For so many seconds, or else until every scene has been played."""
        began, unplayed = time.time(), set(self.own_scenes)
        for number, act in enumerate(self.acts(), -len(self.opening)):
            if time.time() - began > seconds if seconds else not unplayed:
                break
            unplayed -= {scene.__name__ for scene in act}
            if number in LONG_SCENES and not self.only:
                self.begin_long_scene(*LONG_SCENES[number])
            say(f"{time.time() - began:4.0f} s  " + ", while ".join(scene.__name__.replace("_", " ") for scene in act))
            threads = [
                threading.Thread(target=self.play, args=(scene, self.stage(), self.rng.uniform(0, 2) * (len(act) - 1)))
                for scene in act
            ]
            for step in threading.Thread.start, threading.Thread.join:
                list(map(step, threads))
            self.settle()
            time.sleep(3)

    def settle(self):
        """Waits for five ready queriers, and then for a saved answer that has heard every host."""
        fleet, began = self.fleet, time.time()
        expected = [node for node in fleet.queriers + fleet.relays + fleet.hosts if node not in self.reserved]
        for node in expected:
            node.start()  # Only one that has died by itself is not running. The checker reports that.
        is_ready, ready_at = wait_until(fleet.all_ready, RECOVER_WITHIN_S), time.time()
        missing = set()

        def hears_all():
            answer = self.clients.ask_anywhere("true", "settling")
            missing.clear()
            missing.update({node.name for node in expected if node.role == "agent"} - set(answer.get("hosts", [])))
            return not missing

        wait_until(hears_all, RECOVER_WITHIN_S, 0.5)
        fleet.record.add(
            "settled", t=began, t1=time.time(), all_ready=is_ready, ready_at=ready_at, missing=sorted(missing)
        )
