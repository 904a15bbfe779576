"""The count and status of evidence that accounts for every host."""

from itertools import chain
from math import exp, lgamma, log, log1p

from census import check_census
from signatures import agents, check_names, rank, require


def result(evidence, members):
    cutoff = int(evidence["cutoff"], 16)
    sample = {number for number in members if rank(evidence["rank_key"], number) <= cutoff}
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
    return count if has_count else None, status(evidence, len(matches), count)


def status(evidence, matches, count):
    coverage, tolerance = evidence["coverage"], evidence["tolerance"]
    fleet, matched, failed = coverage["fleet"], coverage["matched"], coverage["failed"]
    registered, withheld = sum(fleet.values()), len(evidence["withheld"])
    lost = withheld * matched / max(matches + withheld, 1) + coverage["probably_hidden"]
    everything = matched + coverage["probably_hidden"]
    rate = tolerance["unheard_ppm"] / 1e6
    if (
        too_silent(fleet, rate)
        or too_silent(coverage["scope"], rate)
        or (registered - fleet["heard"]) * 1_000_000 > registered * tolerance["absent_ppm"]
        or lost > 0.1 * everything
        or (lost > 0 and count < 0.85 * everything)
    ):
        return "suspect"
    mostly_failed = failed > 0 and failed >= 0.9 * fleet["heard"]
    return "verified" if evidence["complete"] and not mostly_failed else "incomplete"


def too_silent(group, rate):
    unheard, running = group["unheard"], group["heard"] + group["unheard"]
    share = unheard / max(running, 1)
    return share >= 0.2 or (share > rate and chance_of_at_least(unheard, running, rate) < 0.001)


def chance_of_at_least(some, hosts, rate):
    """The upper tail of the binomial distribution, for `some` of 1 or more."""

    def exactly(n):
        ways = lgamma(hosts + 1) - lgamma(n + 1) - lgamma(hosts - n + 1)
        return exp(ways + n * log(rate) + (hosts - n) * log1p(-rate))

    return sum(exactly(n) for n in range(some, hosts + 1)) if rate else 0
