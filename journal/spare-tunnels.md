# Tunnels for hosts whose relays answer

A host now opens a tunnel to each querier that gives no reply by UDP, whatever its relays do. If they answer, the tunnel is a *spare*.

## The problem

One relay's welcome kept [tunnels](tunnels.md) shut. So where a firewall admitted relays and blocked the queriers' UDP port, relays could hide every match from a `verified` count, though HTTPS was open. And a host that reached some querier, but not the sweeper, opened none.

## Options

The figures are arithmetic for 400,000 hosts, and none was measured at that size.

| Option | Why not |
|---|---|
| Open the usual tunnels whenever the queriers are silent | One firewall rule for all stores would bring 800,000 tunnels to each querier, which has room for 131,072. They would keep out hosts that have no other way, and every sweep would ask 65,536 hosts over TCP. |
| Open one only to the sweeper | A takeover leaves a gap, and relays choose which sweeps a host sees. |
| Open one once sweeps stop | Relays can pass every sweep on, and drop only the reply. |
| Say in each knock whether relays answer | The querier must know it earlier, when it gives a tunnel its place. |
| **One spare for each silent querier, named as such when it is opened** | |

A spare has another port in its address, so the sweeper treats its host as any other: it asks by the tunnel only if relays do not bring the host, and within the bound. Spares may have half of the room, which is 65,536 hosts if the limit of open files allows.
If the relays fall silent too, the host opens the usual two, and drops its spare only once one of those is open. A tunnel that has been open is closed only by that querier's reply by UDP.

## A querier that is down

It is silent for every host, so all of them want a spare to it. With the old pauses of up to a minute, it would come back to 13,000 attempts a second, until the next knocks. So a host waits a random time of up to a second for every 250 hosts, and up to four times that after failures. That is at most 500 attempts a second, and in a fleet of 500 hosts it costs no time. At 400,000 a blocked store takes up to 27 minutes to get its spares.

Tunnels that have been open reconnect within a second for every 50 hosts, from 5 to 60 s. That was 60 s for any fleet.

## On real programs

A store's firewall blocked the queriers' UDP port, and then the relays' too. For the next 24 s, 0.3.0 left the host out of all 12 answers. With a spare it was in all 20 answers of 40 s.

## What is left

- Relays can still hide a host before its spare opens, beyond the room for spares, if its agent is 0.3.0 or older, and during a flood that is too short or too slight to silence its knocks.
- A copy that reaches only relays and keeps silent is still not found beside an original that has no relay.

**Tests.** `a_host_wants_a_spare_tunnel_where_only_its_relays_are_in_reach_and_they_cannot_hide_it` in `crates/protocol/tests/fleet/tunnels.rs`, and `spare_tunnels_leave_half_of_the_room_to_hosts_that_have_no_other_way` in `crates/querier/src/tunnels.rs`.
