"""The tests for `suspect` that versions 2 and 3 share."""

from itertools import takewhile
from math import exp, lgamma, log, log1p

from ..results import Json


def lost_and_all(evidence: Json, matches: int) -> tuple[float, int]:
    """The matches that were withheld or hidden, and all the matches. `matches` of them signed."""
    matched, hidden = evidence["coverage"]["matched"], evidence["coverage"]["probably_hidden"]
    withheld = len(evidence["withheld"])
    return withheld * matched / max(matches + withheld, 1) + hidden, matched + hidden


def too_silent(group: dict[str, int], ppm: int) -> bool:
    unheard, running = group["unheard"], group["heard"] + group["unheard"]
    share, rate = unheard / max(running, 1), ppm / 1e6
    return share >= 0.2 or (share > rate and chance_of_at_least(unheard, running, rate) < 0.001)


def chance_of_at_least(some: int, hosts: int, rate: float) -> float:
    """The upper tail of the binomial distribution, for `some` above the mean."""

    def exactly(n: int) -> float:
        ways = lgamma(hosts + 1) - lgamma(n + 1) - lgamma(hosts - n + 1)
        return exp(ways + n * log(rate) + (hosts - n) * log1p(-rate))

    # Each term is smaller than the last, and they soon reach zero.
    return sum(takewhile(bool, map(exactly, range(some, hosts + 1)))) if rate else 0
