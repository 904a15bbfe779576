//! The least that a question to every agent could cost on this machine: one delivered datagram
//! each, sent and received by busy threads that do nothing else.

use std::{io, net::Ipv4Addr, thread};

use anyhow::Result;
use tallyproof_net::UdpLink;
use tallyproof_protocol::Datagram;

use crate::{Plan, meter};

/// About the size of a signed query.
const DATAGRAM_BYTES: usize = 320;
const DATAGRAMS_PER_THREAD: usize = 20_000;
/// Small enough for a socket of the default size.
const BATCH: usize = 50;

#[derive(Clone, Copy, serde::Serialize)]
pub(super) struct Floor {
    pub datagram_us: f64,
    /// The CPU time to send enough datagrams that, after loss, one arrives for each agent.
    pub cpu_s: f64,
}

/// Every core sends to the next and reads from the one before.
pub(super) fn measure(plan: &Plan) -> Result<Floor> {
    let cores = thread::available_parallelism()?.get();
    let bind = |_| UdpLink::bind((Ipv4Addr::LOCALHOST, 0).into());
    let mut links = (0..cores).map(bind).collect::<io::Result<Vec<_>>>()?;
    let mut next = links.iter().map(UdpLink::local_address).collect::<io::Result<Vec<_>>>()?;
    next.rotate_left(1);

    let exchange = |link: &mut UdpLink, to| {
        let start_us = meter::thread_cpu_us();
        for _ in 0..DATAGRAMS_PER_THREAD / BATCH {
            link.send_all([Datagram { to, bytes: &[0; DATAGRAM_BYTES], copies: 1 }; BATCH]);
            let _ = link.drain(|_| ());
        }
        meter::thread_cpu_us() - start_us
    };
    let cpu_us: u64 = thread::scope(|scope| {
        let spawn = |(link, to)| scope.spawn(move || exchange(link, to));
        let threads: Vec<_> = links.iter_mut().zip(next).map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("sending does not panic")).sum()
    });
    let datagram_us = cpu_us as f64 / (cores * DATAGRAMS_PER_THREAD) as f64;
    let datagrams = plan.agents as f64 / (1.0 - plan.link_model.loss);
    Ok(Floor { datagram_us, cpu_s: datagrams * datagram_us / 1e6 })
}
