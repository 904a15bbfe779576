//! The rows that say who has vouched for the queriers' disks.
//!
//! Each counts until most queriers next start on their disks alone, as they do after a rollback.

use tallyproof_api::token;
use tallyproof_ledger::{Change, Ledger, Revision};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, OPERATOR, RESTORE_MARK};

const WORD: &str = "vouched";
const UNLOCKED: &str = "unlocked-for";

/// The last word that a keeper or an admin gave.
#[derive(Clone, Copy, Debug, Default)]
pub struct Word {
    pub holds: bool,
    /// Whether a keeper has ever shown a keepsake. If not, none may exist, as in a new fleet.
    pub has_keepsakes: bool,
    /// Whether an operator had to accept, for this start, that damage has destroyed changes.
    pub is_loss_accepted: bool,
    revision: Option<Revision>,
}

impl Word {
    /// From its row's revision and value, if there is one, and [`Ledger::doubted_below`].
    pub fn new(row: Option<(Revision, bool)>, doubted_below: Revision) -> Self {
        let (revision, has_keepsakes) = row.unzip();
        Self {
            holds: revision.unwrap_or(0) >= doubted_below,
            has_keepsakes: has_keepsakes == Some(true),
            is_loss_accepted: false,
            revision,
        }
    }
}

pub fn read(ledger: &Ledger) -> Result<Word, Refusal> {
    let row = ledger.get(RESTORE_MARK, WORD)?;
    let row = row.map(|it| tables::decode(&it).map(|value| (it.revision, value))).transpose()?;
    let doubted_below = ledger.doubted_below();
    let is_loss_accepted = ledger.last_repeated() >= doubted_below;
    Ok(Word { is_loss_accepted, ..Word::new(row, doubted_below) })
}

/// It conflicts if another querier has replaced `last` first.
pub fn by_the_keepers(last: Word, has_keepsakes: bool) -> Change {
    let change = Change::new().expect(RESTORE_MARK, WORD, last.revision);
    change.put(RESTORE_MARK, WORD, tables::encode(&has_keepsakes))
}

pub fn by_an_admin(change: Change, last: Word) -> Change {
    let change = change.delete(RESTORE_MARK, UNLOCKED);
    change.put(RESTORE_MARK, WORD, tables::encode(&last.has_keepsakes))
}

/// Lets the token with this secret through the gate. Only the queriers' own key can commit it.
pub fn unlocking(secret: &str) -> Change {
    let change = tables::audited(OPERATOR, "restore.unlock", "for one token");
    change.put(RESTORE_MARK, UNLOCKED, tables::encode(&token::hash(secret)))
}

/// The hash of that secret.
pub fn unlocked_for(ledger: &Ledger) -> Result<Option<String>, Refusal> {
    let row = ledger.get(RESTORE_MARK, UNLOCKED)?;
    row.filter(|it| it.revision >= ledger.doubted_below()).as_ref().map(tables::decode).transpose()
}
