"""What can go wrong."""

from collections.abc import Mapping
from typing import Any


class TallyproofError(Exception):
    """The base of this package's errors."""


class ConfigError(TallyproofError):
    """The queriers' URLs, the token or the certificate cannot be used."""


class Refused(TallyproofError):
    """The request was not carried out. For a mistake in a question, `line` and `column` say where it is."""

    def __init__(self, reason: str, status: int | None = None, said: Mapping[str, Any] | None = None) -> None:
        super().__init__(reason)
        said = said or {}
        self.status = status
        self.code: str | None = said.get("code")
        """One of docs/codes.md. None if it was not a querier that refused."""
        self.line: int | None = said.get("line")
        self.column: int | None = said.get("column")


class Unavailable(Refused):
    """No querier replied, or all were overloaded or not ready. It may work later."""


class Rejected(TallyproofError):
    """The evidence does not show what it claims."""


class Uncertain(TallyproofError):
    """The result does not settle what was asked of it, since more hosts may match than it shows."""
