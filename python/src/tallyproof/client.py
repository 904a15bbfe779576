"""The way in."""

import math
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from typing import Self

from .answer import Answer
from .config import PathLike, discover
from .errors import Refused
from .failover import Asking, Line
from .hunt import Hunt
from .lists import LONGEST_MESSAGE, MOST_ENTRIES, AllLists, Feed, FeedList, ListKind, PublishedList, ShortFeedEntries
from .results import Json, Listing
from .transport import Transport, Watcher, route


class Client:
    """Talks to whichever querier can serve. Threads may share one.

    A setting that is not given comes from `TALLYPROOF_URL`, `TALLYPROOF_TOKEN` or `TALLYPROOF_CA_CERT`, or else from
    `config`, which is `~/.config/tallyproof/client.toml` by default.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        ca_cert: PathLike | None = None,
        *,
        config: PathLike | None = None,
    ) -> None:
        self._transport = Transport(discover(url, token, ca_cert, config))

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def ask(
        self,
        where: str,
        *,
        group_by: str | None = None,
        host: str | None = None,
        since: timedelta | None = None,
        patience: timedelta | None = None,
        on_progress: Watcher | None = None,
        idempotency_key: str | None = None,
    ) -> Answer:
        """Asks the fleet, or one `host`, and ends within 5 s. If no querier can save, it settles for an unsaved answer.

        `since` is how far back `seen` goes, and `patience` how long to wait for a host that is newly late.
        `on_progress` is called in this thread. A repeat with the same `idempotency_key` gets the saved answer.
        """
        if not isinstance(where, str) or not all(isinstance(it, str | None) for it in (group_by, host)):
            raise TypeError("`where`, `group_by` and `host` must be strings")
        key = secrets.token_hex(16) if idempotency_key is None else idempotency_key
        if not (key.strip() and key.isascii() and key.isprintable()):
            raise ValueError("an idempotency key must be printable ASCII")
        question = {
            "where": where,
            "group_by": group_by,
            "host": host,
            "since_s": whole_units(since),
            "patience_ms": whole_units(patience, timedelta(milliseconds=1)),
        }
        reply = Asking(Line(self._transport, question, key, on_progress)).run()
        answer = Answer(self._transport, reply.success().json())
        if host is not None and "empty_scope" in (answer.doubts or ()):
            known = self._transport.get(route("hosts", host)).json()
            if known.get("until") is not None:
                raise Refused(f"{host!r} was not asked: the host has left the fleet")
        return answer

    def answer(self, id: str) -> Answer:
        """A saved answer."""
        return Answer(self._transport, self._transport.get(route("queries", id, explain="true")).json())

    def fleet(self) -> Json:
        """The whole signed registry, for `verify` and `verify_rows`."""
        return self._transport.get(route("fleet")).json()

    def start_hunt(
        self,
        name: str,
        where: str,
        *,
        select: str | None = None,
        open_for: timedelta = timedelta(days=7),
        since: timedelta | None = None,
        settle: timedelta | None = None,
        until_no: bool = False,
        webhook: str | None = None,
        format: str = "json",
        secret: str | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Hunt:
        """Returns at once. The same call again changes nothing, and is refused once the hunt has closed.

        The last three arguments are the webhook's.

        A returning host's no counts once it has run for `settle`. `until_no` asks each match again until it says no.
        """
        terms = {"where": where, "select": select, "for_s": whole_units(open_for), "since_s": whole_units(since)}
        calls = {"webhook": webhook, "format": format, "secret": secret, "headers": dict(headers or {})}
        return self._start(name, terms | {"settle_s": whole_units(settle), "until_no": until_no} | calls)

    def stack(
        self,
        select: str,
        *,
        where: str = "true",
        since: timedelta | None = None,
        wait: timedelta = timedelta(minutes=2),
        on_progress: Callable[[Hunt], object] | None = None,
    ) -> Hunt:
        """Runs a hunt until the running hosts have answered, or `wait` is over. Its `values()` are the stack."""
        name = f"stack-{datetime.now(UTC):%Y%m%d-%H%M%S}-{secrets.token_hex(4)}"
        terms = {"where": where, "select": select, "for_s": whole_units(wait), "since_s": whole_units(since)}
        return self._start(name, terms | {"wait_for": "running_hosts"}).wait(on_progress=on_progress)

    def hunt(self, name: str) -> Hunt:
        return Hunt(self._transport, self._transport.get(route("hunts", name)))

    def hunt_names(self) -> Listing[str]:
        """The open hunts first, and then the newest."""
        names: dict[str, None] = {}
        after = doubt = None
        while True:
            reply = self._transport.get(route("hunts", after=after))
            page, doubt = reply.json(), reply.doubt or doubt
            names |= dict.fromkeys(hunt["name"] for hunt in page["hunts"])
            if (after := page["next"]) is None:
                return Listing(tuple(names), doubt)

    def publish_list(
        self,
        name: str,
        kind: ListKind,
        entries: Iterable[str],
        *,
        description: str | None = None,
        owner: str | None = None,
    ) -> PublishedList:
        """Replaces the list whole, unless it has these entries already. One bad entry refuses them all.

        So does a feed that reads like a server's message, and has none of the entries that it would replace.
        """
        if isinstance(entries, str):
            raise TypeError("give the entries as a list of strings, or the text to `read_feed`")
        if isinstance(entries, ShortFeedEntries):
            self._transport.request("POST", route("feeds", "lists"), entries.request | {"name": name, "kind": kind})
        body = {"kind": kind, "entries": list(entries), "description": description, "owner": owner}
        return self._transport.change("PUT", route("lists", name), body).read(PublishedList)

    def read_feed(
        self, text: str, *, kind: ListKind | None = None, column: str | None = None, skip_damaged: bool = False
    ) -> Feed:
        """Takes the entries out of text, CSV, STIX 2 or MISP, as `tallyproof list publish --dry-run` does."""
        body = {"text": text, "kind": kind, "column": column or "", "skip_damaged": skip_damaged}
        feed = self._transport.request("POST", route("feeds", "lists"), body).read(Feed)
        if len(text) > LONGEST_MESSAGE:
            return feed
        return Feed([FeedList(it.kind, ShortFeedEntries(it.entries, body)) for it in feed.lists], feed.remarks)

    def lists(self) -> Listing[PublishedList]:
        reply = self._transport.get(route("lists"))
        return Listing(tuple(reply.read(AllLists).lists), reply.doubt)

    def list_entries(self, name: str) -> Listing[str]:
        """Each in its usual spelling."""
        reply = self._transport.get(route("lists", name, entries=MOST_ENTRIES))
        shown = reply.json()
        doubt = f"The list has {shown['size']:,} entries." if len(shown["entries"]) < shown["size"] else None
        return Listing(tuple(shown["entries"]), reply.doubt or doubt)

    def withdraw_list(self, name: str) -> None:
        self._transport.change("DELETE", route("lists", name))

    def _start(self, name: str, terms: Json) -> Hunt:
        return Hunt(self._transport, self._transport.change("PUT", route("hunts", name), terms))


def whole_units(length: timedelta | None, unit: timedelta = timedelta(seconds=1)) -> int | None:
    if not isinstance(length, timedelta | None):
        raise TypeError(f"give a length of time as a timedelta, and not as {length!r}")
    return None if length is None else math.ceil(length / unit)
