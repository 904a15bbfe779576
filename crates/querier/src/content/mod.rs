//! What every host is handed: its rows in the ledger, its pieces, and the pace of downloads.

mod pace;
mod rows;
mod stock;

pub use self::pace::Downloader;
#[expect(unused_imports, reason = "lists are about to use them")]
pub use self::rows::{put, read, remove, replace};
pub use self::stock::Content;
