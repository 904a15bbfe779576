//! The farewells of simulated hosts, which the supervisor sends for them. They cross their stores'
//! uplinks, whose queues they share with each other, but not with sweeps.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    io,
    net::IpAddr,
    thread,
    time::Instant,
};

use tallyproof_net::{Clock, Intake, Link, UdpLink};
use tallyproof_protocol::{
    Datagram, Node, Outbox,
    farewell::{Farewell, Leaver},
    wire::Frame,
};
use tallyproof_registry::{AgentId, Credentials};

use crate::{
    link::{LinkModel, Uplinks},
    uneven::Direction::{Down, Up},
};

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
        Leaver::new(clock.now(), credentials, *farewell, credentials.store_config.direct.clone())
    };
    let mut leavers = Vec::from_iter(hosts.iter().map(begin));
    let seats = HashMap::<_, _>::from_iter(hosts.iter().map(|it| it.0.agent).zip(0..));
    let stores = Vec::from_iter(hosts.iter().map(|it| it.0.store_config.store));
    let mut uplinks = Uplinks::new(*links, AgentId(0), &stores);
    let (mut crossing, mut out) = (BinaryHeap::new(), Outbox::default());
    while let Some(due) = leavers.iter().filter_map(Leaver::wake_at).min() {
        let arrives = crossing.peek().map(|Reverse((at, _))| *at);
        let until = arrives.into_iter().fold(clock.instant(due), Instant::min);
        link.receive(Some(until), &mut |from, bytes| {
            let Some(&seat) = Frame::parse(bytes).and_then(|it| seats.get(&AgentId(it.id))) else {
                return;
            };
            // On even uplinks the querier has drawn this loss itself.
            let carried = match links.uneven.has_uplinks() {
                true => uplinks.carry((Down, seat), (bytes, 1)),
                false => Some((1, Instant::now())),
            };
            let reply = |(copies, at)| Reverse((at, (Down, seat, from, bytes.to_vec(), copies)));
            crossing.extend(carried.map(reply));
        })?;
        let now = clock.now();
        while crossing.peek().is_some_and(|Reverse((at, _))| *at <= Instant::now())
            && let Some(Reverse((_, (way, seat, peer, bytes, copies)))) = crossing.pop()
        {
            match way {
                Up => link.send_all([Datagram { to: peer, bytes: &bytes, copies }]),
                Down => leavers[seat].receive(now, peer, &bytes, &mut out),
            }
        }
        for (seat, leaver) in leavers.iter_mut().enumerate() {
            leaver.wake(now, &mut out);
            for Datagram { to, bytes, copies } in out.iter() {
                let farewell = |(copies, at)| Reverse((at, (Up, seat, to, bytes.to_vec(), copies)));
                crossing.extend(uplinks.carry((Up, seat), (bytes, copies)).map(farewell));
            }
            out.clear();
        }
    }
    let unsaved = hosts.iter().zip(leavers).filter(|it| !it.1.is_saved());
    Ok(unsaved.map(|it| it.0.0.agent).collect())
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, net::Ipv4Addr, net::UdpSocket, time::Duration};

    use tallyproof_registry::{Registry, SecretKey, Settings, StoreId};

    use super::*;
    use crate::{
        Ingredient, Seed, Uneven,
        uneven::{Class, Uplink},
    };

    #[test]
    fn the_farewells_of_one_store_come_no_faster_than_its_uplink_carries_them() {
        let uneven = Uneven::new(Seed(1), &[Ingredient::Rate]);
        let links = LinkModel { loss: 0.0, uneven, ..LinkModel::LARKSPUR };
        let is_dsl = |&store: &StoreId| Uplink::new(links, store).class == Class::Dsl;
        let (dsl, key) = ((0..).map(StoreId).find(is_dsl).unwrap(), SecretKey::from_seed([1; 32]));
        let querier = UdpSocket::bind("127.0.0.1:0").unwrap();
        querier.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut registry = Registry::new(key.public(), Settings::default());
        let store = registry.add_store("s".into());
        let host = |n| {
            let agent = registry.add_agent(format!("h{n}"), "west".into(), store, key.public());
            let mut credentials = registry.credentials(&key, agent);
            credentials.store_config.store = dsl;
            credentials.store_config.direct = vec![querier.local_addr().unwrap()];
            (credentials, Farewell { serial: 1, run: 0, turn: 0 })
        };
        let (hosts, began) = (Vec::from_iter((0..200).map(host)), Instant::now());
        let took = thread::scope(|scope| {
            scope.spawn(|| say(&hosts, Ipv4Addr::LOCALHOST.into(), &links).unwrap());
            let (mut heard, mut bytes) = (HashSet::new(), [0; 1500]);
            while heard.len() < 50 {
                let length = querier.recv(&mut bytes).unwrap();
                heard.insert(Frame::parse(&bytes[..length]).unwrap().id);
            }
            began.elapsed()
        });
        // Each takes over 0.4 ms of a line that sends 1 Mbit/s.
        assert!(took >= Duration::from_millis(20 + u64::from(links.delay_ms)), "{took:?}");
    }
}
