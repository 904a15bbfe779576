"""The groups that evidence saves from version 5, and whether its witnesses agree with them."""

import base64
from hashlib import sha256
from itertools import pairwise

from ..results import Json
from .encoding import canonical, inflate, read_value, require, unhex
from .witnesses import NO_FINGERPRINT, query_digest

WHOLE_BYTES, DIGEST_DIGITS = 1024, 32
LABELS = ("store", "region")
# In the order of their groups. A capital says that the value was cut.
PREFIXES = ("n:", "s:", "j:", "g:", "f:", "o:")
CUT = ("S:", "J:", "G:")


def check_saved_groups(evidence: Json, matches: list[int]) -> None:
    """`matches` are in order."""
    is_grouped = evidence["version"] >= 5 and "group_by" in evidence
    require(all(("fingerprint" in it) == is_grouped for it in evidence["witnesses"]), "a fingerprint is out of place")
    needs_groups = is_grouped and evidence["group_by"].strip() not in LABELS
    require(("groups" in evidence) == needs_groups, "the groups are missing or out of place")
    if not needs_groups:
        return
    values, group_of = unpack(evidence["groups"], matches)
    digest = query_digest(evidence)
    fingerprints = {group: fingerprint(value, digest) for group, value in enumerate(values)}
    # From version 6, an agent that is too old may have signed any value.
    set_aside = values.index("o:") if evidence["version"] >= 6 and "o:" in values else None
    for witness in evidence["witnesses"]:
        if witness["verdict"] == "match" and group_of[witness["agent"]] != set_aside:
            saved = fingerprints.setdefault(group_of[witness["agent"]], witness["fingerprint"])
            require(
                saved == witness["fingerprint"], f"the groups do not give {witness['host']!r} the value that it signed"
            )
    require(len(set(fingerprints.values())) == len(fingerprints), "two groups have one value")


def fingerprint(value: str, digest: bytes) -> str:
    if value == "o:":
        return NO_FINGERPRINT
    return sha256(b"tallyproof fingerprint v1" + digest + value.encode()).hexdigest()[:16]


def unpack(groups: Json, matches: list[int]) -> tuple[list[str], dict[int, int]]:
    """The values of the named groups, and each match's group."""
    values = groups["values"]
    places = [place_of(value) for value in values]
    require(len(set(places)) == len(values), "two groups have one value")
    require(all(a < b for a, b in pairwise(places)), "the groups are out of order")
    total, hosts = len(values) + groups["unnamed"], len(matches)
    require(total <= hosts, "a group has no host")
    width = (max(total - 1, 0).bit_length() + 7) // 8
    planes = inflate(base64.b64decode(groups["hosts"], validate=True), width * hosts, "the list of groups")
    require(len(planes) == width * hosts, "the groups do not fit the matches")
    numbers = [int.from_bytes(planes[host::hosts], "little") for host in range(hosts)]
    require(set(numbers) == set(range(total)), "a group has no host, or a host no group")
    return values, dict(zip(matches, numbers))


def place_of(value: str) -> tuple[int, float, str, bytes]:
    """Where it comes among the groups. Each value has one spelling, or a second group could pass for an honest one."""
    prefix, text, digest = value[:2], value[2:], b""
    if prefix in CUT:
        text, digest = text[:-DIGEST_DIGITS], unhex(text[-DIGEST_DIGITS:])
        require(WHOLE_BYTES - len(text.encode()) in range(4), "a value is malformed")
    else:
        require(len(text.encode()) <= WHOLE_BYTES and spelling(prefix, text) == value, "a value is malformed")
    return PREFIXES.index(prefix.lower()), read_value(text) if prefix == "n:" else 0, text, digest


def spelling(prefix: str, text: str) -> str | None:
    """How a value that is not cut should be written."""
    match prefix:
        case "n:" | "j:":
            value = read_value(text)
            return {int: "n:", float: "n:", str: "s:"}.get(type(value), "j:") + canonical(value)
        case "g:":
            return prefix + canonical(read_value(text + "]"))[:-1]
        case "s:":
            return prefix + text
    return prefix if prefix in PREFIXES else None


def text_of(value: str) -> str:
    """The JSON of a whole value. That of any other is not JSON, and is as different as the value is."""
    prefix, text = value[:2], value[2:]
    return canonical(text) if prefix == "s:" else text if prefix in ("n:", "j:") else value
