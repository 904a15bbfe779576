//! Random changes, a copy at a random point, and then the loss of every disk. Each confirmed change must
//! be back, or be named as lost.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::random_upkeep::{self, Upkeep};
use crate::recovery::{await_whole, status};
use crate::regaining::pass_all_on;
use crate::restore::{QUERIERS, ledger, restart_from_backup};
use crate::rig::{Rig, eventually};
use crate::rollbacks::{
    await_unconfirmed, roll_every_disk_back, snapshot_every_disk, while_all_are_stopped,
};

const KINDS: usize = 11;
/// Each list, and the fields of it that people set.
const SHOWN: [(&str, &[&str]); 10] = [
    ("tokens", &["name", "revoked_at", "rotated_at"]),
    ("sensitive-facts", &["path", "searchable"]),
    ("questions", &["name", "where"]),
    ("monitors", &["name", "where"]),
    ("holidays", &["holidays"]),
    ("hosts", &["host", "store"]),
    ("settings", &["tolerated_offline", "check_in_s"]),
    ("lists", &["name", "digest"]),
    ("indicators", &["name"]),
    ("hunts", &["name"]),
];

#[derive(Clone, Copy, PartialEq)]
enum Disaster {
    RestoredAtOnce,
    RestoredLate,
    RestoredTwice,
    RolledBack,
}

struct Scene {
    rig: Rig,
    rng: StdRng,
    secrets: Vec<String>,
    /// Makes the kinds of change from [`KINDS`] on.
    upkeep: Option<Upkeep>,
}

impl Scene {
    /// A change that is refused, such as deleting what is not there, changes nothing.
    fn change(&mut self, kind: usize) {
        let Self { rig, rng, secrets, upkeep } = self;
        let count = upkeep.as_mut().map(|it| it.count(kind));
        if let (Some(upkeep), Some(count), Some(kind)) = (upkeep, count, kind.checked_sub(KINDS)) {
            return upkeep.change(rig, rng, kind, count);
        }
        let (name, number) = (format!("n{}", rng.random_range(0..2)), rng.random_range(1..100));
        // So that every table is reached, on any seed.
        let is_first = count == Some(0);
        let (adds, question) = (rng.random_bool(0.7) || is_first, format!("patch == '{number}'"));
        let try_to = |args: &[&str]| {
            let output = rig.command(args).output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        };
        let set = |list: &str, body: Value| {
            let path = format!("/v1/{list}/{name}");
            if adds {
                rig.client.put(&path, &body).unwrap().success()
            } else {
                rig.client.delete(&path)
            }
            .unwrap();
        };
        match kind {
            0 if adds => secrets.extend(
                try_to(&["token", "create", &name, "--role", "reader"])
                    .or_else(|| try_to(&["token", "rotate", &name])),
            ),
            0 => _ = try_to(&["token", "revoke", &name]),
            1 if adds && (number < 50 || is_first) => {
                _ = rig.run(&["sensitive", "mark", &name, "--searchable"])
            }
            1 => set("sensitive-facts", json!({})),
            2 => set("questions", json!({ "where": question })),
            3 => set("monitors", json!({ "where": question, "every_s": 3600 })),
            4 if adds => _ = rig.run(&["store", "holiday", "set", &name, "--all", "--for", "1d"]),
            4 => set("holidays", Value::Null),
            5 if adds => {
                let store = format!("s{number}");
                let enrol = ["enrol", "agent", "--host", &name, "--store", &store, "--dir", &name];
                try_to(&enrol).or_else(|| try_to(&[&enrol[..], &["--move"]].concat()));
            }
            5 => _ = try_to(&["host", "revoke", &name]),
            6 => _ = rig.run(&["settings", "--tolerated-offline", &format!("0.0{number}")]),
            7 => {
                set("lists", json!({ "kind": "text", "entries": [question] }));
                // In a fleet with upkeep, one host never answers, so these stay open.
                count.inspect(|it| _ = rig.run(&["hunt", "start", &format!("hunt{it}"), "true"]));
            }
            8 if adds => _ = try_to(&["indicator", "publish", &name, "--path", "/tmp/x"]),
            8 => _ = try_to(&["indicator", "withdraw", &name]),
            9 => {
                let csv = format!("store,subnets,hosts\ns0,10.0.{number}.0/24,2\n");
                rig.client
                    .put("/v1/store-list", &json!({ "csv": csv }))
                    .unwrap()
                    .success()
                    .unwrap();
            }
            _ => _ = retention(rig, &[&format!("{number}d")]),
        }
    }

    fn state(&mut self) -> BTreeMap<&'static str, Vec<String>> {
        let rig = &self.rig;
        let mut state = BTreeMap::from(SHOWN.map(|(list, fields)| {
            let mut items = pick(&rig.get(&format!("/v1/{list}")), fields);
            items.sort();
            (list, items)
        }));
        let stores = String::from_utf8(rig.client.get("/v1/store-list").unwrap().body).unwrap();
        state
            .insert("secrets", self.secrets.iter().map(|it| status(rig, it).to_string()).collect());
        state.insert("store-list", vec![stores]);
        state.insert("retention", vec![retention(rig, &[])]);
        for (table, rows) in self.upkeep.iter().flat_map(|it| it.state(&mut self.rig)) {
            state.entry(table).or_default().extend(rows);
        }
        state
    }
}

fn retention(rig: &Rig, period: &[&str]) -> String {
    rig.run(&[&["ledger", "retention", "--config", "fleet/q1/querier.toml"], period].concat())
}

/// A host that came and went since the backup has only a bar, so revoked ones are left out.
fn pick(value: &Value, fields: &[&str]) -> Vec<String> {
    match value {
        Value::Object(_) if value["state"] == "revoked" => Vec::new(),
        Value::Object(item) if item.contains_key(fields[0]) => {
            vec![json!(Vec::from_iter(fields.iter().map(|&it| &value[it]))).to_string()]
        }
        Value::Object(parts) => parts.values().flat_map(|it| pick(it, fields)).collect(),
        Value::Array(items) => items.iter().flat_map(|it| pick(it, fields)).collect(),
        Value::String(text) => vec![text.clone()],
        _ => Vec::new(),
    }
}

fn play(seed: u64, disaster: Disaster) {
    let kinds = Vec::from_iter((0..3 * KINDS).map(|it| it % KINDS));
    play_on(Rig::start(3, 1, 0), None, kinds, seed, disaster);
}

fn play_with_upkeep(seed: u64, disaster: Disaster) {
    let all = KINDS + random_upkeep::KINDS;
    let kinds = Vec::from_iter((0..2 * all).map(|it| it % all));
    play_on(random_upkeep::start(), Some(Upkeep::default()), kinds, seed, disaster);
}

fn play_on(rig: Rig, upkeep: Option<Upkeep>, mut kinds: Vec<usize>, seed: u64, disaster: Disaster) {
    let relays = &random_upkeep::RELAYS[..if upkeep.is_some() { 6 } else { 1 }];
    let mut scene = Scene { rig, rng: StdRng::seed_from_u64(seed), secrets: Vec::new(), upkeep };
    let began_s = jiff::Timestamp::now().as_second();
    kinds.shuffle(&mut scene.rng);
    let first = scene.rng.random_range(0..kinds.len() / 2);
    let second = scene.rng.random_range(first..kinds.len());
    for (step, kind) in kinds.into_iter().enumerate() {
        if step == first && disaster == Disaster::RolledBack {
            snapshot_every_disk(&mut scene.rig);
        } else if step == first {
            ledger(&scene.rig, "backup");
        }
        if step == second {
            scene.rig.run(&["ledger", "backup", "later", "--config", "fleet/q1/querier.toml"]);
        }
        scene.change(kind);
    }
    if scene.upkeep.is_some() {
        Upkeep::assert_every_table_was_changed(&mut scene.rig);
    }
    pass_all_on(&scene.rig, relays);
    let mut before = scene.state();

    let (rig, mut lost) = (&mut scene.rig, String::new());
    if disaster == Disaster::RestoredLate {
        while_all_are_stopped(rig, |rig| fs::remove_dir_all(rig.path("data")).unwrap());
        await_unconfirmed(rig);
    } else if disaster == Disaster::RestoredTwice {
        restart_from_backup(rig);
        lost = finish(rig);
        fs::rename(rig.path("later"), rig.path("backup")).unwrap();
        crate::recovery::await_keepsakes(rig, relays);
    }
    match disaster {
        Disaster::RolledBack => roll_every_disk_back(rig),
        _ => restart_from_backup(rig),
    }
    std::thread::sleep(std::time::Duration::from_millis(scene.rng.random_range(0..4000)));
    let victim = QUERIERS[scene.rng.random_range(0..QUERIERS.len())];
    rig.stop(victim, Signal::KILL);
    rig.launch(victim);
    lost += &finish(rig);

    let mut after = scene.state();
    for (list, noun) in [("lists", "list"), ("indicators", "indicator"), ("hunts", "hunt")] {
        let [was, is] = [&mut before, &mut after].map(|it| it.remove(list).unwrap());
        for item in was.iter().chain(&is).filter(|it| was.contains(it) != is.contains(it)) {
            let name = item.split('"').nth(1).unwrap();
            assert!(lost.contains(&format!("the {noun} {name}")), "{item} is not named in {lost}");
        }
    }
    if lost.contains("retention_ms") {
        [&mut before, &mut after].iter_mut().for_each(|it| _ = it.remove("retention"));
    }
    // A restore bars the keys that came and went since the backup.
    let is_due = |bar: &String| before["bars"].contains(bar) || !bar.contains("key/");
    after.entry("bars").and_modify(|bars| bars.retain(is_due));
    // Empty disks turn h0 away if it calls meanwhile, and that change comes back too.
    if disaster == Disaster::RestoredLate {
        let is_due =
            |row: &String| before["turned-away"].contains(row) || !row.contains(r#"\"h0\""#);
        after.entry("turned-away").and_modify(|rows| rows.retain(is_due));
    }
    // It also brings back as a stray a successor that the backup lacks.
    for row in before.get("successor-runs").into_iter().flatten() {
        let (key, run) = row.split_once(' ').unwrap();
        let regained = format!("{key}/{run} {run}");
        after.entry("stray-runs").and_modify(|strays| strays.retain(|it| *it != regained));
    }
    // What had passed of a cancelled holiday is deleted soon after each quarter of an hour.
    let was_tidied = (began_s - 60) / 900 != jiff::Timestamp::now().as_second() / 900;
    let is_past = |row: &String| row.split_once(" {").is_some_and(|(key, _)| key.contains(' '));
    let is_due = |row: &String| !(was_tidied && is_past(row)) || after["holidays"].contains(row);
    before.entry("holidays").and_modify(|holidays| holidays.retain(is_due));
    for (table, was) in &before {
        assert_eq!(after.get(table), Some(was), "{table}");
    }
}

/// Returns what the admin had to do without.
fn finish(rig: &Rig) -> String {
    let mut said = String::new();
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    eventually("the queriers have done what they can", || {
        said = rig.run(&["restore", "status"]);
        said.starts_with("No ") || said.contains("The tokens are as they were")
    });
    rig.run(&["restore", "confirm"]);
    await_whole(rig);
    (0..QUERIERS.len()).for_each(|querier| rig.await_ready(querier));
    said
}

#[test]
fn every_change_is_back_or_named_after_a_prompt_restore() {
    play(1, Disaster::RestoredAtOnce);
}

#[test]
fn every_change_is_back_or_named_after_a_restore_that_follows_a_start_on_empty_disks() {
    play(2, Disaster::RestoredLate);
}

#[test]
fn every_change_is_back_or_named_after_an_older_backup_and_then_a_newer() {
    play(3, Disaster::RestoredTwice);
}

#[test]
fn every_change_is_back_or_named_after_a_rollback() {
    play(4, Disaster::RolledBack);
}

#[test]
fn every_change_to_any_table_is_back_or_named_after_a_prompt_restore() {
    play_with_upkeep(5, Disaster::RestoredAtOnce);
}

#[test]
fn every_change_to_any_table_is_back_or_named_after_a_start_on_empty_disks() {
    play_with_upkeep(6, Disaster::RestoredLate);
}

#[test]
fn every_change_to_any_table_is_back_or_named_after_two_backups() {
    play_with_upkeep(7, Disaster::RestoredTwice);
}

#[test]
fn every_change_to_any_table_is_back_or_named_after_a_rollback() {
    play_with_upkeep(8, Disaster::RolledBack);
}
