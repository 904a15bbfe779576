"""How bytes, sets and values are written."""

import json
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from typing import Any

from ..errors import Rejected

LARGEST_BITMAP = 4 << 20
BITS = [[bit for bit in range(8) if byte >> bit & 1] for byte in range(256)]
MALFORMED = (ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError, zlib.error)
NOT_SPACE = re.compile(r"[^ \t\r\n]")


def parse(data: bytes) -> Any:
    """Reads JSON as strictly as `tallyproof verify` does, or raises ValueError.

    `json.loads` keeps the last of a repeated key, so a reader that takes the first would see a value that nobody signed.
    """
    return STRICT.decode(data.decode())


def parse_all(data: bytes) -> list[Any]:
    """Like `parse`, for any number of documents, however they are laid out."""
    text, documents, end = data.decode(), [], 0
    while start := NOT_SPACE.search(text, end):
        document, end = STRICT.raw_decode(text, start.start())
        documents.append(document)
    return documents


def without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(fields := dict(pairs)) < len(pairs):
        raise ValueError("a key is repeated")
    return fields


def whole(text: str) -> int:
    if text == "-0":
        raise ValueError("a zero has a sign")
    return int(text)


STRICT = json.JSONDecoder(object_pairs_hook=without_repeats, parse_int=whole, parse_constant=whole)


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Rejected(otherwise)


@contextmanager
def rejecting_malformed(what: str) -> Iterator[None]:
    try:
        yield
    except MALFORMED as error:
        raise Rejected(f"{what} is malformed: {error!r:.200}") from error


def check_numbers(value: object) -> None:
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            check_numbers(item)
    elif isinstance(value, int | float):
        require(isinstance(value, int) and value >= 0, "a number is negative or not whole")


def unhex(text: str) -> bytes:
    data = bytes.fromhex(text)
    require(data.hex() == text, "bytes are not in lower-case hex")
    return data


def sized(text: str, length: int) -> bytes:
    """Bytes whose length is not signed. With another length, they could stand for their neighbours too."""
    require(len(text) == 2 * length, "some bytes have the wrong length")
    return unhex(text)


def be32(number: int) -> bytes:
    return number.to_bytes(4, "big")


def inflate(packed: bytes, most: int, what: str) -> bytes:
    stream = zlib.decompressobj()
    data = stream.decompress(packed, most + 1)
    require(len(data) <= most, f"{what} is too large")
    require(stream.eof, f"{what} is cut short")
    return data


def numbers_in(encoded: str) -> Iterator[int]:
    """The agents in a set, one at a time, since a forged set may name millions."""
    bitmap = inflate(unhex(encoded), LARGEST_BITMAP, "a set").rstrip(b"\0")
    return (8 * index + bit for index, byte in enumerate(bitmap) for bit in BITS[byte])


def read_value(text: str) -> Any:
    """A host's value, in which a number has 64 bits."""
    return json.loads(text, parse_int=lambda it: int(it) if it != "-0" and -(2**63) <= int(it) < 2**64 else float(it))


def canonical(value: object) -> str:
    """A value's JSON as its host signs it. Equal values have the same, and `true` is not 1."""
    if isinstance(value, dict):
        return "{" + ",".join(f"{canonical(key)}:{canonical(value[key])}" for key in sorted(value)) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(canonical, value)) + "]"
    if isinstance(value, float):
        if value.is_integer() and -(2**63) <= value < 2**64:
            return str(int(value))
        digits, _, exponent = repr(value).partition("e")
        if exponent:
            return f"{Decimal(repr(value)):f}" if int(exponent) == -5 else f"{digits}e{int(exponent):+}"
    return json.dumps(value, ensure_ascii=False, allow_nan=False)
