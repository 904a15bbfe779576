//! The querier's UDP sockets.

use anyhow::{Context, Result};
use tallyproof_net::{Intake, QuerierLink, UdpLink};
use tallyproof_registry::direct_address;
use tallyproof_serving::config::QuerierConfig;

/// A querier that cannot have the port for the path with no relay goes on without it, as it would
/// behind a firewall.
pub fn bind(config: &QuerierConfig) -> Result<QuerierLink> {
    let bind = |address| -> Result<_> {
        let mut link = UdpLink::with_intake(address, Intake::WHOLE_FLEET)
            .with_context(|| format!("cannot listen on UDP {address}"))?;
        link.set_offload(config.udp_offload);
        link.reply_from_called_addresses()?;
        Ok(link)
    };
    let direct = direct_address(config.listen_udp).context("`listen_udp` needs a port below 65436");
    let warn = |error: &_| tracing::warn!("hosts can be asked only through relays: {error:#}");
    Ok(QuerierLink::new(bind(config.listen_udp)?, direct.and_then(bind).inspect_err(warn).ok()))
}
