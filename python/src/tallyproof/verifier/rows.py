"""A hunt's rows, and the check of their hosts' signatures that docs/hunts.md gives."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from hashlib import sha256
from typing import Any

import msgspec

from ..errors import Rejected
from ..results import Json, NeitherTrueNorFalse
from .encoding import be32, canonical, check_numbers, rejecting_malformed, require, sized
from .registry import Registry, Whole
from .signatures import signed


class Row(msgspec.Struct, frozen=True, omit_defaults=True):
    """One match of a hunt."""

    host: str
    store: str
    region: str
    answered_at: datetime
    value: Any
    """None if the hunt has no `select`, or there is an `error`."""
    partial: bool = False
    """Whether the value is a list that may have more items than these."""
    error: str | None = None
    hidden: tuple[str, ...] = ()
    """The sensitive facts that were taken out of the value."""
    proof: Json | None = None
    state: str = "matched"
    """How its machine stands in the hunt now: also `cleared`, `failed` or `pending`. No signature covers it."""
    renamed_to: str | None = None


@dataclass(frozen=True)
class CheckedRows(NeitherTrueNorFalse):
    """What some rows prove. They cannot prove that no row was left out."""

    where: str
    select: str | None
    started_at: datetime
    signed: tuple[str, ...]
    """The hosts that signed their match of `where` and its value. There is at least one."""
    unsigned: int
    """How many more rows there are, which rest on the queriers' word."""
    fleet_key: str
    other_questions: dict[str, tuple[str, ...]] = field(default_factory=dict, hash=False)
    """The signers of each other `where`, which a hunt asks once its advisory has gained a list."""

    def __str__(self) -> str:
        count = len(set(self.signed).union(*self.other_questions.values()))
        hosts = f"{count:,} host{'' if count == 1 else 's'}"
        lines = [f"Valid rows of a hunt: {hosts} signed a match", f"Fleet key: {self.fleet_key}"]
        if self.unsigned:
            lines.append(f"{self.unsigned:,} more rows are not signed, and rest on the queriers' word.")
        lines.append("This cannot prove that no row was left out.")
        if self.other_questions:
            questions = {self.where: self.signed} | self.other_questions
            lines += [f"{len(names):,} signed {where!r}" for where, names in questions.items()]
        return "\n".join(lines)


def verify_rows(rows: Iterable[Row | Json], fleet: Json | Registry, fleet_key: str | None = None) -> CheckedRows:
    """Checks the rows that are signed against the whole registry. Raises `Rejected` if any is wrong, or none signed."""
    registry = Registry.read(fleet)
    require(isinstance(registry, Whole), "a hunt's rows need the whole registry, and not an extract")
    trusted = registry.trusted_key(fleet_key)
    states: dict[tuple[str, object], str] = {}
    unsigned = 0
    signers: dict[str, dict[object, str]] = {}
    terms: Json = {}
    for number, given in enumerate(rows, 1):
        try:
            with rejecting_malformed("it"):
                row = msgspec.convert(given, Row)
                # A name may have been revoked, and given to another machine.
                machine = row.host, row.proof and row.proof["agent"]
                earlier, states[machine] = states.get(machine), row.state
                require(earlier in (None, "cleared"), f"it is a second one for {row.host!r}")
                unsigned += row.proof is None
                if row.proof is not None:
                    check_proof(row, row.proof, registry)
                    terms = terms or row.proof["hunt"]
                    revisable = {"where": terms["where"], "lists": terms["lists"]}
                    require(terms == row.proof["hunt"] | revisable, "it is from another hunt")
                    started_at = datetime.fromtimestamp(terms["started_s"], UTC)
                    signers.setdefault(row.proof["hunt"]["where"], {})[machine] = row.host
        except (Rejected, msgspec.ValidationError) as reason:
            raise Rejected(f"row {number}: {reason}") from reason
    require(signers, "no row is signed")
    others = {where: tuple(hosts.values()) for where, hosts in signers.items()}
    first = others.pop(terms["where"])
    return CheckedRows(terms["where"], terms["select"], started_at, first, unsigned, trusted, others)


def check_proof(row: Row, proof: Json, registry: Registry) -> None:
    check_numbers(proof)
    agent, terms = proof["agent"], proof["hunt"]
    require(registry.key(agent), "the registry has no such agent")
    entry = registry.fields["agents"][agent]
    is_named = (entry["host"], *registry.labels(agent)) == (row.host, row.store, row.region)
    require(is_named, "the registry has another host, store or region for its agent")
    has_value = terms["select"] is not None and row.error is None
    require(has_value or row.value is None, "it has a value, and its host signed none")
    value = sha256((canonical(row.value) + "+" * row.partial).encode() if has_value else b"").digest()
    text = b"tallyproof hunt match v1" + digest_of(terms) + be32(agent) + value
    require(signed(entry["key"], text, proof["signature"]), "its host did not sign this match with this value")


def digest_of(terms: Json) -> bytes:
    def text(words: str) -> bytes:
        return be32(len(words.encode())) + words.encode()

    data = b"tallyproof hunt v1" + sized(terms["nonce"], 16) + terms["started_s"].to_bytes(8, "big")
    data += text(terms["where"]) + text(terms["select"] or "") + be32(terms["since_s"] or 0)
    for it in terms["lists"]:
        data += text(it["name"]) + be32(it["version"]) + sized(it["digest"], 16)
    return sha256(data).digest()
