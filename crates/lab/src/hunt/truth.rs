//! A fleet whose hosts run many programs, and the check of a hunt's results against that.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, seq::SliceRandom};
use rayon::prelude::*;
use serde_json::{Map, Value, json};
use tallyproof_api::{
    client::Client,
    hunts::{Hunt, HuntHosts, HuntValues},
};
use tallyproof_hunts::{Row, SIGNED_MATCHES};
use tallyproof_registry::Registry;

use crate::{Seed, inventory, inventory::Entry, larkspur};

pub const SELECT: &str = "processes.map(p, p.name)";
const ROWS_AT_ONCE: u64 = 10_000;

pub struct Truth {
    pub hosts: Vec<larkspur::Profile>,
    names: Vec<String>,
    /// By host, in the order in which it lists them.
    programs: Vec<Vec<u32>>,
    by_name: HashMap<String, usize>,
}

impl Truth {
    /// The chance of a name falls with its rank, as Zipf's law has it. The last 20 are on one host each.
    pub fn generate(agents: usize, (per_host, different): (usize, usize), seed: Seed) -> Self {
        let (hosts, mut rng) =
            (larkspur::Fleet::generate(agents, seed).hosts, seed.rng("names", 0));
        let mut names = BTreeSet::new();
        while names.len() < different {
            let length = rng.random_range(4..=20);
            names.insert(String::from_iter((0..length).map(|_| rng.random_range('a'..='z'))));
        }
        let (mut names, common) = (Vec::from_iter(names), different - 20);
        names.shuffle(&mut rng);
        let of_host = |host| {
            let (mut rng, mut all) = (seed.rng("programs", host), Vec::new());
            while all.len() < per_host {
                let rank = (common as f64 + 1.0).powf(rng.random()) as u32 - 1;
                all.extend((!all.contains(&rank)).then_some(rank));
            }
            all
        };
        let mut programs: Vec<_> = (0..agents).into_par_iter().map(of_host).collect();
        (common..different).for_each(|it| programs[rng.random_range(0..agents)].push(it as u32));
        let by_name = hosts.iter().map(larkspur::Profile::name).zip(0..).collect();
        Self { hosts, names, programs, by_name }
    }

    pub fn write_inventory(&self, path: &Path) -> Result<()> {
        let file = File::create(path)?;
        let entry = |&host: &usize| {
            let entry = self.hosts[host].entry();
            let mut facts: Map<_, _> = serde_json::from_str(entry.facts.get())?;
            let processes = self.names_of(host).map(|name| json!({ "name": name }));
            facts.insert("processes".into(), processes.collect());
            anyhow::Ok(Entry { facts: serde_json::value::to_raw_value(&facts)?, ..entry })
        };
        for hosts in Vec::from_iter(0..self.hosts.len()).chunks(10_000) {
            inventory::write(&hosts.par_iter().map(entry).collect::<Result<Vec<_>>>()?, &file)?;
        }
        Ok(())
    }

    /// Fails unless a closed hunt for [`SELECT`] has each host that has answered once, with the verdict
    /// that `matches` gives and its own value, and counts every value exactly. Returns the pending hosts.
    pub fn check(
        &self,
        client: &Client,
        name: &str,
        matches: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<String>> {
        let get = |rest: &str| client.get(&format!("/v1/hunts/{name}{rest}"))?.success();
        let counts = get("")?.json::<Hunt>()?.summary.counts;
        let [matched, not_matched, pending] =
            ["matched", "not_matched", "pending"].map(|state| hosts_in(client, name, state));
        let (matched, not_matched, pending) = (matched?, not_matched?, pending?);
        let sizes = [&matched, &not_matched, &pending].map(|it| it.len() as u64);
        ensure!(
            sizes == [counts.matched, counts.not_matched, counts.pending] && counts.failed == 0,
            "{counts:?}"
        );
        let all = BTreeSet::from_iter(matched.iter().chain(&not_matched).chain(&pending));
        ensure!(
            [all.len(), counts.hosts() as usize] == [self.hosts.len(); 2],
            "a host is lost, or counted twice"
        );
        ensure!(
            matched.iter().all(|it| matches(it)) && !not_matched.iter().any(|it| matches(it)),
            "a verdict is wrong"
        );

        let registry = Registry::from_signed_json(&client.get("/v1/fleet")?.success()?.body)?;
        let (mut unlisted, mut signed) = (matched.clone(), 0);
        for after in (0..counts.matched).step_by(ROWS_AT_ONCE as usize) {
            let page = get(&format!("/rows?after={after}&limit={ROWS_AT_ONCE}"))?.body;
            for row in serde_json::Deserializer::from_slice(&page).into_iter::<Row>() {
                let row = row?;
                let value: Vec<&str> = serde_json::from_str(row.value.get())?;
                ensure!(unlisted.remove(&row.host), "{} has a row too many", row.host);
                ensure!(
                    self.names_of(self.by_name[&row.host]).eq(value),
                    "{} has a wrong value",
                    row.host
                );
                signed += usize::from(row.verify(&registry).map_err(anyhow::Error::msg)?.is_some());
            }
        }
        ensure!(
            unlisted.is_empty() && signed == matched.len().min(SIGNED_MATCHES),
            "rows or signatures are missing"
        );

        let mut holders = vec![0; self.names.len()];
        matched
            .iter()
            .flat_map(|it| &self.programs[self.by_name[it]])
            .for_each(|&it| holders[it as usize] += 1);
        let mut expected = BTreeMap::from_iter(
            self.names.iter().map(String::as_str).zip(holders).filter(|it| it.1 > 0),
        );
        let mut after = Some(0);
        while let Some(start) = after {
            let HuntValues { values, next, .. } =
                get(&format!("/values?order=rarest&limit=1000&after={start}"))?.json()?;
            for it in values.into_iter().map(|it| it.counted) {
                let text = Value::as_str(&it.shown.value).context("a value is no text")?;
                let has_it =
                    |host: &String| self.names_of(self.by_name[host]).any(|name| name == text);
                ensure!(expected.remove(text) == Some(it.count), "{text} has a wrong count");
                ensure!(
                    it.hosts.len() as u64 == it.count.min(10) && it.hosts.iter().all(has_it),
                    "{text} has wrong hosts"
                );
            }
            after = next;
        }
        ensure!(expected.is_empty(), "{} values are missing", expected.len());
        Ok(pending)
    }

    fn names_of(&self, host: usize) -> impl Iterator<Item = &str> {
        self.programs[host].iter().map(|&it| &*self.names[it as usize])
    }
}

pub fn hosts_in(client: &Client, hunt: &str, state: &str) -> Result<BTreeSet<String>> {
    let reply = client.get(&format!("/v1/hunts/{hunt}/hosts?state={state}"))?.success()?;
    Ok(reply.json::<HuntHosts>()?.hosts.into_iter().collect())
}
