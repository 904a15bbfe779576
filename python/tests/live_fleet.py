"""For the tests: a small live fleet."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any, ClassVar, TypeVar

from tallyproof import Client, Registry, Unavailable, verify

LAB = Path(os.environ["TALLYPROOF_LAB"]).resolve()
TALLYPROOF = LAB.with_name("tallyproof")

Found = TypeVar("Found")


def until(attempt: Callable[[], Found], is_done: Callable[[Found], object]) -> Found:
    """Waits for a state of the fleet, which a busy machine may take long to reach."""
    deadline = time.monotonic() + 180
    while True:
        try:
            if is_done(found := attempt()):
                return found
            last = str(found)
        except Unavailable as error:
            last = str(error)
        assert time.monotonic() < deadline, f"the wait ended with: {last}"
        time.sleep(0.1)


def ask(where: str, group_by: str | None = None) -> tuple[Any, Any, Registry]:
    """A saved answer, its evidence and the registry, after a check against both that and its extract."""
    with Client(os.environ["TALLYPROOF_URL"].split(",")[0]) as client:
        answer = client.ask(where, group_by=group_by)
        evidence, registry = answer.evidence()[0], Registry.read(client.fleet())
        assert answer.verify().raw == verify(evidence, registry).raw
        return answer.raw, evidence, registry


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False)


def run_python(*words: object) -> subprocess.CompletedProcess[str]:
    return run(sys.executable, "-m", "tallyproof", *words)


class LabTest(unittest.TestCase):
    """Starts a fleet for the class, and points every client at it."""

    dir: ClassVar[Path]
    lab: ClassVar[Any]
    client: ClassVar[Client]

    @classmethod
    def flags(cls) -> list[str]:
        return ["--agents", "2000"]

    @classmethod
    def setUpClass(cls) -> None:
        directory = tempfile.TemporaryDirectory()
        cls.addClassCleanup(directory.cleanup)
        cls.dir = Path(directory.name)
        lab = subprocess.Popen([LAB, "up", "--dir", cls.dir, "--seed", "1", *cls.flags()])
        if logs := os.environ.get("LOGS"):
            # scripts/test names this directory if a test fails.
            kept = Path(logs, "python", cls.__name__)
            cls.addClassCleanup(shutil.copytree, cls.dir / "logs", kept, dirs_exist_ok=True)
        cls.addClassCleanup(lab.wait)
        cls.addClassCleanup(lab.terminate)
        manifest, deadline = cls.dir / "lab.json", time.monotonic() + 180
        while not manifest.exists():
            assert lab.poll() is None and time.monotonic() < deadline, "the lab did not start"
            time.sleep(0.2)
        cls.lab = json.loads(manifest.read_text())
        os.environ["TALLYPROOF_URL"] = ",".join(querier["url"] for querier in cls.lab["queriers"])
        os.environ["TALLYPROOF_TOKEN"] = cls.lab["token"]
        os.environ["TALLYPROOF_CA_CERT"] = cls.lab["ca_cert"]
        os.environ["XDG_CONFIG_HOME"] = directory.name
        cls.client = cls.enterClassContext(Client())

    def fault(self, *words: str, undo: tuple[str, ...] = ("heal",)) -> None:
        command = [str(LAB), "fault", "--dir", str(self.dir)]
        self.addCleanup(subprocess.run, [*command, *undo], check=True)
        subprocess.run([*command, *words], check=True)
