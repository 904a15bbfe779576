//! Downloading the content that a relay's hosts ask for.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_api::content::CONTENT;
use tallyproof_daemon::background_fetch::{BackgroundFetch, Caller};
use tallyproof_daemon::content::download;
use tallyproof_net::Waker;
use tallyproof_protocol::Time;
use tallyproof_protocol::content::{Downloaded, Label, Supply};

/// The pause after a call that brought nothing. It is all that a stolen host gains by asking for
/// what does not exist, and honest hosts wait it out too, so it does not grow.
const PAUSE: Duration = Duration::from_secs(1);

pub struct Restocker {
    waker: Waker,
    /// `None` while no host waits for anything.
    fetcher: Option<BackgroundFetch<Delivery>>,
    may_call_at: Instant,
}

struct Delivery {
    in_force: BTreeSet<Label>,
    items: Vec<(Label, Vec<u8>)>,
    /// How long the querier is busy for.
    pause: Duration,
}

impl Restocker {
    pub fn new(waker: Waker) -> Self {
        Self { waker, fetcher: None, may_call_at: Instant::now() }
    }

    /// It needs no timer, since hosts that wait go on asking.
    pub fn update(&mut self, now: Time, supply: &mut Supply, caller: &Caller) {
        if self.fetcher.is_none()
            && supply.take_has_missed()
            && self.may_call_at <= Instant::now()
            && !supply.lacking().is_empty()
        {
            let (caller, waker) = (caller.clone(), self.waker.clone());
            self.fetcher = Some(BackgroundFetch::new(caller, waker, Duration::ZERO));
        }
        let request = |_: &Caller| {
            let lacking = supply.lacking();
            move |client: &Client| fetch(client, &lacking)
        };
        let Some(fetched) = self.fetcher.as_mut().and_then(|it| it.poll(request)) else { return };
        let pause = match fetched {
            Ok(Delivery { in_force, items, pause }) => {
                let least = if items.is_empty() { PAUSE } else { Duration::ZERO };
                supply.keep_only(&in_force);
                items.into_iter().for_each(|(label, pieces)| supply.add(now, label, pieces));
                pause.max(least)
            }
            Err(error) => {
                tracing::warn!("cannot get the content that hosts ask for: {error:#}");
                PAUSE
            }
        };
        (self.fetcher, self.may_call_at) = (None, Instant::now() + pause);
    }
}

fn fetch(client: &Client, lacking: &BTreeSet<Label>) -> Result<Delivery> {
    let in_force: BTreeSet<Label> = client.get(CONTENT)?.success()?.json()?;
    let (mut items, mut pause) = (Vec::new(), Duration::ZERO);
    for &label in lacking.intersection(&in_force) {
        match download(client, label, Some)? {
            Downloaded::Got(pieces) => items.push((label, pieces)),
            Downloaded::Later(busy_for) => {
                pause = busy_for;
                break;
            }
            Downloaded::Unknown | Downloaded::Failed => {}
        }
    }
    Ok(Delivery { in_force, items, pause })
}
