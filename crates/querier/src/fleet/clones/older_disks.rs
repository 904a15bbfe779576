//! Runs that start from a disk which lacks their host's last answers.
//!
//! Either the host's disk was rolled back, as a write filter does at every boot, or this is a copy, and
//! the machine that gave those answers is frozen, unplugged or switched off. Only what is not on the
//! disk can tell: a physical machine's network cards. Any other such run fails what it does not match.
//! See journal/runs.md.

use jiff::SignedDuration;
use tallyproof_api::clones::{CloneReport, Sign};
use tallyproof_api::notice::Claim;
use tallyproof_ledger::Change;
use tallyproof_registry::{AgentEntry, PublicKey};

use super::{Clones, Lease, MAX_PER_HOST, row_key};
use crate::callers;
use crate::fleet::hardware;
use crate::refusal::Refusal;
use crate::tables::{self, CLONES, HARDWARE};

/// A disk that is this far behind its host's last answer may only have been syncing when the power
/// was cut. Sweeps are dated in whole seconds.
const SYNCED_WITHIN_S: u32 = 1;
/// A drive that reports writes which it has yet to make can lose this much. So the doubt about a disk
/// that is no older lasts for one lease, and about any other until an admin dismisses it.
const WRITTEN_WITHIN_S: u32 = 60;

impl Clones {
    /// Call it before a run takes the place of the `earlier` one, or of none. `heard_s` fetches when
    /// the last sweep began that heard the host with leave, and is awaited only if that matters.
    pub async fn judge_disk(
        &self,
        host: &AgentEntry,
        (earlier, claim): (Option<u32>, &Claim),
        heard_s: impl Future<Output = Result<u32, Refusal>>,
        address: String,
    ) -> Result<(), Refusal> {
        let has_same_cards = hardware::last_run_on(&self.ledger, host.key)? == claim.hardware;
        if let Some((earlier, swept_s)) = earlier.zip(claim.swept_s)
            && !(has_same_cards && claim.is_physical)
            && tables::get(&self.ledger, HARDWARE, &departed_row(&host.key))? != Some(earlier)
        {
            self.note_disk(host, earlier, (swept_s, heard_s.await?), address).await?;
        }
        if !has_same_cards {
            hardware::note_run(&self.ledger, claim.hardware.as_deref(), host.key).await?;
        }
        Ok(())
    }

    /// Notes that this run's machine is now asked under a key of its own. So the next run leaves no
    /// machine behind, though its disk lacks this one's answers.
    pub async fn note_departure(&self, key: &PublicKey, run: u32) -> Result<(), Refusal> {
        callers::count_change()?;
        let change = Change::new().put(HARDWARE, &departed_row(key), tables::encode(&run));
        tables::commit(&self.ledger, change, "try again").await
    }

    /// Doubts a host whose disk is behind the last answer of the `earlier` run, unless by too little to
    /// tell. If that run turns up, its report takes the place of this one.
    async fn note_disk(
        &self,
        AgentEntry { host, key, .. }: &AgentEntry,
        earlier: u32,
        (swept_s, heard_s): (u32, u32),
        address: String,
    ) -> Result<(), Refusal> {
        let behind_s = heard_s.saturating_sub(swept_s);
        if behind_s <= SYNCED_WITHIN_S {
            return Ok(());
        }
        let (held, now) = (self.rows_of(key)?, tables::now());
        // One that lasts says all that there is to say, so a host adds at most one such row.
        let is_lasting = behind_s > WRITTEN_WITHIN_S;
        if held.iter().any(|(_, it)| it.is_lasting) || (!is_lasting && held.len() >= MAX_PER_HOST) {
            return Ok(());
        }
        let machine = match swept_s {
            0 => "a disk with no record of any answer".into(),
            _ => format!("a disk that is {:#} behind", SignedDuration::from_secs(behind_s.into())),
        };
        let subject = format!("{host} on {machine}, at {address}");
        let report = CloneReport { run: earlier, sign: Sign::OlderDisk, machine, running: true };
        let lease = Lease { key: *key, report, address, since: now, renewed: now, is_lasting };
        let change = tables::audited(&self.own_name, "host.older-disk", &subject);
        let change = change.put(CLONES, &row_key(key, earlier), tables::encode(&lease));
        tables::commit(&self.ledger, change, "try again").await
    }

    /// Ends the doubt about a run that was left behind, and has been given leave again.
    pub async fn account_for(&self, key: &PublicKey, run: u32) -> Result<(), Refusal> {
        let (row_key, (rows, leases)) = (row_key(key, run), self.leases());
        match rows.binary_search_by(|row| row.0.cmp(&row_key)) {
            Ok(at) if leases[at].report.sign == Sign::OlderDisk => {
                let change = Change::new().delete(CLONES, &row_key);
                tables::commit(&self.ledger, change, "try again").await
            }
            _ => Ok(()),
        }
    }
}

fn departed_row(key: &PublicKey) -> String {
    format!("departed-from/{}", key.0)
}
