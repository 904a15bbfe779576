"""Runs a fleet under load and faults, and writes its history. It must already be in namespaces of its own."""

import re
import subprocess

from .clients import Clients
from .fleet import Fleet, Node, in_parallel
from .history import Recorder
from .scenes import Director


def record(binaries, directory, options, say):
    logs, machines = directory / "logs", directory / "machines"
    logs.mkdir()
    machines.mkdir()
    # The nodes' disks are in memory, so that other work on this machine's disk cannot slow them. They vanish with the
    # run.
    subprocess.run(["mount", "-t", "tmpfs", "none", machines], check=True)
    (seed,), part = options.seed, slice(options.inside, None, options.parts)
    own_seed = f"{seed}-{options.inside + 1}" if options.parts > 1 else seed
    fleet = Fleet(binaries, machines, logs, Recorder(directory / "history.jsonl"), own_seed, options.sites)
    try:
        fleet.build(stores=20, hosts=options.hosts, relays=options.relays)
        say(f"{len(fleet.queriers)} queriers, {len(fleet.relays)} relays and {len(fleet.hosts)} agents are running")
        in_parallel(Node.renew_old_disk, list(fleet.nodes.values()))
        clients = Clients(fleet)
        director = Director(fleet, clients, options.only, seed, part)
        director.start_clients()
        director.run(options.minutes * 60, say)
        clients.stop()
        director.settle()
        say("reading everything back from every querier")
        clients.read_everything()
        for log in logs.iterdir():
            for panic in re.findall(r"panicked at.*\n.*", log.read_text(errors="replace")):
                fleet.record.add("note", about="panic", node=log.stem, text=panic)
        fleet.record.add(
            "note", about="end", datagrams=fleet.network.counters(), scenes=director.own_scenes
        )
    finally:
        fleet.shut_down()
