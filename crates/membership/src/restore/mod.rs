//! After a restore, or on disks that are empty or rolled back, the ledger lacks its latest changes.
//!
//! A few relays hold a [`keepsake`] of those, and show its stamp whenever they call. A ledger that does
//! not [know](knowledge) a stamp, or that came from a backup, bears a [`mark`]. Under that no answer is
//! `verified` or deleted, and nobody gets in who may have been revoked. [`crate::recovery`] brings back
//! the rows and the members, and ends the mark.
//!
//! Disks that were rolled back look like the latest until a keeper calls. So the [`gate`] says what is
//! trusted meanwhile, and the [`roll_call`] opens it.

pub mod done_since;
pub mod gate;
pub mod handing_out;
pub mod held_edits;
pub mod homes;
pub mod keepsake;
pub(crate) mod knowledge;
pub(crate) mod last_touch;
pub(crate) mod loss;
pub mod mark;
pub mod milestones;
pub mod placed;
pub mod quorum;
mod roll;
pub mod roll_call;
pub mod vouched;
