"""Getting one answer in time from queriers that may die, freeze or be cut off at any moment.

All attempts share an idempotency key, so only one answer is saved. The rules and the times are the command line's,
and crates/api/src/client/failover.rs gives their reasons. Times are in seconds.
"""

import time
from dataclasses import dataclass
from enum import Enum, IntEnum, auto
from queue import Empty, SimpleQueue

from .lookout import Lookout
from .results import Json
from .transport import QUERIES, Progress, Reply, Transport, Watcher, in_background, spread

GIVE_UP_AFTER = 4.85
# The time allowed for a reply to travel back.
TRAVEL = 0.15
# With less time left than these, no attempt starts, the last call is made, and an overloaded fleet is left alone.
LEAST_USEFUL, LAST_CALL, WORTH_QUEUEING = 1.0, 0.7, 2.5
LOOK_EVERY, PAUSE = 0.02, 0.2
# The Retry-After of a 429 that came as an event, and so with no headers.
OVERLOAD_PAUSE = 1.0
# A querier that still cannot save after this long is not just waiting for an election.
ELECTION = 1.75


class Call(Enum):
    ATTEMPT = auto()
    FALLBACK = auto()
    """An attempt for which a count that is not saved will do."""
    LAST_CALL = auto()
    """Asks only whether an answer has been saved under the key."""
    PROBE = auto()


class Preference(IntEnum):
    """Replies, from worst to best."""

    NO_REPLY = auto()
    NOT_READY = auto()
    OVERLOADED = auto()
    UNSAVED = auto()
    UNSAVED_BUT_HEARD = auto()
    UNSAVED_BUT_VERIFIED = auto()
    FINAL = auto()


def preference(reply: Reply) -> Preference:
    if reply.status == 200 and (answer := reply.fields()):
        if answer.get("saved"):
            return Preference.FINAL
        if answer.get("status") == "verified":
            return Preference.UNSAVED_BUT_VERIFIED
        is_only_cut_off = answer.get("doubts", [])[:1] == ["no_majority"]
        return Preference.UNSAVED_BUT_HEARD if is_only_cut_off else Preference.UNSAVED
    if 400 <= reply.status < 500:
        return Preference.OVERLOADED if reply.status == 429 else Preference.FINAL
    return Preference.NOT_READY if reply.status else Preference.NO_REPLY


@dataclass(frozen=True)
class Event:
    querier: int
    call: Call
    news: Reply | Progress


class Line:
    """One question's calls to the queriers, and its clock."""

    def __init__(self, transport: Transport, question: Json, key: str, watcher: Watcher | None) -> None:
        self._transport, self._question, self._key, self._watcher = transport, question, key, watcher
        self._events: SimpleQueue[Event] = SimpleQueue()
        self.queriers = transport.in_order()

    def now(self) -> float:
        return time.monotonic()

    def start(self, querier: int, call: Call, left: float) -> None:
        in_background(lambda: self._events.put(Event(querier, call, self._send(querier, call, left))))

    def next_event(self, wait: float) -> Event | None:
        try:
            event = self._events.get(timeout=wait)
        except Empty:
            return None
        # A watcher that is slow skips figures, and so cannot fall behind.
        if self._watcher and isinstance(event.news, Progress) and self._events.empty():
            self._watcher(event.news)
        return event

    def prefer(self, querier: int) -> None:
        self._transport.preferred = querier

    def _send(self, querier: int, call: Call, left: float) -> Reply:
        def report(progress: Progress) -> None:
            self._events.put(Event(querier, call, progress))

        if call is Call.PROBE:
            return self._transport.probe(querier, "/readyz")
        body = self._question | {
            "timeout_ms": int(1000 * max(left - TRAVEL, 0)),
            "even_if_unsaved": call is Call.FALLBACK,
            "only_if_saved": call is Call.LAST_CALL,
        }
        watcher = report if call is Call.ATTEMPT else None
        key = {"Idempotency-Key": self._key}
        return self._transport.send(querier, "POST", QUERIES, body, timeout=left, headers=key, watcher=watcher)


class Asking:
    def __init__(self, line: Line) -> None:
        began = line.now()
        self._line, self._deadline, self._fall_back_from = line, began + GIVE_UP_AFTER, began + ELECTION
        self._lookout = Lookout(line.queriers, began)
        self._open: dict[Call, set[int]] = {call: set() for call in Call}
        self._fallen_back_on: set[int] = set()
        self._has_made_last_call = self._has_given_up = False
        self._best, self._worth = Reply(failure="no querier replied within 5 s"), Preference.NO_REPLY

    def run(self) -> Reply:
        while self._worth is not Preference.FINAL and not self._has_given_up:
            # What has arrived is read first, in case it was this process that stood still.
            event = self._line.next_event(0)
            if event is None:
                left = self._deadline - self._line.now()
                if left <= 0 or not self._carry_on(left):
                    break
                event = self._line.next_event(min(LOOK_EVERY, left))
            if event is not None:
                self._take(event, self._line.now())
        return self._best

    def _carry_on(self, left: float) -> bool:
        """Starts the calls that are due. Returns whether a better reply may yet come."""
        attempts = self._open[Call.ATTEMPT]
        is_hopeless = self._is_idle() and left < LEAST_USEFUL
        if not self._has_made_last_call and (is_hopeless or left <= LAST_CALL):
            self._has_made_last_call = True
            for idle in set(self._line.queriers) - attempts:
                self._start(idle, Call.LAST_CALL, left)
        if left >= LEAST_USEFUL:
            if (querier := self._lookout.next_attempt(self._line.now(), attempts)) is not None:
                self._start(querier, Call.ATTEMPT, left)
            for querier in self._lookout.probes(self._line.now()):
                self._start(querier, Call.PROBE, left)
        return not is_hopeless or bool(self._open[Call.LAST_CALL])

    def _start(self, querier: int, call: Call, left: float) -> None:
        self._open[call].add(querier)
        self._line.start(querier, call, left)

    def _take(self, event: Event, now: float) -> None:
        querier, call, reply = event.querier, event.call, event.news
        if isinstance(reply, Progress):
            self._lookout.heard(querier, now)
            return
        self._open[call].discard(querier)
        if call is Call.PROBE:
            self._lookout.probed(querier, reply.status == 200 if reply.status else None, now)
            if querier in self._open[Call.ATTEMPT] and self._lookout.is_long_unready(querier, now):
                self._fall_back(querier, now)
            return

        worth = preference(reply)
        if worth is Preference.FINAL:
            self._line.prefer(querier)
        elif call is Call.LAST_CALL and (self._best.status or not reply.status):
            return  # An earlier reason says more than the last call's.
        if worth >= self._worth:
            self._best, self._worth = reply, worth
        if call is Call.ATTEMPT:
            if reply.status == 503:
                self._fall_back(querier, now)
            self._obey(querier, reply, now)
            self._lookout.failed(querier, now + (PAUSE if self._lookout.has_tried_all() else 0))
        elif call is Call.FALLBACK and worth < Preference.UNSAVED:
            self._fallen_back_on.discard(querier)  # It ran no query, so it may be asked again.

    def _fall_back(self, querier: int, now: float) -> None:
        left = self._deadline - now
        is_time = now >= self._fall_back_from and left >= LEAST_USEFUL
        if is_time and querier not in self._fallen_back_on and self._lookout.able(now) in (None, querier):
            self._fallen_back_on.add(querier)
            self._start(querier, Call.FALLBACK, left)

    def _obey(self, querier: int, reply: Reply, now: float) -> None:
        """All queriers lead to one sweeper, so a 429's Retry-After holds for them all."""
        if reply.status == 429:
            until = now + spread(OVERLOAD_PAUSE if reply.retry_after is None else max(reply.retry_after, PAUSE))
            self._has_given_up = self._is_idle() and until + WORTH_QUEUEING > self._deadline
            self._lookout.leave_alone(None, until)
        else:
            self._lookout.leave_alone(querier, now + (reply.retry_after or 0))

    def _is_idle(self) -> bool:
        return not self._open[Call.ATTEMPT] and not self._open[Call.FALLBACK]
