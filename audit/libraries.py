"""Libraries: a scene in which agents fail around their scans, its row of PROMISES.md, and the self-test's lie."""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

from .check import Audit, Trials, promise, some
from .doctor import Doctor, lie
from .fleet import Node, in_parallel
from .opening_checks import trial
from .questions import ERROR, HAS_LOG4SHELL
from .scenes import OPENING_SCENES, Stage, among

SCANS_END_WITHIN_S = 20


def spoil_list(s: Stage, host: Node) -> None:
    """Cuts the saved list short, or changes a byte of it."""
    for path in (it for it in host.data.rglob("*") if it.is_file() and "librar" in str(it.relative_to(host.data))):
        if content := path.read_bytes():
            at = s.rng.randrange(len(content))
            path.write_bytes(content[:at] + s.rng.choice([b"", bytes([content[at] ^ 1]) + content[at + 1 :]]))
            s.note("library_list_is_spoiled", node=host.name, file=path.name)


@among(OPENING_SCENES)
def agents_fail_around_a_scan_for_libraries(s: Stage) -> None:
    """Some crash as it starts. Later the lists that others have saved are damaged, as they run or while they do not."""
    hosts = s.rng.sample(s.hosts, 44)
    crashed, restarted, running = hosts[:4], hosts[4:24], hosts[24:]
    s.keep_asking(0.5, [HAS_LOG4SHELL], "libraries")
    s.kill(*crashed)
    in_parallel(Node.start, crashed)
    s.keep_asking(6, [HAS_LOG4SHELL], "libraries")
    s.kill(s.leader(role="sweeper"))
    s.hold(SCANS_END_WITHIN_S - 6)
    s.keep_asking(1, [HAS_LOG4SHELL], "libraries_are_scanned", s.fleet.usable())
    s.hold(3)
    s.stop(*restarted)
    for host in restarted + running:
        spoil_list(s, host)
    s.heal()
    s.keep_asking(6, [HAS_LOG4SHELL], "libraries")


@promise("A49", "a host finds its libraries in nested archives, and says no only from a whole scan")
def libraries_are_found(a: Audit) -> Trials:
    for answer in (it for it in a.proven if it.where == HAS_LOG4SHELL):
        wrong = a.wrong_verdicts(answer)
        yield trial(not wrong and not answer.certain, answer.t, f"{answer}: {some(wrong.items())}")
    for ask in (it for it in a.asks if it.purpose == "libraries_are_scanned"):
        if not (ask.answer and ask.answer.evidence):
            yield ask.t, a.describe(ask.event)
            continue
        new = a.during(ask.t - SCANS_END_WITHIN_S - 1, ask.t1).possible
        late = {it for it in ask.answer.hosts_in("failed") if ask.answer.truth[it] != {ERROR} and it not in new}
        yield trial(not late, ask.t, f"{SCANS_END_WITHIN_S} s after the first question, {some(late)} had not scanned")
    a.remarks["A49"] += [
        f"{len(it)} saved lists were damaged" for it in [a.world.notes("library_list_is_spoiled")] if it
    ]


@lie("A49")
def hosts_miss_their_libraries(d: Doctor) -> None:
    next(it for it in d.a.proven if it.where == HAS_LOG4SHELL)
    for event in d.a.world.events["facts"]:
        event["facts"]["log4shell"] = True
