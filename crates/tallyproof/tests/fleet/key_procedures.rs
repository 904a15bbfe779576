//! The guide's steps for replacing keys, followed as they are written.

use std::fs;

use rustix::process::Signal;
use tallyproof_api::client::{Client, ClientConfig};

use crate::restore::{ledger, restore};
use crate::rig::Rig;

const QUERIERS: [&str; 3] = ["q1", "q2", "q3"];

/// Marks a step that the procedure fails without, and that the guide must therefore give.
#[track_caller]
fn guide_says(words: &str) {
    let guide = include_str!("../../../../docs/operations.md");
    assert!(guide.contains(words), "docs/operations.md no longer says {words:?}");
}

fn read(rig: &Rig, path: &str) -> String {
    fs::read_to_string(rig.path(path)).unwrap()
}

fn copy(rig: &Rig, from: &str, to: &str) {
    fs::copy(rig.path(from), rig.path(to)).unwrap();
}

fn restart(rig: &mut Rig, name: &str) {
    rig.stop(name, Signal::TERM);
    rig.launch(name);
}

#[test]
fn an_agents_key_and_a_relays_are_replaced() {
    let mut rig = Rig::start(3, 1, 2);
    rig.run(&["host", "revoke", "h1"]);
    fs::remove_file(rig.path("h1/agent.key")).unwrap();
    rig.run(&["enrol", "agent", "--host", "h1", "--store", "s1", "--dir", "h1"]);
    restart(&mut rig, "h1");
    rig.await_hosts(0, 2);

    let address = rig.relay("r0")["address"].take();
    fs::remove_file(rig.path("r0/relay.key")).unwrap();
    rig.run(&["enrol", "relay", "renewed", address.as_str().unwrap(), "--dir", "r0"]);
    guide_says("under a new name, restart it");
    restart(&mut rig, "r0");
    rig.run(&["relay", "remove", "r0"]);
    rig.await_placed("renewed");
    rig.await_hosts(0, 2);
}

#[test]
fn the_certificate_authority_is_replaced() {
    let mut rig = Rig::start(3, 1, 1);
    let config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    let queriers = config.url.iter().map(|url| url.trim_start_matches("https://"));
    rig.run(&Vec::from_iter(["init", "new"].into_iter().chain(queriers)));
    let trust = |rig: &mut Rig, authorities: &str| {
        guide_says("`fleet/ca.pem` included");
        for dir in ["fleet", "r0", "h0"] {
            fs::write(rig.path(dir).join("ca.pem"), authorities).unwrap();
        }
        rig.client = Client::new(&config).unwrap();
    };
    let [old, new] = ["fleet/ca.pem", "new/ca.pem"].map(|it| read(&rig, it));
    trust(&mut rig, &(old + &new));
    copy(&rig, "new/ca.key", "fleet/ca.key");
    for (querier, name) in QUERIERS.into_iter().enumerate() {
        rig.run(&["querier", "certify", "fleet", name, "127.0.0.1"]);
        restart(&mut rig, name);
        rig.await_ready(querier);
    }
    trust(&mut rig, &new);

    // Every node has to fetch the new keys over HTTPS.
    rig.run(&["keys", "rotate"]);
    rig.await_hosts(0, 1);
    crate::recovery::await_keepsakes(&rig, &["r0"]);
}

/// Here the queriers run from `fleet/`, and `kept/` stands for the operator's copy of `fleet/q2`.
/// Returns the new key.
fn replace_the_queriers_key(rig: &mut Rig) -> String {
    let roll = |rig: &mut Rig, edit: &dyn Fn(&mut Vec<String>)| {
        for (querier, name) in QUERIERS.into_iter().enumerate() {
            let path = format!("fleet/{name}/querier.key");
            let mut lines = Vec::from_iter(read(rig, &path).lines().map(String::from));
            edit(&mut lines);
            fs::write(rig.path(&path), lines.join("\n")).unwrap();
            restart(rig, name);
            rig.await_ready(querier);
        }
    };
    let new = rig.run(&["keys", "generate"]);
    guide_says("If there is no such file yet, begin it with the line from `fleet.key`");
    for dir in QUERIERS.map(|name| rig.path("fleet").join(name)) {
        if !dir.join("querier.key").exists() {
            fs::copy(dir.join("fleet.key"), dir.join("querier.key")).unwrap();
            let config = fs::read_to_string(dir.join("querier.toml")).unwrap();
            let config = format!("querier_key_file = \"querier.key\"\n{config}");
            fs::write(dir.join("querier.toml"), config).unwrap();
        }
    }
    roll(rig, &|lines| lines.push(new.clone()));
    roll(rig, &|lines| lines.swap(0, 1));
    rig.run(&["keys", "rotate"]);
    roll(rig, &|lines| lines.truncate(1));
    guide_says("`querier.key` and config to its directory in `fleet/`");
    for file in ["querier.key", "querier.toml"] {
        copy(rig, &format!("fleet/q2/{file}"), &format!("kept/{file}"));
    }
    new
}

#[test]
fn the_queriers_key_is_replaced_twice_and_a_new_machine_and_an_older_backup_still_work() {
    let mut rig = Rig::start(3, 1, 1);
    fs::create_dir(rig.path("kept")).unwrap();
    for file in fs::read_dir(rig.path("fleet/q2")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), rig.path("kept").join(file.file_name())).unwrap();
    }
    let old = replace_the_queriers_key(&mut rig);
    ledger(&rig, "backup");
    let new = replace_the_queriers_key(&mut rig);

    rig.stop("q2", Signal::KILL);
    ["fleet/q2", "data/q2"].iter().for_each(|it| fs::remove_dir_all(rig.path(it)).unwrap());
    fs::rename(rig.path("kept"), rig.path("fleet/q2")).unwrap();
    rig.launch("q2");
    rig.await_hosts(1, 1);

    guide_says("add the old line to the end of every `querier.key`");
    for name in QUERIERS {
        fs::write(rig.path(&format!("fleet/{name}/querier.key")), format!("{new}\n{old}")).unwrap();
    }
    restore(&mut rig);
    rig.await_hosts(0, 1);
}
