# A neighbour's spare tunnel vouched for a host that a firewall blocked

**State:** fixed

**Found by** the audit's row A6, when it played its firewall several times in a row.

**How it showed.** A firewall dropped the path with no relay, and some hosts had opened [spare tunnels](../spare-tunnels.md). Relays then hid a match that had no spare yet. The count of 0 was `verified`, with no word that the path was down. The host was listed as unheard, and the interval held it. The row broke in 46 of 508 answers.

**Cause.** A missing host's silence on that path shows that it has stopped only if a neighbour, the *canary*, replies there. Any reply counted. But one by a tunnel shows only that HTTPS works, and the missing host had been asked by UDP. So spare tunnels took away a warning that 0.3.0 gave.

**Fix.** A reply by a tunnel speaks only for hosts that are asked by tunnels. The same mistake was in two more places: a neighbour's knocks spoke for a host with no address, and a successor inherited tries that only a tunnel's reply had shown to be fair. Both now need UDP.

**Cost.** Where only some of a store's hosts use tunnels, the canary may be one of those. A dead host then brings `direct_path_down` to that answer for no need. A successor asks the missing hosts of a store that is all on tunnels afresh.

**Test.** `a_neighbours_spare_tunnel_does_not_show_that_a_hidden_host_could_have_replied` in `crates/protocol/tests/fleet/tunnels.rs`. **The scene was not played again on real programs.**
