# A host with no UDP had tunnels only to the URLs that it was enrolled with

**State:** fixed

**Found by** a model testing how hosts are reached.

**How it showed.** The guide enrols hosts with three of five URLs. While the fourth or fifth querier swept, such a host was left out of `verified` counts. And a running host that lost UDP was unheard for up to 209 s.

**Cause.** Tunnels went by `queriers` in `agent.toml`. Only one knock in eight wanted a reply, and nothing else made a host test its paths.

**Fix.** The reply to a check-in has every querier's URL, so an agent that is upgraded learns them too. A tunnel now belongs to one querier. It tries the fleet's URL for that, and then those of the host's own that the fleet does not know, since a proxy may allow only those. The request names the querier, and any other refuses it. When sweeps stop, a host's next knocks want replies. That adds no knock unless one is lost.

**Tests.** `a_host_with_no_udp_that_was_enrolled_with_one_url_has_tunnels_to_every_querier` in `crates/tallyproof/tests/fleet/tunnels.rs`, and `a_running_host_that_loses_udp_wants_a_tunnel_within_a_minute` in the protocol's.

**A wrong first try.** It looked for sweeps at one knock and none at the next. One real host in ten had only just started, never saw the first of those, and took 150 s.

**Found on the way.** With those knocks in every simulated fleet, `a_successor_keeps_what_the_path_with_no_relay_had_brought_and_the_tries_that_hosts_have_had` failed, as it does before this change with `RESEED=6`. A sweeper passes on a host's tries only if a top relay replies after them, and in a quiet sweep none may. The resumed answer is then `incomplete`. That is not mended. Simulated agents open no tunnels, so they do not send these knocks.

**Cost.** About 200 bytes in each check-in. The URLs are not saved, so after a restart a host has them within 10 s. Agents of 0.3.0 keep their short lists until they are upgraded.
