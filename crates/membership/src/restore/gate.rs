//! What is trusted of a ledger that was restored, or that may have been rolled back: nothing, until
//! somebody outside it vouches.
//!
//! That is a keeper, or an operator who has the queriers' key. It is never another querier, which knows
//! no more than the disks do, nor a token, which may have been revoked since.

use tallyproof_api::refusal::RefusalCode;
use tallyproof_api::restore::{AWAITS_A_KEEPER, Stage};
use tallyproof_api::token;
use tallyproof_ledger::Ledger;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::OPEN_HUNTS;

use super::loss::Loss;
use super::mark::Mark;
use super::vouched::{self, Word};

#[derive(Clone, Debug)]
pub struct Gate {
    pub word: Word,
    /// While a restore, or a rollback that was noticed, is unfinished.
    pub restore: Option<Restore>,
    /// The hash of the one secret that an operator has let through.
    pub unlocked_for: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Restore {
    pub stage: Stage,
    pub tokens_known: bool,
    /// All else is back, so starting those again will finish it.
    pub lacks_only_hunts: bool,
}

impl Gate {
    pub fn read(ledger: &Ledger) -> Result<Self, Refusal> {
        // In this order, since a keeper that shows a loss vouches only once the mark is set.
        let word = vouched::read(ledger)?;
        let restore = Mark::read(ledger)?.map(|(mark, _)| {
            let Mark { stage, tokens_known, .. } = mark;
            let is_a_hunt = |it: &Loss| it.row.as_ref().is_some_and(|it| it.0 == OPEN_HUNTS.name());
            let lacks_only_hunts = (stage == Stage::Unconfirmed && tokens_known)
                && !mark.lacks_the_latest()
                && mark.lost.iter().all(is_a_hunt);
            Restore { stage, tokens_known, lacks_only_hunts }
        });
        let gate = Self { word, restore, unlocked_for: None };
        Ok(match gate.trusts_tokens() {
            true => gate,
            false => Self { unlocked_for: vouched::unlocked_for(ledger)?, ..gate },
        })
    }

    /// Whether the ledger has every host. Until then no interval has an upper end.
    pub fn is_open(&self) -> bool {
        self.word.holds && self.restore.is_none()
    }

    /// Whether the ledger has every revocation. One that has never had a keepsake has nobody to ask.
    pub fn trusts_tokens(&self) -> bool {
        (self.word.holds || !self.word.has_keepsakes) && !self.awaits_keepsakes()
    }

    /// Whether it is known to be from a backup, whose tokens and monitors may since have been replaced.
    pub fn awaits_keepsakes(&self) -> bool {
        self.restore.is_some_and(|it| !it.tokens_known)
    }

    /// Whether the edits that were waiting on the disks may be made.
    pub fn makes_old_edits(&self) -> bool {
        self.word.holds && !self.awaits_keepsakes()
    }

    /// Whether it lets in a token's secret, or with `None`, anything else that may have been revoked.
    pub fn admits(&self, secret: Option<&str>) -> bool {
        self.trusts_tokens() || secret.is_some_and(|it| self.unlocked_for == Some(token::hash(it)))
    }

    pub fn admit(&self, secret: Option<&str>) -> Result<(), Refusal> {
        if self.admits(secret) {
            return Ok(());
        }
        let next = match self.restore.filter(|it| !it.tokens_known).map(|it| it.stage) {
            None => format!("No token works yet. {AWAITS_A_KEEPER}"),
            Some(Stage::Unconfirmed) => format!("{RESTORED}: run `tallyproof restore status`"),
            Some(_) => format!("{RESTORED}: try again in a minute"),
        };
        Err(Refusal::unavailable(next).coded(RefusalCode::Locked))
    }
}

const RESTORED: &str =
    "the ledger was restored, and does not know yet which tokens were revoked since the backup";
