"""Hunts and stacks: questions that stay open until each host has answered."""

import time
from collections.abc import Callable
from datetime import timedelta
from typing import Literal

from .errors import Unavailable
from .groups import PAGE, UNKNOWN_VALUES, Group, Order, part_of, read_groups
from .results import NO_HOST_IN_SCOPE, Count, Json, Listing, Result, harmless
from .transport import OUT_OF_DATE, Reply, Transport, route
from .verifier.encoding import canonical
from .verifier.rows import Row

HuntedState = Literal["matched", "not_matched", "failed", "pending", "without_value", "partial", "cleared"]
WhyPending = Literal[
    "running", "list", "scan", "facts", "leave", "settling", "upgrade", "cut_off", "unheard", "switched_off", "away"
]

# A querier may fail while a hunt is awaited, and the others elect a leader.
RETRY_FOR_S = 15.0


class Hunt(Result):
    """A hunt as it stood when it was fetched. Its `count` allows that every host without a sure no matches."""

    def __init__(self, transport: Transport, reply: Reply) -> None:
        self._transport = transport
        self.raw: Json = reply.json()
        """The API's own fields. Their numbers and lists are plain, so nothing stops you from misreading them."""
        self.name: str = self.raw["name"]
        self.where: str = self.raw["where"]
        self.is_open: bool = self.raw["state"] == "open"
        self.not_matched: int = self.raw["not_matched"]
        self.failed: int = self.raw["failed"]
        self.pending: int = self.raw["pending"]
        self.without_value: int = sum(it["count"] for it in self.raw["without_value"])
        self.partial: int = self.raw["partial"]
        """How many matches gave only the part of their list that they know."""
        self.cleared: int = self.raw["cleared"]
        """How many hosts matched, and no longer do."""
        self.unsure: int = self.raw["unsure"]
        """How many of `not_matched` may have a copy or had just started. All, after a restore."""
        self.headline: str = self.raw["headline"]
        self.warnings: tuple[str, ...] = (*self.raw["warnings"], *([OUT_OF_DATE] if reply.is_out_of_date else []))
        self.count = self._count()

    @property
    def exit_code(self) -> int:
        """That of `tallyproof stack`, which is 0 even if some hosts have failed or are switched off."""
        closed, answered = self.raw["closed"], self.count.at_least + self.not_matched
        if not closed or closed["because"] in ("time_up", "stopped") or answered <= self.without_value:
            return 4
        return 3 if self.raw["too_many_silent"] else 0

    def refreshed(self) -> "Hunt":
        """The hunt as it stands now."""
        return Hunt(self._transport, self._transport.get(route("hunts", self.name)))

    def wait(self, timeout: timedelta | None = None, on_progress: Callable[["Hunt"], object] | None = None) -> "Hunt":
        """The hunt once it has closed, or as it stands after `timeout`."""
        hunt, began = self, time.monotonic()
        heard_at = began
        while hunt.is_open and (timeout is None or time.monotonic() - began < timeout.total_seconds()):
            if on_progress:
                on_progress(hunt)
            time.sleep(min(max((time.monotonic() - began) / 8, 0.05), 1))
            try:
                hunt, heard_at = self.refreshed(), time.monotonic()
            except Unavailable as error:
                if time.monotonic() - heard_at > RETRY_FOR_S:
                    error.add_note(f"The hunt goes on, as {self.name!r}.")
                    raise
        return hunt

    def stop(self) -> "Hunt":
        """Closes the hunt, and gives it as it then stands. Its results stay."""
        self._transport.change("DELETE", route("hunts", self.name))
        return self.refreshed()

    def hosts(self, state: HuntedState = "matched", *, why: WhyPending | None = None) -> Listing[str]:
        """All the hosts that are now in this state, by name. `why` narrows the pending ones."""
        return self._hosts(self.count.doubt if state == "matched" else None, state=state, why=why)

    def hosts_with(self, value: object) -> Listing[str]:
        """All the matches whose value is this, or is a list that has it."""
        return self._hosts(self._valued().doubt, state="matched", value=canonical(value))

    def values(self, order: Order = "rarest", limit: int | None = None) -> Listing[Group]:
        """Every value of `select`, or the first `limit`. Each different element of a list counts its host once.

        While hosts are answering, values change places, so one may be missed or repeated after the first thousand.
        """
        valued, names = self._valued(), ("hunts", self.name, "values")
        return read_groups(
            self._transport, names, (order, limit), valued.doubt, lambda it: part_of(valued, it["count"])
        )

    def rows(self) -> Listing[Row]:
        """Each host that has matched, with its value then and its `state` now. The first 512 are signed."""
        rows: list[Row] = []
        end = self.raw["ever_matched"]
        for after in range(0, end, PAGE):
            path = route("hunts", self.name, "rows", after=after, limit=min(PAGE, end - after))
            rows += self._transport.get(path).read_lines(Row)
        return Listing(tuple(rows), self.count.doubt or (OUT_OF_DATE if len(rows) < end else None))

    def __str__(self) -> str:
        parts = [(it["count"], f"pending: {it['words']}") for it in self.raw["pending_why"]]
        for name, what in [("failures", "failed"), ("without_value", "with no value")]:
            parts += [(it["count"], f"{what}, like {''.join(it['hosts'][:1])}: {it['cause']}") for it in self.raw[name]]
        lines = [self.headline, *(f"{count:>9,}  {words}" for count, words in parts)]
        return "\n".join(map(harmless, [*lines, *(f"warning: {warning}" for warning in self.warnings)]))

    def __repr__(self) -> str:
        return f"<Hunt {self.name}: {harmless(self.headline)}>"

    def _count(self) -> Count:
        matched, unknown = self.raw["matched"], self.failed + self.pending + self.unsure + self.raw["unregistered"]
        if not matched + self.not_matched + unknown:
            return Count(0, None, NO_HOST_IN_SCOPE)
        doubt = " ".join([self.headline, *self.warnings])
        return Count(matched, matched + unknown, doubt if unknown else None)

    def _valued(self) -> Count:
        """The hosts whose values are known. Any other that may match may have any value."""
        if self.raw["select"] is None:
            raise ValueError("the hunt was started without `select`")
        lacking = self.without_value + self.partial
        doubt = self.count.doubt or (UNKNOWN_VALUES if lacking else None)
        return Count(self.count.at_least - lacking, self.count.at_most, doubt)

    def _hosts(self, doubt: str | None, **query: object) -> Listing[str]:
        reply = self._transport.get(route("hunts", self.name, "hosts", **query))
        return Listing(tuple(reply.json()["hosts"]), doubt or reply.doubt)
