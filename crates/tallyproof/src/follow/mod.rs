//! `follow`: a stream's lines as they are saved, from whichever querier can serve them.

mod log_file;

use std::io::{self, Write};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use tallyproof_api::stream::Stream;
use tallyproof_daemon::cli::Connection;

use self::log_file::{LogFile, last_cursor};
use crate::arguments::escaped;

const POLL_EVERY: Duration = Duration::from_secs(1);

/// Print answers, monitors' events or the audit log as JSON lines, for a log shipper
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof follow events --newest
  tallyproof follow answers --output /var/log/tallyproof/answers.jsonl
  tallyproof follow audit --once --after CURSOR")]
pub struct Follow {
    stream: Stream,
    /// Append to this file, and resume where it ends. FILE.cursor lets it be rotated
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Start after the line with this cursor [default: with the oldest line]
    #[arg(long, value_name = "CURSOR", conflicts_with_all = ["output", "newest"])]
    after: Option<String>,
    /// If there is nothing to resume, start with the newest line
    #[arg(long)]
    newest: bool,
    /// Exit when there are no more lines, or no querier can serve them
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Follow {
    pub fn run(self) -> Result<()> {
        let client = self.connection.client()?;
        let file = self.output.map(LogFile::open).transpose()?;
        let mut after = file.as_ref().map_or(Ok(self.after), LogFile::resume)?;
        let (stream, mut is_waiting) = (self.stream.name(), false);
        loop {
            let newest = self.newest && after.is_none();
            let cursor = escaped(after.as_deref().unwrap_or_default()).to_string();
            let reply = client.get(&format!("/v1/streams/{stream}?after={cursor}&newest={newest}"));
            let may_pass = reply.as_ref().map_or(true, |it| matches!(it.status, 429 | 500..));
            let lines = match reply.and_then(|reply| reply.success()) {
                Ok(reply) => reply.body,
                Err(error) if may_pass && !self.once => {
                    if !std::mem::replace(&mut is_waiting, true) {
                        eprintln!("waiting for a querier: {error:#}");
                    }
                    sleep(POLL_EVERY);
                    continue;
                }
                Err(error) => return Err(error),
            };
            is_waiting = false;
            if lines.is_empty() {
                // The stream is empty, so all of its lines will be new.
                if newest {
                    file.iter().try_for_each(LogFile::begin)?;
                    after = Some(String::new());
                }
                if self.once {
                    return Ok(());
                }
                sleep(POLL_EVERY);
                continue;
            }
            let last = last_cursor(&lines).context("the querier's reply has no cursor")?;
            match &file {
                Some(file) => file.append(&lines, &last)?,
                None => io::stdout().write_all(&lines)?,
            }
            after = Some(last);
        }
    }
}
