//! The farewells of simulated hosts, which the supervisor sends for them. They meet the loss and the
//! outages of their stores' uplinks, but not their queues.

use std::{collections::HashMap, io, net::IpAddr, thread};

use tallyproof_net::{Clock, Intake, Link, UdpLink};
use tallyproof_protocol::{
    Datagram, Node, Outbox,
    farewell::{Farewell, Leaver},
    wire::Frame,
};
use tallyproof_registry::{AgentId, Credentials, StoreId};

use crate::{absence::unix_ms, link::LinkModel, uneven::loss_at};

/// One socket's buffer has room for the replies to this many.
const HOSTS_PER_SOCKET: usize = 4096;

/// All hosts begin at once. Returns those whose farewell was not acknowledged.
pub fn say(
    hosts: &[(Credentials, Farewell)],
    ip: IpAddr,
    links: &LinkModel,
) -> io::Result<Vec<AgentId>> {
    thread::scope(|scope| {
        let start = |some| scope.spawn(move || say_on_one_socket(some, ip, links));
        let threads = Vec::from_iter(hosts.chunks(HOSTS_PER_SOCKET).map(start));
        let unsaved = threads.into_iter().map(|it| it.join().expect("it does not panic"));
        Ok(unsaved.collect::<io::Result<Vec<_>>>()?.concat())
    })
}

fn say_on_one_socket(
    hosts: &[(Credentials, Farewell)],
    ip: IpAddr,
    links: &LinkModel,
) -> io::Result<Vec<AgentId>> {
    let (mut link, clock) =
        (UdpLink::with_intake((ip, 0).into(), Intake::WHOLE_FLEET)?, Clock::start());
    let begin = |(credentials, farewell): &(Credentials, Farewell)| {
        let config = &credentials.store_config;
        let leaver = Leaver::new(clock.now(), credentials, *farewell, config.direct.clone());
        (credentials.agent, (config.store, leaver))
    };
    let mut leavers: HashMap<_, _> = hosts.iter().map(begin).collect();
    let survives = |store: StoreId| !rand::random_bool(loss_at(links, store, unix_ms()));
    let mut out = Outbox::default();
    while let Some(due) = leavers.values().filter_map(|it| it.1.wake_at()).min() {
        link.receive(Some(clock.instant(due)), &mut |from, bytes| {
            let host = Frame::parse(bytes).and_then(|it| leavers.get_mut(&AgentId(it.id)));
            // On uneven uplinks a querier loses nothing itself.
            if let Some((_, leaver)) =
                host.filter(|it| !links.uneven.has_uplinks() || survives(it.0))
            {
                leaver.receive(clock.now(), from, bytes, &mut out);
            }
        })?;
        let now = clock.now();
        for (store, leaver) in
            leavers.values_mut().filter(|it| it.1.wake_at().is_some_and(|at| at <= now))
        {
            leaver.wake(now, &mut out);
            let left = |copies| (0..copies).filter(|_| survives(*store)).count() as u8;
            link.send_all(out.iter().map(|it| Datagram { copies: left(it.copies), ..it }));
            out.clear();
        }
    }
    Ok(leavers.into_iter().filter(|it| !it.1.1.is_saved()).map(|it| it.0).collect())
}
