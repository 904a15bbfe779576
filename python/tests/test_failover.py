"""One question and five queriers that misbehave, on a simulated clock."""

import json
import unittest
from itertools import pairwise

from tallyproof import Progress
from tallyproof.failover import Asking, Call, Event
from tallyproof.transport import Reply, read_events


def reply(code, **fields):
    return Reply(code, json.dumps(fields).encode())


SAVED, UNSAVED = (reply(200, status="verified", saved=saved) for saved in (True, False))
NO_LEADER, NOT_SAVED_YET = reply(503, reason="no leader"), reply(503, reason="nothing is saved under that key")


def healthy(call, takes=1.5):
    """What a querier sends back, each after so many seconds."""
    if call in (Call.PROBE, Call.LAST_CALL):
        return [(0.01, reply(200) if call is Call.PROBE else NOT_SAVED_YET)]
    return [*((step / 10, Progress(step, 0, 0)) for step in range(1, int(takes * 10))), (takes, SAVED)]


class SimulatedLine:
    queriers = range(5)

    def __init__(self, behave):
        self.behave, self.time, self.events, self.calls, self.preferred = behave, 0.0, [], [], None
        self.reply = Asking(self).run()

    def now(self):
        return self.time

    def start(self, querier, call, left):
        self.calls.append((call, querier, self.time))
        for delay, news in self.behave(querier, call, self.time):
            self.events.append((self.time + delay, Event(querier, call, news)))
        self.events.sort(key=lambda it: it[0])

    def next_event(self, wait):
        if not self.events or self.events[0][0] > self.time + wait:
            self.time += wait
            return None
        at, event = self.events.pop(0)
        self.time = max(self.time, at)
        return event

    def prefer(self, querier):
        self.preferred = querier

    def asked(self, kind=Call.ATTEMPT):
        return [querier for call, querier, _ in self.calls if call is kind]

    def times(self, kind=Call.ATTEMPT):
        return [time for call, _, time in self.calls if call is kind]


class FailoverTest(unittest.TestCase):
    def test_a_querier_that_is_only_slow_keeps_the_question(self):
        line = SimulatedLine(lambda _, call, now: healthy(call, takes=4.5))
        self.assertEqual((line.reply, line.asked(), line.asked(Call.FALLBACK)), (SAVED, [0], []))

    def test_a_site_that_freezes_at_any_moment_is_passed_over_in_one_step(self):
        for frozen_at in (step / 20 for step in range(30)):

            def behave(querier, call, now, frozen_at=frozen_at):
                return [it for it in healthy(call) if querier >= 2 or now + it[0] < frozen_at]

            line = SimulatedLine(behave)
            self.assertEqual((line.reply, line.asked(), line.preferred), (SAVED, [0, 2], 2))
            self.assertLess(line.times()[1], frozen_at + 0.43)

    def test_a_site_that_is_cut_off_is_passed_over_and_gives_no_unsaved_count(self):
        cut_off = {Call.PROBE: [(0.01, NO_LEADER)], Call.ATTEMPT: [(1.9, NO_LEADER)]}
        line = SimulatedLine(lambda querier, call, _: healthy(call, 3) if querier >= 2 else cut_off[call])
        self.assertEqual((line.reply, line.asked()), (SAVED, [0, 2]))

    def test_dead_queriers_cost_no_time(self):
        line = SimulatedLine(lambda querier, call, _: healthy(call) if querier == 4 else [(0.001, Reply())])
        self.assertEqual((line.reply, line.asked()), (SAVED, [0, 1, 2, 3, 4]))
        self.assertLess(line.time, 1.51)

    def test_a_question_ends_within_five_seconds_if_all_queriers_are_frozen(self):
        line = SimulatedLine(lambda *_: [])
        self.assertEqual((line.reply.failure, line.asked()), ("no querier replied within 5 s", [0, 1, 2, 3, 4]))
        self.assertLess(line.time, 5)

    def test_an_answer_that_was_saved_just_before_its_querier_froze_is_fetched_from_another(self):
        line = SimulatedLine(
            lambda _, call, now: {Call.LAST_CALL: [(0.01, SAVED)], Call.ATTEMPT: healthy(call, 4)[:-1]}.get(call, [])
        )
        self.assertEqual((line.reply, line.asked()), (SAVED, [0]))

    def test_an_unsaved_count_is_asked_for_only_after_an_election_and_the_best_one_is_given(self):
        line = SimulatedLine(lambda _, call, now: healthy(call) if now > 1.5 else [(0.01, NO_LEADER)])
        self.assertEqual((line.reply, line.asked(Call.FALLBACK)), (SAVED, []))
        deaf, heard = reply(200, status="suspect"), reply(200, status="incomplete", doubts=["no_majority"])
        for counts, best in [([deaf, heard, UNSAVED, heard, deaf], UNSAVED), ([deaf, deaf, heard, deaf, deaf], heard)]:
            line = SimulatedLine(
                lambda querier, call, _, counts=counts: [
                    (0.01, counts[querier] if call is Call.FALLBACK else NO_LEADER)
                ]
            )
            self.assertEqual((line.reply, sorted(line.asked(Call.FALLBACK))), (best, [0, 1, 2, 3, 4]))

    def test_a_mistake_is_not_asked_again_and_an_overloaded_fleet_is_soon_left_alone(self):
        self.assertEqual(SimulatedLine(lambda *_: [(0.01, reply(400))]).asked(), [0])
        line = SimulatedLine(lambda *_: [(0.01, reply(429))])
        self.assertEqual(line.reply.status, 429)
        self.assertLess(line.time, 2.5)
        self.assertEqual(
            SimulatedLine(lambda _, call, now: healthy(call) if now > 1 else [(0.01, reply(429))]).reply, SAVED
        )

    def test_after_a_429_no_querier_is_asked_until_its_retry_after_has_passed(self):
        for told, least, attempts in [(None, 1, (2, 3)), (1, 1, (2, 3)), (0, 0.2, range(8, 13)), (3, 3, (1,))]:
            times = SimulatedLine(lambda *_, told=told: [(0.01, Reply(429, retry_after=told))]).times()
            self.assertIn(len(times), attempts)
            self.assertTrue(all(later - earlier >= least for earlier, later in pairwise(times)), times)

    def test_the_retry_after_of_a_503_holds_only_for_its_querier(self):
        refusal = [(0.01, Reply(503, retry_after=1))]
        line = SimulatedLine(lambda _, call, now: healthy(call) if now > 0.1 else refusal)
        self.assertEqual((line.reply, line.asked()), (SAVED, [0, 1, 2, 3, 4, 0]))
        self.assertTrue(line.times()[4] < 0.1 and 1 < line.times()[5] < 1.1, line.times())

    def test_an_answer_that_came_while_this_process_stood_still_is_not_lost(self):
        class StalledLine(SimulatedLine):
            def next_event(self, wait):
                self.time += 10 * (self.time > 0.5)
                return super().next_event(wait)

        line = StalledLine(lambda _, call, now: healthy(call))
        self.assertEqual((line.reply, line.asked()), (SAVED, [0]))

    def test_a_stream_that_is_cut_anywhere_gives_no_reply(self):
        stream = (
            b'event: progress\ndata: {"heard":1,"matched":0,"pending":2}\n\nevent: answer\ndata: "a: b"\nid: 429\n\n'
        )
        seen = []
        self.assertEqual(read_events(stream.splitlines(True), seen.append), Reply(429, b'"a: b"'))
        self.assertEqual(seen, [Progress(1, 0, 2)])
        for end in range(len(stream)):
            self.assertRaises(ConnectionError, read_events, stream[:end].splitlines(True), seen.append)
