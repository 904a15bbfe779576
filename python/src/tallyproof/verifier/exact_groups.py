"""The groups that evidence of version 4 saves, and whether its witnesses agree with them."""

import base64
import json
from hashlib import sha256

from ..results import Json
from .encoding import inflate, require, unhex

WHOLE_BYTES, DIGEST_DIGITS = 1024, 32
LABELS = ("store", "region")


def check_saved_groups(evidence: Json, matches: list[int]) -> None:
    """`matches` are in order."""
    is_grouped = evidence["version"] >= 4 and "group_by" in evidence
    require(all(("fingerprint" in it) == is_grouped for it in evidence["witnesses"]), "a fingerprint is out of place")
    needs_groups = is_grouped and evidence["group_by"].strip() not in LABELS
    require(("groups" in evidence) == needs_groups, "the groups are missing or out of place")
    if not needs_groups:
        return
    values, group_of = unpack(evidence["groups"], matches)
    digest = sha256(b"tallyproof query v1" + unhex(evidence["query"])).digest()
    fingerprints = {
        group: sha256(b"tallyproof fingerprint v1" + digest + value.encode()).hexdigest()[:16]
        for group, value in enumerate(values)
    }
    for witness in evidence["witnesses"]:
        if witness["verdict"] == "match":
            saved = fingerprints.setdefault(group_of[witness["agent"]], witness["fingerprint"])
            require(
                saved == witness["fingerprint"], f"the groups do not give {witness['host']!r} the value that it signed"
            )
    require(len(set(fingerprints.values())) == len(fingerprints), "two groups have one value")


def unpack(groups: Json, matches: list[int]) -> tuple[list[str], dict[int, int]]:
    """The values of the named groups, and each match's group."""
    values = groups["values"]
    require(len({text_of(value) for value in values}) == len(values), "two groups have one value")
    total, hosts = len(values) + groups["unnamed"], len(matches)
    require(total <= hosts, "a group has no host")
    width = (max(total - 1, 0).bit_length() + 7) // 8
    planes = inflate(base64.b64decode(groups["hosts"], validate=True), width * hosts, "the list of groups")
    require(len(planes) == width * hosts, "the groups do not fit the matches")
    numbers = [int.from_bytes(planes[host::hosts], "little") for host in range(hosts)]
    require(set(numbers) == set(range(total)), "a group has no host, or a host no group")
    return values, dict(zip(matches, numbers))


def text_of(value: str) -> str:
    """The JSON of a whole value. That of any other is not JSON, and is as different as the value is."""
    kind, text = value[:2], value[2:]
    if value == "f:" or (kind in ("S:", "J:") and 0 <= WHOLE_BYTES + DIGEST_DIGITS - len(text.encode()) < 4):
        return value
    require(kind in ("n:", "s:", "j:") and len(text.encode()) <= WHOLE_BYTES, "a value is malformed")
    parsed = text if kind == "s:" else json.loads(text, parse_float=whole_if_it_is)
    return json.dumps(parsed, sort_keys=True, ensure_ascii=False, allow_nan=False)


def whole_if_it_is(text: str) -> float:
    return int(float(text)) if float(text).is_integer() else float(text)
