"""Decides when to give up on the querier that has a question, and which to ask next. It has no I/O.

A querier that runs sends progress events, so only silence, or its own word that it is not ready, counts against it.
The rules and the times are the command line's, in crates/api/src/client/lookout.rs. Times are in seconds.
"""

import math
from collections.abc import Container, Iterable
from dataclasses import dataclass

PROBE_EVERY = 0.15
# After so much silence the others are probed, then one that is ready is asked, and then the next in any case.
DOUBT_AFTER, LEAVE_AFTER, LEAVE_ANYWAY_AFTER = 0.25, 0.4, 0.7
# Queriers learn of a new leader within this long of each other.
ELECTION_SKEW = 0.1


@dataclass
class Readiness:
    """A run of probes with the same result."""

    is_ready: bool
    since: float
    latest: float


@dataclass
class Seen:
    querier: int
    probe_at: float
    attempts: int = 0
    is_probed: bool = False
    readiness: Readiness | None = None
    rests_until: float = -math.inf

    def ready_since(self, now: float) -> float | None:
        run = self.readiness
        return run.since if run and run.is_ready and now < run.latest + LEAVE_AFTER else None


@dataclass
class Attempt:
    querier: int
    began: float
    heard_at: float


class Lookout:
    def __init__(self, in_order: Iterable[int], now: float) -> None:
        self._seen = {querier: Seen(querier, now) for querier in in_order}
        self._newest: Attempt | None = None  # None once it has failed.
        self._retry_at = now

    def next_attempt(self, now: float, busy: Container[int]) -> int | None:
        """The querier to ask now, if it is time for another attempt. Those that are `busy` have one."""
        idle = [it for it in self._seen.values() if it.querier not in busy and it.rests_until <= now]
        if not idle:
            return None
        best = min(idle, key=lambda it: (it.attempts, it.ready_since(now) is None, it.readiness is None))
        if not self._is_due(now, best.ready_since(now)):
            return None
        self._newest = Attempt(best.querier, now, now)
        best.attempts, best.probe_at = best.attempts + 1, now + PROBE_EVERY
        return best.querier

    def probes(self, now: float) -> list[int]:
        """The queriers to probe now."""
        if self._newest is None:
            return []
        wanted = self._seen.values() if self._is_in_doubt(now) else [self._seen[self._newest.querier]]
        due = [it for it in wanted if not it.is_probed and now >= it.probe_at]
        for it in due:
            it.is_probed, it.probe_at = True, now + PROBE_EVERY
        return [it.querier for it in due]

    def probed(self, querier: int, is_ready: bool | None, now: float) -> None:
        """Notes the end of a probe. `is_ready` is None if there was no reply."""
        seen = self._seen[querier]
        since = seen.readiness.since if seen.readiness and seen.readiness.is_ready == is_ready else now
        seen.is_probed, seen.readiness = False, None
        if is_ready is not None:
            seen.readiness = Readiness(is_ready, since, now)
            self.heard(querier, now)

    def heard(self, querier: int, now: float) -> None:
        if self._newest and self._newest.querier == querier:
            self._newest.heard_at = now

    def failed(self, querier: int, retry_at: float) -> None:
        if self._newest and self._newest.querier == querier:
            self._newest, self._retry_at = None, retry_at

    def leave_alone(self, querier: int | None, until: float) -> None:
        """No attempt goes to that querier `until` then, or with None to any."""
        for it in self._seen.values() if querier is None else [self._seen[querier]]:
            it.rests_until = max(it.rests_until, until)

    def has_tried_all(self) -> bool:
        return all(it.attempts for it in self._seen.values())

    def is_long_unready(self, querier: int, now: float) -> bool:
        """Whether it has not been ready for longer than an election takes."""
        run = self._seen[querier].readiness
        return run is not None and not run.is_ready and now >= run.since + LEAVE_AFTER

    def able(self, now: float) -> int | None:
        """The querier of the newest attempt, while it is heard and says that it is ready."""
        if self._newest is None or self._is_in_doubt(now):
            return None
        return None if self._seen[self._newest.querier].ready_since(now) is None else self._newest.querier

    def _is_due(self, now: float, other_ready_since: float | None) -> bool:
        newest, unready = self._newest, self._unreadiness()
        if newest is None:
            return now >= self._retry_at
        troubled_since = min(max(unready.since, newest.began), newest.heard_at) if unready else newest.heard_at
        if now >= troubled_since + LEAVE_ANYWAY_AFTER:
            return True
        if other_ready_since is None:
            return False
        is_behind = unready is not None and unready.latest >= max(unready.since, other_ready_since) + ELECTION_SKEW
        return is_behind or now >= newest.heard_at + LEAVE_AFTER

    def _is_in_doubt(self, now: float) -> bool:
        is_silent = self._newest is not None and now >= self._newest.heard_at + DOUBT_AFTER
        return is_silent or self._unreadiness() is not None

    def _unreadiness(self) -> Readiness | None:
        run = self._seen[self._newest.querier].readiness if self._newest else None
        return None if run is None or run.is_ready else run
