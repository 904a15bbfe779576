"""Checks the evidence of a small live fleet. `ask` compares every answer with its evidence."""

import copy
import json
import subprocess

from live_fleet import TALLYPROOF, LabTest, ask, run_python
from tallyproof import Rejected, verify
from tallyproof.verifier.evidence import check_claims
from tallyproof.verifier.registry import Whole


class EvidenceTest(LabTest):
    def test_the_command_prints_a_count_that_it_checked_under_the_given_fleet_key(self):
        key = self.client.fleet()["registry"]["fleet_key"]
        done, refused = (run_python("ask", "true", "--fleet-key", it) for it in (key, "00" * 32))
        self.assertEqual(done.returncode, 0, done.stderr)
        floor = r"At least [\d,]+ hosts match.*\nNot in the count: .*\nInterval: [\d,]+ to 2,000"
        self.assertRegex(done.stdout, rf"^VERIFIED  (2,000 hosts match\n|{floor})")
        self.assertRegex(done.stdout, rf"\nValid evidence for \w+\nFleet key: {key}\n$")
        self.assertEqual((refused.returncode, refused.stderr), (1, "rejected: the registry is of another fleet\n"))

    def test_exact_sampled_and_failing_questions_all_check_out(self):
        self.assertTrue(ask("role == 'server'")[0]["exact"])
        self.assertFalse(ask("role != 'pos'")[0]["exact"])
        failing = ask("no_such_fact ==\t'é \"\\n😀'")[0]
        self.assertEqual((failing["error_share"], failing["status"]), (1, "incomplete"))
        self.assertEqual((failing["complement"], failing["complement_estimate"]), (0, 0))

    def test_a_question_about_a_host_that_is_switched_off_is_incomplete_for_both_verifiers(self):
        registry = self.client.fleet()["registry"]
        agent = registry["agents"][-1]
        host = {"host": agent["host"], "store": registry["stores"][agent["store"]]["name"], "region": agent["region"]}
        (self.dir / "off.jsonl").write_text(json.dumps({**host, "facts": {}}))
        self.fault("switch-off", self.dir / "off.jsonl")
        answers = (ask(f"host == '{agent['host']}'")[0] for _ in range(100))
        self.assertEqual(next(it for it in answers if it["switched_off"])["status"], "incomplete")

    def test_groups_check_out_until_a_value_is_altered(self):
        for group_by in ["patch", "[host, 'é', 1.5]", "host + host + host + host + host", "missing"]:
            _, evidence, registry = ask("role != 'camera'", group_by)
        self.assertTrue(ask("true", "store")[0]["groups_exact"])
        for reason, alter in [
            ("did not say that", lambda it: it["witnesses"][0].update(fingerprint="01" * 8)),
            ("did not say that", lambda it: it.update(group_by="patch")),
            ("out of place", lambda it: it.pop("group_by")),
        ]:
            altered = copy.deepcopy(evidence)
            alter(altered)
            self.assertRaisesRegex(Rejected, reason, check_claims, altered, registry)
            self.assertRaisesRegex(Rejected, "no querier signed", verify, altered, registry)

    def test_values_that_are_cut_check_out_and_are_counted_apart(self):
        long = "[1,1,1,1,1,1,1,1,1,1,1].map(n, '" + "x" * 100 + "') + [role == 'pos']"
        groups = ask("true", long)[0]["groups"]
        self.assertEqual([group["cut"] for group in groups], [True, True])

    def test_dark_stores_make_both_verifiers_say_suspect(self):
        self.fault("offline", *(store["name"] for store in self.lab["stores"][::2]))
        self.assertEqual(ask("role == 'kiosk'")[0]["status"], "suspect")

    def test_the_proof_against_a_forger_holds_until_it_is_altered(self):
        self.fault("corrupt", "forge", self.lab["stores"][0]["relays"][0])
        asked = (ask("role == 'scale'") for _ in range(10))
        _, evidence, registry = next(found for found in asked if found[1]["proofs"])
        evidence["proofs"][0]["report"]["relay"] = 0
        self.assertRaisesRegex(Rejected, "no offence", check_claims, evidence, registry)
        self.assertRaisesRegex(Rejected, "no querier signed", verify, evidence, registry)

    def test_evidence_from_either_side_of_a_rotation_checks_out_under_its_own_key(self):
        _, before, _ = ask("role == 'server'")
        subprocess.run([TALLYPROOF, "keys", "rotate"], check=True)
        _, after, registry = ask("role == 'server'")
        first, later = registry.fleet_keys(registry.version)
        for evidence in (before, after):
            checked = verify(evidence, registry, first)
            self.assertEqual((checked.raw["count"], checked.is_signer_retired), (evidence["count"], evidence is before))
        self.assertEqual(verify(after, registry, later).fleet_key, later)
        self.assertRaisesRegex(Rejected, "retired key", verify, before, registry, later)
        unrotated = Whole({**registry.fields, "rotations": []})
        self.assertRaisesRegex(Rejected, "no querier signed", verify, after, unrotated)
        registry.fields["rotations"][0]["key"] = registry.key(0)
        self.assertRaisesRegex(Rejected, "not endorsed", verify, after, registry)
