"""The groups of a question that has them."""

import json
import re
from base64 import b64decode
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

from ..results import Json
from . import version_2, version_3
from .encoding import read_value, require
from .exact_groups import LABELS, text_of, unpack
from .registry import Registry
from .witnesses import members_of


def check_groups(groups: list[Json], counts: Counter[str]) -> None:
    """Values that were cut off, failed or are unnamed are checked by their counts alone."""
    largest = sorted(counts.values(), reverse=True)[: max(len(groups), 100)]
    require([group["count"] for group in groups] == largest, "the groups are wrong")
    whole = []
    for text, count in counts.items():
        with suppress(ValueError):
            whole.append((json.loads(text), count))
    for group in groups:
        is_whole = not (group.get("cut") or group.get("failed") or group.get("unnamed"))
        require(not is_whole or (group["value"], group["count"]) in whole, "the groups are wrong")


def group_counts(evidence: Json, registry: Registry) -> Counter[str]:
    """Every group's count, by the JSON of its value. Check the evidence first."""
    listed = listed_matches(evidence, registry)
    if listed is not None and (label := evidence["group_by"].strip()) in LABELS:
        which = LABELS.index(label)
        labels = Counter(registry.labels(agent)[which] for agent in listed)
        return Counter({json.dumps(name, ensure_ascii=False): count for name, count in labels.items()})
    if listed is not None and "groups" in evidence:
        values, group_of = unpack(evidence["groups"], sorted(listed))
        texts = dict(enumerate(map(text_of, values)))
        return Counter(texts.get(group, f"unnamed {group}") for group in group_of.values())
    seen = Counter(spelling(it["value"]) for it in evidence["witnesses"] if it["verdict"] == "match")
    count, matches = evidence["count"], seen.total()
    return Counter({value: (some * count + matches // 2) // matches for value, some in seen.items()})


def spelling(text: str) -> str:
    """One spelling for each value, since an agent may sign any. That of a cut value is not JSON."""
    text, has_digest, digest = text.partition("\x03")
    if has_digest:
        return f"{spelling(text)} #{digest}"
    text = re.sub("[\x01\x02][A-Za-z0-9+/]{43}", in_hexadecimal, text)
    with suppress(ValueError):
        return read(text)
    for less in range(6):  # The cut may have split an escape.
        with suppress(ValueError):
            return "cut " + read(text.encode()[: -less or None].decode() + '"')
    return text and "cut " + json.dumps(text, ensure_ascii=False)


def in_hexadecimal(packed: re.Match[str]) -> str:
    digits = b64decode(packed[0][1:] + "=").hex()
    return digits.upper() if packed[0].startswith("\x02") else digits


def read(text: str) -> str:
    """Strings must be valid Unicode."""
    return json.dumps(read_value(text), sort_keys=True, ensure_ascii=False, allow_nan=False).encode().decode()


def listed_matches(evidence: Json, registry: Registry) -> Iterable[int] | None:
    if evidence["version"] >= 3:
        return version_3.agents(evidence["hosts"]["matched"], members_of(evidence, registry))
    return version_2.agents(evidence["census"]["matched"]) if "census" in evidence else None
