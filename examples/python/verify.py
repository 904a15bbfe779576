"""Checks Tallyproof evidence as docs/evidence.md says to, with none of Tallyproof's code."""

import argparse
import json
import sys
import zlib
from pathlib import Path
from typing import Any

import version_1
import version_2
import version_3
from signatures import Rejected, check_querier, check_witnesses, convicts, members_of, require

VERSIONS = {None: version_1, 2: version_2, 3: version_3, 4: version_3}
GAPS = {
    "unheard_count": "unheard",
    "switched_off": "switched off",
    "failed_count": "on which the question failed",
    "dormant": "dormant",
    "unregistered": "that the registry lacks",
}
MALFORMED = (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError, zlib.error)


def parse(data: bytes) -> Any:
    """Reads JSON as strictly as `tallyproof verify` does, or raises ValueError.

    `json.loads` keeps the last of a repeated key, so a reader that takes the first would see a value that nobody signed.
    """

    def without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        if len(fields := dict(pairs)) < len(pairs):
            raise ValueError("a key is repeated")
        return fields

    def whole(text: str) -> int:
        if text == "-0":
            raise ValueError("a zero has a sign")
        return int(text)

    return json.loads(data.decode(), object_pairs_hook=without_repeats, parse_int=whole, parse_constant=whole)


def verify(evidence, registry, fleet_key=None):
    """Returns the fields of the answer that the evidence supports, or raises Rejected.

    They always include `count` and `status`. `fleet_key` is the fleet's first key, in hex.
    """
    try:
        require(fleet_key is None or fleet_key.lower() == registry["fleet_key"], "the registry is of another fleet")
        require(evidence.get("version") in VERSIONS, "the evidence is of an unknown version")
        check_numbers(evidence)
        # This comes before the rest, on which a stranger's file could waste any amount of time.
        check_querier(evidence, registry)
        return check_claims(evidence, registry)
    except MALFORMED as error:
        raise Rejected(f"the evidence or the registry is malformed: {error!r}") from error


def check_claims(evidence, registry):
    """Everything that a querier could lie about, and sign."""
    answer = VERSIONS[evidence.get("version")].result(evidence, members_of(evidence, registry))
    check_witnesses(evidence, registry)
    for proof in evidence["proofs"]:
        require(convicts(registry, proof), "a proof shows no offence")
    require(all(answer[name] == evidence[name] for name in ("count", "status")), "the result is wrong")
    return answer


def check_numbers(value):
    if isinstance(value, (dict, list)):
        for item in value.values() if isinstance(value, dict) else value:
            check_numbers(item)
    elif isinstance(value, (int, float)):
        require(isinstance(value, int) and value >= 0, "a number is negative or not whole")


def describe(answer, registry):
    lines = [f"{answer['status']}: {headline(answer)}"]
    if answer.get("estimate") is not None:
        estimates = f"{answer['estimate']} that match, and {answer['complement_estimate']} that do not"
        if answer["failed_count"] and "evidence_version" not in answer:
            estimates += ", or failed"
        lines.append(f"{answer['witnesses']} witnesses alone give an estimate of {estimates}")
    if gaps := [f"{answer[name]} {words}" for name, words in GAPS.items() if answer.get(name)]:
        lines.append(f"not in the count: {', '.join(gaps)}")
    return "\n".join([*lines, f"fleet key: {registry['fleet_key']}"])


def headline(answer: dict[str, Any]) -> str:
    """Gives the count as the whole truth only if the answer rules out every other host."""
    count = answer["count"]
    if count is None:
        return "no count"
    if answer.get("estimate") is None:  # Versions 1 and 2 may have scaled it up from a sample.
        return f"about {count} of the hosts that were heard match"
    # Without a `likely_interval`, `interval` takes the absent hosts for random ones.
    most = answer["interval"][1] if "likely_interval" in answer else None
    if answer["status"] == "verified" and most == count:
        return f"{count} hosts match"
    least = f"at least {count} hosts match" if count else "no match among the hosts that could answer"
    return f"{least}, and up to {most} may" if most and most > count else least


def add_fleet_key(parser):
    parser.add_argument("--fleet-key", metavar="HEX", help="reject evidence unless this is its fleet's first key")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("evidence", type=Path, help="the file from `tallyproof answer evidence`")
    parser.add_argument("--fleet", type=Path, required=True, metavar="FILE", help="the reply to /v1/fleet")
    add_fleet_key(parser)
    arguments = parser.parse_args()
    try:
        evidence = parse(arguments.evidence.read_bytes())
        registry = parse(arguments.fleet.read_bytes())["registry"]
        print(describe(verify(evidence, registry, arguments.fleet_key), registry))
    except (OSError, KeyError, RecursionError, TypeError, ValueError) as error:
        sys.exit(f"cannot read the files: {error}")
    except Rejected as reason:
        sys.exit(f"rejected: {reason}")
