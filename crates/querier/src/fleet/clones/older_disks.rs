//! Runs that start from a disk which lacks their host's last answers.
//!
//! Either the host's disk was rolled back, as a write filter does at every boot, or this is a copy, and
//! the machine that gave those answers is frozen, unplugged or switched off. Only what is not on the
//! disk can tell: a physical machine's network cards. Any other such run fails what it does not match.
//! See journal/runs.md.

use jiff::SignedDuration;
use serde::{Deserialize, Serialize};
use tallyproof_api::clones::{CloneReport, Sign};
use tallyproof_api::notice::Claim;
use tallyproof_ledger::{Change, Changed};
use tallyproof_registry::{AgentEntry, AgentId, PublicKey};

use super::dates::LastAnswer;
use super::{Clones, Lease, MAX_PER_HOST, row_key};
use crate::callers;
use crate::deadlines::ledger_deadline;
use crate::fleet::hardware;
use crate::fleet::leases::Entry;
use crate::refusal::Refusal;
use crate::tables::{self, CLONES, HARDWARE};

/// A disk that is this far behind its host's last answer may only have been syncing when the power
/// was cut. Sweeps are dated in whole seconds.
const SYNCED_WITHIN_S: u32 = 1;
/// A drive that reports writes which it has yet to make can lose this much in a power cut. So the doubt
/// lasts for one lease if a power cut may explain the disk, or its age is not known. Any other lasts until
/// an admin dismisses it.
const WRITTEN_WITHIN_S: u32 = 60;

struct Doubt {
    machine: String,
    is_lasting: bool,
}

/// What the disk of a host's latest machine has.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Answered {
    last: LastAnswer,
    /// The last answer of another run that had no leave, if that is later.
    without_leave_s: Option<u32>,
    was_shut_down: bool,
}

/// The machine whose place an older disk last took. If that disk's machine is given a key of its own,
/// this is the host's latest machine again.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct LeftBehind {
    answered: Answered,
    /// A disk with a later date has the older disk's answers, and not this machine's.
    until_s: u32,
    /// The run under which it is listed, unless that row stands for other machines too.
    listed_as: Option<u32>,
}

impl Answered {
    fn doubt(self, swept_s: u32, claim: &Claim) -> Option<Doubt> {
        let is_unjudged = claim.lacks_leave && !claim.had_leave;
        // A run without leave gives no notice, so it may have had a power cut.
        let latest_s = swept_s.max(claim.unsure_s.unwrap_or(0));
        let doubts = [
            self.without_leave_s
                .and_then(|it| Doubt::about(latest_s, true, LastAnswer::At(it), false)),
            Doubt::about(swept_s, is_unjudged, self.last, self.was_shut_down),
        ];
        doubts.into_iter().flatten().max_by_key(|it| it.is_lasting)
    }
}

impl Doubt {
    /// `None` if a disk of this date has its host's `last` answer, or is behind by too little to tell.
    fn about(
        swept_s: u32,
        is_unjudged: bool,
        last: LastAnswer,
        was_shut_down: bool,
    ) -> Option<Self> {
        let behind_s = last.recorded_s().and_then(|it| it.checked_sub(swept_s));
        let machine = match (behind_s.filter(|&it| it > SYNCED_WITHIN_S), last) {
            (Some(_), _) if swept_s == 0 => "a disk with no record of any answer".into(),
            (Some(it), _) => {
                format!("a disk that is {:#} behind", SignedDuration::from_secs(it.into()))
            }
            (None, LastAnswer::Never | LastAnswer::At(_)) => return None,
            // The ledger that a restore has lost gave this process leave, and so had judged its disk.
            (None, LastAnswer::Unknown { .. }) if !is_unjudged => return None,
            (None, LastAnswer::Unknown { .. }) => {
                "a disk whose host's last answer is not known".into()
            }
        };
        let may_have_lost_s = if was_shut_down { SYNCED_WITHIN_S } else { WRITTEN_WITHIN_S };
        Some(Self { machine, is_lasting: behind_s > Some(may_have_lost_s) })
    }
}

impl Clones {
    /// Call it before a run takes the place of whichever last gave notice with its key, under any ID.
    pub async fn judge_disk(
        &self,
        host: &AgentEntry,
        run: u32,
        claim: &Claim,
        address: String,
    ) -> Result<(), Refusal> {
        let agents = self.fleet.agents_with_key(&self.fleet.registry(), &host.key);
        let earlier = agents.iter().rev().find_map(|&it| self.notices.latest(it));
        if earlier.is_some_and(|it| it.run == run) {
            return Ok(());
        }
        let has_same_cards = hardware::last_run_on(&self.ledger, host.key)? == claim.hardware;
        let run_before = earlier.map(|it| it.run);
        let unsure_s =
            claim.unsure_s.filter(|_| run_before.is_some() && run_before == claim.unsure_run);
        let is_same_machine = has_same_cards && claim.is_physical;
        // One that was left behind lacks only the answers that an older copy gave in its place.
        let is_judged = !is_same_machine && !self.was_left_behind(&host.key, run);
        let mut swept_s = unsure_s.or(claim.swept_s).filter(|_| is_judged);
        if is_judged && swept_s.is_none() && claim.is_undated {
            let is_older = self.has_dated_a_disk(&host.key, agents.clone()).await?;
            swept_s = is_older.then_some(0);
        }
        if let Some(swept_s) = swept_s {
            let departed: Option<u32> =
                tables::get(&self.ledger, HARDWARE, &departed_row(&host.key))?;
            let has_departed = departed.is_some() && departed == run_before;
            let left = match has_departed {
                true => tables::get(&self.ledger, HARDWARE, &left_behind_row(&host.key))?,
                false => Some(LeftBehind {
                    answered: self.answered((agents, earlier), run, (swept_s, claim)).await?,
                    until_s: self.dates.now_s(),
                    listed_as: None,
                }),
            };
            if let Some(left) = left {
                match (left.answered.doubt(swept_s, claim), left.listed_as) {
                    (Some(doubt), _) => {
                        self.note_disk(host, (earlier, swept_s), (doubt, left), address).await?
                    }
                    (None, Some(listed)) if swept_s <= left.until_s => {
                        self.account_for(&host.key, listed).await?
                    }
                    (None, _) => {}
                }
            }
        }
        if !has_same_cards {
            hardware::note_run(&self.ledger, claim.hardware.as_deref(), host.key).await?;
        }
        Ok(())
    }

    /// Whether a host has answered since its agent began to keep dates. The first undated disk to start
    /// has all the answers until then, so this notes the last of those.
    async fn has_dated_a_disk(
        &self,
        key: &PublicKey,
        agents: Vec<AgentId>,
    ) -> Result<bool, Refusal> {
        let last = self.dates.of(agents, 0).await?.0.ok_or_else(dates_are_not_read)?;
        let (last_s, row) = (last.recorded_s().unwrap_or(0), format!("undated-until/{}", key.0));
        if let Some(undated_until_s) = tables::get(&self.ledger, HARDWARE, &row)? {
            return Ok(last_s > undated_until_s);
        }
        callers::count_change()?;
        let change = Change::new().put(HARDWARE, &row, tables::encode(&last_s));
        tables::commit(&self.ledger, change, "try again").await.map(|()| false)
    }

    /// What a key with these IDs and this `earlier` notice has answered, by other runs than this.
    async fn answered(
        &self,
        (agents, earlier): (Vec<AgentId>, Option<Entry>),
        run: u32,
        (swept_s, claim): (u32, &Claim),
    ) -> Result<Answered, Refusal> {
        let (last, without_leave_s) = self.dates.of(agents, run).await?;
        let last = match last {
            // Only a run that has given notice dates its disk, so a date with no notice is from a lost
            // one, or from under another key.
            _ if earlier.is_none() && swept_s == 0 => LastAnswer::Never,
            None => return Err(dates_are_not_read()),
            _ if self.has_lost_leave(claim, earlier)? => LastAnswer::Never,
            Some(LastAnswer::Never)
                if earlier.is_none() && self.dates.may_have_lost(swept_s)? =>
            {
                LastAnswer::Unknown { not_before: None }
            }
            Some(last) => last,
        };
        let was_shut_down = earlier.is_some_and(|it| it.lease_s > 0);
        Ok(Answered { last, without_leave_s, was_shut_down })
    }

    /// Whether the caller has a leave that a restore has lost, and no run has been given leave since. Its
    /// disk was judged then, and the host's latest no's are its own, given while it repeated its claim.
    fn has_lost_leave(&self, claim: &Claim, earlier: Option<Entry>) -> Result<bool, Refusal> {
        let given_s = earlier.filter(|it| it.run != 0).map_or(0, |it| it.at_s as u32);
        Ok(!claim.lacks_leave && self.dates.may_have_lost(given_s)?)
    }

    /// Notes that this run's machine is now asked under a key of its own. So the next run need not have
    /// its answers, but only those of any machine that it [left behind](LeftBehind).
    pub async fn note_departure(&self, key: &PublicKey, run: u32) -> Result<(), Refusal> {
        callers::count_change()?;
        let change = Change::new().put(HARDWARE, &departed_row(key), tables::encode(&run));
        tables::commit(&self.ledger, change, "try again").await
    }

    /// Doubts a disk that follows the `earlier` notice. If that run turns up, its report takes the place
    /// of this one. A disk is judged once, so a repeated notice does not undo a dismissal.
    async fn note_disk(
        &self,
        AgentEntry { host, key, .. }: &AgentEntry,
        (earlier, swept_s): (Option<Entry>, u32),
        (Doubt { machine, is_lasting }, mut left): (Doubt, LeftBehind),
        address: String,
    ) -> Result<(), Refusal> {
        let (agent, serial, run) =
            earlier.map_or((AgentId(0), 0, 0), |it| (it.agent, it.serial, it.run));
        let (judged_row, case) =
            (format!("disk-judged/{}", key.0), tables::encode(&(agent, serial, swept_s)));
        let judged = self.ledger.get(HARDWARE, &judged_row)?;
        let (held, now) = (self.rows_of(key)?, tables::now());
        if judged.as_ref().is_some_and(|it| it.value == case) {
            return Ok(());
        }
        // One that lasts says all that there is to say, so a host adds at most one such row.
        let is_listed =
            held.iter().any(|(_, it)| it.is_lasting) || (!is_lasting && held.len() >= MAX_PER_HOST);
        left.listed_as = if is_listed { left.listed_as } else { Some(run) };
        if let LastAnswer::Unknown { not_before } = left.answered.last {
            // No disk can show that it has answers of which there is no record.
            left.answered.last = not_before.map_or(LastAnswer::Never, LastAnswer::At);
            left.listed_as = None;
        }
        let mut change = Change::new();
        if !is_listed {
            let subject = format!("{host} on {machine}, at {address}");
            let report = CloneReport { run, sign: Sign::OlderDisk, machine, running: true };
            let lease = Lease { key: *key, report, address, since: now, renewed: now, is_lasting };
            change = tables::audited(&self.own_name, "host.older-disk", &subject).put(
                CLONES,
                &row_key(key, run),
                tables::encode(&lease),
            );
        }
        let change = change
            .expect(HARDWARE, &judged_row, judged.map(|it| it.revision))
            .put(HARDWARE, &judged_row, case)
            .put(HARDWARE, &left_behind_row(key), tables::encode(&left));
        callers::count_change()?;
        match self.ledger.change(change, ledger_deadline()).await? {
            Changed::Done(_) => Ok(()),
            // An agent takes a 409 for a wrong serial.
            Changed::Conflict => Err(Refusal::unavailable("this disk is being judged: try again")),
        }
    }

    /// Ends the doubt about a run that was left behind, and has been given leave again.
    pub async fn account_for(&self, key: &PublicKey, run: u32) -> Result<(), Refusal> {
        if !self.was_left_behind(key, run) {
            return Ok(());
        }
        tables::commit(&self.ledger, Change::new().delete(CLONES, &row_key(key, run)), "try again")
            .await
    }

    /// Whether an older disk is listed as having taken this run's place.
    fn was_left_behind(&self, key: &PublicKey, run: u32) -> bool {
        let (row_key, (rows, leases)) = (row_key(key, run), self.leases());
        let found = rows.binary_search_by(|row| row.0.cmp(&row_key));
        found.is_ok_and(|at| leases[at].report.sign == Sign::OlderDisk)
    }
}

fn dates_are_not_read() -> Refusal {
    Refusal::unavailable("the hosts' dates are being read: try again")
}

fn departed_row(key: &PublicKey) -> String {
    format!("departed-from/{}", key.0)
}

fn left_behind_row(key: &PublicKey) -> String {
    format!("left-behind/{}", key.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_lasts_unless_a_power_cut_may_explain_the_disk() {
        let lasts = |was_shut_down| {
            let doubt = |behind_s: u32| {
                Doubt::about(1000 - behind_s, true, LastAnswer::At(1000), was_shut_down)
            };
            [1, 2, 60, 61].map(|behind_s| doubt(behind_s).map(|it| it.is_lasting))
        };
        assert_eq!(lasts(false), [None, Some(false), Some(false), Some(true)]);
        assert_eq!(lasts(true), [None, Some(true), Some(true), Some(true)]);
    }

    /// The original last answered at 1000 and then crashed, and its copy is from 970.
    fn assert_the_copy_stays_doubted(last: LastAnswer) {
        let doubt = Doubt::about(970, true, last, false).unwrap();
        assert!(doubt.is_lasting, "the copy is believed after one lease");
    }

    /// See journal/bugs/r3-k06-slightly-older-copy.md.
    #[test]
    #[should_panic(expected = "the copy is believed")]
    fn a_copy_that_is_under_a_minute_older_than_a_crashed_host_stays_doubted() {
        assert_the_copy_stays_doubted(LastAnswer::At(1000));
    }

    /// See journal/bugs/r3-025-restarted-queriers-believe-an-older-disk.md.
    #[test]
    #[should_panic(expected = "the copy is believed")]
    fn a_copy_that_is_newer_than_the_backup_stays_doubted_after_a_restore() {
        assert_the_copy_stays_doubted(LastAnswer::Unknown { not_before: Some(500) });
    }
}
