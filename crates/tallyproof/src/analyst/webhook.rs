//! The options that give a monitor or a hunt its webhook.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use clap::Args;
use tallyproof_api::monitor::Format;

#[derive(Args)]
pub struct WebhookOptions {
    /// The URL to POST its events to. Needs the admin role
    #[arg(long, value_name = "URL")]
    pub webhook: Option<String>,
    /// The format of the webhook's request body
    #[arg(long, requires = "webhook", default_value = "json")]
    pub format: Format,
    /// Sign the calls with this whsec_ secret [default: any that it has, or a new one]
    #[arg(long, env = "TALLYPROOF_WEBHOOK_SECRET", hide_env_values = true)]
    pub secret: Option<String>,
    /// Add this header to the calls, or those in @FILE, one a line. '' removes them all
    /// [default: any that it has, unless the webhook's server changes]
    #[arg(long, short = 'H', requires = "webhook", value_name = "NAME: VALUE")]
    header: Vec<String>,
}

impl WebhookOptions {
    /// `None` if the option was not given.
    pub fn headers(&self) -> Result<Option<BTreeMap<String, String>>> {
        let mut headers = BTreeMap::new();
        for argument in &self.header {
            let text = match argument.strip_prefix('@') {
                Some(path) => {
                    fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?
                }
                None => argument.clone(),
            };
            for line in text.lines().filter(|line| !line.trim().is_empty()) {
                let (name, value) =
                    line.split_once(':').context("write a header as `NAME: VALUE`")?;
                headers.insert(name.trim().into(), value.trim().into());
            }
        }
        Ok((!self.header.is_empty()).then_some(headers))
    }
}
