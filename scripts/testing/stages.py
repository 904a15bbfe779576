"""Runs shell commands side by side, each when those that it needs have ended, and measures them."""

from __future__ import annotations

import os
import subprocess
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(eq=False)
class Stage:
    name: str
    command: str
    # It runs only if these passed.
    needs: Sequence[Stage] = ()
    # It waits for these, whether or not they pass.
    after: Sequence[Stage] = ()
    # Where it leaves its tests' results, as JUnit XML.
    results: Path | None = None

    outcome: str = "not run"
    began_s: float = 0
    took_s: float = 0
    cpu_s: float = 0
    highest_load: float = 0
    ended: threading.Event = field(default_factory=threading.Event)

    def log(self, logs: Path) -> Path:
        return logs / f"{self.name}.log"

    def run(self, logs: Path, start: float) -> None:
        try:
            for other in [*self.needs, *self.after]:
                other.ended.wait()
            if all(other.outcome == "passed" for other in self.needs):
                self.began_s = time.monotonic() - start
                self.execute(logs)
                self.took_s = time.monotonic() - start - self.began_s
                print(f"{minutes(self.began_s + self.took_s)} {self.name}: {self.outcome}", flush=True)
        finally:
            self.ended.set()

    def execute(self, logs: Path) -> None:
        self.outcome = "running"
        with self.log(logs).open("w") as log:
            shell = subprocess.Popen(["sh", "-ec", self.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        _, shell.returncode, usage = os.wait4(shell.pid, 0)
        self.cpu_s = usage.ru_utime + usage.ru_stime
        self.outcome = "FAILED" if shell.returncode else "passed"


def run_all(stages: Sequence[Stage], logs: Path) -> None:
    start = time.monotonic()
    for stage in stages:
        threading.Thread(target=stage.run, args=(logs, start), daemon=True).start()
    for awaited in stages:
        while not awaited.ended.wait(5):
            for stage in stages:
                if stage.outcome == "running":
                    stage.highest_load = max(stage.highest_load, os.getloadavg()[0])


def minutes(seconds: float) -> str:
    return f"{int(seconds) // 60:3}:{int(seconds) % 60:02}"
