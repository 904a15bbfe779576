"""Evidence of questions that read lists."""

import copy
import subprocess

from live_fleet import TALLYPROOF, LabTest, ask
from tallyproof import Rejected
from tallyproof.verifier.evidence import check_claims

QUESTION = "role in lists.roles"


class ListTest(LabTest):
    def test_answers_check_out_before_and_after_a_list_arrives_and_only_with_its_version(self):
        entries = "\n".join(["server", *(f"{n * 2654435761 % 2**32:x}" for n in range(60_000))])
        command = [TALLYPROOF, "list", "publish", "roles", "--kind", "text", "--from", "-"]
        subprocess.run(command, input=entries, text=True, check=True)
        answer, early, registry = ask(QUESTION)
        self.assertEqual(answer["status"], "incomplete")
        self.assertIn("lacking", [witness["verdict"] for witness in early["witnesses"]])
        asked = (ask(QUESTION, f"hits({QUESTION})") for _ in range(200))
        answer, late, _ = next(it for it in asked if it[0]["status"] == "verified")
        self.assertEqual([group["value"] for group in answer["groups"]], [["server"]])
        for evidence, reason, alter in [
            (early, "did not say that", lambda it: it["lists"][0].update(version=2)),
            (late, "did not say that", lambda it: it["lists"][0].update(digest="00" * 16)),
            (late, "did not say that", lambda it: it.pop("lists")),
            (late, "did not say that", lambda it: it.update(since_s=60)),
            (early, "wrong size", lambda it: it["hosts"].pop("lacking")),
        ]:
            altered = copy.deepcopy(evidence)
            alter(altered)
            self.assertRaisesRegex(Rejected, reason, check_claims, altered, registry)
