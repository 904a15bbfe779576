"""The bytes of a whole registry that its signature covers. They follow crates/registry/src/encoding.rs."""

import struct
from collections.abc import Callable, Iterator
from functools import lru_cache
from ipaddress import ip_address
from typing import Any

from ..results import Json
from .encoding import sized

# What a registry means by a setting that it leaves out.
UNSTATED = {"tolerated_absent": 0.6, "lan": True, "check_in_s": 900}


def encode(registry: Json) -> bytes:
    settings = UNSTATED | registry["settings"]
    parts = [
        number(registry["version"]) + sized(registry["fleet_key"], 32),
        bytes([settings["paths"]]) + number(settings["max_children"]),
        fraction(settings["tolerated_offline"]) + number(settings["keepalive_s"]),
        each(registry["queriers"], lambda it: text(it["name"]) + address(it["address"])),
        each(registry["relays"], relay),
        each(registry["stores"], lambda it: text(it["name"]) + number(it["seats"]) + each(it["relays"], number)),
        each(registry["agents"], agent),
    ]
    return b"".join([*parts, *extensions(registry, settings)])


def relay(it: Json) -> bytes:
    start = text(it["name"]) + sized(it["key"], 32) + address(it["address"]) + bytes([it["layer"]])
    return start + each(it["parents"], number) + bytes([it["removed"]])


def agent(it: Json) -> bytes:
    place = text(it["host"]) + text(it["region"]) + number(it["store"]) + number(it["seat"])
    return place + sized(it["key"], 32) + number(it["since"]) + optional(it["until"])


def extensions(registry: Json, settings: Json) -> Iterator[bytes]:
    if settings["tolerated_absent"] != UNSTATED["tolerated_absent"]:
        yield number(0) + fraction(settings["tolerated_absent"])
    if not settings["lan"]:
        yield number(1)
    for store in registry.get("without_lan", []):
        yield numbers(2, store)
    for store, shunned in registry.get("shunned", []):
        yield numbers(3, store, shunned)
    for it in registry.get("rotations", []):
        versions = number(it["staged"]) + optional(it["since"]) + optional(it["finished"])
        yield number(4) + sized(it["key"], 32) + sized(it["endorsement"], 64) + versions
    if settings["check_in_s"] != UNSTATED["check_in_s"]:
        yield numbers(5, settings["check_in_s"])
    for zoned in sorted(registry.get("zones", {}), key=int):
        yield numbers(6, int(zoned)) + text(registry["zones"][zoned])
    for it in registry.get("extra_paths", []):
        (ends,) = it.values()
        yield numbers(7, 1, *ends) if isinstance(ends, list) else numbers(7, 0, ends)


@lru_cache(maxsize=1 << 14, typed=True)
def number(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + number(value >> 7)


def numbers(*values: int) -> bytes:
    return b"".join(map(number, values))


def optional(value: int | None) -> bytes:
    return b"\0" if value is None else numbers(1, value)


def fraction(value: float) -> bytes:
    return struct.pack("<d", float(value))


def text(value: str) -> bytes:
    data = value.encode()
    return number(len(data)) + data


def each(items: list[Any], write: Callable[[Any], bytes]) -> bytes:
    return number(len(items)) + b"".join(map(write, items))


def address(value: str) -> bytes:
    host, _, port = value.rpartition(":")
    ip = ip_address(host.strip("[]"))
    return bytes([ip.version == 6]) + ip.packed + number(int(port))
