"""Checks Tallyproof evidence as docs/protocol.md says to, with none of Tallyproof's code."""

import version_1
import version_2
from signatures import check_querier, check_witnesses, convicts, members_of, require

VERSIONS = {None: version_1, 2: version_2}


def verify(evidence, registry):
    """Returns the count and the status that the evidence supports, or raises Rejected."""
    require(evidence.get("version") in VERSIONS, "the evidence is of a later version")
    members = members_of(evidence, registry)
    count, status = VERSIONS[evidence.get("version")].result(evidence, members)
    check_witnesses(evidence, registry)
    for proof in evidence["proofs"]:
        require(convicts(registry, proof), "a proof shows no offence")
    require((count, status) == (evidence["count"], evidence["status"]), "the result is wrong")
    check_querier(evidence, registry)
    return count, status
