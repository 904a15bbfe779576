"""Ask a Tallyproof fleet, and check its evidence.

answer = tallyproof.Client().ask('patch == "7.2"')
if not answer.is_clean:
    print(answer, answer.hosts().known)
"""

from .answer import Answer, LateRecord
from .client import Client
from .errors import ConfigError, Refused, Rejected, TallyproofError, Unavailable, Uncertain
from .groups import Group
from .hunt import Hunt
from .lists import Feed, PublishedList
from .results import Count, Listing, Outcome, Result
from .transport import Progress
from .verifier.encoding import parse
from .verifier.evidence import Checked, verify
from .verifier.registry import Registry
from .verifier.rows import CheckedRows, Row, verify_rows

__all__ = [
    "Answer",
    "Checked",
    "CheckedRows",
    "Client",
    "ConfigError",
    "Count",
    "Feed",
    "Group",
    "Hunt",
    "LateRecord",
    "Listing",
    "Outcome",
    "Progress",
    "PublishedList",
    "Refused",
    "Registry",
    "Rejected",
    "Result",
    "Row",
    "TallyproofError",
    "Unavailable",
    "Uncertain",
    "parse",
    "verify",
    "verify_rows",
]
