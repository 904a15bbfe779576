"""Three sites, and the delay between their queriers.

Not every kernel has `netem`, so packets between sites are routed through a TUN device. This file, run as a program,
holds each one there for a while. It could not keep up with the datagrams of relays too.
"""

import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque

SITES = "alpha", "beta", "gamma"
ONE_WAY_S = 0.03
DEVICE = "delay"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def site_of(name: str) -> str:
    """Of a querier or a relay, which are dealt out by their numbers. No site has a majority of the queriers."""
    return SITES[int(name[1:]) % len(SITES)]


def _table(site: str) -> int:
    return 100 + SITES.index(site)


def start_delay() -> str:
    """Returns the commands for `ip -batch` that bring the device up. The process ends with the run's namespace."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
    subprocess.Popen([sys.executable, "-BP", __file__], stdin=device)
    os.close(device)
    return f"link set {DEVICE} txqueuelen 20000 up\n"


def routes(name: str, address: str) -> str:
    """The commands for `ip -batch` that put a querier in its site."""
    own = site_of(name)
    return f"rule add iif {name} table {_table(own)}\n" + "".join(
        f"route add {address} dev {DEVICE} table {_table(site)}\n" for site in SITES if site != own
    )


def _delay(device: int) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([device], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]:
            held.append((time.monotonic() + ONE_WAY_S, os.read(device, 2048)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


if __name__ == "__main__":
    os.nice(-10)  # A real link does not wait for a core.
    _delay(sys.stdin.fileno())
