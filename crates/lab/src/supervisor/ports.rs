//! Lets several labs share a machine. A lab claims ports in blocks, by listening on the first TCP
//! port of each, so that nobody takes the port of a node that is down for a while.

use std::{
    io,
    net::{IpAddr, TcpListener, UdpSocket},
    ops::Range,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;

use crate::{Plan, plan::USUAL_FIRST_PORT};

const BLOCK: usize = 128;
/// Both ranges are below the kernel's ephemeral ports.
const RANGES: [Range<usize>; 2] =
    [USUAL_FIRST_PORT as usize..16_384, USUAL_FIRST_PORT as usize..32_768];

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
    for range in RANGES {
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

fn try_claim(ip: IpAddr, ports: Range<usize>) -> io::Result<Claim> {
    let listen = |port: usize| TcpListener::bind((ip, port as u16));
    let blocks = ports.clone().step_by(BLOCK).map(listen).collect::<io::Result<_>>()?;
    ports.clone().take(BLOCK).skip(1).try_for_each(|port| listen(port).map(drop))?;
    ports.into_iter().try_for_each(|port| UdpSocket::bind((ip, port as u16)).map(drop))?;
    Ok(Claim { _blocks: blocks })
}
