//! Copies of a disk from before its host got another ID or other relays, which reach no querier.

use std::io::ErrorKind;
use std::net::{TcpListener, UdpSocket};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::clones::{configure, copy};
use crate::population::saved;
use crate::rig::{Rig, eventually, free_port};

/// Waits until the original is heard as `label` says, and at most this many machines may be infected.
fn await_at_most(rig: &Rig, label: &str, most: u32) {
    eventually(&format!("at most {most} may match"), || {
        let answer = saved(rig, json!({ "where": format!("{label} && patch == 'infected'") }));
        answer["complement"] == 1 - most
            && answer["failed_count"] == most
            && answer["interval"] == json!([0, most])
    });
}

/// Starts the copy. Its calls to the queriers go unanswered for as long as the result is kept.
fn launch_the_copy(rig: &mut Rig) -> TcpListener {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}", silent.local_addr().unwrap());
    configure(rig, "copy", |it| it.queriers = vec![url]);
    rig.launch("copy");
    silent
}

fn move_to(rig: &Rig, host: &str, store: &str) {
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", host, "--store", store]);
}

#[test]
fn a_renamed_host_does_not_say_no_while_a_copy_from_before_runs() {
    let mut rig = Rig::start(3, 1, 1);
    copy(&rig);
    move_to(&rig, "till", "s0");
    eventually("it has its new name", || rig.ask("host == 'till'").1["count"] == 1);
    await_at_most(&rig, "host == 'till'", 0);
    let _silent = launch_the_copy(&mut rig);
    await_at_most(&rig, "host == 'till'", 1);
    rig.stop("copy", Signal::KILL);
    await_at_most(&rig, "host == 'till'", 0);
}

#[test]
fn a_host_that_was_moved_twice_while_off_does_not_say_no_beside_its_copy_although_its_relay_has_restarted()
 {
    let mut rig = Rig::start(3, 1, 1);
    copy(&rig);
    rig.stop("h0", Signal::TERM);
    ["s1", "s2"].iter().for_each(|store| move_to(&rig, "h0", store));
    rig.launch("h0");
    await_at_most(&rig, "store == 's2'", 0);
    rig.stop("r0", Signal::TERM);
    rig.launch("r0");
    let _silent = launch_the_copy(&mut rig);
    await_at_most(&rig, "store == 's2'", 1);
}

#[test]
fn a_host_does_not_say_no_beside_its_copy_although_its_store_has_left_the_relays_that_the_copy_knows()
 {
    let mut rig = Rig::start(3, 6, 1);
    copy(&rig);
    let relays = |rig: &Rig, file| rig.identity(file).credentials.store_config.relays;
    let old = relays(&rig, "copy/credentials.json");
    rig.run(&["store", "move", "s0"]);
    eventually("it has saved its new relays", || {
        rig.path("h0/data/identity.json").exists()
            && relays(&rig, "h0/data/identity.json").iter().all(|it| !old.contains(it))
    });
    rig.stop("h0", Signal::TERM);
    rig.launch("h0");
    await_at_most(&rig, "true", 0);
    let _silent = launch_the_copy(&mut rig);
    await_at_most(&rig, "true", 1);
}

#[test]
fn a_relays_old_address_does_not_take_the_replies_to_a_copy() {
    let mut rig = Rig::start(3, 1, 1);
    copy(&rig);
    rig.stop("h0", Signal::TERM);
    // As if it had enrolled before its relay moved.
    let [mut present, mut old] = [(); 2].map(|()| rig.identity("h0/credentials.json"));
    old.credentials.store_config.relays[0].address.set_port(free_port());
    present.follow(&old);
    std::fs::write(rig.path("h0/credentials.json"), serde_json::to_vec(&present).unwrap()).unwrap();
    rig.launch("h0");
    await_at_most(&rig, "true", 0);
    assert_eq!(present.former_links(), []);
    let _silent = launch_the_copy(&mut rig);
    await_at_most(&rig, "true", 1);
}

#[test]
fn a_host_stops_greeting_at_a_former_relay_once_that_is_removed() {
    let mut rig = Rig::start(3, 6, 1);
    let old = rig.identity("h0/credentials.json").credentials.store_config.relays;
    let former = |rig: &Rig| {
        let is_saved = rig.path("h0/data/identity.json").exists();
        let links = is_saved.then(|| rig.identity("h0/data/identity.json").former_links());
        Vec::from_iter(links.into_iter().flatten().map(|it| it.1))
    };
    rig.run(&["store", "move", "s0"]);
    eventually("it has left its relays", || former(&rig) == old);
    let is_first = |name: &String| rig.relay(name)["address"] == old[0].address.to_string();
    let removed = (0..6).map(|n| format!("r{n}")).find(is_first).unwrap();
    rig.run(&["relay", "remove", &removed]);
    rig.stop(&removed, Signal::TERM);
    // It checks in as it starts.
    rig.stop("h0", Signal::TERM);
    rig.launch("h0");
    eventually("it greets only at the others", || former(&rig) == old[1..]);

    let vacant = UdpSocket::bind(old[0].address).unwrap();
    vacant.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    eventually("nothing comes for two keepalives", || {
        vacant.recv(&mut [0; 2000]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    });
}
