//! Lets several labs share a machine. A lab claims ports in blocks, by listening on the first TCP
//! port of each, so that nobody takes the port of a node that is down for a while.

use std::{
    fs, io,
    net::{IpAddr, TcpListener, UdpSocket},
    ops::Range,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

use crate::{Plan, plan::USUAL_FIRST_PORT};

const BLOCK: usize = 128;

/// The ports are ours until this is dropped.
pub(super) struct Claim {
    _blocks: Vec<TcpListener>,
}

/// Claims the plan's ports, or finds some if it has none yet.
pub(super) fn claim(plan: &mut Plan) -> Result<Claim> {
    let (ip, count) = (plan.own_ip(), plan.ports());
    if plan.first_port != 0 {
        let ports = usize::from(plan.first_port)..usize::from(plan.first_port) + count;
        // The last run's processes may still be dying.
        for _ in 0..50 {
            match try_claim(ip, ports.clone()) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                _ => break,
            }
            thread::sleep(Duration::from_millis(100));
        }
        return try_claim(ip, ports.clone()).with_context(|| {
            format!("this fleet needs ports {} to {} of {ip}", ports.start, ports.end - 1)
        });
    }
    for range in ranges() {
        let mut firsts: Vec<_> =
            (range.start..range.end.saturating_sub(count)).step_by(BLOCK).collect();
        // A stopped lab will want its ports back, so choose at random to make taking them unlikely.
        firsts.shuffle(&mut rand::rng());
        for first in firsts {
            if let Ok(claim) = try_claim(ip, first..first + count) {
                plan.first_port = first as u16;
                return Ok(claim);
            }
        }
    }
    anyhow::bail!("no {count} ports in a row are free: stop another lab, or use fewer relays")
}

/// In order of preference. Only the last can have the kernel's ephemeral ports, which the agents' sockets need.
fn ranges() -> [Range<usize>; 4] {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut ends = text.split_whitespace().filter_map(|it| it.parse::<usize>().ok());
    let (low, high) = ends.next().zip(ends.next()).unwrap_or((32_768, 60_999));
    let first = usize::from(USUAL_FIRST_PORT);
    [first..low.min(16_384), first..low, (high + 1).next_multiple_of(BLOCK)..1 << 16, first..32_768]
}

fn try_claim(ip: IpAddr, ports: Range<usize>) -> io::Result<Claim> {
    let listen = |port: usize| TcpListener::bind((ip, port as u16));
    let blocks = ports.clone().step_by(BLOCK).map(listen).collect::<io::Result<_>>()?;
    ports.clone().take(BLOCK).skip(1).try_for_each(|port| listen(port).map(drop))?;
    ports.into_iter().try_for_each(|port| UdpSocket::bind((ip, port as u16)).map(drop))?;
    Ok(Claim { _blocks: blocks })
}
