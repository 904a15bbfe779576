use std::{
    net::SocketAddr,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
    time::Instant,
};

use anyhow::Result;
use tallyproof_ledger::{
    Config, NodeId,
    test_hooks::{Arrival, LinkFilter},
};
use tallyproof_net::QuerierLink;
use tallyproof_querier::config::QuerierConfig;

use super::{Faults, Wiring};
use crate::{QuerierLinks, link::Cuts, querier_links::Stream};

pub(super) fn run(
    config: &Path,
    addresses: Vec<SocketAddr>,
    links: QuerierLinks,
    has_direct_path: bool,
    wiring: Wiring,
) -> Result<()> {
    crate::clock::tidy();
    // A file size limit simulates a full disk, so catch SIGXFSZ to make a write fail instead of
    // killing the process.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default())?;
    let config = QuerierConfig::load(config)?;
    let cuts = Mutex::new(wiring.faults.cuts.clone());
    let link_filter = Arc::new(CutFilter { own: config.listen_udp, addresses, cuts, links });
    let on_faults = {
        let link_filter = Arc::clone(&link_filter);
        move |faults: &Faults| {
            link_filter
                .cuts
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .clone_from(&faults.cuts);
        }
    };
    let with_link_filter = |ledger| Config { link_filter: Some(link_filter), ..ledger };
    let wrap = move |QuerierLink { relays, direct, .. }| {
        wiring.wrap(
            [relays].into_iter().chain(direct.filter(|_| has_direct_path)).collect(),
            on_faults,
        )
    };
    tallyproof_querier::run(config, wrap, with_link_filter)
}

/// Applies a querier's cuts to the ledger's traffic too, and delays it.
struct CutFilter {
    own: SocketAddr,
    addresses: Vec<SocketAddr>,
    cuts: Mutex<Cuts>,
    links: QuerierLinks,
}

impl LinkFilter for CutFilter {
    fn passes(&self, from: NodeId, to: NodeId) -> bool {
        let address = |node: NodeId| self.addresses.get((node as usize).checked_sub(1)?);
        let (Some(&from), Some(&to)) = (address(from), address(to)) else { return true };
        let cuts = self.cuts.lock().unwrap_or_else(PoisonError::into_inner);
        if from == self.own { cuts.reaches(to) } else { cuts.hears(from) }
    }

    fn stream(self: Arc<Self>, peer: NodeId) -> Option<Arrival> {
        let own = self.addresses.iter().position(|&it| it == self.own)?;
        let peer = (peer as usize).checked_sub(1)?;
        let (address, path) =
            (*self.addresses.get(peer)?, self.links.path([own, peer], self.addresses.len()));
        let mut stream = Stream::new(Instant::now());
        Some(Box::new(move |bytes| {
            let loss = self.cuts.lock().unwrap_or_else(PoisonError::into_inner).extra_loss(address);
            stream.send(bytes, path.losing_another(loss), Instant::now(), &mut rand::rng())
        }))
    }
}
