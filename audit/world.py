"""What was true during a run, worked out from its history: who was running, who could reach whom, and what each
host's facts were.

A fault takes a moment to begin and to end. So each has a span in which it was *surely* in force, and a longer one in
which it *possibly* was.
A promise that needs a healthy fleet is tested only where no fault was possible. One that needs a fault is tested
only where the fault was sure.
"""

import bisect
import functools
import json
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from math import inf

from .connections import Connections

# A fault may cost time. These are the seconds after its end in which it still excuses a refusal, or a host that is not
# heard.
QUERIER_REJOINS_S = 3
RELAY_REJOINS_S = 2
HOST_IS_HEARD_S = 3
LINKS_ARE_RENEWED_S = 12  # Two of the agents' hellos, at this fleet's keepalive.
CRASHED_AGENT_ANSWERS_S = 15  # It waits for a sweep, or for 10 s without word from the queriers.
NOTICE_IS_SAVED_S = 1
CLONE_IS_FORGOTTEN_S = 120
AGENTS_LEARN_RELAYS_S = 60
EXTRA_PATH_LINGERS_S = 15  # Its end waits up to 10 s for a version of the registry, and a sweep then runs for 5 s.
SIGNAL_S = 0.05
TUNNEL_LINGERS_S = 30  # After UDP is back, until a querier has answered the host's next knock.

WRONG_DATES_S = 8  # After a clock is put right: it is read within 2 s, and a question then runs for up to 5 s.
TROUBLES = "full", "emptied", "replaced"


@dataclass
class Fault:
    how: str  # KILL, TERM, STOP, died, unborn, cut, hostile, or one of TROUBLES
    possibly_from: float
    surely_from: float
    ended: float = inf
    possibly_until: float = inf
    disk: str = "own"  # The one on which the node came back.
    cut: dict = None

    def is_possible(self, a, b):
        return self.possibly_from <= b and a <= self.possibly_until

    def is_sure(self, a, b):
        return self.surely_from <= a and b <= self.ended

    @property
    def victims(self):
        """The smaller side of a cut, or both if they are about as large."""
        small, large = sorted([self.cut["senders"], self.cut["receivers"]], key=len)
        return small | large if len(large) <= 6 else small

    def separates(self, one, other):
        """Either way, since a request is of no use without its reply."""
        senders, receivers = self.cut["senders"], self.cut["receivers"]
        return one != other and (one in senders and other in receivers or other in senders and one in receivers)

    def stops_https(self, host: str) -> bool:
        return host in self.cut["no_https"] or not (self.cut["udp_only"] or self.cut["direct_only"])


class World:
    def __init__(self, events, texts):
        self.texts, self.events = texts, defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.run, self.began, self.ended = self.events["run"][0], events[0]["t"], events[-1]["t"]
        self.nodes = {event["node"]: event for event in self.events["node"]}
        self.queriers = [name for name, node in self.nodes.items() if node["role"] == "querier"]
        self.statuses = {
            querier: [it for it in self.events["status"] if it["querier"] == querier] for querier in self.queriers
        }
        self.starts, self.hosts_of = defaultdict(list), defaultdict(list)
        for name, node in self.nodes.items():
            self.hosts_of[node.get("store")].append(name)
        for event in self.events["start"]:
            self.starts[event["node"]].append(event)
        self.json, self.during = functools.cache(self._json), functools.cache(lambda a, b: Period(self, a, b))
        self._read_faults(events)
        self._read_troubles()
        self._read_hostile_relays()
        self._read_clocks()
        self._read_cuts()
        self._read_facts()
        self._read_registries()
        self._read_clones()
        self._read_older_disks()
        self.revoking = {
            run["words"][2]: run["t"] for run in reversed(self.events["cli"]) if run["words"][:2] == ["host", "revoke"]
        }

    @functools.cached_property
    def connections(self) -> Connections:
        return Connections(self.events["connections"], lambda it, a, b: it in self.during(a, b).down)

    @functools.cached_property
    def lists(self) -> dict[tuple[str, int], tuple[float, set[str]]]:
        """By name and version: when it was first confirmed, and its entries."""
        return {
            (call["path"].split("/")[3], self.json(call["reply"])["version"]): (call["t1"], {*call["body"]["entries"]})
            for call in reversed(self.events["http"])
            if call["method"] == "PUT" and call["path"].startswith("/v1/lists/") and call["status"] in (200, 201)
        }

    def _json(self, digest):
        try:
            return json.loads(self.texts[digest])
        except ValueError:
            return {}

    def notes(self, about):
        return [note for note in self.events["note"] if note["about"] == about]

    def _read_faults(self, events):
        self.faults = {name: [Fault("unborn", -inf, -inf)] for name in self.nodes}
        for event in (event for event in events if event["kind"] in ("start", "signal", "exit")):
            name, t, faults = event["node"], event["t"], self.faults[event["node"]]
            what, last = event.get("signal", event["kind"]), faults[-1]
            is_open = last.ended == inf
            if what == "STOP" and not is_open:
                faults.append(Fault("STOP", t, t + SIGNAL_S))
            elif what in ("KILL", "TERM") and not (is_open and last.how != "STOP"):
                if is_open:
                    last.ended = last.possibly_until = t
                faults.append(Fault(what, t, t + SIGNAL_S if what == "KILL" else inf))
            elif what == "exit" and event["told"]:
                last.surely_from = min(last.surely_from, t)
            elif what == "exit":
                if is_open:
                    last.ended = last.possibly_until = t
                faults.append(Fault("died", t - 1, t))
            elif what == "start" or what == "CONT" and is_open and last.how == "STOP":
                last.ended, last.disk = t, event.get("disk", "own")
                last.possibly_until = self._is_back_at(name, last)

    def _is_back_at(self, name, fault):
        role, was_brief = self.nodes[name]["role"], fault.ended - fault.possibly_from < 0.5
        if role == "querier" and fault.how != "STOP":
            return self.first_status(name, fault.ended, lambda status: status["readyz"] == 200)
        if role == "querier":
            return fault.ended + QUERIER_REJOINS_S
        if role == "relay":
            return fault.ended + (
                RELAY_REJOINS_S if fault.disk == "own" and fault.how != "unborn" else LINKS_ARE_RENEWED_S
            )
        return fault.ended + (
            CRASHED_AGENT_ANSWERS_S
            if fault.how in ("KILL", "died")
            else 0.5
            if was_brief and fault.how == "STOP"
            else HOST_IS_HEARD_S
        )

    def first_status(self, querier, after, is_wanted):
        return next(
            (status["t1"] for status in self.statuses[querier] if status["t1"] > after and is_wanted(status)), inf
        )

    def is_ready_at(self, querier, t):
        return next((it["readyz"] == 200 for it in reversed(self.statuses[querier]) if it["t1"] <= t), False)

    def _read_troubles(self):
        """A querier whose process runs on. Only one that was replaced is surely out, since a full disk may have a
        little room."""
        self.troubles = []
        for event in self.events["trouble"]:
            name, t = event["node"], event["t"]
            ended = next((it["t"] for it in self.events["relief"] if it["node"] == name and it["t"] > t), inf)
            replaced = (
                run["t1"]
                for run in self.events["cli"]
                if run["words"][:3] == ["ledger", "replace", name] and run["code"] == 0 and t < run["t"] < ended
            )
            back = ended + QUERIER_REJOINS_S
            if not self.is_ready_at(name, back):
                back = self.first_status(name, back, lambda status: status["readyz"] == 200)
            self.troubles.append((name, Fault(event["how"], t, next(replaced, inf), ended, back)))
            self.faults[name].append(self.troubles[-1][1])

    def _read_hostile_relays(self) -> None:
        """No path through one is sure, and nor is it sure to hide anything."""
        for start in (it for it in self.events["start"] if it.get("hostile")):
            name, t = start["node"], start["t"]
            ended = next((it["t"] for it in self.events["exit"] if it["node"] == name and it["t"] > t), inf)
            self.faults[name].append(Fault("hostile", t, inf, ended, ended))

    def _read_clocks(self):
        """Each time that a clock was wrong: the node, by how much, and from when until when. That excuses nothing."""
        self.wrong_clocks = []
        for at, event in enumerate(self.events["clock"]):
            until = next((it["t"] for it in self.events["clock"][at + 1 :] if it["node"] == event["node"]), inf)
            self.wrong_clocks += [(event["node"], event["offset_s"], event["t"], until)] * bool(event["offset_s"])

    def when(self, rfc3339):
        """The true time of a querier's date. It may be off by just as much as a querier's clock then was."""
        t = datetime.fromisoformat(rfc3339).timestamp()
        undone = (
            t - offset
            for node, offset, since, until in self.wrong_clocks
            if node in self.queriers and since <= t - offset <= until + WRONG_DATES_S
        )
        return next(undone, t)

    def restore_that_undoes(self, t):
        """The restore of a backup that began before this time, if the disks were lost after it."""
        return next((it for it in self.events["restore"] if it["backup_at"] < t < it["t1"]), None)

    def registry_at(self, t):
        """The newest registry of the history that held at this time."""
        restore = self.restore_that_undoes(t)
        return [it for seen_at, it in self.registries if seen_at < restore["t1"]][-1] if restore else self.registry

    def _read_cuts(self):
        """A firewall blocks only the path with no relay. It is kept apart, since it excuses nothing that relays owe."""
        mends, self.cuts, self.firewalls = {event["number"]: event for event in self.events["mend"]}, [], []
        for cut in self.events["cut"]:
            mend = mends.get(cut["number"], {"t": inf, "t1": inf})
            # An end may name nodes, stores, or everything.
            ends = cut | {
                end: {name for name, node in self.nodes.items() if {name, node.get("store"), "*"} & set(cut[end])}
                for end in ("senders", "receivers")
            }
            (self.firewalls if cut.get("direct_only") else self.cuts).append(
                Fault(
                    "cut",
                    cut["t"],
                    cut["t1"],
                    mend["t"],
                    mend["t1"] + max(QUERIER_REJOINS_S, HOST_IS_HEARD_S),
                    cut=ends,
                )
            )

    def _read_facts(self):
        """Each host's facts, as a list of (possibly from, possibly until, facts)."""
        changes, self.facts = defaultdict(list), {}
        for event in self.events["facts"]:
            changes[event["host"]].append(event)
        for host, events in changes.items():
            labels, self.facts[host] = (
                dict(host=host, store=self.nodes[host]["store"], region=self.nodes[host]["region"]),
                [],
            )
            for event, until in zip(events, [event["t1"] for event in events[1:]] + [inf]):
                facts, lease_ends = {**event["facts"], **labels}, event["facts"].get("lease_ends", inf)
                if event["t"] <= lease_ends:
                    self.facts[host].append((event["t"], min(until, lease_ends), facts))
                if lease_ends <= until and "lease" in facts:
                    self.facts[host].append(
                        (
                            max(event["t"], lease_ends),
                            until,
                            {name: value for name, value in facts.items() if name != "lease"},
                        )
                    )

    def facts_of(self, host, a, b):
        """All that the host's facts were at any time in this period, or those of a clone that had its key."""
        own = [facts for since, until, facts in self.facts[host] if since <= b and a <= until]
        clones = (clone["node"] for clone in self.clones.get(host, []) if clone["t"] <= b and a <= clone["until"])
        return own + [{**facts, "host": host} for clone in clones for facts in self.facts_of(clone, a, b)]

    def _read_clones(self):
        self.clones = defaultdict(list)
        for clone in self.events["clone"]:
            ends = [note["t"] for note in self.notes("clone_ends") if note["node"] == clone["node"]]
            self.clones[clone["of"]].append(
                {
                    **clone,
                    "surely_until": min(ends, default=clone["t"]),
                    "until": self.faults[clone["node"]][1].surely_from if ends else inf,
                }
            )

    def _read_older_disks(self) -> None:
        """For each host, when it started on an old or empty disk, and when an admin began and ended dismissing that."""
        self.older_disks = defaultdict(list)
        for start in self.events["start"]:
            if self.nodes[start["node"]]["role"] == "agent" and start["disk"] != "own":
                words = ["host", "clones", "--dismiss", start["node"]]
                runs = [it for it in self.events["cli"] if it["words"] == words and it["t"] > start["t"]]
                done = next((it["t1"] for it in runs if it["code"] == 0), inf)
                self.older_disks[start["node"]].append((start["t"], runs[0]["t"] if runs else inf, done))

    def _read_registries(self):
        """Every version of the registry that we saw, by when we first saw it. The newest can check all evidence."""
        seen = {}
        for call in self.events["http"]:
            if call["path"] == "/v1/fleet" and call["status"] == 200:
                registry = self.json(call["reply"])["registry"]
                if registry["version"] > max(seen, default=0):
                    seen[registry["version"]] = call["t1"], registry
        self.registries = list(seen.values())
        self.registry = self.registries[-1][1]

    @functools.cache
    def _paths_in(self, at):
        registry = self.registries[at][1]
        relays = registry["relays"]
        return {
            store["name"]: {
                (relays[top]["name"], relays[low]["name"]) for low in store["relays"] for top in relays[low]["parents"]
            }
            for store in registry["stores"]
        }

    def paths(self, a, b):
        """For each layout that may have been in force, each store's pairs of a top relay and a last one."""
        times = [seen_at for seen_at, _ in self.registries]
        first, last = max(bisect.bisect(times, a - AGENTS_LEARN_RELAYS_S) - 1, 0), bisect.bisect(times, b + 15)
        return [self._paths_in(at) for at in range(first, max(last, first + 1))]

    @functools.cached_property
    def extra_paths(self) -> list[tuple[str, str | None, float, float]]:
        """By the audit log: a store and a relay, or a relay and None for the queriers, and from when until when."""
        lines = {
            line: None
            for call in self.events["http"]
            if call["purpose"] == "final" and call["path"].startswith("/v1/streams/audit") and call["status"] == 200
            for line in self.texts[call["reply"]].split("\n")
            if re.search(r'"path\.(add|end)"', line)
        }
        entries = [json.loads(line)["audit"] for line in lines]
        changes = [
            (it["action"], re.match(r"\w+ (\S+) to (?:the queriers|(\w+))", it["subject"]).groups(), self.when(it["at"]))
            for it in entries
        ]
        return [
            (*ends, t, next((later[2] for later in changes[at:] if later[:2] == ("path.end", ends)), inf))
            for at, (action, ends, t) in enumerate(changes)
            if action == "path.add"
        ]

    def scenes_at(self, t):
        """For examples: the scenes of the act that began last."""
        settled = max((it["t1"] for it in self.events["settled"] if it["t1"] < t), default=0)
        scenes = [it for it in self.events["scene"] if settled < it["t"] <= t + 1]
        if not scenes and (earlier := [it for it in self.events["scene"] if it["t"] <= t]):
            return f"{t - settled:.1f} s after recovering from {earlier[-1]['name']}"
        return ", ".join(f"{t - it['t']:.1f} s into {it['name']}" for it in scenes) or "before any scene"

    def was_replaying(self, t):
        return any(note["began"] <= t <= note["t"] for note in self.notes("replay"))

    def was_starved(self, a, b):
        return any(stall["t"] <= b and a <= stall["t1"] for stall in self.events["stall"])


class Period:
    """What held from time `a` to time `b`."""

    def __init__(self, world, a, b):
        self.world, self.a, self.b = world, a, b
        self.possible = {
            name: found
            for name, faults in world.faults.items()
            if (found := [it for it in faults if it.is_possible(a, b)])
        }
        self.down = {name: fault for name, faults in self.possible.items() for fault in faults if fault.is_sure(a, b)}
        self.possible_cuts = [cut for cut in world.cuts if cut.is_possible(a, b)]
        self.sure_cuts = [cut for cut in self.possible_cuts if cut.is_sure(a, b)]
        self.reaches, self.hides = functools.cache(self._reaches), functools.cache(self._hides)

    def may_be_cut(self, one, other):
        return any(cut.separates(one, other) for cut in self.possible_cuts)

    def is_cut(self, one, other):
        return any(cut.separates(one, other) for cut in self.sure_cuts)

    # Queriers

    def is_running(self, querier):
        """Not ended or paused at any time, though perhaps not yet ready."""
        return all(
            fault.ended + SIGNAL_S < self.a for fault in self.possible.get(querier, []) if fault.how not in TROUBLES
        )

    @functools.cache
    def majority_of(self, querier):
        """The ready queriers that this one surely reached, itself included, if they are three or more and it was not
        the odd one out."""
        ready = [it for it in self.world.queriers if it not in self.possible]
        near = [it for it in ready if not self.may_be_cut(querier, it)]
        is_clean = all(self.may_be_cut(far, it) for far in set(ready) - set(near) for it in near)
        return near if querier in near and len(near) >= 3 and is_clean else []

    def has_majority(self):
        return any(map(self.majority_of, self.world.queriers))

    def may_reach(self, querier):
        """The queriers that it may have reached at some time, even through others, itself included."""
        found = {querier}
        for _ in self.world.queriers:
            found |= {
                other
                for other in self.world.queriers
                for it in found
                if other not in self.down and not self.is_cut(it, other)
            }
        return found

    @functools.cached_property
    def queriers_were_calm(self):
        """None had a fault. A cut is a querier's fault if it is on the smaller side."""
        harmed = set(self.possible).union(*(cut.victims for cut in self.possible_cuts))
        return not harmed & set(self.world.queriers)

    @property
    def was_undisturbed(self):
        """The queriers were calm, and the registry did not change. A version can be seen before its leader has put
        it in force, or well after."""
        changes = (seen_at for seen_at, _ in self.world.registries[1:])
        return self.queriers_were_calm and not any(self.a - 5 <= it <= self.b + 15 for it in changes)

    # Hosts

    @functools.cached_property
    def _layouts(self):
        return self.world.paths(self.a, self.b)

    def _reaches(self, querier, store):
        """The last relays of the store to which one path was surely whole throughout, from a querier of this one's
        majority."""
        paths = set.intersection(*(layout.get(store, set()) for layout in self._layouts))
        return {
            low
            for top, low in paths
            if top not in self.possible
            and low not in self.possible
            and not self.may_be_cut(top, low)
            and any(not self.may_be_cut(it, top) for it in self.majority_of(querier))
        }

    def _hides(self, store):
        """The last relays of the store to which some path may have been whole at some time."""
        paths = set.union(*(layout.get(store, set()) for layout in self._layouts))
        for start, end, since, until in self.world.extra_paths:  # On one of these, a relay is both top and last.
            if since <= self.b and self.a <= until + EXTRA_PATH_LINGERS_S:
                paths |= {(low, low) for _, low in paths if low == start} | ({(end, end)} if start == store else set())
        return {
            low
            for top, low in paths
            if top not in self.down
            and low not in self.down
            and not self.is_cut(top, low)
            and not all(self.is_cut(it, top) for it in self.world.queriers)
        }

    def has_path(self, querier, host):
        return any(not self.may_be_cut(low, host) for low in self.reaches(querier, self.world.nodes[host]["store"]))

    def reaches_every_store(self, querier):
        return all(
            any(self.has_path(querier, host) for host in hosts) for store, hosts in self.world.hosts_of.items() if store
        )

    def _with_neighbours(self, host: str) -> Iterator[str]:
        """The host, and those on its LAN that may have collected its receipt."""
        yield host
        for it in self.world.hosts_of[self.world.nodes[host]["store"]]:
            if it != host and it not in self.down and not self.is_cut(it, host):
                yield it

    def had_no_relay(self, host: str) -> bool:
        lows = self.hides(self.world.nodes[host]["store"])
        return all(self.is_cut(low, it) for it in self._with_neighbours(host) for low in lows)

    def is_behind_firewall(self, host: str) -> bool:
        return any(host in it.cut["senders"] and it.is_sure(self.a, self.b) for it in self.world.firewalls)

    def _could_use_a_tunnel(self, host: str, querier: str) -> bool:
        """A connection excuses no host whose UDP reached that querier, and none whose HTTPS did not."""
        cuts = [it for it in self.world.cuts + self.world.firewalls if it.separates(host, querier)]
        return (
            any(it.is_possible(self.a - TUNNEL_LINGERS_S, self.b) for it in cuts)
            and not any(it.stops_https(host) and it.is_sure(self.a, self.b) for it in cuts)
            and self.down.keys().isdisjoint([host, querier])
        )

    @functools.cached_property
    def tunnelled(self) -> set[str]:
        """The hosts that every sweep may have asked over HTTPS, and that therefore need no relay."""
        seen = self.world.connections.with_two_to_several(self.a, self.b)
        return {host for host in seen if any(self._could_use_a_tunnel(host, it) for it in self.world.queriers)}

    def spoke_over_https(self, queriers: list[str]) -> set[str]:
        """The hosts from which bytes reached one of these by a spare tunnel, and those on their LANs that had no
        relay, whose receipts they may have collected."""
        pairs = self.world.connections.carrying(self.a, self.b)
        hosts = {host for host, querier in pairs if querier in queriers and self._could_use_a_tunnel(host, querier)}
        hosts -= self.tunnelled
        return hosts | {it for host in hosts for it in self._with_neighbours(host) if self.had_no_relay(it)}

    def had_no_direct_path(self, host: str) -> bool:
        return self.tunnelled.isdisjoint(self._with_neighbours(host)) and (
            self.is_behind_firewall(host)
            or all(
                querier in self.down or self.is_cut(querier, it)
                for it in self._with_neighbours(host)
                for querier in self.world.queriers
            )
        )

    def has_direct_path(self, host: str) -> bool:
        """From every querier, so from whichever swept."""
        return not any(self.may_be_cut(querier, host) for querier in self.world.queriers) and not any(
            host in it.cut["senders"] and it.is_possible(self.a, self.b) for it in self.world.firewalls
        )

    def may_have_clone(self, host):
        return any(
            clone["t"] <= self.b and self.a <= clone["until"] + CLONE_IS_FORGOTTEN_S
            for clone in self.world.clones.get(host, [])
        )

    def may_have_older_disk(self, host: str) -> bool:
        spans = self.world.older_disks.get(host, [])
        return any(since <= self.b and self.a <= dismissed + HOST_IS_HEARD_S for since, _, dismissed in spans)

    def should_be_heard(self, querier, host):
        return (
            host not in self.possible
            and self.has_path(querier, host)
            and not self.may_have_clone(host)
            and not self.may_have_older_disk(host)
            and self.b < self.world.revoking.get(host, inf)
        )

    def gave_notice(self, host):
        """It was stopped cleanly a while before, when it could reach a majority, and was still off."""
        fault = self.down.get(host)
        return bool(
            fault
            and fault.how == "TERM"
            and fault.surely_from + NOTICE_IS_SAVED_S < self.a
            and self.world.during(fault.possibly_from, fault.surely_from).queriers_were_calm
        )

    def was_hidden(self, host):
        """It was running, and no path led to it through relays. One that is on a tunnel needs none."""
        return host not in self.possible and self.had_no_relay(host) and host not in self.tunnelled

    def was_silent(self, host):
        """It cannot have been heard, unless by a spare tunnel."""
        return host in self.down or self.had_no_relay(host) and self.had_no_direct_path(host)
