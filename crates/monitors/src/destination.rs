//! Where a monitor's events are sent, and the secrets that go with them.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::Format;
use tallyproof_serving::refusal::Refusal;
use ureq::http::{HeaderMap, HeaderName, HeaderValue, Uri};
use url::Url;

const SECRET_PREFIX: &str = "whsec_";
const MAX_URL_BYTES: usize = 2048;
/// These frame the request. They are refused, as are the `webhook-` headers that sign it.
const FRAMING: [&str; 6] =
    ["host", "content-length", "transfer-encoding", "connection", "expect", "upgrade"];

#[derive(Clone, Serialize, Deserialize)]
pub struct Webhook {
    pub url: String,
    pub format: Format,
    pub secret: String,
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
}

impl Webhook {
    /// The extra headers, if `url` is the server that they were meant for.
    pub fn headers_for(&self, url: &str) -> Option<BTreeMap<String, String>> {
        (check_url(&self.url).ok() == check_url(url).ok()).then(|| self.headers.clone())
    }
}

/// A refusal quotes no value, nor a bad name, which may be a value in the wrong place.
pub fn check_headers(headers: &BTreeMap<String, String>) -> Result<HeaderMap, Refusal> {
    let mut checked = HeaderMap::new();
    for (name, value) in headers {
        let name = HeaderName::try_from(name).map_err(|_| {
            Refusal::bad_request("a header's name must be one word, such as `X-Api-Key`")
        })?;
        let refusal = |problem| Refusal::bad_request(format!("the header `{name}` {problem}"));
        if FRAMING.contains(&name.as_str()) || name.as_str().starts_with("webhook-") {
            return Err(refusal("is set by the querier"));
        }
        let value = HeaderValue::try_from(value).ok().filter(|it| it.to_str().is_ok());
        let value = value.ok_or_else(|| refusal("must have a value of printable ASCII"))?;
        if checked.insert(name.clone(), value).is_some() {
            return Err(refusal("is given twice"));
        }
    }
    Ok(checked)
}

/// Returns the scheme, host and port, which are no secret.
pub fn check_url(text: &str) -> Result<String, Refusal> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let is_usable = text.len() <= MAX_URL_BYTES
        && text.parse::<Uri>().is_ok_and(|uri| uri.scheme().is_some() && uri.host().is_some());
    url.filter(|_| is_usable).map(|url| url.origin().ascii_serialization()).ok_or_else(|| {
        Refusal::bad_request(format!(
            "`webhook` must be a URL that starts with https:// or http://, of at most \
             {MAX_URL_BYTES} bytes"
        ))
    })
}

pub fn check_secret(secret: &str) -> Result<(), Refusal> {
    match secret.strip_prefix(SECRET_PREFIX).map(|encoded| STANDARD.decode(encoded)) {
        Some(Ok(key)) if (24..=64).contains(&key.len()) => Ok(()),
        _ => Err(Refusal::bad_request(format!(
            "`secret` must be {SECRET_PREFIX} and then 24 to 64 random bytes in base64"
        ))),
    }
}

pub fn new_secret() -> String {
    format!("{SECRET_PREFIX}{}", STANDARD.encode(rand::random::<[u8; 32]>()))
}
