"""Scenes in which relays lie, while every store keeps an honest path. A run plays each once, at its start."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

import contextlib
import time
from collections.abc import Iterator

from .opening_scenes import ask_by_ticket, succeeds
from .scenes import (
    OPENING_SCENES,
    Stage,
    a_list_is_replaced_while_some_hosts_are_paused,
    among,
)

FORGER_IS_PROVEN_S = 6  # A dozen questions about the whole fleet.
OPEN_QUESTIONS_END_S = 5


def read_quarantine(s: Stage) -> None:
    for querier in s.fleet.usable():
        s.fleet.call(querier, "GET", "/v1/quarantine")


@contextlib.contextmanager
def hostile_relays(s: Stage, *modes: str) -> Iterator[None]:
    """One for each mode. They end with the thread that starts them. Afterwards an admin lifts the quarantine."""
    relays = s.spare_relays(len(modes))
    s.kill(*relays)
    began, played = time.time(), dict(zip(relays, modes, strict=False))
    for relay, mode in played.items():
        relay.start(hostile_mode=mode)
    try:
        yield
    finally:
        s.kill(*relays)
        s.hold(OPEN_QUESTIONS_END_S)
        read_quarantine(s)
        lifting = time.time()
        succeeds(s, "DELETE", "/v1/quarantine")
        s.note("hostile_relays", began=began, lifting=lifting, modes={it.name: mode for it, mode in played.items()})


@among(OPENING_SCENES)
def relays_forge_and_the_sweeper_is_killed(s: Stage) -> None:
    with hostile_relays(s, "forge", "forge", "replay", "frame"):
        s.clients.spawn(ask_by_ticket, s, s.peers()[0], "true")
        s.keep_asking(FORGER_IS_PROVEN_S, ["true", '"nothing" in alerts'])
        read_quarantine(s)
        s.kill(s.leader(role="sweeper"))
        s.keep_asking(4)


@among(OPENING_SCENES)
def relays_hide_what_they_see_and_alter_a_list(s: Stage) -> None:
    with hostile_relays(s, "alter-content", "hide-learned", "hide-matches", "duplicate", "alter-content"):
        s.clients.spawn(ask_by_ticket, s, s.peers()[0], "true")
        a_list_is_replaced_while_some_hosts_are_paused(s)
        s.kill(s.leader(role="sweeper"))
        s.keep_asking(3)
