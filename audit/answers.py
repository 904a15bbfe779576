"""Gathers all that a history holds about each question and each answer."""

import functools
import itertools
import json
import multiprocessing
import os
from dataclasses import dataclass, field

from . import evidence as protocol
from . import questions

HEARD = {"matched": questions.MATCH, "no_match": questions.NO_MATCH, "failed": questions.ERROR}
CORES = min(8, len(os.sched_getaffinity(0)))
EXAMINED = {}  # By the hashes of the evidence. The self-test checks one history many times.


@dataclass
class Ask:
    """A question, put by a request to one querier or by `tallyproof ask`, which has no `querier`."""

    event: dict
    reply: dict
    querier: str
    answer: "Answer" = None

    def __getattr__(self, name):
        return self.event.get(name)

    @property
    def has_full_time(self):
        return self.body.get("timeout_ms", 5000) >= 4600 and not self.body.get("only_if_saved")


@dataclass
class Answer:
    world: object
    body: dict
    asks: list = field(default_factory=list)
    saved_at: float = None  # When we were first told that it is saved.
    evidence: dict = None
    evidence_hash: str = None
    undone_by: dict = None  # The restore that rightly lost it.

    def __getattr__(self, name):
        return self.body.get(name)

    @functools.cached_property
    def t(self):
        return self.world.when(self.asked_at)

    @functools.cached_property
    def period(self):
        return self.world.during(self.t, self.world.when(self.answered_at) + 0.001)

    @property
    def registry(self):
        return self.world.registry_at(self.undone_by["t"]) if self.undone_by else self.world.registry

    @property
    def examined(self):
        return EXAMINED[self.evidence_hash]

    @functools.cached_property
    def states(self):
        """Each member's state by the evidence, with `no_match` for those in no set."""
        agents = self.registry["agents"]
        states = dict.fromkeys(protocol.members_at(self.registry, self.evidence["registry_version"]), "no_match")
        sets = protocol.sets_of(self.evidence)
        for state in protocol.STATES:
            states.update(dict.fromkeys(sets[state], state))
        return {agents[agent]["host"]: state for agent, state in states.items()}

    def hosts_in(self, *states):
        return {host for host, state in self.states.items() if state in states}

    @functools.cached_property
    def heard_by_spares(self) -> set[str]:
        """The hosts that it heard, and whose spare tunnels carried something to its sweeper meanwhile. None, if those
        that had no other way are more than its evidence says that the path with no relay brought. That figure leaves
        out a host that holds two tunnels, since no relay owes it."""
        period = self.period
        sweeper = self.registry["queriers"][bytes.fromhex(self.evidence["query"])[16]]["name"]
        sweepers = [sweeper] if period.queriers_were_calm else self.world.queriers
        hosts = period.spoke_over_https(sweepers)
        hosts &= self.hosts_in(*HEARD) - period.down.keys()
        owned = self.evidence["coverage"].get("direct_path", {}).get("heard", 0)
        with_two = {host for host, it in self.world.connections.with_two(period.a, period.b) if it in sweepers}
        return hosts if sum(map(period.was_silent, hosts - with_two)) <= owned else set()

    def was_silent(self, host: str) -> bool:
        """A spare tunnel that did not bring its host excuses nothing."""
        return self.period.was_silent(host) and host not in self.heard_by_spares

    def named(self, agents):
        return {self.registry["agents"][agent]["host"] for agent in agents}

    def facts(self, host):
        """All the facts that the host may rightly have gone by."""
        return self.with_lists(self.world.facts_of(host, self.t - self.facts_age_s, self.period.b))

    def with_lists(self, held: list[dict]) -> list[dict]:
        """Adds the entries of its lists, in the versions that it names, to each set of facts."""
        lists = {it["name"]: self.world.lists.get((it["name"], it["version"]), (0, ()))[1] for it in self.lists or ()}
        return [facts | {"lists": lists} for facts in held] if lists else held

    @functools.cached_property
    def lacking(self) -> set[str]:
        """The hosts that said that they lack one of its lists."""
        return self.named(protocol.sets_of(self.evidence)["lacking"])

    @functools.cached_property
    def truth(self):
        """Each host's possible verdicts: one, unless its facts had just changed."""
        return {
            host: {questions.verdict(self.where, facts) for facts in self.facts(host)}
            for host in (self.states if self.evidence else self.world.facts)
        }

    def true_count(self, hosts):
        """The least and the most that it can be."""
        return sum(self.truth[host] == {questions.MATCH} for host in hosts), sum(
            questions.MATCH in self.truth[host] for host in hosts
        )

    @functools.cached_property
    def scope(self):
        labels = lambda host: dict(
            host=host, store=self.world.nodes[host]["store"], region=self.world.nodes[host]["region"]
        )
        return {host for host in self.states if questions.verdict(self.where, labels(host)) != questions.NO_MATCH}

    def __str__(self):
        return f"answer {self.id} to `{self.where}` ({self.status}, count {self.count})"


def lines_of(text):
    """`splitlines` would also split at U+2028, which JSON may hold."""
    return text.removesuffix("\n").split("\n") if text else []


def stream_lines(world, stream, querier):
    calls = (
        call
        for call in world.events["http"]
        if call["querier"] == querier and call["path"].startswith(f"/v1/streams/{stream}") and call["status"] == 200
    )
    return [line for call in calls if call["purpose"] == "final" for line in lines_of(world.texts[call["reply"]])]


def gather(world):
    """The questions in order of time, and the answers by ID. The answers include those that we saw only in the
    stream, such as monitors'."""
    asks = [
        Ask(call, world.json(call["reply"]), call["querier"])
        for call in world.events["http"]
        if (call["method"], call["path"]) == ("POST", "/v1/queries")
    ]
    asks += [Ask(run, world.json(run["out"]), None) for run in world.events["cli"] if run["words"][0] == "ask"]
    asks.sort(key=lambda ask: ask.t)
    answers = {}
    for ask in asks:
        if "id" in ask.reply:
            ask.answer = answer = answers.setdefault(ask.reply["id"], Answer(world, ask.reply))
            answer.asks.append(ask)
            if ask.reply["saved"]:
                answer.saved_at = min(ask.t1, answer.saved_at or ask.t1)
    for call in world.events["http"]:
        parts = call["path"].split("/")
        if (
            call["method"] == "GET"
            and call["status"] == 200
            and parts[1:3] == ["v1", "queries"]
            and "?" not in call["path"]
            and len(parts) == 4
        ):
            answer = answers.setdefault(parts[3], Answer(world, world.json(call["reply"])))
            answer.saved_at = min(call["t1"], answer.saved_at or call["t1"])
    for call in world.events["http"]:
        answer = (
            answers.get(call["path"].split("/")[3])
            if call["path"].endswith("/evidence") and call["status"] == 200
            else None
        )
        if answer and not answer.evidence:
            answer.evidence, answer.evidence_hash = world.json(call["reply"]), call["reply"]

    # A restore may lose an answer that was first called saved after its backup began, but then from every querier.
    kept = {
        call["path"].split("/")[3]
        for call in world.events["http"]
        if call["purpose"] == "final" and call["status"] == 200 and call["path"].startswith("/v1/queries/")
    }
    for answer in (answer for answer in answers.values() if answer.id not in kept):
        restores = (
            it for it in world.events["restore"] if answer.t < it["t1"] and it["backup_at"] < (answer.saved_at or 0)
        )
        answer.undone_by = next(restores, None)

    new = {it.evidence_hash: it for it in answers.values() if it.evidence and it.evidence_hash not in EXAMINED}
    work = [(answer.registry, world.texts[digest]) for digest, answer in new.items()]
    if len(new) > 200:
        with multiprocessing.Pool(CORES) as pool:
            EXAMINED.update(zip(new, pool.starmap(examine, work)))
    else:
        EXAMINED.update(zip(new, itertools.starmap(examine, work)))
    return asks, answers


def examine(registry, text):
    return protocol.examine(json.loads(text), registry)
