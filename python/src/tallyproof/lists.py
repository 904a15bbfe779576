"""Published lists, which questions read as `VALUE in lists.NAME`."""

from datetime import datetime
from typing import Literal

import msgspec

ListKind = Literal["addresses", "domains", "hashes", "text", "packages"]

MOST_ENTRIES = 200_000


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


class FeedList(msgspec.Struct, frozen=True):
    kind: ListKind
    entries: list[str]


class Feed(msgspec.Struct, frozen=True):
    """What an advisory holds."""

    lists: list[FeedList]
    remarks: list[str]
    """What was left out, and why. No question will look for that."""
