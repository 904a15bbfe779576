"""What the queriers' kernels showed of hosts' TCP connections, which is all that the audit knows of tunnels."""

import itertools
from collections import Counter
from collections.abc import Callable
from typing import Any

TUNNEL_IS_SEEN_S = 2  # How long before its first sample a tunnel may have been open, or after its last.


class Connections:
    def __init__(self, samples: list[dict[str, Any]], is_down: Callable[[str, float, float], bool]):
        self._held: list[tuple[float, float, set[tuple[str, str]]]] = []
        self._traffic: list[tuple[float, float, set[tuple[str, str]]]] = []
        sizes = [
            {(host, querier, port): size for querier, rows in it["to"].items() for host, port, size in rows}
            for it in samples
        ]
        sizes = [{}, *sizes, {}]
        # A check-in is over before its second sample, or stands still.
        in_use = {it for one, other in itertools.pairwise(sizes) for it in one if other.get(it, 0) > one[it]}
        for at, sample in enumerate(samples):
            (before, now, after), t, t1 = sizes[at : at + 3], sample["t"], sample["t1"]
            since = max(samples[at - 1]["t"] if at else 0, t - TUNNEL_IS_SEEN_S)
            until = min([t1 + TUNNEL_IS_SEEN_S, *(it["t1"] for it in samples[at + 1 : at + 2])])
            for a, b, other in (since, t1, before), (t, until, after):
                self._traffic.append((a, b, {it[:2] for it in now if it in in_use and other.get(it) != now[it]}))
            held = Counter(it[:2] for it in now if it in before or it in after)
            pairs = {it for it, n in held.items() if n >= 2 and not is_down(it[1], t, t1)}
            self._held.append((t - TUNNEL_IS_SEEN_S, t1 + TUNNEL_IS_SEEN_S, pairs))

    def with_two(self, a: float, b: float) -> set[tuple[str, str]]:
        """Each host and querier that kept two connections."""
        return {pair for since, until, pairs in self._held if since <= b and a <= until for pair in pairs}

    def with_two_to_several(self, a: float, b: float) -> set[str]:
        """The hosts that kept two connections to each of several queriers, as one does that has no relay."""
        near = (Counter(it[0] for it in pairs) for since, until, pairs in self._held if since <= b and a <= until)
        return {host for queriers_of in near for host, queriers in queriers_of.items() if queriers >= 2}

    def carrying(self, a: float, b: float) -> set[tuple[str, str]]:
        """Each host and querier, if a lasting connection between them brought bytes, opened or closed between the
        samples around this period."""
        return {pair for since, until, pairs in self._traffic if since <= b and a <= until for pair in pairs}
