"""The rows of PROMISES.md about relays that lie, and the self-test's lies for them. See check.py and doctor.py."""

# The recorder and the world have no type hints.
# mypy: allow-untyped-calls

from math import inf

from . import evidence as protocol
from .check import CHANGES_SPREAD_S, Audit, Trials, convicted_in, promise, some
from .doctor import Doctor, lie
from .hostile_scenes import FORGER_IS_PROVEN_S
from .opening_checks import Json, trial
from .opening_lies import refuse_a_question_after


def proven_at(a: Audit, note: Json) -> dict[str, float]:
    """When an answer first proved each relay in that scene."""
    answers = sorted((it for it in a.proven if note["began"] < it.period.b < note["t"]), key=lambda it: -it.period.b)
    return {relay: answer.period.b for answer in answers for relay in convicted_in(answer)}


@promise("B6", f"a relay that forges witnesses is named within {FORGER_IS_PROVEN_S} s, with a proof that holds")
def forgers_are_named(a: Audit) -> Trials:
    for note in a.world.notes("hostile_relays"):
        proven = proven_at(a, note)
        for relay in (relay for relay, mode in note["modes"].items() if mode == "forge"):
            wait = proven.get(relay, inf) - note["began"]
            yield trial(wait <= FORGER_IS_PROVEN_S, note["began"], f"{relay} was proven after {wait:.1f} s")
            a.remarks["B6"].append(f"{relay} after {wait:.1f} s")
    for answer in a.proven:
        named = {it["relay"] for it in answer.named_relays if it["proven"]}
        if named or answer.evidence["proofs"]:
            holds = all(protocol.convicts(proof, answer.registry) for proof in answer.evidence["proofs"])
            yield trial(holds and named == convicted_in(answer), answer.t, f"{answer} does not prove {some(named)}")


@promise("D31", "a proven relay is in quarantine at every querier, until an admin lifts that")
def proven_relays_are_quarantined(a: Audit) -> Trials:
    reads = [it for it in a.calls if (it["method"], it["path"], it["status"]) == ("GET", "/v1/quarantine", 200)]
    for note in a.world.notes("hostile_relays"):
        for relay, since in proven_at(a, note).items():
            for call in (it for it in reads if since + CHANGES_SPREAD_S < it["t"] and it["t1"] < note["lifting"]):
                listed = {it["relay"] for it in a.world.json(call["reply"])["relays"]}
                yield trial(relay in listed, call["t"], f"{a.describe(call)}, without {relay}")


@promise("D27", "relays that forge, replay, frame, hide or alter content change no verdict, and cost no answer")
def liars_change_nothing(a: Audit) -> Trials:
    spans = [(note["began"], note["t"]) for note in a.world.notes("hostile_relays")]

    def is_meanwhile(t: float) -> bool:
        return any(since < t < until for since, until in spans)

    yield from a.due_when(lambda ask, _: is_meanwhile(ask.t))
    for answer in (it for it in a.answers if is_meanwhile(it.t)):
        wrong = a.wrong_verdicts(answer)
        yield trial(not wrong, answer.t, f"{answer}: {some(wrong.items())}")


@lie("B6")
def a_forger_is_never_named(d: Doctor) -> None:
    d.a.world.notes("hostile_relays")[0]["modes"]["r99"] = "forge"


@lie("B6", "D6")
def a_proof_is_not_signed_by_its_relay(d: Doctor) -> None:
    answer = next(it for it in d.a.proven if it.evidence["proofs"])
    proofs = [it | {"report": it["report"] | {"signature": "00" * 64}} for it in answer.evidence["proofs"]]
    d.change(answer.evidence_hash, proofs=proofs)


@lie("D29")
def the_proven_relays_were_honest(d: Doctor) -> None:
    next(note for note in d.a.world.notes("hostile_relays") if proven_at(d.a, note))["modes"] = {}


@lie("D31")
def a_querier_forgets_the_quarantine(d: Doctor) -> None:
    reads = [it for it in d.a.calls if it["path"] == "/v1/quarantine" and d.a.world.json(it["reply"]).get("relays")]
    reads[-1]["reply"] = d.text('{"relays": []}')


@lie("D27")
def forgers_stop_the_answers(d: Doctor) -> None:
    refuse_a_question_after(d, d.a.world.notes("hostile_relays")[0]["began"])
