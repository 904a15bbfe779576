"""What can go wrong."""


class TallyproofError(Exception):
    """The base of this package's errors."""


class ConfigError(TallyproofError):
    """The queriers' URLs, the token or the certificate cannot be used."""


class Refused(TallyproofError):
    """The request was not carried out. For a mistake in a question, `line` and `column` say where it is."""

    def __init__(self, reason: str, status: int | None = None, line: int | None = None, column: int | None = None):
        super().__init__(reason)
        self.status, self.line, self.column = status, line, column


class Unavailable(Refused):
    """No querier replied, or all were overloaded or not ready. It may work later."""


class Rejected(TallyproofError):
    """The evidence does not show what it claims."""


class Uncertain(TallyproofError):
    """The result does not settle what was asked of it, since more hosts may match than it shows."""
