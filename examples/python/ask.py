"""Asks a Tallyproof fleet a question, and checks the answer against its evidence.

    pip install -r requirements.txt
    export TALLYPROOF_URL=... TALLYPROOF_TOKEN=... TALLYPROOF_CA_CERT=...
    python3 ask.py 'patch == "7.2"'
"""

import json
import os
import ssl
import sys
from urllib.error import HTTPError
from urllib.request import Request, urlopen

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


def ask(expression):
    """Returns the answer, with the evidence and the registry that bear it out."""
    answer = call("/v1/queries", {"where": expression})
    require(answer["saved"], "the answer was not saved, so it has no evidence")
    evidence = call(f"/v1/queries/{answer['id']}/evidence")
    registry = call("/v1/fleet")["registry"]
    count, status = verify(evidence, registry)
    shown = (evidence["id"], evidence["where"], count, status)
    claimed = (answer["id"], expression, answer["count"], answer["status"])
    require(shown == claimed, "the evidence is for another answer")
    return answer, evidence, registry


if __name__ == "__main__":
    if len(sys.argv) != 2 or not {"TALLYPROOF_URL", "TALLYPROOF_TOKEN"} <= os.environ.keys():
        sys.exit(__doc__)
    try:
        answer, _, _ = ask(sys.argv[1])
    except HTTPError as refusal:
        sys.exit(f"refused: {json.load(refusal)['reason']}")
    except OSError as error:
        sys.exit(f"cannot reach the querier: {error}")
    except Rejected as reason:
        sys.exit(f"rejected: {reason}")
    about = "" if answer["exact"] else "about "
    print(f"{answer['status']}: {about}{answer['count']} of {answer['registered']} hosts match")
    print(f"{answer['witnesses']} witnesses checked here")
    sys.exit({"verified": 0, "suspect": 3, "incomplete": 4}[answer["status"]])
