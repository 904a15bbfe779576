"""Checks evidence, and works out its answer, from docs/evidence.md alone. It shares no code with the product or its
examples.

It does not check the registry's own signature, whose layout is not on that page. We get the registry from our own
queriers.
"""

import base64
import hashlib
import json
import math
import zlib

from nacl.bindings import crypto_shorthash_siphash24, crypto_sign_open
from nacl.exceptions import BadSignatureError

from .questions import compact

STATES = "matched", "failed", "unheard", "away", "switched_off", "not_asked", "dormant"
NO_FINGERPRINT = "00" * 8
VERDICT_BYTES = {"no_match": b"\0", "match": b"\1", "error": b"\2", "lacking": b"\3"}


def sha256(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def be32(number):
    return number.to_bytes(4, "big")


def rounded(number):
    return math.floor(number + 0.5)


def is_signed(key, message, signature):
    try:
        crypto_sign_open(bytes.fromhex(signature) + message, bytes.fromhex(key))
        return True
    except (BadSignatureError, ValueError):
        return False


def members_of(bitmap):
    bits = int.from_bytes(zlib.decompress(bytes.fromhex(bitmap)), "little")
    return {number for number in range(bits.bit_length()) if bits >> number & 1}


def sets_of(evidence: dict) -> dict[str, set[int]]:
    """The members in each state. Evidence leaves `dormant` and `lacking` out if there are none."""
    given = {name: members_of(bitmap) for name, bitmap in evidence["hosts"].items()}
    return {"dormant": set(), "lacking": set()} | given


def members_at(registry, version):
    return {
        number
        for number, agent in enumerate(registry["agents"])
        if agent["since"] <= version and (agent["until"] is None or agent["until"] > version)
    }


def fleet_key_at(registry, version):
    """None if a key on the way to it is not endorsed."""
    in_force = previous = registry["fleet_key"]
    is_endorsed = True
    for rotation in registry.get("rotations", []):
        is_endorsed &= is_signed(
            previous, b"tallyproof fleet key v1" + bytes.fromhex(rotation["key"]), rotation["endorsement"]
        )
        previous = rotation["key"]
        if rotation["since"] is not None and rotation["since"] <= version:
            in_force = previous if is_endorsed else None
    return in_force


def is_signed_by_fleet(document: dict, name: bytes, registry: dict) -> bool:
    """For evidence and late records, by the fleet key of the document's own version."""
    unsigned = {field: value for field, value in document.items() if field != "signature"}
    canonical = json.dumps(unsigned, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    key = fleet_key_at(registry, document.get("registry_version", 0))
    return bool(key) and is_signed(key, name + sha256(canonical.encode()), document.get("signature", ""))


def leb128s(data):
    numbers, number, shift = [], 0, 0
    for byte in data:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number = shift = 0
    return numbers


def terms_of(evidence: dict) -> bytes:
    period = b"\xfe" + be32(evidence["since_s"]) if "since_s" in evidence else b""
    return period + b"".join(
        b"\xff" + be32(it["version"]) + bytes.fromhex(it["digest"]) + it["name"].encode()
        for it in evidence.get("lists", [])
    )


def seal(witness, evidence):
    where, group_by, terms = evidence["where"], evidence.get("group_by"), terms_of(evidence)
    salt, verdict, where = bytes.fromhex(witness["salt"]), VERDICT_BYTES[witness["verdict"]], where.encode()
    if witness.get("fingerprint", NO_FINGERPRINT) == NO_FINGERPRINT:
        return sha256(b"tallyproof seal v1", salt, verdict, where, terms)[:16]
    question = be32(len(where)) + where + group_by.encode() + terms
    return sha256(b"tallyproof seal v3", salt, verdict, bytes.fromhex(witness["fingerprint"]), question)[:16]


def saved_groups(evidence: dict) -> dict[int, tuple[int, str | None]]:
    """Each match's group, and the value of that unless it is unnamed. Empty if no groups are saved."""
    if "groups" not in evidence:
        return {}
    matches, values = sorted(sets_of(evidence)["matched"]), dict(enumerate(evidence["groups"]["values"]))
    planes = zlib.decompress(base64.b64decode(evidence["groups"]["hosts"]))
    numbers = (int.from_bytes(planes[at :: len(matches)], "little") for at in range(len(matches)))
    return {agent: (group, values.get(group)) for agent, group in zip(matches, numbers)}


def fingerprint(evidence: dict, value: str) -> str:
    digest = sha256(b"tallyproof query v1", bytes.fromhex(evidence["query"]))
    return sha256(b"tallyproof fingerprint v1", digest, value.encode())[:8].hex()


def witnesses_fit_groups(evidence: dict) -> bool:
    """Rule 10. No agent here is too old to send a value."""
    witnesses, group_by, groups = evidence["witnesses"], evidence.get("group_by"), saved_groups(evidence)
    if group_by in (None, "store", "region"):
        return "groups" not in evidence and all(it.get("fingerprint") == (group_by and NO_FINGERPRINT) for it in witnesses)
    values, unnamed = evidence["groups"]["values"], evidence["groups"]["unnamed"]
    prints = {group: fingerprint(evidence, value) for group, value in enumerate(values)} | {None: NO_FINGERPRINT}
    signed = [(groups.get(it["agent"], [None])[0], it["fingerprint"]) for it in witnesses]
    return (
        {group for group, _ in groups.values()} == set(range(len(values) + unnamed))
        and all(prints.setdefault(group, its) == its for group, its in signed)
        and len(set(prints.values())) == len(prints)
    )


def bad_witnesses(evidence, registry):
    """Rules 2 and 4: the hosts whose witnesses are not signed by them for this answer's ID."""
    query, members = bytes.fromhex(evidence["query"]), members_at(registry, evidence["registry_version"])
    is_bound = query[1:16] == bytes.fromhex(evidence["id"])[1:] and leb128s(query[21:])[1:] == [
        evidence["registry_version"]
    ]
    prefix = b"tallyproof witness v1" + sha256(b"tallyproof query v1", query)

    def is_valid(witness):
        agent = registry["agents"][witness["agent"]] if witness["agent"] in members else {}
        message = prefix + be32(witness["agent"]) + seal(witness, evidence)
        return (
            is_bound and agent.get("host") == witness["host"] and is_signed(agent["key"], message, witness["signature"])
        )

    return [witness["host"] for witness in evidence["witnesses"] if not is_valid(witness)]


def convicts(proof: dict, registry: dict) -> bool:
    """Rule 9: the relay signed the report, and one of its witnesses is false."""
    report, digests = proof["report"], list(map(bytes.fromhex, [proof["query_digest"], *proof.get("later_digests", [])]))
    body, keys, has_forgery = b"".join(digests) + be32(report["relay"]), b"", False
    for at, witness in enumerate(report["witnesses"]):
        key, claim = registry["agents"][witness["agent"]]["key"], be32(witness["agent"]) + bytes.fromhex(witness["seal"])
        body, keys = body + claim + bytes.fromhex(witness["signature"]), keys + bytes.fromhex(key)
        message = b"tallyproof witness v1" + digests[min(at, len(digests) - 1)] + claim
        has_forgery |= not is_signed(key, message, witness["signature"])
    name = b"tallyproof report v3" + bytes([len(digests) - 1]) if digests[1:] else b"tallyproof report v2"
    return has_forgery and is_signed(registry["relays"][report["relay"]]["key"], name + body + keys, report["signature"])


def is_row_signed(row: dict, registry: dict) -> bool:
    """A hunt's row, by docs/hunts.md."""
    text = lambda it: be32(len(it.encode())) + it.encode()
    proof, hunt, agent = row["proof"], row["proof"]["hunt"], registry["agents"][row["proof"]["agent"]]
    terms = sha256(
        b"tallyproof hunt v1" + bytes.fromhex(hunt["nonce"]) + hunt["started_s"].to_bytes(8, "big"),
        text(hunt["where"]) + text(hunt["select"] or "") + be32(hunt["since_s"] or 0),
        *(text(it["name"]) + be32(it["version"]) + bytes.fromhex(it["digest"]) for it in hunt["lists"]),
    )
    value = compact(row["value"]) if hunt["select"] and "error" not in row else ""
    value += "+" * row.get("partial", False)
    message = b"tallyproof hunt match v1" + terms + be32(proof["agent"]) + sha256(value.encode())
    return agent["host"] == row["host"] and is_signed(agent["key"], message, proof["signature"])


def is_too_silent(group, unheard_ppm):
    unheard, hosts, p = group["unheard"], group["heard"] + group["unheard"], unheard_ppm / 1e6
    if unheard == 0:
        return False
    if unheard * 5 >= hosts or unheard >= 10 and unheard * 1e6 >= 1.5 * unheard_ppm * hosts:
        return True
    return (
        unheard / hosts > p
        and 1 - sum(math.comb(hosts, k) * p**k * (1 - p) ** (hosts - k) for k in range(unheard)) < 0.001
    )


def silent(group):
    return group["unheard"] + group["away"]


def absent(group):
    return silent(group) + group["switched_off"]


def mostly_failed(coverage, reads_indicators):
    scope = coverage["scope"]
    share = (
        coverage["failed_in_scope"] / max(scope["heard"], 1)
        if absent(scope) + scope["heard"]
        else coverage["failed"] / max(coverage["fleet"]["heard"], 1)
    )
    lacks_a_list = coverage.get("lacking_in_scope", 0) * 50 > scope["heard"] or coverage.get("lacking_stores", 0) > 0
    return lacks_a_list or share >= (0.2 if reads_indicators else 0.75)


def status_of(evidence, signed, withheld, not_awaited):
    """The last three are numbers of sampled matches."""
    coverage, tolerance = evidence["coverage"], evidence["tolerance"]
    fleet, scope, matched = coverage["fleet"], coverage["scope"], coverage["matched"]
    registered = absent(fleet) + fleet["heard"] + coverage["not_asked"]
    lost = withheld * matched / max(signed + withheld, 1) + coverage["probably_hidden"]
    direct = coverage.get("direct_path", {"left_out": 0})
    bypassed = direct["heard"] if direct["left_out"] else 0
    by_relays = fleet | {"heard": fleet["heard"] - bypassed, "unheard": fleet["unheard"] + bypassed}
    if (
        is_too_silent(fleet, tolerance["unheard_ppm"])
        or is_too_silent(by_relays, tolerance["unheard_ppm"])
        or is_too_silent(scope, tolerance["unheard_ppm"])
        or silent(fleet) * 10**6 > registered * tolerance["silent_ppm"]
        or absent(fleet) * 10**6 > registered * tolerance["absent_ppm"]
        or silent(scope) > 0
        and silent(scope) * 5 >= absent(scope) + scope["heard"]
        or lost > 0.1 * (matched + coverage["probably_hidden"])
    ):
        return "suspect"
    if (
        not evidence["complete"]
        or (scope["heard"] == 0 and absent(scope) + coverage.get("dormant_in_scope", 0) > 0)
        or coverage.get("registry_incomplete")
        or mostly_failed(coverage, evidence["reads_indicators"])
        or not_awaited > (0 if matched <= 512 else (signed + withheld + not_awaited) / 20)
    ):
        return "incomplete"
    return "verified"


def examine(evidence, registry):
    """Returns the rules that are broken, the hosts whose witnesses are bad, and the answer that the evidence
    supports."""
    broken, coverage, version = [], evidence["coverage"], evidence["registry_version"]
    fleet, scope, members = coverage["fleet"], coverage["scope"], members_at(registry, version)
    sets = sets_of(evidence)
    dormant, strangers = coverage.get("dormant", 0), coverage.get("unregistered", 0)
    is_restored = coverage.get("registry_incomplete", False)
    others = {
        name: members_of(evidence[name])
        for name in ("not_awaited", "silent_matches", "switched_off_matches", "hidden_matches")
    }
    witnesses, withheld = evidence["witnesses"], evidence["withheld"]

    def rule(number, holds):
        if not holds:
            broken.append(f"rule {number}")

    # The other cause of version 6 is an agent that is too old to send a value, and none here is.
    has_a_gap = any(value[0] in "gG" for value in evidence.get("groups", {}).get("values", ()))
    rule(1, evidence["version"] == (6 if has_a_gap else 5))
    rule(1, is_signed_by_fleet(evidence, b"tallyproof evidence v1", registry))
    rule(
        3,
        all(
            set(agents) <= members
            for agents in [*sets.values(), *others.values(), withheld, evidence["unheard_examples"]]
        ),
    )
    rule(
        5,
        sets["cut_off"] <= sets["unheard"]
        and sets["lacking"] <= sets["failed"]
        and len(sets["lacking"]) >= coverage.get("lacking_in_scope", 0)
        and sum(len(sets[name]) for name in STATES) == len(set().union(*sets.values()))
        and all(len(sets[name]) == {"dormant": 0, **coverage, **fleet}[name] for name in STATES),
    )
    rule(
        6,
        sum(fleet.values()) + coverage["not_asked"] + dormant == len(members)
        and coverage.get("dormant_in_scope", 0) <= dormant
        and coverage.get("lacking_stores", 0) <= coverage.get("lacking_in_scope", 0) <= coverage["failed_in_scope"]
        and all(scope[name] <= fleet[name] for name in fleet)
        and coverage["failed_in_scope"] <= min(coverage["failed"], scope["heard"]),
    )

    rank_key, cutoff, complement_cutoff = (
        bytes.fromhex(evidence["rank_key"]),
        int(evidence["cutoff"], 16),
        int(evidence["complement_cutoff"], 16),
    )
    rank = {agent: int.from_bytes(crypto_shorthash_siphash24(be32(agent), rank_key), "little") for agent in members}
    listed = (
        dict.fromkeys(members - set().union(*sets.values()), "no_match")
        | dict.fromkeys(sets["matched"], "match")
        | dict.fromkeys(sets["failed"], "error")
        | dict.fromkeys(sets["lacking"], "lacking")
    )
    sampled = {
        agent
        for agent, verdict in listed.items()
        if rank.get(agent, 0) <= (cutoff if verdict == "match" else complement_cutoff)
    }
    rule(
        7,
        sorted([witness["agent"] for witness in witnesses] + withheld + list(others["not_awaited"])) == sorted(sampled)
        and all(listed.get(witness["agent"]) == witness["verdict"] for witness in witnesses)
        and set(withheld) <= sets["matched"],
    )
    matched = coverage["matched"]
    rule(
        8,
        len(sampled & sets["matched"]) >= min(matched, 512)
        and len(sampled - sets["matched"]) >= min(fleet["heard"] - matched, 88),
    )
    rule(9, all(convicts(proof, registry) for proof in evidence["proofs"]))

    m = sum(witness["verdict"] == "match" for witness in witnesses)
    has_count = fleet["heard"] > 0 or absent(fleet) == 0
    status = status_of(evidence, m, len(withheld), len(others["not_awaited"] & sets["matched"]))
    rule(10, witnesses_fit_groups(evidence))
    rule(11, (evidence["count"], evidence["status"]) == (matched if has_count else None, status))

    def scaled(signed, limit):
        return rounded(signed * (len(members) / max(sum(it <= limit for it in rank.values()), 1)))

    expected = (
        max(absent(scope) - coverage["in_unheard_stores"], 0)
        * max(matched, 0.5)
        / max(scope["heard"] - coverage["failed_in_scope"], 0.5)
    )
    likely = max(
        rounded(expected + 2.1 * math.sqrt(expected)),
        coverage["possibly_missed"],
        coverage["probably_hidden"],
        len(others["silent_matches"]) + len(others["switched_off_matches"]),
    )
    most = matched + min(likely + coverage["in_unheard_stores"], absent(scope)) + coverage["failed_in_scope"]
    most = len(members) if is_restored else most + coverage.get("dormant_in_scope", 0)
    failed, noes = coverage["failed"], sum(witness["verdict"] == "no_match" for witness in witnesses)
    answer = {
        name: evidence.get(name) for name in ("id", "where", "group_by", "asked_at", "answered_at", "unheard_stores")
    } | {
        "status": status,
        "count": matched if has_count else None,
        "estimate": scaled(m, cutoff) if has_count else None,
        "complement": fleet["heard"] - matched - failed + coverage["not_asked"] if has_count else None,
        "complement_estimate": scaled(noes, complement_cutoff) + coverage["not_asked"] if has_count else None,
        "interval": [matched, 2**32 - 1 if is_restored and coverage.get("open_ended") else most + strangers],
        "exact": has_count
        and not is_restored
        and m == matched
        and evidence["complete"]
        and not mostly_failed(coverage, evidence["reads_indicators"]),
        "registered": len(members),
        "unheard_count": silent(fleet),
        "away": fleet["away"],
        "switched_off": fleet["switched_off"],
        "cut_off": len(sets["cut_off"]),
        "not_asked": coverage["not_asked"],
        "failed_count": coverage["failed_in_scope"],
        "witnesses": len(witnesses),
        "hosts": sorted(witness["host"] for witness in witnesses if witness["verdict"] == "match"),
    }
    answer |= {"in_scope": scope, "dormant": dormant, "unregistered": strangers}
    answer |= {name: evidence.get(name) for name in ("since_s", "lists", "waited_for", "patience_ms")}
    answer["certain"] = status == "verified" and answer["interval"] == [matched, matched]
    if "groups" in evidence:
        answer["groups_exact"] = (
            has_count
            and evidence["complete"]
            and not is_restored
            and not mostly_failed(coverage, evidence["reads_indicators"])
            and not any(value[0] in "gGfo" for value in evidence["groups"]["values"])
        )
    return broken, bad_witnesses(evidence, registry), answer
