//! The process that made each socket, which is all that Windows says of its owners.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use sysinfo::{Pid, System};

use super::processes::{identify, refresh};
use crate::sources::sockets::{Handle, Owners};

pub struct SocketOwners(Option<System>);

impl SocketOwners {
    pub fn new(_root: &Path) -> Self {
        Self(System::new().ok())
    }

    pub fn find(
        &mut self,
        wanted: &BTreeSet<Handle>,
        _list_again: impl FnOnce() -> Result<BTreeSet<Handle>>,
    ) -> Result<Owners> {
        let (system, mut owners) = (refresh(&mut self.0)?, Owners::default());
        for &pid in wanted {
            // If it has ended, a child that nothing names may still hold the socket.
            let process = system.process(Pid::from_u32(pid)).map(identify);
            owners.processes.insert(pid, process.unwrap_or_else(|| json!({"pid": pid})));
            owners.by_handle.insert(pid, vec![pid]);
        }
        Ok(owners)
    }
}
