//! Tells the queriers which rule matched which file, when an analyst asks.

use std::time::{Duration, Instant};

use tallyproof_api::client::Client;
use tallyproof_api::findings::{FindingsReport, FindingsRequest};
use tallyproof_daemon::background_fetch::{BackgroundFetch, Caller};
use tallyproof_facts::Watcher;
use tallyproof_net::Waker;
use tallyproof_protocol::{Agent, Errand};

/// How often to look whether the scans that were asked for have ended.
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct FindingsReporter {
    /// The requests in the sweeps that are open, which have been acted on.
    seen: Vec<FindingsRequest>,
    owed: Option<Owed>,
    waker: Waker,
}

/// A request is owed a report at once, and another when its scans have ended.
struct Owed {
    request: u64,
    has_sent_first: bool,
    /// Gives whether the report that it sent was the last.
    sender: BackgroundFetch<bool>,
}

impl FindingsReporter {
    pub fn new(waker: Waker) -> Self {
        Self { seen: Vec::new(), owed: None, waker }
    }

    pub fn due(&self) -> Option<Instant> {
        self.owed.as_ref()?.sender.due()
    }

    pub fn update(&mut self, agent: &Agent, watcher: &Watcher, caller: &Caller) {
        self.take_requests(agent, watcher, caller);
        let Some(Owed { request, has_sent_first, sender }) = &mut self.owed else { return };
        let is_due = sender.due().is_some_and(|due| due <= Instant::now());
        if is_due && *has_sent_first && watcher.is_scanning_again() {
            return sender.rest(LOOK_EVERY);
        }
        let sent = sender.poll(|_| {
            let report =
                FindingsReport::new(*request, watcher.is_scanning_again(), watcher.findings());
            move |client: &Client| {
                client.post("/v1/findings", &report)?.success()?;
                Ok(!report.is_scanning)
            }
        });
        match sent {
            None => {}
            Some(Ok(true)) => self.owed = None,
            Some(Ok(false)) => {
                *has_sent_first = true;
                sender.rest(LOOK_EVERY);
            }
            Some(Err(error)) => {
                tracing::warn!("cannot report findings: {error:#}");
                sender.back_off();
            }
        }
    }

    fn take_requests(&mut self, agent: &Agent, watcher: &Watcher, caller: &Caller) {
        let read = |errand: &Errand| match *errand {
            Errand::Findings { number, scan_again } => Some(FindingsRequest { number, scan_again }),
            _ => None,
        };
        let open: Vec<_> = agent.errands().filter_map(read).collect();
        for new in open.iter().filter(|it| !self.seen.contains(it)) {
            tracing::info!(scan_again = new.scan_again, "was asked for its findings");
            if new.scan_again {
                watcher.scan_again();
            }
            // Sweeps can arrive out of order.
            let request = open.iter().map(|it| it.number).fold(0, u64::max);
            let sender = BackgroundFetch::new(caller.clone(), self.waker.clone(), Duration::ZERO);
            self.owed = Some(Owed { request, has_sent_first: false, sender });
        }
        self.seen = open;
    }
}
