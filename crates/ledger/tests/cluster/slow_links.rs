//! A slow link costs time, and then ends. So the log must be kept for long enough, and no longer.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use tallyproof_ledger::*;

use crate::rig::*;

fn large(number: u64, bytes: usize) -> Change {
    Change::new().put(AUDIT, "large", record_with_evidence(number, bytes).evidence)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_change_crosses_a_slow_link_and_what_follows_it_is_saved() {
    let cluster = Cluster::new(3).await;
    cluster.cuts.limit(&cluster.ids(), Some(500_000));
    let follower = cluster.all_but(&[cluster.leader().await])[0];
    cluster.at(follower).change(large(0, 2 << 20), long_deadline()).await.unwrap();
    cluster.save(follower, 0..1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_change_crosses_once_however_often_its_caller_gives_up_and_tries_again() {
    let cluster = Cluster::new(3).await;
    cluster.save(1, 0..1).await;
    cluster.cuts.limit(&cluster.ids(), Some(500_000));
    let (leader, change) = (cluster.leader().await, large(0, 2 << 20).expect(AUDIT, "large", None));
    for _ in 0..40 {
        let soon = Instant::now() + Duration::from_millis(150);
        _ = cluster.at(leader).change(change.clone(), soon).await;
    }
    cluster.save(leader, 1..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_answer_crosses_once_however_often_its_caller_gives_up_and_tries_again() {
    let cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.cuts.limit(&cluster.ids(), Some(500_000));
    let (leader, large) = (cluster.leader().await, record_with_evidence(9, 2 << 20));
    for _ in 0..40 {
        let soon = Instant::now() + Duration::from_millis(150);
        _ = cluster.at(leader).save(large.clone(), soon).await;
    }
    cluster.save(leader, 1..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_querier_says_that_it_can_save_while_the_log_is_held_up() {
    let cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.cuts.limit(&cluster.ids(), Some(50_000));
    let leader = cluster.leader().await;
    assert!(cluster.at(leader).change(large(0, 4 << 20), briefly()).await.is_err());
    let all_say = |ready| {
        cluster.running().values().all(|it| it.saving_status().ready == ready).then_some(())
    };
    eventually("none is ready", || all_say(false)).await;
    cluster.cuts.limit(&cluster.ids(), None);
    eventually("all are ready", || all_say(true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refill_ends_although_more_is_saved_meanwhile_than_the_log_usually_keeps() {
    let mut cluster = Cluster::new(5).await;
    let leader = cluster.leader().await;
    let late = cluster.all_but(&[leader])[0];
    cluster.at(leader).change(large(0, 3 << 20), long_deadline()).await.unwrap();
    cluster.save(leader, 0..40).await;
    cluster.stop(&[late]).await;
    cluster.wipe(&[late]);
    cluster.cuts.limit(&[late], Some(500_000));
    cluster.start(&[late]).await;
    let load = async {
        for number in 40..u64::MAX {
            cluster.save(leader, [number]).await;
            tokio::time::sleep(Duration::from_millis(40)).await;
        }
    };
    tokio::select! { () = load => {}, () = cluster.ready() => {} }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_versions_of_a_large_row_leave_the_disk() {
    let mut cluster = Cluster::stopped(1);
    cluster.start_with(&[1], |config| Config { kept_log_entries: 512, ..config }).await;
    for version in 0..70 {
        cluster.at(1).change(large(version, 6 << 20), long_deadline()).await.unwrap();
    }
    let used = || {
        let files = files_in(&cluster.data_dir(1));
        files.iter().flat_map(|it| it.metadata()).map(|it| it.blocks() * 512).sum::<u64>()
    };
    eventually("the store fits in 300 MB", || (used() < 300_000_000).then_some(())).await;
}
