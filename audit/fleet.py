"""A fleet of the shipped programs, set up as docs/operations.md and docs/enrolment.md say, and ways to harm it."""

import ctypes
import glob
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Any

from . import hostile, jars, progress
from .network import Network, shell
from .questions import HOSTILE_VALUES
from .sites import site_of

# Both are far shorter than by default, so that hosts can become away, and links be repaired, within a run.
CHECK_IN_S, KEEPALIVE_S = 30, 5
REGIONS = "north", "south", "east", "west"
PATCHES = "7.1", "7.2", "7.2", "7.9", "7.10", "7.11"
ROLES = "pos", "pos", "pos", "kiosk", "office", "server"
ROLES_OF_QUERIERS = "leader", "sweeper"
MARKER, STORE_WITHOUT_SCANS = "track2-dump", "s02"
CONTAINER_HOST = "s02-h01"  # It sees every node's process and network, as a host of many containers would.
DISK_BYTES = 2 << 30
CLOCK_IS_READ_S = 2
CLONE_NEWPID = 0x20000000


def wait_until(is_so, seconds, pause=0.2):
    deadline = time.time() + seconds
    while not (result := is_so()) and time.time() < deadline:
        time.sleep(pause)
    return result


def in_parallel(work, items, threads=32):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def start_alone(command: list[str | Path], **options: Any) -> subprocess.Popen[bytes]:
    """Starts a process that sees no other. An agent reads the sockets of every network namespace that it finds a
    process in, so each would otherwise read all the machines'. libfaketime names its files by process ID."""
    mounts = 'mount -t proc none /proc && mount -t tmpfs none /dev/shm && exec "$@"'

    def start() -> subprocess.Popen[bytes]:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWPID):
            raise OSError(ctypes.get_errno(), "no new process namespace")
        return subprocess.Popen(["unshare", "--mount", "sh", "-c", mounts, "sh", *command], **options)

    with ThreadPoolExecutor(1) as own_thread:  # The namespace is for the calling thread's children.
        return own_thread.submit(start).result()


def empty(directory):
    """Leaves the directory itself, which may be a mount."""
    for path in directory.glob("*"):
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)


def make_disk(directory):
    """A file system of its own, so that it can be filled."""
    directory.mkdir(parents=True, exist_ok=True)
    shell("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES},mode=700", "none", str(directory))


def fill(disk):
    """Shrinks it to what is in use. That is refused if it has grown meanwhile."""
    shrink = lambda: ["mount", "-o", f"remount,size={max(shutil.disk_usage(disk).used, 1)}", disk]
    if not wait_until(lambda: subprocess.run(shrink(), capture_output=True).returncode == 0, 5, 0):
        raise RuntimeError(f"{disk} could not be filled")


def free(disk):
    shell("mount", "-o", f"remount,size={DISK_BYTES}", str(disk))


@dataclass
class Reply:
    status: int  # Or a command's exit code.
    raw: bytes

    @property
    def json(self):
        try:
            return json.loads(self.raw)
        except ValueError:
            return {}


class Node:
    """One machine, and the process that runs on it."""

    def __init__(self, fleet, name, role, home):
        self.fleet, self.name, self.role, self.home = fleet, name, role, home
        self.data, self.old_data = home / "data", home.with_name(name + ".old")
        self.log, self.machine_id = fleet.logs / f"{name}.log", fleet.dir / f"{name}.id"
        self.machine_id.write_text(uuid.uuid5(uuid.NAMESPACE_DNS, name).hex + "\n")
        self.process, self.ended, self.told, self.is_paused, self.started_at = None, threading.Event(), None, False, 0
        self.ended.set()
        self.clock, self.clock_is_right_from, self.troubled_at = fleet.dir / f"{name}.clock", 0, 0
        self.clock.write_text("+0\n")
        self.touched_at = 0

    @property
    def is_running(self):
        return not self.ended.is_set()

    def on_machine(self, *command):
        """Runs a command in this machine's network, with its machine ID."""
        script = '{ [ ! -e /etc/machine-id ] || mount --bind "$0" /etc/machine-id; } && exec "$@"'
        return ["ip", "netns", "exec", self.name, "sh", "-c", script, self.machine_id, *command]

    def start(self, disk="own", hostile_mode=None):
        if self.is_running:
            return
        if disk in ("old", "undone", "empty"):
            empty(self.data)
        if disk in ("old", "undone"):
            shutil.copytree(self.old_data, self.data, dirs_exist_ok=True)
        program = (
            [self.fleet.bin / "tallyproof-agent"]
            if self.role == "agent"
            else [self.fleet.bin / "tallyproof", self.role]
        )
        config, stdin = self.home / f"{self.role}.toml", subprocess.DEVNULL
        program += ["--config", config]
        if hostile_mode:
            program = [self.fleet.bin / "tallyproof-lab", "node", self.name]
            self.orders, stdin = hostile.orders(config, hostile_mode)
        self.told, self.is_paused, self.ended, self.started_at = None, False, threading.Event(), time.time()
        self.touched_at = time.time()
        self.fleet.record.add("start", node=self.name, disk=disk, **({"hostile": hostile_mode} if hostile_mode else {}))
        with self.log.open("a") as log:
            self.process = (start_alone if self.role == "agent" and self.name != CONTAINER_HOST else subprocess.Popen)(
                self.on_machine(*self._with_own_clock(), *program),
                env=self.fleet.env,
                cwd=self.fleet.dir,
                stdin=stdin,
                stdout=log,
                stderr=log,
            )
        threading.Thread(target=self._await_exit, args=(self.process, self.ended), daemon=True).start()

    def _with_own_clock(self):
        return [
            "env",
            f"LD_PRELOAD={self.fleet.faketime}",
            f"TALLYPROOF_PRELOAD={self.fleet.faketime}",
            f"FAKETIME_TIMESTAMP_FILE={self.clock}",
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "NO_FAKE_STAT=1",
        ]

    def set_clock(self, offset_s):
        self.fleet.record.add("clock", node=self.name, offset_s=offset_s)
        self.clock_is_right_from = inf if offset_s else time.time() + CLOCK_IS_READ_S
        new = self.clock.with_suffix(".new")
        new.write_text(f"{offset_s:+}\n")
        new.rename(self.clock)

    def _await_exit(self, process, ended):
        status = process.wait()
        self.fleet.record.add(
            "exit", node=self.name, status=status, told=self.told, stderr=self.log.read_text(errors="replace")[-600:]
        )
        ended.set()

    def _signal(self, name):
        if self.is_running:
            self.touched_at = time.time()
            self.fleet.record.add("signal", node=self.name, signal=name)
            self.process.send_signal(getattr(signal, "SIG" + name))

    def kill(self):
        self.told = "KILL"
        self._signal("KILL")
        self.ended.wait(30)

    def stop(self):
        self.resume()
        self.told = "TERM"
        self._signal("TERM")
        if not self.ended.wait(20):
            self.fleet.record.add("note", about="hung", node=self.name)
            self.kill()

    def pause(self):
        self.is_paused = True
        self._signal("STOP")

    def resume(self):
        if self.is_paused:
            self._signal("CONT")
            self.is_paused = False

    def damage_disk(self, rng):
        """Spoils 64 bytes that were in use, in each of three files. The process must have ended."""
        files = {
            path: size
            for path in sorted(self.data.rglob("*"))
            if path.is_file() and (size := len(path.read_bytes().rstrip(b"\0"))) > 1000
        }
        for path in rng.sample(list(files), min(3, len(files))):
            with path.open("r+b") as file:
                file.seek(rng.randrange(files[path] - 64))
                file.write(rng.randbytes(64))

    def keep_old_disk(self):
        """Copies the disk as it is now, for `start("old")`. The process must be paused or ended."""
        shutil.rmtree(self.old_data, ignore_errors=True)
        shutil.copytree(self.data, self.old_data)

    def renew_old_disk(self):
        """The same, for a node that is running."""
        self.pause()
        if self.data.exists():
            self.keep_old_disk()
        self.resume()


class Fleet:
    def __init__(self, binaries, directory, logs, record, seed, has_sites: bool):
        self.bin, self.dir, self.logs, self.record, self.seed = binaries, directory, logs, record, seed
        self.network = Network(record, has_sites)
        self.faketime = next(
            path
            for folder in ("/usr/lib*", "/usr/lib*/*")
            for path in glob.glob(f"{folder}/faketime/libfaketimeMT.so.1")
        )
        shell("mount", "-t", "tmpfs", "none", "/dev/shm")  # Where libfaketime leaves files when it is killed.
        self.env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("TALLYPROOF_") and not name.lower().endswith("_proxy")
        }
        self.env["RUST_BACKTRACE"] = "1"
        self.nodes, self.secrets, self.facts, self.stores, self.store_of = {}, {}, {}, {}, {}
        self.queriers, self.relays, self.hosts = [], [], []
        self.lock = threading.RLock()

    # Setting up

    def build(self, stores, hosts, relays):
        rng = random.Random(f"{self.seed} fleet")
        self._start_queriers()
        self.must("token", "create", "carrier", "--role", "relay", "--expires-in", "1d", keep_as="carrier")
        self.must("token", "create", "rollout", "--role", "agent", "--expires-in", "7d", keep_as="rollout")

        weights = [rng.lognormvariate(0, 0.6) for _ in range(stores)]
        sizes = [4 + round(weight / sum(weights) * (hosts - 4 * stores)) for weight in weights]
        rows = ["store,region,subnets,hosts"]
        for number, size in enumerate(sizes, 1):
            name, region = f"s{number:02}", REGIONS[number % len(REGIONS)]
            self.stores[name] = dict(region=region, prefix=f"10.100.{number}", machines=0)
            self.network.add_lan(name, self.stores[name]["prefix"])
            rows.append(f"{name},{region},10.100.{number}.0/24,{size}")
        (self.dir / "stores.csv").write_text("\n".join(rows) + "\n")
        self.must("store", "import", self.dir / "stores.csv")

        self.relays = [self.add_relay() for _ in range(relays)]
        in_parallel(lambda relay: (self.enrolled(self.enrol_relay(relay)), relay.start()), self.relays)
        if not wait_until(
            lambda: [relay["state"] for relay in self.get("/v1/relays").get("relays", [])] == ["ok"] * relays, 90, 1
        ):
            raise RuntimeError("the relays did not all come up")
        self.hosts = [self.add_host(store, rng) for store, size in zip(self.stores, sizes) for _ in range(size)]
        in_parallel(lambda host: (self.enrolled(self.enrol_host(host)), host.start()), self.hosts, 64)

    def _start_queriers(self):
        addresses = {f"q{number}": f"10.1.{number}.2" for number in range(1, 6)}
        self.urls = {name: f"https://{address}:7441" for name, address in addresses.items()}
        self.must(
            "init",
            self.dir / "fleet",
            *addresses.values(),
            "--data-dir",
            self.dir / "disks",
            "--keepalive-s",
            KEEPALIVE_S,
            "--check-in-s",
            CHECK_IN_S,
            token=None,
        )
        self.secrets["admin"] = re.search(r'token = "(.*)"', (self.dir / "fleet/client.toml").read_text())[1]
        self.tls = ssl.create_default_context(cafile=self.dir / "fleet/ca.pem")
        for name, address in addresses.items():
            querier = self._add(name, "querier", address, self.dir / "fleet" / name)
            querier.data = self.dir / "disks" / name
            make_disk(querier.data)
            self.queriers.append(querier)
            querier.start()
        if not wait_until(self.all_ready, 60):
            raise RuntimeError("the queriers did not start")
        self.first_key = self.get("/v1/keys")["fleet_key"]
        self.record.add("run", seed=self.seed, check_in_s=CHECK_IN_S, keepalive_s=KEEPALIVE_S, fleet_key=self.first_key)

    def _add(self, name, role, address, home=None, store=None):
        self.network.add_machine(name, address, store)
        self.record.add(
            "node", node=name, role=role, **(dict(store=store, region=self.stores[store]["region"]) if store else {})
        )
        self.nodes[name] = Node(self, name, role, home or self.dir / name)
        return self.nodes[name]

    def add_relay(self):
        with self.lock:
            number = 1 + sum(node.role == "relay" for node in list(self.nodes.values()))
            return self._add(f"r{number:02}", "relay", f"10.2.{number}.2")

    def add_host(self, store, rng):
        """A machine in a store, with facts. It is not yet enrolled."""
        with self.lock:
            self.stores[store]["machines"] += 1
            number = self.stores[store]["machines"]
            host = self._add(
                f"{store}-h{number:02}", "agent", f"{self.stores[store]['prefix']}.{number + 1}", store=store
            )
        self.store_of[host.name] = store
        for folder in "facts", "files":
            (self.dir / folder / host.name).mkdir(parents=True)
        is_infected = rng.random() < 0.05 or host.name == "s01-h01"
        with (self.dir / "files" / host.name / "updater").open("wb") as file:
            file.seek(65 << 20 if host.name == "s01-h01" else 0)  # One is too large to be read whole.
            file.write(MARKER.encode() if is_infected else b"nothing here")
        found = jars.plant(self.dir / "files" / host.name, random.Random(f"{self.seed} jars of {host.name}"))
        self.facts[host.name] = {} if store == STORE_WITHOUT_SCANS else {"infected": is_infected, **found}
        self.set_facts(
            host,
            patch=rng.choice(PATCHES),
            role=rng.choice(ROLES),
            disk_free=rng.randrange(100),
            ticket=rng.randrange(1000),
            alerts=[],
            pin=f"secret-{rng.randrange(4)}",
            label=HOSTILE_VALUES[len(self.facts) % len(HOSTILE_VALUES)],
            **({"scanner": "clean"} if rng.random() < 0.7 else {}),
        )
        return host

    def enrol_relay(self, relay):
        return self.cli(
            "enrol",
            "relay",
            relay.name,
            f"{self.network.addresses[relay.name]}:7442",
            "--dir",
            relay.home,
            *["--zone", site_of(relay.name)] * self.network.has_sites,
            token="carrier",
            on=relay,
        )

    def enrol_host(self, host, *flags, token="rollout", name=None, purpose="enrol"):
        """The store comes from the host's address."""
        reply = self.cli(
            "enrol",
            "--host",
            name or host.name,
            "--dir",
            host.home,
            *flags,
            program="tallyproof-agent",
            token=token,
            on=host,
            purpose=purpose,
        )
        self.point_at_facts(host)
        return reply

    def point_at_facts(self, host):
        config = host.home / "agent.toml"
        if config.exists():
            own = re.split(r"(?m)^\[facts", config.read_text())[0]
            new = config.with_suffix(".new")  # The agent may be starting.
            new.write_text(
                f'{own}[facts]\ndirectory = "{self.dir}/facts/{host.name}"\n'
                f'history = "{self.dir}/seen/{host.name}"\n[facts.indicators]\n'
                f"enabled = {json.dumps('infected' in self.facts[host.name])}\npaths = "
                f'["{self.dir}/files/{host.name}"]\n'
            )
            new.rename(config)

    @staticmethod
    def enrolled(reply):
        if reply.status:
            raise RuntimeError("an enrolment failed: see the last `cli` lines of the history")

    def set_facts(self, host, **changes):
        """`lease` is in a file of its own, which expires at `lease_ends`. `infected` and `log4shell` are in no
        file: they are what a scan should find."""
        with self.lock:
            facts = self.facts[host.name] = {**self.facts.get(host.name, {}), **changes}
            files = {
                "facts": {
                    name: value
                    for name, value in facts.items()
                    if name not in ("lease", "lease_ends", "infected", "log4shell")
                }
            }
            if "lease" in facts:
                files["lease"] = {
                    "lease": facts["lease"],
                    "expires_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(facts["lease_ends"])),
                }
            began = time.time()
            for name, content in files.items():
                path = self.dir / "facts" / host.name / f"{name}.new"
                path.write_text(json.dumps(content))
                path.rename(path.with_suffix(".json"))
            self.record.add("facts", t=began, t1=time.time(), host=host.name, facts=facts)

    def set_alert(self, hosts, alert, is_on):
        for host in hosts:
            with self.lock:
                self.set_facts(
                    host, alerts=sorted(set(self.facts[host.name]["alerts"]) - {alert} | ({alert} if is_on else set()))
                )

    # Talking to it

    def connect(self, querier, timeout=8):
        return http.client.HTTPSConnection(
            self.network.addresses[querier.name], 7441, timeout=timeout, context=self.tls
        )

    def call(
        self,
        querier,
        method,
        path,
        body=None,
        token="admin",
        key=None,
        purpose=None,
        connection=None,
        recorded=True,
        accept=None,
        change: str | None = None,
    ):
        """One request to one querier. `token` is a token's name."""
        headers = {"Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})}
        if token:
            headers["Authorization"] = f"Bearer {self.secrets[token]}"
        if accept:
            headers["Accept"] = accept
        if change:
            headers["Tallyproof-Change"] = change
        events = None
        link, began, error = connection or self.connect(querier, 8 if recorded else 1.5), time.time(), None
        try:
            link.request(method, path, None if body is None else json.dumps(body).encode(), headers)
            response = link.getresponse()
            if response.headers.get_content_type() == "text/event-stream":
                reply = Reply(*progress.read(response, events := []))
            else:
                reply = Reply(response.status, response.read())
        except (OSError, http.client.HTTPException) as failure:
            reply, error = Reply(0, b""), repr(failure)
        ended = time.time()
        if error or not connection:
            link.close()
        if recorded:
            self.record.add(
                "http",
                t=began,
                t1=ended,
                querier=querier.name,
                method=method,
                path=path,
                body=body,
                token=token,
                key=key,
                purpose=purpose,
                status=reply.status,
                reply=self.record.text(reply.raw),
                error=error,
                **({"progress": events} if accept else {}),
            )
        return reply

    def usable(self):
        """The queriers that are running, in a random order."""
        return sorted((q for q in self.queriers if q.is_running and not q.is_paused), key=lambda _: random.random())

    def get(self, path, recorded=False):
        replies = (self.call(querier, "GET", path, recorded=recorded) for querier in self.usable())
        return next((reply.json for reply in replies if reply.status == 200), {})

    def cli(self, *words, program="tallyproof", token="admin", on=None, purpose=None, timeout=150, urls=None, **more):
        command = [self.bin / program, *map(str, words)]
        began = time.time()
        try:
            done = subprocess.run(
                on.on_machine(*command) if on else command,
                env=self.client_env(token, urls),
                cwd=self.dir,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=timeout,
            )
            code, out, err = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired as late:
            code, out, err = 124, late.stdout or b"", late.stderr or b""
        self.record.add(
            "cli",
            t=began,
            t1=time.time(),
            words=list(map(str, words)),
            token=token,
            on=on and on.name,
            purpose=purpose,
            code=code,
            out=self.record.text(out),
            err=err.decode(errors="replace")[-600:],
            **more,
        )
        return Reply(code, out)

    def ledger(self, querier, *words, **options):
        """`tallyproof ledger`, on this querier's machine."""
        return self.cli("ledger", *words, "--config", querier.home / "querier.toml", token=None, on=querier, **options)

    def client_env(self, token, urls=None):
        if not token:
            return self.env
        return {
            **self.env,
            "TALLYPROOF_URL": ",".join(urls or self.urls.values()),
            "TALLYPROOF_TOKEN": self.secrets[token],
            "TALLYPROOF_CA_CERT": str(self.dir / "fleet/ca.pem"),
        }

    def must(self, *words, keep_as=None, **options):
        reply = self.cli(*words, **options)
        if reply.status:
            raise RuntimeError(
                f"`tallyproof {' '.join(map(str, words))}` failed: see the last `cli` line of the history"
            )
        if keep_as:
            self.secrets[keep_as] = reply.raw.decode().strip()

    def is_ready(self, querier):
        return querier.is_running and self.call(querier, "GET", "/readyz", recorded=False).status == 200

    def all_ready(self):
        return all(map(self.is_ready, self.queriers))

    def leader(self, role: str = "leader"):
        """The ledger's leader or the sweeper, or any querier if none is named within a few seconds."""
        return self.nodes.get(wait_until(lambda: self.get("/v1/status").get(role), 3), self.queriers[0])

    def layout(self):
        """The top relays, and each store's relays with their parents."""
        registry = wait_until(lambda: self.get("/v1/fleet"), 30)["registry"]
        relays = registry["relays"]
        node = lambda at: self.nodes[relays[at]["name"]]
        top = [node(at) for at, relay in enumerate(relays) if relay["layer"] == 0 and not relay["removed"]]
        return top, {
            store["name"]: {node(at): list(map(node, relays[at]["parents"])) for at in store["relays"]}
            for store in registry["stores"]
        }

    def shut_down(self):
        in_parallel(Node.kill, list(self.nodes.values()))
