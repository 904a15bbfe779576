"""The values of an answer's groups and of a hunt, which are read alike."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal

from .results import Count, Json, Listing
from .transport import OUT_OF_DATE, Transport, route

Order = Literal["rarest", "commonest"]

PAGE = 1000
UNKNOWN_VALUES = "The values of some matches are not known."


@dataclass(frozen=True, eq=False, slots=True)
class Group:
    """The matches that have one value."""

    value: Any
    kind: Literal["whole", "cut", "failed", "unnamed"]
    """If it is `cut`, `value` is only how the value starts, as text. If it is `failed` or `unnamed`, it is None."""
    count: Count
    hosts: Listing[str]
    """Up to ten are known."""


def read_groups(
    transport: Transport,
    names: tuple[str, ...],
    wanted: tuple[Order, int | None],
    doubt: str | None,
    count_of: Callable[[Json], Count],
) -> Listing[Group]:
    """Follows the pages of the route with these `names`, the last of which is also the field that holds the groups."""
    order, limit = wanted
    if limit is not None and limit < 1:
        raise ValueError("a limit must be at least 1")
    items: list[Json] = []
    after, is_current = None, True
    while len(items) != limit:
        size = PAGE if limit is None else min(PAGE, limit - len(items))
        reply = transport.get(route(*names, order=order, limit=size, after=after))
        page = reply.json()
        items += page[names[-1]]
        is_current = is_current and not reply.is_out_of_date
        if (after := page.get("next")) is None:
            break
    groups = tuple(group(it, count_of(it) if is_current else Count(it["count"], None, OUT_OF_DATE)) for it in items)
    if not is_current:
        doubt = doubt or OUT_OF_DATE
    if any(it.kind in ("failed", "unnamed") for it in groups):
        doubt = doubt or UNKNOWN_VALUES
    if len(groups) != page["total"]:
        doubt = doubt or f"These are the {len(groups):,} {order} of {page['total']:,} values."
    return Listing(groups, doubt)


def group(item: Json, count: Count) -> Group:
    kind: Any = next((it for it in ("failed", "unnamed", "cut") if item.get(it)), "whole")
    is_capped = len(item["hosts"]) < item["count"]
    doubt = "A group names only ten of its hosts, and `hosts_with(value)` has them all." if is_capped else count.doubt
    return Group(item["value"], kind, count, Listing(tuple(item["hosts"]), doubt))


def part_of(whole: Count, hosts: int) -> Count:
    """The count of a group, to which every host that `whole` leaves out may belong."""
    most = None if whole.at_most is None else min(hosts + whole.at_most - whole.at_least, whole.at_most)
    return Count(hosts, most, whole.doubt)
