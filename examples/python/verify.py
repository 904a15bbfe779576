"""Checks Tallyproof evidence as docs/protocol.md says to, with none of Tallyproof's code."""

import json
from hashlib import sha256

from nacl.encoding import RawEncoder
from nacl.exceptions import BadSignatureError
from nacl.hash import siphash24
from nacl.signing import VerifyKey

VERDICTS = {"no_match": b"\0", "match": b"\1", "error": b"\2"}
unhex = bytes.fromhex


class Rejected(Exception):
    """The evidence does not show what it claims."""


def verify(evidence, registry):
    """Returns the count and the status that the evidence bears out, or raises Rejected."""
    version, query = evidence["registry_version"], unhex(evidence["query"])
    require(version <= registry["version"], "the registry is too old")
    require(query[:16] == unhex(evidence["id"]), "the query has another ID")
    require(list(leb128s(query[21:]))[1] == version, "the query has another registry version")

    members = {
        number: agent
        for number, agent in enumerate(registry["agents"])
        if agent["since"] <= version and (agent["until"] is None or version < agent["until"])
    }
    cutoff = int(evidence["cutoff"], 16)
    ranks = {number: rank(query[:16], number) for number in members}
    sample = {number for number in members if ranks[number] <= cutoff}
    entries = evidence["witnesses"] + evidence["silent"]
    require(len({entry["agent"] for entry in entries}) == len(entries), "a host is listed twice")
    for entry in entries:
        require(entry["agent"] in sample, f"{entry['host']!r} is not in the sample")
        require(members[entry["agent"]]["host"] == entry["host"], f"{entry['host']!r} is misnamed")

    digest = sha256(b"tallyproof query v1" + query).digest()
    for witness in evidence["witnesses"]:
        opening = unhex(witness["salt"]) + VERDICTS[witness["verdict"]] + evidence["where"].encode()
        seal = sha256(b"tallyproof seal v1" + opening).digest()[:16]
        require(testified(registry, digest, witness, seal), f"{witness['host']!r} did not say that")
    for proof in evidence["proofs"]:
        require(convicts(registry, proof), "a proof shows no offence")

    matches = sum(witness["verdict"] == "match" for witness in evidence["witnesses"])
    count = int(matches * len(members) / max(len(sample), 1) + 0.5)
    if not evidence["complete"] and matches < 100:
        count = matches
    if evidence["silent"] and not evidence["witnesses"]:
        count = None
    status = "verified" if evidence["complete"] else "incomplete"
    if roll_call_fails(evidence, ranks, cutoff):
        status = "suspect"
    require((count, status) == (evidence["count"], evidence["status"]), "the result is wrong")

    rest = {key: value for key, value in evidence.items() if key != "signature"}
    canonical = json.dumps(rest, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    text = b"tallyproof evidence v1" + sha256(canonical.encode()).digest()
    require(signed(registry["fleet_key"], text, evidence["signature"]), "no querier signed this")
    return count, status


def roll_call_fails(evidence, ranks, cutoff):
    offline = evidence["tolerated_offline_ppm"] / 1e6

    def call_chance(rank):
        return min(1, max(40 / max(40, len(ranks) * rank / 2**64), 72 / len(ranks)))

    def stands_for(entry):
        return int(12 * call_chance(cutoff) / call_chance(ranks[entry["agent"]]) + 0.5)

    def weights(name, flag, weight=lambda entry: 1):
        return [weight(entry) for entry in evidence[name] if entry[flag]]

    def chance(*which):
        """That at least this much weight is silent, if agents are offline independently."""
        heard, silent = weights("witnesses", *which), weights("silent", *which)
        exactly = [float(total == 0) for total in range(sum(silent))]
        for step in heard + silent:
            shifted = [0.0] * step + exactly
            exactly = [a * (1 - offline) + b * offline for a, b in zip(exactly, shifted)]
        return 1 - sum(exactly)

    nobody = bool(weights("silent", "called")) and not weights("witnesses", "called")
    return (
        nobody
        or chance("called") < 0.001
        or chance("called", stands_for) < 0.005
        or chance("recalled") < 0.002
    )


def convicts(registry, proof):
    digest, report = unhex(proof["query_digest"]), proof["report"]
    text, forged = b"tallyproof report v1" + digest + be32(report["relay"]), False
    for witness in report["witnesses"]:
        seal = unhex(witness["seal"])
        text += be32(witness["agent"]) + seal + unhex(witness["signature"])
        if witness["agent"] < len(registry["agents"]):
            forged |= not testified(registry, digest, witness, seal)
    return forged and signed(registry["relays"][report["relay"]]["key"], text, report["signature"])


def testified(registry, digest, witness, seal):
    text = b"tallyproof witness v1" + digest + be32(witness["agent"]) + seal
    return signed(registry["agents"][witness["agent"]]["key"], text, witness["signature"])


def signed(key, text, signature):
    try:
        VerifyKey(unhex(key)).verify(text, unhex(signature))
    except BadSignatureError:
        return False
    return True


def rank(query_id, agent):
    return int.from_bytes(siphash24(be32(agent), query_id, RawEncoder), "little")


def be32(number):
    return number.to_bytes(4, "big")


def leb128s(data):
    number = shift = 0
    for byte in data:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield number
            number = shift = 0


def require(condition, otherwise):
    if not condition:
        raise Rejected(otherwise)
