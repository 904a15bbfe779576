use std::{
    net::SocketAddr,
    thread,
    time::{Duration, Instant},
};

use nix::{libc, setsockopt_impl, sockopt_impl, sys::socket::setsockopt};
use tallyproof_net::{Driver, Intake, Link, UdpLink};
use tallyproof_protocol::{Node, Outbox, Time};

fn bind() -> (UdpLink, SocketAddr) {
    let link = UdpLink::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = link.local_address().unwrap();
    (link, address)
}

fn collect(link: &mut UdpLink, count: usize) -> Vec<(SocketAddr, Vec<u8>)> {
    let (mut received, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(20));
    while received.len() < count && Instant::now() < deadline {
        link.receive(Some(deadline), &mut |from, bytes| received.push((from, bytes.to_vec())))
            .unwrap();
    }
    received
}

#[test]
fn every_copy_arrives_as_a_datagram_of_its_own() {
    for offload in [false, true] {
        let ((mut sender, from), (mut receiver, to)) = (bind(), bind());
        sender.set_offload(offload);
        let mut outbox = Outbox::default();
        outbox.push(to, b"never", 0);
        outbox.push(to, b"once", 1);
        outbox.push(to, &[7; 1200], 70);
        sender.send(&outbox);

        let mut expected = vec![(from, b"once".to_vec())];
        expected.resize(71, (from, vec![7; 1200]));
        assert_eq!(collect(&mut receiver, 71), expected);
    }
}

#[test]
fn a_sweeper_reads_thousands_of_replies_before_it_looks_at_its_timers() {
    let mut link = UdpLink::with_intake(([127, 0, 0, 1], 0).into(), Intake::WHOLE_FLEET).unwrap();
    let (to, mut outbox) = (link.local_address().unwrap(), Outbox::default());
    (0..10_000_u32).for_each(|number| outbox.push(to, &number.to_be_bytes(), 1));
    bind().0.send(&outbox);
    assert!(link.drain(|_| ()).unwrap(), "some were left unread");
}

#[test]
fn datagrams_of_mixed_sizes_keep_their_bounds_in_one_batch() {
    let ((mut sender, from), (mut receiver, to)) = (bind(), bind());
    sender.set_offload(true);
    let (mut outbox, mut expected) = (Outbox::default(), Vec::new());
    for (size, copies) in [(9, 1), (50, 1), (50, 3), (50, 1), (700, 1), (9, 2), (9, 1), (30, 1)] {
        outbox.push(to, &vec![copies; size], copies);
        expected.extend(vec![(from, vec![copies; size]); copies.into()]);
    }
    sender.send(&outbox);
    assert_eq!(collect(&mut receiver, expected.len()), expected);
}

#[test]
fn a_datagram_that_cannot_be_sent_does_not_hold_up_the_rest() {
    let ((mut sender, from), (mut receiver, to)) = (bind(), bind());
    let mut outbox = Outbox::default();
    outbox.push("[::1]:9".parse().unwrap(), b"wrong family", 2);
    outbox.push(to, b"fine", 1);
    sender.send(&outbox);

    assert_eq!(collect(&mut receiver, 1), [(from, b"fine".to_vec())]);
    assert_eq!(sender.unsent(), 2);
}

sockopt_impl!(NoChecksum, SetOnly, libc::SOL_SOCKET, libc::SO_NO_CHECK, bool);

#[test]
fn offload_is_on_until_the_kernel_refuses_it_and_no_copy_is_lost_then() {
    let ((mut sender, from), (mut receiver, to)) = (bind(), bind());
    let mut outbox = Outbox::default();
    outbox.push("127.0.0.1:0".parse().unwrap(), b"invalid, with or without offload", 2);
    sender.send(&outbox);
    assert!(sender.offloads());

    // Linux splits no packet that lacks a checksum.
    setsockopt(&sender, NoChecksum, &true).unwrap();
    outbox.clear();
    outbox.push(to, b"four", 4);
    outbox.push(to, b"four", 4);
    sender.send(&outbox);
    assert_eq!(collect(&mut receiver, 8), vec![(from, b"four".to_vec()); 8]);
    assert!(!sender.offloads());
}

#[test]
fn a_waker_ends_an_endless_wait() {
    let (mut link, _) = bind();
    let waker = link.waker();
    thread::spawn(move || waker.wake());
    link.receive(None, &mut |_, _| panic!("nothing was sent")).unwrap();
}

#[test]
fn a_timer_fires_no_sooner_than_asked_and_its_datagrams_are_sent() {
    struct Alarm(Option<Time>, SocketAddr);
    impl Node for Alarm {
        fn receive(&mut self, _: Time, _: SocketAddr, _: &[u8], _: &mut Outbox) {}
        fn wake(&mut self, now: Time, out: &mut Outbox) {
            assert!(now >= self.0.take().unwrap());
            out.push(self.1, b"ring", 1);
        }
        fn wake_at(&self) -> Option<Time> {
            self.0
        }
    }

    let ((link, from), (mut receiver, to)) = (bind(), bind());
    let mut driver = Driver::new(link);
    let mut alarm = Alarm(Some(driver.now() + Duration::from_millis(20)), to);
    while alarm.0.is_some() {
        driver.run_once(&mut alarm).unwrap();
    }
    assert_eq!(collect(&mut receiver, 1), [(from, b"ring".to_vec())]);
}

#[test]
fn a_driver_rests_among_a_few_datagrams_and_not_under_a_flood() {
    struct Counter(usize);
    impl Node for Counter {
        fn receive(&mut self, _: Time, _: SocketAddr, _: &[u8], _: &mut Outbox) {
            self.0 += 1;
        }
        fn wake(&mut self, _: Time, _: &mut Outbox) {}
        fn wake_at(&self) -> Option<Time> {
            None
        }
    }

    let (link, own) = bind();
    let mut driver = Driver::new(link);
    for (datagrams, rests) in [(1, true), (20, false)] {
        let mut counter = Counter(0);
        driver.act(|_, out| (0..datagrams).for_each(|_| out.push(own, b"reply", 32)));
        assert!(driver.rest());
        while counter.0 < datagrams * 32 {
            driver.run_once(&mut counter).unwrap();
        }
        assert_eq!(driver.rest(), rests);
    }
}

#[test]
fn a_server_replies_to_each_peer_from_the_address_that_it_called() {
    let any = ["0.0.0.0:0", "[::]:0"].map(|it| UdpLink::bind(it.parse().unwrap()));
    assert!(any[0].is_ok());
    for mut server in any.into_iter().flatten() {
        server.reply_from_called_addresses().unwrap();
        let port = server.local_address().unwrap().port();
        let mut peers = [9, 9, 8, 1].map(|it| (bind(), SocketAddr::from(([127, 0, 0, it], port))));
        for ((peer, _), called) in &mut peers {
            let mut outbox = Outbox::default();
            outbox.push(*called, b"hello", 1);
            peer.send(&outbox);
        }
        let callers = collect(&mut server, peers.len());
        for copies in [1, 3] {
            let mut outbox = Outbox::default();
            callers.iter().for_each(|it| outbox.push(it.0, b"reply", copies));
            server.send(&outbox);
            for ((peer, _), called) in &mut peers {
                let count = copies.into();
                assert_eq!(collect(peer, count), vec![(*called, b"reply".to_vec()); count]);
            }
        }
    }
}

#[test]
fn a_datagram_crosses_a_link_with_a_smaller_mtu() {
    if std::env::var_os("SMALL_MTU").is_none() {
        let apart = |words: &str| {
            let script = format!("PATH=$PATH:/usr/sbin:/sbin ip link set lo up mtu 576 && {words}");
            let mut command = std::process::Command::new("unshare");
            command.args(["-Urn", "sh", "-c", &script]).arg(std::env::current_exe().unwrap());
            command.env("SMALL_MTU", "1").status().is_ok_and(|it| it.success())
        };
        if !apart("true") {
            return eprintln!("SKIPPED: this needs `ip` and a network namespace");
        }
        return assert!(apart("exec \"$0\" a_datagram_crosses_a_link_with_a_smaller_mtu"));
    }
    let ((mut sender, from), (mut receiver, to)) = (bind(), bind());
    let mut outbox = Outbox::default();
    outbox.push(to, &[7; 1200], 3);
    sender.send(&outbox);
    assert_eq!(sender.unsent(), 0);
    assert_eq!(collect(&mut receiver, 3), vec![(from, vec![7; 1200]); 3]);
}
