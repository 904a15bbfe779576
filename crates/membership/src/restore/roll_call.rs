//! Calls the [`Roll`] of the keepers whenever the disks are in doubt, and saves their word.
//!
//! Keepers may be down, so a querier serves after a short wait all the same, behind the [`Gate`].

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tallyproof_ledger::Ledger;
use tallyproof_registry::RelayId;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_serving::supervisor::Supervisor;

use super::gate::Gate;
use super::keepsake::keepers;
use super::roll::{Roll, Turn};
use super::vouched;
use crate::registry::Fleet;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOOK_AT_FIRST_EVERY: Duration = Duration::from_millis(20);

pub struct RollCall {
    ledger: Ledger,
    fleet: Arc<Fleet>,
    roll: Mutex<Roll>,
    writing: tokio::sync::Mutex<()>,
}

impl RollCall {
    pub fn start(tasks: &Supervisor, ledger: Ledger, fleet: Arc<Fleet>) -> Arc<Self> {
        let roll = Roll::new(ledger.doubted_below(), Instant::now()).into();
        let roll_call = Arc::new(Self { ledger, fleet, roll, writing: Default::default() });
        tasks.spawn(roll_call.clone().follow());
        roll_call
    }

    /// Call it before looking at what the keeper holds.
    pub fn call(&self, keeper: RelayId) -> Option<Turn> {
        self.roll().call(keeper)
    }

    /// The keeper holds nothing that the ledger lacks, or the ledger has been marked for it.
    pub async fn note(&self, turn: Turn, has_keepsake: bool) -> Result<(), Refusal> {
        self.roll().note(turn, has_keepsake);
        self.save_any_word().await
    }

    pub fn has(&self, keeper: RelayId) -> bool {
        self.roll().has(keeper)
    }

    async fn save_any_word(&self) -> Result<(), Refusal> {
        let due = || {
            let last = vouched::read(&self.ledger)?;
            let word = self.roll().word(last, self.keepers(), Instant::now());
            let word = word.filter(|_| last.holds || !self.needs_an_admin());
            Ok::<_, Refusal>(word.map(|it| vouched::by_the_keepers(last, it)))
        };
        if due()?.is_some() {
            let (deadline, _turn) = (ledger_deadline(), self.writing.lock().await);
            // Whether there are keepers must not be judged by an old registry.
            self.ledger.sync(deadline).await?;
            self.fleet.current().await;
            if let Some(change) = due()? {
                self.ledger.change(change, deadline).await?;
            }
        }
        Ok(())
    }

    async fn follow(self: Arc<Self>) {
        self.fleet.settled().await;
        self.roll().wait_anew(Instant::now());
        loop {
            if self.fleet.check_repeated().is_err() {
                self.roll().wait_anew(Instant::now());
            }
            self.save_any_word().await.ok();
            let (gate, now) = (Gate::read(&self.ledger).ok(), Instant::now());
            let serves = self.roll().has_waited(now)
                || gate.as_ref().is_some_and(|it| it.word.holds || it.restore.is_some());
            if serves {
                self.fleet.end_roll_call();
            }
            let is_sure = self.roll().lets_answers_expire(self.keepers(), now);
            self.ledger.hold_answers(!is_sure || gate.is_none_or(|it| !it.is_open()));
            tokio::time::sleep(if serves { LOOK_EVERY } else { LOOK_AT_FIRST_EVERY }).await;
        }
    }

    /// With no keeper, nothing would show that disks which were rolled back lack a host that is off.
    fn needs_an_admin(&self) -> bool {
        self.keepers() == 0 && !self.fleet.registry().agents.is_empty()
    }

    fn keepers(&self) -> usize {
        keepers(&self.fleet.registry()).count()
    }

    fn roll(&self) -> MutexGuard<'_, Roll> {
        let mut roll = self.roll.lock().expect("nothing panics while holding the roll");
        roll.follow(self.ledger.doubted_below(), Instant::now());
        roll
    }
}
