//! What can become of a table's latest changes, when disks are lost or damaged.

use tallyproof_ledger::Table;

pub struct Declared {
    pub table: Table,
    pub in_restore: InRestore,
    pub after_damage: AfterDamage,
}

/// For the changes that followed the backup. See [`tallyproof_membership::restore`].
#[derive(Clone, Copy, PartialEq)]
pub enum InRestore {
    /// They come back, since every keepsake has all its rows. It is for whatever widens an interval,
    /// ends access or was set by a person. Its rows must be few, change seldom, and name no host by ID.
    Kept,
    /// The same, but a row comes back only with the one that has its key in that table.
    KeptWith(Table),
    /// Like [`Self::Kept`], for a table that may have a row for every host. A keepsake has only its latest
    /// rows. If the backup lacks others, those are named by these words, and an admin must do without them.
    KeptLatest(&'static str),
    /// They are too large to come back. Each row is named to the operator, after this noun, and the
    /// restore is unfinished until the row is written again or an admin does without it.
    Named(&'static str),
    /// They are gone, and its rows under a key go when the recovery deletes that key from that table.
    GoesWith(Table),
    /// All its rows are deleted, since any of them may have been.
    Emptied,
    /// The recovery makes their like again, in its own way.
    Remade,
    /// Hosts, relays or other tables tell them again.
    Relearned,
    /// They are gone, as the answers of that time are.
    Lost,
}

impl InRestore {
    pub fn is_in_keepsakes(self) -> bool {
        matches!(self, Self::Kept | Self::KeptWith(_) | Self::KeptLatest(_) | Self::Named(_))
    }
}

/// For the changes that follow a destroyed one. See [`crate::later_changes`].
#[derive(Clone, Copy, PartialEq)]
pub enum AfterDamage {
    /// A write is made again if its row has not changed since.
    ByItself,
    /// The same, but it makes sense only with the other rows of its change.
    WithItsChange,
    /// The same, but never if the destroyed change may have taken back what it gave.
    Grant,
    /// Like [`Self::WithItsChange`] for a deletion. Any other write is dropped.
    OnlyDeletions,
    /// A write is made again with any other of its change.
    Along,
    /// A write is dropped unless `later_changes` has a rule for it.
    OwnRule,
    Dropped,
}
