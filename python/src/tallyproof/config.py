"""Where a client finds the queriers, and its token. The command line looks in the same places."""

import json
import os
import tomllib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from .errors import ConfigError

PathLike = str | os.PathLike[str]


class Config(msgspec.Struct, forbid_unknown_fields=True):
    url: Sequence[str] = ()
    token: str = ""
    ca_cert: str | None = None
    proxy: str | None = None


def discover(
    url: str | Sequence[str] | None, token: str | None, ca_cert: PathLike | None, file: PathLike | None
) -> Config:
    """Takes each setting from its argument, or else the environment, or else the file."""
    if file is None:
        file = os.environ.get("TALLYPROOF_CONFIG") or None
    home = os.environ.get("XDG_CONFIG_HOME") or os.path.expanduser("~/.config")
    path = Path(home, "tallyproof/client.toml") if file is None else Path(file)
    saved = load(path) if file is not None or os.path.exists(path) else Config()
    if url is None:
        url = os.environ.get("TALLYPROOF_URL") or saved.url
    if token is None:
        token = os.environ.get("TALLYPROOF_TOKEN") or saved.token
    if ca_cert is None:
        ca_cert = os.environ.get("TALLYPROOF_CA_CERT") or saved.ca_cert

    urls = [it.strip().rstrip("/") for it in (url.split(",") if isinstance(url, str) else url) if it.strip()]
    if not urls:
        raise ConfigError("no querier to talk to: set TALLYPROOF_URL, or give a client.toml")
    for it in urls:
        if not it.startswith("https://"):
            raise ConfigError(f"{it!r} is not a querier's URL: write it as https://HOST:PORT")
    if not (token := token.strip()):
        raise ConfigError("no token: set TALLYPROOF_TOKEN")
    if not (token.isascii() and token.isprintable()):
        raise ConfigError("the token has characters that no token has: copy it again")
    return Config(urls, token, os.fspath(ca_cert) if ca_cert else None, saved.proxy)


def load(path: Path) -> Config:
    try:
        config = msgspec.convert(tomllib.loads(read_text(path)), Config)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"cannot read {path}: {error}") from error
    config.ca_cert = config.ca_cert and str(path.parent / config.ca_cert)
    return config


def read_text(path: Path) -> str:
    """Takes UTF-8 or UTF-16, with or without the mark that Windows adds."""
    data = path.read_bytes()
    return data.decode(json.detect_encoding(data))
