//! `--export`, which `ask` and `show` share.

use std::path::PathBuf;

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_files as files;
use tallyproof_sketch::HostState;

use super::terminal::with_progress;
use crate::arguments::escaped;

/// A file for an answer's hosts, whose extension gives the format.
#[derive(Clone)]
pub struct Export {
    file: PathBuf,
    format: &'static str,
}

impl Export {
    pub fn parse(file: &str) -> Result<Self, &'static str> {
        let format = ["csv", "jsonl"].into_iter().find(|it| file.ends_with(&format!(".{it}")));
        Ok(Self { file: file.into(), format: format.ok_or("end its name in .csv or .jsonl")? })
    }

    /// Writes the hosts in this state, or else all that the saved answer knows of.
    pub fn write(&self, client: &Client, id: &str, state: Option<HostState>) -> Result<()> {
        let state = state.map(|state| format!("&state={}", state.name())).unwrap_or_default();
        let path = format!("/v1/queries/{}/export?format={}{state}", escaped(id), self.format);
        let reply = with_progress("Downloading", || client.get(&path))?.success()?;
        files::write(&self.file, &reply.body)
    }
}
