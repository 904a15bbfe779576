"""Evidence of versions 3 to 6, which lists every host's state, and proves a sample of the matches and of the others."""

import zlib
from math import sqrt

from ..results import Json
from .encoding import numbers_in, require
from .fields import check_fields
from .registry import Members
from .silence import lost_and_all, too_silent
from .witnesses import check_names, cutoff_of, ranks_of

SKETCH, COMPLEMENT = 512, 88
NO_UPPER_END = 2**32 - 1
STATES = ("matched", "failed", "unheard", "away", "switched_off", "not_asked", "dormant")
GROUP = ("heard", "unheard", "away", "switched_off")
LISTED_VERDICTS = {"matched": "match", "failed": "error", "lacking": "lacking", None: "no_match"}


def result(evidence: Json, members: Members) -> Json:
    """The fields of the answer that follow from the evidence."""
    check_fields(evidence)
    evidence = with_defaults(evidence)
    coverage, witnesses = evidence["coverage"], evidence["witnesses"]
    check_names(witnesses, members)
    states = states_of(evidence, members)
    check_coverage(coverage, len(members))
    require(members.keys() >= set(evidence["withheld"] + evidence["unheard_examples"]), "a host is not a member")
    earlier = sum(len(agents(evidence[name], members)) for name in ("silent_matches", "switched_off_matches"))
    agents(evidence["hidden_matches"], members)
    agents(evidence["ruled_out"], members)

    ranks = ranks_of(members, evidence["rank_key"])
    below, below_complement = (
        {agent for agent in members if ranks[agent] <= cutoff}
        for cutoff in (cutoff_of(evidence), cutoff_of(evidence, "complement_cutoff"))
    )
    sampled = {}
    for agent in below_complement | (below & states.keys()):
        verdict = LISTED_VERDICTS.get(states.get(agent))
        if verdict and agent in (below if verdict == "match" else below_complement):
            sampled[agent] = verdict
    check_samples(evidence, members, sampled)

    fleet, matched, not_asked = coverage["fleet"], coverage["matched"], coverage["not_asked"]
    matches = sum(witness["verdict"] == "match" for witness in witnesses)
    # Version 3 took the hosts on which the question failed for part of the complement.
    noes = ("no_match", "error") if evidence["version"] == 3 else ("no_match",)
    failed = 0 if "error" in noes else coverage["failed"]
    counts = {
        "count": matched,
        "estimate": scale(matches, members, below),
        "complement_estimate": scale(sum(it["verdict"] in noes for it in witnesses), members, below_complement)
        + not_asked,
        "complement": fleet["heard"] - matched - failed + not_asked,
    }
    if fleet["heard"] == 0 and total(fleet) > 0:
        counts = dict.fromkeys(counts)
    if coverage["in_unheard_stores"] >= absent(coverage["scope"]):  # Or else `interval` assumes chance too.
        counts["likely_interval"] = [matched, matched + extra({**coverage, "in_unheard_stores": 0}, earlier)]
    answer = {
        **counts,
        "interval": [matched, matched + extra(coverage, earlier)],
        "status": status(evidence, len(members) - coverage["dormant"], matches, list(sampled.values()).count("match")),
        "exact": counts["count"] == matches and evidence["complete"] and not mostly_failed(evidence),
        "registered": len(members),
        "witnesses": len(witnesses),
        "unheard_count": silent(fleet),
        "switched_off": fleet["switched_off"],
        "failed_count": coverage["failed_in_scope"],
    }
    if evidence["version"] >= 4:
        answer["evidence_version"] = evidence["version"]
        answer["certain"] = answer["status"] == "verified" and answer["interval"] == [matched, matched]
        answer |= {name: coverage[name] for name in ("dormant", "unregistered")}
    if coverage["registry_incomplete"]:
        most = NO_UPPER_END if coverage["open_ended"] else len(members) + coverage["unregistered"]
        answer |= {"interval": [matched, most], "exact": False}
        answer.pop("likely_interval", None)
    return answer


def with_defaults(evidence: Json) -> Json:
    """A copy that has the fields which evidence leaves out while they are empty."""
    nobody = zlib.compress(b"").hex()
    coverage: Json = {"dormant": 0, "dormant_in_scope": 0, "unregistered": 0, "registry_incomplete": False}
    coverage |= {"lacking_in_scope": 0, "lacking_stores": 0, "open_ended": False}
    coverage["direct_path"] = {"heard": 0, "left_out": 0, "was_down": False}
    return {
        "ruled_out": nobody,
        **evidence,
        "hosts": {"dormant": nobody, "lacking": nobody, **evidence["hosts"]},
        "coverage": {**coverage, **evidence["coverage"]},
    }


def agents(encoded: str, members: Members) -> set[int]:
    """The agents in a set, all of whom must be members."""
    found = set()
    for agent in numbers_in(encoded):
        require(agent in members, "a host is not a member")
        found.add(agent)
    return found


def states_of(evidence: Json, members: Members) -> dict[int, str]:
    """Rule 5. A member that is left out was heard, and does not match."""
    states: dict[int, str] = {}
    sizes = {**evidence["coverage"], **evidence["coverage"]["fleet"]}
    for state in STATES:
        listed = agents(evidence["hosts"][state], members)
        require(states.keys().isdisjoint(listed), "a host is listed twice")
        require(len(listed) == sizes[state], "a list has the wrong size")
        states |= dict.fromkeys(listed, state)
    cut_off = agents(evidence["hosts"]["cut_off"], members)
    require(all(states.get(agent) == "unheard" for agent in cut_off), "a host is cut off but not unheard")
    lacking = agents(evidence["hosts"]["lacking"], members)
    require(all(states.get(agent) == "failed" for agent in lacking), "a host lacks a list but has not failed")
    require(len(lacking) >= sizes["lacking_in_scope"], "a list has the wrong size")
    return states | dict.fromkeys(lacking, "lacking")


def check_coverage(coverage: Json, registered: int) -> None:
    """Rule 6."""
    fleet, scope = coverage["fleet"], coverage["scope"]
    others = coverage["not_asked"] + coverage["dormant"]
    require(total(fleet) + others == registered, "the hosts do not add up to the fleet")
    require(coverage["direct_path"]["heard"] <= fleet["heard"], "more were heard directly than in all")
    require(coverage["dormant_in_scope"] <= coverage["dormant"], "the scope is larger than the fleet")
    require(all(scope[name] <= fleet[name] for name in GROUP), "the scope is larger than the fleet")
    require(coverage["failed_in_scope"] <= min(coverage["failed"], scope["heard"]), "too many failed in the scope")
    lacking = coverage["lacking_in_scope"]
    require(coverage["lacking_stores"] <= lacking <= coverage["failed_in_scope"], "too many lack a list")


def check_samples(evidence: Json, members: Members, sampled: dict[int, str]) -> None:
    """Rules 7 and 8. `sampled` has the listed verdict of every sampled member."""
    said = [(witness["agent"], witness["verdict"]) for witness in evidence["witnesses"]]
    said += [(agent, "match") for agent in evidence["withheld"]]
    named = [agent for agent, _ in said] + list(agents(evidence["not_awaited"], members))
    require(len(set(named)) == len(named), "a host is listed twice")
    require(sampled.keys() >= set(named), "a host is not in the sample")
    require(all(sampled[agent] == verdict for agent, verdict in said), "the lists disagree with a witness")
    require(sampled.keys() <= set(named), "a sampled host is left out")
    matched, heard = evidence["coverage"]["matched"], evidence["coverage"]["fleet"]["heard"]
    matches = sum(verdict == "match" for verdict in sampled.values())
    require(matches >= min(matched, SKETCH), "the sketch is not full")
    require(len(sampled) - matches >= min(heard - matched, COMPLEMENT), "the complement is not full")


def scale(witnesses: int, members: Members, below: set[int]) -> int:
    return int(witnesses * (len(members) / max(len(below), 1)) + 0.5)


def status(evidence: Json, registered: int, matches: int, sampled_matches: int) -> str:
    coverage, tolerance = evidence["coverage"], evidence["tolerance"]
    fleet, scope, ppm = coverage["fleet"], coverage["scope"], tolerance["unheard_ppm"]
    lost, everything = lost_and_all(evidence, matches)
    not_awaited = sampled_matches - matches - len(evidence["withheld"])
    unproven = not_awaited > (sampled_matches // 20 if coverage["matched"] > SKETCH else 0)
    direct = coverage["direct_path"]
    bypassed = direct["heard"] if direct["left_out"] else 0
    by_relays = {**fleet, "heard": fleet["heard"] - bypassed, "unheard": fleet["unheard"] + bypassed}
    if (
        any(too_silent(group, ppm) or many_unheard(group, ppm) for group in (fleet, by_relays, scope))
        or silent(fleet) * 1_000_000 > registered * tolerance["silent_ppm"]
        or absent(fleet) * 1_000_000 > registered * tolerance["absent_ppm"]
        or (silent(scope) > 0 and silent(scope) * 5 >= total(scope))
        or lost > 0.1 * everything
    ):
        return "suspect"
    hears_none = scope["heard"] == 0 and total(scope) + coverage["dormant_in_scope"] > 0
    if coverage["registry_incomplete"] or (evidence["version"] >= 4 and hears_none):
        return "incomplete"
    return "verified" if evidence["complete"] and not (mostly_failed(evidence) or unproven) else "incomplete"


def many_unheard(group: dict[str, int], ppm: int) -> bool:
    unheard = group["unheard"]
    return unheard >= 10 and unheard * 1_000_000 >= 1.5 * ppm * (group["heard"] + unheard)


def mostly_failed(evidence: Json) -> bool:
    coverage = evidence["coverage"]
    if coverage["lacking_stores"] > 0 or coverage["lacking_in_scope"] * 50 > coverage["scope"]["heard"]:
        return True
    if total(coverage["scope"]):
        share: float = coverage["failed_in_scope"] / max(coverage["scope"]["heard"], 1)
    else:
        share = coverage["failed"] / max(coverage["fleet"]["heard"], 1)
    return share >= (0.2 if evidence["reads_indicators"] else 0.75)


def extra(coverage: Json, earlier: int) -> int:
    """How many more hosts may match than were heard to."""
    scope, dark, failed = coverage["scope"], coverage["in_unheard_stores"], coverage["failed_in_scope"]
    expected = max(absent(scope) - dark, 0) * max(coverage["matched"], 0.5) / max(scope["heard"] - failed, 0.5)
    by_chance = int(expected + 2.1 * sqrt(expected) + 0.5)
    likely = max(by_chance, coverage["possibly_missed"], coverage["probably_hidden"], earlier)
    return int(min(likely + dark, absent(scope)) + failed + coverage["dormant_in_scope"] + coverage["unregistered"])


def silent(group: dict[str, int]) -> int:
    return group["unheard"] + group["away"]


def absent(group: dict[str, int]) -> int:
    return silent(group) + group["switched_off"]


def total(group: dict[str, int]) -> int:
    return absent(group) + group["heard"]
