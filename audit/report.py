"""Checks histories side by side, and prints a table for each seed. The parts of a seed are added up."""

# The checker has no type hints.
# mypy: allow-untyped-calls

import multiprocessing
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from . import check, history
from .answers import CORES

AUDITS: list[check.Audit] = []  # The one that a worker inherits.


@dataclass
class Row:
    trials: int = 0
    failures: list[str] = field(default_factory=list)
    remarks: list[str] = field(default_factory=list)


@dataclass
class Checked:
    seed: str
    lines: list[str]
    is_whole: bool
    rows: dict[str, Row]


def check_row(number: str) -> Row:
    (audit,) = AUDITS
    ((_, _, _, trials, failures),) = check.results(audit, [number])
    world = audit.world

    def circumstances(t: float) -> str:
        busy = max((it["busy"] for it in world.events["cores"] if t - 1 < it["t1"] and it["t"] < t + 2), default=0)
        starved = ", and the recorder stalled" * world.was_starved(t - 1, t + 5)
        return f"{world.run['seed']} at {t - world.began:.1f} s, {world.scenes_at(t)}, cores {busy:.0%} busy{starved}"

    return Row(trials, [f"{circumstances(t)}: {what}" for t, what in failures], audit.remarks[number])


def describe(audit: check.Audit) -> list[str]:
    world = audit.world
    busy = [it["busy"] for it in world.events["cores"]] or [0]
    size = (
        f"Seed {world.run['seed']}: {(world.ended - world.began) / 60:.1f} minutes, "
        f"{len(world.registry['agents'])} agents, {len(world.events['scene'])} scenes, "
        f"{len(audit.asks):,} questions, {len(audit.calls):,} requests. The recorder stalled "
        f"{len(world.events['stall'])} times. The cores were {sum(busy) / len(busy):.0%} busy, and full for "
        f"{sum(it > 0.95 for it in busy)} s."
    )
    lines = [size]
    for end in world.notes("end"):
        losses = (
            f"{it['lost'] / max(it['sent'], 1):.1%} of {it['sent']:,} on the {name}"
            for name, it in end["datagrams"].items()
        )
        lines.append("Datagrams lost: " + ", ".join(losses))
        if unplayed := set(end["scenes"]) - {scene["name"] for scene in world.events["scene"]}:
            lines.append("There was no time for these scenes: " + ", ".join(sorted(unplayed)))
    return lines + [f"The recorder failed: {note['trace']}" for note in world.notes("recorder_failed")]


def check_history(path: Path) -> Checked:
    AUDITS[:] = [audit := check.Audit(*history.load(path))]
    # Many rows need these, so they are worked out before the workers are forked.
    _ = audit.due, audit.reads, [(it.truth, it.evidence and it.scope) for it in audit.answers]
    numbers = [number for number, *_ in check.PROMISES]
    with multiprocessing.get_context("fork").Pool(CORES) as pool:
        rows = dict(zip(numbers, pool.map(check_row, numbers, chunksize=1), strict=True))
    is_whole = bool(audit.world.notes("end")) and not audit.world.notes("recorder_failed")
    return Checked(str(audit.world.run["seed"]).partition("-")[0], describe(audit), is_whole, rows)


def print_table(parts: list[Checked], examples: int) -> bool:
    """Returns whether every promise was kept."""
    print(*(line for part in parts for line in part.lines), sep="\n")
    outcomes = defaultdict(list)
    for number, title, may_fail, _ in check.PROMISES:
        rows = [part.rows[number] for part in parts]
        trials, failures = sum(row.trials for row in rows), [it for row in rows for it in row.failures]
        outcome = "BROKEN" if len(failures) > may_fail * trials else "kept" if trials else "untested"
        outcomes[outcome].append(number)
        remarks = "; ".join(it for row in rows for it in row.remarks)
        score = f"{trials - len(failures):,}/{trials:,}"
        print(f"{number:4} {outcome:8} {score:>15}  {title}{remarks and f' ({remarks})'}")
        for failure in failures[:examples] if outcome == "BROKEN" else ():
            print(f"{'':8}{failure}")
    kept, untested, broken = (outcomes[it] for it in ("kept", "untested", "BROKEN"))
    print(f"{len(kept)} kept, {len(untested)} untested, {len(broken)} broken{': ' * bool(broken)}{' '.join(broken)}\n")
    return not broken


def report(histories: list[Path], examples: int) -> int:
    """Returns the exit code."""
    with ProcessPoolExecutor(len(histories), multiprocessing.get_context("fork")) as pool:
        checked = list(pool.map(check_history, histories))
    seeds = dict.fromkeys(it.seed for it in checked)
    kept = [print_table([it for it in checked if it.seed == seed], examples) for seed in seeds]
    return 1 if not all(kept) else 0 if all(it.is_whole for it in checked) else 2
