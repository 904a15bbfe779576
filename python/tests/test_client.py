"""The client against a small fleet whose facts are known. Each test waits for a state, and none for a time."""

import copy
import json
import os
import secrets
import time
from datetime import timedelta
from pathlib import Path
from unittest.mock import patch

import msgspec
from nacl.signing import SigningKey

from live_fleet import TALLYPROOF, LabTest, run, run_python, until
from tallyproof import (
    Client,
    ConfigError,
    Outcome,
    Refused,
    Registry,
    Rejected,
    Unavailable,
    Uncertain,
    verify,
    verify_rows,
)
from tallyproof.transport import Reply, Transport
from tallyproof.verifier.registry import Whole
from tallyproof.verifier.signatures import signed_text
from test_results import assert_cannot_be_read_as_clean, assert_reads_as_clean

# More than a page of groups or rows.
HOSTS = [f"h{n:04}" for n in range(1100)]


def words(text):
    return " ".join(str(text).split())


class ClientTest(LabTest):
    @classmethod
    def flags(cls):
        return ["--inventory", cls.inventory(range(len(HOSTS))), "--loss", "0"]

    @classmethod
    def inventory(cls, numbers, **facts):
        file = cls.dir / f"{secrets.token_hex(4)}.jsonl"
        hosts = ({"host": HOSTS[n], "store": f"s{n % 4}", "region": "west", "facts": {"n": n} | facts} for n in numbers)
        file.write_text("\n".join(map(json.dumps, hosts)))
        return str(file)

    def ask(self, where, status="verified", switched_off=0, **options):
        """An answer that heard every running host, which a busy machine may not give at once."""

        def is_settled(answer):
            gaps = answer.raw["switched_off"], answer.raw["unheard_count"], answer.raw.get("unnamed_groups", 0)
            return answer.saved and answer.status == status and gaps == (switched_off, 0, 0)

        return until(lambda: self.client.ask(where, **options), is_settled)

    def hunt(self, where, select=None):
        name, settle = f"h{secrets.token_hex(4)}", timedelta(seconds=1)
        hunt = self.client.start_hunt(name, where, select=select, settle=settle).wait(timedelta(minutes=3))
        self.assertFalse(hunt.is_open, str(hunt))
        return hunt

    def sign(self, text):
        return SigningKey(bytes.fromhex((self.dir / "fleet/q1/fleet.key").read_text())).sign(text).signature.hex()

    def save(self, name, document):
        (self.dir / name).write_text(json.dumps(document))
        return self.dir / name

    def assert_the_command_line_says(self, result, *command):
        until(lambda: run(TALLYPROOF, *command).stdout, lambda shown: words(result) in words(shown))

    def assert_unknown(self, answer, exit_code):
        self.assertEqual(answer.exit_code, exit_code, str(answer))
        for it in (answer, self.client.answer(answer.id)):
            assert_cannot_be_read_as_clean(it, it.hosts(), it.groups(), it.hosts_with(1))
        assert_cannot_be_read_as_clean(answer.verify())
        self.assert_the_command_line_says(answer, "answer", "show", answer.id)

    def test_a_no_from_every_host_is_clean(self):
        figures = []
        answer = self.ask("n < 0", group_by="n", on_progress=figures.append)
        assert_reads_as_clean(answer, answer.hosts(), answer.groups(), answer.hosts_with(1), answer.late().matched)
        assert_reads_as_clean(answer.verify())
        self.assertEqual((answer.headline, answer.exit_code, answer.doubts), ("No host matches", 0, ()))
        self.assert_the_command_line_says(answer, "answer", "show", answer.id)
        until(lambda: self.client.ask("n < 0", on_progress=figures.append), lambda _: figures)
        self.assertTrue(all(it.matched_so_far == 0 and it.heard <= len(HOSTS) for it in figures))
        hunt = self.hunt("n < 0", "n")
        assert_reads_as_clean(hunt, hunt.hosts(), hunt.values(), hunt.rows(), hunt.hosts_with(1))

    def test_a_zero_is_not_clean_if_hosts_failed_or_none_was_asked(self):
        for where, exit_code, doubt, failed in [
            ("n == 7 && missing", 7, "hosts_failed", ["h0007"]),
            ("missing", 4, "too_many_failed", HOSTS),
            ("store == 'S1 '", 0, "empty_scope", []),
        ]:
            answer = self.ask(where, "incomplete" if exit_code == 4 else "verified", group_by="n")
            self.assert_unknown(answer, exit_code)
            self.assertEqual(answer.hosts("failed"), failed)
            self.assertIn(doubt, answer.doubts)
        hunt = self.hunt("n == 7 && missing", "n")
        assert_cannot_be_read_as_clean(hunt, hunt.hosts(), hunt.values(), hunt.rows(), hunt.hosts_with(1))
        self.assert_the_command_line_says(hunt, "hunt", "show", hunt.name)

    def test_a_host_that_is_switched_off_leaves_a_zero_open_until_it_returns(self):
        self.ask("true")
        self.fault("switch-off", off := self.inventory([5]))
        self.assert_unknown(self.ask("n == 5", switched_off=1, group_by="n"), 7)
        stores = self.ask("n < 8", switched_off=1, group_by="store").groups().known
        self.assertEqual({it.value: str(it.count) for it in stores}, {"s0": "2", "s1": "1+", "s2": "2", "s3": "2"})

        stack = until(lambda: self.client.stack("n", where="n == 5"), lambda it: not it.raw["pending_running"])
        self.assertEqual(
            (stack.exit_code, stack.hosts("pending"), stack.hosts("pending", why="list")), (0, ["h0005"], [])
        )
        self.assert_the_command_line_says(stack, "hunt", "show", stack.name)
        terms = {"select": "n", "settle": timedelta(seconds=1)}
        waiting, stopped = (self.client.start_hunt(name, "n == 5", **terms) for name in ("waiting", "stopped"))
        for it in (stack, waiting, waiting.wait(timedelta(seconds=0.1)), stopped.stop()):
            assert_cannot_be_read_as_clean(it, it.hosts(), it.values(), it.rows(), it.hosts_with(5))
        self.fault("switch-on", off)
        found = until(lambda: self.client.hunt("waiting"), lambda it: not it.is_open)
        self.assertEqual((found.outcome, found.count, found.hosts()), (Outcome.MATCHES, 1, ["h0005"]))
        self.assertIn("stopped", self.client.hunt_names())

    def test_the_no_of_a_host_that_has_just_returned_is_not_clean(self):
        self.ask("true")
        self.fault("switch-off", off := self.inventory([6]))
        self.ask("true", switched_off=1)
        where = "host == 'h0006' && n < 0"
        hasty = self.client.start_hunt("hasty", where)
        patient = self.client.start_hunt("patient", where, settle=timedelta(hours=1))
        self.addCleanup(patient.stop)
        time.sleep(1)  # A return is dated to the second.
        self.fault("switch-on", off)
        self.assertTrue(until(hasty.refreshed, lambda it: it.not_matched).is_open)
        hasty = hasty.stop()
        self.assertEqual((hasty.not_matched, hasty.unsure), (1, 1))
        until(lambda: patient.hosts("pending", why="settling"), lambda it: it == ["h0006"])
        for it in (hasty, patient.refreshed()):
            assert_cannot_be_read_as_clean(it, it.hosts())

    def test_a_hunt_until_no_keeps_the_row_of_a_host_that_no_longer_matches(self):
        hunt = self.client.start_hunt("work", "n < 3", select="n", until_no=True, settle=timedelta(seconds=1))
        self.addCleanup(hunt.stop)
        hunt = until(hunt.refreshed, lambda it: not it.pending)
        first, *rest = (row.host for row in hunt.rows().known)
        self.addCleanup(self.fault, "facts", self.inventory([HOSTS.index(first)]))
        self.fault("facts", self.inventory([HOSTS.index(first)], n=5000))
        hunt = until(hunt.refreshed, lambda it: it.cleared)
        rows = [(row.host, row.state) for row in hunt.rows().known]
        self.assertEqual(rows, [(first, "cleared"), *((it, "matched") for it in rest)])
        self.assertEqual(hunt.hosts("cleared"), [first])
        rows = msgspec.to_builtins(list(hunt.rows().known))
        with_another = verify_rows([*rows, rows[0] | {"state": "matched"}], self.client.fleet())
        self.assertEqual(with_another.signed, (first, *rest), "a host that matches again counts once")

    def test_a_partial_value_rules_nothing_out_and_is_signed_as_partial(self):
        hunt = self.hunt("n < 2", "[1, n].map(it, 6 / it)")
        self.assertEqual((hunt.count, hunt.partial, hunt.hosts("partial")), (2, 1, ["h0000"]))
        self.assertRaisesRegex(Uncertain, "not known", len, hunt.values())
        self.assertRaisesRegex(Uncertain, "not known", len, hunt.hosts_with(7))
        rows, fleet = msgspec.to_builtins(list(hunt.rows())), self.client.fleet()
        self.assertEqual(len(verify_rows(rows, fleet).signed), 2)
        for row in rows:
            self.assertRaisesRegex(
                Rejected, "did not sign", verify_rows, [row | {"partial": "partial" not in row}], fleet
            )

    def test_a_change_whose_reply_is_lost_does_not_undo_a_later_one(self):
        send, lost = Transport.send, []

        def lose_the_first_reply(transport, querier, method, *rest, **options):
            reply = send(transport, querier, method, *rest, **options)
            if method != "PUT" or lost:
                return reply
            lost.append(reply.success())
            self.client.publish_list("twice", "text", ["later"])
            return Reply(failure="the reply was lost")

        self.addCleanup(self.client.withdraw_list, "twice")
        with Client() as client, patch.object(Transport, "send", lose_the_first_reply):
            published = client.publish_list("twice", "text", ["earlier"])
        self.assertEqual((published.version, self.client.list_entries("twice")), (1, ["later"]))

    def test_a_dark_store_leaves_a_zero_open_and_only_its_hosts_can_be_late(self):
        self.ask("true")
        self.fault("slow", "6000", self.inventory(range(1, len(HOSTS), 4)))
        answer = until(lambda: self.client.ask("n == 1001", group_by="n"), lambda it: it.saved and it.raw["witnesses"])
        self.assert_unknown(answer, 3)
        late = answer.late()
        self.assertIn(late.matched.known, [(), ("h1001",)])
        self.assertRaises(Uncertain, len, late.matched)
        self.assert_the_command_line_says(late, "answer", "show", answer.id, "--settle")
        answer.verify(late=late)

        evidence, extract = answer.evidence()
        nobody = {**late.raw, "matched": [], "failed": [], "not_matched": [], "heard": 0}
        self.assertRaisesRegex(
            Rejected, "no querier signed", verify, evidence, extract, late=nobody | {"failed": ["x"]}
        )
        for reason, change in [
            ("another answer", {"id": "00" * 16}),
            ("still open", {"closed": False}),
            ("named twice", {"matched": ["h0001"], "failed": ["h0001"], "heard": 2}),
            (
                "was not unheard",
                {"matched": [evidence["witnesses"][0]["host"]], "heard": 1},
            ),
            ("does not fit", {"heard": 1}),
        ]:
            forged = nobody | change
            forged["signature"] = self.sign(signed_text(forged, "late"))
            self.assertRaisesRegex(Rejected, reason, verify, evidence, extract, late=forged)

    def test_lists_go_past_the_sample_and_the_page_and_say_when_they_do_not(self):
        answer = self.ask("true", group_by="n < 20 ? 0 : n")
        hunt = self.hunt("true", "n < 20 ? 0 : n")
        for result, groups in [(answer, answer.groups), (hunt, hunt.values)]:
            self.assertEqual((result.count, result.hosts(), result.hosts_with(0.0)), (len(HOSTS), HOSTS, HOSTS[:20]))
            self.assertEqual(result.hosts_with(False), [])
            *rare, common = groups("rarest")
            self.assertEqual(
                [(it.value, it.count, it.hosts) for it in rare], [(n, 1, [HOSTS[n]]) for n in range(20, 1100)]
            )
            self.assertEqual((common.count, len(common.hosts.known)), (20, 10))
            self.assertRaisesRegex(Uncertain, "only ten", list, common.hosts)
            self.assertRaisesRegex(Uncertain, "1,050 rarest of 1,081", list, groups("rarest", 1050))
        rows = hunt.rows()
        self.assertEqual(sorted(row.host for row in rows), HOSTS)
        checked = verify_rows(rows, self.client.fleet())
        self.assertEqual((len(checked.signed), checked.unsigned), (512, 588))

    def test_a_value_is_not_ruled_out_while_a_match_has_none(self):
        value = "n == 1 ? missing : n"
        answer, hunt = self.ask("n < 3", group_by=value), self.hunt("n < 3", value)
        self.assertEqual((answer.count, hunt.count, hunt.without_value), (3, 3, 1))
        for listing in (answer.groups(), answer.hosts_with(1), hunt.values(), hunt.hosts_with(1)):
            self.assertRaisesRegex(Uncertain, "not known", len, listing)
        self.assertEqual(len(verify_rows(hunt.rows(), self.client.fleet()).signed), 3)

    def test_rows_hold_until_they_are_altered_for_both_verifiers(self):
        numbers = "n, 7.0, -0.0, 0.1, 1e-4, 1.25e-5, -1e-5, 1e-6, 1e-10, 1e16, 1e19, 2e19, -1e19, 1.5e300"
        hunt = self.hunt("n < 2", f"[{numbers}, 'é\\u0001\\u007f\\u2028', {{'😀': null, '\\uffff': true}}]")
        rows, fleet = msgspec.to_builtins(list(hunt.rows())), self.client.fleet()
        other = msgspec.to_builtins(self.hunt("n == 2").rows()[0])
        files = [self.dir / "rows.jsonl", "--fleet", self.save("fleet.json", fleet)]
        for reason, alter in [
            (None, lambda it: None),
            (None, lambda it: it[1].pop("proof")),
            ("did not sign", lambda it: it[0]["value"].pop()),
            ("did not sign", lambda it: it[0]["proof"]["hunt"].update(where="true")),
            ("another host", lambda it: it[0].update(host="h0009")),
            ("no such agent", lambda it: it[0]["proof"].update(agent=9999)),
            ("signed none", lambda it: it[0].update(error="x")),
            ("second one", lambda it: it.append(it[0])),
            ("another hunt", lambda it: it.append(other)),
            ("no row is signed", lambda it: [row.pop("proof") for row in it]),
            ("no row is signed", lambda it: it.clear()),
        ]:
            alter(altered := copy.deepcopy(rows))
            files[0].write_text("\n".join(json.dumps(row, indent=1) for row in altered))
            ours, theirs = run_python("verify", *files), run(TALLYPROOF, "verify", *files)
            self.assertEqual(
                [ours.returncode, theirs.returncode], [1 if reason else 0] * 2, ours.stderr + theirs.stderr
            )
            self.assertIn(reason or "", ours.stderr)
            self.assertIn(ours.stdout, theirs.stdout)
        self.assertRaisesRegex(Rejected, "another fleet", verify_rows, rows, fleet, "00" * 32)

    def test_a_registry_or_an_extract_is_trusted_only_as_it_was_signed(self):
        (evidence, extract), fleet = self.ask("n < 3").evidence(), self.client.fleet()
        self.assertRaisesRegex(Rejected, "other evidence", verify, self.ask("n < 3").evidence()[0], extract)
        self.assertRaisesRegex(Rejected, "did not sign", verify, evidence, extract | {"keys": {}})
        self.assertRaisesRegex(Rejected, "all of the reply", verify, evidence, fleet["registry"])
        relay = fleet["registry"]["stores"][1]["relays"][0]
        for alter in [
            lambda it: it["agents"][-1].update(region="é" * 200, until=1 << 20),
            lambda it: it["queriers"][0].update(address="[2001:db8::1]:7440"),
            lambda it: it["settings"].update(lan=False, check_in_s=61, tolerated_absent=0.6),
            lambda it: it.update(without_lan=[1, 2], shunned=[[0, 1]], zones={"1": "b", "0": "a"}),
            lambda it: it.update(extra_paths=[{"relay": relay}, {"store": [1, it["relays"][relay]["parents"][0]]}]),
        ]:
            alter(fleet["registry"])
            self.assertRaisesRegex(Rejected, "did not sign", Registry.read, fleet)
            fleet["signature"] = self.sign(Whole(fleet["registry"]).signed_text())
            verify(evidence, fleet)
            theirs = run(TALLYPROOF, "verify", self.save("e.json", evidence), "--fleet", self.save("fleet.json", fleet))
            self.assertEqual(theirs.returncode, 0, theirs.stderr)

    def test_a_list_goes_from_an_advisory_to_a_hunt(self):
        feed = self.client.read_feed("203.0.113[.]7\nsetup.exe\n198.51.100.0/24\n")
        self.assertIn("setup.exe", " ".join(feed.remarks))
        (found,) = feed.lists
        for _ in range(2):
            published = self.client.publish_list("c2", found.kind, iter(found.entries))
            self.assertEqual((published.kind, published.size, published.version), ("addresses", 2, 1))
        self.assertRaisesRegex(Refused, "nonsense", self.client.publish_list, "c2", "addresses", ["nonsense"])
        self.assertRaises(TypeError, self.client.publish_list, "c2", "text", "one entry")
        self.assertEqual((self.client.lists(), set(self.client.list_entries("c2"))), ([published], set(found.entries)))
        (blocked,) = self.client.read_feed("Your IP 192.0.2.9 has been blocked. Please contact support.").lists
        self.assertRaisesRegex(Refused, "server's message", self.client.publish_list, "c2", "addresses", blocked.entries)
        rows = self.hunt("n < 10 && '203.0.113.' + string(n) in lists.c2").rows()
        self.assertEqual(verify_rows(rows, self.client.fleet()).signed, ("h0007",))
        self.client.withdraw_list("c2")
        self.assertRaises(Refused, self.client.list_entries, "c2")

    def test_mistakes_are_refused_with_their_cause(self):
        with self.assertRaises(Refused) as refusal:
            self.ask("n ==\n )")
        said = refusal.exception
        self.assertEqual((said.status, said.code, said.line), (400, "invalid_question", 2))
        self.assertRaises(Refused, self.ask, "true", host="no/such host")
        self.assertEqual(self.ask("n > 0", host="h0003").hosts(), ["h0003"])
        self.assertRaises(Refused, self.client.hunt, "no such hunt")
        self.assertRaises(TypeError, self.client.ask, "true", since=7)
        for settings in [
            {"url": "http://127.0.0.1:1"},
            {"url": []},
            {"token": "a\nb"},
            {"ca_cert": __file__},
            {"config": __file__},
        ]:
            self.assertRaises(ConfigError, Client, **settings)
        for cause, settings in [("token", {"token": "tp_wrong"}), ("certificate verify failed", {"ca_cert": ""})]:
            with Client(**settings) as client:
                self.assertRaisesRegex(Refused, cause, client.lists)

    def test_settings_come_from_the_command_lines_config(self):
        urls, ca_cert = (
            os.environ["TALLYPROOF_URL"].split(","),
            os.path.relpath(self.lab["ca_cert"], self.dir / "tallyproof"),
        )
        (self.dir / "tallyproof").mkdir()
        (self.dir / "tallyproof/client.toml").write_text(
            f"url = {urls}\ntoken = {self.lab['token']!r}\nca_cert = {ca_cert!r}"
        )
        with patch.dict(os.environ, TALLYPROOF_URL="", TALLYPROOF_TOKEN="", TALLYPROOF_CA_CERT=""), Client() as client:
            self.assertEqual(len(client.fleet()["registry"]["agents"]), len(HOSTS))

    def test_queriers_that_freeze_or_die_cost_no_answer_and_save_only_one(self):
        self.fault("pause", "q1", undo=("resume", "q1"))
        self.fault("kill", "q2", undo=("start", "q2"))

        def ask_at_the_frozen_one_first():
            with Client() as client, patch.object(Transport, "send", autospec=True, side_effect=Transport.send) as send:
                return client.ask("n < 3"), [
                    (it.args[1], it.kwargs["headers"]["Idempotency-Key"])
                    for it in send.call_args_list
                    if "headers" in it.kwargs
                ]

        answer, attempts = until(ask_at_the_frozen_one_first, lambda it: it[0].count.is_exact)
        (key,) = {key for _, key in attempts}
        self.assertEqual(answer.count, 3)
        self.assertLess({0}, {querier for querier, _ in attempts})
        for call, expected in [
            (lambda it: it.ask("n < 3", idempotency_key=key).id, answer.id),
            (lambda it: it.answer(answer.id).hosts(), HOSTS[:3]),
            (lambda it: it.start_hunt("meanwhile", "host == 'h0000'").name, "meanwhile"),
        ]:
            with Client() as client:
                self.assertEqual(until(lambda call=call: call(client), lambda _: True), expected)

    def test_a_change_whose_request_for_an_id_is_held_up_gives_way_to_a_later_one(self):
        with Client() as held:
            get = held._transport.get

            def get_after_another_change(path):
                if "age_ms" not in path:
                    time.sleep(3)
                    self.client.publish_list("overtaken", "text", ["later"])
                    time.sleep(1)
                return get(path)

            with patch.object(held._transport, "get", get_after_another_change), self.assertRaises(Refused) as refusal:
                held.publish_list("overtaken", "text", ["earlier"])
        self.assertEqual((refusal.exception.status, list(self.client.list_entries("overtaken"))), (412, ["later"]))
        self.client.withdraw_list("overtaken")

    def test_without_a_majority_a_question_is_refused_or_its_zero_is_not_clean(self):
        self.fault("pause", "q3", "q4", "q5", undo=("resume", "q3", "q4", "q5"))
        with self.assertRaises(Unavailable) as refusal:
            self.client.ask("n < 0")
        self.assertIn(refusal.exception.code, ("leader_lost", "no_majority"))
        for querier in self.lab["queriers"][:2]:
            Path(querier["data_dir"], "others-are-down").touch()
        answer = until(lambda: self.client.ask("n < 0", group_by="n"), lambda it: it.raw["count"] == 0)
        assert_cannot_be_read_as_clean(
            answer, answer.hosts(), answer.hosts("failed"), answer.groups(), answer.hosts_with(1)
        )
        self.assertEqual((answer.saved, answer.exit_code == 0), (False, False))
        self.assertIn("NOT SAVED", str(answer))
        self.assertIn("no_majority", answer.doubts)
        self.assertRaisesRegex(Rejected, "not saved", answer.verify)
