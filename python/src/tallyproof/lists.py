"""Published lists, which questions read as `VALUE in lists.NAME`."""

from collections.abc import Iterable
from datetime import datetime
from typing import Literal

import msgspec

from .results import Json

ListKind = Literal["addresses", "domains", "hashes", "text", "packages"]

MOST_ENTRIES = 200_000
LONGEST_MESSAGE = 8 << 10


class PublishedList(msgspec.Struct, frozen=True):
    """A list's newest version."""

    name: str
    kind: ListKind
    size: int
    version: int
    digest: str
    publisher: str
    published_at: datetime
    owner: str
    description: str
    where: str | None
    """A question that asks whether a host has touched any entry. A list of text has none."""


class AllLists(msgspec.Struct):
    lists: list[PublishedList]


class ShortFeedEntries(list[str]):
    """Entries from a text that is short enough to be a server's message, with the request that read it."""

    def __init__(self, entries: Iterable[str], request: Json) -> None:
        super().__init__(entries)
        self.request = request


class FeedList(msgspec.Struct, frozen=True):
    kind: ListKind
    entries: list[str]


class Feed(msgspec.Struct, frozen=True):
    """What an advisory holds."""

    lists: list[FeedList]
    remarks: list[str]
    """What was left out, and why. No question will look for that."""
