"""The self-test's lies for the rows of opening_checks.py. See doctor.py."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

import json
from typing import Any

from .doctor import Doctor, lie
from .opening_checks import had_no_cause_to_move
from .opening_scenes import HEALS_WITHIN_S


def refuse_a_question_after(d: Doctor, t: float) -> None:
    """The first is enough, but not every row judges the same ones."""
    for ask in d.a.asks:
        if ask.querier and t < ask.t < t + 2:
            ask.event.update(status=503, reply=d.text('{"status": "refused", "reason": "no"}'))


def read_of(d: Doctor, ending: str) -> tuple[dict[str, Any], Any]:
    call = next(it for it in reversed(d.a.calls) if it["path"].endswith(ending) and it["status"] == 200)
    return call, json.loads(d.texts[call["reply"]])


@lie("A42")
def questions_go_with_their_sweeper(d: Doctor) -> None:
    refuse_a_question_after(d, d.a.world.notes("sweeper_is_lost")[-1]["t"])


@lie("A43")
def questions_go_with_a_site(d: Doctor) -> None:
    refuse_a_question_after(d, d.a.world.notes("site_is_lost")[1]["t"])


@lie("A32")
def the_lead_moves_for_nothing(d: Doctor) -> None:
    ask = d.good_ask(lambda it: it.t > d.a.world.began + 100 and had_no_cause_to_move(d.a, "leader", int(it.t)))
    d.add(d.a.world.events["status"][0] | {"t": ask.t, "t1": ask.t, "leader": "q6"})


@lie("A34")
def dead_top_relays_stop_all_answers(d: Doctor) -> None:
    refuse_a_question_after(d, d.a.world.notes("top_relays_died")[0]["died"] + HEALS_WITHIN_S)


@lie("A35")
def an_extra_path_is_not_shown(d: Doctor) -> None:
    d.a.world.notes("top_relays_died")[0]["paths"].pop()


@lie("A36")
def dead_top_relays_are_taken_for_overload(d: Doctor) -> None:
    died = d.a.world.notes("top_relays_died")[0]["died"]
    for answer in d.a.proven:
        if died < answer.t < died + HEALS_WITHIN_S:
            d.change(answer.evidence_hash, extensions={"1": "overload"})


@lie("A37")
def every_relay_is_in_one_zone(d: Doctor) -> None:
    call, fleet = read_of(d, "/v1/fleet")
    zones = {str(at): "alpha" for at in range(len(fleet["registry"]["relays"]))}
    d.change(call["reply"], registry=fleet["registry"] | {"zones": zones})


@lie("A38")
def the_rarest_group_is_left_out(d: Doctor) -> None:
    call, page = read_of(d, "/groups?order=rarest&limit=100&after=0")
    d.change(call["reply"], groups=page["groups"][1:])
