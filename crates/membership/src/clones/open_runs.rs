//! A run ends only by [handing over](tallyproof_api::handover).
//!
//! The run that takes its place must show its secret, or be on the same physical network cards.
//! Otherwise it is listed as *open*, and its host's no is not believed until it returns, its secret is
//! shown, or an admin dismisses it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use tallyproof_api::clones::{CloneReport, Sign};
use tallyproof_api::handover::UNKNOWN_RUN;
use tallyproof_api::notice::{Claim, Notice, Power};
use tallyproof_ledger::{Change, Changed};
use tallyproof_registry::{AgentEntry, PublicKey};
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, CLONES, HARDWARE};

use super::{Clones, Lease, successors};
use crate::hardware;
use crate::leases::{Ended, Entry, Handover};

/// A virtual machine may lose power every night. Further runs are listed as [`UNKNOWN_RUN`].
const MAX_PER_HOST: usize = 3;
const ROWS_PER_CHANGE: usize = 4096;

/// All that decides which runs a notice leaves open.
struct Succession<'a> {
    notice: &'a Notice,
    claim: &'a Claim,
    /// The latest notice with the caller's key, under any ID.
    last: Option<Entry>,
    /// Whether a restore came after that notice.
    is_restored: bool,
    /// Whether the caller is on the physical network cards of that notice.
    is_same_machine: bool,
    /// The key's runs that are open already.
    open: &'a [u32],
    /// Those that were heard without leave, each with the run that last had it then.
    strays: &'a [(u32, u32)],
}

impl Succession<'_> {
    fn left_open(&self) -> BTreeSet<u32> {
        let Self { notice, claim, last, .. } = *self;
        let own = own_runs(notice.run, claim);
        let strays = self
            .strays
            .iter()
            .filter(|&&it| !(self.is_same_machine && may_precede(it, notice.run)));
        let mut left = BTreeSet::from_iter(strays.map(|it| it.0));
        left.retain(|it| !own.contains(it) && Some(*it) != last.and_then(|it| it.running()));
        if self.is_same_machine {
            return left;
        }
        if self.is_restored || (last.is_none() && claim.has_run_before) {
            // Later runs may have been lost. There were none if this machine has had leave all along.
            let was_displaced = self.open.iter().any(|it| own.contains(it));
            if was_displaced || (claim.lacks_leave && !claim.had_leave) {
                left.insert(UNKNOWN_RUN);
            } else if last.is_some_and(|it| it.handover == Handover::NoSecret) {
                return left;
            }
        }
        let Some(last) = last else { return left };
        let run = last.last_run();
        let is_upgrade = !claim.secrets.0.is_empty() && !claim.has_run_before;
        left.extend(match last.handover {
            Handover::Departed => None,
            // The caller comes from a copy of that run's memory, and the run went on without it.
            Handover::Due { turn, .. } if own.contains(&run) => {
                let is_last_word = notice.run != run || notice.power == Power::Off;
                (is_last_word && claim.turn.count() < turn.count()).then_some(UNKNOWN_RUN)
            }
            Handover::NoSecret if is_upgrade || run == notice.run || own.contains(&run) => None,
            Handover::NoSecret | Handover::Due { .. } => Some(run),
        });
        left
    }

    /// The runs whose receipts may still be on their way, and need no other notice when they come.
    fn ended(&self) -> Vec<Ended> {
        let last = self.last.map(|it| it.last_run());
        if last == Some(self.notice.run) {
            return Vec::new();
        }
        if self.is_same_machine {
            return vec![Ended::All];
        }
        let shown = self.claim.secrets.0.iter().rev().map(|it| it.run());
        let runs = shown.take_while(|&it| Some(it) != last).chain(last);
        runs.filter(|it| ![self.notice.run, UNKNOWN_RUN].contains(it)).map(Ended::Run).collect()
    }
}

/// Whether a stray may be an earlier run of the caller's machine. It is not if it was heard while the caller
/// had leave, and a [successor](successors) had that itself, on cards that a restore has forgotten.
fn may_precede((run, beside): (u32, u32), caller: u32) -> bool {
    beside != caller && beside != run
}

/// The caller's run, and those that it has shown to be over.
fn own_runs(run: u32, claim: &Claim) -> BTreeSet<u32> {
    claim.secrets.runs().chain([run]).filter(|&it| it != UNKNOWN_RUN).collect()
}

/// What is left to do once a notice has been saved.
pub struct Judged {
    run: u32,
    own: BTreeSet<u32>,
    /// Each of these is over, or has been listed.
    strays: Vec<u32>,
    /// The same for runs that the ledger may yet get as strays.
    pub ended: Vec<Ended>,
}

impl Judged {
    /// For a machine that is now asked under a key of its own, and so ends just its own runs.
    pub fn departing(run: u32, claim: &Claim) -> Self {
        Self { run, own: own_runs(run, claim), strays: Vec::new(), ended: Vec::new() }
    }

    /// Whether the notice has dealt with a stray, which was heard `beside` that run with leave.
    fn settles(&self, run: u32, beside: u32) -> bool {
        self.own.contains(&run)
            || self.strays.contains(&run)
            || self.ended.contains(&Ended::Run(run))
            || (self.ended.contains(&Ended::All) && may_precede((run, beside), self.run))
    }
}

impl Clones {
    /// Lists the runs that a notice would leave open. Call it before the notice is saved, and
    /// [`Self::close_runs`] after.
    pub async fn judge_notice(
        &self,
        host: &AgentEntry,
        (notice, claim): (&Notice, &Claim),
        address: String,
    ) -> Result<Judged, Refusal> {
        let agents = self.fleet.agents_with_key(&self.fleet.registry(), &host.key);
        let last = agents.iter().rev().find_map(|&it| self.notices.latest(it));
        let is_restored = last.is_some_and(|it| self.notices.predates_a_restore(&it));
        let strays = self.strays.of(&host.key)?.into_iter().map(|((_, run), beside)| (run, beside));
        let (strays, open) = (&Vec::from_iter(strays), &self.open_runs_of(&host.key)?);
        let cards = hardware::last_run_on(&self.ledger, host.key)?;
        let is_same_machine = claim.is_physical
            && cards.is_some()
            && [&claim.hardware, &claim.hardware_before].contains(&&cards);
        let succession =
            Succession { notice, claim, last, is_restored, is_same_machine, open, strays };
        let left = succession.left_open();
        if !left.is_empty() {
            let case = (last.map(|it| (it.agent, it.serial)), notice.run, &left);
            self.list_as_open(host, notice.run, (&left, open), tables::encode(&case), address)
                .await?;
        }
        if cards != claim.hardware {
            hardware::note_run(&self.ledger, claim.hardware.as_deref(), host.key).await?;
        }
        Ok(Judged {
            run: notice.run,
            ended: succession.ended(),
            own: own_runs(notice.run, claim),
            strays: strays.iter().map(|it| it.0).collect(),
        })
    }

    /// Each `case` is listed once, so that a notice which is sent again does not undo a dismissal.
    async fn list_as_open(
        &self,
        AgentEntry { host, key, .. }: &AgentEntry,
        successor: u32,
        (left, open): (&BTreeSet<u32>, &[u32]),
        case: Vec<u8>,
        address: String,
    ) -> Result<(), Refusal> {
        let new = left.iter().filter(|it| !open.contains(it)).zip(open.len()..);
        let new = new.map(|(&run, held)| if held < MAX_PER_HOST { run } else { UNKNOWN_RUN });
        let new = BTreeSet::from_iter(new.filter(|it| !open.contains(it)));
        let judged_row = format!("disk-judged/{}", key.0);
        let judged = self.ledger.get(HARDWARE, &judged_row)?;
        let noted = successors::note(&self.ledger, key, successor)?;
        if new.is_empty() || judged.as_ref().is_some_and(|it| it.value == case) {
            let Some(change) = noted else { return Ok(()) };
            return tables::commit(&self.ledger, change, "try again").await;
        }
        let (machine, now) = ("a disk that lacks an earlier run's secret", tables::now());
        let subject = format!("{host} on {machine}, at {address}");
        let mut change = tables::also_audited(
            noted.unwrap_or_default(),
            &self.own_name,
            "host.older-disk",
            &subject,
        )
        .expect(HARDWARE, &judged_row, judged.map(|it| it.revision))
        .put(HARDWARE, &judged_row, case);
        for run in new {
            let (machine, address) = (machine.into(), address.clone());
            let report = CloneReport { run, sign: Sign::OpenRun, machine, running: true };
            let lease = Lease { key: *key, report, address, since: now, renewed: now };
            change = change.put(CLONES, &row_key(key, run), tables::encode(&lease));
        }
        callers::count_change()?;
        match self.ledger.change(change, ledger_deadline()).await? {
            Changed::Done(_) => Ok(()),
            // An agent takes a 409 for a wrong serial.
            Changed::Conflict => Err(Refusal::unavailable("this run is being judged: try again")),
        }
    }

    pub async fn close_runs(&self, key: &PublicKey, judged: Judged) -> Result<(), Refusal> {
        let mut over = self.open_runs_of(key)?;
        over.retain(|it| judged.own.contains(it));
        if !over.is_empty() {
            let change =
                over.iter().fold(Change::new(), |all, &it| all.delete(CLONES, &row_key(key, it)));
            tables::commit(&self.ledger, change, "try again").await?;
        }
        let mut strays = self.strays.of(key)?;
        strays.retain(|&(_, run), &mut beside| judged.settles(run, beside));
        self.strays.settle(strays).await
    }

    /// Ends the runs that were listed in this period, in one store or in all. Returns how many hosts had any.
    pub async fn dismiss_open_runs(
        &self,
        period: RangeInclusive<Timestamp>,
        store: Option<&str>,
        by: &str,
    ) -> Result<usize, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        let ((rows, leases), registry) = (self.leases(), self.fleet.registry());
        if leases.iter().map(|it| it.since).chain([tables::now()]).all(|it| it < *period.end()) {
            return Err(Refusal::bad_request(
                "`until` is in the future, so a repeat could end runs that nobody has seen: give \
                 the latest `since` in the list",
            ));
        }
        let is_in_store = |key| {
            let host =
                self.fleet.latest_with_key(&registry, key).map(|it| &registry.agents[it.index()]);
            store.is_none() || host.map(|it| &*registry.stores[it.store.index()].name) == store
        };
        let chosen = Vec::from_iter(rows.iter().zip(&*leases).filter(|(_, it)| {
            it.is_open_run() && period.contains(&it.since) && is_in_store(&it.key)
        }));
        let hosts = chosen.chunk_by(|a, b| a.1.key == b.1.key).count();
        let (from, until, store) = (period.start(), period.end(), store.unwrap_or("any store"));
        let subject = format!("{hosts} hosts in {store}, listed from {from} until {until}");
        callers::count_change()?;
        for batch in chosen.chunks(ROWS_PER_CHANGE) {
            let change = tables::audited(by, "host.dismiss-open-runs", &subject);
            let change = batch.iter().fold(change, |change, ((key, revision), _)| {
                change.expect(CLONES, key, Some(*revision)).delete(CLONES, key)
            });
            if self.ledger.change(change, ledger_deadline()).await? == Changed::Conflict {
                return Err(Refusal::unavailable("one of those runs has just changed: try again"));
            }
        }
        Ok(hosts)
    }

    fn open_runs_of(&self, key: &PublicKey) -> Result<Vec<u32>, Refusal> {
        let open = self.rows_of(key)?.into_iter().filter(|it| it.1.is_open_run());
        Ok(open.map(|it| it.1.report.run).collect())
    }
}

fn row_key(key: &PublicKey, run: u32) -> String {
    format!("{}/{run}", key.0)
}
