"""The HTTP proxy through which a client reaches a querier, chosen as the command line chooses it."""

import os
from contextlib import suppress
from ipaddress import ip_address, ip_network
from urllib.parse import SplitResult, urlsplit

from .errors import ConfigError

# A proxy that the environment names is on another machine as a rule, where these mean something else.
LOOPBACK = "localhost,127.0.0.0/8,::1"


def choose(configured: str | None, url: str) -> SplitResult | None:
    """The `configured` proxy, or else the one in HTTPS_PROXY, unless NO_PROXY exempts this URL."""
    if configured is not None:
        return parse(configured, "`proxy`")
    given, exempt = variable("HTTPS_PROXY"), f"{LOOPBACK},{variable('NO_PROXY')}"
    host = urlsplit(url).hostname or ""
    if not given or any(covers(entry, host) for entry in exempt.lower().replace(",", " ").split()):
        return None
    return parse(given, "HTTPS_PROXY")


def variable(name: str) -> str:
    return os.environ.get(name) or os.environ.get(name.lower(), "")


def covers(entry: str, host: str) -> bool:
    """A domain stands for the hosts within it too, and a range for the hosts that are given by an address in it."""
    with suppress(ValueError):
        return ip_address(host) in ip_network(entry.strip("[]"), strict=False)
    if entry.startswith(("*", ".")):
        return host.endswith(entry.removeprefix("*"))
    if entry.endswith(("*", ".")):
        return host.startswith(entry.removesuffix("*"))
    return host == entry or host.endswith(f".{entry}")


def parse(url: str, source: str) -> SplitResult:
    """The URL may hold a password, so no error repeats it."""
    with suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme == "http" and parts.hostname and parts.port != 0:
            return parts
    raise ConfigError(f"cannot use {source}: write it as http://[USER:PASSWORD@]HOST:PORT")
