"""Everything that goes on all the time: analysts, readers, admins, log shippers, monitors, and hosts whose facts
change.

They judge nothing. A request's `purpose` tells the checker what it was for, where the request alone does not show that.
"""

import base64
import contextlib
import http.server
import itertools
import json
import os
import random
import subprocess
import threading
import time
import traceback
from pathlib import Path

from . import questions
from .changes import Rewording
from .fleet import PATCHES, ROLES_OF_QUERIERS, Node, in_parallel, make_disk, wait_until
from .hunting import hunt_for_a_while
from .network import ROUTER

QUESTIONS_A_MINUTE = 190  # Races, repeats, failing over and the scenes add half as many again.
LATE_RECORD_CLOSES_S = 15
ANALYSTS = "ann", "bob", "cat", "dan"
WEBHOOK_KEY = b"a key for the audit's webhook..."
MONITORS = {
    "worm": dict(where='"worm" in alerts', above=2, every_s=2),
    "stuck": dict(where='"stuck" in alerts', above=0, every_s=2),
    "patchy": dict(
        where='scanner == "clean"', above=1000, every_s=2
    ),  # It fails on three hosts in ten, so it is never healthy.
}
STREAMS = {"answers": "reader", "events": "reader", "audit": "admin"}

# Requests that must be refused: the token, the method, the path and the body.
FORBIDDEN = [
    (None, "POST", "/v1/queries", {"where": "true"}),
    (None, "GET", "/v1/queries", None),
    (None, "GET", "/v1/fleet", None),
    (None, "GET", "/metrics", None),
    (None, "GET", "/v1/streams/answers", None),
    (None, "GET", "/v1/card", None),
    ("reader", "POST", "/v1/queries", {"where": "true"}),
    ("reader", "GET", "/v1/audit", None),
    ("reader", "GET", "/v1/streams/audit", None),
    ("reader", "PUT", "/v1/monitors/by-a-reader", {"where": "true"}),
    ("ann", "GET", "/v1/tokens", None),
    ("ann", "POST", "/v1/tokens", {"name": "by-an-analyst", "role": "admin"}),
    ("ann", "DELETE", "/v1/tokens/bob", None),
    ("ann", "DELETE", "/v1/hosts/s01-h01", None),
    ("ann", "POST", "/v1/keys/rotations", {}),
    ("ann", "DELETE", "/v1/sensitive-facts/pin", None),
    ("ann", "PUT", "/v1/settings", {"tolerated_offline": 0.1}),
    ("rollout", "POST", "/v1/queries", {"where": "true"}),
    ("rollout", "GET", "/v1/hosts", None),
    ("carrier", "GET", "/v1/fleet", None),
    ("carrier", "DELETE", "/v1/relays/r01", None),
]


class Clients:
    def __init__(self, fleet):
        self.fleet, self.record, self.stopping, self.threads = fleet, fleet.record, threading.Event(), []
        self.numbers = itertools.count()
        self.saved, self.keyed, self.live_tokens, self.revoked_tokens, self.extra_hosts = [], [], [], [], []
        self.with_unheard_hosts = set()
        self.monitors_path = "/v1/monitors"  # One of them, while the whole list is too long to record at each read.
        self.read_at_the_end: list[str] = []
        self.followers, self.is_over = {}, threading.Event()
        self.followers_disk, self.admins_rest, self.admins_at_work = fleet.dir / "followed", False, set()

    def start(self):
        fleet = self.fleet
        for name, role in [*((name, "analyst") for name in ANALYSTS), ("eve", "analyst"), ("reader", "reader")]:
            fleet.must("token", "create", name, "--role", role, keep_as=name)
        fleet.must("token", "create", "fay", "--role", "analyst", keep_as="fay")
        fleet.must("sensitive", "mark", "pin")
        self.receive_webhooks()
        for name, monitor in MONITORS.items():
            fleet.must(
                "monitor",
                "set",
                name,
                monitor["where"],
                "--every",
                f"{monitor['every_s']}s",
                "--above",
                monitor["above"],
                "--webhook",
                f"http://{ROUTER}:8080/hook",
                "--secret",
                "whsec_" + base64.b64encode(WEBHOOK_KEY).decode(),
            )
        self.record.add("note", about="monitors", monitors=MONITORS, key=WEBHOOK_KEY.decode())
        make_disk(self.followers_disk)
        self.start_followers()
        for querier in fleet.queriers:
            threading.Thread(target=self.watch, args=(querier,), daemon=True).start()
        self.spawn(self.watch_for_stalls)
        self.spawn(self.watch_the_cores)
        self.spawn(self.watch_for_tunnels)
        self.spawn(self.plant_outbreaks, random.Random(f"{fleet.seed} outbreaks"))
        self.spawn(self.enrol_and_revoke, random.Random(f"{fleet.seed} enrolment"))
        self.spawn(self.keep_rewording, random.Random(f"{fleet.seed} changes"))
        self.spawn(self.keep_hunting, random.Random(f"{fleet.seed} hunts"))
        for work, per_second in [
            (self.ask_something, QUESTIONS_A_MINUTE / 60),
            (self.ask_for_progress, 0.25),
            (self.ask_with_patience, 0.25),
            (self.look_up, 0.5),
            (self.read_something, 10),
            (self.try_a_token, 6),
            (self.replace_a_token, 0.3),
            (self.overstep, 1),
            (self.change_facts, 3),
            (self.run_verify, 0.15),
            (self.disturb_a_follower, 0.1),
            (self.fetch_registry, 0.5),
        ]:
            self.spawn(self.at_random_times, work, per_second)

    def stop(self):
        self.stopping.set()
        while self.threads:
            self.threads.pop().join()

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.record.add("note", about="recorder_failed", trace=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self.threads.append(thread)

    def at_random_times(self, work, per_second):
        """Never waits for the last piece of work, so a slow fleet gets no less."""
        rng = random.Random(f"{self.fleet.seed} {work.__name__}")
        while not self.stopping.wait(rng.expovariate(per_second)):
            self.spawn(work, random.Random(rng.random()))

    def as_admin(self, work, rng):
        self.admins_at_work.add(threading.current_thread())
        try:
            if not self.admins_rest:
                work(rng)
        finally:
            self.admins_at_work.remove(threading.current_thread())

    @contextlib.contextmanager
    def without_admins(self):
        """No token, host, hunt or named question changes meanwhile, except by the scene."""
        self.admins_rest = True
        wait_until(lambda: not self.admins_at_work, 300)
        try:
            yield
        finally:
            self.admins_rest = False

    def keep_rewording(self, rng: random.Random) -> None:
        rewording = Rewording(self.fleet)
        while not self.stopping.wait(rng.uniform(0, 1)):
            self.as_admin(rewording.step, rng)

    def keep_hunting(self, rng: random.Random) -> None:
        while not self.stopping.wait(rng.uniform(2, 8)):
            name = f"short-{next(self.numbers)}"
            self.as_admin(lambda rng: self.read_at_the_end.extend(hunt_for_a_while(self.fleet, name, rng)), rng)

    def pick_querier(self, rng):
        """Any of the five, dead or alive, but half of the time one that has just restarted or got its disk back."""
        fresh = [
            querier for querier in self.fleet.queriers if time.time() - max(querier.started_at, querier.troubled_at) < 6
        ]
        return rng.choice(fresh if fresh and rng.random() < 0.5 else self.fleet.queriers)

    # Asking

    def ask(self, querier, body, token="ann", key=None, purpose=None):
        reply = self.fleet.call(querier, "POST", "/v1/queries", body, token, key, purpose)
        self.keep(reply.json)
        return reply

    def ask_anywhere(self, where, purpose=None):
        """The first saved answer that a running querier gives, or nothing."""
        replies = (self.ask(querier, {"where": where}, "dan", purpose=purpose).json for querier in self.fleet.usable())
        return next((answer for answer in replies if answer.get("saved")), {})

    def keep(self, answer):
        """Reads a saved answer and its evidence back at once, wherever."""
        if answer.get("saved"):
            self.saved.append(answer["id"])
            for path in "", "/evidence":
                self.spawn(
                    self.fleet.call, random.choice(self.fleet.queriers), "GET", f"/v1/queries/{answer['id']}{path}"
                )
            if answer["unheard_count"] and answer["id"] not in self.with_unheard_hosts:
                self.with_unheard_hosts.add(answer["id"])
                self.spawn(self.read_late_record, answer["id"])

    def read_late_record(self, answer: str) -> None:
        """At once, while it may be open, and at two queriers together as it is due to close."""
        read = lambda: self.fleet.call(random.choice(self.fleet.queriers), "GET", f"/v1/queries/{answer}/late")
        pause = random.uniform(0, LATE_RECORD_CLOSES_S)
        for seconds in 0, pause, LATE_RECORD_CLOSES_S - pause, 0:
            time.sleep(seconds)
            self.spawn(read)

    def ask_for_progress(self, rng: random.Random) -> None:
        self.ask_for_a_stream(self.pick_querier(rng), questions.draw(rng, self.fleet))

    def ask_for_a_stream(self, querier: Node, body: dict) -> None:
        self.keep(self.fleet.call(querier, "POST", "/v1/queries", body, "fay", accept="text/event-stream").json)

    def ask_with_patience(self, rng: random.Random) -> None:
        """Now and then its key is used again with another patience."""
        body = questions.draw(rng, self.fleet) | {"patience_ms": rng.choice([0, 0, 0, 300, 2000, 5000])}
        key = f"patient-{next(self.numbers)}" if rng.random() < 0.3 else None
        if self.ask(self.pick_querier(rng), body, "fay", key, "patience").status == 200 and key:
            self.ask(self.pick_querier(rng), body | {"patience_ms": 1}, "fay", key, "other_patience")

    def look_up(self, rng: random.Random) -> None:
        """A few hosts by name. Half of the time they are among those that were last harmed, healed or copied."""
        hosts = sorted(self.fleet.hosts, key=lambda host: -host.touched_at)[: rng.choice([16, None])]
        named = [host.name for host in rng.sample(hosts, rng.choice([1, 1, 1, 3, 16]))]
        self.ask(self.pick_querier(rng), {"where": questions.about_hosts(rng, named)}, "fay")

    def ask_something(self, rng):
        body, token, querier, kind = (
            questions.draw(rng, self.fleet),
            rng.choice(ANALYSTS),
            self.pick_querier(rng),
            rng.random(),
        )
        key = f"key-{next(self.numbers)}"
        if kind < 0.45 or not self.saved:
            self.ask(querier, body, token)
        elif kind < 0.65:  # Fails over under one key.
            self.keyed.append((token, key, body))
            any(self.ask(querier, body, token, key).status == 200 for querier in rng.sample(self.fleet.queriers, 3))
        elif kind < 0.73:  # Races under one key, now and then with another question.
            self.keyed.append((token, key, body))
            for querier in rng.choices(self.fleet.queriers, k=3):
                self.spawn(
                    self.ask, querier, body if rng.random() < 0.8 else questions.draw(rng, self.fleet), token, key
                )
        elif (
            kind < 0.88 and self.keyed
        ):  # Repeats a key: faithfully, only to look, with another token, or for another question.
            token, key, first = rng.choice(self.keyed[-rng.choice([5, 1000]) :])
            token, body = rng.choice(
                [(token, first)] * 3
                + [(token, {**first, "only_if_saved": True}), (rng.choice(ANALYSTS), first), (token, body)]
            )
            self.ask(querier, body, token, key)
        elif kind < 0.98:
            body.pop("timeout_ms", None)
            by = ["--by", body["group_by"]] if "group_by" in body else []
            urls = rng.sample(list(self.fleet.urls.values()), 5)
            self.keep(
                self.fleet.cli("ask", body["where"], *by, "--json", token=token, urls=urls, timeout=15, body=body).json
            )
        else:
            self.ask(querier, questions.draw_bad(rng), token, purpose="bad_question")

    # Reading

    def read_something(self, rng):
        if self.saved:
            answer = rng.choice(self.saved[-rng.choice([5, 50, 10**6]) :])
            state = rng.choice(
                ["matched", "matched", "failed", "unheard", "away", "cut_off", "switched_off", "withheld"]
            )
            path = rng.choice(["", "", "/evidence", f"/hosts?state={state}", f"/export?format=jsonl&state={state}"])
            self.fleet.call(self.pick_querier(rng), "GET", f"/v1/queries/{answer}{path}", token="reader")

    def fetch_registry(self, rng):
        self.fleet.call(rng.choice(self.fleet.queriers), "GET", "/v1/fleet", token="reader")

    def run_verify(self, rng):
        """On true evidence, old or new, and then on the same with one lie or another fleet's key."""
        fleet, answer = self.fleet, rng.choice(self.saved or [None])
        evidence, registry = answer and fleet.get(f"/v1/queries/{answer}/evidence"), fleet.get("/v1/fleet")
        if not (
            evidence
            and registry
            and evidence["witnesses"]
            and registry["registry"]["version"] >= evidence["registry_version"]
        ):
            return
        first, *rest = evidence["witnesses"]
        flipped = {**first, "verdict": "no_match" if first["verdict"] == "match" else "match"}
        lies = [
            ({**evidence, "count": evidence["count"] + 1}, fleet.first_key),
            ({**evidence, "witnesses": rest}, fleet.first_key),
            ({**evidence, "witnesses": [flipped, *rest]}, fleet.first_key),
            (evidence, registry["registry"]["relays"][0]["key"]),
        ]
        for purpose, (evidence, key) in (
            ("true_evidence", (evidence, fleet.first_key)),
            ("false_evidence", rng.choice(lies)),
        ):
            files = [fleet.dir / f"verify-{next(self.numbers)}.json" for _ in range(2)]
            for file, content in zip(files, (evidence, registry)):
                file.write_text(json.dumps(content))
            fleet.cli(
                "verify",
                files[0],
                "--fleet",
                files[1],
                "--fleet-key",
                key,
                "--json",
                token=None,
                purpose=purpose,
                answer=answer,
            )

    # Tokens and rights

    def replace_a_token(self, rng):
        self.as_admin(self._replace_a_token, rng)

    def _replace_a_token(self, rng):
        name = f"temp-{next(self.numbers)}"
        reply = self.fleet.call(self.pick_querier(rng), "POST", "/v1/tokens", {"name": name, "role": "analyst"})
        if reply.status == 201:
            self.fleet.secrets[name] = reply.json["token"]
            self.live_tokens.append(name)
            self.fleet.call(self.pick_querier(rng), "GET", "/v1/whoami", token=name)
            self.fleet.call(
                self.pick_querier(rng),
                "POST",
                "/v1/tokens",
                {"name": rng.choice(self.revoked_tokens or [name]), "role": "reader"},
            )
        if len(self.live_tokens) > 8:  # Old enough that an old disk may know it as valid.
            self.revoke_a_token(rng)

    def revoke_a_token(self, rng: random.Random) -> None:
        name = self.live_tokens.pop(0)
        if any(
            self.fleet.call(querier, "DELETE", f"/v1/tokens/{name}").status == 204
            for querier in rng.sample(self.fleet.queriers, 3)
        ):
            self.revoked_tokens.append(name)

    def try_a_token(self, rng):
        names = rng.choice([self.revoked_tokens[-3:], self.revoked_tokens[:], self.live_tokens[:]])
        if names:
            path = rng.choice(["/v1/whoami", "/v1/queries?limit=1", self.monitors_path])
            self.fleet.call(self.pick_querier(rng), "GET", path, token=rng.choice(names))

    def overstep(self, rng):
        call, querier, kind = self.fleet.call, self.pick_querier(rng), rng.random()
        if kind < 0.7:
            token, method, path, body = rng.choice(FORBIDDEN)
            call(querier, method, path, body, token, purpose="forbidden")
        elif kind < 0.8:
            call(
                querier,
                rng.choice(["PUT", "DELETE"]),
                "/v1/monitors/worm",
                {"where": "true"},
                "ann",
                purpose="not_the_owner",
            )
            call(querier, "GET", "/v1/monitors/worm", token="ann")
        elif kind < 0.9:
            body = rng.choice(
                [
                    {"where": "true", "group_by": "pin"},
                    {"where": 'pin.startsWith("s")'},
                    {"where": "true", "group_by": "[pin][0]"},
                ]
            )
            call(querier, "POST", "/v1/queries", body, "ann", purpose="sensitive")
        elif answer := self.ask(querier, {"where": 'role == "server"', "group_by": "pin"}, "admin").json.get("id"):
            for path in (
                f"/{answer}",
                f"/{answer}?explain=true",
                f"/{answer}/evidence",
                f"/{answer}/export?format=csv",
                "?limit=5&explain=true",
            ):
                call(self.pick_querier(rng), "GET", "/v1/queries" + path, token="reader", purpose="peek")

    # Hosts

    def change_facts(self, rng):
        host = rng.choice(self.fleet.hosts)
        changes = [
            dict(ticket=rng.randrange(1000)),
            dict(ticket=rng.randrange(1000), disk_free=rng.randrange(100)),
            dict(patch=rng.choice(PATCHES)),
            dict(lease="held", lease_ends=int(time.time()) + rng.choice([5, 20, 120])),
        ]
        change = rng.choice(changes)
        with self.fleet.lock:
            if "lease" not in change or host.clock_is_right_from < time.time():  # A lease ends by the host's own clock.
                self.fleet.set_facts(host, **change)

    def plant_outbreaks(self, rng):
        while not self.stopping.wait(rng.uniform(15, 25)):
            waves = rng.sample(self.fleet.hosts, 14)
            for wave in waves[: rng.randint(3, 5)], waves:
                self.fleet.set_alert(wave, "worm", True)
                self.stopping.wait(rng.uniform(8, 14))
            self.fleet.set_alert(waves, "worm", False)

    def enrol_and_revoke(self, rng):
        """These hosts are not in `fleet.hosts`, so no scene touches them."""
        while not self.stopping.wait(rng.uniform(5, 12)):
            self.as_admin(self._enrol_and_revoke, rng)

    def _enrol_and_revoke(self, rng):
        fleet = self.fleet
        store, other = rng.sample(list(fleet.stores), 2)
        token = f"once-{next(self.numbers)}"
        reply = fleet.cli("token", "create", token, "--role", "agent", "--max-uses", 1, "--stores", store)
        if reply.status:
            return
        fleet.secrets[token] = reply.raw.decode().strip()
        if rng.random() < 0.3:
            fleet.enrol_host(fleet.add_host(other, rng), token=token, purpose="beyond_limits")
        host = fleet.add_host(store, rng)
        if not any(fleet.enrol_host(host, token=token).status == 0 for _ in range(3)):
            return
        host.start()
        self.extra_hosts.append(host)
        kind = rng.randrange(3)
        if kind == 0:
            fleet.enrol_host(host, token=token, purpose="enrol_again")
        elif kind == 1:
            fleet.enrol_host(fleet.add_host(store, rng), token=token, purpose="beyond_limits")
        else:
            fleet.enrol_host(fleet.add_host(store, rng), name=host.name, purpose="name_taken")
        if len(self.extra_hosts) > 2 and fleet.cli("host", "revoke", self.extra_hosts[0].name).status == 0:
            self.stopping.wait(3)  # It goes on running for a while, and must not be counted.
            self.extra_hosts.pop(0).kill()

    # Watching

    def watch(self, querier):
        last, connection = None, self.fleet.connect(querier, 1)
        while not self.is_over.wait(0.1):
            began, life = time.time(), querier.started_at
            ready = self.fleet.call(querier, "GET", "/readyz", connection=connection, recorded=False).status
            status = (
                self.fleet.call(querier, "GET", "/v1/status", connection=connection, recorded=False).json
                if ready
                else {}
            )
            roles = {role: status.get(role) for role in ROLES_OF_QUERIERS}
            if (now := (ready, roles, life)) != last:
                self.record.add("status", t=began, t1=time.time(), querier=querier.name, readyz=ready, **roles)
                last = now

    def watch_for_stalls(self):
        last = time.time()
        while not self.stopping.wait(0.05):
            if (now := time.time()) - last > 0.3:
                self.record.add("stall", t=last, t1=now)
            last = now

    def watch_the_cores(self):
        """Only so that an example can say how busy they were. It excuses nothing."""
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}

        def read():
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            ticks = [sum(int(row[column]) for row in rows if row[0] in names) for column in range(1, 9)]
            return time.time(), ticks[3] + ticks[4], sum(ticks)

        last = read()
        while not self.stopping.wait(1):
            now = read()
            self.record.add("cores", t=last[0], t1=now[0], busy=1 - (now[1] - last[1]) / max(now[2] - last[2], 1))
            last = now

    def watch_for_tunnels(self):
        """A host whose UDP is cut may keep connections open to the queriers, on which it is then asked."""
        network = self.fleet.network
        while not self.stopping.wait(0.5):
            if any(cut["udp_only"] or cut["direct_only"] for cut in list(network.cuts.values())):
                began, found = time.time(), {it.name: network.connections_to(it.name) for it in self.fleet.queriers}
                self.record.add("connections", t=began, t1=time.time(), to=found)

    def receive_webhooks(self):
        record, rng = self.record, random.Random(f"{self.fleet.seed} webhook")

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, status = self.rfile.read(int(self.headers["Content-Length"])), 500 if rng.random() < 0.1 else 204
                record.add(
                    "hunt_call" if self.path == "/hunt" else "webhook",
                    status=status,
                    body=body.decode(),
                    **{name: self.headers[f"webhook-{name}"] for name in ("id", "timestamp", "signature")},
                )
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(*_):
                pass

        threading.Thread(
            target=http.server.ThreadingHTTPServer((ROUTER, 8080), Receiver).serve_forever, daemon=True
        ).start()

    def follow(self, stream):
        with (self.fleet.logs / f"follow-{stream}.log").open("a") as log:
            self.followers[stream] = subprocess.Popen(
                [self.fleet.bin / "tallyproof", "follow", stream, "--output", self.followers_disk / f"{stream}.jsonl"],
                env=self.fleet.client_env(STREAMS[stream]),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def start_followers(self):
        with self.fleet.lock:
            for stream in STREAMS:
                self.follow(stream)

    def take_followers(self):
        """Their processes, which nothing else then disturbs until `start_followers`."""
        with self.fleet.lock:
            for stream in STREAMS:
                self.note_if_ended(stream)
            return [self.followers.pop(stream) for stream in STREAMS]

    def note_if_ended(self, stream):
        process = self.followers[stream]
        if process.poll() is not None:
            self.record.add(
                "note",
                about="follow_ended",
                stream=stream,
                status=process.returncode,
                stderr=(self.fleet.logs / f"follow-{stream}.log").read_text()[-300:],
            )

    def end_follower(self, stream):
        self.note_if_ended(stream)
        self.followers[stream].kill()
        self.followers[stream].wait()

    def rotate(self, stream):
        if (file := self.followers_disk / f"{stream}.jsonl").exists():
            file.rename(f"{file}.{next(self.numbers):08}")

    def disturb_a_follower(self, rng):
        """Rotates its file, or kills and restarts it, or both."""
        stream, kind = rng.choice(list(STREAMS)), rng.randrange(3)
        with self.fleet.lock:
            if stream not in self.followers:
                return
            if kind > 0:
                self.rotate(stream)
            if kind < 2:
                self.end_follower(stream)
                self.follow(stream)

    def followed(self, stream):
        files = [*sorted(self.followers_disk.glob(f"{stream}.jsonl.[0-9]*")), self.followers_disk / f"{stream}.jsonl"]
        return [file.read_text() for file in files if file.exists()]

    # The end

    def read_back(self, purpose, threads):
        """From every querier: the streams, the tables, and every saved answer with its evidence. Returns the length
        of each stream."""
        fleet, lengths, answers = self.fleet, {}, set(self.saved)
        for querier, (stream, token) in itertools.product(fleet.queriers, STREAMS.items()):
            lines = []
            while True:
                after = f"&after={lines[-1]['cursor']}" if lines else ""
                reply = fleet.call(
                    querier, "GET", f"/v1/streams/{stream}?limit=1000{after}", token=token, purpose=purpose
                )
                if reply.status != 200 or not reply.raw:
                    break
                lines += map(json.loads, reply.raw.splitlines())
            lengths[stream] = max(lengths.get(stream, 0), len(lines))
            answers.update(line["answer"]["id"] for line in lines if "answer" in line)

        def read_all(querier):
            connection = fleet.connect(querier)
            tables = [f"/v1/{name}" for name in ("fleet", "tokens", "monitors", "quarantine", "keys", "clones")]
            tables += self.read_at_the_end
            for path in tables + [f"/v1/queries/{answer}{part}" for answer in answers for part in ("", "/evidence")]:
                fleet.call(querier, "GET", path, purpose=purpose, connection=connection)
            for answer in answers & self.with_unheard_hosts:
                path = f"/v1/queries/{answer}/late"
                fleet.call(querier, "GET", path, purpose=f"late_{purpose}", connection=connection)

        in_parallel(read_all, fleet.queriers, threads)
        return lengths

    def read_everything(self):
        """At the end, once the monitors are quiet, and with what `follow` wrote."""
        fleet = self.fleet

        def is_quiet():
            monitors = fleet.get("/v1/monitors").get("monitors")
            return monitors and not any(
                it["pending_calls"] or it["firing_since"] or it["health"] != "verified" and it["name"] != "patchy"
                for it in monitors
                if it["name"] in MONITORS
            )

        wait_until(is_quiet, 90, 1)
        time.sleep(1)
        lengths = self.read_back("final", len(fleet.queriers))
        for stream in STREAMS:
            wait_until(lambda: sum(text.count("\n") for text in self.followed(stream)) >= lengths[stream], 20)
            self.end_follower(stream)
            self.record.add(
                "followed", stream=stream, files=[self.record.text(text.encode()) for text in self.followed(stream)]
            )
        self.is_over.set()
