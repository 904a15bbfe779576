"""For the tests: a small live fleet."""

import json
import os
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

LAB = Path(os.environ["TALLYPROOF_LAB"]).resolve()
TALLYPROOF = LAB.with_name("tallyproof")


class LabTest(unittest.TestCase):
    """Starts a fleet for the class, and points `ask` at it."""

    FLAGS = []

    @classmethod
    def setUpClass(cls):
        directory = tempfile.TemporaryDirectory()
        cls.addClassCleanup(directory.cleanup)
        cls.dir = Path(directory.name)
        lab = subprocess.Popen([LAB, "up", "--dir", cls.dir, "--agents", "2000", "--seed", "1", *cls.FLAGS])
        cls.addClassCleanup(lab.wait)
        cls.addClassCleanup(lab.terminate)
        manifest, deadline = cls.dir / "lab.json", time.monotonic() + 180
        while not manifest.exists():
            assert lab.poll() is None and time.monotonic() < deadline, "the lab did not start"
            time.sleep(0.2)
        cls.lab = json.loads(manifest.read_text())
        os.environ["TALLYPROOF_URL"] = cls.lab["queriers"][0]["url"]
        os.environ["TALLYPROOF_TOKEN"] = cls.lab["token"]
        os.environ["TALLYPROOF_CA_CERT"] = cls.lab["ca_cert"]
