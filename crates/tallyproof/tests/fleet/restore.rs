use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::{Client, ClientConfig, Reply};
use tallyproof_api::enrolment::{
    AgentApplication, Certificate, Member, Readmission, RelayApplication, Voucher, Warrant,
};
use tallyproof_api::notice::{Notifier, Power};
use tallyproof_api::token::{Role, Token};
use tallyproof_registry::{AgentId, SecretKey};

use crate::rig::{Rig, eventually};

pub const QUERIERS: [&str; 3] = ["q1", "q2", "q3"];

pub fn ledger(rig: &Rig, action: &str) {
    rig.run(&["ledger", action, "backup", "--config", "fleet/q1/querier.toml"]);
}

/// Every querier loses its disk, and the first is given the backup.
pub fn restart_from_backup(rig: &mut Rig) {
    for querier in QUERIERS {
        rig.stop(querier, Signal::KILL);
    }
    fs::remove_dir_all(rig.path("data")).unwrap();
    ledger(rig, "restore");
    QUERIERS.iter().for_each(|querier| rig.launch(querier));
    let is_up = |at| rig.client.get_at(at, "/healthz").is_ok();
    eventually("the queriers are up", || (0..QUERIERS.len()).all(is_up));
}

/// The same where the relays have kept nothing, so that the ledger has only what the backup does.
pub fn restore(rig: &mut Rig) {
    let _lost = lose_keepsakes(rig);
    restart_from_backup(rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    rig.run(&["restore", "confirm"]);
}

/// Until this is dropped, each relay has a directory in the place of its keepsake.
pub struct LostKeepsakes(Vec<PathBuf>);

pub fn lose_keepsakes(rig: &Rig) -> LostKeepsakes {
    let nodes = fs::read_dir(rig.path("")).unwrap().map(|it| it.unwrap().path());
    lose_keepsakes_in(nodes.filter(|it| it.join("relay.toml").exists()))
}

/// For the relays with these directories.
pub fn lose_keepsakes_in(relays: impl Iterator<Item = PathBuf>) -> LostKeepsakes {
    let paths = Vec::from_iter(relays.map(|it| it.join("data/keepsake.json")));
    for path in &paths {
        while fs::create_dir_all(path).is_err() {
            fs::remove_file(path).unwrap();
        }
    }
    LostKeepsakes(paths)
}

impl Drop for LostKeepsakes {
    fn drop(&mut self) {
        self.0.iter().for_each(|path| fs::remove_dir(path).unwrap());
    }
}

fn credentials(rig: &Rig, host: &str) -> Value {
    let identity = fs::read(rig.path(host).join("credentials.json")).unwrap();
    serde_json::from_slice::<Value>(&identity).unwrap()["credentials"].take()
}

/// Asks until these are the hosts that answer, and fails if any relay is convicted meanwhile.
fn await_honestly(rig: &Rig, hosts: &[&str]) {
    eventually("every host is heard", || {
        let (_, answer) = rig.ask("true");
        let named = answer["named_relays"].as_array().into_iter().flatten();
        assert!(named.into_iter().all(|relay| relay["proven"] == false), "{answer}");
        answer["hosts"] == json!(hosts) && answer["registered"] == hosts.len()
    });
    assert_eq!(rig.get("/v1/quarantine")["relays"], json!([]));
}

/// Returns the fleet just after `h4` has been given the agent ID and seat of the forgotten `h2`.
fn with_an_agent_id_given_twice() -> Rig {
    let mut rig = Rig::start(3, 3, 2);
    ledger(&rig, "backup");
    rig.add(&["h2".into()]);
    rig.await_hosts(0, 3);

    // Pause `h2`, or it might be readmitted under its old ID first.
    rig.signal("h2", Signal::STOP);
    restore(&mut rig);
    rig.add(&["h4".into()]);
    rig.signal("h2", Signal::CONT);
    assert_eq!(credentials(&rig, "h2")["agent"], credentials(&rig, "h4")["agent"]);
    rig
}

#[test]
fn a_restore_never_gives_one_secret_to_two_hosts() {
    let rig = with_an_agent_id_given_twice();
    assert_ne!(credentials(&rig, "h2")["agent_secret"], credentials(&rig, "h4")["agent_secret"]);
}

#[test]
fn enrolling_after_a_restore_convicts_no_relay_and_loses_no_host() {
    await_honestly(&with_an_agent_id_given_twice(), &["h0", "h1", "h2", "h4"]);
}

#[test]
fn a_relay_that_cannot_fetch_its_view_after_a_restore_is_not_convicted() {
    let mut rig = Rig::start(3, 1, 2);
    ledger(&rig, "backup");
    rig.add(&["h2".into()]);
    rig.await_hosts(0, 3);
    for (node, file) in [("r0", "r0/relay.toml"), ("h2", "h2/agent.toml")] {
        rig.stop(node, Signal::TERM);
        let config = fs::read_to_string(rig.path(file)).unwrap();
        fs::write(rig.path(file), config.replace("https://127.0.0.1", "https://127.0.0.2:1/"))
            .unwrap();
        rig.launch(node);
    }
    rig.await_hosts(0, 3);

    restore(&mut rig);
    rig.add(&["h4".into()]);
    eventually("questions ask h4", || rig.ask("true").1["registered"] == 3);
    for _ in 0..3 {
        rig.ask("true");
    }
    assert_eq!(rig.get("/v1/quarantine")["relays"], json!([]));
}

#[test]
fn hosts_and_relays_that_a_restore_forgot_come_back_by_themselves() {
    let mut rig = Rig::start(3, 1, 2);
    ledger(&rig, "backup");
    rig.add(&["r1".into(), "r2".into(), "h2".into()]);
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "till", "--store", "s1"]);
    await_honestly(&rig, &["h1", "h2", "till"]);

    // While these relays are frozen, a new relay is given one of their IDs.
    rig.signal("r1", Signal::STOP);
    rig.signal("r2", Signal::STOP);
    restore(&mut rig);
    rig.add(&["r3".into()]);
    rig.signal("r1", Signal::CONT);
    rig.signal("r2", Signal::CONT);
    eventually("every relay is back", || {
        rig.get("/v1/relays")["relays"].as_array().unwrap().len() == 4
    });
    for relay in ["r0", "r3"] {
        rig.run(&["remove-relay", relay]);
        rig.stop(relay, Signal::KILL);
    }
    await_honestly(&rig, &["h1", "h2", "till"]);
}

#[test]
fn relays_follow_a_restored_registry_even_if_nobody_changes_it() {
    let mut rig = Rig::start(3, 3, 2);
    ledger(&rig, "backup");
    rig.run(&["host", "revoke", "h0"]);
    restore(&mut rig);
    await_honestly(&rig, &["h0", "h1"]);
}

/// The restored ledger's term may be lower, and only a new version outranks the lost terms' sweeps.
#[test]
fn a_restore_that_loses_no_version_of_the_registry_publishes_one_too() {
    let mut rig = Rig::start(3, 0, 0);
    let version = |rig: &Rig| rig.get("/v1/status")["registry_version"].as_u64().unwrap();
    let before = version(&rig);
    ledger(&rig, "backup");
    restore(&mut rig);
    eventually("there is a newer version", || version(&rig) > before);
}

#[test]
fn a_certificate_lets_in_neither_another_key_nor_other_labels_nor_a_revoked_host() {
    let rig = Rig::start(3, 1, 1);
    let identity = rig.identity("h0/credentials.json");
    let client = rig.client_with(&identity.certificate.unwrap().token());
    let status = |key, host: &str| {
        let application = AgentApplication::new(key, host.into(), "s0".into(), "default".into());
        client.clone().signing(key).post("/v1/readmissions/hosts", &application).unwrap().status
    };
    let own = rig.key("h0/agent.key");
    let other = SecretKey::generate();
    assert_eq!([status(&own, "h0"), status(&other, "h0"), status(&own, "h9")], [200, 401, 401]);
    rig.run(&["host", "revoke", "h0"]);
    assert_eq!(status(&own, "h0"), 409);
}

/// An agent that is told so starts without leave, and asks to be taken back.
#[test]
fn a_querier_that_may_be_behind_does_not_call_a_new_host_a_stranger() {
    let mut rig = Rig::start(3, 0, 0);
    let host = rig.client_with(&Member::Agent(AgentId(0)).token()).signing(&SecretKey::generate());
    let is_told = |status| host.get_at(2, "/v1/card?have=0").is_ok_and(|it| it.status == status);
    eventually("one that is current refuses it", || is_told(401));
    ["q1", "q2"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    eventually("one that is cut off sends it to another", || is_told(503));
}

#[test]
fn nodes_that_a_restore_forgot_can_be_revoked_again_and_stay_out() {
    let mut rig = Rig::start(3, 1, 0);
    let enrol = |host, dir| ["enrol", "agent", "--host", host, "--store", "s0", "--dir", dir];
    rig.enrol_all(&["h0".into(), "h3".into()]);
    ledger(&rig, "backup");
    rig.enrol_all(&["h1".into(), "h2".into(), "r1".into()]);
    // The backup knows these names by other keys. The second `h0` was revoked too.
    rig.run(&["host", "revoke", "h0", "h3"]);
    rig.run(&enrol("h0", "second"));
    rig.run(&enrol("h3", "rebuilt"));
    assert!(rig.refusal(&["host", "revoke", "h9"]).contains("no host"));
    restore(&mut rig);
    rig.run(&["host", "revoke", "h0", "h1", "h3"]);
    rig.run(&["host", "revoke", "h0"]);
    rig.run(&["relay", "remove", "r1"]);

    let status = |dir: &str| {
        let key = rig.key(&format!("{dir}/agent.key"));
        let back = rig.identity(&format!("{dir}/credentials.json")).readmission(&key).unwrap();
        let client = rig.client_with(&back.certificate.token()).signing(&key);
        client.post("/v1/readmissions/hosts", &back.application).unwrap().status
    };
    assert_eq!(["second", "h1", "h2", "rebuilt"].map(status), [409, 409, 202, 202]);
    let back: Readmission<RelayApplication> =
        serde_json::from_slice(&fs::read(rig.path("r1/certificate.json")).unwrap()).unwrap();
    let relay = rig.client_with(&back.certificate.token()).signing(&rig.key("r1/relay.key"));
    assert_eq!(relay.post("/v1/readmissions/relays", &back.application).unwrap().status, 409);

    // The key stays out under any name, and the name is free for a new key.
    assert!(rig.refusal(&enrol("other", "h1")).contains("revoked"));
    rig.run(&enrol("h1", "new"));
}

#[test]
fn a_relay_that_moved_since_the_backup_is_found_at_its_new_address() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    let address = rig.relay("r0")["address"].as_str().unwrap().replace("127.0.0.1", "127.0.0.2");
    rig.stop("r0", Signal::TERM);
    rig.run(&["enrol", "relay", "r0", &address, "--dir", "r0"]);
    restore(&mut rig);
    rig.launch("r0");
    eventually("it has its new address", || rig.relay("r0")["address"] == address);
}

#[test]
fn a_host_that_moved_since_the_backup_outlasts_a_rotation_that_it_sleeps_through() {
    let mut rig = Rig::start(3, 1, 2);
    ledger(&rig, "backup");
    rig.stop("h0", Signal::TERM);
    rig.run(&["enrol", "agent", "--move", "--dir", "h0", "--host", "h0", "--store", "s1"]);
    restore(&mut rig);
    rig.run(&["keys", "rotate"]);
    rig.launch("h0");
    rig.await_hosts(0, 2);
}

/// Restarts the queriers with clocks that [`set_clock`] can move.
pub fn fake_clocks(rig: &mut Rig) {
    let library = [&format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH), "/usr/lib64"]
        .map(|place| format!("{place}/faketime/libfaketimeMT.so.1"))
        .into_iter()
        .find(|path| fs::exists(path).unwrap())
        .expect("this test needs libfaketime");
    for (at, querier) in QUERIERS.into_iter().enumerate() {
        fs::write(rig.path(&format!("{querier}.clock")), "+0").unwrap();
        let (preload, file) =
            (format!("LD_PRELOAD={library}"), format!("FAKETIME_TIMESTAMP_FILE={querier}.clock"));
        let only_the_date = "FAKETIME_DONT_FAKE_MONOTONIC=1";
        rig.stop(querier, Signal::TERM);
        rig.launch_under(querier, &["env", &preload, &file, only_the_date, "FAKETIME_NO_CACHE=1"]);
        rig.await_ready(at);
    }
}

pub fn set_clock(rig: &Rig, querier: &str, offset: &str) {
    fs::write(rig.path("offset"), offset).unwrap();
    fs::rename(rig.path("offset"), rig.path(&format!("{querier}.clock"))).unwrap();
}

#[test]
fn a_host_that_started_while_the_clocks_were_ahead_is_not_listed_as_on_once_it_is_dead() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::TERM);
    fake_clocks(&mut rig);
    QUERIERS.iter().for_each(|querier| set_clock(&rig, querier, "+1h"));
    rig.launch("h0");
    rig.await_hosts(0, 2);
    QUERIERS.iter().for_each(|querier| set_clock(&rig, querier, "+0"));
    rig.stop("h0", Signal::KILL);
    eventually("it is not listed as on", || {
        rig.client.ask_at(0, "true", None).ok();
        rig.get("/v1/hosts/h0")["state"] != "on"
    });
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
}

/// One clock that is ahead stands for all of them, in the moment before the others are read again.
#[test]
fn a_notice_does_not_lapse_at_once_at_a_querier_whose_clock_has_stepped_forward() {
    let mut rig = Rig::start(3, 0, 0);
    rig.enrol_all(&["h0".into()]);
    fake_clocks(&mut rig);
    set_clock(&rig, "q1", "+7d");
    let mut config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
    config.url.truncate(1);
    let at_q1 = Client::new(&config).unwrap();
    let agent = rig.identity("h0/credentials.json").credentials.agent;
    let notifier = Notifier::new(agent, rig.key("h0/agent.key"));
    notifier.set(Power::Off);
    eventually("it is switched off", || {
        notifier.send(&at_q1, 0).ok();
        let host: Value = at_q1.get("/v1/hosts/h0").and_then(|it| it.json()).unwrap_or_default();
        host["state"] == "switched_off"
    });
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
}

/// The date stands still a little before the host started, so every sweep seems older than its notice.
#[test]
fn a_dead_host_is_not_listed_as_on_while_the_clocks_are_behind() {
    let mut rig = Rig::start(3, 1, 2);
    rig.stop("h0", Signal::TERM);
    fake_clocks(&mut rig);
    let date = std::process::Command::new("date")
        .args(["-d", "2 seconds ago", "+%F %T"])
        .output()
        .unwrap();
    let date = String::from_utf8(date.stdout).unwrap();
    rig.launch("h0");
    rig.await_hosts(0, 2);
    QUERIERS.iter().for_each(|querier| set_clock(&rig, querier, date.trim()));
    rig.stop("h0", Signal::KILL);
    eventually("an answer lacks it", || rig.ask("true").1["count"] == 1);
    let state = rig.get("/v1/hosts/h0")["state"].take();
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    assert_ne!(state, "on", "a dead host is listed as on");
}

/// Nodes would hold that version, and take none of those that follow a restore.
#[test]
fn one_clock_that_is_ahead_gives_the_registry_no_version_from_the_future() {
    let mut rig = Rig::start(3, 0, 0);
    fake_clocks(&mut rig);
    let mut leader = Value::Null;
    eventually("there is a leader", || {
        leader = rig.get("/v1/status")["leader"].take();
        leader.is_string()
    });
    set_clock(&rig, leader.as_str().unwrap(), "+30d");
    rig.enrol_all(&["h0".into()]);
    let version = rig.identity("h0/credentials.json").version();
    // Only a clean exit frees the library's shared memory.
    QUERIERS.iter().for_each(|querier| _ = rig.stop(querier, Signal::TERM));
    assert!(u64::from(version) < std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600);
}

/// A thief of the retired key can make its certificate too, but not its voucher.
#[test]
fn a_host_that_enrolled_since_the_backup_outlasts_a_rotation_that_it_sleeps_through() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    rig.enrol_all(&["h0".into()]);
    restore(&mut rig);
    rig.run(&["keys", "rotate"]);
    let key = rig.key("h0/agent.key");
    let back = rig.identity("h0/credentials.json").readmission(&key).unwrap();
    let client = rig.client_with(&back.certificate.token()).signing(&key);
    let reply = client.post("/v1/readmissions/hosts", &back.application).unwrap();
    // A rig that is dropped by a panic keeps its logs.
    drop(rig);
    reply.success().unwrap();
}

#[test]
fn a_forgotten_host_comes_back_while_its_token_is_valid_and_is_otherwise_named_in_answers() {
    let mut rig = Rig::start(3, 1, 1);
    let tokens = ["good", "lost"].map(|it| rig.run(&["token", "create", it, "--role", "agent"]));
    ledger(&rig, "backup");
    let enrol = |rig: &Rig, host, token: &str| {
        let mut command =
            rig.command(&["enrol", "agent", "--host", host, "--store", "s0", "--dir", host]);
        assert!(command.env("TALLYPROOF_TOKEN", token).output().unwrap().status.success());
    };
    for (host, token) in [("back", 0), ("barred", 0), ("left", 1), ("thief", 1)] {
        enrol(&rig, host, &tokens[token]);
        crate::clones::configure(&rig, host, |it| it.facts.indicators.enabled = false);
    }
    restore(&mut rig);
    rig.run(&["token", "revoke", "lost"]);
    rig.run(&["host", "revoke", "barred"]);
    rig.run(&["keys", "rotate", "--no-wait"]);
    eventually("the old key is retired", || rig.get("/v1/keys")["state"] == "settled");

    let status = |dir: &str, voucher_of: &str| {
        let key = rig.key(&format!("{dir}/agent.key"));
        let mut back = rig.identity(&format!("{dir}/credentials.json")).readmission(&key).unwrap();
        back.application.voucher = rig.identity(&format!("{voucher_of}/credentials.json")).voucher;
        let client = rig.client_with(&back.certificate.token()).signing(&key);
        client.post("/v1/readmissions/hosts", &back.application).unwrap().status
    };
    assert_eq!([status("barred", "barred"), status("thief", "back")], [401, 401]);
    ["back", "left"].iter().for_each(|host| rig.launch(host));
    rig.await_hosts(0, 2);
    let warnings = |rig: &Rig| rig.ask("true").1["warnings"].to_string();
    eventually("answers name them", || warnings(&rig).contains("turned away: left, thief."));
    assert!(rig.run(&["keys"]).contains("left, thief"));

    rig.run(&["host", "revoke", "thief"]);
    enrol(&rig, "left", &tokens[0]);
    eventually("answers name nobody", || warnings(&rig) == "[]");
}

#[test]
fn a_voucher_does_no_more_than_its_token_could_and_takes_no_hosts_name() {
    let mut rig = Rig::start(3, 1, 0);
    rig.enrol_all(&["h0".into(), "h1".into()]);
    let options =
        ["--role", "agent", "--stores", "s0", "--max-uses", "1", "--reimage", "any-hardware"];
    let limited = rig.run(&[&["token", "create", "limited"], &options[..]].concat());
    let analyst = rig.run(&["token", "create", "ann", "--role", "analyst"]);
    rig.run(&["host", "revoke", "h1"]);
    ledger(&rig, "backup");
    restore(&mut rig);

    let status = |key: &SecretKey, host: &str, store: &str, token: &str| {
        let mut application =
            AgentApplication::new(key, host.into(), store.into(), "default".into());
        (application.voucher, application.moves) =
            (Some(Voucher::new(token, &application.terms())), true);
        let client =
            rig.client_with(&Certificate::new(key, u32::MAX, &application.terms()).token());
        client.signing(key).post("/v1/readmissions/hosts", &application).unwrap().status
    };
    let [new, other] = [(); 2].map(|()| SecretKey::generate());
    assert_eq!(status(&new, "h2", "s0", &analyst), 401);
    assert_eq!(status(&new, "h2", "s1", &limited), 403);
    assert_eq!(status(&new, "h0", "s0", &limited), 409);
    assert_eq!(status(&rig.key("h1/agent.key"), "h2", "s0", &limited), 409);
    eventually("the one use is made", || status(&new, "h2", "s0", &limited) == 200);
    assert_eq!(status(&other, "h4", "s0", &limited), 403);
    assert_eq!(status(&new, "h4", "s0", &limited), 200);
    assert_eq!(rig.client.get("/v1/hosts/h4").unwrap().status, 404);
    assert_eq!(rig.get("/v1/keys")["turned_away"], json!([]));
}

pub fn enrol_with(rig: &Rig, host: &str, token: &str) {
    let mut enrol =
        rig.command(&["enrol", "agent", "--host", host, "--store", "s0", "--dir", host]);
    assert!(enrol.env("TALLYPROOF_TOKEN", token).output().unwrap().status.success());
}

pub fn ask_back_in(rig: &Rig, host: &str, change: impl FnOnce(&mut AgentApplication)) -> Reply {
    let key = rig.key(&format!("{host}/agent.key"));
    let mut back = rig.identity(&format!("{host}/credentials.json")).readmission(&key).unwrap();
    change(&mut back.application);
    let client = rig.client_with(&back.certificate.token()).signing(&key);
    client.post("/v1/readmissions/hosts", &back.application).unwrap()
}

#[test]
fn a_token_that_a_restore_forgot_vouches_only_while_it_and_the_admins_who_made_it_stand() {
    let mut rig = Rig::start(3, 1, 1);
    let create = |rig: &Rig, by: &str, name: &str, options: &[&str]| {
        let mut create = rig.command(&[&["token", "create", name, "--role"], options].concat());
        let output = create.env("TALLYPROOF_TOKEN", by).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    let [kept, gone] =
        ["kept", "gone"].map(|it| rig.run(&["token", "create", it, "--role", "admin"]));
    let plain = create(&rig, &kept, "plain", &["agent", "--stores", "s1"]);
    create(&rig, &kept, "renewed", &["agent"]);
    ledger(&rig, "backup");
    let [heir, fired] = ["heir", "fired"].map(|it| create(&rig, &kept, it, &["admin"]));
    let makers = [
        ("back", &heir),
        ("orphan", &gone),
        ("waif", &fired),
        ("stolen", &kept),
        ("swapped", &kept),
        ("twin", &kept),
    ];
    for (name, by) in makers {
        enrol_with(&rig, name, &create(&rig, by, name, &["agent"]));
    }
    enrol_with(&rig, "fresh", &rig.run(&["token", "rotate", "renewed"]));
    restore(&mut rig);
    rig.run(&["token", "revoke", "gone"]);
    for [verb, name] in [["revoke", "fired"], ["revoke", "stolen"], ["rotate", "swapped"]] {
        assert!(rig.refusal(&["token", verb, name]).contains("it lets no host back in now"));
    }
    create(&rig, &kept, "twin", &["agent"]);
    rig.run(&["keys", "rotate", "--no-wait"]);
    eventually("the old key is retired", || rig.get("/v1/keys")["state"] == "settled");

    for host in ["orphan", "waif", "stolen", "swapped", "twin"] {
        assert_eq!(ask_back_in(&rig, host, |_| {}).status, 401, "{host}");
    }
    // A warrant from a token that is no admin's, one that is for another token, and one that a clock
    // dated after its successor.
    let invented = Warrant::new(&plain, "secret", &Token::new("invented".into(), Role::Agent));
    let created_at = "2999-01-01T00:00:00Z".parse().ok();
    let ahead = Token { created_at, ..Token::new("twin".into(), Role::Agent) };
    let ahead = Warrant::new(&kept, "secret", &ahead);
    for warrants in [vec![invented], rig.identity("back/credentials.json").warrants, vec![ahead]] {
        let forge = |it: &mut AgentApplication| {
            (it.voucher, it.warrants) = (Some(Voucher::new("secret", &it.terms())), warrants);
        };
        assert_eq!(ask_back_in(&rig, "stolen", forge).status, 401);
    }
    for host in ["back", "fresh"] {
        crate::clones::configure(&rig, host, |it| it.facts.indicators.enabled = false);
        rig.launch(host);
    }
    rig.await_hosts(0, 3);
}

/// The restored fleet does not list the token, so nobody may think of revoking it again.
#[test]
fn a_token_that_a_restore_forgot_lets_in_no_host_that_the_fleet_never_certified() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    let token = rig.run(&["token", "create", "leaked", "--role", "agent"]);
    enrol_with(&rig, "h0", &token);
    rig.run(&["token", "revoke", "leaked"]);
    restore(&mut rig);

    let key = SecretKey::generate();
    let mut application = AgentApplication::new(&key, "thief".into(), "s0".into(), "".into());
    application.voucher = Some(Voucher::new(&token, &application.terms()));
    application.warrants = rig.identity("h0/credentials.json").warrants;
    let client = rig.client_with(&Certificate::new(&key, 1, &application.terms()).token());
    let reply = client.signing(&key).post("/v1/readmissions/hosts", &application).unwrap();
    assert_eq!(reply.status, 401);
    // It may be an honest host, whose fleet key is newer than the backup too.
    eventually("it is named", || rig.get("/v1/keys")["turned_away"] == json!(["thief"]));
}

#[test]
fn a_host_that_enrolled_since_the_backup_outlasts_a_rotation_after_its_token_has_ended() {
    let mut rig = Rig::start(3, 1, 1);
    let token = rig.run(&["token", "create", "brief", "--role", "agent"]);
    ledger(&rig, "backup");
    enrol_with(&rig, "late", &token);
    crate::recovery::await_keepsakes(&rig, &["r0"]);
    restart_from_backup(&mut rig);
    crate::recovery::await_whole(&rig);
    rig.run(&["token", "rotate", "brief"]);
    rig.run(&["keys", "rotate"]);
    ask_back_in(&rig, "late", |_| {}).success().unwrap();
}

#[test]
fn a_host_that_enrolled_with_a_token_from_after_the_backup_outlasts_a_rotation_too() {
    let mut rig = Rig::start(3, 1, 0);
    ledger(&rig, "backup");
    let token = rig.run(&["token", "create", "later", "--role", "agent"]);
    let mut enrol =
        rig.command(&["enrol", "agent", "--host", "h0", "--store", "s0", "--dir", "h0"]);
    assert!(enrol.env("TALLYPROOF_TOKEN", token).output().unwrap().status.success());
    restore(&mut rig);
    rig.run(&["keys", "rotate"]);
    let key = rig.key("h0/agent.key");
    let back = rig.identity("h0/credentials.json").readmission(&key).unwrap();
    let client = rig.client_with(&back.certificate.token()).signing(&key);
    let reply = client.post("/v1/readmissions/hosts", &back.application).unwrap();
    drop(rig);
    reply.success().unwrap();
}
