//! Whole clusters in one process, on real sockets and disks.

mod calls;
mod chaos;
mod continuity;
mod disks;
mod formats;
mod histories;
mod operating;
mod resumed;
mod rig;
mod saving;
mod slow_links;
mod succession;
mod tables;
