"""Asks a Tallyproof fleet a question, and checks the answer against its evidence.

    pip install -r requirements.txt
    export TALLYPROOF_URL=... TALLYPROOF_TOKEN=... TALLYPROOF_CA_CERT=...
    python3 ask.py 'patch == "7.2"' [GROUP_BY]
"""

import json
import os
import ssl
import sys
from contextlib import suppress
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from census import group_counts
from signatures import Rejected, require
from verify import verify


def call(path, body=None):
    url = os.environ["TALLYPROOF_URL"].split(",")[0] + path
    token = os.environ["TALLYPROOF_TOKEN"]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = Request(url, body and json.dumps(body).encode(), headers)
    tls = ssl.create_default_context(cafile=os.environ.get("TALLYPROOF_CA_CERT"))
    with urlopen(request, context=tls, timeout=30) as reply:
        return json.load(reply)


def ask(expression, group_by=None, census=False):
    """Returns the answer, with the evidence and the registry that it was checked against."""
    answer = call("/v1/queries", {"where": expression, "group_by": group_by, "census": census})
    require(answer["saved"], "the answer was not saved, so it has no evidence")
    evidence = call(f"/v1/queries/{answer['id']}/evidence")
    registry = call("/v1/fleet")["registry"]
    count, status = verify(evidence, registry)
    shown = (evidence["id"], evidence["where"], count, status)
    claimed = (answer["id"], expression, answer["count"], answer["status"])
    require(shown == claimed, "the evidence is for another answer")
    options = (evidence.get("group_by"), "census" in evidence)
    require(options == (group_by and group_by.strip(), census), "the evidence is of another kind")
    if group_by:
        check_groups(answer["groups"], group_counts(evidence, registry))
    return answer, evidence, registry


def check_groups(groups, counts):
    """Values that were cut off, or failed, are checked by their counts alone."""
    largest = sorted(counts.values(), reverse=True)[: max(len(groups), 100)]
    require([group["count"] for group in groups] == largest, "the groups are wrong")
    whole = []
    for text, count in counts.items():
        with suppress(ValueError):
            whole.append((json.loads(text), count))
    for group in groups:
        is_whole = not (group.get("cut") or group.get("failed"))
        require(not is_whole or (group["value"], group["count"]) in whole, "the groups are wrong")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3) or not {"TALLYPROOF_URL", "TALLYPROOF_TOKEN"} <= os.environ.keys():
        sys.exit(__doc__)
    try:
        answer, _, _ = ask(*sys.argv[1:])
    except HTTPError as refusal:
        sys.exit(f"refused: {json.load(refusal)['reason']}")
    except OSError as error:
        sys.exit(f"cannot reach the querier: {error}")
    except Rejected as reason:
        sys.exit(f"rejected: {reason}")
    about = "" if answer["exact"] else "about "
    print(f"{answer['status']}: {about}{answer['count']} of {answer['registered']} hosts match")
    about = "" if answer.get("groups_exact") else "about "
    for group in answer.get("groups", []):
        print(f"  {json.dumps(group['value'])}: {about}{group['count']}")
    print(f"{answer['witnesses']} witnesses checked here")
    sys.exit({"verified": 0, "suspect": 3, "incomplete": 4}[answer["status"]])
