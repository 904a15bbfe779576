"""A querier that lies can sign what it likes. This verifier and `tallyproof verify` must judge it alike."""

import base64
import copy
import json
import subprocess
import zlib

from nacl.signing import SigningKey

from live_fleet import TALLYPROOF, LabTest, ask
from tallyproof import Rejected, verify
from tallyproof.verifier.encoding import LARGEST_BITMAP
from tallyproof.verifier.signatures import signed_text
from tallyproof.verifier.version_3 import agents
from tallyproof.verifier.witnesses import members_of, ranks_of


def encode(numbers):
    bitmap = sum(1 << number for number in numbers)
    return zlib.compress(bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little")).hex()


def ask_until_all_are_heard(where):
    """The forgeries count hosts from evidence that lacks none, which a busy machine may not give at once."""
    for _ in range(10):
        answer, evidence, registry = ask(where)
        if not (answer["unheard_count"] or evidence["withheld"] or evidence["coverage"]["probably_hidden"]):
            return evidence, registry
    raise AssertionError("hosts go unheard on links that lose nothing")


class Forgery:
    """A copy of some evidence, whose totals follow the changes to its lists."""

    def __init__(self, evidence, registry):
        self.evidence, self.members = copy.deepcopy(evidence), members_of(evidence, registry)
        self.coverage, self.ranks = self.evidence["coverage"], ranks_of(self.members, evidence["rank_key"])
        self.matches = self.by_rank(agents(evidence["hosts"]["matched"], self.members))
        listed = set().union(*(agents(encoded, self.members) for encoded in evidence["hosts"].values()))
        self.others = self.by_rank(self.members.keys() - listed)

    def by_rank(self, numbers):
        return sorted(numbers, key=self.rank)

    def rank(self, agent):
        return self.ranks[agent]

    def above(self, cutoff, numbers):
        return next(agent for agent in numbers if self.rank(agent) > int(self.evidence[cutoff], 16))

    def witness(self, numbers):
        signers = {witness["agent"] for witness in self.evidence["witnesses"]}
        return next(agent for agent in numbers if agent in signers)

    def list_matches(self, matches):
        self.evidence["hosts"]["matched"] = encode(matches)
        self.evidence["count"] = self.coverage["matched"] = len(matches)

    def leave_out(self, *gone):
        evidence = self.evidence
        evidence["witnesses"] = [it for it in evidence["witnesses"] if it["agent"] not in gone]
        evidence["withheld"] = [agent for agent in evidence["withheld"] if agent not in gone]
        evidence["not_awaited"] = encode(agents(evidence["not_awaited"], self.members) - set(gone))

    def call_not_awaited(self, *hosts):
        self.leave_out(*hosts)
        self.evidence["not_awaited"] = encode({*hosts, *agents(self.evidence["not_awaited"], self.members)})

    def lose(self, state, how_many):
        """Puts the non-matches of highest rank in another state."""
        lost, self.others = self.others[-how_many:], self.others[:-how_many]
        hosts, coverage = self.evidence["hosts"], self.coverage
        hosts[state] = encode(agents(hosts.get(state, encode([])), self.members) | set(lost))
        if state == "failed":
            coverage["failed"] += how_many
            coverage["failed_in_scope"] += how_many
            return
        for group in (coverage["fleet"], coverage["scope"]):
            group["heard"] -= how_many
            if state in group:
                group[state] += how_many
        if state not in coverage["fleet"]:
            coverage[state] = coverage.get(state, 0) + how_many


class ForgeryTest(LabTest):
    @classmethod
    def flags(cls):
        return [*super().flags(), "--loss", "0"]

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.few, cls.registry = ask_until_all_are_heard("role == 'kiosk'")
        cls.many, _ = ask_until_all_are_heard("role == 'pos'")
        assert cls.few["count"] < 512 < cls.many["count"]
        cls.key = SigningKey(bytes.fromhex((cls.dir / "fleet/q1/fleet.key").read_text()))
        (cls.dir / "fleet.json").write_text(json.dumps(cls.client.fleet()))

    def forge(self, evidence):
        return Forgery(evidence, self.registry)

    def sign_and_run_tallyproof(self, evidence):
        evidence["signature"] = self.key.sign(signed_text(evidence, "evidence")).signature.hex()
        (self.dir / "forged.json").write_text(json.dumps(evidence))
        command = [TALLYPROOF, "verify", "forged.json", "--fleet", "fleet.json", "--json"]
        return subprocess.run(command, cwd=self.dir, capture_output=True, text=True, check=False)

    def assert_rejected(self, forgery, reason):
        theirs = self.sign_and_run_tallyproof(forgery.evidence)
        self.assertRaisesRegex(Rejected, reason, verify, forgery.evidence, self.registry)
        self.assertEqual(theirs.returncode, 1, f"tallyproof missed it: {reason}")

    def assert_accepted(self, forgery):
        theirs = self.sign_and_run_tallyproof(forgery.evidence)
        ours = verify(forgery.evidence, self.registry).raw
        self.assertEqual(theirs.returncode, 0, theirs.stdout + theirs.stderr)
        self.assertEqual(ours, {name: json.loads(theirs.stdout)[name] for name in ours})

    def test_evidence_that_is_only_compressed_and_signed_again_is_accepted(self):
        for forgery in map(self.forge, (self.few, self.many)):
            forgery.list_matches(forgery.matches)
            forgery.leave_out()
            self.assert_accepted(forgery)

    def test_a_match_added_under_the_cutoff_is_rejected(self):
        for evidence in (self.few, self.many):
            forgery = self.forge(evidence)
            forgery.list_matches([*forgery.matches, forgery.above("complement_cutoff", forgery.others)])
            self.assert_rejected(forgery, "sampled host is left out")
            forgery.list_matches([*forgery.matches, forgery.witness(forgery.others)])
            self.assert_rejected(forgery, "disagree with a witness")

    def test_dormant_hosts_and_those_that_the_registry_lacks_widen_the_interval(self):
        forgery = self.forge(self.few)
        forgery.lose("dormant", 300)
        forgery.coverage.update(dormant_in_scope=200, unregistered=7)
        self.assert_accepted(forgery)
        least, most = verify(forgery.evidence, self.registry).raw["interval"]
        self.assertEqual(most - least, 207)
        forgery.coverage["registry_incomplete"] = True
        self.assert_only_incomplete(forgery)
        forgery.coverage["open_ended"] = True
        self.assert_accepted(forgery)
        self.assertEqual(verify(forgery.evidence, self.registry).raw["interval"], [least, 2**32 - 1])

    def test_an_unknown_extension_is_skipped_and_still_signed(self):
        forgery = self.forge(self.few)
        forgery.evidence["extensions"] = {"1": "a_later_obstacle", "77": {"é": [-1, None, {"count": 0}]}}
        self.assert_accepted(forgery)
        forgery.evidence["extensions"].pop("77")
        self.assertRaisesRegex(Rejected, "no querier signed", verify, forgery.evidence, self.registry)

    def test_an_answer_that_shares_its_query_has_another_first_byte_in_its_id(self):
        forgery = self.forge(self.few)
        forgery.evidence["id"] = f"{int(self.few['id'][:2], 16) ^ 1:02x}{self.few['id'][2:]}"
        self.assert_accepted(forgery)

    def test_the_saved_groups_must_agree_with_the_witnesses(self):
        def repack(evidence, change):
            data = change(zlib.decompress(base64.b64decode(evidence["groups"]["hosts"])))
            evidence["groups"]["hosts"] = base64.b64encode(zlib.compress(data)).decode()

        def name(evidence, *values, unnamed=0):
            evidence["groups"].update(values=list(values), unnamed=unnamed)

        def swap(evidence):
            repack(evidence, lambda data: bytes(1 - group for group in data))

        def split_a_group(evidence):
            name(evidence, unnamed=3)
            repack(evidence, lambda it: bytes(2 if group and at % 2 else group for at, group in enumerate(it)))

        answer, evidence, _ = ask("true", "role == 'pos' ? 'till' : 'else'")
        self.assertEqual((answer["groups_exact"], answer["unnamed_groups"], len(answer["groups"])), (True, 0, 2))
        for reason, alter in [
            ("that it signed", lambda it: name(it, "s:else", "s:tilt")),
            ("that it signed", swap),
            ("out of order", lambda it: (name(it, "s:till", "s:else"), swap(it))),
            ("one value", lambda it: name(it, "s:else", "s:else")),
            ("one value", split_a_group),
            ("do not fit", lambda it: repack(it, lambda data: data[1:])),
            ("too large", lambda it: repack(it, lambda _: bytes(20 << 20))),
            ("has no host", lambda it: it["groups"].update(unnamed=1)),
            ("missing", lambda it: it.pop("groups")),
        ]:
            with self.subTest(reason):
                alter((forgery := self.forge(evidence)).evidence)
                self.assert_rejected(forgery, reason)
        name((forgery := self.forge(evidence)).evidence, unnamed=2)
        self.assert_accepted(forgery)

    def test_a_group_of_hosts_that_did_not_sign_may_have_any_value_in_its_one_spelling(self):
        _, evidence, _ = ask("true", "0")

        def with_value(value):
            forgery = self.forge(evidence)
            unsigned = forgery.above("cutoff", forgery.matches)
            numbers = bytes(agent == unsigned for agent in sorted(forgery.matches))
            hosts = base64.b64encode(zlib.compress(numbers)).decode()
            forgery.evidence["groups"].update(values=["n:0", value], hosts=hosts)
            return forgery

        cut = "é" * 511 + "ab" * 16
        whole = ["n:1.5", "n:1e+20", "s:", "j:true", 'j:{"a":1,"b":[]}', "g:[", "g:[1,[2]", "f:", "o:"]
        for value in [*whole, *(prefix + cut for prefix in ("S:", "J:", "G:"))]:
            with self.subTest(value[:20]):
                self.assert_accepted(with_value(value))
        respelt = ["n:1.0", "n:true", "j:1", 'j:"a"', 'j:{"b":1,"a":1}', "j:[ ]", "g:[1.0", "g:{", "f:x", "x:"]
        for value in [*respelt, "s:" + "x" * 1025, "S:" + cut[1:], "N:" + cut, "S:" + cut.upper()]:
            with self.subTest(value[:20]):
                self.assert_rejected(with_value(value), "malformed|lower-case")

    def assert_only_incomplete(self, forgery):
        self.assert_rejected(forgery, "result is wrong")
        forgery.evidence["status"] = "incomplete"
        self.assert_accepted(forgery)

    def test_a_match_added_and_called_not_awaited_makes_the_answer_incomplete(self):
        forgery = self.forge(self.few)
        added = forgery.above("complement_cutoff", forgery.others)
        forgery.list_matches([*forgery.matches, added])
        forgery.call_not_awaited(added)
        self.assert_only_incomplete(forgery)

    def test_only_a_twentieth_of_a_full_sample_may_be_called_not_awaited(self):
        forgery = self.forge(self.many)
        signed = [it["agent"] for it in self.many["witnesses"] if it["verdict"] == "match"]
        forgery.call_not_awaited(*signed[512 - 25 :])
        self.assert_accepted(forgery)
        forgery.call_not_awaited(signed[0])
        self.assert_only_incomplete(forgery)

    def test_evidence_with_no_witness_at_all_is_incomplete(self):
        for forgery in map(self.forge, (self.few, self.many)):
            forgery.call_not_awaited(*(it["agent"] for it in forgery.evidence["witnesses"]))
            self.assert_only_incomplete(forgery)

    def test_a_match_dropped_under_the_cutoff_is_rejected(self):
        for evidence in (self.few, self.many):
            forgery = self.forge(evidence)
            dropped = forgery.witness(reversed(forgery.matches))
            forgery.list_matches(set(forgery.matches) - {dropped})
            self.assert_rejected(forgery, "not in the sample")

    def test_a_match_dropped_with_its_witness_under_both_cutoffs_is_rejected(self):
        forgery = self.forge(self.many)
        forgery.list_matches(forgery.matches[1:])
        forgery.leave_out(forgery.matches[0])
        self.assert_rejected(forgery, "sampled host is left out")

    def test_a_match_dropped_with_its_witness_between_the_cutoffs_shows_only_in_a_full_sketch(self):
        few, many = self.forge(self.few), self.forge(self.many)
        for forgery in (few, many):
            dropped = forgery.above("complement_cutoff", forgery.matches)
            forgery.list_matches(set(forgery.matches) - {dropped})
            forgery.leave_out(dropped)
        self.assert_accepted(few)
        many.leave_out(*many.matches[512:])
        many.evidence["cutoff"] = f"{many.rank(many.matches[511]):016x}"
        self.assert_rejected(many, "sketch is not full")

    def test_a_non_match_left_out_under_the_complements_cutoff_is_rejected(self):
        for forgery in map(self.forge, (self.few, self.many)):
            forgery.leave_out(forgery.others[0])
            self.assert_rejected(forgery, "sampled host is left out")

    def test_a_cutoff_lowered_to_need_fewer_witnesses_is_rejected(self):
        for cutoff, side, kept, reason in [
            ("cutoff", "matches", 511, "sketch is not full"),
            ("complement_cutoff", "others", 87, "complement is not full"),
        ]:
            forgery = self.forge(self.many)
            ranked = getattr(forgery, side)
            forgery.evidence[cutoff] = f"{forgery.rank(ranked[kept - 1]):016x}"
            forgery.leave_out(*ranked[kept:])
            self.assert_rejected(forgery, reason)

    def test_each_broken_rule_is_rejected_for_its_own_reason(self):
        stranger, first = len(self.registry.fields["agents"]), self.many["witnesses"][0]["agent"]
        too_large = zlib.compress(bytes(LARGEST_BITMAP + 1)).hex()
        for reason, alter in [
            ("unknown version", lambda it: it.update(version=7)),
            ("unknown field", lambda it: it.update(overruled=True)),
            ("unknown field", lambda it: it["coverage"]["scope"].update(asleep=1)),
            ("malformed", lambda it: it.pop("hosts")),
            ("negative", lambda it: it["coverage"].update(probably_hidden=-1)),
            ("lower-case", lambda it: it.update(cutoff="FF" * 8)),
            ("wrong length", lambda it: it.update(cutoff="ff" * 9)),
            ("too large", lambda it: it.update(silent_matches=too_large)),
            ("cut short", lambda it: it.update(silent_matches=encode([])[:-2])),
            ("another ID", lambda it: it.update(id="00" * 16)),
            ("another registry version", lambda it: it.update(query=it["query"][:-2] + "7f")),
            ("not a member", lambda it: it.update(hidden_matches=encode([stranger]))),
            ("not a member", lambda it: it.update(unheard_examples=[stranger])),
            ("misnamed", lambda it: it["witnesses"][0].update(host="another")),
            ("did not say that", lambda it: it.update(where="true")),
            ("cut off but not unheard", lambda it: it["hosts"].update(cut_off=encode([first]))),
            ("listed twice", lambda it: it["hosts"].update(away=it["hosts"]["matched"])),
            ("wrong size", lambda it: it["coverage"].update(failed=1)),
            ("do not add up", lambda it: it["coverage"]["fleet"].update(heard=stranger + 1)),
            ("scope is larger", lambda it: it["coverage"]["scope"].update(away=1)),
            ("too many failed", lambda it: it["coverage"].update(failed_in_scope=1)),
            ("listed twice", lambda it: it["witnesses"].append(it["witnesses"][0])),
            ("listed twice", lambda it: it.update(not_awaited=encode([first]))),
            ("result is wrong", lambda it: it.update(count=it["count"] + 1)),
            ("result is wrong", lambda it: it.update(status="incomplete")),
        ]:
            with self.subTest(reason):
                forgery = self.forge(self.many)
                alter(forgery.evidence)
                self.assert_rejected(forgery, reason)

    def test_the_status_turns_where_the_page_says(self):
        def withhold(forgery, how_many):
            signers = [it["agent"] for it in forgery.evidence["witnesses"] if it["verdict"] == "match"]
            forgery.leave_out(*signers[:how_many])
            forgery.evidence["withheld"] += signers[:how_many]

        def narrow(forgery, state, how_many, heard):
            forgery.lose(state, how_many)
            forgery.coverage["scope"]["heard"] = heard

        def fail(forgery, how_many, reads_indicators):
            narrow(forgery, "failed", how_many, 1000)
            forgery.evidence["reads_indicators"] = reads_indicators

        def switch_off(forgery, how_many):
            forgery.lose("switched_off", how_many)
            forgery.evidence["tolerance"]["absent_ppm"] = 250_000

        for status, first, alter in [
            ("suspect", 60, lambda it, n: it.lose("unheard", n)),
            ("suspect", 5, lambda it, n: narrow(it, "unheard", n, 30)),
            ("suspect", 201, lambda it, n: it.lose("away", n)),
            ("suspect", 10, lambda it, n: narrow(it, "away", n, 40)),
            ("suspect", 501, switch_off),
            ("suspect", self.few["count"] // 10 + 1, withhold),
            ("suspect", self.few["count"] // 9 + 1, lambda it, n: it.coverage.update(probably_hidden=n)),
            ("incomplete", 750, lambda it, n: fail(it, n, False)),
            ("incomplete", 200, lambda it, n: fail(it, n, True)),
            ("incomplete", 1, lambda it, n: it.evidence.update(complete=n == 0)),
        ]:
            with self.subTest(status=status, first=first):
                before, after = self.forge(self.few), self.forge(self.few)
                alter(before, first - 1)
                self.assert_accepted(before)
                alter(after, first)
                self.assert_rejected(after, "result is wrong")
                after.evidence["status"] = status
                self.assert_accepted(after)

    def test_hosts_that_were_not_asked_count_in_the_complement(self):
        forgery = self.forge(self.few)
        forgery.lose("not_asked", 1000)
        self.assert_accepted(forgery)

    def test_there_is_no_count_if_hosts_were_asked_and_none_was_heard(self):
        for state, count, status in [("unheard", None, "suspect"), ("not_asked", 0, "verified")]:
            forgery = self.forge(self.few)
            forgery.leave_out(*forgery.members)
            forgery.list_matches([])
            forgery.others = list(forgery.members)
            forgery.lose(state, len(forgery.members))
            forgery.evidence.update(count=count, status=status)
            self.assert_accepted(forgery)
