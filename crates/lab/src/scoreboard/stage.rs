//! Plays one scene on one fleet. It sees the core only from outside: it asks a querier, and reads
//! progress, the answers and the meters.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::RangeInclusive,
    time::Duration,
};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use tallyproof_protocol::LATE_WITHIN;
use tallyproof_registry::{AgentId, QuerierId, StoreId, meter::remember_own_signatures};
use tallyproof_sketch::{Answer, AskOptions, Evidence, Status};

use super::{
    cast::Cast,
    downtime::{Cause, Churn, Downtime},
    scene::{Act, Expects, Fault, Pace, Questions, Scene, Size},
    tally::Tally,
};
use crate::{
    Class, Seed,
    damage::{Damage, flood_mbit_s},
    judge::{Case, Damaged, Held, Match, Record, Roll, RollCall, Truth, is_scope_switched_off},
    mesh::Mesh,
    simulator::{Change, Lag, Lots, NodeId, Service, World},
};

/// The promise: every question has a reply within this time.
const LONGEST_WAIT_MS: u64 = 5000;

/// How often progress is read, and replies are judged.
const STEP_MS: u64 = 20;
/// How often hosts come and go.
const CHURN_EVERY_MS: u64 = 100;

/// It takes every question, and never sweeps for the others.
const ASKED_AT: QuerierId = QuerierId(4);

/// A leader may be cautious in its first ten sweeps.
const WARM_UP: (Pace, f64) = (Pace::Every { ms: 1000 }, 12.0);

/// So that the warm-up's last sweep is not metered.
const SETTLE_MS: u64 = 3000;

struct Stage<'a, 'w> {
    scene: &'a Scene,
    cast: &'a Cast,
    world: &'a mut World<'w>,
    verbose: bool,
    rng: Xoshiro256PlusPlus,
    churn: Option<Churn>,
    downtime: Downtime,
    damage: Damage,
    damaged_at_ms: u64,
    /// The lines that stores have been given.
    lines: BTreeMap<StoreId, Class>,
    stolen: BTreeSet<AgentId>,
    roll: Roll,
    service: Service<Asked>,
    lacking: Vec<Lacking>,
    /// Where in `0..1` the next question's count is drawn from.
    spot: f64,
    /// The row that traffic is charged to.
    metered: Option<&'static str>,
    /// The questions that are not scored are under `None`.
    rows: BTreeMap<Option<&'static str>, Tally>,
}

struct Asked {
    at_ms: u64,
    expression: String,
    matches: Vec<AgentId>,
    row: Option<&'static str>,
    /// Each time that progress showed more hosts, and how many.
    progress: Vec<(u64, u32)>,
}

/// A scored answer that lacks running hosts, which its late record may bring.
struct Lacking {
    row: &'static str,
    answer: Answer,
    span_ms: RangeInclusive<u64>,
    damaged: Damaged,
}

/// Returns the tally of each of the scene's rows. `agents` is the size of a large fleet.
pub fn play(scene: &Scene, agents: usize, seed: Seed, verbose: bool) -> Vec<(String, Tally)> {
    let cast = &Cast::draw(scene, scene.size.hosts(agents), seed);
    let mut rows = World::run(&cast.plan, 1, |world| {
        remember_own_signatures();
        let (mut rng, damage) = (seed.rng("questions", 0), Damage::default());
        let (downtime, damaged_at_ms, lines, stolen, lacking, metered, rows) = Default::default();
        let mut stage = Stage {
            churn: matches!(scene.size, Size::Large).then(|| Churn::new(world)),
            roll: Roll::new(&cast.plan.registry, cast.plan.absences(), &damage),
            service: Service::new(world, ASKED_AT),
            spot: rng.random(),
            scene,
            cast,
            world,
            verbose,
            rng,
            downtime,
            damage,
            damaged_at_ms,
            lines,
            stolen,
            lacking,
            metered,
            rows,
        };
        stage.perform();
        stage.rows
    });
    let mut wrong = rows.remove(&None).unwrap_or_default().wrong;
    let row = |row| {
        let mut tally = rows.remove(&Some(row)).expect("a row has questions");
        tally.wrong.append(&mut wrong);
        (scene.row_name(row), Tally { seed: seed.0, hosts: cast.plan.lots.len(), ..tally })
    };
    scene.rows().into_iter().map(row).collect()
}

/// As many as the running lab was measured with: 11 for 100,000 hosts, and 32 for 400,000. Four of
/// them are for witnesses, which are as many in a fleet of any size.
fn cores_for(hosts: usize) -> f64 {
    4.0 + 28.0 * hosts as f64 / 400_000.0
}

fn is_nine_tenths(heard: u32, hosts: u64) -> bool {
    10 * u64::from(heard) >= 9 * hosts
}

impl Stage<'_, '_> {
    fn perform(&mut self) {
        let scene = self.scene;
        self.world.charge_for_computing(scene.cores.unwrap_or(cores_for(self.world.lots.len())));
        let start_ms = self.now_ms();
        let warm_up = Act::unscored(WARM_UP.0, WARM_UP.1);
        for at_ms in self.times(&warm_up) {
            self.wait_until(start_ms + at_ms);
            // Nothing matches, so that no victim is remembered as an earlier match.
            let question = Lots::draw(0, self.world.lots.len(), &mut self.rng);
            self.ask(question.to_string(), Vec::new(), None);
        }
        self.wait_until(start_ms + warm_up.ms + SETTLE_MS);

        scene.acts.iter().for_each(|act| self.act(act));
        self.wait_until(self.now_ms() + LONGEST_WAIT_MS + CHURN_EVERY_MS);
        self.meter_for(None);
        for (asked, _) in self.service.open() {
            self.rows.entry(asked.row).or_default().note_no_reply();
        }
        if let Some(last) = self.lacking.last() {
            self.wait_until(last.span_ms.end() + LATE_WITHIN.as_millis() as u64);
        }
        let spins = self.world.spins();
        if spins > 0 {
            let why = format!("{spins} times a node was due again as soon as it had been woken");
            self.rows.entry(None).or_default().wrong.push(why);
        }
    }

    fn act(&mut self, act: &Act) {
        if !matches!(act.pace, Pace::Silence) {
            self.meter_for(act.row);
        }
        act.faults.iter().for_each(|&fault| self.inject(fault));
        let start_ms = self.now_ms();
        for at_ms in self.times(act) {
            self.wait_until(start_ms + at_ms);
            let (expression, matches) = self.draw_question(act);
            self.ask(expression, matches, act.row);
        }
        self.wait_until(start_ms + act.ms);
        if let Pace::AMinute(_) | Pace::Gusts(_) = act.pace {
            self.rows.entry(act.row).or_default().load_ms += act.ms;
        }
    }

    /// When the act's questions are asked, from its start.
    fn times(&mut self, act: &Act) -> Vec<u64> {
        let every = |ms: u64| (0..act.ms).step_by(ms as usize);
        let mut times = match act.pace {
            Pace::Silence => Vec::new(),
            Pace::Once => vec![0],
            Pace::AMinute(rate) => {
                (0..rate * act.ms / 60_000).map(|_| self.rng.random_range(0..act.ms)).collect()
            }
            Pace::Every { ms } => every(ms).collect(),
            Pace::Gusts(size) => every(10_000).flat_map(|at| vec![at; size]).collect(),
        };
        times.sort_unstable();
        times
    }

    fn draw_question(&mut self, act: &Act) -> (String, Vec<AgentId>) {
        let hosts = self.world.lots.len();
        match self.scene.questions {
            Questions::Mixed => {
                // Multiples of the golden ratio cover 0..1 evenly, so every seed has the same mix.
                self.spot = (self.spot + 0.618_033_988_75).fract();
                let count = match 2.0 * self.spot {
                    ..0.12 => 0.0,
                    rare @ ..1.0 => 400_f64.powf((rare - 0.12) / 0.88),
                    common => 400.0 * (hosts as f64 / 400.0).powf(common - 1.0),
                };
                let lots = Lots::draw(count as usize, hosts, &mut self.rng);
                (lots.to_string(), self.world.holders(&lots))
            }
            Questions::VictimsAnd(others) => {
                let lots = Lots::draw(others, hosts, &mut self.rng);
                let (matches, (outbreak, infected)) =
                    (self.world.holders(&lots), &self.cast.outbreak);
                if act.row.is_none() {
                    return (lots.to_string(), matches);
                }
                let matches = BTreeSet::from_iter(matches.iter().chain(infected).copied());
                (format!("{lots} || {outbreak}"), Vec::from_iter(matches))
            }
        }
    }

    fn ask(&mut self, expression: String, matches: Vec<AgentId>, row: Option<&'static str>) {
        let options: AskOptions =
            serde_json::from_str(self.scene.options).expect("it is a request");
        let (at_ms, progress) = (self.now_ms(), Vec::new());
        let asked = Asked { at_ms, expression: expression.clone(), matches, row, progress };
        self.service.ask(self.world.now(), expression, options, asked);
        self.take_replies();
    }

    fn wait_until(&mut self, until_ms: u64) {
        while self.now_ms() < until_ms {
            let churn_ms = until_ms.min(self.now_ms() + CHURN_EVERY_MS);
            while self.now_ms() < churn_ms {
                self.world.wait(Duration::from_millis(STEP_MS.min(churn_ms - self.now_ms())));
                self.take_replies();
                self.read_progress();
            }
            self.take_late_records();
            if let Some(churn) = &mut self.churn {
                churn.advance(self.world, &mut self.downtime);
            }
        }
    }

    fn take_replies(&mut self) {
        for (asked, at, answered) in self.service.advance(self.world) {
            self.take(&asked, at.micros / 1000, answered.as_ref());
        }
    }

    fn read_progress(&mut self) {
        let (now_ms, hosts) = (self.now_ms(), self.world.lots.len() as u64);
        for (asked, attempts) in self.service.open() {
            let shown = asked.progress.last().map_or(0, |it| it.1);
            if asked.row.is_some() && !is_nine_tenths(shown, hosts) {
                let each = attempts.into_iter().filter_map(|(at, it)| self.world.progress(at, it));
                let more = each.map(|it| it.heard).max().filter(|&heard| heard > shown);
                asked.progress.extend(more.map(|heard| (now_ms, heard)));
            }
        }
    }

    fn take_late_records(&mut self) {
        for late in std::mem::take(&mut self.world.late) {
            let Some(at) = self.lacking.iter().position(|it| it.answer.id == late.answer) else {
                continue;
            };
            let Lacking { row, answer, span_ms, damaged } = self.lacking.remove(at);
            let came: HashSet<_> =
                [late.matched, late.failed, late.not_matched].into_iter().flatten().collect();
            let hearing = self.roll.call(&RollCall {
                answer: &answer,
                span_ms: span_ms.clone(),
                damaged,
                is_unheard: &|host| came.contains(&host),
                is_excused: &|host| self.is_excused(host, &span_ms),
            });
            self.rows.entry(Some(row)).or_default().heard_late += hearing.hosts.unheard;
        }
    }

    fn is_excused(&self, host: AgentId, span_ms: &RangeInclusive<u64>) -> bool {
        self.downtime.ran(host, span_ms) != Held::Throughout || self.stolen.contains(&host)
    }

    fn take(&mut self, asked: &Asked, at_ms: u64, answered: Option<&(Answer, Evidence)>) {
        let wait_ms = at_ms - asked.at_ms;
        if wait_ms > LONGEST_WAIT_MS {
            return self.rows.entry(asked.row).or_default().note_no_reply();
        }
        let Some((answer, evidence)) = answered else {
            self.say(format_args!("{:?}: refused after {wait_ms} ms", asked.row));
            return self.rows.entry(asked.row).or_default().note("refused", wait_ms, false);
        };
        let (ms, hosts) = (asked.at_ms..=at_ms, &evidence.statement.hosts);
        let ran = |host: AgentId| match self.world.absent.contains(&host) {
            true => Held::Never,
            false => self.downtime.ran(host, &ms),
        };
        let honest = asked.matches.iter().map(|&host| (host, Held::Throughout));
        let matches =
            BTreeMap::from_iter(honest.chain(self.stolen.iter().map(|&it| (it, Held::Partly))));
        let matches =
            matches.into_iter().map(|(host, matched)| Match { host, matched, ran: ran(host) });
        let case = Case {
            registry: &self.cast.plan.registry,
            expression: &asked.expression,
            truth: &Truth(matches.collect()),
            may_be_off: &|host| self.downtime.gave_notice(host, &ms),
            is_stolen: &|host| self.stolen.contains(&host),
            may_be_convicted: &|relay| self.damage.hostile_relays().any(|it| it == relay),
        };
        let wrong = case.judge(answer, Record::Collected(evidence)).err();

        let unheard: HashSet<_> = hosts.silent().collect();
        let is_excused = &|host| self.is_excused(host, &ms);
        let damaged =
            if self.damaged_at_ms <= asked.at_ms { Damaged::Earlier } else { Damaged::Meanwhile };
        let is_unheard = &|host| unheard.contains(&host);
        let hearing = self.roll.call(&RollCall {
            answer,
            span_ms: ms.clone(),
            damaged,
            is_unheard,
            is_excused,
        });

        let is_verified = answer.status == Status::Verified || is_scope_switched_off(answer);
        let is_suspect = answer.status == Status::Suspect;
        let hears_victims =
            || self.cast.victims.iter().all(|&it| is_excused(it) || !is_unheard(it));
        let is_hit = wrong.is_none()
            && match self.scene.expects {
                Expects::Verified => is_verified,
                Expects::VictimsHeard => is_verified && hears_victims(),
                Expects::VictimsHeardOrSuspect => is_suspect || (is_verified && hears_victims()),
                Expects::VictimsHeardOrWarned => {
                    is_suspect || (is_verified && (hears_victims() || answer.direct_path.was_down))
                }
                Expects::Suspect => is_suspect,
            };
        let status = format!("{:?}", answer.status).to_lowercase();
        self.say(format_args!(
            "{:?}: {} after {wait_ms} ms, {status}, {} of {} matches, {} running hosts unheard. {}",
            asked.row,
            if is_hit || asked.row.is_none() { "answered" } else { "MISSED" },
            answer.count.unwrap_or(0),
            asked.matches.len(),
            hearing.hosts.unheard,
            answer.reason.as_deref().unwrap_or_default(),
        ));
        let tally = self.rows.entry(asked.row).or_default();
        tally.note(&status, wait_ms, is_hit);
        tally.hearing.add(&hearing);
        let shown = asked.progress.iter().find(|it| is_nine_tenths(it.1, hearing.hosts.running));
        tally.progress_ms.push(shown.map_or(wait_ms, |it| it.0 - asked.at_ms));
        if let Some(row) = asked.row.filter(|_| hearing.hosts.unheard > 0) {
            self.lacking.push(Lacking { row, answer: answer.clone(), span_ms: ms, damaged });
        }
        tally.wrong.extend(wrong.map(|why| format!("{why:#}")));
    }

    fn inject(&mut self, fault: Fault) {
        let (cast, now_ms) = (self.cast, self.now_ms());
        let registry = &cast.plan.registry;
        let relay_nodes = |ids: &[_]| Vec::from_iter(ids.iter().copied().map(NodeId::Relay));
        let store_nodes = || {
            Vec::from_iter(Mesh(registry).agents_in(&cast.stores).into_iter().map(NodeId::Agent))
        };
        match fault {
            Fault::Late { ms } => self.change_victims(Change::Slow(Some(Lag::Fixed { ms }))),
            Fault::Line(class) => {
                cast.stores.iter().for_each(|&store| self.world.set_line(store, class));
                self.lines.extend(cast.stores.iter().map(|&store| (store, class)));
            }
            Fault::LongerLines { ms } => {
                (0..registry.stores.len() as u32)
                    .for_each(|it| self.world.lengthen_line(StoreId(it), ms));
            }
            Fault::Blackout => self.world.change(&store_nodes(), Change::Unplug),
            Fault::EndBlackout => self.world.change(&store_nodes(), Change::Resume),
            Fault::LeaveLan => self.change_victims(Change::Segment(None)),
            Fault::Hide => self.world.hide_from_relays(&cast.victims),
            Fault::Crash => self.stop_victims(Cause::Crash, Change::Kill),
            Fault::SwitchOff => self.stop_victims(Cause::Notice, Change::SwitchOff),
            Fault::Start => {
                cast.victims.iter().for_each(|&host| self.downtime.end(host, now_ms, 0));
                self.change_victims(Change::Restart { empty_disk: false });
            }
            Fault::Steal(mode) => {
                self.stolen.extend(&cast.victims);
                self.change_victims(Change::CorruptAgent(mode));
            }
            Fault::OwnMachine { cores } => self.world.add_machine(cores, &store_nodes()),
            Fault::Stall { ms } => self.world.stall(ms),
            Fault::Kill(which) => {
                self.damage.killed.extend(cast.relays(which));
                self.world.change(&relay_nodes(&self.damage.killed), Change::Kill);
                self.damaged_at_ms = now_ms;
            }
            Fault::Corrupt(which, modes) => {
                let relays = cast.relays(which);
                // A small fleet has fewer hostile relays than there are modes.
                let first = self.rng.random_range(0..modes.len());
                let flood_mbit_s = flood_mbit_s(relays.len().div_ceil(modes.len()), registry);
                for (&mode, relay) in modes.iter().cycle().skip(first).zip(relays) {
                    self.world
                        .change(&relay_nodes(&[relay]), Change::Corrupt { mode, flood_mbit_s });
                    self.damage.hostile.push((mode, vec![relay]));
                }
                self.damaged_at_ms = now_ms;
            }
            Fault::EndCorruption => {
                let relays = Vec::from_iter(self.damage.hostile_relays());
                self.world.change(&relay_nodes(&relays), Change::EndCorruption);
            }
            Fault::Sites { round_trip_ms } => self.service.sites.spread(3, round_trip_ms / 2),
            Fault::CutLeader => self.service.sites.cut_off = vec![self.sweeper()],
            Fault::CutSite => {
                let site = self.service.sites.site_with(self.sweeper());
                self.world.isolate(&Vec::from_iter(site.iter().copied().map(NodeId::Querier)));
                self.service.sites.cut_off = site;
            }
            Fault::LossySite(share) => {
                let site = self.service.sites.site_with(self.sweeper());
                self.world.spoil_links(&site, share);
                self.service.sites.lossy = (site, share);
            }
            Fault::SpoilLeadersLink(share) => self.world.spoil_links(&[self.sweeper()], share),
            Fault::EndCuts => {
                self.world.isolate(&[]);
                self.service.sites.cut_off.clear();
            }
            Fault::StopLeader => self.service.sites.stopping = Some(self.sweeper()),
            Fault::KillLeader => self.change_leader(Change::Kill),
            Fault::FreezeLeader => self.change_leader(Change::Pause),
            Fault::Thaw => {
                let queriers = Vec::from_iter(cast.plan.queriers().map(NodeId::Querier));
                self.world.change(&queriers, Change::Resume);
            }
            Fault::FloodDirectPath(share) => self.world.flood_direct_path(share),
        }
        self.roll = Roll::new(registry, cast.plan.absences(), &self.damage);
        self.lines.iter().for_each(|(&store, &class)| self.roll.set_class(store, class));
    }

    fn sweeper(&self) -> QuerierId {
        self.world.ledger.leader.expect("some querier sweeps")
    }

    fn change_leader(&mut self, change: Change) {
        self.world.change(&[NodeId::Querier(self.sweeper())], change);
    }

    fn stop_victims(&mut self, cause: Cause, change: Change) {
        let now_ms = self.now_ms();
        self.cast.victims.iter().for_each(|&host| self.downtime.begin(host, cause, now_ms));
        self.change_victims(change);
    }

    fn change_victims(&mut self, change: Change) {
        let victims = self.cast.victims.iter().copied().map(NodeId::Agent);
        self.world.change(&Vec::from_iter(victims), change);
    }

    /// Charges what the meters show to the row that they ran for, and starts them for `next`.
    fn meter_for(&mut self, next: Option<&'static str>) {
        let (links, cpu_s) = (self.world.take_link_meter(), self.world.take_charges());
        let tally = self.rows.entry(std::mem::replace(&mut self.metered, next)).or_default();
        tally.uplink_bytes += links.carried(0).uplink_bytes;
        tally.datagrams += links.datagrams();
        tally.cpu_ms += (cpu_s * 1000.0) as u64;
    }

    fn now_ms(&self) -> u64 {
        self.world.now().micros / 1000
    }

    fn say(&self, line: std::fmt::Arguments<'_>) {
        if self.verbose {
            eprintln!(
                "{} seed {} at {} ms, {line}",
                self.scene.name,
                self.cast.plan.seed.0,
                self.now_ms()
            );
        }
    }
}
