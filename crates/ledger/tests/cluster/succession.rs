use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use tallyproof_ledger::*;
use tokio::sync::Notify;

use crate::calls::roles;
use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_retires_finishes_the_calls_that_it_has_taken() {
    let mut cluster = Cluster::new(3).await;
    let (leader, follower) = roles(&cluster).await;
    let (began, caller) = (Arc::new(Notify::new()), cluster.at(follower).clone());
    let begin = began.clone();
    cluster.at(leader).serve_calls(move |request| {
        begin.notify_one();
        async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            request
        }
    });
    let call =
        tokio::spawn(async move { caller.call_peer(leader, "?".into(), long_deadline()).await });
    began.notified().await;
    cluster.at(leader).retire(long_deadline()).await;
    cluster.stop(&[leader]).await;
    assert_eq!(call.await.unwrap().unwrap(), "?");
}

/// Queriers 1 and 2 share a data centre, and TCP has to repeat a fifth of what leaves or enters it.
struct LossySite(NodeId);

impl test_hooks::LinkFilter for LossySite {
    fn passes(&self, _: NodeId, _: NodeId) -> bool {
        true
    }

    fn delay(&self, peer: NodeId) -> Duration {
        let is_lost = (self.0 <= 2) != (peer <= 2) && rand::random_bool(0.2);
        Duration::from_millis(250) * u32::from(is_lost)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lead_leaves_a_data_centre_that_loses_packets() {
    let mut cluster = Cluster::stopped(5);
    let lossy = |it: Config| Config { link_filter: Some(Arc::new(LossySite(it.id))), ..it };
    cluster.start_with(&cluster.ids(), lossy).await;
    cluster.ready().await;
    // Until every querier has heard of a term's leader, another may still be elected in that term.
    let term = loop {
        let term = cluster.at(1).status().term;
        let mut statuses = (1..=5).map(|id| cluster.at(id).status());
        if statuses.all(|it| (it.term, it.leader) == (term, Some(1))) {
            break term;
        }
        let leader = cluster.leader().await;
        if leader != 1 {
            cluster.at(leader).hand_over(1).await;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    let leads_anew =
        |&id: &NodeId| cluster.at(id).is_leader() && cluster.at(id).status().term > term;
    eventually("the clean majority leads", || (3..=5).find(leads_anew)).await;
    let ready = || (1..=5).map(|id| cluster.at(id).saving_status().ready);
    let sends_clients_away = || ready().eq([false, false, true, true, true]).then_some(());
    eventually("only the clean majority says that it is ready", sends_clients_away).await;
}

/// Nothing passes on the connections that others open to this querier. Its own calls get replies.
struct Firewall(AtomicU64);

impl test_hooks::LinkFilter for Firewall {
    fn passes(&self, _: NodeId, _: NodeId) -> bool {
        true
    }

    fn stream(self: Arc<Self>, peer: NodeId) -> Option<test_hooks::Arrival> {
        let is_walled = move || self.0.load(SeqCst) == peer;
        Some(Box::new(move |_| Instant::now() + Duration::from_secs(3600) * u32::from(is_walled())))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_the_others_cannot_call_passes_the_lead_on() {
    let (mut cluster, firewall) = (Cluster::stopped(5), Arc::new(Firewall(0.into())));
    let behind = |it| Config { link_filter: Some(firewall.clone()), ..it };
    cluster.start_with(&cluster.ids(), behind).await;
    cluster.ready().await;
    let walled = cluster.leader().await;
    firewall.0.store(walled, SeqCst);
    for (number, other) in (0..).zip(cluster.all_but(&[walled])) {
        cluster.save(other, [number]).await;
    }
    let is_unready = || (!cluster.at(walled).serving_status().ready).then_some(());
    eventually("it sends clients away", is_unready).await;
}

/// A starved machine has the same effect as this distance.
#[tokio::test(flavor = "multi_thread")]
async fn queriers_find_a_leader_again_although_no_call_has_time_to_open_a_connection() {
    let cluster = Cluster::new(3).await;
    cluster.cuts.set_delay(Duration::from_millis(140));
    cluster.cuts.separate(&[1, 2], &[2, 3]);
    let has_no_leader = || (1..=3).all(|id| cluster.at(id).status().leader.is_none());
    eventually("the leader is lost", || has_no_leader().then_some(())).await;
    // By then a call has timed out on every link, and its idle connections are closed.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.cuts.heal();
    cluster.save(1, 0..1).await;
}

/// Five queriers, whose writes all take this long from now on.
async fn slowed_down(write_time: Duration) -> Cluster {
    let (mut cluster, least) = (Cluster::stopped(5), Arc::default());
    let slow = |it| Config { least_write_time: Arc::clone(&least), ..it };
    cluster.start_with(&cluster.ids(), slow).await;
    cluster.ready().await;
    cluster.save(1, 0..3).await;
    *least.lock().unwrap() = write_time;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_is_replaced_although_every_sync_takes_longer_than_an_elections_timeout() {
    for write_ms in [600, 1100] {
        let mut cluster = slowed_down(Duration::from_millis(write_ms)).await;
        let leader = cluster.leader().await;
        cluster.stop(&[leader]).await;
        let (other, change) = (cluster.all_but(&[leader])[0], Change::new().put(T, "key", ""));
        cluster.at(other).change(change, long_deadline()).await.unwrap();
    }
}
