"""Requests to the queriers, and passing over those that cannot serve one."""

import json
import random
import re
import ssl
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from queue import Empty, SimpleQueue
from threading import Thread
from typing import TypeVar
from urllib.parse import SplitResult, quote, unquote, urlencode

import msgspec
import urllib3

from . import proxy
from .config import Config
from .errors import ConfigError, Refused, Unavailable
from .results import Json, NeitherTrueNorFalse
from .verifier.encoding import parse

Shape = TypeVar("Shape")

EVENTS = "text/event-stream"
QUERIES = "/v1/queries?explain=true"
OUT_OF_DATE = "This may be out of date, since no querier could confirm it."
CONNECT_TIMEOUT_S = 3.0
# The longest silence within one request. It allows for the upload of the largest list.
REPLY_TIMEOUT_S = 30.0
PROBE_TIMEOUT_S = 1.0
MOST_CHANGE_IDS = 5
# A querier that takes longer over a request is probed, to tell a long reply from a frozen querier.
HEAD_START_S = 0.15
# Queriers that are all overloaded or electing a leader are asked again for this long.
RETRY_FOR_S, RETRY_EVERY_S = 5.0, 0.2
# After this long, a reply that may be out of date will do.
SETTLE_AFTER_S = 1.2


@dataclass(frozen=True)
class Progress(NeitherTrueNorFalse):
    """How far a question has got. It has no status and no evidence, so no match so far is not a no."""

    heard: int
    matched_so_far: int
    pending: int

    def __str__(self) -> str:
        return f"so far {self.matched_so_far:,} of {self.heard:,} match, {self.pending:,} to come"


Watcher = Callable[[Progress], object]


@dataclass(frozen=True)
class Reply:
    """What came of one request. If nothing did, `status` is 0 and `failure` says why."""

    status: int = 0
    body: bytes = b""
    is_out_of_date: bool = False
    failure: str = ""
    retry_after: int | None = None

    @property
    def is_final(self) -> bool:
        """Whether no other querier could do better."""
        return 0 < self.status < 500 and self.status != 429 and not self.is_out_of_date

    @property
    def doubt(self) -> str | None:
        return OUT_OF_DATE if self.is_out_of_date else None

    def worth(self) -> tuple[bool, ...]:
        """Old state says more than a refusal does, and a refusal more than a failure to connect."""
        return self.is_final, 0 < self.status < 300, 0 < self.status < 500, self.status > 0

    def json(self) -> Json:
        return self._decoded(lambda body: msgspec.convert(parse(body), Json))

    def read(self, shape: type[Shape]) -> Shape:
        return self._decoded(msgspec.json.Decoder(shape).decode)

    def read_lines(self, shape: type[Shape]) -> list[Shape]:
        return self._decoded(msgspec.json.Decoder(shape).decode_lines)

    def _decoded(self, decode: Callable[[bytes], Shape]) -> Shape:
        try:
            return decode(self.body)
        except (msgspec.DecodeError, RecursionError, ValueError) as error:
            raise Unavailable(f"cannot make sense of a reply with HTTP status {self.status}: {error}") from error

    def fields(self) -> Json:
        """Like `json`, but empty if the body is anything else, such as a proxy's page."""
        try:
            return self.json()
        except Unavailable:
            return {}

    def success(self) -> "Reply":
        """Turns a refusal into an error that gives its reason."""
        if 200 <= self.status < 300:
            return self
        said = self.fields()
        reason = said.get("reason") or self.failure or f"the querier replied with HTTP status {self.status}"
        error = Refused if self.is_final else Unavailable
        raise error(reason, self.status or None, said)


def route(*names: str, **query: object) -> str:
    asked = urlencode({name: value for name, value in query.items() if value is not None})
    if any(name in ("", ".", "..") for name in names):  # These would lead to another route.
        raise ValueError("a name or an ID cannot be empty, or only dots")
    return "/v1/" + "/".join(quote(name, safe="") for name in names) + (asked and f"?{asked}")


def spread(pause: float) -> float:
    """A little longer, so that clients which were refused together do not come back together."""
    return pause * random.uniform(1, 1.2)


def in_background(work: Callable[..., object], *arguments: object) -> None:
    """Nothing waits for the thread, so a frozen querier does not hold up the program's exit."""
    Thread(target=work, args=arguments, daemon=True).start()


def pool_through(via: SplitResult | None, tls: ssl.SSLContext) -> urllib3.PoolManager:
    if via is None:
        return urllib3.PoolManager(1, ssl_context=tls, maxsize=64, retries=False)
    credentials, _, address = via.netloc.rpartition("@")
    headers = urllib3.make_headers(proxy_basic_auth=unquote(credentials) or None)
    url = f"http://{address}"
    return urllib3.ProxyManager(url, 1, proxy_headers=headers, ssl_context=tls, maxsize=64, retries=False)


class Transport:
    def __init__(self, config: Config) -> None:
        try:
            tls = ssl.create_default_context(cafile=config.ca_cert)
        except OSError as error:
            raise ConfigError(f"cannot read a certificate from {config.ca_cert}: {error}") from error
        self._urls, self._token = config.url, config.token
        self._pools = [pool_through(proxy.choose(config.proxy, url), tls) for url in config.url]
        self.preferred = 0

    def close(self) -> None:
        for pool in self._pools:
            pool.clear()

    def in_order(self) -> list[int]:
        """The queriers, from the one that last gave a usable reply."""
        first = self.preferred
        return [(first + step) % len(self._urls) for step in range(len(self._urls))]

    def get(self, path: str) -> Reply:
        return self.request("GET", path)

    def change(self, method: str, path: str, body: Json | None = None) -> Reply:
        """Every attempt has one change ID, so the change is made at most once, and cannot undo a later one."""
        change_id = self._change_id()
        try:
            return self.request(method, path, body, {"Tallyproof-Change": change_id})
        except Unavailable as error:
            error.add_note("The change may have been made, or may yet be.")
            raise

    def _change_id(self) -> str:
        """It must date from now, although the very request for it may be held up."""
        began, told = time.monotonic(), 0.0
        for _ in range(MOST_CHANGE_IDS):
            change_id: str = self.get(route("change-id", age_ms=int(1000 * told) or None)).json()["id"]
            age = time.monotonic() - began
            if age < told + PROBE_TIMEOUT_S:
                break
            told = age
        return change_id

    def request(
        self, method: str, path: str, body: Json | None = None, headers: Mapping[str, str] | None = None
    ) -> Reply:
        """It must be safe to repeat."""
        began = time.monotonic()
        while True:
            reply = self._at_any(lambda querier: self.send(querier, method, path, body, headers=headers))
            patience = RETRY_FOR_S if reply.status in (429, 503) else SETTLE_AFTER_S if reply.is_out_of_date else 0
            told = reply.retry_after or 0
            if time.monotonic() - began + told >= patience:
                return reply.success()
            time.sleep(max(RETRY_EVERY_S, spread(told)))

    def probe(self, querier: int, path: str = "/healthz") -> Reply:
        return self.send(querier, "GET", path, timeout=PROBE_TIMEOUT_S)

    def _at_any(self, send: Callable[[int], Reply]) -> Reply:
        """Moves on from a querier only when it fails or is silent, since some replies are costly to make."""
        ended: SimpleQueue[tuple[int, Reply | None]] = SimpleQueue()
        idle, busy, best = self.in_order(), set[int](), Reply()

        def attempt(querier: int) -> None:
            ended.put((querier, send(querier)))

        def watch(querier: int) -> None:
            while querier in busy and self.probe(querier).status:
                time.sleep(HEAD_START_S)
            ended.put((querier, None))

        newest, wait = None, None
        try:
            while idle or busy:
                if idle and newest is None:
                    busy.add(newest := idle.pop(0))
                    in_background(attempt, newest)
                    wait = HEAD_START_S
                try:
                    querier, reply = ended.get(timeout=wait)
                except Empty:
                    in_background(watch, newest)
                    wait = None
                    continue
                if querier == newest:
                    newest, wait = None, None
                if reply is not None:
                    busy.remove(querier)
                    best = max(reply, best, key=Reply.worth)
                    if reply.is_final:
                        self.preferred = querier
                        break
            return best
        finally:
            busy.clear()

    def send(
        self,
        querier: int,
        method: str,
        path: str,
        body: Json | None = None,
        *,
        timeout: float = REPLY_TIMEOUT_S,
        headers: Mapping[str, str] | None = None,
        watcher: Watcher | None = None,
    ) -> Reply:
        url = self._urls[querier]
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json", **(headers or {})}
        headers |= {"Accept": EVENTS} if watcher else {}
        data = None if body is None else json.dumps(body).encode()
        # urllib3 sends a body under the timeout for connecting.
        waits = urllib3.Timeout(connect=timeout if data else min(timeout, CONNECT_TIMEOUT_S), read=timeout)

        def exchange() -> Reply:
            response = self._pools[querier].request(
                method, url + path, body=data, headers=headers, timeout=waits, redirect=False, preload_content=False
            )
            if watcher and response.headers.get("Content-Type", "").startswith(EVENTS):
                return read_events(response, watcher)
            told = re.fullmatch("[0-9]{1,9}", response.headers.get("Retry-After", ""))
            is_out_of_date = "tallyproof-out-of-date" in response.headers
            return Reply(response.status, response.read(), is_out_of_date, retry_after=int(told[0]) if told else None)

        try:
            try:
                return exchange()
            except urllib3.exceptions.ProtocolError:
                # A querier that lost power resets its old connections. Every request is safe to repeat.
                return exchange()
        except (urllib3.exceptions.HTTPError, OSError, KeyError, ValueError) as error:
            return Reply(failure=f"no reply from {url}: {error.__cause__ or error}")


def read_events(lines: Iterable[bytes], watcher: Watcher) -> Reply:
    """Returns the reply that a plain request would have had. A querier sends each event's data as one line."""
    event: dict[bytes, bytes] = {}
    reply = None
    for line in lines:  # It is read to its end, so that the connection can be used again.
        name, _, value = line.rstrip(b"\r\n").partition(b": ")
        if line.strip():
            event[name] = value
            continue
        if event.get(b"event") == b"answer":
            reply = Reply(int(event[b"id"]), event[b"data"])
        elif event.get(b"event") == b"progress":
            figures = json.loads(event[b"data"])
            watcher(Progress(figures["heard"], figures["matched"], figures["pending"]))
        event = {}
    if reply is None:
        raise ConnectionError("the reply ended before its answer")
    return reply
