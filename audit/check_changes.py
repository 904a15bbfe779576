"""Judges what the admin of changes.py saw."""

from collections.abc import Callable, Iterator
from typing import Any

from .changes import PATH
from .world import World

Call = dict[str, Any]


def trials(world: World, must_know: Callable[[str, float, float], bool]) -> Iterator[tuple[Call, str | None]]:
    """Each successful request, with what was wrong with its reply."""
    confirmed: dict[int, Call] = {}
    first_sent: dict[int, float] = {}
    for call in world.events["http"]:
        if call["path"] == PATH:
            number = int(call["body"]["description"])
            sent_at = first_sent.setdefault(number, call["t"])
            if call["status"] != 200:
                continue
            if confirmed.setdefault(number, call)["reply"] != call["reply"]:
                yield call, f"change {number} had another result before"
            elif any(later > number and it["t1"] < sent_at for later, it in confirmed.items()):
                yield call, f"change {number} was made after a later one"
            else:
                yield call, None
        elif call["path"] == "/v1/questions" and call["status"] == 200:
            shown = max((int(it["description"]) for it in world.json(call["reply"])["questions"]), default=0)
            later = (number for number in confirmed if number > shown)
            lost = next((it for it in later if must_know(call["querier"], confirmed[it]["t1"], call["t"])), None)
            yield call, f"it shows change {shown}, and {lost} was confirmed" if lost else None
