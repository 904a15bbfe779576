//! What an agent's content needs beyond the protocol: downloads, the disk, and the scanner.

mod directory;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::client::Client;
use tallyproof_daemon::background_fetch::{BackgroundFetch, Caller};
use tallyproof_daemon::content::download;
use tallyproof_daemon::saver::Saver;
use tallyproof_facts::Scans;
use tallyproof_indicators::Indicator;
use tallyproof_net::Waker;
use tallyproof_protocol::content::{ContentId, Download, Downloaded, Parcel, Purpose};
use tallyproof_protocol::wire::Definitions;
use tallyproof_protocol::{Agent, Time};

use self::directory::Directory;
use crate::config::AgentConfig;

pub struct ContentKeeper {
    directory: Directory,
    scans: Arc<Scans>,
    /// The indicators that are being scanned for.
    scanned: Option<Vec<ContentId>>,
    /// How many of the agent's changes have been dealt with.
    changes: u32,
    downloading: Option<(Download, BackgroundFetch<Downloaded<Parcel>>)>,
    waker: Waker,
}

impl ContentKeeper {
    /// Gives the agent what was saved.
    pub fn new(config: &AgentConfig, agent: &mut Agent, waker: Waker, saver: Saver) -> Self {
        let (directory, holdings) = Directory::open(&config.data_dir, saver);
        let unwanted = (!config.facts.indicators.enabled).then_some(Purpose::INDICATOR);
        agent.set_content(holdings.without(unwanted));
        let scans = Scans::new(&config.facts, config.data_dir.join("cleared-files")).into();
        let mut keeper =
            Self { directory, scans, scanned: None, changes: 0, downloading: None, waker };
        keeper.scan(agent);
        keeper
    }

    pub fn scans(&self) -> Arc<Scans> {
        self.scans.clone()
    }

    pub fn due(&self, now: Time, agent: &Agent) -> Option<Instant> {
        let (at, _) = agent.next_download().filter(|_| self.downloading.is_none())?;
        Some(Instant::now() + (at - now))
    }

    pub fn update(&mut self, now: Time, agent: &mut Agent, caller: &Caller) {
        self.download(now, agent, caller);
        if std::mem::replace(&mut self.changes, agent.content().changes()) != self.changes {
            self.directory.save(agent.content());
            self.scan(agent);
        }
    }

    fn download(&mut self, now: Time, agent: &mut Agent, caller: &Caller) -> Option<()> {
        if self.downloading.is_none() {
            let (_, wanted) = agent.next_download().filter(|&(at, _)| at <= now)?;
            let fetcher = BackgroundFetch::new(caller.clone(), self.waker.clone(), Duration::ZERO);
            self.downloading = Some((wanted, fetcher));
        }
        let &mut (wanted, ref mut fetcher) = self.downloading.as_mut()?;
        let request =
            move |client: &Client| download(client, wanted.label(), |it| wanted.open(&it));
        let outcome = fetcher.poll(|_| request)?.unwrap_or_else(|error| {
            tracing::warn!("cannot download a list or an indicator: {error:#}");
            Downloaded::Failed
        });
        self.downloading = None;
        agent.take_download(now, wanted, outcome);
        Some(())
    }

    /// Has the scanner look for the indicators in force that have come.
    fn scan(&mut self, agent: &mut Agent) {
        let held = Vec::from_iter(agent.content().in_force(Purpose::INDICATOR));
        let ids = Some(held.iter().map(|&(id, _)| id).collect());
        if std::mem::replace(&mut self.scanned, ids) == self.scanned {
            return;
        }
        let indicators = Vec::from_iter(held.iter().filter_map(|it| Indicator::from_bytes(it.1)));
        let digests = indicators.iter().map(|it| (it.name.clone(), it.definition.digest()));
        agent.set_definitions(Definitions(digests.collect()).into());
        if indicators.is_empty() && self.changes == 0 {
            return;
        }
        match self.scans.set(&indicators) {
            Ok(()) => tracing::info!(count = indicators.len(), "has indicators"),
            Err(error) => {
                tracing::warn!("cannot start scanning for indicators: {error:#}");
                (self.scanned, self.changes) = (None, u32::MAX);
            }
        }
    }
}
