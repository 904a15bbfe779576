"""The rows of PROMISES.md about takeover, sites, healing and groups. See check.py."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

import json
from collections import defaultdict
from collections.abc import Iterator
from math import inf
from typing import Any

from .answers import Answer, lines_of
from .check import DEADLINE_S, KEPT, Audit, Trials, promise, some
from .opening_scenes import HEALS_WITHIN_S, PATHS_END_WITHIN_S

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


@promise("A42", "the loss of the sweeper costs no open question its answer")
def sweeps_outlive_their_sweeper(a: Audit) -> Trials:
    return due_around(a, "A42", "sweeper_is_lost")


@promise("A43", "the loss of a site costs the others no answer")
def sites_can_be_lost(a: Audit) -> Trials:
    return due_around(a, "A43", "site_is_lost")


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
                obstacle = answer.evidence.get("extensions", {}).get("1")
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
