//! More kinds of change for [`crate::random_restores`]: those to relays, stores, keys and doubted machines.
//! With the kinds there, they reach every table that keepsakes hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::StdRng;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyproof_api::client::Reply;
use tallyproof_ledger::{Change, Scan, Table};
use tallyproof_registry::{Bytes, RelayId, SecretKey};
use tallyproof_sketch::{Proof, Report};
use tokio::runtime::Runtime;

use crate::recovery::open_in_place_of;
use crate::regaining::{operator, pass_all_on, restore_whole};
use crate::restore::{enrol_with, ledger};
use crate::rig::{QUESTION, Rig, eventually, free_port};
use crate::virtual_machines::run_an_earlier_release;

pub const KINDS: usize = 9;
/// A store needs three spare ones to move.
pub const RELAYS: [&str; 6] = ["r0", "r1", "r2", "r3", "r4", "r5"];
/// No person writes its row, and `restore confirm` deletes it.
const OUT_OF_REACH: &str = "turned-away-unlisted";
/// A restore may name these as lost, so the caller compares what the API shows of them.
const MAY_BE_NAMED: [&str; 4] =
    ["lists", "indicators", "open-hunts", tallyproof_ledger::SETTINGS.name()];

#[derive(Default)]
pub struct Upkeep {
    /// How often each kind has been made.
    made: BTreeMap<usize, usize>,
    replaced_keys: Vec<Value>,
}

/// A ledger bars names only once it has been restored. `h0` runs, and matches. `h1` is alone in `s1`, and never starts.
pub fn start() -> Rig {
    let mut rig = Rig::start(3, RELAYS.len(), 0);
    ledger(&rig, "backup");
    pass_all_on(&rig, &RELAYS);
    restore_whole(&mut rig);
    std::fs::remove_file(rig.path("backup")).unwrap();
    rig.add(&["h0".into()]);
    rig.enrol_all(&["h1".into()]);
    rig
}

impl Upkeep {
    /// Counts a change of any kind, and returns how many came before it.
    pub fn count(&mut self, kind: usize) -> usize {
        *self.made.entry(kind).and_modify(|it| *it += 1).or_default()
    }

    /// The first of a kind makes something, and each later one may undo that.
    pub fn change(&mut self, rig: &Rig, rng: &mut StdRng, kind: usize, count: usize) {
        let (name, undoes) = (format!("u{kind}-{count}"), rng.random_bool(0.5) && count > 0);
        let last = format!("u{kind}-{}", count.saturating_sub(1));
        let try_to = |args: &[&str]| rig.command(args).output().unwrap().status.success();
        match kind {
            0 => {
                let options = ["--role", "agent", "--max-uses", "2"];
                let token = rig.run(&[&["token", "create", &name], &options[..]].concat());
                enrol_with(rig, &name, &token);
                // As a copy of that machine would.
                let part = ["enrol", "agent", "--new-identity", "--store", "s0", "--dir", &name];
                rig.run(&[&part[..], &["--host", &format!("{name}-copy")]].concat());
            }
            1 if undoes => _ = try_to(&["relay", "remove", &last]),
            1 => {
                for address in ["127.0.0.1", "localhost"].map(|it| format!("{it}:{}", free_port()))
                {
                    rig.run(&["enrol", "relay", &name, &address, "--dir", &name]);
                }
            }
            2 if count == 0 => _ = rig.run(&["store", "move", "s1"]),
            2 => _ = rig.run(&["store", "lan", "s1", if undoes { "on" } else { "off" }]),
            3 => {
                let newest = newest_key(rig);
                if try_to(&["keys", "rotate", "--no-wait"]) {
                    eventually("a key is staged", || newest_key(rig) != newest);
                    self.replaced_keys.push(newest);
                }
            }
            4 if undoes => _ = rig.run(&["host", "clones", "--dismiss", "h1"]),
            4 => {
                for (run, sign) in [(count + 1, "other_hardware"), (count + 101, "heard_elsewhere")]
                {
                    let report =
                        json!({ "run": run, "sign": sign, "machine": name, "running": true });
                    rig.client_as("h1").until_done(|it| it.post("/v1/clones", &report)).unwrap();
                }
                // The second of these leaves the first one open. Then a sweep hears a third.
                (0..2).for_each(|_| run_an_earlier_release(rig, "h1"));
                let stray = format!("{}/{}", rig.key("h1/agent.key").public().0, count + 1);
                plant(rig, "stray-runs", &stray, json!(0));
            }
            // As a machine is listed that the first restore forgot, and that has called.
            5 | 6 => {
                let key = SecretKey::generate().public();
                let row = json!({ "host": name, "store": "s0", "region": "default", "key": key });
                plant(rig, "turned-away", &key.0.to_string(), row);
                match (kind, count) {
                    (5, _) => {
                        rig.run(&["host", "readmit", &name]);
                        let is_in = |it: Reply| it.status == 200;
                        let path = format!("/v1/hosts/{name}");
                        eventually("it is a member", || rig.client.get(&path).is_ok_and(is_in));
                    }
                    (_, 0) => _ = try_to(&["host", "revoke", &name]),
                    _ => {}
                }
            }
            7 if undoes => _ = rig.client.until_done(|it| it.delete("/v1/quarantine")).unwrap(),
            // Only a relay that lies is quarantined. This one is not enrolled, so no route changes.
            7 => {
                let report =
                    Report { relay: RelayId(99), witnesses: Vec::new(), signature: Bytes([0; 64]) };
                let (proof, since) = (
                    Proof { query_digest: Bytes([0; 32]), later_digests: <_>::default(), report },
                    jiff::Timestamp::now(),
                );
                let row =
                    json!({ "relay": name, "since": since, "found_by": "q1", "proof": proof });
                plant(rig, "quarantine", &name, row);
            }
            _ if undoes => _ = try_to(&["monitor", "delete", &last]),
            _ => {
                rig.run(&["monitor", "set", &name, QUESTION, "--every", "5s"]);
                let path = format!("/v1/monitors/{name}");
                eventually("it fires", || rig.get(&path)["state"] == "firing");
                // As when a hunt has lost its webhook. A real hunt would make a restore wait for an admin.
                plant(rig, "hunt-calls-end", &name, json!("Removed"));
            }
        }
    }

    /// The rows of the tables that keepsakes hold, and what people chose in the registry.
    pub fn state(&self, rig: &mut Rig) -> BTreeMap<&'static str, Vec<String>> {
        assert!(!self.replaced_keys.contains(&newest_key(rig)), "a rotation is undone");
        let listed = |list: &str| rig.get(&format!("/v1/{list}"))[list].take();
        let (relays, stores) = (listed("relays"), listed("stores"));
        let relays = relays.as_array().unwrap().iter().filter(|it| it["state"] != "removed");
        let relays =
            relays.map(|it| json!([it["name"], it["address"], it["dns_name"]]).to_string());
        let store = stores.as_array().unwrap().iter().find(|it| it["name"] == "s1").unwrap();
        let chosen = store["relays"].as_array().unwrap().iter().chain([&store["lan_allowed"]]);
        let mut state = rows(rig);
        state.insert("relays", relays.collect());
        state.insert("s1", chosen.map(Value::to_string).collect());
        state.values_mut().for_each(|it| it.sort());
        state
    }

    /// Fails for a table that no kind of change has reached.
    pub fn assert_every_table_was_changed(rig: &mut Rig) {
        let unchanged = read_tables(rig, |ledger, table| *ledger.watch(table).borrow() == 0);
        let unchanged = BTreeSet::from_iter(unchanged.into_iter().filter(|it| it.1).map(|it| it.0));
        assert_eq!(unchanged, BTreeSet::from([OUT_OF_REACH]));
    }
}

fn newest_key(rig: &Rig) -> Value {
    let mut keys = rig.get("/v1/keys");
    Some(keys["staged_key"].take()).filter(|it| !it.is_null()).unwrap_or(keys["fleet_key"].take())
}

fn plant(rig: &Rig, table: &'static str, key: &str, row: Value) {
    let (operator, runtime) = operator(rig);
    let change = Change::new().put(Table::named(table), key, row.to_string());
    eventually("the row is saved", || runtime.block_on(operator.change(change.clone())).is_ok());
}

fn rows(rig: &mut Rig) -> BTreeMap<&'static str, Vec<String>> {
    let mut rows = read_tables(rig, |ledger, table| {
        let rows = ledger.scan(table, Scan::default()).unwrap().into_iter();
        Vec::from_iter(rows.map(|row| format!("{} {}", row.key, row.value.escape_ascii())))
    });
    rows.retain(|table, _| !MAY_BE_NAMED.contains(table));
    rows
}

/// Joins the ledger in the place of q3, and reads each table that keepsakes hold.
fn read_tables<T>(
    rig: &mut Rig,
    read: impl Fn(&tallyproof_ledger::Ledger, Table) -> T,
) -> BTreeMap<&'static str, T> {
    rig.stop("q3", Signal::TERM);
    let runtime = Runtime::new().unwrap();
    let ledger = open_in_place_of(rig, "q3", &runtime);
    runtime.block_on(ledger.ready());
    let sync = || ledger.sync(Instant::now() + Duration::from_secs(2));
    eventually("it has caught up", || runtime.block_on(sync()).is_ok());
    let all = tallyproof_querier::tables_in_keepsakes().map(|it| (it.name(), read(&ledger, it)));
    let all = all.collect();
    runtime.block_on(ledger.shutdown());
    drop((ledger, runtime));
    rig.launch_in_our_place("q3");
    (0..3).for_each(|querier| rig.await_ready(querier));
    all
}
