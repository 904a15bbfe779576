"""What hosts have seen: a scene in which their recorders fail, its row of PROMISES.md, and the self-test's lie."""

# The fleet and the world have no type hints.
# mypy: allow-untyped-calls

import math
import shutil
import signal
import subprocess
import time
import uuid
from pathlib import Path

from .answers import HEARD
from .check import Audit, Trials, promise
from .doctor import Doctor, lie
from .fleet import Fleet, Node
from .opening_checks import trial
from .scenes import OPENING_SCENES, Stage, among

RECORDER_STARTS_S = 8
RECORD_LAGS_S = 5
# By what became of a host's recorder, the states that it may have. All but the last two hosts ran the program.
ALLOWED = {
    "whole": {"matched"},
    "killed": {"failed"},
    "frozen": {"matched", "failed"},
    "clean": {"no_match"},
    "absent": {"failed"},
}


def own_cgroup() -> Path:
    mounts = (line.split() for line in Path("/proc/mounts").read_text().splitlines())
    mount = next((words[1] for words in mounts if words[2] == "cgroup2"), None)
    if not mount:
        raise FileNotFoundError("cgroup v2 is not mounted")
    return Path(mount + Path("/proc/self/cgroup").read_text().split("0::")[-1].strip())


class HostRecorder:
    """It takes a new control group for its host, so it records only what `run` starts."""

    def __init__(self, fleet: Fleet, host: Node) -> None:
        self.fleet, self.host, self.cgroup = fleet, host, own_cgroup() / f"tallyproof-audit-{uuid.uuid4().hex}"
        self.cgroup.mkdir()
        self.start()

    def start(self) -> None:
        record = self.fleet.dir / "seen" / self.host.name
        record.mkdir(parents=True, exist_ok=True)
        command = [self.fleet.bin / "tallyproof-recorder", "--dir", record, "--cgroup", self.cgroup]
        with (self.fleet.logs / f"{self.host.name}-recorder.log").open("a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def run(self, program: Path) -> None:
        subprocess.run(["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$1"', self.cgroup, program], check=True)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def run_and_ask(s: Stage, recorders: dict[str, HostRecorder]) -> None:
    program, since = s.fleet.dir / f"implant{next(s.clients.numbers)}", time.time()
    shutil.copy("/bin/true", program)
    recorders["killed"].kill()
    recorders["frozen"].process.send_signal(signal.SIGSTOP)
    s.hold(RECORD_LAGS_S)  # A period ends when the host answers, so it may begin this much later than we meant.
    for name in "whole", "killed", "frozen":
        recorders[name].run(program)
    recorders["killed"].start()
    s.stop(recorders["whole"].host, recorders["clean"].host)  # A restart of the agent is no gap.
    s.heal()
    s.hold(RECORD_LAGS_S)
    where = f'seen.processes.exists(p, p.name == "{program.name}")'
    s.note("seen", where=where, hosts={it.host.name: name for name, it in recorders.items()})
    for number in range(8):
        if number == 4:
            recorders["frozen"].process.send_signal(signal.SIGCONT)
            s.kill(s.leader(role="sweeper"))
        body = {"where": where, "since_s": math.ceil(time.time() - since)}
        s.fleet.call(s.fleet.usable()[0], "POST", "/v1/queries", body, "ann", purpose="seen")
        s.hold(0.5)


@among(OPENING_SCENES)
def recorders_fail_while_a_program_runs(s: Stage) -> None:
    """Where the kernel lets no recorder run, its row stays untested."""
    recorders: dict[str, HostRecorder] = {}
    try:
        try:
            for name, host in zip(ALLOWED, s.rng.sample(s.hosts, 4), strict=False):
                recorders[name] = HostRecorder(s.fleet, host)
        except OSError as error:
            s.note("no_recorder", why=repr(error))
            return
        s.hold(RECORDER_STARTS_S)
        if all(it.process.poll() is not None for it in recorders.values()):
            s.note("no_recorder", why="all ended as they started: see their logs")
        else:
            run_and_ask(s, recorders)
    finally:
        for recorder in recorders.values():
            recorder.kill()
            recorder.cgroup.rmdir()


@promise("A28", "a host finds what it ran, and denies that only for a period that its record covers")
def records_deny_only_what_they_cover(a: Audit) -> Trials:
    for note in a.world.notes("seen"):
        for ask in (it for it in a.asks if it.body["where"] == note["where"] and it.answer and it.answer.evidence):
            answer = ask.answer
            is_sound = not any(answer.examined[:2]) and answer.evidence.get("since_s") == ask.body["since_s"]
            yield trial(is_sound and not answer.certain, ask.t, f"{answer} is certain, or not signed for its period")
            for host in answer.hosts_in(*HEARD):
                record, state = note["hosts"].get(host, "absent"), answer.states[host]
                yield trial(state in ALLOWED[record], ask.t, f"{answer} has {host} as {state}. Its record was {record}")


@lie("A28")
def a_record_with_a_gap_says_no(d: Doctor) -> None:
    hosts = d.a.world.notes("seen")[0]["hosts"]
    hosts[next(host for host, record in hosts.items() if record == "clean")] = "killed"
