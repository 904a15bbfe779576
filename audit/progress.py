"""Reads a reply that is a stream of events, as docs/progress.md describes it."""

import time
from collections.abc import Iterable


def read(lines: Iterable[bytes], progress: list[tuple[float, str]]) -> tuple[int, bytes]:
    """Returns the status and the body that a plain reply would have had. Each `progress` event is appended with the
    time of its arrival, so those of a stream that fails are kept too."""
    fields: dict[bytes, bytes] = {}
    last: dict[bytes, bytes] = {}
    for line in lines:
        if line.strip():
            name, _, value = line.rstrip(b"\r\n").partition(b":")
            fields[name] = value.removeprefix(b" ")
        elif b"event" in fields:
            last, fields = fields, {}
            if last[b"event"] == b"progress":
                progress.append((time.time(), last[b"data"].decode()))
    if last.get(b"event") != b"answer":
        raise ConnectionError("the stream did not end with an answer")
    return int(last[b"id"]), last[b"data"]
