//! Finding the host's segment: the IPv4 subnet of the interface that leads to its relays.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ipnet::Ipv4Net;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

use crate::platform::attachment::{Attachment, NoLan, ends};

/// `local` is the address that the agent's own socket is bound to. Nothing is sent.
pub fn discover(local: IpAddr, relays: &[SocketAddr]) -> Result<Attachment, NoLan> {
    let (source, relay) =
        relays.iter().find_map(|&relay| ends(local, relay)).ok_or(NoLan::NoRoute)?;
    let (interface, address) = getifaddrs()
        .into_iter()
        .flatten()
        .find_map(|it| {
            let (ip, mask) =
                (it.address?.as_sockaddr_in()?.ip(), it.netmask?.as_sockaddr_in()?.ip());
            let address = Ipv4Net::with_netmask(ip, mask).ok()?;
            // An address may have a label, as in `eth0:1`.
            let name = it.interface_name.split(':').next()?.to_owned();
            (ip == source && can_broadcast(it.flags, address)).then_some((name, address))
        })
        .ok_or(NoLan::NoBroadcast)?;
    let table = |name| fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default();
    let gateway = match gateway(&table("route"), &interface, relay) {
        Some(ip) => hardware_address(&table("arp"), &interface, ip).ok_or(NoLan::NoGateway)?,
        None => String::new(),
    };
    Ok(Attachment { interface, address, gateway })
}

fn can_broadcast(flags: InterfaceFlags, address: Ipv4Net) -> bool {
    flags.contains(InterfaceFlags::IFF_BROADCAST | InterfaceFlags::IFF_RUNNING)
        && !flags.intersects(InterfaceFlags::IFF_LOOPBACK | InterfaceFlags::IFF_POINTOPOINT)
        && address.prefix_len() < 31
}

/// The next hop of the interface's best route to `relay`, going by `/proc/net/route`.
fn gateway(routes: &str, interface: &str, relay: Ipv4Addr) -> Option<Ipv4Addr> {
    let ip = |hex| u32::from_str_radix(hex, 16).ok().map(|it| Ipv4Addr::from(it.to_ne_bytes()));
    let routes = rows(routes).filter_map(|row| {
        let [name, to, via, _, _, _, metric, mask, ..] = row[..] else { return None };
        let network = Ipv4Net::with_netmask(ip(to)?, ip(mask)?).ok()?;
        let rank = (network.prefix_len(), -metric.parse::<i64>().ok()?);
        (name == interface && network.contains(&relay)).then_some((rank, ip(via)?))
    });
    routes.max().map(|(_, via)| via).filter(|via| !via.is_unspecified())
}

/// Looks up `ip` in `/proc/net/arp`, where an unresolved entry has flags of 0.
fn hardware_address(neighbours: &str, interface: &str, ip: Ipv4Addr) -> Option<String> {
    rows(neighbours).find_map(|row| {
        let [of, _, flags, address, _, name] = row[..] else { return None };
        (of.parse() == Ok(ip) && name == interface && flags != "0x0").then(|| address.to_owned())
    })
}

fn rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
    table.lines().skip(1).map(|line| line.split_whitespace().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_running_broadcast_interface_with_room_for_neighbours_is_a_lan() {
        use InterfaceFlags as F;
        let ethernet = F::IFF_BROADCAST | F::IFF_RUNNING;
        for (flags, address, expected) in [
            (ethernet, "10.0.0.5/24", true),
            (ethernet, "10.0.0.5/30", true),
            (ethernet, "10.0.0.5/31", false),
            (ethernet, "10.0.0.5/32", false),
            (F::IFF_BROADCAST, "10.0.0.5/24", false),
            (F::IFF_POINTOPOINT | F::IFF_RUNNING, "10.0.0.5/24", false),
            (F::IFF_LOOPBACK | F::IFF_RUNNING, "127.0.0.1/8", false),
        ] {
            assert_eq!(can_broadcast(flags, address.parse().unwrap()), expected, "{address}");
        }
    }

    #[test]
    #[cfg(target_endian = "little")]
    fn the_gateway_is_that_of_the_longest_prefix_and_then_the_lowest_metric() {
        let routes = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT
            eth0 00000000 0100000A 0003 0 0 100 00000000 0 0 0
            eth0 00000000 0200000A 0003 0 0 600 00000000 0 0 0
            eth0 006433C6 0300000A 0003 0 0 900 00FFFFFF 0 0 0
            eth0 0000000A 00000000 0001 0 0 100 00FFFFFF 0 0 0
            eth1 00000000 0101000A 0003 0 0 0 00000000 0 0 0";
        let via = |relay: [u8; 4]| gateway(routes, "eth0", relay.into()).map(|it| it.octets());
        assert_eq!(via([192, 0, 2, 1]), Some([10, 0, 0, 1]));
        assert_eq!(via([198, 51, 100, 1]), Some([10, 0, 0, 3]));
        assert_eq!(via([10, 0, 0, 9]), None);
    }
}
