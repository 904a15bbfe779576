//! The agent service: answers signed questions from facts that are gathered in the background.

mod card;
mod fresh;
mod notices;

use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyproof_net::{Driver, UdpLink};
use tallyproof_protocol::{Agent, SweepCache};
use tallyproof_question::Host;
use tallyproof_registry::Credentials;

use self::card::CardKeeper;
use self::fresh::WithFreshFacts;
use self::notices::Notices;
use crate::config::AgentConfig;
use crate::files;
use crate::stop::Stop;

/// What the querier gives an agent that enrols, and what the agent keeps in `credentials_file`.
#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub host: String,
    pub store: String,
    pub region: String,
    pub credentials: Credentials,
}

/// Answers until SIGTERM or SIGINT, and then gives notice that it is switching off.
pub fn run(config: AgentConfig) -> Result<()> {
    let key = files::read_key(&config.key_file)?;
    let Identity { host, store, region, mut credentials } =
        serde_json::from_slice(&files::read(&config.credentials_file)?).with_context(|| {
            format!("{} is damaged: enrol this host again", config.credentials_file.display())
        })?;
    let mut link = UdpLink::bind(config.listen_udp)
        .with_context(|| format!("cannot listen on UDP {}", config.listen_udp))?;
    link.set_offload(config.udp_offload);
    let stop = Stop::on_signal(&link.waker())?;
    let mut keeper = CardKeeper::new(&config, &key, &mut credentials, link.waker());
    let notices = Notices::new(&config, &key, &credentials);
    tracing::info!(host, store, "answering");

    let watcher = tallyproof_facts::watch(&config.facts).context("cannot gather facts")?;
    let new_facts =
        || watcher.changed().map(|facts| Arc::new(Host::from_facts(&host, &store, &region, facts)));
    let refresh = |agent: &mut Agent| {
        if let Some(host) = new_facts() {
            agent.set_host(host);
        }
    };

    let mut driver = Driver::new(link);
    let host = new_facts().expect("the first call always gives facts");
    let mut agent =
        Agent::new(key, credentials, host, SweepCache::default(), rand::random(), driver.now());
    notices.switch_on();
    while !stop.requested() {
        let mut node = WithFreshFacts { agent: &mut agent, refresh };
        driver.turn_until(&mut node, keeper.due()).context("the agent's socket failed")?;
        keeper.tend(&mut agent);
    }
    drop(driver);
    match notices.switch_off() {
        Ok(()) => tracing::info!("gave notice of switching off"),
        Err(error) => tracing::warn!("cannot give notice, so this host will be unheard: {error:#}"),
    }
    Ok(())
}
