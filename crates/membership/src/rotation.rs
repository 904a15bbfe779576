//! Taking a rotation through its steps. All of its state is in the ledger, so any leader carries on.
//!
//! The leader learns who has fetched the staged keys by asking the fleet. The receipts count
//! exactly the hosts that a switch would silence. One that lacked the keys goes on lacking them while
//! it is unheard, or relays could force a switch by dropping one sweep.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use tallyproof_api::enrolment::key_spread;
use tallyproof_api::keys::Progress;
use tallyproof_api::keys::RotationBegun;
use tallyproof_ledger::{Change, Ledger};
use tallyproof_overlay::{Asker, Overlay};
use tallyproof_protocol::Prompt;
use tallyproof_registry::{AgentId, Bytes, Edit, PublicKey, Registry, Rotation, RotationStep};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::{REPLY_WITHIN, ledger_deadline};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, KEYS, once};

use super::edits::{Edits, Pending, Subject};
use super::keys::{Salted, row_key, salted};
use super::registry::Fleet;
use super::rotation_due;

/// All rotation steps share this edit subject, so only one can be pending at a time. It sorts first,
/// so that no backlog holds a step up.
pub const SUBJECT: (&str, &str) = ("!!registry", "keys");
const PROGRESS: &str = "progress";
/// A staged key, and the hosts that were last seen to lack it. This row is packed.
const LACKING: &str = "lacking";

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The time from the switch until the old key is retired. It outlasts every sweep that began before
/// the switch.
const OVERLAP: Duration = Duration::from_secs(10);
/// How many times the leader asks the fleet during the period over which agents fetch the keys.
const CHECKS_PER_SPREAD: u32 = 20;
const CHECK_AT_MOST_EVERY: Duration = Duration::from_secs(2);
/// Added to the time in which every running agent should have fetched the keys.
const SLACK: Duration = Duration::from_secs(15);
const EXAMPLES: usize = 20;
/// How long a rotation waits after a revocation, so that it covers the rest of an admin's batch.
const GATHER: Duration = Duration::from_secs(60);
const LOOK_FOR_LEAVERS_EVERY: Duration = Duration::from_secs(5);

pub struct Rotator {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    overlay: Arc<Overlay>,
    edits: Arc<Edits>,
}

impl Rotator {
    pub fn new(
        ledger: Ledger,
        fleet: Arc<Fleet>,
        overlay: Arc<Overlay>,
        edits: Arc<Edits>,
    ) -> Self {
        Self { ledger, fleet, overlay, edits }
    }

    /// Makes a key, and has the next version of the registry stage it.
    pub async fn stage(&self, by: String, force: bool) -> Result<PublicKey, Refusal> {
        self.stage_after(self.edits.look_up(SUBJECT.0, SUBJECT.1).await?, by, force).await
    }

    async fn stage_after(
        &self,
        known: Subject,
        by: String,
        force: bool,
    ) -> Result<PublicKey, Refusal> {
        let (salt, newest) = (Bytes(rand::random()), self.fleet.newest());
        let key = salted(&self.fleet.files.querier_keys[0], &salt).public();
        let step = RotationStep::stage(&newest.secrets.in_force, key);
        let busy = "a rotation is at a step that cannot be interrupted: try again in a few seconds";
        if known.pending.is_some() || !newest.registry.keys().allow(step) {
            return Err(Refusal::conflict(busy));
        }
        let subject = format!("{}{}", key.0, if force { ", forced" } else { "" });
        let pending =
            Pending { edit: Edit::Rotate(step), by, action: "keys.rotate".into(), subject };
        let change = known.change(&pending).put(
            KEYS,
            &row_key(&key),
            tables::encode(&Salted { salt, force }),
        );
        once::will_reply(once::Success::Begun, &RotationBegun { staged_key: key });
        tables::commit(&self.ledger, change, busy).await?;
        Ok(key)
    }

    /// From when the queriers may begin a rotation by themselves, if one is needed.
    pub async fn due(&self) -> Result<Option<Timestamp>, Refusal> {
        let (ledger, fleet) = (self.ledger.clone(), self.fleet.clone());
        run_blocking(move || rotation_due::due(&ledger, &fleet)).await
    }

    /// Begins a rotation once a host has left with the newest secrets. Every querier keeps the time,
    /// so that changes of leader do not put it off.
    pub async fn follow_revocations(self: Arc<Self>) {
        self.fleet.settled().await;
        let mut needed_since = None;
        loop {
            tokio::time::sleep(LOOK_FOR_LEAVERS_EVERY).await;
            let Ok(due) = self.due().await else { continue };
            needed_since = due.map(|_| needed_since.unwrap_or_else(Instant::now));
            if needed_since.is_some_and(|it| it.elapsed() >= GATHER)
                && self.ledger.is_leader()
                && let Err(refusal) = self.stage_if_due().await
            {
                tracing::warn!(refusal.reason, "cannot begin a rotation yet");
            }
        }
    }

    /// It lets a rotation that is under way finish, or steady revocations could keep any from doing so.
    async fn stage_if_due(&self) -> Result<(), Refusal> {
        let known = self.edits.look_up(SUBJECT.0, SUBJECT.1).await?;
        let is_busy = known.pending.is_some() || known.registry.keys().under_way().is_some();
        let has_come = |due: Timestamp| due.as_millisecond() as u64 <= self.ledger.agreed_time_ms();
        if !is_busy && self.due().await?.is_some_and(has_come) {
            self.stage_after(known, self.edits.own_name.clone(), false).await?;
        }
        Ok(())
    }

    /// `None` unless a key is staged, and the fleet has been asked about it.
    pub fn progress(&self, registry: &Registry) -> Result<Option<Progress>, Refusal> {
        let staged = registry.keys().under_way().filter(|it| it.since.is_none()).map(|it| it.key);
        let progress: Option<Progress> = tables::get(&self.ledger, KEYS, PROGRESS)?;
        Ok(progress.filter(|it| Some(it.fleet_key) == staged))
    }

    pub async fn advance(self: Arc<Self>) {
        self.fleet.settled().await;
        // The rotation step that is in force, and when this querier first saw it, by its own clock.
        let mut seen: Option<(Rotation, Instant)> = None;
        let mut next_check = Instant::now();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let is_in_force =
                |it: &Rotation| self.fleet.in_force() >= Some(it.since.unwrap_or(it.staged));
            let under_way = self.fleet.registry().keys().under_way().filter(is_in_force);
            seen =
                under_way.map(|now| seen.filter(|it| it.0 == now).unwrap_or((now, Instant::now())));
            let is_due = self.ledger.is_leader() && Instant::now() >= next_check;
            let Some((rotation, since)) = seen.filter(|_| is_due) else { continue };

            let spread = key_spread(self.fleet.newest().registered);
            let outcome = match rotation.since {
                None => {
                    next_check =
                        Instant::now() + CHECK_AT_MOST_EVERY.max(spread / CHECKS_PER_SPREAD);
                    let keepalive = self.fleet.registry().settings.keepalive_s;
                    let allowed = 2 * spread + Duration::from_secs(keepalive.into()) + SLACK;
                    self.switch_if_ready(rotation.key, since.elapsed() > allowed).await
                }
                Some(_) if since.elapsed() < OVERLAP => continue,
                Some(_) => {
                    let subject = format!("every key before {}", rotation.key.0);
                    self.take(RotationStep::Retire(rotation.key), "keys.retire", subject).await
                }
            };
            if let Err(refusal) = outcome {
                tracing::warn!(refusal.reason, "cannot go on with the rotation yet");
            }
        }
    }

    async fn switch_if_ready(&self, fleet_key: PublicKey, overdue: bool) -> Result<(), Refusal> {
        let until = Instant::now() + REPLY_WITHIN;
        let asker = Asker { held: 0, name: "rotation:".into(), goes_first: false, watched: None };
        let collected = self.overlay.ask(Prompt::key_check(fleet_key), asker, until).await?;
        self.ledger.sync(ledger_deadline()).await?;
        let row = self.ledger.get(KEYS, LACKING)?;
        let earlier: Option<(PublicKey, Vec<AgentId>)> =
            row.as_ref().map(tables::unpack).transpose()?;
        let mut silent = earlier.filter(|it| it.0 == fleet_key).map_or(Vec::new(), |it| it.1);
        let (counts, lacking, silent) = run_blocking(move || {
            silent.retain(|&agent| collected.is_unheard(agent));
            let (counts, failed) = collected.failures();
            let silent_count = silent.len() as u32;
            (counts, [failed, silent].concat(), silent_count)
        })
        .await;
        let registry = self.fleet.registry();
        let names =
            lacking.iter().take(EXAMPLES).map(|id| registry.agents[id.index()].host.clone());
        let progress = Progress {
            fleet_key,
            at: tables::now(),
            ready: counts.heard + silent - lacking.len() as u32,
            lacking: lacking.len() as u32,
            lacking_hosts: names.collect(),
            unheard: counts.unheard - silent,
            switched_off: counts.switched_off,
            overdue,
        };
        let change = Change::new().put(KEYS, PROGRESS, tables::encode(&progress));
        let change = change.expect(KEYS, LACKING, row.map(|row| row.revision));
        let change = change.put(KEYS, LACKING, tables::pack(&(fleet_key, lacking)));
        tables::commit(&self.ledger, change, "another querier has just asked the fleet").await?;

        let row: Option<Salted> = tables::get(&self.ledger, KEYS, &row_key(&fleet_key))?;
        if !allows_switch(
            &progress,
            registry.settings.tolerance(),
            row.is_some_and(|row| row.force),
        ) {
            return Ok(());
        }
        let Progress { ready, lacking, .. } = progress;
        let subject =
            format!("{}, which {ready} running hosts hold and {lacking} lack", fleet_key.0);
        self.take(RotationStep::Switch(fleet_key), "keys.switch", subject).await
    }

    async fn take(&self, step: RotationStep, action: &str, subject: String) -> Result<(), Refusal> {
        let known = self.edits.look_up(SUBJECT.0, SUBJECT.1).await?;
        if !known.registry.keys().allow(step) {
            return Ok(());
        }
        let (edit, by) = (Edit::Rotate(step), self.edits.own_name.clone());
        self.edits.submit(&known, Pending { edit, by, action: action.into(), subject }).await
    }
}

/// Hosts that lack the keys are unheard after a switch, so the switch first waits for every
/// heard host to have them. Once overdue, it goes ahead if those lacking are at most half of
/// the fleet's tolerance for silent hosts. A check that heard nobody shows nothing.
fn allows_switch(progress: &Progress, tolerance: f64, force: bool) -> bool {
    let tolerated = f64::from(progress.ready + progress.lacking + progress.unheard) * tolerance;
    match progress.overdue {
        false => progress.lacking == 0 && f64::from(progress.unheard) <= tolerated,
        true if progress.ready == 0 && progress.unheard > 0 => force,
        true => force || f64::from(progress.lacking) <= tolerated / 2.0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allows(lacking: u32, unheard: u32, overdue: bool, force: bool) -> bool {
        let progress = Progress {
            fleet_key: PublicKey(Bytes::default()),
            at: jiff::Timestamp::UNIX_EPOCH,
            ready: 1000 - lacking - unheard,
            lacking,
            lacking_hosts: Vec::new(),
            unheard,
            switched_off: 5000,
            overdue,
        };
        allows_switch(&progress, 0.02, force)
    }

    #[test]
    fn a_switch_waits_for_every_running_host_until_it_is_overdue() {
        assert!(allows(0, 20, false, false));
        assert!(!allows(1, 0, false, false) && !allows(1, 0, false, true));
        assert!(!allows(0, 21, false, false), "the leader may be the one that is cut off");
    }

    #[test]
    fn an_overdue_switch_goes_ahead_if_few_hosts_lack_the_keys_or_it_is_forced() {
        assert!(allows(10, 500, true, false));
        assert!(!allows(11, 0, true, false) && allows(1000, 0, true, true));
        assert!(!allows(0, 1000, true, false) && allows(0, 1000, true, true));
    }
}
