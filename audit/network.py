"""A network for the fleet. Every node has a namespace of its own, and ours is the router between them.

Each store is a bridge, so its hosts find each other by broadcast. The router and the bridges lose a fifth of all UDP.
The path with no relay crosses the same router, so it has the same loss and the same cuts.
Our clients are on the router, and can always reach every querier that is running.
"""

import random
import re
import socket
import subprocess
import threading
import time
from collections.abc import Sequence

from . import sites

ROUTER = "10.0.0.1"
LOSS_PERCENT = 20
ANYONE = "*"
DIRECT_PORT = 7541  # The queriers' end of the path with no relay.
HTTPS_PORT = 7441


def shell(*command, stdin=None):
    done = subprocess.run(command, input=stdin, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f"`{' '.join(command)}` failed: {done.stderr.strip()}")
    return done.stdout


class Network:
    def __init__(self, record, has_sites: bool):
        self.record, self.lock, self.has_sites = record, threading.Lock(), has_sites
        self.addresses, self.on_lan, self.cuts, self.cuts_made = {ANYONE: "0.0.0.0/0"}, {ANYONE}, {}, 0
        shell("mount", "-t", "tmpfs", "none", "/run")  # For `ip netns`. The mount is private to this run.
        shell("ip", "-batch", "-", stdin=f"link set lo up\naddress add {ROUTER}/32 dev lo\n")
        shell("sysctl", "-w", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.send_redirects=0")
        subprocess.run(
            ["sysctl", "-w", "net.bridge.bridge-nf-call-iptables=0"], capture_output=True
        )  # Or LANs would lose twice.
        lose = f"meta l4proto udp counter\nmeta l4proto udp numgen random mod 100 < {LOSS_PERCENT} counter drop"
        count_direct = f"udp sport {DIRECT_PORT} counter\nudp dport {DIRECT_PORT} counter"
        shell(
            "nft",
            "-f",
            "-",
            stdin=f"""
            table ip wan {{
                chain loss {{ type filter hook forward priority 0\n{lose}\n}}
                chain before {{ type filter hook forward priority -1\n{count_direct}\n}}
                chain after {{ type filter hook forward priority 1\n{count_direct}\n}}
                chain cuts {{ type filter hook postrouting priority 0\n}}
            }}
            table bridge lan {{
                chain loss {{ type filter hook forward priority 0\n{lose}\n}}
                chain cuts {{ type filter hook forward priority 1\n}}
            }}\n""",
        )
        if has_sites:
            shell("ip", "-batch", "-", stdin=sites.start_delay())
            shell("sysctl", "-w", *(f"net.ipv4.conf.{it}.rp_filter=0" for it in ("all", sites.DEVICE)))

    def add_lan(self, name, prefix):
        """In a cut, a LAN's name stands for its uplink."""
        self.addresses[name] = f"{prefix}.0/24"
        # Without a hardware address of its own, a bridge takes that of a new port, and its hosts lose their gateway.
        hardware = "02:00:00:" + ":".join(f"{int(part):02x}" for part in prefix.split("."))
        shell(
            "ip",
            "-batch",
            "-",
            stdin=f"link add {name} address {hardware} type bridge\naddress add {prefix}.1/24 dev {name}\nlink "
            f"set {name} up\n",
        )

    def add_machine(self, name, address, lan=None):
        gateway = address.rsplit(".", 1)[0] + ".1"
        attach = f"link set {name} master {lan}" if lan else f"address add {gateway}/24 dev {name}"
        shell(
            "ip",
            "-batch",
            "-",
            stdin=f"netns add {name}\nlink add {name} type veth peer name eth0 netns {name}\n{attach}\nlink set "
            f"{name} up\n",
        )
        # With `gso_max_segs 1` the copies of a datagram are split before they leave, as by a network card, and are lost
        # one by one.
        shell(
            "ip",
            "-n",
            name,
            "-batch",
            "-",
            stdin="link set lo up\nlink set eth0 gso_max_segs 1\nlink set eth0 up\n"
            f"address add {address}/24 broadcast + dev eth0\nroute add default via {gateway}\n",
        )
        self.addresses[name] = address
        if lan:
            self.on_lan.add(name)
        elif self.has_sites and name.startswith("q"):
            shell("ip", "-batch", "-", stdin=sites.routes(name, address))

    def cut(self, senders, receivers, udp_only=False, both_ways=True, direct_only=False, no_https=()):
        """Drops packets from the senders to the receivers until `mend` is given the number that this returns."""
        with self.lock:
            self.cuts_made += 1
            began, number = time.time(), self.cuts_made
            self.cuts[number] = dict(
                senders=sorted(senders),
                receivers=sorted(receivers),
                udp_only=udp_only,
                both_ways=both_ways,
                direct_only=direct_only,
                no_https=sorted(no_https),
            )
            self._apply()
            self.record.add("cut", t=began, t1=time.time(), number=number, **self.cuts[number])
            return number

    def hide(self, hosts):
        """Drops all UDP to and from these hosts, on their LANs too, and even with machines that are added later."""
        return self.cut(hosts, [ANYONE], udp_only=True)

    def block_direct_path(self, stores: list[str], no_https: Sequence[str] = ()) -> int:
        """As a firewall would that lets nothing out of these stores to that port, and nothing in from it. The hosts in
        `no_https` cannot reach the queriers' HTTPS port either, so no tunnel takes them round it."""
        return self.cut(stores, [ANYONE], direct_only=True, no_https=no_https)

    def mend(self, number):
        with self.lock:
            began = time.time()
            if self.cuts.pop(number, None):
                self._apply()
                self.record.add("mend", t=began, t1=time.time(), number=number)

    def _apply(self):
        rules = ["flush chain ip wan cuts", "flush chain bridge lan cuts"]
        for cut in self.cuts.values():
            if hosts := ", ".join(self.addresses[name] for name in cut["no_https"]):
                rules.append(f"add rule ip wan cuts ip saddr {{ {hosts} }} tcp dport {HTTPS_PORT} drop")
            drop = "meta l4proto udp drop" if cut["udp_only"] else "drop"
            ways = [((cut["senders"], cut["receivers"]), "dport"), ((cut["receivers"], cut["senders"]), "sport")]
            for ends, port in ways[: 1 + cut["both_ways"]]:
                if cut["direct_only"]:
                    drop = f"udp {port} {DIRECT_PORT} drop"
                senders, receivers = (", ".join(self.addresses[name] for name in end) for end in ends)
                rules.append(f"add rule ip wan cuts ip saddr {{ {senders} }} ip daddr {{ {receivers} }} {drop}")
                senders, receivers = (", ".join(f'"{name}"' for name in end if name in self.on_lan) for end in ends)
                if senders and receivers:
                    ports = [
                        f"{side} {{ {names} }}"
                        for side, names in (("iifname", senders), ("oifname", receivers))
                        if ANYONE not in names
                    ]
                    rules.append(f"add rule bridge lan cuts {' '.join(ports)} {drop}")
        shell("nft", "-f", "-", stdin="\n".join(rules) + "\n")

    def connections_to(self, querier: str) -> list[tuple[str, int, int]]:
        """Each open connection from a host to this querier: the host, its port, and the bytes that have arrived."""
        names = {address: name for name, address in list(self.addresses.items()) if name in self.on_lan}
        rows = shell("ss", "--net", querier, "-HOtin", "state", "established", f"sport = :{HTTPS_PORT}")
        found = re.findall(rf":{HTTPS_PORT} +([\d.]+):(\d+)(?:.* bytes_received:(\d+))?", rows)
        return [(names[address], int(port), int(size or 0)) for address, port, size in found if address in names]

    def counters(self):
        """How many datagrams were sent and lost, to show that the loss is real."""

        def packets(*chain: str) -> list[int]:
            words = shell("nft", "list", "chain", *chain).split()
            return [int(words[at + 1]) for at, word in enumerate(words) if word == "packets"]

        sent, passed = (sum(packets("ip", "wan", chain)) for chain in ("before", "after"))
        return {
            "WAN": dict(zip(("sent", "lost"), packets("ip", "wan", "loss"))),
            "LAN": dict(zip(("sent", "lost"), packets("bridge", "lan", "loss"))),
            "path with no relay": dict(sent=sent, lost=sent - passed),
        }

    def overhear(self, seconds, most=20_000):
        """The UDP packets that nodes send each other through the router, for `replay`."""
        packets, until = [], time.time() + seconds
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as tap:
            tap.settimeout(0.2)
            while time.time() < until and len(packets) < most:
                try:
                    packet, (_, _, whose, *_) = tap.recvfrom(2048)
                except TimeoutError:
                    continue
                if whose == socket.PACKET_HOST and packet[9] == socket.IPPROTO_UDP:
                    packets.append(
                        packet[:26] + b"\0\0" + packet[28:]
                    )  # No checksum, since a veth leaves it unfinished.
        return packets

    def replay(self, packets, seconds, seed):
        """Sends the packets again in a random order, each from its first sender's address."""
        packets, began = random.Random(seed).sample(packets, len(packets)), time.time()
        with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw:
            for at, packet in enumerate(packets):
                try:
                    raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
                except OSError:
                    pass  # A cut dropped it.
                if at % 50 == 0:
                    time.sleep(max(0, began + seconds * at / len(packets) - time.time()))
