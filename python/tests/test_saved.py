"""Evidence that earlier releases saved must go on verifying."""

import copy
import json
import tarfile
import unittest
from hashlib import sha512
from pathlib import Path
from tempfile import NamedTemporaryFile, TemporaryDirectory

from nacl.bindings import crypto_core_ed25519_add, crypto_scalarmult_ed25519_base_noclamp

from live_fleet import TALLYPROOF, run, run_python
from tallyproof import Registry, Rejected, Uncertain, parse, verify
from tallyproof.verifier.evidence import check_answer, check_claims
from tallyproof.verifier.groups import check_groups, group_counts
from tallyproof.verifier.signatures import signed

SAVED = Path(__file__).parents[2] / "crates/sketch/tests"
RELEASES = Path(__file__).parents[2] / "crates/tallyproof/tests/releases"


def load(name):
    return json.loads((SAVED / f"{name}.json").read_text())


class SavedEvidenceTest(unittest.TestCase):
    def test_earlier_releases_give_the_saved_answers_until_they_are_altered(self):
        for folder, names in [
            ("round-1", "verified proof suspect"),
            ("round-2", "census sampled suspect"),
            ("round-3", "none grouped"),
            ("round-4", "failing off"),
            ("version-6", "old-agent gap"),
        ]:
            registry = Registry.read(load(f"{folder}/fleet"))
            for name in names.split():
                evidence, answer = load(f"{folder}/{name}"), load(f"{folder}/{name}.answer")
                result = verify(evidence, registry).raw
                self.assertEqual(result, {name: answer[name] for name in {"count", "status", *result}})
                if "group_by" in evidence:
                    check_groups(answer["groups"], group_counts(evidence, registry))
                evidence["count"] += 1
                self.assertRaisesRegex(Rejected, "result is wrong", check_claims, evidence, registry)
                self.assertRaisesRegex(Rejected, "no querier signed", verify, evidence, registry)

    def test_only_version_6_lets_an_old_agent_sign_another_value_than_its_groups(self):
        evidence, registry = load("version-6/old-agent"), Registry.read(load("version-6/fleet"))
        self.assertRaisesRegex(Rejected, "value that it signed", check_claims, evidence | {"version": 5}, registry)

    def test_both_verifiers_agree_on_what_each_release_saved(self):
        versions = set()
        for release in RELEASES.glob("*.tar.gz"):
            with tarfile.open(release) as archive, TemporaryDirectory() as directory:
                read = {it.name: archive.extractfile(it).read() for it in archive if it.isfile()}
                files = Path(directory, "evidence.json"), Path(directory, "registry.json")
                files[1].write_bytes(read["registry.json"])
                registry = Registry.read(parse(read["registry.json"]))
                for name in (it for it in read if it.endswith(".evidence")):
                    files[0].write_bytes(read[name])
                    evidence = parse(read[name])
                    theirs = json.loads(run(TALLYPROOF, "verify", files[0], "--fleet", files[1], "--json").stdout)
                    check_answer(theirs, verify(evidence, registry), evidence, registry)
                    versions.add((evidence["version"], "group_by" in evidence))
        self.assertLessEqual({(3, True), (4, True), (4, False)}, versions)

    def test_groups_from_before_version_5_check_out_until_a_value_is_altered(self):
        evidence, registry = load("round-3/grouped"), Registry.read(load("round-3/fleet"))
        for reason, alter in [
            ("did not say that", lambda it: it["witnesses"][0].update(value="1")),
            ("did not say that", lambda it: it.update(group_by="another")),
            ("out of place", lambda it: it.pop("group_by")),
        ]:
            alter(altered := copy.deepcopy(evidence))
            self.assertRaisesRegex(Rejected, reason, check_claims, altered, registry)
            self.assertRaisesRegex(Rejected, "no querier signed", verify, altered, registry)

    def test_the_command_rejects_a_file_that_can_be_read_in_two_ways(self):
        def code(data):
            with NamedTemporaryFile(buffering=0) as file:
                file.write(data)
                return run_python("verify", file.name, "--fleet", SAVED / "round-2/fleet.json").returncode

        text = json.dumps(load("round-2/census"))
        self.assertEqual(code(text.encode()), 0)
        for altered in [
            text.replace("{", '{"count": 0, ', 1).encode(),
            text.replace('"verdict"', '"verdic\\u0074": "error", "verdict"', 1).encode(),
            text.replace(": 0,", ": -0,", 1).encode(),
            text.encode("utf-8-sig"),
            text.encode("utf-16"),
        ]:
            self.assertEqual(code(altered), 1, altered[:40])

    def test_version_3_is_not_worded_as_if_failed_or_absent_hosts_said_no(self):
        def words(name):
            return str(verify(load(name), load(name.split("/")[0] + "/fleet"))).splitlines()[:-1]

        self.assertEqual(
            words("round-4/failing"),
            [
                "verified: at least 5 hosts match, and up to 25 may",
                "58 witnesses alone give an estimate of 5 that match, and 53 that do not, or failed",
                "not in the count: 2 switched off, 18 on which the question failed",
            ],
        )
        self.assertEqual(words("round-3/none")[0], "verified: no match among the hosts that could answer")

    def test_an_answer_that_has_no_likely_interval_still_checks_out(self):
        evidence, answer = load("round-4/failing"), load("round-4/failing.answer")
        registry = Registry.read(load("round-4/fleet"))
        checked = verify(evidence, registry)
        self.assertEqual(answer.pop("likely_interval"), checked.raw["likely_interval"])
        check_answer(answer, checked, evidence, registry)
        for change in [{"count": 0}, {"interval": [5, 5]}, {"where": "true"}, {"since_s": 60}, {"id": "00" * 16}]:
            self.assertRaises(Rejected, check_answer, answer | change, checked, evidence, registry)

    def test_an_old_zero_that_left_hosts_out_is_not_clean(self):
        for folder, name in [("round-3", "none"), ("round-4", "off")]:
            checked = verify(load(f"{folder}/{name}"), load(f"{folder}/fleet"))
            self.assertEqual((checked.status, checked.raw["count"], checked.is_clean), ("verified", 0, False))
            self.assertRaises(Uncertain, bool, checked.count)

    def test_each_alteration_of_version_2_is_rejected_for_its_own_reason(self):
        evidence, registry = load("round-2/census"), Registry.read(load("round-2/fleet"))
        census, coverage = evidence["census"], evidence["coverage"]
        swapped = {
            "census": {**census, "matched": census["failed"], "failed": census["matched"]},
            "coverage": {**coverage, "matched": coverage["failed"], "failed": coverage["matched"]},
        }
        for reason, alter in [
            ("do not add up", lambda it: it["census"].update(failed=[])),
            ("listed twice", lambda it: it["census"].update(switched_off=census["matched"])),
            ("does not agree", lambda it: it.update(swapped)),
            ("listed twice", lambda it: it["witnesses"].append(it["witnesses"][0])),
            ("not in the sample", lambda it: it.update(cutoff="00" * 8)),
            ("result is wrong", lambda it: it["coverage"].update(probably_hidden=1000)),
            ("result is wrong", lambda it: it["coverage"]["scope"].update(unheard=100)),
            ("do not add up", lambda it: it["coverage"]["fleet"].update(switched_off=1)),
            ("not a member", lambda it: it.update(unheard=[0, 2**32 - 1])),
        ]:
            altered = copy.deepcopy(evidence)
            alter(altered)
            self.assertRaisesRegex(Rejected, reason, check_claims, altered, registry)
            self.assertRaisesRegex(Rejected, "no querier signed", verify, altered, registry)
        self.assertRaisesRegex(Rejected, "no querier signed", verify, {**evidence, "asked_at": "yesterday"}, registry)

    def test_the_command_accepts_only_the_fleet_key_that_it_is_given(self):
        def check(fleet):
            files = [SAVED / "round-2/census.json", "--fleet", SAVED / "round-2/fleet.json"]
            key = load(f"{fleet}/fleet")["registry"]["fleet_key"]
            done = run_python("verify", *files, "--fleet-key", key)
            return done.returncode, (done.stdout + done.stderr).splitlines()[0]

        self.assertEqual(check("round-2"), (0, "verified: about 25 of the hosts that were heard match"))
        self.assertEqual(check("round-1"), (1, "rejected: the registry is of another fleet"))

    def test_a_file_that_nobody_signed_is_rejected_before_it_can_cost_anything(self):
        evidence, registry = load("round-2/census"), Registry.read(load("round-2/fleet"))
        evidence["coverage"]["scope"].update(heard=3_600_000, unheard=400_000)
        self.assertRaisesRegex(Rejected, "no querier signed", verify, evidence, registry)
        for _ in range(5000):
            evidence["proofs"] = [evidence["proofs"]]
        self.assertRaisesRegex(Rejected, "malformed", verify, evidence, registry)


class GroupsTest(unittest.TestCase):
    def test_no_spelling_of_a_value_makes_the_groups_look_wrong(self):
        for values, group in [
            (['{"a":1,"b":2}', ' {"b":2, "a":1}'], {"value": {"a": 1, "b": 2}}),
            (["123456789012345678901", "1.2345678901234568e20"], {"value": 1.2345678901234568e20}),
            (['"abc', '"abc\\u00'], {"value": "abc", "cut": True}),
        ]:
            witnesses = [{"verdict": "match", "value": value} for value in values]
            evidence = {"version": 2, "count": 2, "witnesses": witnesses}
            check_groups([{**group, "count": 2}], group_counts(evidence, None))


class SignatureTest(unittest.TestCase):
    def test_a_point_of_small_order_in_a_signature_is_allowed_as_in_zip_215(self):
        secret, nonce, order_two = 7, 11, bytes.fromhex("ec" + "ff" * 30 + "7f")
        key, point = (crypto_scalarmult_ed25519_base_noclamp(n.to_bytes(32, "little")) for n in (secret, nonce))
        point, order = crypto_core_ed25519_add(point, order_two), 2**252 + 27742317777372353535851937790883648493
        scalar = (nonce + secret * int.from_bytes(sha512(point + key + b"text").digest(), "little")) % order

        def holds(text, point, scalar):
            return signed(key.hex(), text, (point + scalar.to_bytes(32, "little")).hex())

        self.assertTrue(holds(b"text", point, scalar))
        self.assertFalse(holds(b"other", point, scalar))
        self.assertFalse(holds(b"text", point, scalar + order))
        self.assertFalse(holds(b"text", (2).to_bytes(32, "little"), scalar), "it is not on the curve")
        # ZIP-215 also allows a coordinate that is not reduced, and a zero with a sign.
        for small in ("ee" + "ff" * 30 + "7f", "01" + "00" * 30 + "80"):
            self.assertTrue(signed(small, b"text", small + "00" * 32))
