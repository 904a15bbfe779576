"""Runs the example against a small live fleet. `scripts/test-python` runs this."""

import copy
import json
import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from ask import ask
from signatures import Rejected
from verify import verify

LAB = os.environ["TALLYPROOF_LAB"]
FIRST_RELEASE = Path(__file__).parents[2] / "crates/sketch/tests/round-1"


class FirstReleaseTest(unittest.TestCase):
    def test_its_evidence_checks_out_until_it_is_altered(self):
        registry = json.loads((FIRST_RELEASE / "fleet.json").read_text())["registry"]
        for name, result in [
            ("verified", (7, "verified")),
            ("proof", (7, "verified")),
            ("suspect", (3, "suspect")),
        ]:
            evidence = json.loads((FIRST_RELEASE / f"{name}.json").read_text())
            self.assertEqual(verify(evidence, registry), result)
            evidence["count"] += 1
            self.assertRaisesRegex(Rejected, "result is wrong", verify, evidence, registry)


class ExampleTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        directory = tempfile.TemporaryDirectory()
        cls.addClassCleanup(directory.cleanup)
        cls.dir = directory.name
        lab = subprocess.Popen([LAB, "up", "--dir", cls.dir, "--agents", "2000", "--seed", "1"])
        cls.addClassCleanup(lab.wait)
        cls.addClassCleanup(lab.terminate)
        manifest, deadline = Path(cls.dir, "lab.json"), time.monotonic() + 180
        while not manifest.exists():
            assert lab.poll() is None and time.monotonic() < deadline, "the lab did not start"
            time.sleep(0.2)
        cls.lab = json.loads(manifest.read_text())
        os.environ["TALLYPROOF_URL"] = cls.lab["queriers"][0]["url"]
        os.environ["TALLYPROOF_TOKEN"] = cls.lab["token"]
        os.environ["TALLYPROOF_CA_CERT"] = cls.lab["ca_cert"]

    def fault(self, *words):
        command = [LAB, "fault", "--dir", self.dir]
        self.addCleanup(subprocess.run, [*command, "heal"], check=True)
        subprocess.run([*command, *words], check=True)

    def test_the_command_prints_a_count_that_it_checked(self):
        script = Path(__file__).with_name("ask.py")
        output = subprocess.check_output([sys.executable, script, "true"])
        self.assertRegex(output.decode(), r"^verified: about \d+ of 2000 hosts match")

    def test_exact_sampled_and_failing_questions_all_check_out(self):
        self.assertTrue(ask("role == 'server'")[0]["exact"])
        self.assertFalse(ask("role != 'pos'")[0]["exact"])
        failing = ask("no_such_fact ==\t'é \"\\n😀'")[0]
        self.assertEqual((failing["error_share"], failing["status"]), (1, "incomplete"))

    def test_groups_check_out_until_a_value_is_altered(self):
        for group_by in ["patch", "[host, 'é', 1.5]", "host + host + host + host + host", "missing"]:
            _, evidence, registry = ask("role != 'camera'", group_by)
        self.assertTrue(ask("true", "store", census=True)[0]["groups_exact"])
        for reason, alter in [
            ("did not say that", lambda it: it["witnesses"][0].update(value="1")),
            ("did not say that", lambda it: it.update(group_by="patch")),
            ("out of place", lambda it: it.pop("group_by")),
        ]:
            altered = copy.deepcopy(evidence)
            alter(altered)
            self.assertRaisesRegex(Rejected, reason, verify, altered, registry)

    def test_a_census_checks_out_until_its_lists_are_altered(self):
        answer, evidence, registry = ask("role == 'pos' || missing", census=True)
        self.assertTrue(answer["exact"] and answer["count"] > len(answer["hosts"]))
        matched, failed = (evidence["census"][state] for state in ("matched", "failed"))
        totals = {"matched": evidence["coverage"]["failed"], "failed": answer["count"]}
        for reason, lists, coverage in [
            ("do not add up", {"failed": []}, {}),
            ("listed twice", {"switched_off": matched}, {}),
            ("does not agree", {"matched": failed, "failed": matched}, totals),
        ]:
            altered = copy.deepcopy(evidence)
            altered["census"].update(lists)
            altered["coverage"].update(coverage)
            self.assertRaisesRegex(Rejected, reason, verify, altered, registry)

    def test_dark_stores_make_both_verifiers_say_suspect(self):
        self.fault("offline", *(store["name"] for store in self.lab["stores"][::2]))
        self.assertEqual(ask("role == 'kiosk'")[0]["status"], "suspect")

    def test_the_proof_against_a_forger_holds_until_it_is_altered(self):
        self.fault("corrupt", "forge", self.lab["stores"][0]["relays"][0])
        asked = (ask("role == 'scale'") for _ in range(10))
        _, evidence, registry = next(found for found in asked if found[1]["proofs"])
        evidence["proofs"][0]["report"]["relay"] = 0
        self.assertRaisesRegex(Rejected, "no offence", verify, evidence, registry)

    def test_evidence_from_either_side_of_a_rotation_checks_out_under_its_own_key(self):
        _, before, _ = ask("role == 'server'")
        subprocess.run([Path(LAB).with_name("tallyproof"), "keys", "rotate"], check=True)
        _, after, registry = ask("role == 'server'")
        self.assertEqual(verify(before, registry), (before["count"], before["status"]))
        unrotated = {**registry, "rotations": []}
        self.assertRaisesRegex(Rejected, "no querier signed", verify, after, unrotated)
        registry["rotations"][0]["key"] = registry["agents"][0]["key"]
        self.assertRaisesRegex(Rejected, "not endorsed", verify, after, registry)

    def test_each_alteration_is_rejected_for_its_own_reason(self):
        _, evidence, registry = ask("role != 'camera'")
        for reason, alter in [
            ("did not say that", lambda it: it.update(where="true")),
            ("did not say that", lambda it: it["witnesses"][0].update(verdict="error")),
            ("misnamed", lambda it: it["witnesses"][0].update(host="another")),
            ("listed twice", lambda it: it["witnesses"].append(it["witnesses"][0])),
            ("not in the sample", lambda it: it.update(cutoff="00" * 8)),
            ("another ID", lambda it: it.update(id="00" * 16)),
            ("result is wrong", lambda it: it.update(count=it["count"] + 1)),
            ("result is wrong", lambda it: it["coverage"].update(probably_hidden=1000)),
            ("result is wrong", lambda it: it["coverage"]["scope"].update(unheard=100)),
            ("do not add up", lambda it: it["coverage"]["fleet"].update(switched_off=1)),
            ("not a member", lambda it: it.update(unheard=[0, 2**32 - 1])),
            ("later version", lambda it: it.update(version=3)),
            ("no querier signed", lambda it: it.update(asked_at="yesterday")),
        ]:
            altered = copy.deepcopy(evidence)
            alter(altered)
            self.assertRaisesRegex(Rejected, reason, verify, altered, registry)
