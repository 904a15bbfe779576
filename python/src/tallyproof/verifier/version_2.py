"""The count and status of evidence whose count was scaled up from its witnesses, unless it was a census."""

from collections.abc import Iterator
from itertools import chain

from ..results import Json
from .encoding import require
from .registry import Members
from .silence import lost_and_all, too_silent
from .witnesses import check_names, cutoff_of, ranks_of

HEARD = {"matched": "match", "failed": "error"}


def result(evidence: Json, members: Members) -> Json:
    cutoff = cutoff_of(evidence)
    sample = {number for number, rank in ranks_of(members, evidence["rank_key"]).items() if rank <= cutoff}
    witnesses, withheld = evidence["witnesses"], evidence["withheld"]
    matches = [witness["agent"] for witness in witnesses if witness["verdict"] == "match"]
    check_names(witnesses, members)
    named = chain(
        withheld,
        evidence["unheard_examples"],
        agents(evidence.get("hidden_matches", [])),
        *(agents(evidence[name]) for name in ("unheard", "silent_matches", "switched_off_matches")),
    )
    require(all(agent in members for agent in named), "a host is not a member")
    unheard = list(agents(evidence["unheard"]))
    listed = [witness["agent"] for witness in witnesses] + withheld + unheard
    require(len(set(listed)) == len(listed), "a host is listed twice")
    require(sample.issuperset(matches + withheld), "a host is not in the sample")
    fleet = evidence["coverage"]["fleet"]
    adds_up = sum(fleet.values()) == len(members) and fleet["unheard"] == len(unheard)
    require(adds_up, "the hosts do not add up to the fleet")

    count = int(len(matches) * (len(members) / max(len(sample), 1)) + 0.5)
    if "census" in evidence:
        check_census(evidence, members, sample)
        count = evidence["coverage"]["matched"]
    has_count = fleet["heard"] > 0 or not members
    return {"count": count if has_count else None, "status": status(evidence, len(matches), count)}


def status(evidence: Json, matches: int, count: int) -> str:
    coverage, tolerance = evidence["coverage"], evidence["tolerance"]
    fleet, failed, ppm = coverage["fleet"], coverage["failed"], tolerance["unheard_ppm"]
    registered = sum(fleet.values())
    lost, everything = lost_and_all(evidence, matches)
    if (
        too_silent(fleet, ppm)
        or too_silent(coverage["scope"], ppm)
        or (registered - fleet["heard"]) * 1_000_000 > registered * tolerance["absent_ppm"]
        or lost > 0.1 * everything
        or (lost > 0 and count < 0.85 * everything)
    ):
        return "suspect"
    mostly_failed = failed > 0 and failed >= 0.9 * fleet["heard"]
    return "verified" if evidence["complete"] and not mostly_failed else "incomplete"


def check_census(evidence: Json, members: Members, sample: set[int]) -> None:
    """The lists rest on the querier's word, but must agree with its totals and every witness."""
    coverage = evidence["coverage"]
    states: dict[int, str] = {}
    totals = {**coverage, **coverage["fleet"]}
    for state, runs in {**evidence["census"], "unheard": evidence["unheard"]}.items():
        before = len(states)
        for agent in agents(runs):
            require(agent in members, "a host is not a member")
            require(agent not in states, "a host is listed twice")
            states[agent] = HEARD.get(state, state)
        require(len(states) - before == totals[state], "the hosts do not add up to the fleet")
    said = {witness["agent"]: witness["verdict"] for witness in evidence["witnesses"]}
    said |= dict.fromkeys(evidence["withheld"], "match")
    agrees = all(states.get(agent, "no_match") == verdict for agent, verdict in said.items())
    unproven = [agent for agent in sample if states.get(agent) == "match" and agent not in said]
    require(agrees and not unproven, "the census does not agree with its witnesses")


def agents(runs: list[int]) -> Iterator[int]:
    """The agents in a set, one at a time, since a forged set may name billions."""
    end = 0
    for skipped, included in zip(runs[::2], runs[1::2]):
        end += skipped + included
        yield from range(end - included, end)
