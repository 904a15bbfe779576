"""Relays that lie. Each is the lab's hostile relay, run on a real relay's machine with its key and its disk."""

import json
import socket
from pathlib import Path

# The audit's own network does the losing.
PERFECT_LINK = {"loss": 0, "duplicate": 0, "delay_ms": 0, "jitter_ms": 0, "burst_ms": 0, "offload": False}
NO_OTHER_FAULTS = {
    "cuts": {"unreachable": []},
    "hostile_agents": {},
    "slow": {},
    **{name: [] for name in ("offline", "broken_lans", "switched_off", "unplugged")},
}


def orders(config: Path, mode: str) -> tuple[socket.socket, socket.socket]:
    """Our end, and the standard input for `tallyproof-lab node`, which runs until our end is closed."""
    ours, theirs = socket.socketpair()
    job = {"Relay": {"config": str(config), "is_crowded": False, "is_short_of_threads": False}}
    start = {"job": job, "link_model": PERFECT_LINK, "faults": {**NO_OTHER_FAULTS, "hostile": mode}}
    ours.sendall(json.dumps(start).encode() + b"\n")
    return ours, theirs
