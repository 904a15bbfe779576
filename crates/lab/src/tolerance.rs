//! `--tolerance`, for a running fleet.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tallyproof_api::client::Client;

const PATIENCE: Duration = Duration::from_secs(120);

/// Does what an operator would, and returns once every querier that replies judges by it.
pub(crate) fn set(client: &Client, queriers: usize, share: f64) -> Result<()> {
    let change = json!({"tolerated_offline": share});
    client.until_done(|client| client.put("/v1/settings", &change))?;
    let versions = |field: &'static str| {
        let status = move |querier| client.get_at(querier, "/v1/status").ok()?.json::<Value>().ok();
        (0..queriers).filter_map(status).map(move |status| status[field].as_u64())
    };
    let (newest, began) = (versions("registry_version").max(), Instant::now());
    while versions("registry_version_in_force").min() < newest {
        ensure!(began.elapsed() < PATIENCE, "the new tolerance has not come into force");
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
