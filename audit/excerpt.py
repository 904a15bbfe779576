"""Cuts a history down to a size that the repository can keep for the self-test.

All faults and facts stay. Most answers go, each with every request and line that names it.
So do answers that break a promise, since the self-test is of the checker. An excerpt says nothing about the programs.
"""

# The doctor and the world have no type hints.
# mypy: allow-untyped-calls

import contextlib
import json
import lzma
import multiprocessing
import re
from typing import Any

from .answers import CORES, lines_of
from .check import Audit, results
from .doctor import LIES, TRUE, Doctor
from .history import hash_of

Event = dict[str, Any]

ONE_ANSWER_IN = 40
ANSWERS_FOR_A_LIE = 3
ID = re.compile(r"\b[0-9a-f]{32}\b")


def ids_in(event: Event, texts: dict[str, str]) -> set[str]:
    return set(ID.findall(json.dumps(event) + texts.get(event.get("reply") or event.get("out") or "", "")))


def answers_changed_by(lie: int) -> list[str]:
    """It tells the lie, so it needs a process of its own."""
    events, texts, audit = TRUE["events"], TRUE["texts"], TRUE["audit"]
    before = [(event, dict(event)) for event in events]
    with contextlib.suppress(StopIteration, IndexError):
        LIES[lie][0](Doctor(events, texts, audit))
    ids = (it for new, old in before if new != old for it in sorted(ids_in(old, texts) | ids_in(new, texts)))
    return [it for it in dict.fromkeys(ids) if it in audit.by_id][:ANSWERS_FOR_A_LIE]


def answers_to_drop(events: list[Event], texts: dict[str, str]) -> set[str]:
    audit = Audit(events, texts)
    TRUE.update(events=events, texts=texts, audit=audit)
    kept = {ask.answer.id for ask, _, _ in audit.due[::ONE_ANSWER_IN] if ask.answer}
    kept |= {event["data"]["answer_id"] for event in audit.stream("events", "event")}
    with multiprocessing.get_context("fork").Pool(CORES, maxtasksperchild=1) as pool:
        kept.update(*pool.map(answers_changed_by, range(len(LIES)), chunksize=1))
    kept |= set({ask.purpose: ask.answer.id for ask in audit.asks if ask.answer}.values())
    at_fault = {it for *_, failures in results(audit) for _, what in failures for it in ID.findall(what)}
    return set(audit.by_id) - (kept - at_fault)


def save(events: list[Event], texts: dict[str, str], directory: str, path: str) -> None:
    """`directory` is where the run kept its files, which is left out."""
    dropped, used = answers_to_drop(events, texts), {}

    def use(text: str) -> str:
        used[digest := str(hash_of(text.encode()))] = text
        return digest

    def use_lines(digest: str) -> str:
        return use("".join(line + "\n" for line in lines_of(texts[digest]) if dropped.isdisjoint(ID.findall(line))))

    kept, spent_keys = [], {it["key"] for it in events if it["kind"] == "http" and dropped & ids_in(it, texts)} - {None}
    for event in (it for it in events if it.get("key") not in spent_keys):
        if event["kind"] == "followed":
            kept.append(event | {"files": list(map(use_lines, event["files"]))})
        elif event.get("path", "").startswith("/v1/streams/"):
            kept.append(event | {"reply": use_lines(event["reply"])})
        elif event["kind"] not in ("http", "cli", "webhook") or dropped.isdisjoint(ids_in(event, texts)):
            bodies = {name: use(texts[event[name]]) for name in ("reply", "out") if name in event}
            kept.append(event | bodies | ({"stderr": ""} if "stderr" in event else {}))
    kept += [{"kind": "text", "t": 0, "hash": digest, "text": text} for digest, text in used.items()]
    with lzma.open(path, "wt", preset=9 | lzma.PRESET_EXTREME) as file:
        for event in kept:
            times = {name: round(event[name], 4) for name in ("t", "t1") if name in event}
            file.write(json.dumps(event | times).replace(directory, ".") + "\n")
