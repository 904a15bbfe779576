//! Who leads, when links are long or poor and when queriers stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tallyproof_ledger::*;

use crate::rig::*;

/// One querier's links. Those between the `slow` queriers and the rest take 200 ms each way, which
/// is too little to cost a leader its lease.
struct Links {
    own: NodeId,
    /// A bit for each querier.
    slow: Arc<AtomicU64>,
}

impl test_hooks::LinkFilter for Links {
    fn passes(&self, _: NodeId, _: NodeId) -> bool {
        true
    }

    fn stream(self: Arc<Self>, peer: NodeId) -> Option<test_hooks::Arrival> {
        let mut delay_ms = 0;
        Some(Box::new(move |_| {
            let is_slow = |id| self.slow.load(Relaxed) >> id & 1u64;
            // It grows little by little, so that the link is never silent.
            delay_ms = if is_slow(self.own) == is_slow(peer) { 0 } else { 200.min(delay_ms + 5) };
            Instant::now() + Duration::from_millis(delay_ms)
        }))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lead_leaves_a_site_whose_links_turn_slow_and_its_queriers_say_so() {
    let (mut cluster, slow) = (Cluster::stopped(5), Arc::<AtomicU64>::default());
    let filtered = |config: Config| {
        let links = Links { own: config.id, slow: slow.clone() };
        Config { link_filter: Some(Arc::new(links)), ..config }
    };
    cluster.start_with(&cluster.ids(), filtered).await;
    cluster.ready().await;
    let leader = cluster.leader().await;
    let site = [leader, cluster.all_but(&[leader])[0]];
    let elsewhere = cluster.all_but(&site)[0];
    cluster.save(leader, 0..3).await;

    slow.store(1 << site[0] | 1 << site[1], Relaxed);
    let moved = || cluster.at(elsewhere).status().leader.filter(|id| !site.contains(id));
    tokio::join!(eventually("the lead has moved", moved), cluster.save(site[1], 3..9));
    for id in site {
        let reason = || cluster.at(id).saving_status().reason.filter(|it| it.contains("slow"));
        eventually("it blames its links", reason).await;
    }

    slow.store(0, Relaxed);
    let is_ready = |id| cluster.at(id).saving_status().ready;
    eventually("both are ready again", || site.into_iter().all(is_ready).then_some(())).await;
    cluster.assert_all_hold(0..9).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_that_is_about_to_stop_passes_the_lead_to_one_that_is_not() {
    let cluster = Cluster::new(5).await;
    cluster.cuts.set_delay(Duration::from_millis(30));
    let leader = cluster.leader().await;
    let staying = *cluster.all_but(&[leader]).last().unwrap();
    let retire = async {
        for id in cluster.all_but(&[leader, staying]).into_iter().chain([leader]) {
            cluster.at(id).retire().await;
        }
        eventually("the last one leads", || cluster.at(staying).is_leader().then_some(())).await;
    };
    tokio::join!(retire, cluster.save(leader, 0..10), cluster.save(staying, 10..20));
    cluster.assert_all_hold(0..20).await;
}
