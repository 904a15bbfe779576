"""The count and status of evidence from the first release, which had a roll call and no receipts."""

from collections.abc import Callable

from ..results import Json
from .encoding import require
from .registry import Members
from .witnesses import check_names, cutoff_of, ranks_of

Weight = Callable[[Json], int]


def result(evidence: Json, members: Members) -> Json:
    cutoff = cutoff_of(evidence)
    ranks = ranks_of(members, evidence["id"])
    sample = {number for number in members if ranks[number] <= cutoff}
    entries = evidence["witnesses"] + evidence["silent"]
    check_names(entries, members)
    require(len({entry["agent"] for entry in entries}) == len(entries), "a host is listed twice")
    require(all(entry["agent"] in sample for entry in entries), "a host is not in the sample")

    matches = sum(witness["verdict"] == "match" for witness in evidence["witnesses"])
    count: int | None = int(matches * len(members) / max(len(sample), 1) + 0.5)
    if not evidence["complete"] and matches < 100:
        count = matches
    if evidence["silent"] and not evidence["witnesses"]:
        count = None
    status = "verified" if evidence["complete"] else "incomplete"
    if roll_call_fails(evidence, ranks, cutoff):
        status = "suspect"
    return {"count": count, "status": status}


def roll_call_fails(evidence: Json, ranks: dict[int, int], cutoff: int) -> bool:
    offline = evidence["tolerated_offline_ppm"] / 1e6

    def call_chance(rank: int) -> float:
        return min(1, max(40 / max(40, len(ranks) * rank / 2**64), 72 / len(ranks)))

    def stands_for(entry: Json) -> int:
        return int(12 * call_chance(cutoff) / call_chance(ranks[entry["agent"]]) + 0.5)

    def weights(name: str, flag: str, weight: Weight = lambda entry: 1) -> list[int]:
        return [weight(entry) for entry in evidence[name] if entry[flag]]

    def chance(flag: str, weight: Weight = lambda entry: 1) -> float:
        """That at least this much weight is silent, if agents are offline independently."""
        heard, silent = weights("witnesses", flag, weight), weights("silent", flag, weight)
        exactly = [float(total == 0) for total in range(sum(silent))]
        for step in heard + silent:
            shifted = [0.0] * step + exactly
            exactly = [a * (1 - offline) + b * offline for a, b in zip(exactly, shifted)]
        return 1 - sum(exactly)

    nobody = bool(weights("silent", "called")) and not weights("witnesses", "called")
    return nobody or chance("called") < 0.001 or chance("called", stands_for) < 0.005 or chance("recalled") < 0.002
