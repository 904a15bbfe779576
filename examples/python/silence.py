"""The tests for `suspect` that versions 2 and 3 share."""

from math import exp, lgamma, log, log1p


def lost_and_all(evidence, matches):
    """The matches that were withheld or hidden, and all the matches. `matches` of them signed."""
    matched, hidden = evidence["coverage"]["matched"], evidence["coverage"]["probably_hidden"]
    withheld = len(evidence["withheld"])
    return withheld * matched / max(matches + withheld, 1) + hidden, matched + hidden


def too_silent(group, ppm):
    unheard, running = group["unheard"], group["heard"] + group["unheard"]
    share, rate = unheard / max(running, 1), ppm / 1e6
    return share >= 0.2 or (share > rate and chance_of_at_least(unheard, running, rate) < 0.001)


def chance_of_at_least(some, hosts, rate):
    """The upper tail of the binomial distribution, for `some` of 1 or more."""

    def exactly(n):
        ways = lgamma(hosts + 1) - lgamma(n + 1) - lgamma(hosts - n + 1)
        return exp(ways + n * log(rate) + (hosts - n) * log1p(-rate))

    return sum(exactly(n) for n in range(some, hosts + 1)) if rate else 0
