"""The groups of a question that has them."""

import json
import re
from base64 import b64decode
from collections import Counter
from contextlib import suppress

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
    seen = Counter(spelling(it["value"]) for it in evidence["witnesses"] if it["verdict"] == "match")
    count, matches = evidence["count"], seen.total()
    return Counter({value: (some * count + matches // 2) // matches for value, some in seen.items()})


def spelling(text):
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


def read(text):
    """Numbers have 64 bits, and strings are valid Unicode."""
    value = json.loads(text, parse_int=lambda it: int(it) if it != "-0" and -(2**63) <= int(it) < 2**64 else float(it))
    return json.dumps(value, sort_keys=True, ensure_ascii=False, allow_nan=False).encode().decode()


def listed_matches(evidence, registry):
    if evidence["version"] >= 3:
        return version_3.agents(evidence["hosts"]["matched"], members_of(evidence, registry))
    return version_2.agents(evidence["census"]["matched"]) if "census" in evidence else None
