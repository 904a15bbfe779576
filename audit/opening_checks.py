"""The rows of PROMISES.md about takeover, sites, healing, groups, hunts and many monitors. See check.py."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf
from typing import Any

from . import evidence as protocol
from . import questions
from .answers import Answer, lines_of
from .check import DEADLINE_S, KEPT, Audit, Trials, promise, some
from .opening_scenes import (
    BATCH_FIRES_WITHIN_S,
    HEALS_WITHIN_S,
    HUNT_STATES,
    HUNTED_WITHIN_S,
    PATHS_END_WITHIN_S,
)

Json = dict[str, Any]

LEAD_SETTLES_S = 5
SWEEPER_SETTLES_S = 20  # One that was handed the role keeps it for up to 15 s, and may then pass it on.


def trial(is_kept: object, t: float, what: str) -> tuple[float, str] | None:
    return KEPT if is_kept else (t, what)


# Takeover and sites


def due_around(a: Audit, number: str, about: str) -> Trials:
    """The questions that were open at each such loss, or came within 5 s of it."""
    slowest: dict[str, float] = defaultdict(float)
    for note in a.world.notes(about):
        for ask, _, miss in a.due:
            if note["t"] < ask.t1 and ask.t < note["t"] + DEADLINE_S:
                slowest[note["how"]] = max(slowest[note["how"]], ask.t1 - ask.t)
                yield trial(not miss, ask.t, f"it was {note['how']}, and a question at {ask.querier} was {miss}")
    a.remarks[number] += [f"{how}: at most {seconds:.1f} s" for how, seconds in slowest.items()]


@promise("A30", "the loss of the sweeper costs no open question its answer")
def sweeps_outlive_their_sweeper(a: Audit) -> Trials:
    return due_around(a, "A30", "sweeper_is_lost")


@promise("A31", "the loss of a site costs the others no answer")
def sites_can_be_lost(a: Audit) -> Trials:
    return due_around(a, "A31", "site_is_lost")


def had_no_cause_to_move(a: Audit, role: str, t: int) -> bool:
    if role == "leader":
        return bool(a.during(t - LEAD_SETTLES_S, t + 1).queriers_were_calm)
    period = a.during(t - SWEEPER_SETTLES_S, t + 1)
    return not period.possible_cuts and all(a.world.nodes[it]["role"] == "agent" for it in period.possible)


@promise("A32", "without a fault, the leader and the sweeper stay")
def roles_stay(a: Audit) -> Trials:
    settled, seen = a.world.events["settled"], defaultdict(list)
    for status in a.world.events["status"]:
        seen[int(status["t1"])].append(status)
    for role in "leader", "sweeper":
        holder = None
        for t in range(min(seen), int(settled[-1]["t"])):
            named = [it[role] for it in seen[t] if it[role]]
            if t > settled[0]["t1"] and had_no_cause_to_move(a, role, t):
                yield trial(set(named) <= {holder}, t, f"the {role} was {holder}, and then {some(set(named))}")
            holder = named[-1] if named else holder


# Healing


@promise("A34", f"with every top relay dead, answers are verified again within {HEALS_WITHIN_S} s")
def dead_top_relays_are_gone_round(a: Audit) -> Trials:
    for note in a.world.notes("top_relays_died"):
        last_miss = note["died"]
        for ask in a.asks:
            is_plain = ask.body in ({"where": "true"}, {"where": "ticket % 2 == 0"}) and not (ask.key or ask.purpose)
            if is_plain and note["died"] < ask.t < note["returned"]:
                is_good = ask.reply.get("status") == "verified" and ask.reply["saved"]
                last_miss = last_miss if is_good else ask.t
                if ask.t > note["died"] + HEALS_WITHIN_S:
                    yield trial(is_good, ask.t, f"{ask.answer}: {ask.reply.get('reason')}")
        a.remarks["A34"].append(f"the last miss was asked after {last_miss - note['died']:.1f} s")


@promise("A35", "an extra path only skips a hop, is shown and logged, and ends")
def extra_paths_are_bounded(a: Audit) -> Trials:
    for seen_at, registry in a.world.registries:
        for store, relay in (it["store"] for it in registry.get("extra_paths", []) if "store" in it):
            above = {top for low in registry["stores"][store]["relays"] for top in registry["relays"][low]["parents"]}
            yield trial(relay in above, seen_at, f"version {registry['version']} gives store {store} to relay {relay}")
    for note in a.world.notes("top_relays_died"):
        t = note["returned"]
        logged = {(start, end) for start, end, since, until in a.world.extra_paths if since < t < until < inf}
        shown = {(it["from"], it["to"]) for it in note["paths"] or ()}
        yield trial(shown and shown == logged, t, f"{len(shown)} were shown, and {len(logged)} logged with their ends")
        yield trial(note["have_ended"], t, f"there were extra paths {PATHS_END_WITHIN_S} s after the relays returned")
        a.remarks["A35"].append(f"{len(shown)} ended after {note['t'] - t:.0f} s")


@promise("A36", "an answer that lacks hosts because the top relays are dead says so")
def reasons_name_dead_relays(a: Audit) -> Trials:
    for note in a.world.notes("top_relays_died"):
        for answer in a.proven:
            is_meanwhile = note["died"] < answer.t and answer.period.b < note["returned"]
            is_hurried = any(not ask.has_full_time or "patience_ms" in ask.body for ask in answer.asks)
            if is_meanwhile and not is_hurried and len(answer.hosts_in("unheard")) * 5 > len(answer.states):
                obstacle = answer.evidence.get("obstacle")
                yield trial(obstacle == "top_relays_down", answer.t, f"{answer} has {obstacle}: {answer.reason}")


@promise("A37", "the loss of any one zone leaves every store a path")
def zones_are_spread(a: Audit) -> Trials:
    for seen_at, registry in a.world.registries:
        zones = registry.get("zones", {})
        for zone in set(zones.values()):
            lost = {int(relay) for relay, its in zones.items() if its == zone}
            cut_off = [
                store["name"]
                for store in registry["stores"]
                if not any(set(registry["relays"][low]["parents"]) - lost for low in set(store["relays"]) - lost)
            ]
            yield trial(not cut_off, seen_at, f"in version {registry['version']}, {some(cut_off)} depend on {zone}")


# Groups


def faults_of_page(answer: Answer, page: Json) -> Iterator[str]:
    named = [it for it in page["groups"] if not it.get("unnamed") and not it.get("failed")]
    if (order := [(it["count"], it["value"]) for it in named]) != sorted(set(order)):
        yield "the groups are out of order"
    for group in page["groups"]:
        if len(set(group["hosts"]) & answer.hosts_in("matched")) != min(group["count"], 10):
            yield f"{group} does not name its matches"
    for group in named:
        yield from (f"{it} is in {group['value']}" for it in group["hosts"] if not had(answer, it, group["value"]))


def had(answer: Answer, host: str, ticket: object) -> bool:
    return any(facts["ticket"] == ticket for facts in answer.facts(host))


def faults_of_export(answer: Answer, text: str) -> Iterator[str]:
    rows = [row for row in map(json.loads, lines_of(text)) if row["state"] == "matched"]
    if sorted(row["host"] for row in rows) != sorted(answer.hosts_in("matched")):
        yield "the export does not have each match once"
    values = {row["host"]: row["value"] for row in rows if row.get("value") is not None}
    yield from (f"{host} has {value}" for host, value in values.items() if not had(answer, host, value))
    if numbers := list(values.values()):
        true = {"hosts": len(numbers), "sum": sum(numbers), "least": min(numbers), "greatest": max(numbers)}
        if not true.items() <= (answer.groups_summary or {}).items():
            yield f"the summary is {answer.groups_summary}, and not {true}"


@promise("A38", "every group, however rare, is listed with its true hosts, and the export and the figures agree")
def rare_groups_are_exact(a: Audit) -> Trials:
    pages: dict[str, list[Json]] = defaultdict(list)
    for call, answer, part in a.reads:
        is_page = part.startswith("/groups")
        if answer.group_by != "ticket" or not answer.evidence or not (is_page or part == "/export?format=jsonl"):
            continue
        if call["status"] == 200:
            text = a.world.texts[call["reply"]]
            pages[answer.id] += [json.loads(text)] if is_page else []
            faults = list(faults_of_page(answer, json.loads(text)) if is_page else faults_of_export(answer, text))
            yield trial(not faults, call["t"], f"{answer}: {some(faults)}")
        elif answer.status == "verified" and a.during(call["t"], call["t1"]).majority_of(call["querier"]):
            yield call["t"], a.describe(call)
    for name, read in pages.items():
        answer, groups = a.by_id[name], [group for page in read for group in page["groups"]]
        if read and len(read) * 100 >= (answer.count or 0):
            is_whole = len(groups) == read[0]["total"] and sum(it["count"] for it in groups) == (answer.count or 0)
            yield trial(is_whole, answer.t, f"the {len(groups)} groups of {answer} do not add up")
    a.remarks["A38"].append(f"{sum(bool(a.by_id[it].unnamed_groups) for it in pages)} of {len(pages)} had unnamed ones")


# Hunts


@dataclass
class Hunt:
    name: str
    began: float
    where: str
    reads: list[tuple[Json, str, str]]  # Each call that succeeded, what it read, and its reply.
    final: dict[str, str]  # A reply at the end of the run, by what was read.

    def hosts(self, state: str) -> list[str]:
        return list(json.loads(self.final.get(f"/hosts?state={state}", "{}")).get("hosts", []))


def hunts(a: Audit) -> Iterator[Hunt]:
    calls = [call for call in a.calls if call["path"].startswith("/v1/hunts/")]
    for path, put in {call["path"]: call for call in reversed(calls) if call["method"] == "PUT"}.items():
        reads = [
            (call, call["path"].removeprefix(path), a.world.texts[call["reply"]])
            for call in calls
            if (call["method"], call["status"]) == ("GET", 200) and f"{call['path']}/".startswith(f"{path}/")
        ]
        final = {part: text for call, part, text in reads if call["purpose"] == "final"}
        yield Hunt(path.split("/")[3], put["t"], put["body"]["where"], reads, final)


@promise("A39", "a hunt has each host once, with a true verdict and value, and its values are counted exactly")
def hunts_are_true(a: Audit) -> Trials:
    yield from ((note["t"], "no querier took the hunt") for note in a.world.notes("hunt_was_refused"))
    for hunt in hunts(a):
        shown_at: dict[str, float] = {}
        for call, part, text in hunt.reads:
            if part.startswith("/hosts") and "pending" not in part:
                shown_at = dict.fromkeys(json.loads(text)["hosts"], float(call["t1"])) | shown_at
        held = {host: a.world.facts_of(host, hunt.began - 10, t) for host, t in shown_at.items()}
        in_force = {name: entries for (name, _), (at, entries) in sorted(a.world.lists.items()) if at < hunt.began}
        listed = Counter(host for state in HUNT_STATES for host in hunt.hosts(state))
        owed = {host for host, at in a.members[0].items() if at + 10 < hunt.began and host not in a.members[1]}
        odd = [host for host in owed | listed.keys() if listed[host] != 1]
        yield trial(not odd, hunt.began, f"{hunt.name} does not list {some(odd)} once")
        for state, verdict in zip(HUNT_STATES, (questions.MATCH, questions.NO_MATCH, questions.ERROR), strict=False):
            for host in hunt.hosts(state):
                truth = {questions.verdict(hunt.where, facts | {"lists": in_force}) for facts in held[host]}
                yield trial(verdict in truth, shown_at[host], f"{hunt.name} has {host} as {state}")

        rows = list(map(json.loads, lines_of(hunt.final.get("/rows", ""))))
        yield trial(sorted(it["host"] for it in rows) == hunt.hosts("matched"), hunt.began, "rows are not the matches")
        for row in rows:
            values = [[it["role"], it["patch"], it["role"], it["host"]] for it in held.get(row["host"], [])]
            yield trial(row["value"] in values, hunt.began, f"{row['host']} has the value {row['value']}")
        stack = Counter(element for row in rows for element in set(row["value"] or ()))
        for call, part, text in hunt.reads:
            if not part:
                counts = [json.loads(text)[state] for state in HUNT_STATES]
                is_right = call["purpose"] != "final" or counts == [len(hunt.hosts(it)) for it in HUNT_STATES]
                yield trial(is_right and sum(counts) == len(listed), call["t"], f"{counts} of {len(listed)} hosts")
            elif part.startswith("/values") and call["purpose"] == "final":
                given = [(it["count"], it["value"]) for it in json.loads(text)["values"]]
                yield trial(given == sorted((n, it) for it, n in stack.items()), call["t"], a.describe(call))


@promise("A40", "nothing that a hunt has shown is lost or changed, and every querier has the same")
def hunts_lose_nothing(a: Audit) -> Trials:
    for call in a.calls:
        if call["path"].startswith("/v1/hunts/") and call["purpose"] in ("final", "before_restore"):
            yield trial(call["status"] == 200, call["t"], a.describe(call))
    for hunt in hunts(a):
        for call, part, text in hunt.reads:
            if part == "/rows":
                shown, kept = set(lines_of(text)), set(lines_of(hunt.final.get(part, "")))
            elif part.startswith("/hosts") and "pending" not in part:
                shown, kept = set(json.loads(text)["hosts"]), set(hunt.hosts(part.split("=")[1]))
            else:
                continue
            is_kept = shown == kept if call["purpose"] else shown <= kept
            yield trial(is_kept, call["t"], f"{a.describe(call)}, and differs from the end in {some(shown ^ kept)}")


@promise("A41", f"a running host answers a hunt within {HUNTED_WITHIN_S} s, and the webhook names each match once")
def hunts_reach_everyone(a: Audit) -> Trials:
    for hunt in hunts(a):
        waits: dict[str, tuple[float, float]] = {}
        for call, part, text in hunt.reads:
            if "pending" in part and not call["purpose"]:
                for host in json.loads(text)["hosts"]:
                    if host not in a.during(call["t"], call["t1"]).possible and host not in a.members[1]:
                        waits[host] = call["t"] - max(hunt.began, a.life_began(host, call["t"])["t"]), call["t"]
        for host, (wait, t) in waits.items():
            yield trial(wait <= HUNTED_WITHIN_S, t, f"{host} was pending after it had run for {wait:.0f} s")
        a.remarks["A41"].append(f"the longest wait was {max(waits.values(), default=(0, 0))[0]:.1f} s")
        calls = {(it["id"], it["body"]) for it in a.world.events["hunt_call"] if it["status"] == 204}
        sent = [json.loads(body)["data"] for _, body in calls]
        named = sorted(host for data in sent if data["hunt"] == hunt.name for host in data["hosts"])
        matches = hunt.hosts("matched")
        yield trial(named == matches, hunt.began, f"the webhook heard of {len(named)} of {len(matches)} matches")


@promise("A44", "each of a hunt's first 512 matches is signed by its host, for this hunt and this value")
def hunts_rows_are_signed(a: Audit) -> Trials:
    for hunt in hunts(a):
        for row in map(json.loads, lines_of(hunt.final.get("/rows", ""))):
            is_signed = "proof" in row and protocol.is_row_signed(row, a.world.registry)
            yield trial(is_signed and row["proof"]["hunt"]["where"] == hunt.where, hunt.began, f"{hunt.name}: {row}")


# Many monitors


@promise("A42", "of many monitors, just those with too many matches fire, once, in time and with witnesses")
def many_monitors_fire(a: Audit) -> Trials:
    yield from (trial(run["code"] == 0, run["t"], run["err"]) for run in a.commands("monitor", "apply"))
    fired = defaultdict(list)
    for event in a.stream("events", "event"):
        if event["type"] == "monitor.firing":
            answer = a.by_id.get(event["data"]["answer_id"])
            signers = sorted(answer.hosts) if answer and answer.evidence else None
            fired[event["data"]["monitor"]].append((a.world.when(event["timestamp"]), event["data"]["count"], signers))
    for note in a.world.notes("batch"):
        for name in note["names"]:
            due = [(len(hosts), hosts)] if (hosts := note["due"].get(name)) else []
            events = [(round(t - note["t"], 1), count, signers) for t, count, signers in fired[name]]
            is_right = [it[1:] for it in events] == due and all(it[0] <= BATCH_FIRES_WITHIN_S for it in events)
            yield trial(is_right, note["t"], f"{name} was to fire for {due}. Seconds, counts and witnesses: {events}")
