"""The record of a run: one JSON object a line, each with a `kind` and a time `t` in Unix seconds.

The checker reads nothing else. Where something takes time, `t` is when it began and `t1` when it had ended.

| kind      | says                                                                                              |
|-----------|---------------------------------------------------------------------------------------------------|
| run       | the seed, and the fleet's settings and first key                                                  |
| node      | a machine exists: its role, and for a host its store and region                                   |
| facts     | a host's facts were replaced                                                                      |
| start     | a node's process was started, on its `own` disk, or one that is `old`, `empty`, `damaged`,        |
|           | `restored` from a backup, or `undone`, which is one from before a restore                         |
|           | A relay that lies has its `hostile` mode                                                          |
| signal    | it was sent KILL, TERM, STOP or CONT                                                              |
| exit      | it ended: its status, whether it was `told` to, and the end of its standard error                 |
| cut, mend | the network began or ceased to drop all packets, or all UDP, from some nodes to others            |
| clone     | a copy of a host's disk was put on another machine                                                |
| clock     | a node's clock was set this many seconds off. It is read within 2 s                               |
| trouble   | a running querier's disk is `full` or `emptied`, or it is being `replaced`                        |
| relief    | that has ended                                                                                    |
| restore   | every querier's disk was lost, and a backup that began at `backup_at` was restored                |
| scene     | a scene began. Only for people who read the record, and for the examples                          |
| settled   | the wait for the fleet to recover after a scene has ended, well or not                            |
| http      | a request to a querier, and its reply. A `status` of 0 means that none came                       |
|           | If it asked for a stream, `progress` has the events, or is null if the reply was plain            |
| cli       | a run of the command line, its exit code and its output                                           |
| status    | a querier's readiness, or the leader or sweeper that it names, has changed                        |
| webhook   | a call to our receiver, and the status that it was given                                          |
| hunt_call | the same, from a hunt                                                                             |
| followed  | all that `tallyproof follow` wrote to its files                                                   |
| text      | a body, under the hash by which other lines refer to it. So equal hashes mean equal bytes         |
| stall     | the recorder itself was not run for this long, so the machine was starved                         |
| connections | while some UDP was cut: each one `to` each querier, with its host, port and bytes received      |
| cores     | the share of a second for which the run's cores were busy, with any work                          |
| note      | anything else, such as a step of a scene that could not be carried out                            |
"""

import hashlib
import json
import threading
import time


class Recorder:
    def __init__(self, path):
        self.file, self.lock, self.known = open(path, "w"), threading.Lock(), set()

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind, "t": time.time(), **fields})
        with self.lock:
            self.file.write(line + "\n")
            self.file.flush()

    def text(self, data):
        """Records these bytes unless they are known, and returns their hash."""
        digest = hash_of(data)
        with self.lock:
            if digest not in self.known:
                self.known.add(digest)
                self.file.write(
                    json.dumps({"kind": "text", "t": 0, "hash": digest, "text": data.decode(errors="replace")}) + "\n"
                )
        return digest


def hash_of(data):
    return hashlib.sha256(data).hexdigest()[:24]


def load(path):
    """The events in order of time, and the bodies by their hashes."""
    events, texts = [], {}
    with open(path) as file:
        for event in map(json.loads, file):
            if event["kind"] == "text":
                texts[event["hash"]] = event["text"]
            else:
                events.append(event)
    return sorted(events, key=lambda event: event["t"]), texts
