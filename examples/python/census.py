"""The lists of a census, and the groups of a question that has them."""

import json
from collections import Counter

from signatures import agents, require

HEARD = {"matched": "match", "failed": "error"}


def check_census(evidence, members, sample):
    """The lists rest on the querier's word, but must agree with its totals and every witness."""
    coverage, states = evidence["coverage"], {}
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


def group_counts(evidence, registry):
    """Every group's count, by the JSON of its value. Check the evidence first."""
    if "census" in evidence and evidence["group_by"] in ("store", "region"):
        matches = (registry["agents"][agent] for agent in agents(evidence["census"]["matched"]))
        if evidence["group_by"] == "store":
            labels = (registry["stores"][match["store"]]["name"] for match in matches)
        else:
            labels = (match["region"] for match in matches)
        return Counter(json.dumps(label, ensure_ascii=False) for label in labels)
    seen = Counter(it["value"] for it in evidence["witnesses"] if it["verdict"] == "match")
    count, matches = evidence["count"], seen.total()
    return Counter({value: (some * count + matches // 2) // matches for value, some in seen.items()})
