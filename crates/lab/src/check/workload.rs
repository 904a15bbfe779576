//! What the clients do during the faults, and after them.

use std::{
    fs::File,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use anyhow::Result;
use rand::{Rng, RngExt, seq::IndexedRandom};
use serde_json::{Map, Value};

use super::clients::{Clients, Route};
use crate::{
    Fault, Lab, Seed, inventory,
    larkspur::{Catalogue, Fleet, Mix, Probe, Profile},
};

const READ_EVERY: Duration = Duration::from_millis(40);
const BEACON_EVERY: Duration = Duration::from_secs(5);
const BEACON_HOSTS: usize = 3;
/// The most attempts at a final read or question, which must succeed.
const TRIES: usize = 10;

pub struct Workload<'a> {
    clients: &'a Clients<'a>,
    fleet: &'a Fleet,
    probes: Vec<Probe>,
    seed: Seed,
    /// Keeps our idempotency keys apart from those of an earlier run on the same fleet.
    run: u64,
    stopped: AtomicBool,
}

impl<'a> Workload<'a> {
    pub fn new(clients: &'a Clients<'a>, fleet: &'a Fleet, seed: Seed) -> Self {
        let probes = Catalogue::new(fleet, seed).draw(Mix::Larkspur, 600);
        Self { clients, fleet, probes, seed, run: rand::random(), stopped: AtomicBool::new(false) }
    }

    /// Keeps up the load until `meanwhile` returns. Facts change only if `lab` is given.
    pub fn during(
        &self,
        rate_per_min: f64,
        lab: Option<&Lab>,
        meanwhile: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        thread::scope(|scope| {
            for querier in 0..self.clients.queriers() {
                scope.spawn(move || self.keep_reading(querier));
            }
            let beacon = scope.spawn(|| lab.map_or(Ok(()), |lab| self.keep_moving_beacon(lab)));
            scope.spawn(move || {
                let mut rng = self.seed.rng("check arrivals", 0);
                for number in (0..).take_while(|_| self.goes_on()) {
                    // No analyst waits for another, so a struggling fleet gets no less load.
                    scope.spawn(move || self.be_an_analyst(number));
                    let gap_s = -(1.0 - rng.random::<f64>()).ln() * 60.0 / rate_per_min;
                    thread::sleep(Duration::from_secs_f64(gap_s));
                }
            });
            let outcome = meanwhile();
            self.stopped.store(true, Ordering::Relaxed);
            outcome.and(beacon.join().expect("the beacon does not panic"))
        })
    }

    /// Asks each querier a question, and then for every answer and all evidence.
    pub fn sweep(&self) {
        let persist = |attempt: &dyn Fn() -> bool| {
            (0..TRIES).any(|tried| {
                thread::sleep(Duration::from_millis(100) * tried as u32);
                attempt()
            })
        };
        for querier in 0..self.clients.queriers() {
            persist(&|| {
                let answer = self.clients.ask(Route::To { querier, key: None }, &self.probes[0]);
                answer["status"] == "verified" && answer["saved"] == true
            });
        }
        self.clients.fetch_last_registry();
        let mut ids = self.clients.ids().clone();
        ids.sort_unstable();
        ids.dedup();
        self.at_every_querier(|querier| {
            let mut reads = ids.iter().flat_map(|id| [(id, false), (id, true)]);
            reads.all(|(id, evidence)| persist(&|| self.clients.read(querier, id, evidence)));
        });
    }

    fn be_an_analyst(&self, number: usize) {
        let mut rng = self.seed.rng("check analyst", number);
        let (probe, key) = (self.probe(number), self.key(number));
        let to = |querier, key| Route::To { querier, key };
        let (first, second) = (self.any_querier(&mut rng), self.any_querier(&mut rng));
        match rng.random_range(0..10) {
            0..4 => self.ask_and_read(Route::Failover { first }, probe),
            4..6 => self.ask_and_read(to(first, None), probe),
            6..9 => {
                // Repeat the key, at once or much later. One repeat in five carries a different
                // question.
                self.ask_and_read(to(first, Some(&key)), probe);
                let pause_ms = if rng.random() { 0 } else { rng.random_range(0..10_000) };
                thread::sleep(Duration::from_millis(pause_ms));
                let again = if rng.random_bool(0.2) { self.probe(number + 1) } else { probe };
                self.ask_and_read(to(second, Some(&key)), again);
            }
            _ => thread::scope(|scope| {
                let competing = if rng.random_bool(0.2) { self.probe(number + 1) } else { probe };
                scope.spawn(|| self.ask_and_read(to(first, Some(&key)), probe));
                self.ask_and_read(to(second, Some(&key)), competing);
            }),
        }
    }

    /// Asks, and then reads the answer from every querier at once, which is the likeliest way to
    /// catch one that does not have it yet.
    fn ask_and_read(&self, route: Route, probe: &Probe) {
        if let Some(id) = self.clients.ask(route, probe)["id"].as_str() {
            self.at_every_querier(|querier| _ = self.clients.read(querier, id, false));
        }
    }

    /// Half of the reads are of the latest answers, which are the easiest to lose.
    fn keep_reading(&self, querier: usize) {
        let mut rng = self.seed.rng("check reader", querier);
        while self.goes_on() {
            let ids = self.clients.ids();
            let oldest = if rng.random() { 0 } else { ids.len().saturating_sub(20) };
            let id = ids[oldest..].choose(&mut rng).cloned();
            drop(ids);
            if let Some(id) = id {
                self.clients.read(querier, &id, rng.random_bool(0.25));
            }
            thread::sleep(READ_EVERY);
        }
    }

    /// Repeatedly moves a marker fact (the *beacon*) to other hosts and asks the same question, to
    /// catch a stale answer.
    fn keep_moving_beacon(&self, lab: &Lab) -> Result<()> {
        let (mut rng, file) = (self.seed.rng("check beacon", 0), lab.dir().join("beacon.jsonl"));
        let (fact, mut lit) = (format!("beacon_{:x}", self.run), Vec::<&Profile>::new());
        while self.goes_on() {
            let next = self.fleet.hosts.sample(&mut rng, BEACON_HOSTS).collect();
            let mut dimmed = std::mem::replace(&mut lit, next);
            dimmed.retain(|host| !lit.contains(host));
            let mut entries: Vec<_> = lit.iter().chain(&dimmed).map(|host| host.entry()).collect();
            for entry in &mut entries[..lit.len()] {
                let mut facts: Map<_, _> = serde_json::from_str(entry.facts.get())?;
                facts.insert(fact.clone(), Value::Bool(true));
                entry.facts = serde_json::value::to_raw_value(&facts)?;
            }
            inventory::write(&entries, File::create(&file)?)?;
            lab.fault(Fault::Facts { file: file.clone() })?;
            let route = Route::Failover { first: self.any_querier(&mut rng) };
            let is_lit = |name: &str| lit.iter().any(|host| host.name() == name);
            self.clients.ask_about(route, &fact, lit.len(), is_lit);
            thread::sleep(BEACON_EVERY);
        }
        Ok(())
    }

    fn at_every_querier(&self, work: impl Fn(usize) + Sync) {
        let work = &work;
        thread::scope(|scope| {
            (0..self.clients.queriers()).for_each(|q| drop(scope.spawn(move || work(q))));
        });
    }

    fn any_querier(&self, rng: &mut impl Rng) -> usize {
        rng.random_range(0..self.clients.queriers())
    }

    fn probe(&self, number: usize) -> &Probe {
        &self.probes[number % self.probes.len()]
    }

    fn key(&self, number: usize) -> String {
        format!("check-{:x}-{number}", self.run)
    }

    fn goes_on(&self) -> bool {
        !self.stopped.load(Ordering::Relaxed)
    }
}
