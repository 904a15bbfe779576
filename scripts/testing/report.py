"""Reads what the stages left, and says what failed, what was skipped and where the time went."""

from __future__ import annotations

import json
import re
import shutil
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from .stages import Stage, minutes

# How a test or a script says that it could not do all of its work on this machine.
SKIP = re.compile(r"\bskipped: .*", re.IGNORECASE)
# How a test that has failed says where it has left its fleet.
FLEET = re.compile(r"the fleet's logs are in (\S+)")
LINES_SHOWN = 40
LINES_OF_A_LOG = 10
CHARACTERS_OF_A_LOG = 300
CHARACTERS_SHOWN = 1000


@dataclass
class Test:
    name: str
    took_s: float
    failed: bool
    output: str


def tests_of(stage: Stage) -> Iterator[Test]:
    if not (stage.results and stage.results.exists() and stage.results.stat().st_size):
        return
    # Node.js passes on a terminal's escape codes, and `]]>`, which XML forbids.
    results = re.sub(r"[\x00-\x08\x0b-\x1f]", "", stage.results.read_text(errors="replace"))
    for case in ElementTree.fromstring(results.replace("]]>", "]]&gt;")).iter("testcase"):
        # Node.js gives every test the same class.
        suite = stage.name if case.get("classname") == "test" else case.get("classname")
        output = "\n".join(filter(None, (part.text for part in case if part.tag != "failure")))
        failures = [part for part in case if part.tag in ("failure", "error")]
        output = output or "\n".join(part.text or "" for part in failures)
        output += "".join(f"\nskipped: {part.get('message')}" for part in case.iter("skipped"))
        # One that is marked `todo` fails too, and counts as skipped.
        failed = bool(failures) and case.find("skipped") is None
        yield Test(f"{suite} {case.get('name')}", float(case.get("time", 0)), failed, output)


def listed_tests(logs: Path) -> dict[str, bool]:
    """Each Rust test that was built, and whether it is marked `ignore`."""
    suites = json.loads((logs / "tests.json").read_text())["rust-suites"]
    return {
        f"{binary} {name}": case["ignored"]
        for binary, suite in suites.items()
        for name, case in suite["testcases"].items()
    }


def show(title: str, output: str) -> None:
    """Prints from the first panic on, or else the end."""
    print(f"\n===== {title}")
    lines = [line for line in output.splitlines() if line]
    first = next((at for at, line in enumerate(lines) if " panicked at " in line), -LINES_SHOWN)
    for line in lines[first:][:LINES_SHOWN]:
        print(line[:CHARACTERS_SHOWN])


def keep_logs(test: Test, kept: Path) -> None:
    """Saves all that a failed test and its fleets wrote. It prints how each log ends, since the report may be
    all that is left of a run on another machine."""
    kept /= re.sub(r"\W+", "-", test.name)[:200]
    kept.mkdir(parents=True, exist_ok=True)
    (kept / "output.log").write_text(test.output)
    ends = {"before the panic": test.output.rpartition(" panicked at ")[0].splitlines()[:-1]}
    for fleet in map(Path, FLEET.findall(test.output)):
        for log in sorted([*fleet.glob("*.log"), *fleet.glob("logs/*.log")]):
            copy = shutil.copyfile(log, kept / f"{fleet.name.lstrip('.')}-{log.name}")
            ends[copy.name] = copy.read_text(errors="replace").splitlines()
    for name, lines in ends.items():
        for line in filter(None, lines[-LINES_OF_A_LOG:]):
            print(f"{name}: {line[:CHARACTERS_OF_A_LOG]}")
    print(f"All of this is kept in {kept}")


def show_times(stages: Sequence[Stage], tests: Sequence[Test]) -> None:
    print(f"\n{'Stage':16}{'began':>6} {'took':>6} {'CPU':>6} {'load':>5}")
    for it in stages:
        times = " ".join(map(minutes, (it.began_s, it.took_s, it.cpu_s)))
        print(f"{it.name:16}{times} {it.highest_load:5.0f}  {it.outcome}")
    print("\nThe slowest tests:")
    for test in sorted(tests, key=lambda it: -it.took_s)[:20]:
        print(minutes(test.took_s), test.name)


def unlisted(skips: Sequence[str], allowed_skips: Path) -> list[str]:
    patterns = [line for line in allowed_skips.read_text().splitlines() if line and not line.startswith("#")]
    return [skip for skip in skips if not any(fnmatchcase(skip, pattern) for pattern in patterns)]


def summarise(stages: Sequence[Stage], logs: Path, allowed_skips: Path | None) -> bool:
    """Returns whether all is well. Without `allowed_skips`, any skip is allowed."""
    tests: list[Test] = []
    faults, skips = [], []
    for stage in stages:
        own = list(tests_of(stage))
        tests += own
        log = stage.log(logs).read_text(errors="replace") if stage.outcome != "not run" else ""
        failed = [test for test in own if test.failed]
        for test in failed:
            show(test.name, test.output)
            keep_logs(test, logs / "failed")
            faults.append(f"FAILED {test.name}")
        if failed and (logs / stage.name).is_dir():
            print(f"The logs of the labs of this stage are in {logs / stage.name}")
        if stage.outcome != "passed" and not failed:
            show(stage.name, log)
            faults.append(f"{stage.outcome} {stage.name}, the stage")
        outputs = [(test.name, test.output) for test in own] or [(stage.name, log)]
        skips += [f"{name}: {skip}" for name, output in outputs for skip in sorted(set(SKIP.findall(output)))]

    runs = Counter(test.name for test in tests)
    (logs / "ran").write_text("".join(f"{name}\n" for name in sorted(runs)))
    if tests:
        for name, is_ignored in listed_tests(logs).items():
            if is_ignored:
                skips.append(f"{name}: ignored")
            elif runs[name] != 1:
                faults.append(f"RAN {runs[name]} TIMES {name}")
    if allowed_skips:
        faults += [f"NOT IN {allowed_skips} {skip}" for skip in unlisted(skips, allowed_skips)]

    show_times(stages, tests)
    print("\nSkipped:", *skips or ["nothing"], sep="\n  ")
    took = minutes(max(stage.began_s + stage.took_s for stage in stages)).strip()
    print(f"\n{len(tests)} tests ran in {took}. {logs / 'ran'} has their names.")
    print(*faults or ["Everything passed."], sep="\n")
    return not faults
