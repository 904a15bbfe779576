"""What scripts/test runs, and in which order. Logs and results go to target/tests."""

from __future__ import annotations

import os
import shlex
import shutil
import sys
from pathlib import Path

from . import report
from .stages import Stage, run_all

OWN_CORES = sorted(os.sched_getaffinity(0))
CORES = len(OWN_CORES)
# A fleet takes about 0.2 cores, a lab 0.6, and a file of the console's tests 1.5. Together they get two
# thirds of the machine, since a starved querier loses its lease. On a small one the kinds take turns.
MIXES = CORES >= 16
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
LOGS = TARGET / "tests"
BUILT = '--cargo-metadata "$LOGS/packages.json" --binaries-metadata "$LOGS/binaries.json"'
BUILD = f"""
scripts/testing/nextest --version
cargo metadata --format-version 1 --locked --filter-platform host-tuple >"$LOGS/packages.json"
cargo test --workspace --locked --no-run
scripts/testing/nextest list --workspace --locked --list-type binaries-only -T json >"$LOGS/binaries.json"
scripts/testing/nextest list {BUILT} -T json >"$LOGS/tests.json"
"""


def plan(checks: list[str]) -> list[Stage]:
    build = Stage("build", BUILD)
    packages = Stage("packages", "scripts/testing/packages")
    console_tools = Stage("console-tools", "scripts/test-console --prepare")
    python_tools = Stage("python-tools", "scripts/test-python --prepare")
    console_lints = Stage("console-lints", "cd crates/tallyproof/tests/console; npm run --silent lint", [console_tools])
    preparing = [build, packages, console_tools, console_lints, python_tools]
    preparing += [Stage(name, command) for name, command in (check.split(":", 1) for check in checks)]
    # The kernel may write the build's gigabytes out minutes later, and tests' syncs would wait behind them.
    sync = Stage("sync", f"sync --file-system {shlex.quote(str(TARGET))}", after=preparing)

    def nextest(name: str, at_once: int, prefix: str = "") -> Stage:
        """Runs a profile of .config/nextest.toml."""
        command = f"{prefix}scripts/testing/nextest run {BUILT} --profile {name} --test-threads {at_once}"
        return Stage(name, command, [build], results=Path("target/nextest", name, "junit.xml"))

    simulated = nextest("simulated", CORES, prefix="chrt --idle 0 ")
    docs = Stage("docs", "cargo test --workspace --locked --doc", [build])
    machine = nextest("machine", CORES)
    machine.after = [sync, docs]

    on_labs = [
        nextest("labs", CORES * 3 // 8 if MIXES else max(1, CORES // 2)),
        Stage(
            "console",
            f'FILES_AT_ONCE={max(1, CORES // 10)} RESULTS="$LOGS/console.xml" scripts/test-console --prepared',
            [build, console_tools],
            results=LOGS / "console.xml",
        ),
        Stage(
            "python",
            'RESULTS="$LOGS/python.xml" scripts/test-python --prepared',
            [build, python_tools],
            results=LOGS / "python.xml",
        ),
    ]
    # A lab's relays run at the lowest priority, so a burst of other work starves them. The fleets are
    # kept off some cores, and labs wait for the simulations, whose many idle threads add up.
    fleets_cores = ",".join(map(str, OWN_CORES[: CORES * 5 // 8] if MIXES else OWN_CORES))
    fleets = nextest("fleets", CORES * 5 // 4 if MIXES else CORES, prefix=f"taskset -c {fleets_cores} ")
    lans = Stage("lans", f"PROGRAMS={shlex.quote(str(TARGET / 'debug'))} scripts/test-lans", [build])
    live = [fleets, lans, *on_labs]
    for index, stage in enumerate(live):
        stage.after = [machine, *([] if MIXES else live[:index]), *([simulated] if stage in on_labs else [])]
    return [*preparing, sync, simulated, docs, machine, *live]


def main() -> int:
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    # A backtrace would push a failure's message out of the summary.
    os.environ.update(LOGS=str(LOGS), RUST_BACKTRACE="0")
    stages = plan([line for line in os.environ.get("CHECKS", "").splitlines() if line.strip()])
    for stage in stages:
        if stage.results:
            stage.results.unlink(missing_ok=True)
    print(f"Building and testing on {CORES} cores. Each stage writes its log to {LOGS}.", flush=True)
    run_all(stages, LOGS)
    allowed_skips = os.environ.get("ALLOWED_SKIPS")
    return 0 if report.summarise(stages, LOGS, Path(allowed_skips) if allowed_skips else None) else 1


if __name__ == "__main__":
    sys.exit(main())
