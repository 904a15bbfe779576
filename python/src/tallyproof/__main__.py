"""Asks a Tallyproof fleet, or checks saved evidence, with none of Tallyproof's own programs."""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

from . import Client, Refused, Rejected, TallyproofError, verify, verify_rows
from .results import harmless
from .verifier.encoding import parse_all

REFUSED, ONLY_A_FLOOR = 5, 7


def ask(options: argparse.Namespace) -> int:
    """Ask a question, and check the answer against its evidence. It exits as `tallyproof ask` does."""
    answer = Client(config=options.config).ask(options.where, group_by=options.group_by)
    checked = answer.verify(options.fleet_key) if answer.saved else None
    print(answer)
    groups = answer.raw.get("groups", []) + answer.raw.get("unheard_groups", [])
    for group, figure in zip(groups, answer.raw["explanation"].get("group_figures", [])):
        value = next((f"({it})" for it in ("failed", "unnamed") if group.get(it)), json.dumps(group["value"]))
        print(f"  {value}{'...' if group.get('cut') else ''}: {figure}")
    if others := answer.raw.get("other_groups"):
        print(f"  and {others['values']} more values")
    if checked is not None:
        print(f"Valid evidence for {answer.id}\nFleet key: {checked.fleet_key}")
    return 0 if answer.exit_code == ONLY_A_FLOOR and not options.certain else answer.exit_code


def check(options: argparse.Namespace) -> int:
    """Check an answer's evidence or a hunt's rows, offline. It exits with 0 if they are valid, and 1 if not."""
    documents, fleet = read_json(options.evidence), read_one(options.fleet)
    if len(documents) == 1 and not (isinstance(documents[0], dict) and "host" in documents[0]):
        late = options.late and read_one(options.late)
        print(verify(documents[0], fleet, options.fleet_key, late=late))
        if late:
            print(f"late hosts, by a valid record: {late['heard']}, of which {len(late['matched'])} match")
    elif options.late:
        raise Rejected("a hunt has no late record")
    else:
        print(verify_rows(documents, fleet, options.fleet_key))
    return 0


def read_json(path: Path) -> list[Any]:
    try:
        return parse_all(path.read_bytes())
    except (OSError, RecursionError, ValueError) as error:
        raise Rejected(f"cannot read {path}: {error}") from error


def read_one(path: Path) -> Any:
    documents = read_json(path)
    if len(documents) != 1 or not isinstance(documents[0], dict):
        raise Rejected(f"cannot read {path}: it should hold one JSON object")
    return documents[0]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tallyproof", description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    asking = commands.add_parser("ask", help=ask.__doc__, description=ask.__doc__)
    asking.add_argument("where", help="the question, in CEL")
    asking.add_argument("group_by", nargs="?", help="an expression to group the matches by")
    asking.add_argument("--certain", action="store_true", help="exit with 7 if more hosts may match than were counted")
    asking.add_argument("--config", metavar="FILE", help="a client.toml, in place of the TALLYPROOF_ variables")
    checking = commands.add_parser("verify", help=check.__doc__, description=check.__doc__)
    checking.add_argument("evidence", type=Path, help="the file from `tallyproof answer evidence` or `hunt export`")
    checking.add_argument("--fleet", type=Path, required=True, metavar="FILE", help="the registry, or its extract")
    checking.add_argument("--late", type=Path, metavar="FILE", help="also check the answer's late record")
    for command, run in [(asking, ask), (checking, check)]:
        command.add_argument("--fleet-key", metavar="HEX", help="reject evidence unless the fleet has used this key")
        command.set_defaults(run=run)
    options = parser.parse_args()
    try:
        return int(options.run(options))
    except TallyproofError as error:
        word = "refused" if isinstance(error, Refused) else "rejected" if isinstance(error, Rejected) else "error"
        print(f"{word}: {harmless(str(error))}", file=sys.stderr)
        return REFUSED if isinstance(error, Refused) else 1


if __name__ == "__main__":
    sys.exit(main())
