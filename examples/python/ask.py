"""Asks a Tallyproof fleet a question, and checks the answer against its evidence.

    pip install -r requirements.txt
    export TALLYPROOF_URL=... TALLYPROOF_TOKEN=... TALLYPROOF_CA_CERT=...
    python3 ask.py 'patch == "7.2"' --fleet-key HEX
"""

import argparse
import json
import os
import ssl
import sys
from contextlib import suppress
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from groups import group_counts
from signatures import Rejected, require
from verify import add_fleet_key, describe, parse, verify


def call(path, body=None):
    url = os.environ["TALLYPROOF_URL"].split(",")[0] + path
    token = os.environ["TALLYPROOF_TOKEN"]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = Request(url, body and json.dumps(body).encode(), headers)
    tls = ssl.create_default_context(cafile=os.environ.get("TALLYPROOF_CA_CERT"))
    with urlopen(request, context=tls, timeout=30) as reply:
        return parse(reply.read())


def ask(expression, group_by=None, fleet_key=None):
    """Returns the answer, with the evidence and the registry that it was checked against."""
    answer = call("/v1/queries", {"where": expression, "group_by": group_by})
    require(answer["saved"], "the answer was not saved, so it has no evidence")
    evidence = call(f"/v1/queries/{answer['id']}/evidence")
    registry = call("/v1/fleet")["registry"]
    shown = verify(evidence, registry, fleet_key)
    asked = (answer["id"], expression, group_by and group_by.strip())
    require((evidence["id"], evidence["where"], evidence.get("group_by")) == asked, "the evidence is for another answer")
    if "likely_interval" not in answer:  # A querier of 0.2.0 saved it.
        shown.pop("likely_interval", None)
    for name, value in shown.items():
        require(answer[name] == value, f"the answer's {name} is {answer[name]}, but the evidence shows {value}")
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
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("where", help="the question, in CEL")
    parser.add_argument("group_by", nargs="?", help="an expression to group the matches by")
    add_fleet_key(parser)
    arguments = parser.parse_args()
    if not {"TALLYPROOF_URL", "TALLYPROOF_TOKEN"} <= os.environ.keys():
        parser.error("set TALLYPROOF_URL and TALLYPROOF_TOKEN")
    try:
        answer, _, registry = ask(arguments.where, arguments.group_by, arguments.fleet_key)
    except HTTPError as refusal:
        sys.exit(f"refused: {json.load(refusal)['reason']}")
    except OSError as error:
        sys.exit(f"cannot reach the querier: {error}")
    except Rejected as reason:
        sys.exit(f"rejected: {reason}")
    print(describe(answer, registry))
    for warning in answer["warnings"]:
        print(f"warning: {warning}", file=sys.stderr)
    for group in answer.get("groups", []) + answer.get("unheard_groups", []):
        count, most = group["count"], group["interval"][1]
        counted = f"{count} to {most}" if most > count else count
        value = "(failed)" if group.get("failed") else json.dumps(group["value"])
        print(f"  {value}: {counted if answer['groups_exact'] else f'about {count}'}")
    if others := answer.get("other_groups"):
        print(f"  and {others['values']} more values")
    sys.exit({"verified": 0, "suspect": 3, "incomplete": 4}[answer["status"]])
