"""What every version of evidence shares: the query, the members, and what hosts and relays signed."""

from collections.abc import Iterator
from hashlib import sha256, sha512

from nacl.bindings import crypto_shorthash_siphash24

from ..results import Json
from .encoding import be32, require, unhex
from .registry import Members, Registry
from .signatures import signed

VERDICTS = {"no_match": b"\0", "match": b"\1", "error": b"\2", "lacking": b"\3"}
VALUE_BYTES, MARK = 64, b"\xff" * 8
NO_FINGERPRINT = "00" * 8


def members_of(evidence: Json, registry: Registry) -> Members:
    """The agents that counted when the question was asked, by number."""
    version, query = evidence["registry_version"], unhex(evidence["query"])
    require(version <= registry.version, "the registry is too old")
    first = 1 if evidence.get("version", 1) >= 3 else 0  # Answers that share a query differ in one byte.
    require(query[first:16] == unhex(evidence["id"])[first:], "the query has another ID")
    require(list(leb128s(query[21:]))[1] == version, "the query has another registry version")
    return registry.members(evidence)


def check_names(entries: list[Json], members: Members) -> None:
    for entry in entries:
        host = members.get(entry["agent"])
        require(host is not None and host == entry["host"], f"{entry['host']!r} is misnamed")


def query_digest(evidence: Json) -> bytes:
    return sha256(b"tallyproof query v1" + unhex(evidence["query"])).digest()


def check_witnesses(evidence: Json, registry: Registry) -> None:
    digest = query_digest(evidence)
    for witness in evidence["witnesses"]:
        seal = seal_of(witness, evidence["where"].encode(), evidence.get("group_by"), terms_of(evidence))
        require(testified(registry, digest, witness, seal), f"{witness['host']!r} did not say that")


def terms_of(evidence: Json) -> bytes:
    """The question's period and the versions of its lists, as a seal covers them."""
    terms: bytes = b"\xfe" + be32(evidence["since_s"]) if "since_s" in evidence else b""
    for it in evidence.get("lists", []):
        terms += b"\xff" + be32(it["version"]) + unhex(it["digest"]) + it["name"].encode()
    return terms


def seal_of(witness: Json, where: bytes, group_by: str | None, terms: bytes) -> bytes:
    salt, verdict = unhex(witness["salt"]), VERDICTS[witness["verdict"]]
    require(
        len(witness.keys() & {"value", "fingerprint"}) == (group_by is not None), "a value is missing or out of place"
    )
    if group_by is None or witness.get("fingerprint") == NO_FINGERPRINT:
        return sha256(b"tallyproof seal v1" + salt + verdict + where + terms).digest()[:16]
    if "fingerprint" in witness:
        require(len(fingerprint := unhex(witness["fingerprint"])) == 8, "a fingerprint is malformed")
        question = be32(len(where)) + where + group_by.encode()
        return sha256(b"tallyproof seal v3" + salt + verdict + fingerprint + question + terms).digest()[:16]
    value = witness["value"].encode()
    require(len(value) <= VALUE_BYTES and 0 not in value, "a value is malformed")
    value, question = value.ljust(VALUE_BYTES, b"\0"), be32(len(where)) + where + group_by.encode()
    hashed = sha256(b"tallyproof seal v2" + salt + verdict + value + question + terms).digest()[:16]
    keystream = sha512(b"tallyproof value v1" + salt + hashed).digest()
    return MARK + hashed + bytes(a ^ b for a, b in zip(value, keystream))


def convicts(registry: Registry, proof: Json) -> bool:
    later, report = proof.get("later_digests", []), proof["report"]
    digests = [unhex(it) for it in [proof["query_digest"], *later]]
    require(len(later) < 256, "a proof has too many digests")
    text, keys, forged = b"".join(digests) + be32(report["relay"]), b"", False
    for at, witness in enumerate(report["witnesses"]):
        digest = digests[min(at, len(later))]
        seal = unhex(witness["seal"])
        require(len(seal) == (88 if seal.startswith(MARK) else 16), "a seal has the wrong length")
        text += be32(witness["agent"]) + seal + unhex(witness["signature"])
        if key := registry.key(witness["agent"]):
            keys += unhex(key)
            forged = forged or not testified(registry, digest, witness, seal)
    texts = [b"tallyproof report v2" + text + keys, b"tallyproof report v1" + text]
    if later:
        texts = [b"tallyproof report v3" + bytes([len(later)]) + text + keys]
    relay_key = registry.relay_key(report["relay"])
    return forged and any(signed(relay_key, text, report["signature"]) for text in texts)


def testified(registry: Registry, digest: bytes, witness: Json, seal: bytes) -> bool:
    text = b"tallyproof witness v1" + digest + be32(witness["agent"]) + seal
    key = registry.key(witness["agent"])
    return key is not None and signed(key, text, witness["signature"])


def cutoff_of(evidence: Json, name: str = "cutoff") -> int:
    require(len(unhex(evidence[name])) == 8, "a cutoff has the wrong length")
    return int(evidence[name], 16)


def ranks_of(members: Members, key: str) -> dict[int, int]:
    secret = unhex(key)
    return {agent: int.from_bytes(crypto_shorthash_siphash24(be32(agent), secret), "little") for agent in members}


def leb128s(data: bytes) -> Iterator[int]:
    number = shift = 0
    for byte in data:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield number
            number = shift = 0
