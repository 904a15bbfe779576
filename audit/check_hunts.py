"""The rows of PROMISES.md about hunts, and the self-test's lies for them. See check.py and doctor.py."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from . import evidence as protocol
from . import questions
from .answers import lines_of
from .check import ENROLLED_WITHIN_S, Audit, Trials, promise, some
from .doctor import Doctor, lie
from .hunting import HUNT_STATES
from .opening_checks import Json, trial
from .opening_scenes import HUNTED_WITHIN_S

VERDICTS = {"matched": questions.MATCH, "not_matched": questions.NO_MATCH, "failed": questions.ERROR}
# By the state that a host was shown in, those that it may have later. A host that has just started is asked again.
MAY_BECOME = {"matched": {"matched"}, "not_matched": {"not_matched", "matched"}, "failed": {"failed"}}
ASKED_AGAIN_S = 600


@dataclass
class Hunt:
    name: str
    began: float
    ended: float  # When it was confirmed as stopped.
    terms: Json
    reads: list[tuple[Json, str, str]]  # Each call that succeeded, what it read, and its reply.
    final: dict[str, str]  # A reply at the end of the run, by what was read.

    def hosts(self, state: str) -> list[str]:
        return list(json.loads(self.final.get(f"/hosts?state={state}", "{}")).get("hosts", []))

    def rows(self) -> list[Json]:
        return list(map(json.loads, lines_of(self.final.get("/rows", ""))))

    def lists(self) -> Iterator[tuple[Json, str, list[str]]]:
        """Each read of the hosts in a state."""
        for call, part, text in self.reads:
            if part.startswith("/hosts"):
                yield call, part.split("=")[1], json.loads(text)["hosts"]

    def shown(self) -> dict[tuple[str, str], float]:
        """When each host was first shown with each verdict."""
        lists = sorted((it for it in self.lists() if it[1] in VERDICTS), key=lambda it: -it[0]["t1"])
        return {(host, state): call["t1"] for call, state, hosts in lists for host in hosts}


def hunts(a: Audit) -> Iterator[Hunt]:
    """Those whose start was confirmed."""
    by_name: dict[str, list[Json]] = {}
    for call in (call for call in a.calls if call["path"].startswith("/v1/hunts/")):
        by_name.setdefault(call["path"].split("/")[3], []).append(call)
    for name, calls in by_name.items():
        if any(call["method"] == "PUT" and call["status"] // 100 == 2 for call in calls):
            reads = [
                (call, call["path"].removeprefix(f"/v1/hunts/{name}"), a.world.texts[call["reply"]])
                for call in calls
                if (call["method"], call["status"]) == ("GET", 200)
            ]
            final = {part: text for call, part, text in reads if call["purpose"] == "final"}
            ended = next((it["t1"] for it in calls if it["method"] == "DELETE" and it["status"] // 100 == 2), inf)
            yield Hunt(name, calls[0]["t"], ended, calls[0]["body"], reads, final)


def has_left(a: Audit, host: str, t: float) -> bool:
    """It may have been revoked, or have expired."""
    expiries = (run["t"] for run in a.commands("host", "expire") if host in a.world.texts[run["out"]].split())
    return bool(min(a.members[1].get(host, inf), next(expiries, inf)) < t)


def left_while_asked(a: Audit, hunt: Hunt, host: str, t: float) -> bool:
    """An open hunt asks a host that said no again only for ten minutes after it started."""
    is_new = any(hunt.began - ASKED_AGAIN_S < start["t"] < hunt.ended for start in a.world.starts[host])
    return is_new and has_left(a, host, min(t, hunt.ended))


def facts_by(a: Audit, hunt: Hunt, host: str, t: float) -> list[Json]:
    """All that the host may have answered from, if it had done so by this time."""
    lists = {name: entries for (name, _), (at, entries) in sorted(a.world.lists.items()) if at < hunt.began}
    since = hunt.began - questions.greatest_age(hunt.terms["where"], None)
    return [facts | {"lists": lists} for facts in a.world.facts_of(host, since, t)]


@promise("A39", "a hunt has each host in one state, with its true value, and its values are counted exactly")
def hunts_add_up(a: Audit) -> Trials:
    yield from ((note["t"], "no querier took the hunt") for note in a.world.notes("hunt_was_refused"))
    for hunt in hunts(a):
        listed, shown = Counter(host for state in HUNT_STATES for host in hunt.hosts(state)), hunt.shown()
        enrolled, doubted, _ = a.members
        owed = {it for it, at in enrolled.items() if at + ENROLLED_WITHIN_S < hunt.began and it not in doubted}
        odd = [host for host in owed | listed.keys() if listed[host] != 1]
        yield trial(not odd, hunt.began, f"{hunt.name} does not list {some(odd)} once")

        rows = hunt.rows()
        is_whole = sorted(it["host"] for it in rows) == sorted(hunt.hosts("matched"))
        yield trial(is_whole, hunt.began, f"the rows of {hunt.name} are not its matches")
        for row in rows:
            held = facts_by(a, hunt, row["host"], shown.get((row["host"], "matched"), inf))
            values = [[it["role"], it["patch"], it["role"], it["host"]] for it in held]
            yield trial(row["value"] in values, hunt.began, f"{hunt.name} has the row {row}")
        stack = Counter(element for row in rows for element in set(row["value"] or ()))
        for call, part, text in hunt.reads:
            if not part:
                counts = [json.loads(text)[state] for state in HUNT_STATES]
                is_right = call["purpose"] != "final" or counts == [len(hunt.hosts(it)) for it in HUNT_STATES]
                what = f"{hunt.name} has {counts} of {len(listed)} hosts"
                yield trial(is_right and sum(counts) == len(listed), call["t"], what)
            elif part.startswith("/values") and call["purpose"] == "final":
                given = [(it["count"], it["value"]) for it in json.loads(text)["values"]]
                yield trial(given == sorted((n, it) for it, n in stack.items()), call["t"], a.describe(call))


@promise("A40", "no verdict that a hunt has shown is lost, and every querier has the same")
def hunts_lose_nothing(a: Audit) -> Trials:
    for call in a.calls:
        if call["path"].startswith("/v1/hunts/") and call["purpose"] in ("final", "before_restore"):
            yield trial(call["status"] == 200, call["t"], a.describe(call))
    for hunt in hunts(a):
        shown, since = hunt.shown(), a.during(hunt.began, min(hunt.ended, a.world.ended))
        for call, state, hosts in hunt.lists():
            lost = {
                f"{host} ({was})"
                for host in hosts
                for was in VERDICTS
                if shown.get((host, was), inf) < call["t"]
                and state not in MAY_BECOME[was]
                and not (was == "not_matched" and (since.may_have_clone(host) or since.may_have_older_disk(host)))
                and not ((was, state) == ("not_matched", "failed") and left_while_asked(a, hunt, host, call["t1"]))
            }
            yield trial(not lost, call["t"], f"{a.describe(call)}, and has {some(lost)}")
            if call["purpose"]:
                differ = set(hosts) ^ set(hunt.hosts(state))
                yield trial(not differ, call["t"], f"{a.describe(call)}, and differs from the end in {some(differ)}")
        for call, part, text in hunt.reads:
            if part == "/rows":
                rows, kept = set(lines_of(text)), set(lines_of(hunt.final.get(part, "")))
                what = f"{a.describe(call)}, and differs from the end in {some(rows ^ kept)}"
                yield trial(rows == kept if call["purpose"] else rows <= kept, call["t"], what)


@promise("A41", f"a running host answers a hunt within {HUNTED_WITHIN_S} s, and the webhook names each match once")
def hunts_reach_everyone(a: Audit) -> Trials:
    for hunt in (hunt for hunt in hunts(a) if "webhook" in hunt.terms):
        waits: dict[str, tuple[float, float]] = {}
        for call, state, hosts in hunt.lists():
            for host in hosts if state == "pending" and not call["purpose"] else ():
                if host not in a.during(call["t"], call["t1"]).possible and host not in a.members[1]:
                    waits[host] = call["t"] - max(hunt.began, a.life_began(host, call["t"])["t"]), call["t"]
        for host, (wait, t) in waits.items():
            yield trial(wait <= HUNTED_WITHIN_S, t, f"{host} was pending after it had run for {wait:.0f} s")
        a.remarks["A41"].append(f"the longest wait was {max(waits.values(), default=(0, 0))[0]:.1f} s")
        calls = {(it["id"], it["body"]) for it in a.world.events["hunt_call"] if it["status"] == 204}
        sent = [json.loads(body)["data"] for _, body in calls]
        named = sorted(host for data in sent if data["hunt"] == hunt.name for host in data.get("hosts", ()))
        matches = sorted(hunt.hosts("matched"))
        yield trial(named == matches, hunt.began, f"the webhook heard of {len(named)} of {len(matches)} matches")


@promise("A44", "each of a hunt's first 512 matches is signed by its host, for this hunt and this value")
def hunts_rows_are_signed(a: Audit) -> Trials:
    for hunt in hunts(a):
        for row in hunt.rows():
            is_signed = "proof" in row and protocol.is_row_signed(row, a.world.registry)
            is_own = is_signed and row["proof"]["hunt"]["where"] == hunt.terms["where"]
            yield trial(is_own, hunt.began, f"{hunt.name}: {row}")


@promise("A45", "every verdict that a hunt ever shows fits its host's facts, and an older disk says no to none")
def hunts_are_true(a: Audit) -> Trials:
    every = list(hunts(a))
    for hunt in every:
        for (host, state), t in hunt.shown().items():
            truth = {questions.verdict(hunt.terms["where"], facts) for facts in facts_by(a, hunt, host, t)}
            is_true = VERDICTS[state] in truth or state == "failed" and has_left(a, host, t)
            is_older = any(since < hunt.began and t < until for since, until, _ in a.world.older_disks.get(host, []))
            yield trial(is_true and not (is_older and state == "not_matched"), t, f"{hunt.name} has {host} as {state}")
    a.remarks["A45"].append(f"{len(every)} hunts")


def last_noes(d: Doctor) -> tuple[Hunt, Json, list[str]]:
    """The last read of a hunt that has both matches and noes."""
    hunt = next(it for it in hunts(d.a) if it.hosts("matched") and it.hosts("not_matched") and "webhook" in it.terms)
    return [(hunt, call, hosts) for call, state, hosts in hunt.lists() if state == "not_matched"][-1]


@lie("A39", "A45")
def a_hunt_calls_its_matches_clean(d: Doctor) -> None:
    hunt, call, hosts = last_noes(d)
    d.change(call["reply"], hosts=hosts + hunt.hosts("matched"))


@lie("A40")
def a_querier_forgets_an_answer_to_a_hunt(d: Doctor) -> None:
    _, call, hosts = last_noes(d)
    call["reply"] = d.text(json.dumps({"hosts": hosts[1:]}))


@lie("A40")
def every_querier_has_a_hunts_matches_as_pending_again(d: Doctor) -> None:
    hunt = last_noes(d)[0]
    for call, state, hosts in hunt.lists():
        if state == "pending" and call["purpose"]:
            call["reply"] = d.text(json.dumps({"hosts": hosts + hunt.hosts("matched")}))


@lie("A41")
def a_hunts_webhook_hears_of_a_match_twice(d: Doctor) -> None:
    d.add(next(it for it in d.a.world.events["hunt_call"] if it["status"] == 204) | {"id": "another"})


@lie("A44")
def a_hunts_rows_are_of_another_hunt(d: Doctor) -> None:
    call = next(it for it, part, _ in reversed(last_noes(d)[0].reads) if part == "/rows")
    call["reply"] = d.text(d.texts[call["reply"]].replace('"started_s":', '"started_s":1'))
