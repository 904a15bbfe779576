"""Counts and lists that cannot pass for more than they are.

Each operator gives its result only if that holds whatever the missing hosts would have said. Otherwise it raises
`Uncertain`. Returning False would not do, since `if count > 0: ... else: ...` would then take the clean branch.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from enum import Enum
from typing import Any, Generic, Literal, NoReturn, TypeVar

from .errors import Uncertain

Json = dict[str, Any]
Item = TypeVar("Item")
Status = Literal["verified", "suspect", "incomplete"]

NO_HOST_IN_SCOPE = "No enrolled host could match, whatever its facts. Check the spelling of any host, store or region."


class Outcome(Enum):
    """Whether any host matches."""

    MATCHES = "matches"
    CLEAN = "clean"
    UNKNOWN = "unknown"

    def __bool__(self) -> NoReturn:
        raise TypeError("an outcome is one of three: compare it with Outcome.CLEAN or Outcome.MATCHES")


@dataclass(frozen=True, eq=False, slots=True)
class Count:
    """A number of hosts, which lies from `at_least` to `at_most`. It compares with numbers."""

    at_least: int
    at_most: int | None
    """None if nothing can be ruled out."""
    doubt: str | None = None
    """Why more hosts may match."""

    @property
    def is_exact(self) -> bool:
        return self.at_least == self.at_most

    def __eq__(self, other: object) -> bool:
        if isinstance(other, Count):
            return self == int(other)
        if not isinstance(other, int | float):
            return int(self) == other
        return self.at_least <= other <= self._ceiling and int(self) == other

    def __lt__(self, other: float) -> bool:
        return self._at_both_ends(lambda count: count < other)

    def __le__(self, other: float) -> bool:
        return self._at_both_ends(lambda count: count <= other)

    def __gt__(self, other: float) -> bool:
        return self._at_both_ends(lambda count: count > other)

    def __ge__(self, other: float) -> bool:
        return self._at_both_ends(lambda count: count >= other)

    def __bool__(self) -> bool:
        return self > 0

    def __int__(self) -> int:
        self._at_both_ends(lambda count: count == self.at_least)
        return self.at_least

    def __str__(self) -> str:
        return f"{self.at_least:,}{'' if self.is_exact else '+'}"

    @property
    def _ceiling(self) -> float:
        return math.inf if self.at_most is None else self.at_most

    def _at_both_ends(self, test: Callable[[float], bool]) -> bool:
        if test(self.at_least) != test(self._ceiling):
            raise Uncertain(f"The count of {self.at_least:,} is only a floor. {self.doubt}")
        return test(self.at_least)


@dataclass(frozen=True, eq=False)
class Listing(Generic[Item]):
    """Hosts, groups or rows. It works as a sequence only if it is complete, and `known` always does."""

    known: tuple[Item, ...]
    doubt: str | None
    """Why there may be more."""

    @property
    def is_complete(self) -> bool:
        return self.doubt is None

    def __iter__(self) -> Iterator[Item]:
        return iter(self._all())

    def __len__(self) -> int:
        return len(self._all())

    def __getitem__(self, position: int) -> Item:
        return self._all()[position]

    def __bool__(self) -> bool:
        return bool(self.known or self._all())

    def __contains__(self, item: Item) -> bool:
        if self.known and not isinstance(item, kind := type(self.known[0])):
            raise TypeError(f"each item is a {kind.__name__}, so a {type(item).__name__} would never be found")
        return item in self.known or item in self._all()

    def __eq__(self, other: object) -> bool:
        return self._all() == (tuple(other) if isinstance(other, list | Listing) else other)

    def _all(self) -> tuple[Item, ...]:
        if self.doubt is not None:
            raise Uncertain(f"There may be more than the {len(self.known):,} in `known`. {self.doubt}")
        return self.known


class NeitherTrueNorFalse:
    """Keeps `if result:` from standing for a yes or a no."""

    def __bool__(self) -> NoReturn:
        raise TypeError(f"{type(self).__name__} is neither true nor false: use the result's `outcome` or `is_clean`")


class Result(NeitherTrueNorFalse):
    """What answers, hunts and checked evidence share."""

    count: Count

    @property
    def outcome(self) -> Outcome:
        if self.count.at_least > 0:
            return Outcome.MATCHES
        return Outcome.CLEAN if self.count.is_exact else Outcome.UNKNOWN

    @property
    def is_clean(self) -> bool:
        """Whether every host that could match said no."""
        return self.outcome is Outcome.CLEAN


def harmless(text: str) -> str:
    """Escapes whatever could drive a terminal or break a log's line, since hosts write some of what is shown."""
    return "".join(it if it.isprintable() else ascii(it)[1:-1] for it in text)
