"""The groups of a question that has them."""

import json
from collections import Counter

import version_2
import version_3
from signatures import members_of


def group_counts(evidence, registry):
    """Every group's count, by the JSON of its value. Check the evidence first."""
    listed = listed_matches(evidence, registry)
    if listed is not None and evidence["group_by"] in ("store", "region"):
        matches = (registry["agents"][agent] for agent in listed)
        if evidence["group_by"] == "store":
            labels = (registry["stores"][match["store"]]["name"] for match in matches)
        else:
            labels = (match["region"] for match in matches)
        return Counter(json.dumps(label, ensure_ascii=False) for label in labels)
    seen = Counter(it["value"] for it in evidence["witnesses"] if it["verdict"] == "match")
    count, matches = evidence["count"], seen.total()
    return Counter({value: (some * count + matches // 2) // matches for value, some in seen.items()})


def listed_matches(evidence, registry):
    if evidence["version"] == 3:
        return version_3.agents(evidence["hosts"]["matched"], members_of(evidence, registry))
    return version_2.agents(evidence["census"]["matched"]) if "census" in evidence else None
