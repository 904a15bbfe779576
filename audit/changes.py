"""An admin who keeps rewording a named question, under change IDs. Requests are given up, repeated and held back.

Each wording is described by a number that is higher than all before it. check_changes.py judges the record.
"""

import random
from typing import Any

from .fleet import Fleet

PATH, GIVES_UP_S = "/v1/questions/reworded", 1


class Rewording:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.number = fleet, 0
        self.held_back: list[tuple[str, int]] = []
        # A frozen querier still has a request that was given up only if its connection was open already.
        self.connections = {querier: fleet.connect(querier, GIVES_UP_S) for querier in fleet.queriers}

    def call(self, rng: random.Random, method: str, path: str, **options: Any) -> Any:
        querier = rng.choice(self.fleet.queriers)
        return self.fleet.call(querier, method, path, connection=self.connections[querier], **options).json

    def send(self, rng: random.Random, change: str, number: int) -> None:
        self.call(rng, "PUT", PATH, body={"where": "true", "description": str(number)}, change=change)

    def step(self, rng: random.Random) -> None:
        if change := self.call(rng, "GET", "/v1/change-id").get("id"):
            self.number += 1
            for _ in range(rng.choice([0, 1, 1, 2])):
                self.send(rng, change, self.number)
            self.held_back.append((change, self.number))
            self.send(rng, *rng.choice(self.held_back[-5:]))
        self.call(rng, "GET", "/v1/questions")
