//! The one way to call a webhook, signed as <https://www.standardwebhooks.com> describes.
//!
//! A caller names the monitor or hunt, and cannot give a URL. The sender waits until that receiver has
//! room, makes sure that the ledger lacks no removal of a webhook, and only then reads where to call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use standardwebhooks::{HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP};
use tallyproof_api::monitor::Format;
use tallyproof_ledger::{Ledger, Revision, Table};
use tallyproof_membership::restore::gate::Gate;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::outbound::Outbound;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use tokio::sync::oneshot;
use ureq::http::Request;

use super::destination::{Webhook, check_headers};
use super::places::{Place, Places};

/// The shortest timeout that the standard advises.
pub const TIMEOUT: Duration = Duration::from_secs(15);
/// A call that is waiting looks at most this often whether its webhook has moved.
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct Sender {
    outbound: Outbound,
    metrics: Arc<Metrics>,
    places: Places,
}

/// Whose webhook to call, by name.
#[derive(Clone, Copy)]
pub enum Owner<'a> {
    Monitor(&'a str),
    Hunt(&'a str),
}

/// Why this querier may believe its copy of a webhook.
#[derive(Clone, Copy)]
pub enum Grounds {
    Majority,
    /// The call reports that there is none. That is allowed for `trust_cut_off_s`.
    CutOffSince(Instant),
}

/// Leave to make one call, at once. What is read from the ledger after this was given is current.
pub struct Turn<'a> {
    sender: &'a Sender,
    webhook: Webhook,
    place: Place,
    /// Of the row that holds the webhook.
    pub revision: Revision,
}

/// A `webhook-id`. A receiver ignores one that it has seen, so it is never made from a counter alone,
/// which a restore would wind back.
#[derive(Clone)]
pub struct CallId(String);

/// What a call says, in either format.
pub struct Message<'a, P> {
    pub id: CallId,
    pub payload: &'a P,
    pub text: &'a str,
    pub expression: &'a str,
    pub url: &'a str,
}

impl CallId {
    /// `content` is all that tells this event from any other, and the same wherever it is repeated.
    pub fn of(kind: &str, content: &impl Serialize) -> Self {
        Self(format!("msg_{}_{kind}", &blake3::hash(&tables::encode(content)).to_hex()[..32]))
    }

    /// The one that an event was saved with.
    pub fn saved(id: String) -> Self {
        Self(id)
    }
}

impl From<CallId> for String {
    fn from(id: CallId) -> Self {
        id.0
    }
}

impl Sender {
    pub fn new(outbound: Outbound, metrics: Arc<Metrics>) -> Self {
        Self { outbound, metrics, places: Places::default() }
    }

    pub(super) fn config(&self) -> Arc<QuerierConfig> {
        self.outbound.config()
    }

    /// `None` if the owner has no webhook now. It waits for minutes if the receiver hangs.
    pub async fn turn(
        &self,
        ledger: &Ledger,
        owner: Owner<'_>,
        grounds: Grounds,
    ) -> Result<Option<Turn<'_>>, Refusal> {
        loop {
            let url = owner.url(ledger)?;
            let place = match &url {
                None => None,
                Some(url) => tokio::select! {
                    place = self.places.take(url) => Some(place),
                    () = owner.moved_from(ledger, url) => continue,
                },
            };
            self.confirm(ledger, grounds).await?;
            match (owner.webhook(ledger)?, place) {
                (None, _) => return Ok(None),
                (Some((webhook, revision)), Some(place)) if url.as_ref() == Some(&webhook.url) => {
                    return Ok(Some(Turn { sender: self, webhook, place, revision }));
                }
                _ => {}
            }
        }
    }

    /// A webhook may have been removed by the others, or since a backup or a snapshot.
    async fn confirm(&self, ledger: &Ledger, grounds: Grounds) -> Result<(), Refusal> {
        let Grounds::CutOffSince(since) = grounds else {
            ledger.sync(ledger_deadline()).await?;
            return Gate::read(ledger)?.admit(None);
        };
        if since.elapsed().as_secs() >= self.config().trust_cut_off_s.into() {
            return Err(Refusal::unavailable("this querier has been out of touch for too long"));
        }
        let mut gate = Gate::read(ledger)?;
        // Nobody can vouch for a querier that started during the outage. A restore still bars it.
        gate.word.holds |= ledger.doubted_below() == Revision::MAX;
        gate.admit(None)
    }
}

impl Turn<'_> {
    /// Any reader may see the error, so it holds neither the URL nor anything that the receiver sent.
    pub async fn send(self, message: Message<'_, impl Serialize>) -> Result<(), String> {
        let Self { sender, webhook, place, .. } = self;
        let outcome = match signed(&webhook, &message) {
            Ok(request) => post(sender.outbound.clone(), request, place).await,
            Err(error) => Err(format!("cannot be called ({error})")),
        };
        sender.metrics.called_webhook(outcome.is_ok());
        outcome.map_err(|problem| format!("the webhook {problem}"))
    }
}

/// On a thread of its own, since questions need those of the runtime's pool.
async fn post(outbound: Outbound, request: Request<Vec<u8>>, place: Place) -> Result<(), String> {
    let (reply, replied) = oneshot::channel();
    let call = move || {
        let status = outbound.send(request, TIMEOUT).map(|it| it.status());
        drop(place);
        reply.send(status).ok();
    };
    std::thread::Builder::new().name("webhook".into()).spawn(call).ok();
    match replied.await.map_err(|_| "cannot be called, since no thread could be started")?? {
        status if status.is_success() => Ok(()),
        status => Err(format!("replied with HTTP status {}", status.as_u16())),
    }
}

impl Owner<'_> {
    fn row(&self) -> (Table, &str) {
        match self {
            Self::Monitor(name) => (tables::DEFINITIONS, name),
            Self::Hunt(name) => (tables::HUNTS, name),
        }
    }

    fn webhook(self, ledger: &Ledger) -> Result<Option<(Webhook, Revision)>, Refusal> {
        #[derive(Deserialize)]
        struct AnyDefinition {
            webhook: Option<Webhook>,
        }
        let (table, name) = self.row();
        let Some(row) = ledger.get(table, name)? else { return Ok(None) };
        Ok(tables::decode::<AnyDefinition>(&row)?.webhook.map(|it| (it, row.revision)))
    }

    fn url(self, ledger: &Ledger) -> Result<Option<String>, Refusal> {
        Ok(self.webhook(ledger)?.map(|it| it.0.url))
    }

    async fn moved_from(self, ledger: &Ledger, url: &str) {
        let mut edits = ledger.watch(self.row().0);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.url(ledger).is_ok_and(|it| it.as_deref() != Some(url)) {
                return;
            }
            edits.changed().await.ok();
        }
    }
}

fn signed(
    webhook: &Webhook,
    message: &Message<impl Serialize>,
) -> anyhow::Result<Request<Vec<u8>>> {
    let body = match webhook.format {
        Format::Json => tables::encode(message.payload),
        Format::Slack => slack(message.text, message.expression, message.url),
    };
    let (id, now) = (&message.id.0, Timestamp::now().as_second());
    let signature = standardwebhooks::Webhook::new(&webhook.secret)?.sign(id, now, &body)?;
    let mut request = Request::post(&webhook.url)
        .header("content-type", "application/json")
        .header(HEADER_WEBHOOK_ID, id)
        .header(HEADER_WEBHOOK_TIMESTAMP, now)
        .header(HEADER_WEBHOOK_SIGNATURE, signature)
        .body(body)?;
    let extra = check_headers(&webhook.headers).map_err(|_| anyhow!("a header is not valid"))?;
    request.headers_mut().extend(extra);
    Ok(request)
}

/// The text is escaped, since it can hold a host's name, which must not become a link or a mention.
fn slack(text: &str, expression: &str, url: &str) -> Vec<u8> {
    let escape = |text: &str| text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    let [text, expression] = [text, expression].map(escape);
    let text = format!("{text}.\n`{expression}`\n<{url}|Open in Tallyproof>");
    tables::encode(&serde_json::json!({ "text": text }))
}
