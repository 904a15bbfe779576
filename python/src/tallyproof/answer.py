"""An answer, and what was saved with it. Its sentences come from the querier, so they are the command line's."""

import json
import time
from dataclasses import dataclass, field
from typing import Literal

from .errors import Rejected, Unavailable, Uncertain
from .groups import UNKNOWN_VALUES, Group, Order, group, part_of, read_groups
from .results import NO_HOST_IN_SCOPE, Count, Json, Listing, NeitherTrueNorFalse, Result, Status, harmless
from .transport import Reply, Transport, route
from .verifier.encoding import canonical
from .verifier.evidence import Checked, check_answer, verify
from .verifier.exact_groups import LABELS
from .verifier.registry import Registry

HostState = Literal["matched", "failed", "lacking", "unheard", "away", "cut_off", "switched_off", "dormant", "withheld"]

NOT_SAVED = "NOT SAVED: too few queriers confirmed it. Keep this output."
# A late record closes within 15 s. The rest allows for a change of leader.
SETTLE_WITHIN_S, ASK_EVERY_S = 25.0, 0.2


@dataclass(frozen=True, eq=False)
class LateRecord(NeitherTrueNorFalse):
    """The verdicts of unheard hosts that came after the answer. They do not change it."""

    matched: Listing[str]
    """As complete as the answer's matches are."""
    not_matched: tuple[str, ...]
    failed: tuple[str, ...]
    still_unheard: int
    raw: Json = field(repr=False)

    def __str__(self) -> str:
        heard, matched = self.raw["heard"], len(self.matched.known)
        if self.raw["complete"] and not heard + self.still_unheard:
            return "No host was unheard, so none is late."
        verdicts = f"{matched} matched, {len(self.not_matched)} did not, and {len(self.failed)} failed."
        gap = f"\nOthers may have answered too: {harmless(self.raw['reason'])}." if "reason" in self.raw else ""
        return f"Late hosts: {heard} of {heard + self.still_unheard} unheard. {verdicts}{gap}"


class Answer(Result):
    """What the fleet said to one question. `str` gives the summary that `tallyproof ask` prints."""

    def __init__(self, transport: Transport, raw: Json) -> None:
        self._transport = transport
        self.raw = raw
        """The API's own fields. Their numbers and lists are plain, so nothing stops you from misreading them."""
        self.id: str = raw["id"]
        self.where: str = raw["where"]
        self.status: Status = raw["status"]
        self.reason: str | None = raw["reason"]
        self.saved: bool = raw["saved"]
        self.doubts: tuple[str, ...] | None = tuple(raw["doubts"]) if "doubts" in raw else None
        """The codes of docs/codes.md for all that limits it. None if 0.2.1 or an earlier release saved it."""
        self.warnings: tuple[str, ...] = tuple(raw["warnings"])
        self.headline: str = raw["explanation"]["headline"]
        self.count = self._count()

    @property
    def exit_code(self) -> int:
        """That of `tallyproof ask --certain`. It says how far the count can be trusted, and not whether it is 0."""
        if self.status != "verified":
            return 3 if self.status == "suspect" else 4
        return 6 if not self.saved else 0 if self.raw["explanation"]["is_whole"] else 7

    def hosts(self, state: HostState = "matched") -> Listing[str]:
        """All the hosts in this state, by name. An answer that is not saved has only the matches that signed."""
        if not self.saved:
            return Listing(tuple(self.raw["hosts"]) if state == "matched" else (), NOT_SAVED)
        listed = self._get("hosts", state=state).json()
        doubt = "This old answer saved only a sample." if listed["sampled"] else None
        return Listing(tuple(listed["hosts"]), doubt or (self.count.doubt if state == "matched" else None))

    def groups(self, order: Order = "commonest", limit: int | None = None) -> Listing[Group]:
        """Every value of `group_by`, or the first `limit`. An answer that is not saved has only the largest."""
        largest = self._largest_groups()
        if not self.saved:
            ordered = sorted(largest, key=lambda it: it["count"], reverse=order == "commonest")[:limit]
            groups = (group(it | {"hosts": []}, part_of(self.count, it["count"])) for it in ordered)
            return Listing(tuple(groups), NOT_SAVED)
        # A missing host can add only to its own store or region, which the answer's intervals allow for.
        by_label = {it["value"]: it["interval"] for it in largest} if self.raw["group_by"] in LABELS else {}

        valued = self.count
        if not self.raw.get("groups_exact"):  # A match whose value failed, or has a gap, may belong to any group.
            valued = Count(0, valued.at_most, valued.doubt or UNKNOWN_VALUES)

        def count_of(item: Json) -> Count:
            if not self.raw.get("groups_exact") and self.raw.get("evidence_version", 0) < 5:
                return Count(len(item["hosts"]), None, "This old answer's groups are estimates.")
            if not by_label or self.count.at_most is None:
                return part_of(valued, item["count"])
            least, most = by_label[item["value"]]
            return Count(least, most, None if least == most else self.count.doubt)

        return read_groups(self._transport, ("queries", self.id, "groups"), (order, limit), valued.doubt, count_of)

    def hosts_with(self, value: object) -> Listing[str]:
        """All the matches on which `group_by` has this value."""
        self._largest_groups()
        if not self.saved:
            return Listing((), NOT_SAVED)
        rows, wanted = self._get("export", state="matched", format="jsonl").read_lines(Json), canonical(value)
        whole = [it for it in rows if "value" in it and it.keys().isdisjoint(("cut", "failed", "unnamed"))]
        # Python takes True for 1, so what it finds equal is compared again.
        plain = json.loads(wanted)
        hosts = (it["host"] for it in whole if it["value"] == plain and canonical(it["value"]) == wanted)
        return Listing(tuple(hosts), self.count.doubt or (UNKNOWN_VALUES if len(whole) < self.count.at_least else None))

    def late(self) -> LateRecord:
        """Waits up to 15 s for the unheard hosts, and gives the verdicts of those that came."""
        if not self.saved:
            raise Uncertain("there is no late record, since the answer was not saved")
        until = time.monotonic() + SETTLE_WITHIN_S
        while True:
            try:
                if (record := self._get("late").json())["closed"]:
                    break
                raise Unavailable("the late record is still open")
            except Unavailable:
                if time.monotonic() > until:
                    raise
                time.sleep(ASK_EVERY_S)
        return LateRecord(
            matched=Listing(tuple(record["matched"]), self.count.doubt),
            not_matched=tuple(record["not_matched"]),
            failed=tuple(record["failed"]),
            still_unheard=self.raw["unheard_count"] - record["heard"],
            raw=record,
        )

    def evidence(self) -> tuple[Json, Json]:
        """The evidence, and the part of the registry that it takes to check it offline."""
        if not self.saved:
            raise Rejected("the answer was not saved, so it has no evidence")
        return self._get("evidence").json(), self._transport.get(route("fleet", answer=self.id, extract="true")).json()

    def verify(self, fleet_key: str | None = None, *, late: LateRecord | None = None) -> Checked:
        """Fetches the evidence, and checks it and this answer against it. Raises `Rejected` if anything is wrong."""
        evidence, fleet = self.evidence()
        registry = Registry.read(fleet)
        checked = verify(evidence, registry, fleet_key, late=None if late is None else late.raw)
        check_answer(self.raw, checked, evidence, registry)
        return checked

    def __str__(self) -> str:
        words = self.raw["explanation"]
        why = [f"Why: {self.reason}."] if self.reason else []
        lines = [
            f"{self.status.upper()}  {self.headline}",
            words["account"],
            " ".join([*words["ranges"], *why, words["advice"]]),
            "facts_age" in words and f"The facts were {words['facts_age']}.",
            *self.raw.get("scanned", []),
            words.get("waiting"),
            *(f"warning: {warning}" for warning in self.warnings),
            not self.saved and NOT_SAVED,
        ]
        return "\n".join(harmless(line) for line in lines if line)

    def __repr__(self) -> str:
        return f"<Answer {self.id}, {self.status}{'' if self.saved else ', not saved'}: {self.headline}>"

    def _count(self) -> Count:
        words = self.raw["explanation"]
        least = len(self.raw["hosts"]) if words["is_sample"] else self.raw["count"] or 0
        doubt = f"{self.status.upper()}: {self.headline}. {words['account']}"
        if not self.saved:
            return Count(least, None, f"{doubt} {NOT_SAVED}")
        if self.status != "verified" or (least == 0 and words["tone"] != "good"):
            return Count(least, None, doubt)
        if not words["is_whole"]:
            return Count(least, None if words["at_most"] == least else words["at_most"], doubt)
        # A misspelt host or store would otherwise seem to say no.
        if not least and not self.raw.get("in_scope", {}).get("heard"):
            return Count(0, None, NO_HOST_IN_SCOPE)
        return Count(least, least)

    def _largest_groups(self) -> list[Json]:
        if "group_by" not in self.raw:
            raise ValueError("the question was asked without `group_by`")
        return list(self.raw.get("groups", []))

    def _get(self, part: str, **query: object) -> Reply:
        return self._transport.get(route("queries", self.id, part, **query))
