//! What every host is handed: its rows in the ledger, its pieces, and the pace of downloads.

mod pace;
mod rows;
mod stock;

pub use self::pace::Downloader;
pub use self::rows::{read, replace};
pub use self::stock::Content;
