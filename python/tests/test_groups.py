"""A querier that signs other groups than its witnesses show."""

import base64
import copy
import zlib

from live_fleet import LabTest, ask
from tallyproof import Rejected
from tallyproof.verifier.evidence import check_claims


def repack(evidence, change):
    data = change(zlib.decompress(base64.b64decode(evidence["groups"]["hosts"])))
    evidence["groups"]["hosts"] = base64.b64encode(zlib.compress(data)).decode()


def forget_values(evidence, unnamed):
    evidence["groups"].update(values=[], unnamed=unnamed)


def split_a_group(evidence):
    forget_values(evidence, 3)
    repack(evidence, lambda it: bytes(2 if group and at % 2 else group for at, group in enumerate(it)))


class GroupsTest(LabTest):
    def test_the_saved_groups_must_agree_with_the_witnesses(self):
        answer, evidence, registry = ask("true", "role == 'pos' ? 'till' : 'else'")
        self.assertEqual((answer["groups_exact"], answer["unnamed_groups"], len(answer["groups"])), (True, 0, 2))
        for reason, alter in [
            ("that it signed", lambda it: it["groups"].update(values=["s:else", "s:tilt"])),
            ("that it signed", lambda it: repack(it, lambda data: bytes(1 - group for group in data))),
            ("one value", lambda it: it["groups"].update(values=["n:1", "n:1.0"])),
            ("one value", split_a_group),
            ("do not fit", lambda it: repack(it, lambda data: data[1:])),
            ("too large", lambda it: repack(it, lambda _: bytes(20 << 20))),
            ("has no host", lambda it: it["groups"].update(unnamed=1)),
            ("missing", lambda it: it.pop("groups")),
        ]:
            altered = copy.deepcopy(evidence)
            alter(altered)
            self.assertRaisesRegex(Rejected, reason, check_claims, altered, registry)
        forget_values(evidence, 2)
        check_claims(evidence, registry)

    def test_values_that_are_cut_check_out_and_are_counted_apart(self):
        long = "[1,1,1,1,1,1,1,1,1,1,1].map(n, '" + "x" * 100 + "') + [role == 'pos']"
        groups = ask("true", long)[0]["groups"]
        self.assertEqual([group["cut"] for group in groups], [True, True])
