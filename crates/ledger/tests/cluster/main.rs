//! Whole clusters in one process, on real sockets and disks.

mod calls;
mod chaos;
mod disks;
mod formats;
mod histories;
mod leading;
mod operating;
mod resumed;
mod rig;
mod saving;
mod tables;
