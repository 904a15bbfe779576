//! Puts the fleet into the ledger. The queriers start as `tallyproof init` leaves them, with no
//! relays or agents, and learn of them while they run.
//!
//! It goes in as one snapshot, because 400,000 enrolments would take seven minutes or more.

use std::{
    fs,
    path::PathBuf,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use serde_json::Value;
use tallyproof_api::client::Client;
use tallyproof_ledger::{Change, Operator};
use tallyproof_querier::config::QuerierConfig;
use tallyproof_querier::setup;
use tallyproof_registry::Registry;

use super::prepare::Layout;

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(super) struct Import {
    job: Job,
    running: Option<JoinHandle<()>>,
}

#[derive(Clone)]
struct Job {
    file: PathBuf,
    version: u32,
    querier: QuerierConfig,
    client: Client,
}

impl Import {
    pub fn new(
        layout: &Layout,
        setup: &setup::Fleet,
        client: &Client,
        version: u32,
    ) -> Result<Self> {
        let querier = QuerierConfig::load(&setup.querier_configs[0])?;
        let client = client.with_token(&setup.token);
        Ok(Self { job: Job { file: layout.registry(), version, querier, client }, running: None })
    }

    /// Starts the import in the background. It retries until the queriers have the fleet. Call it
    /// whenever a querier starts, since every disk may have been emptied.
    pub fn begin(&mut self) {
        if self.running.as_ref().is_none_or(JoinHandle::is_finished) {
            let job = self.job.clone();
            self.running = Some(thread::spawn(move || {
                while job.attempt().is_err() {
                    thread::sleep(RETRY_AFTER);
                }
            }));
        }
    }

    pub fn registry(&self) -> Result<Registry> {
        self.job.registry()
    }

    /// Writes straight to the ledger, as the import does.
    pub fn change(&self, change: Change) -> Result<()> {
        self.job.change(vec![change])
    }

    /// Whether the imported registry is in force at this querier.
    pub fn is_in_force_at(&self, querier: usize) -> bool {
        let status = self.job.client.get_at(querier, "/v1/status");
        // A 401 means that the first token has been revoked, so the import was done long ago.
        status.is_ok_and(|reply| {
            let in_force = |status: Value| status["registry_version_in_force"].as_u64();
            reply.status == 401
                || reply.json().ok().and_then(in_force) >= Some(self.job.version.into())
        })
    }
}

impl Job {
    fn attempt(&self) -> Result<()> {
        let reply = self.client.get("/v1/status")?;
        if reply.status == 401
            || reply.success()?.json::<Value>()?["registry_version"].as_u64()
                >= Some(self.version.into())
        {
            return Ok(());
        }
        self.change(tallyproof_querier::first_snapshot(&self.registry()?))
    }

    fn registry(&self) -> Result<Registry> {
        Ok(Registry::from_bytes(&fs::read(&self.file)?)?)
    }

    fn change(&self, changes: impl IntoIterator<Item = Change>) -> Result<()> {
        let ledger = tallyproof_querier::ledger_config(&self.querier)?;
        let operator = Operator::new(ledger.peers, ledger.tls);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        for change in changes {
            runtime.block_on(operator.change(change))?;
        }
        Ok(())
    }
}
