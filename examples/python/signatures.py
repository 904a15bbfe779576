"""What every version of evidence shares: the query, the members, and who signed what."""

import json
from hashlib import sha256, sha512
from typing import Any

from nacl.bindings import crypto_core_ed25519_add as add
from nacl.encoding import RawEncoder
from nacl.exceptions import BadSignatureError, CryptoError
from nacl.hash import siphash24
from nacl.signing import VerifyKey

VERDICTS = {"no_match": b"\0", "match": b"\1", "error": b"\2", "lacking": b"\3"}
VALUE_BYTES, MARK = 64, b"\xff" * 8
ZERO, BASE = b"\1" + bytes(31), b"\x58" + b"\x66" * 31
ORDER = 2**252 + 27742317777372353535851937790883648493


class Rejected(Exception):
    """The evidence does not show what it claims."""


def members_of(evidence, registry):
    """The agents that counted when the question was asked, by number."""
    version, query = evidence["registry_version"], unhex(evidence["query"])
    require(version <= registry["version"], "the registry is too old")
    first = 1 if evidence.get("version") == 3 else 0  # Answers that share a query differ in one byte.
    require(query[first:16] == unhex(evidence["id"])[first:], "the query has another ID")
    require(list(leb128s(query[21:]))[1] == version, "the query has another registry version")
    return {
        number: agent
        for number, agent in enumerate(registry["agents"])
        if agent["since"] <= version and (agent["until"] is None or version < agent["until"])
    }


def check_names(entries, members):
    for entry in entries:
        host = members.get(entry["agent"], {}).get("host")
        require(host == entry["host"], f"{entry['host']!r} is misnamed")


def check_witnesses(evidence, registry):
    digest = sha256(b"tallyproof query v1" + unhex(evidence["query"])).digest()
    for witness in evidence["witnesses"]:
        seal = seal_of(witness, evidence["where"].encode(), evidence.get("group_by"), terms_of(evidence))
        require(testified(registry, digest, witness, seal), f"{witness['host']!r} did not say that")


def terms_of(evidence: dict[str, Any]) -> bytes:
    """The question's period and the versions of its lists, as a seal covers them."""
    terms: bytes = b"\xfe" + be32(evidence["since_s"]) if "since_s" in evidence else b""
    for it in evidence.get("lists", []):
        terms += b"\xff" + be32(it["version"]) + unhex(it["digest"]) + it["name"].encode()
    return terms


def seal_of(witness, where, group_by, terms=b""):
    salt, verdict = unhex(witness["salt"]), VERDICTS[witness["verdict"]]
    require(("value" in witness) == (group_by is not None), "a value is missing or out of place")
    if group_by is None:
        return sha256(b"tallyproof seal v1" + salt + verdict + where + terms).digest()[:16]
    value = witness["value"].encode()
    require(len(value) <= VALUE_BYTES and 0 not in value, "a value is malformed")
    value, question = value.ljust(VALUE_BYTES, b"\0"), be32(len(where)) + where + group_by.encode()
    hashed = sha256(b"tallyproof seal v2" + salt + verdict + value + question + terms).digest()[:16]
    keystream = sha512(b"tallyproof value v1" + salt + hashed).digest()
    return MARK + hashed + bytes(a ^ b for a, b in zip(value, keystream))


def check_querier(evidence, registry):
    key = fleet_key(registry, evidence["registry_version"])
    require(signed(key, signed_text(evidence), evidence["signature"]), "no querier signed this")


def signed_text(evidence):
    rest = {key: value for key, value in evidence.items() if key != "signature"}
    canonical = json.dumps(rest, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    return b"tallyproof evidence v1" + sha256(canonical.encode()).digest()


def fleet_key(registry, version):
    """The key that was in force in this version. Each is endorsed by the one before it."""
    key = registry["fleet_key"]
    for rotation in registry.get("rotations", []):
        if rotation["since"] is not None and rotation["since"] <= version:
            text = b"tallyproof fleet key v1" + unhex(rotation["key"])
            require(signed(key, text, rotation["endorsement"]), "a fleet key is not endorsed")
            key = rotation["key"]
    return key


def convicts(registry, proof):
    digest, report = unhex(proof["query_digest"]), proof["report"]
    text, keys, forged = digest + be32(report["relay"]), b"", False
    for witness in report["witnesses"]:
        seal = unhex(witness["seal"])
        require(len(seal) == (88 if seal.startswith(MARK) else 16), "a seal has the wrong length")
        text += be32(witness["agent"]) + seal + unhex(witness["signature"])
        if witness["agent"] < len(registry["agents"]):
            keys += unhex(registry["agents"][witness["agent"]]["key"])
            forged = forged or not testified(registry, digest, witness, seal)
    texts = [b"tallyproof report v2" + text + keys, b"tallyproof report v1" + text]
    relay_key = registry["relays"][report["relay"]]["key"]
    return forged and any(signed(relay_key, text, report["signature"]) for text in texts)


def testified(registry, digest, witness, seal):
    text = b"tallyproof witness v1" + digest + be32(witness["agent"]) + seal
    return signed(registry["agents"][witness["agent"]]["key"], text, witness["signature"])


def signed(key, text, signature):
    try:
        VerifyKey(unhex(key)).verify(text, unhex(signature))
    except BadSignatureError:
        return signed_with_cofactor(unhex(key), text, unhex(signature))
    return True


def signed_with_cofactor(key, text, signature):
    """ZIP-215's equation, 8sB = 8(R + kA). libsodium refuses some signatures that satisfy it."""
    point, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    challenge = int.from_bytes(sha512(point + key + text).digest(), "little") % ORDER
    try:
        return scalar < ORDER and times(8 * scalar, BASE) == times(8, add(point, times(challenge, add(key, ZERO))))
    except CryptoError:  # The key or R is not on the curve.
        return False


def times(number, point):
    """By adding, since libsodium multiplies only points of prime order."""
    total = ZERO
    for bit in f"{number:b}":
        total = add(total, total)
        if bit == "1":
            total = add(total, point)
    return total


def cutoff_of(evidence, name="cutoff"):
    require(len(unhex(evidence[name])) == 8, "a cutoff has the wrong length")
    return int(evidence[name], 16)


def rank(key, agent):
    return int.from_bytes(siphash24(be32(agent), unhex(key), RawEncoder), "little")


def unhex(text):
    data = bytes.fromhex(text)
    require(data.hex() == text, "bytes are not in lower-case hex")
    return data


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
