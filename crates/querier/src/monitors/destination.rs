//! Where a monitor's events are sent, and the secret that signs them.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tallyproof_api::monitor::Format;
use ureq::http::Uri;
use url::Url;

use crate::refusal::Refusal;

const SECRET_PREFIX: &str = "whsec_";
const MAX_URL_BYTES: usize = 2048;

#[derive(Clone, Serialize, Deserialize)]
pub struct Webhook {
    pub url: String,
    pub format: Format,
    pub secret: String,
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
