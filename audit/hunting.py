"""An analyst who hunts all through a run, whatever fails. check_hunts.py judges the record."""

# The fleet has no type hints.
# mypy: allow-untyped-calls

import random
import time

from .fleet import Fleet, wait_until

HUNT_STATES = "matched", "not_matched", "failed", "pending"
HUNT_PARTS = "", "/rows", "/values?order=rarest&limit=1000", *(f"/hosts?state={it}" for it in HUNT_STATES)
SELECT = "[role, patch, role, host]"
WHERES = "ticket % 2 == 0", "ticket < 300", '"worm" in alerts', 'scanner == "clean" && role == "pos"'
STOPS_WITHIN_S = 120  # Longer than any scene leaves the queriers without a majority.


def hunt_for_a_while(fleet: Fleet, name: str, rng: random.Random) -> list[str]:
    """Returns the paths that must be readable for good."""
    path, hunt = f"/v1/hunts/{name}", {"where": rng.choice(WHERES), "select": SELECT, "for_s": 3600}

    def call(method: str, part: str = "", body: object = None) -> int:
        return int(fleet.call(rng.choice(fleet.queriers), method, path + part, body, "bob").status)

    has_started, until = any(call("PUT", body=hunt) // 100 == 2 for _ in range(3)), time.time() + rng.uniform(6, 12)
    while has_started and time.time() < until:
        call("GET", rng.choice(HUNT_PARTS))
        time.sleep(0.2)
    wait_until(lambda: call("DELETE") in (200, 204, 404), STOPS_WITHIN_S, 0.5)
    return [path + part for part in HUNT_PARTS] if has_started else []
