//! The secrets of this machine's runs, by which each [hands over](tallyproof_api::handover) to the next.
//!
//! While a run lasts they are only in memory, and in a place that outlasts a crash but not a boot. So a
//! copy of the disk lacks the secret of any run that had yet to stop.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyproof_api::handover::{MAX_SECRETS, Secret, Secrets, Turn};
use tallyproof_api::notice::Claim;
use tallyproof_daemon::saver::{LAST_WAIT, Saver};
use tallyproof_files as files;
use tallyproof_registry::PublicKey;

use crate::platform::UntilReboot;

const FORMAT: u32 = 1;
/// Far more than a querier can lag by.
const TURNS_KEPT: usize = 64;

pub struct Lineage {
    record: Record,
    /// Those of the present run, oldest first. The last is the record's.
    turns: Vec<Turn>,
    /// Whether no querier is known to have had the last.
    is_turn_unsent: bool,
    path: PathBuf,
    until_reboot: Option<UntilReboot>,
    saver: Saver,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Record {
    format: u32,
    key: PublicKey,
    /// Oldest first.
    secrets: Vec<Secret>,
    /// The last of them whose run was given leave. No number of later runs pushes it out.
    last_with_leave: Option<Secret>,
    turn: Turn,
    has_run_before: bool,
    /// Whether the latest run has leave. It is never true on the disk.
    has_leave: bool,
}

impl Lineage {
    pub fn load(data_dir: &Path, key: PublicKey, saver: Saver) -> Self {
        let until_reboot = UntilReboot::of(data_dir)
            .inspect_err(|error| {
                tracing::warn!("only memory has this run's secret, so a crash loses it: {error}")
            })
            .ok();
        let path = data_dir.join("handover.json");
        let read = |json: Option<Vec<u8>>| {
            serde_json::from_slice(&json?)
                .ok()
                .filter(|it: &Record| it.format == FORMAT && it.key == key)
        };
        let record = read(until_reboot.as_ref().and_then(|it| it.read().ok()))
            .or_else(|| read(fs::read(&path).ok()))
            .unwrap_or_else(|| Record::new(key));
        Self { record, turns: Vec::new(), is_turn_unsent: false, path, until_reboot, saver }
    }

    /// Returns the new run's number.
    pub fn begin_run(&mut self, key: PublicKey) -> u32 {
        if self.record.key != key {
            self.record = Record::new(key);
        }
        let (secret, Record { secrets, last_with_leave, turn, .. }) =
            (Secret::draw(), &mut self.record);
        secrets.push(secret);
        while secrets.len() > MAX_SECRETS {
            secrets.remove(usize::from(Some(secrets[0]) == *last_with_leave));
        }
        (self.turns, self.is_turn_unsent) = (vec![*turn], false);
        self.keep();
        secret.run()
    }

    /// Call it as the run begins.
    pub fn show(&self, claim: &mut Claim) {
        let Record { ref secrets, turn, has_run_before, has_leave, .. } = self.record;
        (claim.secrets, claim.turn) = (Secrets(secrets.clone()), turn);
        (claim.has_run_before, claim.had_leave) = (has_run_before, has_leave);
    }

    /// A reply to an earlier run changes nothing.
    pub fn set_leave(&mut self, run: u32, has_leave: bool) {
        let Some(&secret) = self.record.secrets.last().filter(|it| it.run() == run) else { return };
        self.record.has_leave = has_leave;
        if has_leave {
            self.record.last_with_leave = Some(secret);
            if !std::mem::replace(&mut self.record.has_run_before, true) {
                self.save(&Record { has_run_before: true, ..Record::new(self.record.key) });
            }
        }
        self.keep();
    }

    /// The turn for a request that is about to leave. One that got no reply is used again.
    pub fn next_turn(&mut self) -> Turn {
        if !std::mem::replace(&mut self.is_turn_unsent, true) {
            self.record.turn = self.record.turn.next();
            self.turns.push(self.record.turn);
            self.turns.drain(..self.turns.len().saturating_sub(TURNS_KEPT));
            self.keep();
        }
        self.record.turn
    }

    /// Takes the latest turn that the queriers have for this run. Returns whether another machine drew it.
    pub fn is_foreign_turn(&mut self, latest: Turn) -> bool {
        self.is_turn_unsent = false;
        self.turns.first().is_some_and(|it| it.count() < latest.count())
            && !self.turns.contains(&latest)
    }

    /// For a machine that has found that another has its memory. Those secrets are that one's to show.
    pub fn disown(&mut self) {
        self.record = Record { has_run_before: true, ..Record::new(self.record.key) };
        self.keep();
        self.save(&self.record);
    }

    /// Begins to write the secrets to the disk. Call it only once the run has stopped answering for good.
    pub fn hand_over(&self) {
        self.save(&self.for_the_disk());
    }

    /// Hands over, and waits for the disk. If that fails, a run in this boot still finds the secrets.
    pub fn finish(&mut self) {
        self.hand_over();
        let read = || serde_json::from_slice(&fs::read(&self.path).ok()?).ok();
        if self.saver.wait(LAST_WAIT) && read() == Some(self.for_the_disk()) {
            self.until_reboot.take().inspect(|it| _ = it.remove());
        }
        // A reply that is still on its way must not change what has been handed over.
        self.record.secrets.clear();
    }

    fn for_the_disk(&self) -> Record {
        Record { has_leave: false, ..self.record.clone() }
    }

    fn keep(&self) {
        if let Some(Err(error)) =
            self.until_reboot.as_ref().map(|it| it.write(&self.record.to_json()))
        {
            tracing::warn!("only memory has this run's secret, so a crash loses it: {error:#}");
        }
    }

    fn save(&self, record: &Record) {
        self.saver.save(&self.path, record.to_json(), files::write_secret);
    }
}

impl Record {
    fn new(key: PublicKey) -> Self {
        let (secrets, last_with_leave, turn, has_run_before, has_leave) = Default::default();
        Self { format: FORMAT, key, secrets, last_with_leave, turn, has_run_before, has_leave }
    }

    fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it always encodes")
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::SecretKey;

    use super::*;

    fn key() -> PublicKey {
        SecretKey::from_seed([1; 32]).public()
    }

    fn shown(lineage: &Lineage) -> Vec<u32> {
        let mut claim = Claim::default();
        lineage.show(&mut claim);
        claim.secrets.runs().collect()
    }

    #[test]
    fn a_copy_of_the_disk_has_a_runs_secret_only_once_that_run_has_stopped() {
        let (disk, saver) = (tempfile::tempdir().unwrap(), Saver::default());
        let on_a_copy = || {
            let copy = tempfile::tempdir().unwrap();
            assert!(saver.wait(10 * LAST_WAIT));
            fs::copy(disk.path().join("handover.json"), copy.path().join("handover.json")).unwrap();
            shown(&Lineage::load(copy.path(), key(), Saver::default()))
        };
        let mut crashing = Lineage::load(disk.path(), key(), saver.clone());
        let first = crashing.begin_run(key());
        crashing.set_leave(first, true);
        assert_eq!(on_a_copy(), [0; 0]);

        let mut next = Lineage::load(disk.path(), key(), saver.clone());
        let second = next.begin_run(key());
        assert_eq!((shown(&next), on_a_copy()), (vec![first, second], vec![]));
        next.finish();
        assert_eq!(on_a_copy(), [first, second]);
    }

    #[test]
    fn no_number_of_failed_starts_loses_the_secret_of_the_run_that_had_leave() {
        let disk = tempfile::tempdir().unwrap();
        let mut lineage = Lineage::load(disk.path(), key(), Saver::default());
        let with_leave = lineage.begin_run(key());
        lineage.set_leave(with_leave, true);
        let last = (0..3 * MAX_SECRETS).map(|_| lineage.begin_run(key())).last().unwrap();
        let runs = shown(&lineage);
        assert_eq!((runs.len(), runs[0], runs[MAX_SECRETS - 1]), (MAX_SECRETS, with_leave, last));
        lineage.finish();
    }

    #[test]
    fn a_turn_is_foreign_only_if_this_run_could_remember_it_and_does_not() {
        let disk = tempfile::tempdir().unwrap();
        let mut lineage = Lineage::load(disk.path(), key(), Saver::default());
        lineage.begin_run(key());
        let mut turns = vec![Turn::default()];
        for _ in 0..2 * TURNS_KEPT {
            turns.push(lineage.next_turn());
            assert_eq!(turns.last(), Some(&lineage.next_turn()));
            assert!(turns.iter().all(|&it| !lineage.is_foreign_turn(it)));
        }
        let [.., earlier, last] = turns[..] else { unreachable!() };
        assert!(lineage.is_foreign_turn(earlier.next()) && lineage.is_foreign_turn(last.next()));
        lineage.finish();
    }
}
