"""Shows that the checker can fail. Each function tells one lie in a true history, and names the promises that must
then be BROKEN.

A lie is told in a process of its own, so none sees another's. It counts as caught only if each of its rows is
BROKEN, with more failures than before.
"""

import json
import multiprocessing
import re
from collections.abc import Callable
from datetime import UTC, datetime

from . import check
from .answers import CORES, lines_of
from .changes import PATH
from .history import hash_of

LIES, TRUE = [], {}
Lie = Callable[["Doctor"], None]


def lie(*numbers: str) -> Callable[[Lie], Lie]:
    return lambda tell: LIES.append((tell, numbers)) or tell


class Doctor:
    """`a` is the audit of the true history, for finding places to lie. Its events are the ones that we change."""

    def __init__(self, events, texts, audit):
        self.events, self.texts, self.a = events, texts, audit

    def text(self, text):
        self.texts[hash_of(text.encode())] = text
        return hash_of(text.encode())

    def change(self, digest, **fields):
        """Changes a body wherever it was returned."""
        new = self.text(json.dumps({**json.loads(self.texts[digest]), **fields}))
        for event in self.events:
            event.update({name: new for name in ("reply", "out") if event.get(name) == digest})

    def change_answer(self, answer, **fields):
        for digest in {ask.event.get("reply", ask.event.get("out")) for ask in answer.asks} | {
            call["reply"] for call, it, part in self.a.reads if it is answer and not part and call["status"] == 200
        }:
            self.change(digest, **fields)

    def add(self, *events):
        self.events[:] = sorted([*self.events, *events], key=lambda event: event["t"])

    def good_ask(self, is_wanted=lambda ask: True):
        """A question that had a verified answer in calm. In a replay, a miss would count only against B3."""
        return next(
            ask
            for ask, period, miss in self.a.due
            if not miss
            and period.queriers_were_calm
            and not self.a.world.was_replaying(ask.t)
            and ask.answer.status == "verified"
            and ask.answer.evidence
            and not ask.answer.undone_by
            and is_wanted(ask)
        )

    def call(self, is_wanted):
        return next(call for call in self.a.calls if is_wanted(call))

    def edit_stream(self, stream, edit):
        for call in self.a.calls:
            if call["path"].startswith(f"/v1/streams/{stream}") and call["status"] == 200:
                call["reply"] = self.text("".join(edit(line + "\n") for line in lines_of(self.texts[call["reply"]])))


@lie("B1")
def a_reply_takes_six_seconds(d):
    ask = d.good_ask(lambda ask: d.a.during(ask.t, ask.t + 6).queriers_were_calm)
    ask.event["t1"] = ask.t + 6


@lie("B1", "D1")
def a_due_question_gets_no_reply(d):
    d.good_ask().event.update(status=0, reply=d.text(""), error="timed out")


@lie("D1", "D25")
def a_due_question_is_refused_as_overload(d):
    d.good_ask().event.update(status=429, reply=d.text('{"status": "refused", "reason": "too busy"}'))


@lie("D1", "D6")
def a_false_alarm(d):
    d.change_answer(d.good_ask(lambda ask: not ask.answer.unheard_count).answer, status="suspect")


@lie("B2")
def an_old_answer_is_given_again(d):
    old = d.good_ask(lambda ask: not ask.key and ask.body == {"where": "true"})
    d.good_ask(lambda ask: not ask.key and ask.body == old.body and ask.t > old.t + 20).event["reply"] = old.event[
        "reply"
    ]


@lie("B2", "D2", "D12")
def a_host_goes_by_facts_that_it_no_longer_has(d):
    answer = d.good_ask(
        lambda ask: ask.body["where"] == '"worm" in alerts' and ask.t > d.a.world.events["settled"][0]["t"] + 30
    ).answer

    def is_steady(host):
        """A host that is new, or that has had a lease, would not keep the planted facts."""
        held = d.a.world.facts_of(host, answer.t - 30, answer.t + 5)
        is_old = d.a.world.facts_of(host, answer.t - 30, answer.t - 30)
        return len(held) == 1 and is_old and "lease_ends" not in held[0]

    host = next(filter(is_steady, sorted(answer.hosts_in("no_match"))))
    d.add(
        dict(
            kind="facts",
            t=answer.t - 11,
            t1=answer.t - 11,
            host=host,
            facts={**answer.facts(host)[0], "alerts": ["worm"]},
        )
    )


@lie("B4", "D3", "D22")
def counts_are_too_low(d):
    for event in d.a.world.events["facts"]:
        event["facts"].update(patch="7.2", alerts=["worm"], disk_free=0, ticket=0)


@lie("D13")
def a_host_without_the_fact_is_called_clean(d):
    for event in d.a.world.events["facts"]:
        if event["host"] == "s01-h01":
            del event["facts"]["alerts"]


@lie("B3")
def a_host_is_counted_twice(d):
    answer = d.good_ask(lambda ask: ask.answer.count).answer
    d.change_answer(answer, count=answer.count + 1, hosts=answer.hosts + answer.hosts[:1])


@lie("B5", "D6")
def a_witness_is_from_another_query(d):
    one = d.good_ask(lambda ask: ask.body == {"where": "true"}).answer
    other = d.good_ask(lambda ask: ask.body == {"where": "true"} and ask.t > one.t + 10).answer
    first, *rest = one.evidence["witnesses"]
    d.change(
        one.evidence_hash,
        witnesses=[next(it for it in other.evidence["witnesses"] if it["host"] == first["host"]), *rest],
    )


@lie("B7", "D15")
def a_hidden_fifth_is_verified(d):
    hidden = [answer for answer, _ in d.a.hiding(0.2, 1)]
    silenced = next(it for it in hidden if sum(map(it.period.was_silent, it.scope)) >= 10)
    for answer in [silenced, *hidden[5::5]]:
        d.change_answer(answer, status="verified")


@lie("B11")
def a_hidden_eighth_is_verified(d):
    d.change_answer(next(it for it, _ in d.a.hiding(0.11, 0.2) if it.status == "suspect"), status="verified")


@lie("B8")
def a_lone_querier_gives_an_answer(d):
    ask = next(ask for ask in d.a.asks if ask.querier and len(d.a.during(ask.t, ask.t1).may_reach(ask.querier)) < 3)
    ask.event.update(status=200, reply=d.good_ask().event["reply"])


@lie("B9")
def one_copy_differs_by_a_byte(d):
    call = d.call(
        lambda call: (
            (call["purpose"], call["querier"], call["status"]) == ("final", "q3", 200)
            and call["path"].endswith("/evidence")
        )
    )
    call["reply"] = d.text(d.texts[call["reply"]] + " ")


@lie("B9", "R3", "D37")
def a_saved_answer_is_gone_from_one_querier(d):
    path = f"/v1/queries/{d.good_ask().answer.id}"
    d.call(lambda call: call["purpose"] == "final" and call["path"] == path).update(status=404, reply=d.text("{}"))


@lie("R1")
def a_process_dies_by_itself(d):
    d.add(dict(kind="exit", t=d.a.world.ended - 1, node="r01", status=101, told=None, stderr=""))


@lie("R1")
def a_host_is_never_heard_again(d):
    d.a.world.events["settled"][-1]["missing"] = ["s01-h01"]


def is_on_a_lost_disk(d, call):
    start = d.a.life_began(call["querier"], call["t"])
    return start["disk"] != "own" and call["t"] < start["t"] + 15 and call["status"]


@lie("R2", "D37")
def an_old_disk_denies_a_saved_answer(d):
    next(call for call, _, _ in d.a.reads if is_on_a_lost_disk(d, call)).update(status=404)


@lie("R2", "D47")
def an_old_disk_lets_a_revoked_token_in(d):
    revoked = d.a.tokens[2]
    d.call(
        lambda call: (
            call["token"] in revoked
            and is_on_a_lost_disk(d, call)
            and revoked[call["token"]] < d.a.life_began(call["querier"], call["t"])["t"]
        )
    ).update(status=200)


@lie("D4")
def a_dead_host_is_heard(d):
    answer = d.good_ask(
        lambda ask: "s01-h01" not in ask.answer.period.possible and ask.answer.states["s01-h01"] == "no_match"
    ).answer
    d.add(
        dict(kind="signal", t=answer.t - 1, node="s01-h01", signal="STOP"),
        dict(kind="signal", t=answer.t + 6, node="s01-h01", signal="CONT"),
    )


@lie("D5")
def crashed_hosts_count_as_switched_off(d):
    next(answer for answer in d.a.proven if answer.switched_off)
    for event in d.a.world.events["signal"]:
        event["signal"] = event["signal"].replace("TERM", "KILL")


@lie("D7")
def one_key_gives_two_answers(d):
    first = d.good_ask(lambda ask: ask.key)
    d.good_ask(lambda ask: not ask.key).event.update(key=first.key, token=first.token)


@lie("D9")
def a_list_of_hosts_lacks_a_match(d):
    call = d.call(
        lambda call: call["path"].endswith("/hosts?state=matched") and d.a.world.json(call["reply"]).get("hosts")
    )
    call["reply"] = d.text(json.dumps({"hosts": d.a.world.json(call["reply"])["hosts"][1:]}))


@lie("D10")
def a_host_is_in_the_wrong_group(d):
    def leaves_no_doubt(answer):
        """A host that has a clone, or has just started, may rightly be in either of two groups."""
        in_doubt = {*answer.period.possible, *filter(answer.period.may_have_clone, answer.states)}
        return answer.groups_exact and len(answer.groups) > 1 and not in_doubt & answer.hosts_in("matched")

    answer = d.good_ask(
        lambda ask: ask.body.get("group_by") in ("role", "region") and leaves_no_doubt(ask.answer)
    ).answer
    first, second, *rest = answer.groups
    d.change_answer(
        answer, groups=[{**first, "count": first["count"] + 1}, {**second, "count": second["count"] - 1}, *rest]
    )


@lie("D17")
def a_running_host_is_away(d):
    host = next(host for answer in d.a.proven for host in answer.hosts_in("away"))
    d.events[:] = [
        event
        for event in d.events
        if not (
            event.get("node") == host
            and event["kind"] in ("signal", "exit", "start")
            and event is not d.a.world.starts[host][0]
        )
    ]


@lie("D18")
def a_hidden_outbreak_is_verified(d):
    answers = (ask.answer for ask in d.a.asks if ask.purpose == "known_outbreak" and ask.answer)
    d.change_answer(next(it for it in answers if it.status != "verified"), status="verified")


@lie("D19")
def a_cloned_host_is_called_clean(d):
    next(iter(d.a.world.events["clone"]))["of"] = "s01-h01"


@lie("D23")
def the_command_line_hides_a_suspect_answer(d):
    next(ask for ask in d.a.asks if not ask.querier and ask.code == 3).event["code"] = 0


@lie("D24")
def verify_accepts_a_lie(d):
    next(run for run in d.a.runs if run["purpose"] == "false_evidence")["code"] = 0


@lie("D29")
def an_honest_relay_is_convicted(d):
    d.change_answer(d.good_ask().answer, named_relays=[dict(relay="r01", offence="forged_witness", proven=True)])


@lie("D39")
def a_lone_querier_stays_ready(d):
    next(check.readiness_is_true(d.a))
    for status in d.a.world.events["status"]:
        status["readyz"] = status["readyz"] and 200


@lie("D46")
def a_reader_asks_a_question(d):
    d.call(lambda call: (call["purpose"], call["path"], call["status"]) == ("forbidden", "/v1/queries", 403)).update(
        status=200
    )


@lie("D48")
def revocations_are_not_logged(d):
    next(iter(d.a.tokens[2]))
    d.edit_stream("audit", lambda line: "" if "token.revoke" in line else line)


@lie("D49")
def a_reader_sees_a_sensitive_value(d):
    d.call(lambda call: call["purpose"] == "peek" and call["status"]).update(
        status=200, reply=d.text('{"groups": [{"value": "secret-1"}]}')
    )


@lie("D51")
def a_revoked_host_is_still_counted(d):
    run = next(run for run in d.a.commands("host", "revoke") if run["code"] == 0)
    run["t"] = run["t1"] = run["t"] - 15


def first_firing(d):
    return next(event["id"] for event in d.a.stream("events", "event") if event["type"] == "monitor.firing")


@lie("D60")
def a_monitor_never_fires(d):
    first_firing(d)
    d.edit_stream("events", lambda line: "" if "monitor.firing" in line or "monitor.spread" in line else line)


@lie("D60")
def a_monitor_fires_too_soon(d):
    d.a.world.notes("monitors")[0]["monitors"]["worm"]["above"] = 6


@lie("D61")
def a_monitor_recovers_in_mid_outbreak(d):
    d.edit_stream(
        "events", lambda line: line + line.replace("monitor.firing", "monitor.recovered") * ("monitor.firing" in line)
    )
    for event in d.a.world.events["facts"]:
        event["facts"]["alerts"] = ["worm"]


@lie("D62")
def an_event_never_reaches_the_webhook(d):
    first = first_firing(d)
    d.events[:] = [event for event in d.events if event["kind"] != "webhook" or event["id"] != first]


@lie("D65")
def follow_repeats_a_line(d):
    files = d.a.world.events["followed"][0]["files"]
    files.insert(0, d.text(lines_of(d.texts[files[0]])[0]))


def lose(d, answer):
    """From every querier."""
    for call in d.a.calls:
        if call["purpose"] == "final" and call["path"].startswith(f"/v1/queries/{answer.id}"):
            call.update(status=404, reply=d.text("{}"))


@lie("R3", "D42")
def a_backup_lacks_the_last_answer_before_it(d):
    backup_at = d.a.world.events["restore"][0]["backup_at"]
    lose(d, max((it for it in d.a.proven if it.saved_at < backup_at), key=lambda it: it.saved_at))


@lie("R3", "D37")
def the_first_answer_after_a_restore_is_lost(d):
    lose(d, next(it for it in d.a.proven if it.asks and it.t > d.a.world.events["restore"][0]["t1"]))


def before_restore(d, path):
    return d.call(lambda call: call["purpose"] == "before_restore" and path in call["path"])


@lie("R3", "B9")
def a_restore_hides_one_queriers_lost_evidence(d):
    before_restore(d, "/evidence").update(status=500, reply=d.text("{}"))


@lie("R3")
def a_restore_hides_one_queriers_lost_token(d):
    call = before_restore(d, "/v1/tokens")
    tokens = [token for token in json.loads(d.texts[call["reply"]])["tokens"] if token["name"] != "reader"]
    call["reply"] = d.text(json.dumps({"tokens": tokens}))


@lie("D65")
def a_restore_hides_one_queriers_lost_line(d):
    call = before_restore(d, "/v1/streams/answers")
    first, _, *rest = lines_of(d.texts[call["reply"]])
    call["reply"] = d.text("".join(line + "\n" for line in [first, *rest]))


@lie("D66")
def a_lost_cursor_is_accepted(d):
    d.call(lambda call: call["purpose"] == "lost_cursor").update(status=200)


@lie("R3", "D43")
def a_wrong_clock_deletes_an_answer(d):
    began = d.a.world.notes("retention")[0]["began"]
    lose(d, next(it for it in d.a.proven if it.asks and it.t > began + 3))


@lie("B2")
def an_answer_is_dated_by_no_queriers_clock(d):
    since = next(since for node, _, since, _ in d.a.world.wrong_clocks if node in d.a.world.queriers)
    answer = d.good_ask(lambda ask: ask.t > since + 2).answer
    d.change_answer(answer, asked_at=datetime.fromtimestamp(answer.t - 60, UTC).isoformat())


@lie("D44")
def a_hosts_wrong_clock_costs_an_answer(d):
    since = next(since for node, _, since, _ in d.a.world.wrong_clocks if node not in d.a.world.queriers)
    d.good_ask(lambda ask: since < ask.t < since + 15).event.update(status=503, reply=d.text('{"status": "refused"}'))


@lie("D40")
def a_freed_disk_stays_out_of_service(d):
    querier, fault = [it for it in d.a.world.troubles if it[1].how == "full"][0]
    for status in d.a.world.statuses[querier]:
        if fault.possibly_from < status["t1"] < fault.ended + 15:
            status["readyz"] = 503


@lie("A1")
def one_interval_lacks_a_match(d):
    answer = d.good_ask(lambda ask: ask.body == {"where": "true"} and ask.answer.count == len(ask.answer.states)).answer
    d.change_answer(answer, interval=[answer.count - 1] * 2)


@lie("A2")
def a_replaced_machine_saves_an_answer(d):
    querier, fault = next(it for it in d.a.world.troubles if it[1].how == "replaced")
    ask = next(it for it in d.a.asks if it.querier == querier and fault.surely_from + 3 < it.t and not it.key)
    ask.event.update(status=200, reply=d.good_ask().event["reply"])


@lie("A3")
def a_costly_question_crowds_out_another(d):
    since = [ask.t for ask in d.a.asks if ask.purpose == "costly"]
    ask = d.good_ask(lambda ask: any(0 < ask.t - t < 5 for t in since))
    ask.event.update(status=429, reply=d.text('{"status": "refused"}'))


@lie("A4")
def the_history_leaves_out_an_answer(d):
    is_calm = lambda call: d.a.during(call["t"], call["t1"]).queriers_were_calm
    call = d.call(lambda it: (it["purpose"] or "").startswith("shows") and "?limit" in it["path"] and is_calm(it))
    call["reply"] = d.text('{"answers": []}')


@lie("A5")
def relays_hide_a_match_from_a_verified_answer(d):
    answer = next(
        it
        for it in d.a.proven
        if it.status == "verified"
        and any(it.truth[host] == {"match"} for host in check.hidden_in(it))
        and all(map(it.period.is_behind_firewall, it.states))
    )
    d.events[:] = [it for it in d.events if not (it.get("direct_only") and it["t"] < answer.t)]


@lie("A6")
def a_blocked_path_goes_unsaid(d):
    answer = next(
        it
        for it in d.a.proven
        if it.status == "verified"
        and check.hidden_in(it)
        and all(map(it.period.is_behind_firewall, it.states))
        and it.evidence["coverage"].get("direct_path", {}).get("was_down")
    )
    direct = dict(heard=0, left_out=0, was_down=False)
    d.change(answer.evidence_hash, coverage={**answer.evidence["coverage"], "direct_path": direct})


@lie("A7", "A8")
def an_expired_match_is_outside_the_interval(d):
    answer = next(it for it in d.a.proven if it.dormant and "dormant-" in it.where and it.asks and it.interval[1])
    d.change_answer(answer, interval=[0, 0])


@lie("A18")
def an_older_disk_says_no_before_it_is_dismissed(d):
    next(iter(d.a.commands("host", "clones", "--dismiss")))
    for run in d.a.commands("host", "clones", "--dismiss"):
        run.update(t=run["t"] + 60, t1=run["t1"] + 60)


@lie("D60")
def a_monitor_that_was_not_clearing_fires_again(d):
    first_firing(d)
    d.edit_stream("events", lambda line: line * (1 + ("monitor.firing" in line and '"clearing_since":null' in line)))


@lie("D10")
def a_hostile_value_is_shown_as_another(d):
    answer = next(answer for answer in d.a.proven if answer.group_by == "label" and answer.groups)
    first, *rest = answer.groups
    d.change_answer(answer, groups=[{**first, "value": "another"}, *rest])


def late_record(d):
    """A read of a record in which hosts that were paused for under 5 s match."""
    return next(
        (call, answer, record)
        for call, answer, record in check.late_reads(d.a)
        if record.get("complete")
        and len(record["matched"]) == 3
        and call["t"] > answer.t + check.LATE_RECORD_CLOSES_S
        and (period := d.a.during(answer.t, call["t1"])).queriers_were_calm
        and not period.possible_cuts
        and all(it in answer.period.down and answer.period.down[it].ended < answer.t + 5 for it in record["matched"])
        and all(answer.period.down[it].how == "STOP" for it in record["matched"])
    )


@lie("A19")
def a_closed_late_record_changes(d):
    call, _, record = late_record(d)
    call["reply"] = d.text(json.dumps({**record, "complete": False}))


@lie("A19", "A22")
def a_late_record_drops_its_matches(d):
    d.change(late_record(d)[0]["reply"], matched=[], heard=0)


@lie("A21")
def a_late_record_stays_open(d):
    d.change(late_record(d)[0]["reply"], closed=False, matched=[])


@lie("A23")
def a_slow_answer_shows_no_progress(d):
    next(ask for ask in d.a.asks if ask.answer and len(ask.progress or ()) > 5).event["progress"] = []


@lie("A24")
def an_answer_forgets_its_patience(d):
    d.change_answer(next(it for it in d.a.proven if it.patience_ms == 0 and it.asks), patience_ms=None)


@lie("A25", "D6")
def a_large_count_waited_for_being_small(d):
    d.change_answer(d.good_ask(lambda ask: ask.answer.count > 5).answer, waited_for="small_count")


@lie("A26", "B2")
def hosts_answer_from_another_version_of_a_list(d):
    answer = next(it for it in d.a.proven if it.lists and it.lists[0]["version"] == 2 and it.count)
    d.change_answer(answer, lists=[{**answer.lists[0], "version": 1}])


@lie("A30")
def a_repeated_change_is_made_again(d):
    made = [call for call in d.a.calls if call["path"] == PATH and call["status"] == 200]
    next(it for last, it in zip(made, made[1:]) if it["body"] == last["body"])["reply"] = d.text("{}")


@lie("A30")
def a_change_that_was_held_back_undoes_a_later_one(d):
    reads = [call for call in d.a.calls if call["path"] == "/v1/questions" and call["status"] == 200]
    reads[-1]["reply"] = reads[5]["reply"]


@lie("A31")
def a_monitor_leaves_out_new_matches(d):
    d.edit_stream("events", lambda line: re.sub(r'"new_hosts":\[("[^"]*"),[^]]*]', r'"new_hosts":[\1]', line))


def rows(audit, numbers=None):
    return {number: (is_kept, len(failures)) for number, _, is_kept, _, failures in check.results(audit, numbers)}


def tell(at):
    (change, numbers), doctor = LIES[at], Doctor(TRUE["events"], TRUE["texts"], TRUE["audit"])
    try:
        change(doctor)
    except (StopIteration, IndexError):
        return "no place"
    after = rows(check.Audit(doctor.events, doctor.texts), numbers)
    missed = [number for number in numbers if after[number][0] or after[number][1] <= TRUE["rows"][number][1]]
    return f"MISSED by {' '.join(missed)}" if missed else "caught"


def self_test(events, texts):
    audit = check.Audit(events, texts)
    TRUE.update(events=events, texts=texts, audit=audit, rows=rows(audit))
    with multiprocessing.get_context("fork").Pool(CORES, maxtasksperchild=1) as pool:
        outcomes = pool.map(tell, range(len(LIES)), chunksize=1)
    for (change, numbers), outcome in zip(LIES, outcomes):
        print(f"{outcome:16} {' '.join(numbers):12} {change.__name__.replace('_', ' ')}")
    missed = sum(outcome.startswith("MISSED") for outcome in outcomes)
    print(
        f"{outcomes.count('caught')} lies caught, {missed} missed, and this history had no place for "
        f"{outcomes.count('no place')}"
    )
    return 1 if missed else 0
