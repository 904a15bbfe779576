//! Rollbacks that the leaders' marks do not show, and what comes back from kept stores.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use tallyproof_ledger::*;

use crate::rig::*;

fn without_marks(config: Config) -> Config {
    Config { omits_marks: true, ..config }
}

/// All three are stopped. Queriers 1 and 2 are rolled back to the first answer, 3 is empty, and its
/// kept disk has what was done `meanwhile`.
async fn rolled_back(edit: fn(Config) -> Config, meanwhile: impl AsyncFn(&Cluster)) -> Cluster {
    let mut cluster = Cluster::stopped(3);
    cluster.start_with(&[1, 2, 3], edit).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[1, 2, 3]).await;
    [1, 2].into_iter().for_each(|id| cluster.keep_disk(id));
    cluster.start_with(&[1, 2, 3], edit).await;
    meanwhile(&cluster).await;
    cluster.at(3).sync(long_deadline()).await.unwrap();
    cluster.stop(&[1, 2, 3]).await;
    cluster.keep_disk(3);
    cluster.wipe(&[3]);
    [1, 2].into_iter().for_each(|id| cluster.put_back_kept_disk(id));
    cluster
}

/// After `answers` more in the new history, the newer disk of the old one comes back.
async fn assert_it_stays_out(mut cluster: Cluster, answers: u64) {
    // So that the new history is in a later term.
    cluster.start_with(&[1, 2, 3], without_marks).await;
    cluster.ready().await;
    cluster.stop(&[1, 2, 3]).await;
    cluster.start_with(&[1, 2, 3], without_marks).await;
    cluster.save(1, 1..1 + answers).await;
    cluster.assert_all_hold(0..1 + answers).await;
    cluster.stop(&[3]).await;
    cluster.put_back_kept_disk(3);
    cluster.start(&[3]).await;
    let stays_out = || match cluster.at(3).status() {
        Status { reason: None, .. } => Some(false),
        Status { reason: Some(why), .. } => why.contains("different histories").then_some(true),
    };
    assert!(eventually("it has surveyed", stays_out).await, "it was taken for an old disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_left_no_marks_shows_in_the_answers() {
    let cluster = rolled_back(without_marks, async |it| it.save(1, [100]).await).await;
    assert_it_stays_out(cluster, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_left_no_marks_shows_in_the_log() {
    let change = async |it: &Cluster| {
        it.at(1).change(Change::new().put(T, "k", "v"), long_deadline()).await.unwrap();
    };
    assert_it_stays_out(rolled_back(without_marks, change).await, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_left_no_marks_shows_in_a_change_that_the_logs_have_dropped() {
    let change = async |it: &Cluster| {
        it.at(1).change(Change::new().put(T, "k", "v"), long_deadline()).await.unwrap();
    };
    assert_it_stays_out(rolled_back(without_marks, change).await, 80).await;
}

/// Holds up what one of queriers 1 and 2 receives from the other, until the gate is opened.
struct Held {
    at: NodeId,
    gate: Arc<RwLock<bool>>,
    cuts: Arc<Cuts>,
}

impl test_hooks::LinkFilter for Held {
    fn passes(&self, from: NodeId, to: NodeId) -> bool {
        let deadline = long_deadline();
        while (to == self.at && from != 3)
            && !*self.gate.read().unwrap()
            && Instant::now() < deadline
        {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(5)));
        }
        self.cuts.passes(from, to)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newer_disk_that_turns_up_during_the_first_survey_is_not_passed_over() {
    let mut cluster = rolled_back(|config| config, async |it| it.save(1, [1]).await).await;
    let (gate, cuts) = (Arc::new(RwLock::new(false)), cluster.cuts.clone());
    let held = |config: Config| {
        let held = Held { at: config.id, gate: gate.clone(), cuts: cuts.clone() };
        Config { link_filter: Some(Arc::new(held)), ..config }
    };
    cluster.start(&[3]).await;
    cluster.start_with(&[1, 2], held).await;
    // They hear of the empty disk, and wait for each other.
    tokio::time::sleep(Duration::from_millis(150)).await;
    cluster.stop(&[3]).await;
    cluster.put_back_kept_disk(3);
    cluster.start(&[3]).await;
    await_reason(cluster.at(3), "no leader").await;
    cluster.cuts.separate(&[3], &[1, 2]);
    *gate.write().unwrap() = true;
    let read = cluster.at(1).answer("id-1", briefly()).await;
    assert!(read.is_err(), "they went on without a disk that had joined: {read:?}");
    cluster.cuts.heal();
    cluster.assert_all_hold(0..2).await;
}

/// The store of another ledger, with these answers.
async fn store_with(numbers: impl IntoIterator<Item = u64>) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, numbers).await;
    cluster.at(1).sync(long_deadline()).await.unwrap();
    cluster.stop(&[1, 2, 3]).await;
    let store = cluster.data_dir(1).join("ledger");
    (cluster, store)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_store_brings_back_nothing_that_retention_has_deleted() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..5).await;
    cluster.assert_all_hold(0..5).await;
    cluster.stop(&[3]).await;
    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    eventually("all expire", || (cluster.at(1).status().answers == 0).then_some(())).await;
    cluster.operator().set_retention(None).await.unwrap();
    let kept = cluster.data_dir(3).join("kept-1");
    fs::rename(cluster.data_dir(3).join("ledger"), &kept).unwrap();
    cluster.start(&[3]).await;
    await_reading(&kept).await;
    cluster.assert_all_hold(5..5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_store_is_not_judged_by_a_retention_period_that_may_be_a_backups() {
    let ((_other, store), cluster) = tokio::join!(store_with(0..3), Cluster::new(3));
    (1..=3).for_each(|id| cluster.at(id).hold_answers(true));
    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    cluster.at(1).sync(long_deadline()).await.unwrap();
    let kept = cluster.data_dir(1).join("kept-1");
    fs::rename(store, &kept).unwrap();
    // Each round reads every store, so the second of these is read after a whole round.
    for later in ["kept-2", "kept-3"].map(|it| cluster.data_dir(1).join(it)) {
        fs::create_dir(&later).unwrap();
        await_reading(&later).await;
    }
    assert!(!kept.join("answers-are-saved").exists(), "it passes for safe to delete");
    assert_eq!(cluster.at(1).status().answers, 0, "they may have expired");

    cluster.operator().set_retention(None).await.unwrap();
    await_reading(&kept).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_store_is_read_again_once_more_has_been_put_into_it() {
    let ((_other, store), cluster) = tokio::join!(store_with(0..3), Cluster::new(3));
    let kept = cluster.data_dir(1).join("kept-1");
    fs::create_dir(&kept).unwrap();
    await_reading(&kept).await;
    // This is what `mv ledger kept-1` does if that name is taken.
    fs::rename(store, kept.join("ledger")).unwrap();
    eventually("all are back", || (cluster.at(1).status().answers == 3).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_store_is_read_again_once_it_has_changed_and_kept_its_size() {
    let ((_other, store), cluster) = tokio::join!(store_with(0..3), Cluster::new(3));
    let (journal, kept) =
        (fs::read(store.join("0.jnl")).unwrap(), cluster.data_dir(1).join("kept-1"));
    // Some programs give a copy its full length first.
    fs::File::create(store.join("0.jnl")).unwrap().set_len(journal.len() as u64).unwrap();
    fs::rename(store, &kept).unwrap();
    await_reading(&kept).await;
    let file = fs::File::options().write(true).open(kept.join("0.jnl")).unwrap();
    file.write_all_at(&journal, 0).unwrap();
    eventually("all are back", || (cluster.at(1).status().answers == 3).then_some(())).await;
}

/// As when the queriers ran on empty disks until a backup was found.
#[tokio::test(flavor = "multi_thread")]
async fn new_answers_come_back_from_a_kept_store_although_their_serials_have_expired_here() {
    let ((_other, store), cluster) = tokio::join!(store_with(6..9), Cluster::new(3));
    cluster.save(1, 0..5).await;
    cluster.assert_all_hold(0..5).await;
    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    eventually("all expire", || (cluster.at(1).status().answers == 0).then_some(())).await;
    cluster.operator().set_retention(None).await.unwrap();
    cluster.save(1, [5]).await;
    cluster.at(1).sync(long_deadline()).await.unwrap();
    let kept = cluster.data_dir(1).join("kept-1");
    fs::rename(store, &kept).unwrap();
    await_reading(&kept).await;
    cluster.assert_all_hold(5..9).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_answers_come_back_from_a_kept_store_although_every_answer_here_has_expired() {
    let ((_other, store), cluster) = tokio::join!(store_with(6..9), Cluster::new(3));
    cluster.save(1, 0..5).await;
    cluster.assert_all_hold(0..5).await;
    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    eventually("all expire", || (cluster.at(1).status().answers == 0).then_some(())).await;
    cluster.operator().set_retention(None).await.unwrap();
    cluster.at(1).sync(long_deadline()).await.unwrap();
    let kept = cluster.data_dir(1).join("kept-1");
    fs::rename(store, &kept).unwrap();
    await_reading(&kept).await;
    cluster.assert_all_hold(6..9).await;
}
