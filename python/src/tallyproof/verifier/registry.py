"""The fleet's keys and hosts, from the whole registry or from one answer's extract of it."""

from abc import ABC, abstractmethod
from functools import cached_property
from hashlib import sha256

from ..results import Json
from . import postcard
from .encoding import LARGEST_BITMAP, inflate, numbers_in, rejecting_malformed, require, unhex
from .signatures import signed, signed_text

Members = dict[int, str | None]
"""Each member's name, by its number. An extract names only some."""


class Registry(ABC):
    """What `GET /v1/fleet` gave. To check many answers against a large one, `read` it once."""

    def __init__(self, fields: Json) -> None:
        self.fields = fields
        self.version: int = fields["version"]

    @staticmethod
    def read(fleet: "Json | Registry") -> "Registry":
        """Checks its own signature. That does not show whose fleet it is, which takes a `fleet_key`."""
        if isinstance(fleet, Registry):
            return fleet
        with rejecting_malformed("the registry"):
            kinds = fleet.keys() & {"extract_for", "registry"}
            require(kinds, "this is not a signed registry: give all of the reply to /v1/fleet")
            registry = Extract(fleet) if "extract_for" in kinds else Whole(fleet["registry"])
            key, text = registry.fleet_keys(registry.version)[-1], registry.signed_text()
            require(signed(key, text, fleet["signature"]), "the fleet key did not sign this registry")
            return registry

    def fleet_keys(self, version: int) -> list[str]:
        """From the first to the one in force in this version. Each is endorsed by the one before it."""
        keys = [self.fields["fleet_key"]]
        for rotation in self.fields.get("rotations", []):
            if rotation["since"] is not None and rotation["since"] <= version:
                text = b"tallyproof fleet key v1" + unhex(rotation["key"])
                require(signed(keys[-1], text, rotation["endorsement"]), "a fleet key is not endorsed")
                keys.append(rotation["key"])
        return keys

    def trusted_key(self, fleet_key: str | None) -> str:
        """`fleet_key`, which the fleet must have used. Without one, the fleet's first key."""
        keys = self.fleet_keys(self.version)
        key = keys[0] if fleet_key is None else fleet_key.strip().lower()
        require(key in keys, "the registry is of another fleet")
        return key

    @abstractmethod
    def signed_text(self) -> bytes: ...

    @abstractmethod
    def members(self, evidence: Json) -> Members: ...

    @abstractmethod
    def key(self, agent: int) -> str | None: ...

    @abstractmethod
    def relay_key(self, relay: int) -> str: ...

    @abstractmethod
    def labels(self, agent: int) -> tuple[str, str]:
        """Its store and its region."""


class Whole(Registry):
    def signed_text(self) -> bytes:
        return b"tallyproof registry v1" + sha256(postcard.encode(self.fields)).digest()

    def members(self, evidence: Json) -> Members:
        version = evidence["registry_version"]
        return {
            number: agent["host"]
            for number, agent in enumerate(self.fields["agents"])
            if agent["since"] <= version and (agent["until"] is None or version < agent["until"])
        }

    def key(self, agent: int) -> str | None:
        agents = self.fields["agents"]
        return agents[agent]["key"] if agent < len(agents) else None

    def relay_key(self, relay: int) -> str:
        return str(self.fields["relays"][relay]["key"])

    def labels(self, agent: int) -> tuple[str, str]:
        entry = self.fields["agents"][agent]
        return self.fields["stores"][entry["store"]]["name"], entry["region"]


class Extract(Registry):
    def signed_text(self) -> bytes:
        return signed_text(self.fields, "registry extract")

    def members(self, evidence: Json) -> Members:
        require(self.fields["extract_for"] == evidence["signature"], "this extract is for other evidence")
        names = {int(agent): host for agent, host in self.fields["hosts"].items()}
        return {agent: names.get(agent) for agent in numbers_in(self.fields["members"])}

    def key(self, agent: int) -> str | None:
        keys: dict[str, str] = self.fields["keys"]
        return keys.get(str(agent))

    def relay_key(self, relay: int) -> str:
        return str(self.fields["relays"][str(relay)]["key"])

    def labels(self, agent: int) -> tuple[str, str]:
        position = self._positions[4 * agent : 4 * agent + 4]
        require(len(position) == 4, "an agent has no place")
        store, region = self.fields["labels"]["places"][int.from_bytes(position, "big")]
        return store, region

    @cached_property
    def _positions(self) -> bytes:
        return inflate(unhex(self.fields["labels"]["of_agents"]), 4 * 8 * LARGEST_BITMAP, "the list of labels")
