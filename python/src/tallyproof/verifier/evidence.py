"""Checks an answer's evidence, and its late record."""

from dataclasses import dataclass, field

from ..results import NO_HOST_IN_SCOPE, Count, Json, Result, Status
from . import version_1, version_2, version_3
from .encoding import check_numbers, rejecting_malformed, require
from .exact_groups import check_saved_groups
from .groups import check_groups, group_counts
from .registry import Registry
from .signatures import signed, signed_text
from .witnesses import check_witnesses, convicts, members_of

VERSIONS = {None: version_1.result, 2: version_2.result} | dict.fromkeys((3, 4, 5, 6), version_3.result)
GAPS = {
    "unheard_count": "unheard",
    "switched_off": "switched off",
    "failed_count": "on which the question failed",
    "dormant": "dormant",
    "unregistered": "that the registry lacks",
}


@dataclass(frozen=True, eq=False)
class Checked(Result):
    """What valid evidence shows. That may be that the answer was suspect."""

    id: str
    where: str
    asked_at: str
    status: Status
    count: Count
    fleet_key: str
    """The key on which all this rests. Unless you gave it, compare it with your own copy."""
    is_signer_retired: bool
    raw: Json = field(repr=False)
    """The fields of the answer that follow from the evidence."""

    def __str__(self) -> str:
        answer = self.raw
        lines = [f"{self.status}: {self._headline()}"]
        if answer.get("estimate") is not None:
            estimates = f"{answer['estimate']} that match, and {answer['complement_estimate']} that do not"
            if answer["failed_count"] and "evidence_version" not in answer:
                estimates += ", or failed"
            lines.append(f"{answer['witnesses']} witnesses alone give an estimate of {estimates}")
        if gaps := [f"{answer[name]} {words}" for name, words in GAPS.items() if answer.get(name)]:
            lines.append(f"not in the count: {', '.join(gaps)}")
        if self.is_signer_retired:
            lines.append("the key that signed is now retired: if it was stolen, the thief could have made this")
        return "\n".join([*lines, f"fleet key: {self.fleet_key}"])

    def _headline(self) -> str:
        """Gives the count as the whole truth only if the answer rules out every other host."""
        count = self.raw["count"]
        if count is None:
            return "no count"
        if self.count.is_exact:
            return f"{count} hosts match"
        if self.raw.get("estimate") is None:  # Versions 1 and 2 may have scaled it up from a sample.
            return f"about {count} of the hosts that were heard match"
        least = f"at least {count} hosts match" if count else "no match among the hosts that could answer"
        # Without a `likely_interval`, `interval` takes the absent hosts for random ones.
        most = self.raw["interval"][1] if "likely_interval" in self.raw else count
        return f"{least}, and up to {most} may" if most > count else least


def verify(
    evidence: Json, fleet: Json | Registry, fleet_key: str | None = None, *, late: Json | None = None
) -> Checked:
    """Checks every signature, and works out the count and the status again. Raises `Rejected` if anything is wrong.

    `fleet` is the signed registry, or this answer's extract. `fleet_key` is a key of the fleet, in hex, from a copy
    that you trust. Evidence that an earlier key signed is rejected. `late` is the answer's late record.
    """
    registry = Registry.read(fleet)
    with rejecting_malformed("the evidence or the registry"):
        trusted = registry.trusted_key(fleet_key)
        require(evidence.get("version") in VERSIONS, "the evidence is of an unknown version")
        check_numbers(evidence | {"extensions": None})
        # This comes before the rest, on which a stranger's file could waste any amount of time.
        keys = registry.fleet_keys(evidence["registry_version"])
        require(signed(keys[-1], signed_text(evidence, "evidence"), evidence["signature"]), "no querier signed this")
        require(trusted in keys, "a retired key signed this, which is older than the fleet key that was given")
        answer = check_claims(evidence, registry)
        if late is not None:
            check_late(late, evidence, registry)
        return Checked(
            id=evidence["id"],
            where=evidence["where"],
            asked_at=evidence["asked_at"],
            status=answer["status"],
            count=count_of(answer, evidence),
            fleet_key=trusted,
            is_signer_retired=keys != registry.fleet_keys(registry.version),
            raw=answer,
        )


def check_claims(evidence: Json, registry: Registry) -> Json:
    """Everything that a querier could lie about, and sign."""
    result, members = VERSIONS[evidence.get("version")], members_of(evidence, registry)
    answer = result(evidence, members)
    check_witnesses(evidence, registry)
    if result is version_3.result:
        check_saved_groups(evidence, sorted(version_3.agents(evidence["hosts"]["matched"], members)))
    for proof in evidence["proofs"]:
        require(convicts(registry, proof), "a proof shows no offence")
    require(all(answer[name] == evidence[name] for name in ("count", "status")), "the result is wrong")
    return answer


def count_of(answer: Json, evidence: Json) -> Count:
    if "estimate" not in answer:
        signers = sum(witness["verdict"] == "match" for witness in evidence["witnesses"])
        return Count(signers, None, "Evidence before version 3 proves only the matches that signed.")
    least, most = answer["interval"]
    if answer["status"] != "verified":
        return Count(least, None, f"The answer is {answer['status']}.")
    if "likely_interval" not in answer:
        return Count(least, None, "This old evidence takes the absent hosts for random ones.")
    if most == 0 and not version_3.total(evidence["coverage"]["scope"]):
        return Count(0, None, NO_HOST_IN_SCOPE)
    return Count(least, most, None if least == most else "Some hosts that could match gave no verdict.")


def check_late(record: Json, evidence: Json, registry: Registry) -> None:
    with rejecting_malformed("the late record"):
        require(record["id"] == evidence["id"], "this is the late record of another answer")
        require(record["closed"] is True, "the late record was still open: download it again")
        require("signature" in record, "the late record has no signature")
        # Or a key that was stolen and retired could add to any later answer.
        key = registry.fleet_keys(max(record["registry_version"], evidence["registry_version"]))[-1]
        require(signed(key, signed_text(record, "late"), record["signature"]), "no querier signed this late record")
        members = members_of(evidence, registry)
        sets = version_3.with_defaults(evidence)["hosts"]
        silent = (version_3.agents(sets[state], members) for state in ("unheard", "away", "dormant"))
        unheard = {members[agent] for agents in silent for agent in agents}
        hosts = record["matched"] + record["failed"] + record["not_matched"]
        require(len(unheard.intersection(hosts)) == len(hosts), "a late host is named twice, or was not unheard")
        require(len(hosts) == record["heard"], "`heard` does not fit the late record's lists")


def check_answer(answer: Json, checked: Checked, evidence: Json, registry: Registry) -> None:
    """Checks that an answer says what its evidence shows."""
    with rejecting_malformed("the answer"):
        terms = ("id", "where", "group_by", "since_s", "lists")
        require(all(answer.get(name) == evidence.get(name) for name in terms), "the evidence is for another answer")
        for name, value in checked.raw.items():
            if name in answer or name != "likely_interval":  # An answer that 0.2.0 saved has none.
                require(answer[name] == value, f"the answer's {name} is {answer[name]}, but the evidence shows {value}")
        if "group_by" in answer:
            check_groups(answer["groups"], group_counts(evidence, registry))
            unnamed = evidence.get("groups", {}).get("unnamed", 0)
            require(answer.get("unnamed_groups", 0) == unnamed, "the groups are wrong")
