//! Hosts that enrol with one token and no store named, from disk images, and after reimaging.

use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Client;
use tallyproof_api::enrolment::AgentApplication;
use tallyproof_api::identity::Identity;
use tallyproof_api::notice::{Notifier, Power};
use tallyproof_registry::SecretKey;

use crate::clones::{configure, install};
use crate::rig::{Rig, eventually};

/// The queriers see every host of the rig in `leeds`.
const STORES: &str =
    "store,region,subnets,hosts\nleeds,north,127.0.0.0/8,2\nyork,north,10.2.0.0/24,3\n";

fn import(rig: &Rig, csv: &str) -> [&'static str; 3] {
    fs::write(rig.path("stores.csv"), csv).unwrap();
    ["store", "import", "stores.csv"]
}

fn token(rig: &Rig, name: &str, limits: &[&str]) -> String {
    rig.run(&[&["token", "create", name, "--role", "agent"], limits].concat())
}

/// What `enrol agent` prints, whether or not it succeeds.
fn enrol(rig: &Rig, token: &str, dir: &str, flags: &[&str]) -> String {
    let mut command = rig.command(&[&["enrol", "agent", "--dir", dir], flags].concat());
    let output = command.env("TALLYPROOF_TOKEN", token).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// Enrols over the API, as a host with this name that says that it has this address.
fn apply(client: &Client, host: &str, address: &str) -> Result<Identity, String> {
    let key = SecretKey::generate();
    let mut application = AgentApplication::new(&key, host.into(), String::new(), String::new());
    application.addresses = vec![address.parse().unwrap()];
    let client = client.clone().signing(&key);
    let reply = client.until_done(|client| client.post("/v1/hosts", &application));
    reply.and_then(|it| it.json()).map_err(|error| format!("{error:#}"))
}

fn uses(rig: &Rig, name: &str) -> Value {
    let tokens = rig.get("/v1/tokens")["tokens"].take();
    tokens.as_array().unwrap().iter().find(|it| it["name"] == name).unwrap()["uses"].clone()
}

#[track_caller]
fn assert_says(output: String, expected: &str) {
    assert!(output.contains(expected), "{output}");
}

/// Writes the image to a machine whose network card has this address.
fn copy_image(rig: &Rig, to: &str, card: &str) {
    let cp = Command::new("cp").args(["-a", "image", to]).current_dir(rig.path("")).status();
    assert!(cp.unwrap().success());
    let config = rig.path(to).join("agent.toml");
    let moved = fs::read_to_string(&config).unwrap().replace("/image/", &format!("/{to}/"));
    fs::write(config, moved).unwrap();
    install(rig, to, card);
}

/// Prepares an image on a machine with the card `aa`.
fn prepare_image(rig: &Rig, token: &str) {
    assert_says(enrol(rig, token, "image", &["--at-first-boot"]), "Prepared");
    install(rig, "image", "aa");
    assert_says(enrol(rig, token, "image", &["--at-first-boot"]), "Prepared");
}

fn await_log(rig: &Rig, host: &str, line: &str) {
    eventually(line, || {
        fs::read_to_string(rig.path(&format!("{host}.log"))).unwrap().contains(line)
    });
}

#[test]
fn a_host_gets_its_store_from_the_list_and_bad_input_changes_nothing() {
    let mut rig = Rig::start(3, 1, 1);
    let all = token(&rig, "all", &[]);
    assert_says(enrol(&rig, &all, "till", &[]), "no list of stores has been imported");
    assert_says(rig.run(&import(&rig, STORES)), "2 added");
    for (line, complaint) in [
        ("hull,north,10.2.0.128/25,1", "10.2.0.0/24 of york overlaps 10.2.0.128/25 of hull"),
        ("hull,north,10.3.0.0/24,many", "line 4"),
        ("s0,north,10.3.0.0/24,1", "s0 are in region default"),
    ] {
        assert_says(rig.refusal(&import(&rig, &format!("{STORES}{line}"))), complaint);
    }
    rig.run(&[&import(&rig, "store,subnets\nhull,")[..], &["--dry-run"]].concat());
    assert_eq!(rig.run(&["store", "export"]), STORES.trim());

    assert_says(enrol(&rig, &all, "till", &["--store", "leds"]), "did you mean leeds?");
    assert_says(enrol(&rig, &all, "till", &["--region", "south"]), "listed in region north");
    let create = ["token", "create", "york", "--role"];
    assert_says(rig.refusal(&[&create[..], &["agent", "--stores", "yrok"]].concat()), "york?");
    assert_says(rig.refusal(&[&create[..], &["admin", "--max-uses", "1"]].concat()), "agent role");
    let york = token(&rig, "york", &["--stores", "york"]);
    assert_says(enrol(&rig, &york, "till", &[]), "may not enrol hosts in leeds");
    assert_says(enrol(&rig, &york, "h0", &["--move", "--store", "leeds"]), "may not enrol");
    let on_site = token(&rig, "on-site", &["--on-site"]);
    assert_says(enrol(&rig, &on_site, "till", &["--store", "york"]), "only from inside");
    assert_eq!(rig.get("/v1/status")["registered"], 1);

    // The MSI passes an empty store. Repeating an enrolment needs no use.
    let once = token(&rig, "once", &["--max-uses", "1"]);
    for _ in 0..2 {
        let output = enrol(&rig, &once, "till", &["--host", "till", "--store="]);
        assert_says(output, "This host is till, in store leeds, region north.");
    }
    assert_says(enrol(&rig, &once, "other", &["--host", "other"]), "spent (1 of 1 uses)");
    rig.launch("till");
    rig.await_hosts(0, 2);
    eventually("both agents have given their platform", || {
        let builds = rig.get("/v1/rollout")["builds"].take();
        builds[0]["hosts"] == 2 && builds[0]["version"] == env!("CARGO_PKG_VERSION")
    });
    let rollout = rig.run(&["host", "rollout"]);
    assert_says(
        rollout.clone(),
        "0 of 2 complete, 1 started, 1 not started. Expected hosts: 1 of 5",
    );
    assert_says(rollout, "not listed   s0");
}

#[test]
fn a_token_enrols_exactly_its_number_of_hosts_through_races_and_the_death_of_every_leader() {
    const USES: usize = 40;
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&import(&rig, "store,subnets\nyork,10.2.0.0/24"));
    let client = rig.client_with(&token(&rig, "few", &["--max-uses", &USES.to_string()]));
    let (next, enrolled) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let admin = rig.client.clone();
    thread::scope(|scope| {
        for querier in 0..12 {
            let (client, next, enrolled) = (client.clone(), &next, &enrolled);
            scope.spawn(move || {
                loop {
                    client.prefer(querier);
                    let host = format!("till-{}", next.fetch_add(1, Ordering::Relaxed));
                    match apply(&client, &host, "10.2.0.9") {
                        Ok(_) => _ = enrolled.fetch_add(1, Ordering::Relaxed),
                        Err(error) => return assert_says(error, "this token is spent"),
                    }
                }
            });
        }
        // Each kill comes while edits are waiting, and the last when there are more than uses.
        for after in [1, 13, 25] {
            eventually("more have enrolled", || enrolled.load(Ordering::Relaxed) >= after);
            let mut leader = None;
            eventually("there is a leader", || {
                let status = admin.get("/v1/status").and_then(|it| it.json::<Value>());
                leader = status.ok().and_then(|it| it["leader"].as_str().map(String::from));
                leader.is_some()
            });
            let leader = leader.unwrap();
            rig.stop(&leader, Signal::KILL);
            rig.launch(&leader);
            rig.await_ready(leader[1..].parse::<usize>().unwrap() - 1);
        }
    });
    assert_eq!((enrolled.into_inner(), uses(&rig, "few")), (USES, json!(USES)));
    assert_eq!(rig.get("/v1/rollout")["stores"][0]["enrolled"], USES);
}

#[test]
fn a_copy_of_an_image_enrols_itself_once_it_can_and_the_original_never_does() {
    let mut rig = Rig::start(3, 1, 0);
    assert_says(
        rig.refusal(&["enrol", "agent", "--dir", "image", "--at-first-boot"]),
        "agent role",
    );
    assert!(!rig.path("image").exists());
    prepare_image(&rig, &token(&rig, "image", &[]));
    rig.launch("image");
    await_log(&rig, "image", "on which the image was prepared");
    copy_image(&rig, "till", "bb");
    rig.launch("till");
    await_log(&rig, "till", "no list of stores");

    rig.run(&import(&rig, STORES));
    rig.await_hosts(0, 1);
    assert_eq!(rig.ask(r#"store == "leeds""#).1["count"], 1);
    assert!(!rig.path("till/first-boot.json").exists());
    assert!(!rig.path("image/agent.key").exists());
}

#[test]
fn a_reimaged_host_gets_its_name_back_only_as_its_tokens_rule_allows() {
    let mut rig = Rig::start(3, 1, 0);
    rig.run(&import(&rig, STORES));
    let never = token(&rig, "never", &[]);
    let [same, any] =
        ["same-hardware", "any-hardware"].map(|it| token(&rig, it, &["--reimage", it]));
    prepare_image(&rig, &same);
    for (machine, card) in [("first", "bb"), ("wiped", "bb"), ("spare", "cc")] {
        copy_image(&rig, machine, card);
    }
    let as_till = ["--host", "till"];
    assert_says(enrol(&rig, &never, "first", &as_till), "This host is till");
    rig.launch("first");
    rig.await_hosts(0, 1);

    // Neither a host that answers nor one that is merely unheard loses its name.
    assert_says(enrol(&rig, &any, "spare", &as_till), "may still be running");
    assert_says(enrol(&rig, &same, "wiped", &[]), "network cards of till, which may still be");
    rig.signal("first", Signal::STOP);
    eventually("it is unheard", || rig.ask("true").1["unheard_count"] == 1);
    assert_says(enrol(&rig, &any, "spare", &as_till), "may still be running");
    rig.signal("first", Signal::CONT);
    rig.stop("first", Signal::TERM);

    assert_says(enrol(&rig, &never, "wiped", &as_till), "another key");
    assert_says(enrol(&rig, &same, "spare", &as_till), "another key");
    assert_says(enrol(&rig, &any, "spare", &["--host", "till", "--store", "york"]), "another key");

    // Nothing on the new disk knows the name.
    rig.launch("wiped");
    eventually("it answers under its old name", || rig.ask("true").1["hosts"] == json!(["till"]));
    assert_says(rig.run(&["audit"]), "host.reimage");
    assert_says(enrol(&rig, &any, "first", &as_till), "revoked");

    rig.stop("wiped", Signal::TERM);
    assert_says(enrol(&rig, &any, "spare", &as_till), "This host is till");
    rig.launch("spare");
    rig.await_hosts(0, 1);
}

/// Enrols `spare`, which is clean, under the name of `h0`, which has switched off.
pub fn replace_h0(rig: &Rig) {
    let any = token(rig, "any", &["--reimage", "any-hardware"]);
    assert_says(enrol(rig, &any, "spare", &["--host", "h0", "--store", "s0"]), "This host is h0");
    fs::create_dir(rig.path("spare/facts")).unwrap();
    rig.set_facts("spare", json!({ "patch": "7.3" }));
    configure(rig, "spare", |config| config.facts.directory = rig.path("spare/facts"));
}

#[test]
fn a_machine_that_runs_after_another_took_its_name_is_a_clone() {
    const INFECTED: &str = "patch == 'infected'";
    let mut rig = Rig::start(3, 1, 6);
    rig.stop("h0", Signal::TERM);
    replace_h0(&rig);
    rig.launch("spare");
    rig.await_hosts(0, 6);

    rig.set_facts("h0", json!({ "patch": "infected" }));
    rig.launch("h0");
    eventually("the fleet is not called clean", || rig.ask(INFECTED).0 == 3);
    assert_says(rig.run(&["host", "clones"]), "another machine was given its name");

    rig.run(&["enrol", "agent", "--dir", "h0", "--new-identity", "--host", "old", "--store", "s0"]);
    eventually("its match is verified", || {
        let (code, answer) = rig.ask(INFECTED);
        (code, &answer["hosts"], &answer["warnings"]) == (0, &json!(["old"]), &json!([]))
    });
}

#[test]
fn an_agent_that_slept_while_its_name_was_taken_is_a_clone_until_that_name_is_revoked() {
    let mut rig = Rig::start(3, 1, 2);
    // It takes minutes for a host to be away, so notice is given on its behalf.
    rig.signal("h0", Signal::STOP);
    let notifier = Notifier::of_run(
        rig.identity("h0/credentials.json").credentials.agent,
        rig.key("h0/agent.key"),
        crate::virtual_machines::latest_run(&rig, "h0"),
    );
    notifier.claim(|it| it.turn.0 = u64::MAX);
    notifier.set(Power::Off);
    eventually("it is off", || notifier.send(&rig.client, 0).is_ok_and(|it| it.status == 200));
    eventually("it is not heard", || rig.ask("true").1["switched_off"] == 1);
    replace_h0(&rig);
    rig.launch("spare");
    rig.await_hosts(0, 2);

    rig.signal("h0", Signal::CONT);
    let clones = || rig.get("/v1/clones")["clones"].take();
    eventually("it is listed", || clones()[0]["sign"] == "replaced");
    rig.run(&["host", "revoke", "h0"]);
    assert_says(
        enrol(&rig, &token(&rig, "new", &[]), "new", &["--host", "h0", "--store", "s0"]),
        "is h0",
    );
    assert_eq!(rig.client_as("h0").get("/v1/card").unwrap().status, 401);
    assert_eq!(clones(), json!([]));
}

#[test]
fn reimaging_a_match_is_no_recovery_until_the_new_agent_says_no() {
    let mut rig = Rig::start(3, 1, 6);
    rig.set_facts("h0", json!({ "patch": "infected" }));
    rig.run(&["monitor", "set", "m", "patch == 'infected'", "--every", "1s"]);
    let client = rig.client.clone();
    let monitor = || client.get("/v1/monitors/m").unwrap().json::<Value>().unwrap();
    eventually("it fires", || monitor()["firing_since"].is_string());
    rig.stop("h0", Signal::TERM);
    replace_h0(&rig);
    // Running, and with the fact unread as it is before a first scan.
    rig.set_facts("spare", json!({}));
    rig.launch("spare");
    rig.await_hosts(0, 6);
    eventually("it is checked", || {
        monitor()["last_check"]["reason"].to_string().contains("1 of 6")
    });
    assert_eq!(monitor()["unconfirmed_hosts"], json!(["h0"]));

    rig.set_facts("spare", json!({ "patch": "7.3" }));
    eventually("it recovers", || monitor()["firing_since"].is_null());
}
