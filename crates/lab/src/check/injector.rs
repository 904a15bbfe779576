//! Carries out the schedule, and records each fault as it really happened.

use std::{
    fs,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use rand::{RngExt, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tallyproof_ledger::CALL_FOR_OPERATOR;

use super::{
    disk,
    history::{Event, FaultKind, InjectedFault, Recorder},
    schedule::{Episode, Victims},
    victims,
};
use crate::{Fault, Lab, Manifest, Seed, clock, manifest::State};

/// Seconds, an hour, a day and a month. Each may go either way.
const CLOCK_JUMPS_S: [i64; 4] = [7, 3600, 86_400, 30 * 86_400];
/// How long the queriers may take to be ready once nothing is wrong.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);

pub struct FaultInjector<'a> {
    lab: &'a Lab,
    recorder: &'a Recorder,
    manifest: Manifest,
    rng: Xoshiro256PlusPlus,
}

impl<'a> FaultInjector<'a> {
    pub fn new(lab: &'a Lab, recorder: &'a Recorder, seed: Seed) -> Result<Self> {
        Ok(Self { lab, recorder, manifest: lab.manifest()?, rng: seed.rng("check victims", 0) })
    }

    /// Copies each querier's disk, for the `OldDisk` fault to restore. A `Kill` fault sometimes
    /// replaces the copy with a later one.
    pub fn keep_old_disks(&self) -> Result<()> {
        self.lab.fault(Fault::Pause { nodes: self.queriers() })?;
        let kept = self.queriers().iter().try_for_each(|querier| self.keep_old_disk(querier));
        self.lab.fault(Fault::Resume { nodes: self.queriers() }).and(kept)
    }

    /// Stops early if the queriers do not recover, since further faults would then exceed what the
    /// system promises to survive.
    pub fn play_all(&mut self, episodes: &[Episode]) -> Result<()> {
        for (number, episode) in episodes.iter().enumerate() {
            if !episode.skips_recovery && !self.await_recovery()? {
                break;
            }
            thread::sleep(Duration::from_millis(self.rng.random_range(0..1000)));
            self.play(episode, number)?;
        }
        Ok(())
    }

    /// Waits for the queriers to be ready, and returns whether all of them became so.
    pub fn await_recovery(&self) -> Result<bool> {
        let (client, from_ms, start) = (self.lab.client()?, self.recorder.now_ms(), Instant::now());
        let complaint = |(position, name)| {
            let error =
                client.get_at(position, "/readyz").and_then(|reply| reply.success()).err()?;
            Some(format!("{name}: {error:#}"))
        };
        loop {
            self.revive_crashed()?;
            let unready: Vec<_> = (0..).zip(self.queriers()).filter_map(complaint).collect();
            if unready.is_empty() || start.elapsed() > RECOVERY_TIMEOUT {
                let (recovered, until_ms) = (unready.is_empty(), self.recorder.now_ms());
                self.recorder.record(Event::Recovery { from_ms, until_ms, unready });
                return Ok(recovered);
            }
            if unready.iter().all(|why| why.contains(CALL_FOR_OPERATOR)) {
                self.act_as_operator();
            }
            thread::sleep(Duration::from_millis(50));
        }
    }

    /// Does what an operator would when the queriers ask for help. Damage can stay unnoticed until
    /// a restart, so three disks may turn out damaged at once.
    fn act_as_operator(&self) {
        let mut damaged = self.queriers();
        damaged.retain(|querier| {
            let dir = self.data_dir(querier);
            let kept = (1..).map(|n| dir.join(format!("kept-{n}"))).find(|it| !it.exists());
            kept.is_some_and(|kept| fs::rename(dir.join("damaged"), kept).is_ok())
        });
        if !damaged.is_empty() {
            self.recorder.record(Event::Operator { at_ms: self.recorder.now_ms(), damaged });
        }
    }

    fn play(&mut self, episode: &Episode, turn: usize) -> Result<()> {
        let mut order = episode.order.clone();
        if episode.leader_first {
            let mut holders = [self.lab.sweeper().ok(), self.lab.leader().ok()];
            holders.rotate_left(turn % 2);
            order.sort_by_key(|&querier| holders.map(|it| it != Some(querier)));
        }
        let order: Vec<_> =
            order.iter().map(|&querier| self.manifest.queriers[querier].name.clone()).collect();
        let mut steps = Vec::new();
        for (number, planned) in episode.planned_faults.iter().enumerate() {
            // Healing comes last, since lifting a quarantine needs the queriers back.
            steps.push((planned.during_ms.start, 0, number));
            steps.push((planned.during_ms.end, 1 + u8::from(planned.fault_kind.heals()), number));
        }
        steps.sort_unstable();

        let (mut open, mut clock_ms) = (Vec::<(usize, InjectedFault)>::new(), 0);
        for (at_ms, phase, number) in steps {
            thread::sleep(Duration::from_millis(at_ms - std::mem::replace(&mut clock_ms, at_ms)));
            let planned = &episode.planned_faults[number];
            if phase == 0 {
                let nodes = match &planned.victims {
                    Victims::Queriers(positions) => order[positions.clone()].to_vec(),
                    Victims::Site => victims::site_of(&self.manifest, &order[0]),
                    Victims::SomeRelays => victims::a_tenth(&self.manifest, &mut self.rng),
                    Victims::AllRelays => victims::all(&self.manifest),
                    Victims::HidingRelays => victims::hiding_a_fifth(&self.manifest, &mut self.rng),
                };
                open.push((number, self.inject(planned.fault_kind, nodes)?));
            } else {
                // One `heal` command ends every open fault that it applies to.
                let ends = |(other, injected): &mut (usize, InjectedFault)| {
                    *other == number || planned.fault_kind.heals() && injected.fault_kind.heals()
                };
                self.heal(open.extract_if(.., ends).map(|(_, injected)| injected).collect())?;
            }
        }
        self.revive_crashed()
    }

    fn inject(&mut self, fault_kind: FaultKind, nodes: Vec<String>) -> Result<InjectedFault> {
        let began_ms = self.recorder.now_ms();
        let others: Vec<_> = self.queriers().into_iter().filter(|q| !nodes.contains(q)).collect();
        let cut = |from: &[String], to: &[String]| {
            let cut = |from: &String| Fault::Cut { from: from.clone(), to: to.to_vec() };
            from.iter().try_for_each(|from| self.lab.fault(cut(from)))
        };
        match fault_kind {
            FaultKind::PowerCut => bail!("the lab cannot cut a machine's power"),
            FaultKind::Kill | FaultKind::EmptyDisk | FaultKind::OldDisk | FaultKind::Damage => {
                self.lab.fault(Fault::Kill { nodes: nodes.clone() })?;
            }
            FaultKind::Pause => self.lab.fault(Fault::Pause { nodes: nodes.clone() })?,
            FaultKind::Isolate => self.lab.fault(Fault::Isolate { nodes: nodes.clone() })?,
            FaultKind::Split => cut(&nodes, &others).and_then(|()| cut(&others, &nodes))?,
            FaultKind::Mute => cut(&nodes, &others)?,
            FaultKind::Deafen => cut(&others, &nodes)?,
            FaultKind::Lossy => self.lab.fault(Fault::lossy_site(nodes.clone()))?,
            FaultKind::Flap => self.lab.fault(Fault::flapping_site(nodes.clone()))?,
            FaultKind::Hostile(mode) => {
                self.lab.fault(Fault::Corrupt { mode, relays: nodes.clone() })?
            }
            FaultKind::FullDisk | FaultKind::Rot | FaultKind::ClockJump => {}
        }
        let details = nodes.iter().map(|node| self.inject_one(fault_kind, node));
        let details = details.filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
        let (detail, in_force_ms) = (details.join("; "), self.recorder.now_ms());
        let more =
            if nodes.len() > 5 { format!(" and {} more", nodes.len() - 5) } else { "".into() };
        eprintln!("  {fault_kind}: {}{more}  {detail}", nodes[..nodes.len().min(5)].join(" "));
        Ok(InjectedFault {
            hidden_share: victims::hidden_share(&self.manifest, &nodes),
            possibly_ms: [began_ms; 2],
            surely_ms: [in_force_ms; 2],
            fault_kind,
            nodes,
            detail,
        })
    }

    fn inject_one(&mut self, fault_kind: FaultKind, node: &str) -> Result<Option<String>> {
        let dir = self.data_dir(node);
        match fault_kind {
            FaultKind::Kill if self.is_querier(node) && self.rng.random() => {
                self.keep_old_disk(node)?
            }
            FaultKind::EmptyDisk => disk::empty(&dir)?,
            FaultKind::OldDisk => disk::copy(&self.old_disk(node), &dir)?,
            FaultKind::Damage | FaultKind::Rot => {
                return disk::damage(&dir, &mut self.rng).map(Some);
            }
            FaultKind::FullDisk => {
                let filled = self.pid(node)?.map(|pid| disk::fill(&dir, pid).map(Into::into));
                return filled.transpose();
            }
            FaultKind::ClockJump => {
                let jump_s = CLOCK_JUMPS_S.choose(&mut self.rng).context("there are jumps")?;
                let jump_s = if self.rng.random() { *jump_s } else { -jump_s };
                clock::set(self.lab.dir(), node, jump_s)?;
                return Ok(Some(format!("{jump_s:+} s")));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Ends the faults and records them. A clock jump is not undone: the clock stays wrong until
    /// its next jump.
    fn heal(&self, injected_faults: Vec<InjectedFault>) -> Result<()> {
        let Some(InjectedFault { fault_kind, nodes, .. }) = injected_faults.first().cloned() else {
            return Ok(());
        };
        let began_ms = self.recorder.now_ms();
        let healed = match fault_kind {
            FaultKind::Pause => self.lab.fault(Fault::Resume { nodes }),
            FaultKind::FullDisk => (nodes.iter())
                .try_for_each(|node| disk::make_room(&self.data_dir(node), self.pid(node)?)),
            _ if fault_kind.kills() => self.lab.fault(Fault::Start { nodes }),
            _ if fault_kind.heals() => self.lab.fault(Fault::Heal),
            _ => Ok(()),
        };
        // Only warn. If a node will not start, or the ledger stays down, the rules will report it.
        if let Err(error) = healed {
            eprintln!("warning: {error:#}");
        }
        for mut injected in injected_faults {
            (injected.surely_ms[1], injected.possibly_ms[1]) = (began_ms, self.recorder.now_ms());
            self.recorder.record(Event::Fault(injected));
        }
        Ok(())
    }

    /// Records and restarts any node that is down. Call this only when no fault is keeping a node
    /// down.
    fn revive_crashed(&self) -> Result<()> {
        let Manifest { queriers, relays, .. } = self.lab.manifest()?;
        let nodes = (queriers.into_iter().map(|querier| (querier.name, querier.state)))
            .chain(relays.into_iter().map(|relay| (relay.name, relay.state)));
        for (node, _) in nodes.filter(|(_, state)| *state == State::Down) {
            let log = fs::read(self.lab.dir().join(format!("logs/{node}.log"))).unwrap_or_default();
            let last_words = String::from_utf8_lossy(&log[log.len().saturating_sub(400)..]).into();
            let _ = self.lab.fault(Fault::Start { nodes: vec![node.clone()] });
            self.recorder.record(Event::Crash { at_ms: self.recorder.now_ms(), node, last_words });
            thread::sleep(Duration::from_millis(500));
        }
        Ok(())
    }

    fn keep_old_disk(&self, querier: &str) -> Result<()> {
        disk::copy(&self.data_dir(querier), &self.old_disk(querier))
    }

    fn old_disk(&self, querier: &str) -> PathBuf {
        self.lab.dir().join("old-disks").join(querier)
    }

    fn data_dir(&self, node: &str) -> PathBuf {
        let queriers = self.manifest.queriers.iter().map(|q| (&q.name, &q.data_dir));
        let mut all = queriers.chain(self.manifest.relays.iter().map(|r| (&r.name, &r.data_dir)));
        all.find(|(name, _)| *name == node).expect("victims come from the manifest").1.clone()
    }

    /// `None` unless the querier is running, since its process ID may have been reused.
    fn pid(&self, querier: &str) -> Result<Option<u32>> {
        let mut queriers = self.lab.manifest()?.queriers.into_iter();
        Ok(queriers.find(|q| q.name == querier && q.state == State::Running).and_then(|q| q.pid))
    }

    fn queriers(&self) -> Vec<String> {
        self.manifest.queriers.iter().map(|querier| querier.name.clone()).collect()
    }

    fn is_querier(&self, node: &str) -> bool {
        self.manifest.queriers.iter().any(|querier| querier.name == node)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
        path::Path,
        sync::Arc,
    };

    use rustls::{ServerConfig, ServerConnection, StreamOwned, pki_types::PrivateKeyDer};
    use serde_json::json;

    use super::*;
    use crate::{check::history, manifest};

    /// A lab of one querier, which calls for an operator for as long as it has a damaged store.
    fn lab_that_needs_an_operator(dir: &Path) -> Lab {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(dir.join("ca.pem"), identity.cert.pem()).unwrap();
        let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
        let tls = ServerConfig::builder_with_provider(tallyproof_api::tls::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.into()], key);
        let (tls, listener) = (Arc::new(tls.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
        let (address, damaged) = (listener.local_addr().unwrap(), dir.join("damaged"));
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let mut call =
                    StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
                BufReader::new(&mut call).lines().map_while(Result::ok).find(String::is_empty);
                let status = if damaged.exists() { 503 } else { 200 };
                let body = json!({ "reason": format!("or {CALL_FOR_OPERATOR} to carry on") });
                let body = body.to_string();
                let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
                write!(call, "HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}").ok();
            }
        });
        let manifest = json!({
            "token": "t", "ca_cert": dir.join("ca.pem"), "pid": 0, "control": address,
            "queriers": [
                { "name": "q1", "url": format!("https://{address}"), "state": "running", "data_dir": dir },
            ],
            "relays": [], "stores": [], "absent": "",
        });
        fs::write(dir.join(manifest::FILE), manifest.to_string()).unwrap();
        Lab::attach(dir).unwrap()
    }

    #[test]
    fn each_call_for_an_operator_is_answered_by_keeping_the_damaged_store() {
        let dir = tempfile::tempdir().unwrap();
        let (lab, at) = (lab_that_needs_an_operator(dir.path()), |name| dir.path().join(name));
        let recorder = Recorder::create(&at("history")).unwrap();
        let injector = FaultInjector::new(&lab, &recorder, Seed(1)).unwrap();
        for kept in ["kept-1", "kept-2"] {
            fs::create_dir(at("damaged")).unwrap();
            fs::write(at("damaged/0.jnl"), kept).unwrap();
            assert!(injector.await_recovery().unwrap(), "the call was not answered");
            assert_eq!(fs::read_to_string(at(kept).join("0.jnl")).unwrap(), kept);
        }
        let events = history::load(&at("history")).unwrap();
        assert_eq!(events.iter().filter(|it| matches!(it, Event::Operator { .. })).count(), 2);
    }
}
