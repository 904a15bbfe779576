//! After a restore, the ledger lacks whatever was done since the backup.
//!
//! So a restored ledger bears a [`mark`], under which no answer is `verified` and nobody gets in who
//! may have been revoked. A few relays hold a [`keepsake`] of the tokens and the latest changes of
//! members, from which [`recovery`] makes those changes again and ends the mark.

pub mod keepsake;
mod last_touch;
pub mod mark;
pub mod recovery;
pub mod renewal;
