"""Checks a history against the promises. Each function is one row of PROMISES.md.

A function yields one item for each time that its promise was put to the test: `KEPT`, or `broken(time, what happened)`.
"""

import base64
import functools
import hashlib
import hmac
import itertools
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator
from math import inf
from typing import Any

from . import check_changes, questions
from . import evidence as protocol
from .answers import HEARD, Answer, gather, lines_of, stream_lines
from .questions import ERROR, MATCH
from .world import World

Trials = Iterator[tuple[float, str] | None]
Check = Callable[["Audit"], Trials]

KEPT, PROMISES = None, []
DEADLINE_S = 5
PROCESS_STARTS_S = 0.2  # Added to the deadline of `tallyproof ask`, since we time the whole process.
NEW_LEADER_WITHIN_S = 3
ENROLLED_WITHIN_S = 10
CHANGES_SPREAD_S = 2  # How long a querier that is in touch with the others gets to learn of a change.
CLONE_IS_FOUND_S = 3
MONITOR_NOTICES_S = 10
FULL_DISK_IS_NOTICED_S = 5
FREED_DISK_REJOINS_S = 10
LATE_HOST_IS_TAKEN_S = 10
LATE_RECORD_CLOSES_S = 15
PROGRESS_EVERY_S = 0.2
WAITS = "replies missing_hosts slow_hosts small_count silent_stores direct_path witnesses values deadline".split()
RESTORE_IS_FOLLOWED_S = 30  # By the registry, for the hosts that enrolled or were revoked since the backup.


def promise(number: str, title: str, may_fail: float = 0.0) -> Callable[[Check], Check]:
    """`may_fail` is the share of trials that the promise itself allows to fail."""
    return lambda check: PROMISES.append((number, title, may_fail, check)) or check


def broken(t, what):
    return t, what


def unless(is_kept, t, what):
    """`what` is a function, so that the words are made only when they are needed."""
    return KEPT if is_kept else broken(t, what())


def some(names):
    names = sorted(names)
    return ", ".join(map(str, names[:4])) + (f" and {len(names) - 4} more" if len(names) > 4 else "")


def may_rightly_fail(answer: Answer, host: str, lacking: Container[str]) -> bool:
    """An agent that has just started or woken may rightly have no fresh reading yet, and any agent may not have
    finished a scan. Those in `lacking` may be without a list."""
    return (
        host in answer.period.possible
        or answer.period.may_have_clone(host)
        or answer.period.may_have_older_disk(host)
        or questions.needs_a_scan(answer.where)
        or (questions.is_too_costly(answer.where) and MATCH in answer.truth[host])
        or (bool(answer.lists) and host in lacking)
    )


class Audit:
    def __init__(self, events, texts):
        self.world = world = World(events, texts)
        self.calls, self.runs, self.during = world.events["http"], world.events["cli"], world.during
        self.asks, self.by_id = gather(world)
        self.answers = sorted((it for it in self.by_id.values() if questions.parse(it.where)), key=lambda it: it.t)
        self.proven = [answer for answer in self.answers if answer.evidence]
        self.remarks = defaultdict(list)

    def said(self, call):
        body = self.world.json(call["reply"])
        return (
            f"{call['status']} {body.get('reason', '') if isinstance(body, dict) else ''}".strip()
            if call["status"]
            else f"no reply ({call['error']})"
        )

    def describe(self, call):
        return f"{call['method']} {call['path']} at {call['querier']} got {self.said(call)}"

    def finals(self, path):
        return [call for call in self.calls if call["purpose"] == "final" and call["path"] == path]

    def commands(self, *words):
        return [run for run in self.runs if tuple(run["words"][: len(words)]) == words]

    def life_began(self, querier, t):
        return max((start for start in self.world.starts[querier] if start["t"] <= t), key=lambda start: start["t"])

    def must_know(self, querier, since, t):
        """Whether by time t a querier must know of a change that was confirmed at `since`: it has restarted, or been
        in touch for a while."""
        moments = (since + step / 2 for step in range(int(2 * (t - since - CHANGES_SPREAD_S)) + 1))
        return t > since and (
            self.life_began(querier, t)["t"] > since
            or t - since >= CHANGES_SPREAD_S
            and any(
                self.during(int(2 * at + 1) / 2, int(2 * at + 1) / 2 + CHANGES_SPREAD_S).majority_of(querier)
                for at in moments
            )
        )

    @functools.cached_property
    def reads(self):
        """Each read of an answer that we had been told was saved, with the answer, and what of it was read."""
        paths = (
            (call, re.fullmatch(r"/v1/queries/(\w+)(.*)", call["path"]))
            for call in self.calls
            if call["method"] == "GET"
        )
        found = ((call, self.by_id.get(path[1]), path[2]) for call, path in paths if path)
        is_saved = lambda answer, t: (
            answer.saved_at and answer.saved_at <= t and not (answer.undone_by and t > answer.undone_by["t"])
        )
        return [(call, answer, part) for call, answer, part in found if answer and is_saved(answer, call["t1"])]

    @functools.cached_property
    def keys(self):
        keys = defaultdict(list)
        for ask in self.asks:
            if ask.key:
                keys[ask.token, ask.key].append(ask)
        return keys

    @functools.cached_property
    def tokens(self):
        """When each token was confirmed as created, when we first tried to revoke it, and when that was confirmed."""
        created, doubted, revoked = {}, {}, {}
        for call in self.calls:
            if (call["method"], call["path"], call["status"]) == ("POST", "/v1/tokens", 201):
                created.setdefault(call["body"]["name"], call["t1"])
            elif call["method"] == "DELETE" and call["path"].startswith("/v1/tokens/") and call["token"] == "admin":
                doubted.setdefault(name := call["path"].split("/")[3], call["t"])
                if call["status"] == 204:
                    revoked.setdefault(name, call["t1"])
        return (
            {**created, **{run["words"][2]: run["t1"] for run in self.commands("token", "create") if run["code"] == 0}},
            doubted,
            revoked,
        )

    @functools.cached_property
    def members(self):
        """The same for hosts."""
        enrolled, doubted, revoked = {}, {}, {}
        for run in self.commands("enrol", "--host"):
            if run["code"] == 0:
                enrolled.setdefault(run["words"][2], run["t1"])
        for run in self.commands("host", "revoke"):
            doubted.setdefault(run["words"][2], run["t"])
            if run["code"] == 0:
                revoked.setdefault(run["words"][2], run["t1"])
        return enrolled, doubted, revoked

    @functools.cached_property
    def streams(self):
        return {
            stream: {querier: stream_lines(self.world, stream, querier) for querier in self.world.queriers}
            for stream in ("answers", "events", "audit")
        }

    def stream(self, name, field):
        return [json.loads(line)[field] for line in max(self.streams[name].values(), key=len)]

    @functools.cached_property
    def monitors(self):
        """Each monitor's settings, and its saved events."""
        events = self.stream("events", "event")
        return [
            (name, settings, [event for event in events if event["data"]["monitor"] == name])
            for name, settings in self.world.notes("monitors")[0]["monitors"].items()
        ]

    @functools.cached_property
    def due(self):
        """The questions that promise 6 covers, each with what was wrong with its reply, or None."""
        due = []
        for ask in self.asks:
            period = self.during(ask.t, ask.t1)
            is_new = (
                not ask.key
                or all(other.body == ask.body for other in self.keys[ask.token, ask.key])
                and not (ask.answer and ask.answer.t < ask.t - 0.01)
            )
            if (
                ask.querier
                and ask.has_full_time
                and is_new
                and ask.purpose in (None, "settling", "known_outbreak")
                and period.majority_of(ask.querier)
            ):
                if period.reaches_every_store(ask.querier):
                    due.append((ask, period, self.miss(ask, period)))
        return due

    def miss(self, ask, period):
        answer = ask.answer
        if not answer:
            return f"refused: {self.said(ask.event)}"
        if not answer.saved:
            return f"not saved: {answer}"
        if answer.status == "verified" or not answer.evidence:
            return None
        # Would it have been verified, had every host that should have been heard been heard, and signed?
        owed = lambda hosts: {host for host in hosts if period.should_be_heard(ask.querier, host)}
        silent, withheld = answer.hosts_in("unheard", "away"), answer.named(answer.evidence["withheld"])
        not_awaited = answer.named(protocol.members_of(answer.evidence["not_awaited"])) & answer.hosts_in("matched")
        coverage = json.loads(json.dumps(answer.evidence["coverage"]))
        for host in owed(silent):
            for group in [coverage["fleet"]] + [coverage["scope"]] * (host in answer.scope):
                group[answer.states[host]] -= 1
                group["heard"] += 1
        if direct := coverage.get("direct_path"):  # Relays owed the hosts that only the path with no relay brought.
            heard = answer.hosts_in(*HEARD)
            direct["heard"] = min(direct["heard"], len(heard - owed(heard)))
        if silent == owed(silent):
            coverage["probably_hidden"] = 0
        lacking = len(withheld - owed(withheld)), len(not_awaited - owed(not_awaited))
        if (
            protocol.status_of(
                {**answer.evidence, "coverage": coverage, "complete": True},
                coverage["matched"] - sum(lacking),
                *lacking,
            )
            != "verified"
        ):
            return None
        return (
            f"{answer.status}: {answer}, because {answer.reason} Running hosts with a path: "
            f"{len(owed(silent))} unheard, {len(owed(withheld | not_awaited))} did not sign"
        )

    def due_when(self, is_wanted):
        """What happens during a replay counts only against B3."""
        due = (it for it in self.due if is_wanted(*it[:2]) and not self.world.was_replaying(it[0].t))
        return (
            unless(not miss, ask.t, lambda: f"{ask.querier} took {ask.t1 - ask.t:.1f} s, and the question was {miss}")
            for ask, period, miss in due
        )

    def wrong_verdicts(self, answer):
        """Hosts whose verdict fits none of the facts that they held within the answer's greatest age."""
        verdicts = (
            {host: HEARD[state] for host, state in answer.states.items() if state in HEARD}
            if answer.evidence
            else dict.fromkeys(answer.hosts, MATCH)
        )
        return {
            host: verdict
            for host, verdict in verdicts.items()
            if verdict not in answer.truth[host]
            and not (verdict == ERROR and may_rightly_fail(answer, host, answer.lacking))
        }

    def hiding(self, least, most):
        """Answers during which relays surely hid this share of the members. Up to a fifth, it must be as much of the
        question's scope too."""
        for answer in self.proven:
            hidden = (
                set(filter(answer.period.was_hidden, answer.states))
                if answer.period.sure_cuts or answer.period.down
                else set()
            )
            if least < len(hidden) / len(answer.states) <= most and (
                least >= 0.2 or len(hidden & answer.scope) > least * len(answer.scope)
            ):
                yield answer, hidden


# The main promises


@promise("B1", "every query returns within 5 s, as an answer or an explicit refusal")
def in_time(a):
    slowest = 0
    for ask in (ask for ask in a.asks if ask.querier):
        started = a.life_began(ask.querier, ask.t)["t"]
        is_listening = (
            len(a.world.starts[ask.querier]) == 1
            or a.world.first_status(ask.querier, started, lambda status: status["readyz"]) < ask.t
        )
        if is_listening and a.during(ask.t, min(ask.t1, ask.t + DEADLINE_S)).is_running(ask.querier):
            slowest = max(slowest, ask.t1 - ask.t)
            statuses = ("verified", "suspect", "incomplete") if ask.status == 200 else ("refused",)
            yield unless(
                ask.t1 - ask.t <= DEADLINE_S and ask.reply.get("status") in statuses,
                ask.t,
                lambda: f"{ask.querier} took {ask.t1 - ask.t:.2f} s: {a.said(ask.event)}",
            )
    a.remarks["B1"].append(f"the slowest took {slowest:.2f} s")


@promise("B2", "no answer is stale: it is new, and every verdict fits the host's facts")
def fresh(a):
    for answer in a.answers:
        first = min(answer.asks, key=lambda ask: ask.t, default=None)
        first = first and (a.keys[first.token, first.key][0] if first.key else first)
        if wrong := a.wrong_verdicts(answer):
            yield broken(answer.t, f"{answer} has verdicts that its hosts' facts rule out: {some(wrong.items())}")
        elif len({ask.key or id(ask) for ask in answer.asks}) > 1:
            yield broken(answer.t, f"{answer} was given to {len(answer.asks)} different requests")
        else:
            yield unless(
                not first
                or first.t - 0.002 <= answer.t <= answer.period.b <= min(ask.t1 for ask in answer.asks) + 0.002,
                answer.t,
                lambda: (
                    f"{answer} was asked {first.t - answer.t:.3f} s before its request, or answered after its reply"
                ),
            )


@promise("B3", "duplicates, retries and replays change nothing, and no host counts twice")
def counted_once(a):
    for answer in a.answers:
        listed = answer.hosts + answer.withheld_hosts
        heard = (
            len(answer.hosts_in("matched"))
            if answer.evidence
            else min(answer.count or 0, answer.true_count(answer.truth)[1])
        )
        yield unless(
            len(set(listed)) == len(listed) <= heard == (answer.count or 0),
            answer.t,
            lambda: f"{answer} lists {len(listed)} hosts, and at most {heard} distinct ones match",
        )
    # A replay must not silence a host either.
    for ask, period, miss in a.due:
        if a.world.was_replaying(ask.t) and period.queriers_were_calm:
            lost = (
                ask.answer.hosts_in("unheard") | set(ask.answer.withheld_hosts)
                if ask.answer and ask.answer.evidence
                else set()
            )
            lost = {host for host in lost if period.should_be_heard(ask.querier, host)}
            yield unless(
                len(lost) < 3 and not miss,
                ask.t,
                lambda: (
                    "while datagrams were replayed, "
                    + (
                        f"the question was {miss}"
                        if miss
                        else f"{ask.answer} lacks the receipts or witnesses of {some(lost)}, which were running "
                        "and had a path"
                    )
                ),
            )


@promise("B4", "with honest relays and 20% loss, 95% of answers are within 15%", may_fail=0.05)
def accurate(a):
    for ask, period, _ in a.due:
        if (
            (answer := ask.answer)
            and answer.evidence
            and all(
                period.should_be_heard(ask.querier, host) or period.was_silent(host) and host in period.down
                for host in answer.states
            )
        ):
            least, most = answer.true_count(answer.states.keys() - period.down.keys())
            yield unless(
                0.85 * least <= (answer.count or 0) <= 1.15 * most,
                answer.t,
                lambda: f"{answer}, and {least} running hosts match",
            )


@promise("B5", "every witness is signed by its agent for this query")
def witnesses_are_valid(a):
    for answer in a.proven:
        yield unless(
            not answer.examined[1] and answer.evidence["id"] == answer.id,
            answer.t,
            lambda: f"{answer} has bad witnesses: {some(answer.examined[1])}",
        )
    a.remarks["B5"].append(f"{sum(len(answer.evidence['witnesses']) for answer in a.proven):,} signatures")


@promise("B7", "if relays hide over a fifth of the fleet, 95% of answers are suspect", may_fail=0.05)
def a_fifth_is_flagged(a):
    """Answers whose scope was not hidden count too, but cannot make up for the others."""
    broad, narrow = [], []
    for answer, hidden in a.hiding(0.2, 1):
        trials = broad if len(hidden & answer.scope) > 0.2 * len(answer.scope) else narrow
        trials.append(
            unless(answer.status == "suspect", answer.t, lambda: f"{answer}, with {len(hidden)} hosts hidden")
        )
    a.remarks["B7"].append(f"{narrow.count(KEPT)} of the {len(narrow)} whose scope was not hidden")
    return broad if len(broad) - broad.count(KEPT) > 0.05 * len(broad) else broad + narrow


@promise("B8", "an answer is given only with three queriers in reach")
def saved_on_three(a):
    for ask in a.asks:
        if ask.querier and len(reach := a.during(ask.t, ask.t1).may_reach(ask.querier)) < 3:
            yield unless(
                not ask.answer,
                ask.t,
                lambda: f"{ask.querier} gave {ask.answer}, and could reach only {some(reach)}",
            )


@promise("B9", "saved answers and their evidence always read back the same, everywhere")
def reads_back_the_same(a):
    first = {
        (ask.answer.id, ""): ask.event["reply"] for ask in reversed(a.asks) if ask.querier and ask.reply.get("saved")
    }
    for call, answer, part in a.reads:
        if part in ("", "/evidence") and (call["status"] == 200 or call["purpose"] in ("final", "before_restore")):
            yield unless(
                call["status"] == 200 and first.setdefault((answer.id, part), call["reply"]) == call["reply"],
                call["t"],
                lambda: f"{a.describe(call)}, and not the bytes that were saved",
            )
    for ask in a.asks:
        if not ask.querier and ask.reply.get("saved") and (ask.answer.id, "") in first:
            yield unless(
                ask.reply == a.world.json(first[ask.answer.id, ""]),
                ask.t,
                lambda: f"`tallyproof ask` printed something other than {ask.answer}",
            )
    a.remarks["B9"].append(f"{sum(bool(answer.saved_at) for answer in a.by_id.values()):,} answers")


@promise("B10", "evidence has at most 600 witnesses")
def evidence_is_small(a):
    return (
        unless(
            len(answer.evidence["witnesses"]) <= 600,
            answer.t,
            lambda: f"{answer} has {len(answer.evidence['witnesses'])}",
        )
        for answer in a.proven
    )


@promise("B11", "a dropped subtree of an eighth of the hosts is caught")
def an_eighth_is_flagged(a):
    return (
        unless(answer.status != "verified", answer.t, lambda: f"{answer}, with {len(hidden)} hosts hidden")
        for answer, hidden in a.hiding(0.11, 0.2)
    )


# The rules for faults


@promise("R1", "no process ends, panics or hangs by itself, and the fleet recovers from every fault")
def survives(a):
    for exit in a.world.events["exit"]:
        is_clean = exit["status"] in {"KILL": (-9,), "TERM": (0,)}.get(exit["told"], ())
        yield unless(
            is_clean,
            exit["t"],
            lambda: (
                f"{exit['node']} was sent {exit['told'] or 'nothing'}, and ended with {exit['status']}: "
                f"{exit['stderr'][-300:]!r}"
            ),
        )
    for note in a.world.notes("panic") + a.world.notes("hung"):
        yield broken(note["t"], f"{note['node']}: {note.get('text', 'it had not ended 20 s after SIGTERM')}")
    for it in a.world.events["settled"]:
        yield unless(
            not it["missing"],
            it["t"],
            lambda: (
                f"{it['t1'] - it['t']:.0f} s after the faults ended, no saved answer had heard {some(it['missing'])}"
            ),
        )
    a.remarks["R1"].append(
        f"the slowest recovery took {max(it['t1'] - it['t'] for it in a.world.events['settled']):.1f} s"
    )


@promise("R2", "a querier with an old or empty disk catches up before it votes or answers")
def catches_up(a):
    """Every reply in the first 15 s of such a querier, and any answer that is saved while under three disks can know
    all."""
    is_forgetful = lambda call: (
        (start := a.life_began(call["querier"], call["t"]))["disk"] != "own" and call["t"] < start["t"] + 15
    )
    for call, _, _ in a.reads:
        if call["status"] and is_forgetful(call):
            yield unless(call["status"] != 404, call["t"], lambda: a.describe(call))
    for call, is_kept, what in token_trials(a):
        if is_forgetful(call):
            yield unless(is_kept, call["t"], what)
    for ask in a.asks:
        if (
            ask.querier
            and ask.status
            and is_forgetful(ask.event)
            and len(a.during(a.life_began(ask.querier, ask.t)["t"], ask.t1).may_reach(ask.querier)) < 4
        ):
            yield unless(
                not ask.answer or ask.answer.t < a.life_began(ask.querier, ask.t)["t"],
                ask.t,
                lambda: f"{ask.querier} gave {ask.answer} before it could have caught up",
            )
        elif ask.querier and ask.answer and ask.answer.t > ask.t - 0.01:
            period = a.during(ask.t, ask.t1)
            blank = [
                it
                for it in a.world.queriers
                if (start := a.life_began(it, ask.t))["disk"] != "own"
                and len(without_amnesia(a, start["t"], ask.t1, it)) < 3
                and a.during(start["t"], ask.t1).down
            ]
            if blank and len(period.may_reach(ask.querier) - set(blank)) < 3:
                yield unless(
                    not ask.reply["saved"],
                    ask.t,
                    lambda: f"{ask.answer} was saved with the votes of {some(blank)}, which cannot have caught up",
                )


def without_amnesia(a, since, until, querier):
    """The other queriers that this one may have reached in that time, and that had not just lost their disks too."""
    reach = a.during(since, until).may_reach(querier) - {querier}
    return (
        reach
        if len(reach) == 4
        else {
            it
            for it in reach
            if not any(start["disk"] != "own" and abs(start["t"] - since) < 1 for start in a.world.starts[it])
        }
    )


@promise("R3", "every confirmed answer, token, revocation, enrolment and monitor is at all five queriers at the end")
def nothing_is_lost(a):
    end, (created, _, revoked), (enrolled, doubted, removed) = a.world.ended, a.tokens, a.members
    crowd = {name: where for note in a.world.notes("crowd") for name, where in note["wheres"].items()}
    read = Counter(answer.id for call, answer, _ in a.reads if call["purpose"] == "final" and call["status"] == 200)
    for answer in a.by_id.values():
        if answer.saved_at and not answer.undone_by:
            yield unless(
                read[answer.id] == 10,
                answer.saved_at,
                lambda: f"of the ten copies of {answer} and its evidence, {read[answer.id]} could be read",
            )
    for querier in a.world.queriers:
        table = lambda name: next(
            (
                a.world.json(call["reply"])
                for call in a.finals(f"/v1/{name}")
                if call["querier"] == querier and call["status"] == 200
            ),
            {},
        )
        tokens = {token["name"]: token for token in table("tokens").get("tokens", [])}
        for name, at in created.items():
            yield unless(
                name in tokens and (name not in revoked or tokens[name]["revoked_at"]),
                at,
                lambda: f"{querier} has lost token {name}, or its revocation",
            )
        hosts = {
            agent["host"] for agent in table("fleet").get("registry", {}).get("agents", []) if agent["until"] is None
        }
        for host, at in enrolled.items():
            yield unless(
                host not in hosts if host in removed else host in hosts or host in doubted,
                at,
                lambda: f"{querier} has lost the enrolment or revocation of {host}",
            )
        monitors = {monitor["name"]: monitor["where"] for monitor in table("monitors").get("monitors", [])}
        yield unless(
            monitors == {name: settings["where"] for name, settings, _ in a.monitors} | crowd,
            end,
            lambda: f"{querier} has the monitors {some(monitors.items())}",
        )
    for call, _, _ in a.reads:
        if call["purpose"] == "before_restore":
            yield unless(call["status"] == 200, call["t"], lambda: f"before a restore, {a.describe(call)}")
    for call in a.calls:
        if call["purpose"] == "before_restore" and call["path"] in ("/v1/tokens", "/v1/fleet", "/v1/monitors"):
            lost = lost_from_table(a, call) if call["status"] == 200 else ["all of it"]
            yield unless(not lost, call["t"], lambda: f"before a restore, {a.describe(call)}, without {some(lost)}")


def lost_from_table(a, call):
    """The changes that were confirmed well before this read, and that it does not show."""
    earlier = lambda changes: {name for name, at in changes.items() if at + CHANGES_SPREAD_S < call["t"]}
    table = a.world.json(call["reply"])
    if call["path"] == "/v1/tokens":
        created, _, revoked = a.tokens
        tokens = {token["name"]: token["revoked_at"] for token in table["tokens"]}
        return (earlier(created) - tokens.keys()) | {name for name in earlier(revoked) if not tokens.get(name)}
    if call["path"] == "/v1/fleet":
        enrolled, doubted, removed = a.members
        hosts = {agent["host"] for agent in table["registry"]["agents"] if agent["until"] is None}
        kept = {host for host in earlier(enrolled) if doubted.get(host, inf) > call["t1"]}
        return (kept - hosts) | (earlier(removed) & hosts)
    monitors = {monitor["name"]: monitor["where"] for monitor in table["monitors"]}
    return {name for name, settings, _ in a.monitors if monitors.get(name) != settings["where"]}


# Answers


@promise("D1", "with a path to every store and three ready queriers, answers are saved and verified")
def due_answers(a):
    misses = Counter(
        (miss.split(":")[0], period.queriers_were_calm)
        for ask, period, miss in a.due
        if miss and not a.world.was_replaying(ask.t)
    )
    a.remarks["D1"] += [
        f"{number} {how} {'with no fault among the queriers' if was_calm else 'while a querier had a fault'}"
        for (how, was_calm), number in misses.items()
    ]
    return a.due_when(lambda ask, period: True)


@promise("D2", "every match is counted, or listed as unheard or switched off")
def every_match_is_accounted_for(a):
    for answer in a.answers:
        if answer.evidence:
            lost = {host for host in answer.hosts_in("no_match", "not_asked") if answer.truth[host] == {MATCH}}
            yield unless(not lost, answer.t, lambda: f"{answer} neither counts nor lists {some(lost)}, which match")
        else:
            members = [host for host, at in a.members[0].items() if at < answer.t - 60 and host not in a.members[1]]
            allowed = (answer.count or 0) + answer.unheard_count + answer.switched_off + answer.failed_count
            allowed += answer.dormant or 0
            yield unless(
                answer.true_count(members)[0] <= allowed,
                answer.t,
                lambda: f"unsaved {answer} allows for {allowed} matches of {answer.true_count(members)[0]}",
            )


@promise("D3", "a verified answer's interval holds the true count 95% of the time", may_fail=0.05)
def interval_holds(a):
    for answer in a.proven:
        if answer.status == "verified":
            least, most = answer.true_count(answer.states)
            yield unless(
                answer.interval[0] <= most and least <= answer.interval[1],
                answer.t,
                lambda: f"{answer} has the interval {answer.interval}, and {least} match",
            )


@promise("D4", "a host that is down is listed, and so is a store that is")
def the_silent_are_listed(a):
    for answer in a.proven:
        period = answer.period
        silent = (
            {host for host in answer.states if answer.was_silent(host) and not period.may_have_clone(host)}
            if period.down or period.sure_cuts
            else set()
        )
        stores = defaultdict(set)
        for host in answer.states:
            stores[a.world.nodes[host]["store"]].add(host)
        dark = {store for store, hosts in stores.items() if hosts <= silent and hosts & answer.hosts_in("unheard")}
        if heard := silent & answer.hosts_in(*HEARD):
            yield broken(answer.t, f"{answer} heard {some(heard)}, which were down or had no path")
        elif silent:
            yield unless(
                dark <= set(answer.unheard_stores),
                answer.t,
                lambda: f"{answer} does not list the stores {some(dark - set(answer.unheard_stores))}",
            )


@promise("D5", "only hosts that gave notice, and have not come back, count as switched off")
def switched_off_gave_notice(a):
    for answer in a.proven:
        lately = a.during(answer.t - 10, answer.period.b)
        for host in answer.hosts_in("switched_off") - a.world.clones.keys():
            stops = [
                fault for fault in a.world.faults[host] if fault.how == "TERM" and fault.possibly_from < answer.period.b
            ]
            yield unless(
                stops and (stops[-1].ended > answer.t - 10 or not lately.queriers_were_calm),
                answer.t,
                lambda: (
                    f"{answer} has {host} as switched off, "
                    + (
                        f"{answer.t - stops[-1].ended:.0f} s after it started again"
                        if stops
                        else "and it was never stopped"
                    )
                ),
            )


@promise("D6", "evidence holds by docs/evidence.md, and gives the answer's count, estimates, interval and status")
def evidence_gives_the_answer(a):
    yield unless(
        a.world.registry["fleet_key"] == a.world.run["fleet_key"],
        a.world.ended,
        lambda: "the registry's first key has changed",
    )
    for answer in a.proven:
        rules, _, supported = answer.examined
        given = {**answer.body, "hosts": sorted(answer.hosts)}
        differ = [
            f"{name} is {given.get(name)}, not {value}"[:120]
            for name, value in supported.items()
            if given.get(name) != value
        ]
        yield unless(not rules and not differ, answer.t, lambda: f"{answer}: {some(rules + differ)}")


def keys_in_each_history(a):
    """A restore that loses an answer frees its key."""
    for (_, key), asks in a.keys.items():
        lost_at = next((ask.answer.undone_by["t1"] for ask in asks if ask.answer and ask.answer.undone_by), inf)
        yield key, [ask for ask in asks if ask.t < lost_at]
        yield key, [ask for ask in asks if ask.t >= lost_at]


@promise("D7", "all answers under one idempotency key are saved, and are the same bytes")
def keys_give_one_answer(a):
    for key, asks in keys_in_each_history(a):
        if given := [ask for ask in asks if ask.answer]:
            ids = {ask.answer.id for ask in given}
            yield unless(
                len({ask.event["reply"] for ask in given}) == 1 and given[0].reply["saved"],
                given[-1].t,
                lambda: f"{key} gave the answers {some(ids)}, or one that is not saved",
            )
            for ask in asks:  # Once an answer is saved under it, a querier that is in touch must return that.
                is_repeat = (ask.body["where"], ask.body.get("group_by"), ask.body.get("patience_ms")) == (
                    given[0].answer.where,
                    given[0].answer.group_by,
                    given[0].body.get("patience_ms"),
                ) and ask.t > given[0].t1
                if is_repeat and "timeout_ms" not in ask.body and a.during(ask.t, ask.t1).queriers_were_calm:
                    yield unless(ask.answer, ask.t, lambda: f"a repeat of {key}: {a.describe(ask.event)}")
    a.remarks["D7"].append(
        f"{sum(sum(bool(ask.answer) for ask in asks) > 1 for asks in a.keys.values())} keys were answered more "
        "than once"
    )


@promise("D8", "a key belongs to one token and one question")
def keys_are_not_shared(a):
    users = defaultdict(set)
    for ask in a.asks:
        users[ask.key].add((ask.token, ask.body["where"], ask.body.get("group_by")))
    for ask in a.asks:
        if ask.key and len(users[ask.key]) > 1 and ask.status:
            is_own = not ask.answer or (ask.answer.asked_by, ask.answer.where, ask.answer.group_by) == (
                ask.token,
                ask.body["where"],
                ask.body.get("group_by"),
            )
            is_taken = sum(token == ask.token for token, _, _ in users[ask.key]) > 1
            yield unless(
                is_own and (ask.status != 422 or is_taken),
                ask.t,
                lambda: (
                    f"{ask.token} asked `{ask.body['where']}` under {ask.key}, and got "
                    f"{ask.answer or a.said(ask.event)}"
                ),
            )


@promise("D9", "a saved answer's lists of hosts are those of its evidence, at any querier and any later time")
def lists_are_whole(a):
    for call, answer, part in a.reads:
        if (
            "state=" in part
            and answer.evidence
            and call["status"]
            and (call["status"] == 200 or a.during(call["t"], call["t1"]).queriers_were_calm)
            and call["status"] != 403
        ):
            state, text = part.split("state=")[1], a.world.texts[call["reply"]]
            expected = {
                "withheld": answer.named(answer.evidence["withheld"]),
                "unheard": answer.hosts_in("unheard", "away"),
                "cut_off": answer.named(protocol.members_of(answer.evidence["hosts"]["cut_off"])),
            }.get(state, answer.hosts_in(state))
            listed = call["status"] == 200 and (
                json.loads(text)["hosts"]
                if part.startswith("/hosts")
                else [json.loads(line)["host"] for line in lines_of(text)]
            )
            yield unless(
                listed is not False and sorted(listed) == sorted(expected),
                call["t"],
                lambda: f"{a.describe(call)}, and differs from the evidence in {some(set(listed or []) ^ expected)}",
            )


@promise("D10", "each match is in one group, and exact groups are exact")
def groups_are_right(a):
    for answer in (answer for answer in a.proven if answer.group_by and answer.count is not None):
        values = {
            host: {questions.group_value(answer.group_by, facts) for facts in answer.facts(host)}
            for host in answer.hosts_in("matched")
        }
        for host in values.keys() & answer.period.possible.keys():
            values[host].add("")  # It may have no fresh reading yet.
        saved = protocol.saved_groups(answer.evidence)
        wrong = [
            f"{it['host']} signed another value than {saved[it['agent']][1]}"
            for it in answer.evidence["witnesses"]
            if saved.get(it["agent"], (0, None))[1]
            and protocol.fingerprint(answer.evidence, saved[it["agent"]][1]) != it["fingerprint"]
        ]
        unnamed = {}
        for agent, (group, value) in saved.items():
            host = answer.registry["agents"][agent]["host"]
            if value is None:  # Its hosts failed after their receipts.
                unnamed[group] = unnamed.get(group, values[host]) & values.pop(host)
            elif questions.value_as_saved(answer.group_by, value) not in values[host]:
                wrong.append(f"{host} has {value}")
        if not all(unnamed.values()) or len(unnamed) != (answer.unnamed_groups or 0):
            wrong.append("the unnamed groups are wrong")
        if unnamed and answer.status == "verified" and all(ask.has_full_time for ask in answer.asks):
            # A text may be lacking only if a fault can have kept every host of its group from sending it.
            period = answer.period
            for querier in a.world.queriers[: period.queriers_were_calm]:
                in_reach = {
                    group
                    for agent, (group, value) in saved.items()
                    if value is None and period.should_be_heard(querier, answer.registry["agents"][agent]["host"])
                }
                wrong += [f"{len(in_reach)} groups are unnamed, and their hosts were in reach"] * bool(in_reach)
        sizes = sorted(Counter(group for group, _ in saved.values()).values(), reverse=True)
        if saved and sorted((group["count"] for group in answer.groups), reverse=True) != sizes[:100]:
            wrong.append("the groups that are shown are not the hundred largest")
        if answer.status == "verified" and not answer.groups_exact and not any("" in it for it in values.values()):
            wrong.append("the groups are not exact")
        named = (group for group in answer.groups if not group.get("unnamed"))
        groups = {questions.value_of_group(answer.group_by, group): group for group in named}
        lists_all = answer.groups_exact and not answer.other_groups
        for value in groups.keys() | (set().union(*values.values()) if lists_all else set()):
            least, most = sum(it == {value} for it in values.values()), sum(value in it for it in values.values())
            group = groups.get(value, {"count": 0, "interval": [0, 0]})
            if (
                answer.groups_exact
                and not least <= group["count"] <= most
                or group["interval"][0] > most
                or value in groups
                and group["interval"][1] < least
            ):
                wrong.append(f"{value} has {group['count']} {group['interval']} for {least}")
        shown = answer.groups + [answer.other_groups] * (len(answer.groups) >= 100 and bool(answer.other_groups))
        if answer.groups_exact and sum(group["count"] for group in shown) != answer.count:
            wrong.append("the groups do not add up")
        yield unless(not wrong, answer.t, lambda: f"{answer} by {answer.group_by}: {some(wrong)}")


@promise("D11", "a verified estimate is within 15% of the count", may_fail=0.05)
def estimates_are_near(a):
    return (
        unless(abs(it.estimate - it.count) <= 0.15 * it.count, it.t, lambda: f"{it} has the estimate {it.estimate}")
        for it in a.answers
        if it.status == "verified" and it.count
    )


@promise("D12", "a host whose verdict changed over `facts_age_s` ago gives the new one")
def changes_are_seen(a):
    for answer in a.proven:
        age = questions.greatest_age(answer.where, answer.group_by)
        yield unless(
            answer.facts_age_s == age,
            answer.t,
            lambda: f"{answer} has a `facts_age_s` of {answer.facts_age_s}, and docs/questions.md gives {age}",
        )
        wrong = a.wrong_verdicts(answer)
        for host in answer.hosts_in(*HEARD) if age else ():
            if {
                questions.verdict(answer.where, facts)
                for facts in a.world.facts_of(host, answer.t - age - 20, answer.t)
            } - answer.truth[host]:
                yield unless(
                    host not in wrong,
                    answer.t,
                    lambda: f"{answer} has {host} as {wrong[host]}, which it had ceased to be over {age} s before",
                )


@promise("D13", "a host that lacks a fact fails and is never clean, and a question that mostly fails is not verified")
def failures_are_not_clean(a):
    for answer in a.proven:
        if failing := {host for host in answer.hosts_in(*HEARD) if answer.truth[host] == {ERROR}}:
            is_mostly = len(failing) >= 0.75 * len(answer.hosts_in(*HEARD) & answer.scope)
            yield unless(
                failing <= answer.hosts_in("failed")
                and answer.interval[1] >= answer.count + len(failing)
                and not (is_mostly and answer.status == "verified"),
                answer.t,
                lambda: f"{answer}, with the interval {answer.interval}, although {len(failing)} hosts lack its facts",
            )


@promise("D14", "silence is judged within the question's scope")
def scope_is_judged(a):
    for answer in a.proven:
        if len(answer.scope) < len(answer.states):
            silent = {
                host
                for host in answer.scope
                if answer.was_silent(host) and answer.states[host] not in ("switched_off", "dormant")
            }
            coverage = answer.evidence["coverage"]
            is_right = (
                sum(coverage["scope"].values()) + coverage.get("dormant_in_scope", 0) == len(answer.scope)
                and not answer.hosts_in("not_asked") & answer.scope
            )
            yield unless(
                is_right and (len(silent) * 5 < max(len(answer.scope), 1) or answer.status == "suspect"),
                answer.t,
                lambda: (
                    f"{answer} has the scope {answer.evidence['coverage']['scope']}, and truly {len(silent)} of "
                    f"{len(answer.scope)} were silent"
                ),
            )


@promise("D15", "too many hosts down without notice make the answer suspect")
def too_much_silence(a):
    for answer in a.proven:
        silent = (
            {
                host
                for host in answer.scope
                if answer.was_silent(host) and answer.states[host] not in ("switched_off", "away", "dormant")
            }
            if answer.period.down or answer.period.sure_cuts
            else ()
        )
        if len(silent) >= max(10, 0.03 * len(answer.states)):
            yield unless(answer.status == "suspect", answer.t, lambda: f"{answer}, with {len(silent)} hosts silent")


@promise("D16", "a host that was stopped cleanly counts as switched off, so a fleet at night is verified")
def night_is_no_attack(a):
    for ask, period, miss in a.due:
        if ask.answer and ask.answer.evidence and (off := set(filter(period.gave_notice, ask.answer.states))):
            unheard = off & ask.answer.hosts_in("unheard", "away")
            yield unless(
                not unheard and not (miss and period.queriers_were_calm),
                ask.t,
                lambda: miss or f"{ask.answer} has {some(unheard)} as unheard, and not as switched off",
            )


@promise("D17", "a hidden host that checks in is never away")
def hidden_is_not_away(a):
    period_s, away = a.world.run["check_in_s"], 0
    for answer in a.proven:
        for host in answer.hosts_in("unheard", "away"):
            away += answer.states[host] == "away"
            if host not in a.during(int(answer.t) - 1.5 * period_s, int(answer.t) + 6).possible:
                yield unless(
                    answer.states[host] != "away",
                    answer.t,
                    lambda: f"{answer} has {host} as away, and it had been running for over a period",
                )
    a.remarks["D17"].append(f"a host was away {away} times")


@promise("D18", "earlier matches that fall silent together make the answer suspect")
def known_matches_are_missed(a):
    for ask in a.asks:
        if ask.purpose == "known_outbreak" and ask.answer:
            yield unless(
                ask.answer.status != "verified",
                ask.t,
                lambda: (
                    f"{ask.answer}, with the interval {ask.answer.interval}, while four hosts that had testified "
                    "were hidden"
                ),
            )


@promise("D19", "a host with a clone is never called clean, and the clone is listed")
def clones_are_not_clean(a):
    for host, clone in ((host, clone) for host, clones in a.world.clones.items() for clone in clones):
        started = a.world.starts[clone["node"]][0]["t"]
        started = max(
            [started] + [fault.ended for fault in a.world.faults[host] if fault.is_possible(started, started)]
        )  # Until the original woke, it was the copy's turn.
        warned = (
            answer.period.b
            for answer in a.answers
            if answer.t > started and any(f"clones of {host}" in warning for warning in answer.warnings)
        )
        found = min(started + CLONE_IS_FOUND_S, next(warned, inf))
        for answer in a.proven:
            if found < answer.t and answer.period.b < clone["surely_until"] and host in answer.scope:
                is_doubted = (
                    answer.states[host] == "matched"
                    or answer.states[host] == "unheard"
                    and (answer.count is None or answer.count >= 9 or answer.status == "suspect")
                )
                yield unless(
                    is_doubted,
                    answer.t,
                    lambda: (
                        f"{answer} has {host} as {answer.states[host]}, {answer.t - started:.1f} s after it and "
                        f"its {'exact ' * clone['is_exact']}copy were both running"
                    ),
                )
        lists = [
            a.world.json(call["reply"])
            for call in a.calls
            if call["path"] == "/v1/clones" and started < call["t"] < clone["surely_until"]
        ]
        yield unless(
            any(it["host"] == host for listed in lists for it in listed.get("clones", [])),
            started,
            lambda: f"the clone of {host} was never listed",
        )
        names = {agent["host"] for agent in a.world.registry["agents"] if agent["until"] is None}
        yield unless(
            {host, clone["node"]} <= names,
            started,
            lambda: f"after `enrol --new-identity`, {host} and {clone['node']} are not both members",
        )


@promise("D20", "every answer says who asked, and repeats the question")
def answers_fit_their_requests(a):
    for ask in (ask for ask in a.asks if ask.answer):
        yield unless(
            [ask.reply.get(name) for name in ("asked_by", "where", "group_by")]
            == [ask.token, ask.body["where"], ask.body.get("group_by")],
            ask.t,
            lambda: f"{ask.token} asked {ask.body}, and got {ask.answer} of {ask.reply['asked_by']}",
        )


@promise("D21", "a question that is malformed, too long or too costly is refused")
def bad_questions_are_refused(a):
    return (
        unless(ask.status in (400, 503), ask.t, lambda: f"`{ask.body['where'][:40]}` got {ask.status}")
        for ask in a.asks
        if ask.purpose == "bad_question" and ask.status
    )


@promise("D22", "hosts whose facts never changed give the verdict that the language defines")
def the_language_is_as_documented(a):
    for answer in a.proven:
        wrong = {
            host: verdict
            for host, verdict in a.wrong_verdicts(answer).items()
            if len(a.world.facts_of(host, answer.t - 60, answer.period.b)) == 1
        }
        yield unless(not wrong, answer.t, lambda: f"{answer}: {some(wrong.items())}")


@promise("D23", "`tallyproof ask` fails over, is in time, and exits with its answer's code")
def the_command_line_fails_over(a):
    for ask in (ask for ask in a.asks if not ask.querier):
        period, answer = a.during(ask.t, ask.t1), ask.answer
        code = {"verified": 0 if answer.saved else 6, "suspect": 3, "incomplete": 4}[answer.status] if answer else 5
        if any(period.majority_of(it) and period.reaches_every_store(it) for it in a.world.queriers):
            is_enough = answer and answer.saved
        else:  # A fleet that is slow may refuse with 429.
            is_enough = (
                answer
                or ask.reply.get("code") in ("overloaded", "too_many_requests")
                or (
                    not period.has_majority()
                    and ask.reply.get("code") in ("no_majority", "leader_lost", "not_ready", "not_saved")
                )
                or all(it in period.possible for it in a.world.queriers)
            )
        yield unless(
            ask.code == code and ask.t1 - ask.t <= DEADLINE_S + PROCESS_STARTS_S and is_enough,
            ask.t,
            lambda: (
                f"it exited with {ask.code} after {ask.t1 - ask.t:.1f} s: {answer or ask.reply.get('reason')} "
                f"{'' if not answer or answer.saved else 'not saved '}{ask.err.strip()!r}"
            ),
        )


@promise("D24", "`tallyproof verify` accepts true evidence, and rejects altered evidence and other keys")
def verify_is_right(a):
    for run in a.commands("verify"):
        answer, shown = a.by_id.get(run["answer"]), a.world.json(run["out"])
        is_right = (
            run["code"] == 1
            if run["purpose"] == "false_evidence"
            else run["code"] == 0
            and all(shown.get(name) == answer.body[name] for name in ("count", "status", "interval"))
        )
        yield unless(
            is_right,
            run["t"],
            lambda: (
                f"it exited with {run['code']} on {run['purpose'].replace('_', ' ')} of {answer}: {run['err'].strip()}"
            ),
        )


@promise("D25", "no question is refused as overload at this modest rate")
def no_false_overload(a):
    return (unless(ask.status != 429, ask.t, lambda: a.describe(ask.event)) for ask, _, _ in a.due)


@promise(
    "D26", "a host that has not finished a scan is never clean, scans do finish, and an indicator's name is used once"
)
def indicators_are_right(a):
    for answer in (answer for answer in a.proven if "indicators" in answer.where):
        wrong, heard = a.wrong_verdicts(answer), answer.hosts_in(*HEARD) & answer.scope
        yield unless(
            not wrong and (answer.status != "verified" or len(answer.hosts_in("failed")) < 0.2 * len(heard)),
            answer.t,
            lambda: (
                f"{answer} failed on {len(answer.hosts_in('failed'))} hosts, and has these wrong verdicts: "
                f"{some(wrong.items())}"
            ),
        )
    for run in (run for run in a.commands("indicator", "publish") if run["purpose"] or run["code"] == 0):
        if run["purpose"] == "indicator_again":
            yield unless(run["code"], run["t"], lambda: f"{run['words'][2]} was published twice")
        elif a.during(run["t"], run["t1"] + 8).queriers_were_calm:
            last = [answer for answer in a.proven if answer.where == f'indicators["{run["words"][2]}"]'][-1]
            late = {
                host
                for host in last.hosts_in("failed")
                if last.truth[host] != {ERROR} and host not in a.during(run["t"] - 10, last.t).possible
            }
            yield unless(
                len(late) < 0.2 * len(last.states),
                last.t,
                lambda: f"{last.t - run['t1']:.0f} s after it was published, {some(late)} had not scanned",
            )


# Relays


def relay_faults(a, period):
    relays = {name for name, node in a.world.nodes.items() if node["role"] == "relay"}
    return any(
        name in relays and fault.how != "unborn"
        for name, fault in period.down.items()
        if period.a - fault.surely_from < 30
    )


@promise("D28", "relays that fail, with a path left, only slow answers")
def one_path_is_enough(a):
    return a.due_when(lambda ask, period: period.queriers_were_calm and relay_faults(a, period))


def convicted_in(answer: Answer) -> set[str]:
    proofs = answer.evidence["proofs"] if answer.evidence else ()
    return {answer.registry["relays"][proof["report"]["relay"]]["name"] for proof in proofs}


def forgers(a: Audit, since: float, until: float) -> set[str]:
    """The relays that signed lies in this time, or had done so and were not yet let back in."""
    notes = (note for note in a.world.notes("hostile_relays") if note["began"] <= until and since <= note["t"])
    return {relay for note in notes for relay, mode in note["modes"].items() if mode in ("forge", "replay", "frame")}


@promise("D29", "no honest relay is proven or quarantined")
def nobody_is_framed(a):
    for answer in a.answers:
        proven = {it["relay"] for it in answer.named_relays if it["proven"]} | convicted_in(answer)
        yield unless(
            proven <= forgers(a, answer.t, answer.period.b),
            answer.t,
            lambda: f"{answer} names {answer.named_relays}",
        )
    for call in (call for call in a.calls if (call["method"], call["path"]) == ("GET", "/v1/quarantine")):
        yield unless(
            {it["relay"] for it in a.world.json(call["reply"]).get("relays", [])} <= forgers(a, call["t"], call["t1"]),
            call["t"],
            lambda: f"{call['querier']} has a relay in quarantine",
        )


@promise("D30", "a relay is named only if it or its links, or those above it, had a fault")
def names_have_a_cause(a):
    for answer in a.answers:
        lately = a.during(int(answer.t) - 150, int(answer.t) + 6)
        troubled = set(lately.possible).union(*(cut.victims for cut in lately.possible_cuts))
        above = lambda relay: {
            top
            for layout in a.world.paths(answer.t, answer.t)
            for paths in layout.values()
            for top, low in paths
            if low == relay
        }
        blameless = [
            it["relay"]
            for it in answer.named_relays
            if it["relay"] not in troubled and not above(it["relay"]) & troubled
        ]
        yield unless(not blameless, answer.t, lambda: f"{answer} names {some(blameless)}")
    a.remarks["D30"].append(f"{sum(bool(answer.named_relays) for answer in a.answers)} answers named a relay")


@promise("D32", "a relay that never ran gets no paths, a removed one loses them, and no store is cut off")
def relays_come_and_go(a):
    removed = {run["words"][2]: run["t1"] for run in a.commands("relay", "remove") if run["code"] == 0}
    for seen_at, registry in a.world.registries:
        used = {
            registry["relays"][at]["name"]
            for node in registry["stores"] + registry["relays"]
            for at in node.get("relays", node.get("parents"))
        }
        wrong = {relay for relay in used if not a.world.starts[relay] or removed.get(relay, inf) < seen_at - 15}
        yield unless(
            not wrong, seen_at, lambda: f"version {registry['version']} of the registry has paths through {some(wrong)}"
        )
    changes = [scene["t"] for scene in a.world.events["scene"] if scene["name"] == "relays_join_and_leave"]
    yield from a.due_when(lambda ask, period: period.queriers_were_calm and any(0 < ask.t - at < 20 for at in changes))


@promise("D34", "a broken LAN costs no answer")
def lans_are_optional(a):
    is_on_a_lan = lambda cut: cut.cut["senders"] | cut.cut["receivers"] <= a.world.facts.keys()
    return a.due_when(lambda ask, period: period.queriers_were_calm and any(map(is_on_a_lan, period.sure_cuts)))


# Queriers and the ledger


@promise("D35", "any two queriers can be down")
def two_can_be_down(a):
    return a.due_when(
        lambda ask, period: (
            sum(it in period.down and period.a - period.down[it].surely_from > 1 for it in a.world.queriers) == 2
        )
    )


@promise(
    "D36", f"a leader or sweeper that dies, freezes or is cut off is replaced within {NEW_LEADER_WITHIN_S} s"
)
def leaders_are_replaced(a):
    waits = []
    for note in a.world.notes("leader_must_be_replaced"):
        old, period = note["node"], a.during(note["t"], note["t"] + NEW_LEADER_WITHIN_S)
        others = [it for it in a.world.queriers if it != old and period.majority_of(it)]
        if others and period.reaches_every_store(others[0]):
            waits.append(
                min(
                    a.world.first_status(it, note["t"], lambda status: status[note["role"]] not in (None, old))
                    for it in others
                )
                - note["t"]
            )
            yield unless(
                waits[-1] <= NEW_LEADER_WITHIN_S, note["t"], lambda: f"{old} was replaced only after {waits[-1]:.1f} s"
            )
    a.remarks["D36"].append(f"the slowest took {max(waits, default=0):.1f} s")


@promise("D37", "no saved answer gets a 404")
def no_false_404(a):
    return (
        unless(call["status"] != 404, call["t"], lambda: a.describe(call)) for call, _, _ in a.reads if call["status"]
    )


@promise(
    "D38", "a restarted querier answers nothing until it can have caught up, and all are ready soon after each fault"
)
def restarts_wait_and_end(a):
    for ask in (ask for ask in a.asks if ask.querier and ask.status):
        started = a.life_began(ask.querier, ask.t)["t"]
        if ask.t1 - started < 30 and len(a.during(started, ask.t1).may_reach(ask.querier)) < 4:
            yield unless(
                not ask.answer or ask.answer.t < started,
                ask.t,
                lambda: f"{ask.querier} gave {ask.answer}, having reached under three others since it started",
            )
    for it in a.world.events["settled"]:
        yield unless(
            it["all_ready"],
            it["t"],
            lambda: f"the queriers were not all ready {it['ready_at'] - it['t']:.0f} s after the faults ended",
        )
    a.remarks["D38"].append(
        f"all were ready after at most {max(it['ready_at'] - it['t'] for it in a.world.events['settled']):.1f} s"
    )


@promise("D39", "a querier that has had no majority for 3 s is not ready")
def readiness_is_true(a):
    for querier, statuses in a.world.statuses.items():
        for status, after in zip(statuses, statuses[1:]):
            for t in range(int(status["t1"]) + 1, int(after["t"])):
                if (
                    status["readyz"]
                    and len((period := a.during(t - 3, t)).may_reach(querier)) < 3
                    and period.is_running(querier)
                ):
                    yield unless(
                        status["readyz"] != 200,
                        t,
                        lambda: f"{querier} was ready, and could reach only {some(period.may_reach(querier))}",
                    )


def full_disks(a):
    for querier, fault in ((querier, fault) for querier, fault in a.world.troubles if fault.how != "replaced"):
        began, ended = fault.possibly_from, fault.ended
        # Only a write finds that a disk is full, and a follower is given none while there is no majority.
        is_alone = set(a.during(began, ended).possible) & set(a.world.queriers) == {querier}
        if fault.how == "full" and is_alone and ended - began > FULL_DISK_IS_NOTICED_S:
            noticed = a.world.first_status(querier, began, lambda status: status["readyz"] != 200)
            yield unless(
                noticed < began + FULL_DISK_IS_NOTICED_S, began, lambda: f"{querier} stayed ready on a full disk"
            )
        later = ended + FREED_DISK_REJOINS_S
        others = {
            it
            for it, faults in a.during(ended + 1, later).possible.items()
            if any(it.ended > ended + 1 for it in faults)
        }
        ready = a.world.first_status(querier, ended, lambda status: status["readyz"] == 200)
        if len(others & set(a.world.queriers)) <= 2:
            yield unless(
                ready < later or a.world.is_ready_at(querier, later),
                ended,
                lambda: f"{querier} was ready only {ready - ended:.0f} s after its disk worked again",
            )


@promise(
    "D40", "a querier whose disk is damaged or full gives no damaged answer, stops being ready, and repairs itself"
)
def damage_is_repaired(a):
    yield from full_disks(a)
    for querier, start in (
        (querier, start)
        for querier in a.world.queriers
        for start in a.world.starts[querier]
        if start["disk"] == "damaged"
    ):
        ready = a.world.first_status(querier, start["t"], lambda status: status["readyz"] == 200)
        yield unless(ready - start["t"] < 60, start["t"], lambda: f"{querier} was not ready a minute after it started")
        for call, answer, part in a.reads:
            if (
                call["querier"] == querier
                and call["t"] > start["t"]
                and call["status"] in (200, 404)
                and part in ("", "/evidence")
                and a.life_began(querier, call["t"]) is start
            ):
                yield unless(
                    a.world.json(call["reply"]) == (answer.evidence if part else answer.body | {"saved": True}),
                    call["t"],
                    lambda: f"{a.describe(call)}, and not what was saved",
                )


@promise("D41", "on SIGTERM a querier finishes the questions in flight")
def stops_gracefully(a):
    for stop in (it for it in a.world.events["signal"] if it["signal"] == "TERM" and it["node"] in a.world.queriers):
        for ask in a.asks:
            if (
                ask.querier == stop["node"]
                and ask.t + 0.05 < stop["t"] < ask.t1
                and ask.has_full_time
                and not ask.key
                and not ask.purpose
            ):
                yield unless(
                    ask.reply.get("saved"),
                    ask.t,
                    lambda: (
                        f"{stop['t'] - ask.t:.2f} s before SIGTERM: {ask.answer or a.describe(ask.event)}, and it "
                        "was not saved"
                    ),
                )


@promise("D42", "a restored backup has all that was saved before it began, and nodes follow by themselves")
def restores_are_whole(a):
    for run in (run for run in a.runs if run["purpose"] == "must_work"):
        yield unless(
            run["code"] == 0,
            run["t"],
            lambda: f"`{' '.join(run['words'][:3])}` exited with {run['code']}: {run['err'].strip()}",
        )
    for restore in a.world.events["restore"]:
        yield from is_kept_to_the_end(a, restore["backup_at"])
        settled = next(it for it in a.world.events["settled"] if it["t"] > restore["t"])
        yield unless(
            settled["all_ready"] and not settled["missing"],
            settled["t"],
            lambda: f"after the restore a querier was not ready, or no answer heard {some(settled['missing'])}",
        )
        lost = sum(answer.undone_by is restore for answer in a.by_id.values())
        a.remarks["D42"].append(
            f"{lost} answers were from the {restore['t'] - restore['backup_at']:.0f} s after the backup, and lost"
        )


def is_kept_to_the_end(a, saved_before):
    gone = {answer.id for call, answer, _ in a.reads if call["purpose"] == "final" and call["status"] != 200}
    for answer in a.by_id.values():
        if answer.saved_at and answer.saved_at < saved_before and not answer.undone_by:
            yield unless(answer.id not in gone, answer.saved_at, lambda: f"{answer} could not be read at the end")


@promise("D43", "with a retention period, one clock that jumps deletes nothing")
def one_clock_deletes_nothing(a):
    return is_kept_to_the_end(a, max((note["t"] for note in a.world.notes("retention")), default=0))


@promise("D44", "the clocks of hosts and relays do not matter")
def other_clocks_do_not_matter(a):
    spans = [(since, until) for node, _, since, until in a.world.wrong_clocks if node not in a.world.queriers]
    is_wrong = lambda t: any(since < t < until + 10 for since, until in spans)
    yield from a.due_when(lambda ask, period: period.queriers_were_calm and is_wrong(ask.t))
    for answer in (answer for answer in a.answers if is_wrong(answer.t)):
        yield unless(not (wrong := a.wrong_verdicts(answer)), answer.t, lambda: f"{answer}: {some(wrong.items())}")


# Access, enrolment and keys


def refused(a, purpose):
    return (
        unless(
            not 200 <= call["status"] < 300, call["t"], lambda: f"with the token {call['token']}, {a.describe(call)}"
        )
        for call in a.calls
        if call["purpose"] == purpose and call["status"]
    )


@promise("D46", "a token does only what its role allows")
def roles_hold(a):
    return refused(a, "forbidden")


def token_trials(a):
    created, doubted, revoked = a.tokens
    for call in (call for call in a.calls if call["status"] and (call["token"] or "").startswith("temp-")):
        name = call["token"]
        if call["t1"] < doubted.get(name, inf):
            yield call, call["status"] != 401, lambda: f"with the valid token {name}, {a.describe(call)}"
        elif name in revoked and (call["status"] != 200 or revoked[name] < call["t"]):
            yield (
                call,
                call["status"] != 200,
                lambda: f"{call['t'] - revoked[name]:.1f} s after {name} was revoked, {a.describe(call)}",
            )


@promise("D47", "a revoked token is kept out, and a valid one is never turned away as invalid")
def tokens_are_current(a):
    return (unless(is_kept, call["t"], what) for call, is_kept, what in token_trials(a))


@promise("D48", "every confirmed change is in the audit log once, and no token's name is used twice")
def changes_are_logged(a):
    logged = Counter(
        (entry["action"], entry["subject"].split()[0] if entry["subject"] else "")
        for entry in a.stream("audit", "audit")
    )
    (created, _, revoked), (_, _, removed) = a.tokens, a.members
    confirmed = [
        ("token.create", created),
        ("token.revoke", revoked),
        ("host.revoke", removed),
        ("monitor.set", {name: a.world.began for name, _, _ in a.monitors}),
    ]
    for action, name, at in ((action, name, at) for action, names in confirmed for name, at in names.items()):
        yield unless(
            logged[action, name] == 1 or action != "token.create" and logged[action, name],
            at,
            lambda: f"{action} of {name} is logged {logged[action, name]} times",
        )
    tokens = {
        token["name"] for call in a.finals("/v1/tokens") for token in a.world.json(call["reply"]).get("tokens", [])
    } - {"admin"}
    yield unless(
        tokens == {name for action, name in logged if action == "token.create"},
        a.world.ended,
        lambda: "the tokens are not those that the log says were created",
    )
    made = Counter(
        call["body"]["name"]
        for call in a.calls
        if (call["method"], call["path"], call["status"]) == ("POST", "/v1/tokens", 201)
    )
    yield from (
        unless(times == 1, created[name], lambda: f"{name} was created {times} times") for name, times in made.items()
    )


@promise("D49", "a sensitive fact is neither asked about nor shown without the right")
def secrets_are_kept(a):
    yield from refused(a, "sensitive")
    for call in a.calls:
        if (
            call["token"] != "admin"
            and call["status"]
            and (call["purpose"] == "peek" or "/streams/" in call["path"] or "secret-" in a.world.texts[call["reply"]])
        ):
            yield unless(
                "secret-" not in a.world.texts[call["reply"]],
                call["t"],
                lambda: f"with the token {call['token']}, {a.describe(call)} and a sensitive value",
            )


def is_still_to_follow(a, changed_at, answer):
    """Only an answer that says that its restore is unfinished may lack a change that the backup lacks."""
    restore = a.world.restore_that_undoes(changed_at)
    is_soon = restore and restore["t"] < answer.t < restore["t1"] + RESTORE_IS_FOLLOWED_S
    return is_soon and answer.evidence["coverage"].get("registry_incomplete")


@promise("D51", f"a revoked host is in no later answer, and an enrolled one in all from {ENROLLED_WITHIN_S} s on")
def membership_is_current(a):
    enrolled, doubted, revoked = a.members
    for answer in a.proven:
        # A querier that is cut off may answer with the hosts that it last knew.
        ask = answer.asks[0] if answer.asks else None
        if ask and not (ask.querier and not a.during(ask.t, ask.t1).majority_of(ask.querier)):
            wrong = {
                host
                for host, at in enrolled.items()
                if at + ENROLLED_WITHIN_S < answer.t
                and answer.period.b < doubted.get(host, inf)
                and host not in answer.states
            }
            wrong -= {host for host in wrong if is_still_to_follow(a, enrolled[host], answer)}
            wrong |= {
                host
                for host, at in revoked.items()
                if at < answer.t and host in answer.states and not is_still_to_follow(a, at, answer)
            }
            yield unless(
                not wrong,
                answer.t,
                lambda: (
                    f"{answer} is by a registry that is out of date about "
                    + some(
                        f"{host} ({answer.t - revoked.get(host, enrolled[host]):.2f} s ago)"
                        if revoked.get(host, inf) < answer.t
                        else f"{host} (enrolled {answer.t - enrolled[host]:.2f} s ago)"
                        for host in wrong
                    )
                ),
            )
    a.remarks["D51"].append(
        f"{sum(at > a.world.events['settled'][0]['t'] for at in enrolled.values())} enrolled and {len(revoked)} "
        "revoked under load"
    )


def enrolments(a, purpose, succeeds):
    for run in a.runs:
        if run["purpose"] == purpose and (not succeeds or a.during(run["t"], run["t1"]).queriers_were_calm):
            yield unless(
                (run["code"] == 0) == succeeds,
                run["t"],
                lambda: (
                    f"`{' '.join(run['words'][:3])}` on {run['on']} ({purpose}) exited with {run['code']}: "
                    f"{run['err'].strip()}"
                ),
            )


@promise("D52", "enrolling is safe to repeat, and a token keeps to its limits")
def enrolment_has_limits(a):
    yield from itertools.chain(enrolments(a, "enrol_again", True), enrolments(a, "beyond_limits", False))
    times = Counter(agent["host"] for agent in a.world.registry["agents"])
    yield unless(
        max(times.values()) == 1, a.world.ended, lambda: f"the registry has {times.most_common(1)[0][0]} more than once"
    )


@promise("D53", "a new key cannot take a running host's name, nor a copy rename it")
def names_are_not_taken(a):
    return enrolments(a, "name_taken", False)


@promise("D54", "a rotation finishes although the leader changes, and questions continue")
def rotations_finish(a):
    for note in a.world.notes("rotation"):
        yield unless(
            note["finished"], note["t"], lambda: f"after {note['t'] - note['began']:.0f} s the keys were {note['keys']}"
        )
        yield from a.due_when(lambda ask, period: period.queriers_were_calm and note["began"] < ask.t < note["t"] + 10)
        a.remarks["D54"].append(f"one took {note['t'] - note['began']:.0f} s")


# Monitors and streams


def state_at(a, events, t, kinds):
    return next(
        (
            event["type"][8:]
            for event in reversed(events)
            if event["type"][8:] in kinds and a.world.when(event["timestamp"]) <= t
        ),
        None,
    )


def steady(a, is_so):
    """Times at which the queriers had been calm for a while, and `is_so` was true of that whole while."""
    times = range(
        int(a.world.events["settled"][0]["t1"]) + MONITOR_NOTICES_S, int(a.world.events["settled"][-1]["t"]), 2
    )
    times = (t for t in times if not a.world.restore_that_undoes(t))  # The events of that time are lost.
    return (t for t in times if (period := a.during(t - MONITOR_NOTICES_S, t)).has_majority() and is_so(period))


def matching(a, where, hosts, since, until):
    return {
        host
        for host in hosts
        if {questions.verdict(where, facts) for facts in a.world.facts_of(host, since, until)} == {MATCH}
    }


def silent_matches(a, answer):
    """By D61 these count too: hosts that gave no verdict, and that truly matched when they last gave one."""
    found = set()
    for host in answer.states.keys() - answer.hosts_in("matched", "no_match"):
        heard = (
            it.t for it in reversed(a.proven) if it.t < answer.t and it.states.get(host) in ("matched", "no_match")
        )
        if last := next(heard, None):
            facts = a.world.facts_of(host, last - MONITOR_NOTICES_S, last)
            found |= {host for it in facts if questions.verdict(answer.where, it) == MATCH}
    return found


def was_clearing(a: Audit, settings: dict[str, Any], event: dict[str, Any]) -> bool:
    """The event says so, and at that time few enough of the hosts in reach truly matched."""
    if not event["data"].get("clearing_since"):
        return False
    t = a.world.when(event["data"]["clearing_since"])
    period = a.during(t - MONITOR_NOTICES_S - DEADLINE_S, t + 1)
    hosts = matching(a, settings["where"], a.members[0].keys() - period.possible.keys(), period.a, period.b)
    return sum(not any(host in cut.victims for cut in period.possible_cuts) for host in hosts) <= settings["above"]


@promise("D60", "a monitor fires when too many hosts match, and only then, and once")
def monitors_fire(a):
    for name, settings, events in a.monitors:
        is_firing, fired_at = False, -inf
        for event in events:
            kind, t, answer = (
                event["type"][8:],
                a.world.when(event["timestamp"]),
                a.by_id.get(event["data"]["answer_id"]),
            )
            if kind in ("firing", "spread"):
                is_backed = (
                    answer
                    and answer.evidence
                    and answer.count == event["data"]["count"]
                    and (kind == "spread" or answer.count + len(silent_matches(a, answer)) > settings["above"])
                )
                # The webhook may have had a `recovered` that a restore lost, so it is told once more.
                is_retold = kind == "firing" and any(fired_at < it["t"] < t for it in a.world.events["restore"])
                fired_at = t if kind == "firing" else fired_at
                yield unless(
                    is_backed and (is_retold or is_firing == (kind == "spread" or was_clearing(a, settings, event))),
                    t,
                    lambda: f"{name} sent {kind} while it was {'' if is_firing else 'not '}firing, for {answer}",
                )
            elif kind == "changed":
                new = set(event["data"]["new_hosts"])
                yield unless(
                    is_firing and new and answer and answer.evidence and new <= answer.hosts_in("matched"),
                    t,
                    lambda: f"{name} sent changed for {some(new)} while {'' if is_firing else 'not '}firing: {answer}",
                )
            is_firing = kind in ("firing", "spread") or is_firing and kind != "recovered"

        def has_outbreak(period):
            querier = next(filter(period.majority_of, a.world.queriers))
            hosts = matching(a, settings["where"], a.members[0], period.a - 2, period.b)
            return sum(period.should_be_heard(querier, host) for host in hosts) > settings["above"]

        for t in steady(a, has_outbreak):
            yield unless(
                state_at(a, events, t, ("firing", "recovered")) == "firing",
                t,
                lambda: f"{name} was not firing, {MONITOR_NOTICES_S} s into an outbreak",
            )


@promise("D61", "a monitor recovers only when its known matches have said no, and does recover")
def monitors_recover(a):
    for name, settings, events in a.monitors:
        known, fired_at, excused = set(), None, set()
        for event in events:
            t, answer = a.world.when(event["timestamp"]), a.by_id.get(event["data"]["answer_id"])
            if event["type"] == "monitor.recovered":
                # A host that has been down since it last matched has not said no either.
                since = lambda host: min(
                    [t - 10]
                    + [fault.possibly_from - 10 for fault in a.world.faults[host] if fault.is_sure(t - 1, t + 1)]
                )
                still = {
                    host for host in known if matching(a, settings["where"], [host], since(host), since(host) + 10)
                }
                # Nor has one that matched all through the alarm, even if it was never heard.
                members = {it for it, at in a.members[0].items() if at < (fired_at or t) and it not in a.members[1]}
                still |= matching(a, settings["where"], members - excused, (fired_at or t) - 10, t)
                yield unless(
                    len(still) <= settings["above"],
                    t,
                    lambda: f"{name} recovered, and {some(still)} had not ceased to match",
                )
                known, fired_at = set(), None
            elif answer and answer.evidence:
                if event["type"] == "monitor.firing" and not fired_at:
                    fired_at, excused = t, answer.hosts_in("away", "dormant")
                known |= answer.hosts_in("matched")
        last = state_at(a, events, inf, ("firing", "recovered"))
        yield unless(
            last != "firing",
            a.world.ended,
            lambda: f"{name} was still firing at the end, with every host cured and heard",
        )


@promise("D62", "every saved event reaches the webhook, signed, in order, and under one ID")
def events_are_delivered(a):
    key, calls = a.world.notes("monitors")[0]["key"].encode(), a.world.events["webhook"]
    saved = {event["id"]: event for _, _, events in a.monitors for event in events}
    for call in calls:
        signature = base64.b64encode(
            hmac.digest(key, f"{call['id']}.{call['timestamp']}.{call['body']}".encode(), hashlib.sha256)
        ).decode()
        sent = json.loads(call["body"])
        is_saved = (
            {**sent, "id": call["id"]} == saved[call["id"]]
            if call["id"] in saved
            else sent["type"] in ("monitor.stopped", "monitor.resumed") or a.world.restore_that_undoes(call["t"])
        )
        yield unless(
            f"v1,{signature}" in call["signature"].split() and is_saved,
            call["t"],
            lambda: f"call {call['id']} ({sent['type']}) is not signed, or is not a saved event",
        )
    for name, _, events in a.monitors:
        accepted = list(
            dict.fromkeys(
                call["id"]
                for call in calls
                if call["status"] == 204 and call["id"] in {event["id"] for event in events}
            )
        )
        for event, taken in itertools.zip_longest(events, accepted):
            yield unless(
                event["id"] == taken,
                a.world.when(event["timestamp"]),
                lambda: f"{event['type']} {event['id']} of {name} was not the next call accepted, which was {taken}",
            )


@promise("D63", "a monitor says when its answers are suspect or have stopped, and when they resume")
def monitors_report_their_health(a):
    calls = [(call["t"], json.loads(call["body"])) for call in a.world.events["webhook"]]
    for scene in (scene for scene in a.world.events["scene"] if scene["name"] == "no_leader_for_over_half_a_minute"):
        for (name, _, _), kind in itertools.product(a.monitors[:2], ("monitor.stopped", "monitor.resumed")):
            was_sent = any(
                25 < t - scene["t"] < 90 and (sent["type"], sent["data"]["monitor"]) == (kind, name)
                for t, sent in calls
            )
            yield unless(was_sent, scene["t"], lambda: f"{name} sent no {kind}, though there was no leader for 35 s")
    hides_much = lambda period: (
        (period.down or period.sure_cuts) and sum(map(period.was_hidden, a.members[0])) > 0.11 * len(a.members[0])
    )
    for name, _, events in a.monitors:
        if name == "patchy":
            kinds = [event["type"] for event in events]
            yield unless(
                "monitor.suspect" in kinds and "monitor.resumed" not in kinds,
                a.world.ended,
                lambda: f"a monitor that fails on three hosts in ten sent {some(set(kinds))}",
            )
            continue
        for t in steady(
            a,
            lambda period: (
                hides_much(a.during(period.b - 7, period.b)) and a.during(period.b - 7, period.b).queriers_were_calm
            ),
        ):
            yield unless(
                state_at(a, events, t, ("suspect", "stopped", "resumed")) in ("suspect", "stopped"),
                t,
                lambda: f"{name} had said nothing, 7 s after relays began to hide much",
            )
        yield unless(
            state_at(a, events, inf, ("suspect", "stopped", "resumed")) in (None, "resumed"),
            a.world.ended,
            lambda: f"{name} never said that it had resumed",
        )


@promise("D64", "an analyst can neither change an admin's monitor nor see its webhook")
def monitors_have_owners(a):
    yield from refused(a, "not_the_owner")
    for call in a.calls:
        if call["path"].startswith("/v1/monitors") and call["token"] != "admin" and call["status"] == 200:
            yield unless(
                not re.search("/hook|whsec_", a.world.texts[call["reply"]]),
                call["t"],
                lambda: f"with the token {call['token']}, {a.describe(call)} and the webhook",
            )


@promise("D65", "every querier streams the same lines, and `follow` loses and repeats none")
def streams_agree(a):
    end = a.world.ended
    for name, by_querier in a.streams.items():
        lines = max(by_querier.values(), key=len)
        for querier, own in by_querier.items():
            yield unless(
                own == lines,
                end,
                lambda: f"{querier} has {len(own)} lines of {name}, which differ from another's {len(lines)}",
            )
        whole = "".join(line + "\n" for line in lines)
        for call in a.calls:
            if call["purpose"] == "before_restore" and call["path"].startswith(f"/v1/streams/{name}"):
                yield unless(
                    call["status"] == 200 and a.world.texts[call["reply"]] in whole,
                    call["t"],
                    lambda: f"before a restore, {a.describe(call)}, and not the lines that were there at the end",
                )
        files = [
            a.world.texts[digest] for it in a.world.events["followed"] if it["stream"] == name for digest in it["files"]
        ]
        followed = [line for text in files for line in lines_of(text) if is_whole(line)]
        for at, (line, written) in enumerate(itertools.zip_longest(lines, followed[: len(lines)])):
            yield unless(
                line == written,
                end,
                lambda: f"line {at + 1} of {name} is {line[:60]}, and `follow` wrote {str(written)[:60]}",
            )
            if line != written:
                break
    streamed = Counter(answer["id"] for answer in a.stream("answers", "answer"))
    yield from (
        unless(streamed[it.id] == 1, it.saved_at, lambda: f"{it} is in the stream {streamed[it.id]} times")
        for it in a.by_id.values()
        if it.saved_at and not it.undone_by
    )
    yield from (
        broken(note["t"], f"`follow {note['stream']}` ended with {note['status']}: {note['stderr']!r}")
        for note in a.world.notes("follow_ended")
    )


def is_whole(line):
    """A crash may leave half a line."""
    try:
        return json.loads(line)
    except ValueError:
        return False


@promise("D66", "what is streamed is saved, and a cursor that a restore lost gets 410")
def streams_are_saved(a):
    for call in (call for call in a.calls if call["purpose"] == "lost_cursor"):
        yield unless(call["status"] == 410, call["t"], lambda: a.describe(call))
    for line in a.stream("answers", "answer"):
        saved = a.by_id.get(line["id"])
        # An answer that its asker was told is not saved may turn up later, and the stream leaves out sensitive groups.
        may_differ = ["saved"] + ["groups", "groups_exact", "unnamed_groups", "warnings"] * (line.get("group_by") == "pin")
        shown = lambda body: {name: value for name, value in body.items() if name not in may_differ}
        yield unless(
            saved and saved.saved_at and line["saved"] and shown(line) == shown(saved.body),
            a.world.when(line["asked_at"]),
            lambda: f"the streamed answer {line['id']} is not as saved",
        )


@promise("D67", "a running host with a path is heard, within a few seconds of any fault's end")
def hosts_are_heard(a):
    """Loss may cost a host one answer, and it is then listed. Three in a row are no accident."""
    missed, once = defaultdict(list), 0
    for ask, period, _ in a.due:
        if (answer := ask.answer) and answer.evidence and not a.world.was_replaying(ask.t):
            for host in answer.scope:
                is_missed = answer.states[host] not in HEARD and period.should_be_heard(ask.querier, host)
                missed[host] = missed[host] + [ask.t] if is_missed else []
                once += is_missed
            lost = {host for host in answer.scope if len(missed[host]) >= 3 and ask.t - missed[host][0] > 2}
            yield unless(
                not lost, ask.t, lambda: f"{answer} is the third or later in a row that has not heard {some(lost)}"
            )
    a.remarks["D67"].append(f"such a host was missed {once} times")


# Added since


@promise("A1", "every verified interval holds the truth")
def every_interval_holds(a):
    for answer in (answer for answer in a.answers if answer.status == "verified"):
        members = {host for host, at in a.members[0].items() if at < answer.t - 60 and host not in a.members[1]}
        least, most = (
            answer.true_count(answer.states if answer.evidence else members)[0],
            answer.true_count(answer.truth)[1],
        )
        yield unless(
            answer.interval[0] <= most and least <= answer.interval[1],
            answer.t,
            lambda: f"{answer} has the interval {answer.interval}, and {least} match",
        )


@promise("A2", "a machine that was replaced, or that has a disk from before a restore, stays out")
def outcasts_stay_out(a):
    spans = [
        (name, fault.surely_from + CHANGES_SPREAD_S, fault.ended)
        for name, fault in a.world.troubles
        if fault.surely_from < inf
    ]
    for name in a.world.queriers:
        starts = a.world.starts[name]
        spans += [
            (name, start["t"] + 0.5, after["t"])
            for start, after in zip(starts, starts[1:])
            if start["disk"] == "undone"
        ]
    for name, since, until in spans:
        was_ready = (
            a.world.is_ready_at(name, since)
            or a.world.first_status(name, since, lambda it: it["readyz"] == 200) < until
        )
        yield unless(not was_ready, since, lambda: f"{name} was ready")
        for ask in a.asks:
            if ask.querier == name and since < ask.t and ask.t1 < until and not ask.key:
                yield unless(not ask.reply.get("saved"), ask.t, lambda: f"{name} called {ask.answer} saved")


@promise("A3", "one analyst's costly questions cost nobody else an answer")
def costly_questions_hurt_nobody(a):
    costly = [ask for ask in a.asks if ask.purpose == "costly"]
    a.remarks["A3"] += [
        f"{number} got {status}" for status, number in sorted(Counter(ask.status for ask in costly).items())
    ]
    return a.due_when(lambda ask, period: period.queriers_were_calm and any(0 < ask.t - it.t < 5 for it in costly))


@promise("A4", "no group value makes an answer, or anything that shows it, unreadable")
def hostile_values_are_harmless(a):
    for it in a.calls + a.runs:
        what, _, answer = (it["purpose"] or "").partition(" ")
        if what == "shows" and a.during(it["t"], it["t1"]).queriers_were_calm:
            if it["kind"] == "cli":
                yield unless(
                    it["code"] in (0, 3, 4),
                    it["t"],
                    lambda: f"`{' '.join(it['words'])}` exited with {it['code']}: {it['err'].strip()}",
                )
            else:
                is_listed = not it["path"].startswith("/v1/queries?") or answer in a.world.texts[it["reply"]]
                yield unless(
                    it["status"] == 200 and is_listed, it["t"], lambda: f"{a.describe(it)}, and did not show {answer}"
                )


def hidden_in(answer: Answer) -> set[str]:
    """The running hosts in its scope that no relay could bring, and that nothing else kept from answering."""
    period = answer.period
    return {
        host
        for host in (answer.scope if period.sure_cuts or period.down else ())
        if period.was_hidden(host)
        and not period.may_have_clone(host)
        and period.b < answer.world.revoking.get(host, inf)
    }


@promise("A5", "relays that hide a few matches either fail, or the answer is not verified")
def relays_alone_hide_no_match(a: Audit) -> Trials:
    outcomes = Counter()
    for answer in a.proven:
        hidden = {it for it in hidden_in(answer) if answer.truth[it] == {MATCH} and answer.period.has_direct_path(it)}
        if hidden:
            lost = hidden - answer.hosts_in("matched")
            outcomes[answer.status if lost else "whole"] += 1
            yield unless(
                not lost or answer.status != "verified",
                answer.t,
                lambda: (
                    f"{answer}, with the interval {answer.interval}, lacks {some(lost)}, which matched and could "
                    f"reach every querier. The path with no relay: {answer.evidence['coverage'].get('direct_path')}"
                ),
            )
    a.remarks["A5"] += [f"{number} were {outcome}" for outcome, number in sorted(outcomes.items())]


@promise("A6", "a verified answer that lacks a hidden host says so if the path with no relay was blocked")
def a_blocked_path_is_reported(a: Audit) -> Trials:
    for answer in a.proven:
        if all(map(answer.period.is_behind_firewall, answer.states)):
            direct = answer.evidence["coverage"].get("direct_path", {})
            owes_a_word = answer.status == "verified" and hidden_in(answer) & answer.hosts_in("unheard")
            on_https = answer.period.tunnelled & answer.hosts_in(*HEARD) | answer.heard_by_spares
            yield unless(
                direct.get("heard", 0) <= len(on_https)
                and (direct.get("was_down") or not owes_a_word),
                answer.t,
                lambda: f"{answer} says {direct or 'nothing'} of a path that was blocked for every host",
            )


@promise("A7", "an expired host is inside every interval, and is dormant only until it is back")
def expired_hosts_are_allowed_for(a: Audit) -> Trials:
    runs, enrolled = a.commands("host", "expire"), a.members[0]
    expired = {
        host: run["t1"]
        for run in reversed(runs)
        for host in set(a.world.texts[run["out"]].split()) & enrolled.keys()
        if run["code"] == 0
    }
    for answer in a.proven:
        # From the record, and not from the answer's own list of members.
        gone = {host for host, at in expired.items() if at < answer.t and host in answer.period.down}
        if gone:
            least = answer.true_count(answer.states)[0] + sum(
                {questions.verdict(answer.where, facts) for facts in answer.facts(host)} == {MATCH}
                for host in gone - answer.states.keys()
            )
            yield unless(
                gone <= answer.states.keys() and least <= answer.interval[1],
                answer.t,
                lambda: f"{answer} has the interval {answer.interval}, {least} match, and {some(gone)} had expired",
            )
        lately = a.during(answer.t - a.world.run["check_in_s"], answer.period.b)
        for host in answer.hosts_in("dormant"):
            was_down = any(host in a.during(run["t"], run["t1"]).possible for run in runs if run["t"] < answer.period.b)
            yield unless(
                was_down and host in lately.possible,
                answer.t,
                lambda: f"{answer} has {host} as dormant, and it {'was back' if was_down else 'never expired'}",
            )
    a.remarks["A7"].append(f"{sum(bool(answer.dormant) for answer in a.answers)} answers had a dormant host")


@promise("A8", "every interval holds the truth whatever the status, and a certain count is the true one")
def no_interval_misses(a: Audit) -> Trials:
    """The truth is of every machine that had enrolled and that nobody had revoked, listed or not."""
    enrolled, doubted, revoked = a.members
    for answer in a.proven:
        owed = {it for it, at in enrolled.items() if at < answer.t} - {
            it for it, at in doubted.items() if at < answer.period.b
        }
        # Just after a restore, an answer may list a host that has been revoked.
        least = answer.true_count([it for it in answer.states if revoked.get(it, inf) > answer.t])[0]
        most = answer.true_count(answer.states)[1]
        least += len(matching(a, answer.where, owed - answer.states.keys(), answer.t - answer.facts_age_s, answer.t))
        yield unless(
            answer.interval[0] <= most
            and least <= answer.interval[1]
            and (not answer.certain or least <= answer.count <= most),
            answer.t,
            lambda: f"{answer} has the interval {answer.interval}, and {least} match",
        )


@promise("A18", "a host that crashed and has an older disk is listed, and never says no until an admin dismisses that")
def older_disks_deny_nothing(a: Audit) -> Trials:
    for host, spans in a.world.older_disks.items():
        for since, until, _ in spans:
            yield unless(until < inf, since, lambda: f"{host} was never listed, and so never dismissed")
            for answer in a.proven:
                if since < answer.t and answer.period.b < until and host in answer.scope:
                    yield unless(
                        answer.states[host] != "no_match",
                        answer.t,
                        lambda: f"{answer} has a no from {host}, {answer.t - since:.1f} s after it lost its disk",
                    )


def late_reads(a: Audit) -> Iterator[tuple[dict[str, Any], Answer, dict[str, Any]]]:
    """Each read of a saved answer's late record, with the answer and the reply."""
    return ((call, answer, a.world.json(call["reply"])) for call, answer, part in a.reads if part == "/late")


def late_verdicts(record: dict[str, Any]) -> list[tuple[str, str]]:
    lists = {"matched": MATCH, "failed": ERROR, "not_matched": questions.NO_MATCH}
    return [(host, verdict) for name, verdict in lists.items() for host in record.get(name, [])]


def faults_of_late_record(a: Audit, answer: Answer, record: dict[str, Any]) -> Iterator[str]:
    verdicts, period = late_verdicts(record), a.during(answer.t, answer.t + LATE_RECORD_CLOSES_S)
    if record["id"] != answer.id or not protocol.is_signed_by_fleet(record, b"tallyproof late v1", answer.registry):
        yield "it is not signed for this answer"
    if not record["heard"] == len(verdicts) == len(dict(verdicts)):
        yield f"`heard` is {record['heard']}, and it names {len(verdicts)}"
    if not record["complete"] and not record.get("reason"):
        yield "it does not say why it is not complete"
    for host, verdict in verdicts:
        held = a.world.facts_of(host, answer.t - answer.facts_age_s, period.b)
        truth = {questions.verdict(answer.where, facts) for facts in answer.with_lists(held)}
        if answer.states.get(host) not in ("unheard", "away", "dormant"):
            yield f"the answer has {host} as {answer.states.get(host)}"
        elif verdict not in truth and not (verdict == ERROR and may_rightly_fail(answer, host, answer.states)):
            yield f"the facts of {host} rule out {verdict}"


@promise("A19", "a late record has only unheard hosts, with true verdicts, is signed, and never changes once closed")
def late_records_are_true(a: Audit) -> Trials:
    closed = {}
    for call, answer, record in sorted(late_reads(a), key=lambda it: it[0]["t1"]):
        first = closed.get(answer.id)
        restore = first and a.world.restore_that_undoes(first["t1"])
        if restore and call["t1"] > restore["t1"]:  # It may have closed after the backup began.
            first = closed[answer.id] = None
        if call["status"] != 200:
            if call["purpose"] == "late_final":
                yield broken(call["t"], a.describe(call))
        elif first and (record["closed"] or first["t1"] < call["t"]):
            yield unless(
                call["reply"] == first["reply"],
                call["t"],
                lambda: f"{a.describe(call)}: {record}, after {first['querier']} gave {a.world.json(first['reply'])}",
            )
        elif not record["closed"]:
            yield unless(not late_verdicts(record), call["t"], lambda: f"the open record of {answer} names hosts")
        elif answer.evidence:
            closed[answer.id], faults = call, list(faults_of_late_record(a, answer, record))
            yield unless(not faults, answer.t, lambda: f"the late record of {answer}: {some(faults)}")
    records = [a.world.json(call["reply"]) for call in closed.values() if call]
    a.remarks["A19"].append(
        f"{len(records):,} records with {sum(it['heard'] for it in records):,} verdicts, and "
        f"{sum(not it['complete'] for it in records):,} were not complete"
    )


def may_be_incomplete(period: Any, record: dict[str, Any]) -> bool:
    """Hosts enrol all the time here. So a new registry is a cause only if the record says so."""
    return not period.queriers_were_calm or (not period.was_undisturbed and "registry changed" in record["reason"])


@promise("A21", f"a late record closes within {LATE_RECORD_CLOSES_S} s, and is complete unless a querier failed or the registry changed")
def late_records_close(a: Audit) -> Trials:
    for call, answer, record in late_reads(a):
        due = answer.t + LATE_RECORD_CLOSES_S
        if not call["purpose"] and call["t"] > due and a.during(call["t"], call["t1"]).majority_of(call["querier"]):
            yield unless(
                record.get("closed") and (record["complete"] or may_be_incomplete(a.during(answer.t, due), record)),
                answer.t,
                lambda: f"{call['t'] - answer.t:.1f} s after the question, {a.describe(call)}: {record}",
            )


@promise("A22", f"a complete late record has each host that woke within {LATE_HOST_IS_TAKEN_S} s")
def late_hosts_are_taken(a: Audit) -> Trials:
    complete = {answer.id: (answer, record) for _, answer, record in late_reads(a) if record.get("complete")}
    for answer, record in (it for it in complete.values() if it[0].evidence):
        period = a.during(answer.t, answer.t + LATE_RECORD_CLOSES_S)
        querier = next(filter(period.majority_of, a.world.queriers), None)
        for host in answer.hosts_in("unheard") & answer.scope if querier and not period.possible_cuts else ():
            faults = period.possible.get(host, [])
            late_s = max((it.ended - answer.t if it.how == "STOP" else inf for it in faults), default=inf)
            is_doubted = period.may_have_clone(host) or period.may_have_older_disk(host)
            if late_s < LATE_HOST_IS_TAKEN_S and period.has_path(querier, host) and not is_doubted:
                yield unless(
                    host in dict(late_verdicts(record)),
                    answer.t,
                    lambda: f"the late record of {answer} lacks {host}, which woke after {late_s:.1f} s",
                )


@promise("A23", "progress comes five times a second, has no status, and counts no more than there are")
def progress_is_shown(a: Audit) -> Trials:
    for ask in (ask for ask in a.asks if "progress" in ask.event and ask.answer):
        if ask.progress is None:
            yield broken(ask.t, f"{ask.answer} came as a plain reply")
            continue
        most, figures = ask.answer.true_count(ask.answer.truth)[1], [json.loads(data) for _, data in ask.progress]
        wrong = [
            str(it)
            for it in figures
            if "status" in it
            or it["matched"] > min(it["heard"], most)
            or it["heard"] + it["pending"] > len(a.world.registry["agents"])
        ]
        owed = int((ask.t1 - ask.t) / PROGRESS_EVERY_S) if a.during(ask.t, ask.t1).is_running(ask.querier) else 0
        yield unless(
            not wrong and len(figures) >= owed,
            ask.t,
            lambda: f"{ask.answer} took {ask.t1 - ask.t:.2f} s, with {len(figures)} events. Wrong: {some(wrong)}",
        )


@promise("A24", "an answer has the patience that it was asked with, and a key is not used with another")
def patience_is_repeated(a: Audit) -> Trials:
    for ask in a.asks:
        if ask.answer or ask.purpose == "other_patience" and ask.status:
            yield unless(
                not ask.answer or ask.reply.get("patience_ms") == ask.body.get("patience_ms"),
                ask.t,
                lambda: f"{ask.body} got {ask.answer}, with a patience of {ask.reply.get('patience_ms')}",
            )


@promise("A25", "an answer says what it waited for")
def waits_are_named(a: Audit) -> Trials:
    for answer in a.answers:
        yield unless(
            answer.waited_for in WAITS
            and (answer.waited_for != "small_count" or (answer.count or 0) <= 5)
            and (answer.waited_for != "values" or answer.group_by not in (None, "store", "region")),
            answer.t,
            lambda: f"{answer} waited for {answer.waited_for}",
        )
    a.remarks["A25"] += [f"{n} {wait}" for wait, n in Counter(it.waited_for for it in a.answers).most_common()]


@promise("A26", "a question reads a list's newest version, a host that lacks it never says no, and it does arrive")
def lists_are_current(a: Audit) -> Trials:
    yield from (broken(note["t"], "no querier took the list") for note in a.world.notes("list_was_refused"))
    arrived = defaultdict(bool)
    for answer in (answer for answer in a.proven if " in lists." in answer.where):
        name, asked = answer.where.split("lists.")[1], min([answer.t] + [ask.t for ask in answer.asks])
        newest = max(version for (it, version), (at, _) in a.world.lists.items() if it == name and at < asked)
        version = next((it["version"] for it in answer.lists or () if it["name"] == name), 0)
        wrong, heard = a.wrong_verdicts(answer), answer.hosts_in(*HEARD)
        arrived[name, newest] |= bool(heard - answer.lacking) or not answer.period.queriers_were_calm
        yield unless(
            version >= newest and not wrong and (answer.status != "verified" or len(answer.lacking) * 50 <= len(heard)),
            answer.t,
            lambda: f"{answer} read version {version} of {newest}, {len(answer.lacking)} lacked it: {some(wrong)}",
        )
    for it, has_arrived in arrived.items():
        yield unless(has_arrived, a.world.lists[it][0], lambda: f"no host ever answered from {it}")
    for ask in (ask for ask in a.asks if ask.purpose == "withdrawn_list" and ask.status):
        yield unless(not ask.reply.get("saved"), ask.t, lambda: f"a withdrawn list gave {ask.answer}")
    a.remarks["A26"].append(f"hosts lacked it in {sum(bool(it.lists and it.lacking) for it in a.proven)} answers")


@promise("A30", "a change under an ID is made once, a repeat gets its result, and none undoes a later one")
def changes_are_made_once(a: Audit) -> Trials:
    for call, fault in check_changes.trials(a.world, a.must_know):
        yield unless(not fault, call["t"], lambda: f"{a.describe(call)}: {fault}")


@promise("A31", "a firing monitor reports each host that starts to match")
def new_matches_are_reported(a: Audit) -> Trials:
    for name, settings, events in a.monitors:
        reported = defaultdict(list)
        for event in events:
            answer, data = a.by_id.get(event["data"]["answer_id"]), event["data"]
            names_all = event["type"] == "monitor.firing" and answer and answer.evidence
            for host in {*(answer.hosts_in("matched") if names_all else ()), *data.get("new_hosts", ())}:
                reported[host].append(a.world.when(event["timestamp"]))
        for host, spans in a.world.facts.items():
            matched_until = -inf
            for since, until, _ in (it for it in spans if questions.verdict(settings["where"], it[2]) == MATCH):
                period = a.during(since - MONITOR_NOTICES_S, since + MONITOR_NOTICES_S)
                is_new, matched_until = matched_until < period.a, until
                querier = next(filter(period.majority_of, a.world.queriers), None)
                if (
                    is_new
                    and querier
                    and period.should_be_heard(querier, host)
                    and matching(a, settings["where"], [host], since + 1, period.b)
                    and state_at(a, events, period.b, ("firing", "recovered")) == "firing"
                    and not any(map(a.world.restore_that_undoes, (since, period.b)))
                ):
                    yield unless(
                        any(since - DEADLINE_S <= t <= period.b for t in reported[host]),
                        since,
                        lambda: f"{name} did not report that {host} had started to match",
                    )


def results(audit, numbers=None):
    """For each promise: its number and title, whether it was kept, how often it was tested, and the failures."""
    for number, title, may_fail, check in (it for it in PROMISES if not numbers or it[0] in numbers):
        trials = list(check(audit))
        failures = sorted(trial for trial in trials if trial is not KEPT)
        yield number, title, len(failures) <= may_fail * len(trials), len(trials), failures
