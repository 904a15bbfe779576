//! Disks that come back empty, old or damaged.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tallyproof_ledger::*;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_and_an_old_disk_refill_together_after_the_log_was_compacted() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..10).await;
    cluster.at(1).change(Change::new().put(T, "gone", "1"), long_deadline()).await.unwrap();
    cluster.assert_all_hold(0..10).await;
    cluster.stop(&[2]).await;
    cluster.keep_disk(2);
    cluster.start(&[2]).await;
    cluster
        .at(1)
        .change(Change::new().delete(T, "gone").put(T, "kept", "2"), long_deadline())
        .await
        .unwrap();
    cluster.save(1, 10..100).await;

    cluster.stop(&[1, 2]).await;
    cluster.wipe(&[1]);
    cluster.put_back_kept_disk(2);
    cluster.start(&[1, 2]).await;
    let watch = cluster.at(2).watch(T);
    cluster.save(3, 100..120).await;
    cluster.assert_all_hold(0..120).await;
    for id in [1, 2] {
        let rows = cluster.at(id).scan(T, Scan::default()).unwrap();
        assert_eq!(rows.iter().map(|row| &row.key).collect::<Vec<_>>(), ["kept"]);
        assert_eq!(*watch.borrow(), rows[0].revision);
    }
}

/// Saves an answer on queriers 1, 2 and 3 alone. Then stops 1 and 2, wipes the disk of 1, and rolls
/// back the disk of 2.
async fn cluster_with_last_copy_on_3() -> Cluster {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.stop(&[2]).await;
    cluster.keep_disk(2);
    cluster.start(&[2]).await;
    cluster.assert_all_hold(0..1).await;
    cluster.cuts.separate(&[1, 2, 3], &[4, 5]);
    cluster.save(1, 1..2).await;
    cluster.stop(&[1, 2]).await;
    cluster.wipe(&[1]);
    cluster.put_back_kept_disk(2);
    cluster
}

async fn assert_nothing_is_claimed(cluster: &Cluster, ids: &[NodeId]) {
    let reads = join_all(ids.iter().map(|&id| cluster.at(id).answer("id-1", briefly()))).await;
    assert!(reads.iter().all(Result::is_err), "{reads:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn four_queriers_that_lack_an_answer_wait_for_the_one_that_has_it() {
    let mut cluster = cluster_with_last_copy_on_3().await;
    cluster.cuts.heal();
    cluster.cuts.separate(&[3], &[1, 2, 4, 5]);
    cluster.start(&[1, 2]).await;
    assert_nothing_is_claimed(&cluster, &[1, 2, 4, 5]).await;
    cluster.cuts.heal();
    cluster.assert_all_hold(0..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_copy_wins_when_all_five_restart() {
    let mut cluster = cluster_with_last_copy_on_3().await;
    cluster.stop(&[3, 4, 5]).await;
    cluster.cuts.heal();
    cluster.start(&[1, 2, 4, 5]).await;
    assert_nothing_is_claimed(&cluster, &[1, 2, 4, 5]).await;
    cluster.start(&[3]).await;
    cluster.assert_all_hold(0..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queriers_that_have_seen_a_better_disk_elect_nobody_without_it() {
    let mut cluster = cluster_with_last_copy_on_3().await;
    cluster.stop(&[3, 4, 5]).await;
    cluster.cuts.heal();
    // Querier 3 answers surveys, but is stopped before an election can make it the leader.
    cluster.start(&[1, 2, 4, 5, 3]).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    cluster.stop(&[3]).await;
    let reads = join_all([1, 2, 4, 5].map(|id| cluster.at(id).answer("id-1", briefly()))).await;
    assert!(!reads.iter().any(|read| matches!(read, Ok(None))), "{reads:?}");
    cluster.start(&[3]).await;
    cluster.assert_all_hold(0..2).await;
}

/// Stops the rest, and damages a file of querier 3 that is not the one with the last copy.
async fn damage_the_last_holder(cluster: &mut Cluster) {
    cluster.stop(&[3, 4, 5]).await;
    cluster.cuts.heal();
    scribble(&cluster.data_dir(3).join("ledger/keyspaces/1/current"), 12);
}

fn some_file_holds(dir: &Path, text: &str) -> bool {
    let holds = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    files_in(dir).into_iter().flat_map(fs::read).any(holds)
}

/// Spoils this answer's log entry in the journal of querier 3.
fn damage_the_journal(cluster: &Cluster, id: &str) {
    spoil_first(&cluster.data_dir(3).join("ledger/0.jnl"), id);
}

fn spoil_first(path: &Path, text: &str) {
    let journal = fs::read(path).unwrap();
    let first = journal.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
    scribble(path, first as u64);
}

/// Spoils each write in the journal of querier 3 that has this text: in the log, and in the state.
fn damage_every_copy(cluster: &Cluster, text: &str) {
    while some_file_holds(&cluster.data_dir(3), text) {
        damage_the_journal(cluster, text);
    }
}

async fn cluster_with_last_copies_in_a_damaged_log(id: &str) -> Cluster {
    cluster_with_last_copies(|cluster| damage_the_journal(cluster, id)).await
}

/// Only querier 3 has a change, and the answers after the first two, and it suffers `damage`.
async fn cluster_with_last_copies(damage: impl Fn(&Cluster)) -> Cluster {
    let mut cluster = Cluster::new(5).await;
    // One at a time, so that no disk writes the two together.
    for number in 0..2 {
        cluster.save(1, [number]).await;
        cluster.assert_all_hold(0..number + 1).await;
    }
    cluster.stop(&[4, 5]).await;
    cluster.save(1, 2..30).await;
    cluster.at(1).change(Change::new().put(T, "k", "v"), long_deadline()).await.unwrap();
    cluster.stop(&[1, 2, 3]).await;
    cluster.wipe(&[1, 2]);
    damage(&cluster);
    cluster.start(&cluster.ids()).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_copies_of_an_answer_and_a_change_come_back_from_a_damaged_store() {
    let cluster = cluster_with_last_copies_in_a_damaged_log("id-0").await;
    cluster.assert_all_hold(0..30).await;
    assert!(cluster.at(4).get(T, "k").unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_copy_comes_back_although_an_entry_before_it_is_lost() {
    let cluster = cluster_with_last_copies_in_a_damaged_log("id-5").await;
    let keep_reading = async {
        loop {
            let read = cluster.at(3).answer("id-29", briefly()).await;
            assert!(!matches!(read, Ok(None)), "a saved answer is said not to exist");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! { () = cluster.ready() => {}, () = keep_reading => {} }
    let read = cluster.at(3).answer("id-29", briefly()).await;
    assert!(matches!(read, Ok(Some(_))), "a whole copy cannot be read");
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_another_file_of_the_last_holder_costs_nothing() {
    let mut cluster = cluster_with_last_copy_on_3().await;
    damage_the_last_holder(&mut cluster).await;
    cluster.wipe(&[2]);
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..2).await;
}

/// The queriers wait until an operator has accepted the loss.
async fn accept_the_loss(cluster: &Cluster) {
    assert!(cluster.at(4).answer("id-29", briefly()).await.is_err());
    eventually("it says why", || cluster.at(4).status().reason.filter(|it| it.contains("kept-1")))
        .await;
    fs::rename(cluster.data_dir(3).join("damaged"), cluster.data_dir(3).join("kept-1")).unwrap();
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_is_lost_for_good_takes_no_other_answer_and_no_change_with_it() {
    let cluster = cluster_with_last_copies(|cluster| damage_every_copy(cluster, "id-5")).await;
    accept_the_loss(&cluster).await;
    let ledger = cluster.at(4);
    for Record { summary, evidence, .. } in (0..30).map(record) {
        let found = ledger.evidence(&summary.id, long_deadline()).await.unwrap();
        assert!(found == Some(evidence).filter(|_| summary.id != "id-5"), "{}", summary.id);
    }
    assert!(ledger.get(T, "k").unwrap().is_some());
    assert_eq!(ledger.status().answers, 29);
    assert_eq!(ledger.history(HistoryFilter::default()).await.unwrap().items.len(), 29);
    assert_eq!(ledger.answers_from(5, 1).await.unwrap().answers[0].0, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_change_needs_an_operator_and_the_answers_after_it_come_back() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[4, 5]).await;
    cluster.at(3).change(Change::new().put(T, "revoked", ""), long_deadline()).await.unwrap();
    cluster.save(1, 1..30).await;
    cluster.stop(&[1, 2, 3]).await;
    cluster.wipe(&[1, 2]);
    damage_every_copy(&cluster, "revoked");
    cluster.start(&cluster.ids()).await;
    accept_the_loss(&cluster).await;
    eventually("all are back", || (cluster.at(3).status().answers == 30).then_some(())).await;
    cluster.assert_all_hold(0..30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_change_takes_no_later_change_with_it() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[4, 5]).await;
    for key in ["destroyed", "whole"] {
        cluster.at(3).change(Change::new().put(T, key, ""), long_deadline()).await.unwrap();
        cluster.at(3).sync(long_deadline()).await.unwrap();
    }
    cluster.stop(&[1, 2, 3]).await;
    cluster.wipe(&[1, 2]);
    damage_every_copy(&cluster, "destroyed");
    cluster.start(&cluster.ids()).await;
    accept_the_loss(&cluster).await;
    await_reading(&cluster.data_dir(3).join("kept-1")).await;
    assert!(cluster.at(3).get(T, "whole").unwrap().is_some(), "a whole change was lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_change_takes_no_later_row_whose_log_entry_is_lost_too() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[2]).await;
    for key in ["destroyed", "only-a-row", "last"] {
        cluster.at(3).change(Change::new().put(T, key, ""), long_deadline()).await.unwrap();
        cluster.at(3).sync(long_deadline()).await.unwrap();
    }
    cluster.stop(&[1, 3]).await;
    cluster.wipe(&[1]);
    damage_every_copy(&cluster, "destroyed");
    damage_the_journal(&cluster, "only-a-row");
    cluster.start(&cluster.ids()).await;
    await_reason(cluster.at(3), "kept-1").await;
    fs::rename(cluster.data_dir(3).join("damaged"), cluster.data_dir(3).join("kept-1")).unwrap();
    await_reading(&cluster.data_dir(3).join("kept-1")).await;
    assert!(cluster.at(3).get(T, "last").unwrap().is_some());
    assert!(cluster.at(3).get(T, "only-a-row").unwrap().is_some(), "a whole row was lost");
}

/// Revocations, and rows that build on each other unseen.
fn with_judge(config: Config) -> Config {
    let judge = |write: &LaterWrite| match (write.table, write.value) {
        ("chain", _) => Replay::Never,
        ("tokens", None | Some(b"revoked")) => Replay::Always,
        ("tokens", _) if write.may_be_undone => Replay::Never,
        _ => Replay::IfUnchanged,
    };
    Config { judge, ..config }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_lost_change_removals_win_and_other_changes_need_their_conditions() {
    let mut cluster = Cluster::new(5).await;
    let make = async |cluster: &Cluster, change| {
        let changed = cluster.at(3).change(change, long_deadline()).await.unwrap();
        cluster.at(3).sync(long_deadline()).await.unwrap();
        if let Changed::Done(revision) = changed { Some(revision) } else { None }
    };
    let put = |table, key, value: &'static str| Change::new().put(table, key, value);
    let tokens = ["ann", "bob", "cy"].iter().fold(Change::new(), |all, it| all.put(TOKENS, it, ""));
    let old = make(&cluster, tokens).await;
    cluster.assert_all_hold(0..0).await;
    cluster.stop(&[4, 5]).await;
    let lost = make(&cluster, put(T, "destroyed", "").put(TOKENS, "ann", "rotated")).await;
    let revoke = put(TOKENS, "ann", "revoked").expect(TOKENS, "ann", lost);
    make(&cluster, revoke.put(T, "beside", "").append(AUDIT, "ann")).await;
    make(&cluster, put(T, "dependent", "").expect(TOKENS, "cy", old).put(CHAIN, "2", "")).await;
    make(&cluster, Change::new().delete(TOKENS, "bob").put(CHAIN, "3", "")).await;
    let first = make(&cluster, put(T, "twice", "1").expect(TOKENS, "cy", old)).await;
    make(&cluster, put(T, "twice", "2").expect(T, "twice", first)).await;
    make(&cluster, put(TOKENS, "eve", "before a gap")).await;
    make(&cluster, put(TOKENS, "cy", "revoked").append(AUDIT, "only in the log")).await;
    // It would be made now, if its refusal were forgotten.
    assert_eq!(make(&cluster, put(TOKENS, "dan", "revoked").expect(T, "twice", old)).await, None);
    make(&cluster, put(T, "last", "").put(TOKENS, "fay", "new")).await;
    cluster.stop(&[1, 2, 3]).await;
    cluster.wipe(&[1, 2]);
    damage_every_copy(&cluster, "destroyed");
    damage_the_journal(&cluster, "only in the log");
    cluster.start_with(&cluster.ids(), with_judge).await;
    accept_the_loss(&cluster).await;
    await_reading(&cluster.data_dir(3).join("kept-1")).await;

    cluster.at(4).sync(long_deadline()).await.unwrap();
    let rows = |table| {
        let rows = cluster.at(4).scan(table, Scan::default()).unwrap().into_iter();
        Vec::from_iter(rows.map(|it| format!("{}={}", it.key, it.value.escape_ascii())))
    };
    assert_eq!(rows(TOKENS), ["ann=revoked", "cy=revoked", "fay=new"]);
    assert_eq!(rows(T), ["last=", "twice=2"]);
    assert_eq!((rows(CHAIN).len(), rows(AUDIT).len()), (0, 2));
}

/// Querier 3 alone has a destroyed change and these later ones, and waits for an operator. Queriers
/// 4 and 5 were cut off, and have never stopped.
async fn cluster_with_later_changes(
    later: impl IntoIterator<Item = Change>,
    edit: fn(Config) -> Config,
) -> Cluster {
    let mut cluster = Cluster::new(5).await;
    cluster.at(3).change(Change::new().put(TOKENS, "ann", ""), long_deadline()).await.unwrap();
    cluster.assert_all_hold(0..0).await;
    cluster.cuts.separate(&[1, 2, 3], &[4, 5]);
    for change in [Change::new().put(T, "destroyed", "")].into_iter().chain(later) {
        cluster.at(3).change(change, long_deadline()).await.unwrap();
        cluster.at(3).sync(long_deadline()).await.unwrap();
    }
    cluster.stop(&[1, 2, 3]).await;
    cluster.wipe(&[1, 2]);
    cluster.cuts.heal();
    damage_every_copy(&cluster, "destroyed");
    cluster.start_with(&[1, 2, 3], edit).await;
    await_reason(cluster.at(3), "kept-1").await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn no_querier_is_ready_before_a_later_revocation_is_back() {
    let others = (0..40).map(|number| Change::new().put(T, &number.to_string(), ""));
    let revoke = Change::new().put(TOKENS, "ann", "revoked");
    let cluster = cluster_with_later_changes(others.chain([revoke]), with_judge).await;
    fs::rename(cluster.data_dir(3).join("damaged"), cluster.data_dir(3).join("kept-1")).unwrap();
    let at_readiness = async |ledger: Ledger| {
        tokio::time::timeout_at(long_deadline().into(), ledger.ready()).await.unwrap();
        ledger.get(TOKENS, "ann").unwrap().unwrap().value
    };
    assert_eq!(join_all(cluster.running().into_values().map(at_readiness)).await, ["revoked"; 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_that_is_cut_short_holds_all_up_and_then_makes_each_change_once() {
    let put = |table, key, value: &'static str| Change::new().put(table, key, value);
    let later = [
        // It is made only in part, and the next undoes it.
        put(TOKENS, "ann", "revoked").put(CHAIN, "2", "").append(AUDIT, "first"),
        put(TOKENS, "ann", "restored").append(AUDIT, "second"),
        put(CHAIN, "3", "").append(AUDIT, "third"),
    ];
    let described = |config| {
        let describe = |write: &LaterWrite| {
            (write.table == AUDIT.name()).then(|| write.value.unwrap().escape_ascii().to_string())
        };
        Config { describe, ..with_judge(config) }
    };
    let mut cluster = cluster_with_later_changes(later, described).await;
    // Its last step fails while this is in the way.
    let kept = cluster.data_dir(3).join("kept-1");
    fs::create_dir(cluster.data_dir(3).join("damaged/changes-to-make-by-hand.new")).unwrap();
    fs::rename(cluster.data_dir(3).join("damaged"), &kept).unwrap();
    let audit = |cluster: &Cluster| cluster.at(4).scan(AUDIT, Scan::default()).unwrap().len();
    eventually("all are made", || (audit(&cluster) >= 2).then_some(())).await;
    let all_wait = async |cluster: &Cluster| {
        join_all([1, 2, 4, 5].map(|id| await_reason(cluster.at(id), "3 has yet to repeat"))).await
    };
    all_wait(&cluster).await;
    cluster.stop(&[3, 5]).await;
    cluster.start(&[5]).await;
    all_wait(&cluster).await;
    assert!(!cluster.at(5).is_caught_up());

    fs::remove_dir(kept.join("changes-to-make-by-hand.new")).unwrap();
    cluster.start_with(&[3], described).await;
    cluster.ready().await;
    assert_eq!(cluster.at(4).get(TOKENS, "ann").unwrap().unwrap().value, "restored");
    assert_eq!(audit(&cluster), 2);
    let left = fs::read_to_string(kept.join("changes-to-make-by-hand")).unwrap();
    assert_eq!(left, "first (in part)\nthird\n");
}

fn revocation() -> Change {
    Change::new().put(TOKENS, "ann", "revoked").append(AUDIT, "ann")
}

/// Accepts the loss, but the kept store lacks its journal as yet. Returns where that is, and belongs.
async fn keep_without_the_journal(cluster: &Cluster) -> [PathBuf; 2] {
    let dir = cluster.data_dir(3);
    fs::rename(dir.join("damaged/0.jnl"), dir.join("journal")).unwrap();
    fs::rename(dir.join("damaged"), dir.join("kept-1")).unwrap();
    let waits = |id| await_reason(cluster.at(id), "3 has yet to repeat");
    join_all(cluster.ids().into_iter().map(waits)).await;
    let ready = tokio::time::timeout_at(briefly().into(), cluster.at(3).ready()).await;
    assert!(ready.is_err(), "half a store was taken for the whole");
    [dir.join("journal"), dir.join("kept-1/0.jnl")]
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_are_not_repeated_from_a_store_that_is_still_being_copied_in() {
    let cluster = cluster_with_later_changes([revocation()], with_judge).await;
    let [journal, place] = keep_without_the_journal(&cluster).await;
    fs::rename(journal, place).unwrap();
    cluster.ready().await;
    assert_eq!(cluster.at(4).get(TOKENS, "ann").unwrap().unwrap().value, "revoked");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_can_accept_that_a_kept_store_has_lost_more() {
    let cluster = cluster_with_later_changes([revocation()], with_judge).await;
    keep_without_the_journal(&cluster).await;
    fs::write(cluster.data_dir(3).join("kept-1/the-rest-is-lost"), "").unwrap();
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_are_repeated_from_a_store_whose_note_has_no_digest() {
    let cluster = cluster_with_later_changes([revocation()], with_judge).await;
    let damaged = cluster.data_dir(3).join("damaged");
    let note = fs::read(damaged.join("changes-to-repeat")).unwrap();
    fs::write(damaged.join("changes-to-repeat"), &note[..note.len() - 33]).unwrap();
    fs::rename(&damaged, damaged.with_file_name("kept-1")).unwrap();
    cluster.ready().await;
    assert_eq!(cluster.at(4).get(TOKENS, "ann").unwrap().unwrap().value, "revoked");
}

/// Querier 3 is lost before it has repeated anything, and is replaced. Returns its kept store.
async fn replace_the_holder(cluster: &mut Cluster) -> PathBuf {
    let [journal, place] = keep_without_the_journal(cluster).await;
    cluster.stop(&[3]).await;
    let kept = cluster.dir.path().join("found");
    fs::rename(journal, place).unwrap();
    fs::rename(cluster.data_dir(3).join("kept-1"), &kept).unwrap();
    cluster.wipe(&[3]);
    cluster.operator().replace(3, &cluster.addresses[&3]).await.unwrap();
    cluster.start(&[3]).await;
    cluster.ready().await;
    kept
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_turns_up_late_builds_on_no_row_that_it_never_saw() {
    let judged = |config| {
        let judge = |write: &LaterWrite| match write.table {
            "chain" if (write.look_up)("chain", None).is_none() => Replay::Never,
            _ => Replay::IfUnchanged,
        };
        Config { judge, ..config }
    };
    let later = [Change::new().put(CHAIN, "2", ""), revocation()];
    let mut cluster = cluster_with_later_changes(later, judged).await;
    let found = replace_the_holder(&mut cluster).await;
    cluster.at(1).change(Change::new().put(CHAIN, "1", ""), long_deadline()).await.unwrap();
    let kept = cluster.data_dir(1).join("kept-1");
    fs::rename(found, &kept).unwrap();
    let left = kept.join("changes-to-make-by-hand");
    eventually("they are repeated", || left.exists().then_some(())).await;
    assert_eq!(cluster.at(1).get(TOKENS, "ann").unwrap().unwrap().value, "revoked");
    assert!(cluster.at(1).get(CHAIN, "2").unwrap().is_none(), "it built on another's row");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_holders_of_a_damaged_store_make_each_change_once() {
    let put = |number: u8| Change::new().put(T, "k", number.to_string()).append(AUDIT, "");
    let mut cluster = cluster_with_later_changes((0..12).map(put), with_judge).await;
    cluster.stop(&[2]).await;
    let kept = [2, 3].map(|id| cluster.data_dir(id).join("kept-1"));
    copy_dir(&cluster.data_dir(3).join("damaged"), &kept[0]);
    cluster.start(&[2]).await;
    fs::rename(cluster.data_dir(3).join("damaged"), &kept[1]).unwrap();
    join_all(kept.iter().map(|it| await_reading(it))).await;
    cluster.ready().await;
    assert_eq!(cluster.at(4).get(T, "k").unwrap().unwrap().value, "11");
    assert_eq!(cluster.at(4).scan(AUDIT, Scan::default()).unwrap().len(), 12);
}

/// One knows the change by its entry in the log, and the other only by its rows.
#[tokio::test(flavor = "multi_thread")]
async fn two_holders_whose_damage_differs_make_each_change_once() {
    let later = Change::new().put(TOKENS, "ann", "revoked").append(AUDIT, "only a row");
    let cluster = cluster_with_later_changes([later], with_judge).await;
    let (damaged, other) = (cluster.data_dir(3).join("damaged"), cluster.dir.path().join("other"));
    copy_dir(&damaged, &other);
    spoil_first(&other.join("0.jnl"), "only a row");
    fs::write(other.join("the-rest-is-lost"), "").unwrap();
    for (store, id) in [(damaged, 3), (other, 2)] {
        let kept = cluster.data_dir(id).join("kept-1");
        fs::rename(store, &kept).unwrap();
        let is_done = || kept.join("changes-to-make-by-hand").exists().then_some(());
        eventually("its changes are repeated", is_done).await;
    }
    cluster.at(4).sync(long_deadline()).await.unwrap();
    assert_eq!(cluster.at(4).get(TOKENS, "ann").unwrap().unwrap().value, "revoked");
    let entries = cluster.at(4).scan(AUDIT, Scan::default()).unwrap();
    assert!(entries.len() < 2, "it is in the audit log twice");
    assert_eq!(entries.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_expires_before_a_longer_retention_is_back() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut cluster = Cluster::new(3).await;
    let mut answer = record(0);
    answer.summary.asked_at_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    cluster.at(1).save(answer, long_deadline()).await.unwrap();
    cluster.operator().set_retention(Some(HOUR)).await.unwrap();
    cluster.at(2).sync(long_deadline()).await.unwrap();
    cluster.stop(&[2]).await;
    cluster.at(3).change(Change::new().put(T, "destroyed", ""), long_deadline()).await.unwrap();
    cluster.at(3).sync(long_deadline()).await.unwrap();
    cluster.at(1).sync(long_deadline()).await.unwrap();
    cluster.operator().set_retention(Some(24 * HOUR)).await.unwrap();
    cluster.at(3).sync(long_deadline()).await.unwrap();
    cluster.stop(&[1, 3]).await;
    cluster.wipe(&[1]);
    damage_every_copy(&cluster, "destroyed");
    let clock_error_ms = 2 * HOUR.as_millis() as i64;
    cluster.start_with(&cluster.ids(), |config| Config { clock_error_ms, ..config }).await;
    await_reason(cluster.at(3), "kept-1").await;
    let [journal, place] = keep_without_the_journal(&cluster).await;
    fs::rename(journal, place).unwrap();
    cluster.ready().await;
    assert_eq!(cluster.at(3).status().answers, 1, "it expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_gets_the_rows_of_its_kept_store_that_are_copied_in_after_it() {
    let (mut other, mut cluster) = (Cluster::new(3).await, Cluster::stopped(3));
    other.at(3).change(Change::new().put(T, "its-row", ""), long_deadline()).await.unwrap();
    other.at(3).sync(long_deadline()).await.unwrap();
    other.save(3, 0..1).await;
    other.assert_all_hold(0..1).await;
    other.stop(&other.ids()).await;
    let (store, whole) = (other.data_dir(3).join("ledger"), other.dir.path().join("whole"));
    copy_dir(&store, &whole);
    damage_every_copy(&other, "its-row");
    cluster
        .start_with(&cluster.ids(), |config| Config { tables_of_answers: &["t"], ..config })
        .await;
    cluster.ready().await;
    let (ledger, kept) = (cluster.at(1), cluster.data_dir(1).join("kept-1"));
    fs::rename(store, &kept).unwrap();
    await_reading(&kept).await;
    ledger.sync(long_deadline()).await.unwrap();
    let first = ledger.kept_with("id-0").unwrap();
    fs::rename(whole.join("0.jnl"), kept.join("0.jnl")).unwrap();
    let other_rows = || ledger.kept_with("id-0").ok().filter(|it| *it != first)?;
    let rows = ledger.kept_rows(eventually("it gets them", other_rows).await).await.unwrap();
    assert_eq!(rows.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_disk_and_two_empty_ones_wait_for_an_operator() {
    let mut cluster = cluster_with_last_copy_on_3().await;
    damage_the_last_holder(&mut cluster).await;
    damage_every_copy(&cluster, "id-1");
    cluster.wipe(&[2]);
    cluster.start(&cluster.ids()).await;
    assert_nothing_is_claimed(&cluster, &cluster.ids()).await;
    eventually("it says why", || cluster.at(4).status().reason.filter(|it| it.contains("damaged")))
        .await;
    fs::rename(cluster.data_dir(3).join("damaged"), cluster.dir.path().join("moved")).unwrap();
    cluster.assert_all_hold(0..1).await;
}

/// All are stopped, and only the damaged querier 3 has the second answer.
async fn two_old_disks_and_a_damaged_one() -> Cluster {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..1).await;
    cluster.stop(&[1, 2]).await;
    [1, 2].into_iter().for_each(|id| cluster.keep_disk(id));
    cluster.start(&[1, 2]).await;
    cluster.save(1, 1..2).await;
    cluster.assert_all_hold(0..2).await;
    cluster.stop(&cluster.ids()).await;
    [1, 2].into_iter().for_each(|id| cluster.put_back_kept_disk(id));
    scribble(&cluster.data_dir(3).join("ledger/keyspaces/1/current"), 12);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disks_get_back_an_answer_that_a_damaged_one_had_applied() {
    let mut cluster = two_old_disks_and_a_damaged_one().await;
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disks_do_not_carry_on_without_an_answer_that_a_damaged_one_had_applied() {
    let mut cluster = two_old_disks_and_a_damaged_one().await;
    damage_every_copy(&cluster, "id-1");
    cluster.start(&cluster.ids()).await;
    assert_nothing_is_claimed(&cluster, &cluster.ids()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_disk_and_an_empty_one_need_no_operator_if_the_third_has_more() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..2).await;
    cluster.stop(&[3]).await;
    cluster.at(1).change(Change::new().put(T, "k", "v"), long_deadline()).await.unwrap();
    cluster.stop(&[1, 2]).await;
    cluster.wipe(&[2]);
    scribble(&cluster.data_dir(3).join("ledger/keyspaces/1/current"), 12);
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_is_kept_if_the_others_may_all_have_forgotten_something() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..2).await;
    cluster.stop(&cluster.ids()).await;
    scribble(&cluster.data_dir(3).join("ledger/keyspaces/1/current"), 12);
    fs::write(cluster.data_dir(3).join("ledger/mark"), "the old store").unwrap();
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..2).await;
    cluster.stop(&[3]).await;
    assert!(some_file_holds(&cluster.data_dir(3), "the old store"));
}

#[tokio::test(flavor = "multi_thread")]
async fn four_wiped_disks_are_not_mistaken_for_a_first_boot() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..40).await;
    cluster.assert_all_hold(0..40).await;
    cluster.stop(&cluster.ids()).await;
    cluster.wipe(&[1, 2, 3, 4]);
    cluster.start(&[1, 2, 3, 4]).await;
    assert_nothing_is_claimed(&cluster, &[1, 2, 3, 4]).await;
    cluster.start(&[5]).await;
    cluster.assert_all_hold(0..40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_rejoins_while_another_stays_down() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..5).await;
    let leader = cluster.leader().await;
    cluster.stop(&[leader, leader % 5 + 1]).await;
    cluster.wipe(&[leader]);
    cluster.start(&[leader]).await;
    cluster.assert_all_hold(0..5).await;
}

/// Three queriers with enough evidence that it was flushed from the journal to blob files. Querier
/// 3 is stopped.
async fn cluster_with_files() -> (Cluster, Vec<Record>) {
    let mut cluster = Cluster::new(3).await;
    let records: Vec<_> = (0..12).map(|number| record_with_evidence(number, 1 << 20)).collect();
    for record in &records {
        cluster.at(1).save(record.clone(), long_deadline()).await.unwrap();
    }
    eventually("evidence is flushed", || files_under(&cluster, "blobs").pop()).await;
    cluster.stop(&[3]).await;
    (cluster, records)
}

fn files_under(cluster: &Cluster, parent: &str) -> Vec<PathBuf> {
    files_in(&cluster.data_dir(3))
        .into_iter()
        .filter(|file| file.parent().unwrap().ends_with(parent))
        .collect()
}

fn scribble(file: &Path, offset: u64) {
    fs::File::options().write(true).open(file).unwrap().write_all_at(&[0x5a; 64], offset).unwrap();
}

/// Querier 3 never gives a wrong answer, and in the end gives every one from its own disk.
async fn assert_3_heals(cluster: &mut Cluster, records: &[Record]) {
    cluster.start(&[3]).await;
    for _ in 0..2 {
        for Record { summary, evidence, .. } in records {
            if let Ok(found) = cluster.at(3).evidence(&summary.id, long_deadline()).await {
                assert!(found.as_ref() == Some(evidence), "wrong evidence for {}", summary.id);
            }
        }
        cluster.ready().await;
    }
    cluster.stop(&[1, 2]).await;
    for Record { summary, evidence, .. } in records {
        assert!(
            cluster.at(3).evidence(&summary.id, briefly()).await.unwrap().as_ref()
                == Some(evidence)
        );
    }
    assert!(!cluster.data_dir(3).join("damaged").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_evidence_is_repaired_from_a_peer() {
    let (mut cluster, records) = cluster_with_files().await;
    files_under(&cluster, "blobs").iter().for_each(|file| scribble(file, 3 << 19));
    // Only a rebuild would remove this.
    let marker = cluster.data_dir(3).join("ledger/untouched");
    fs::write(&marker, "").unwrap();
    assert_3_heals(&mut cluster, &records).await;
    assert!(marker.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_with_every_file_damaged_is_rebuilt_from_a_peer() {
    let (mut cluster, records) = cluster_with_files().await;
    files_in(&cluster.data_dir(3)).iter().for_each(|file| scribble(file, 0));
    assert_3_heals(&mut cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_whose_disk_refuses_writes_claims_nothing_and_rejoins_when_it_is_fixed() {
    let mut cluster = Cluster::new(5).await;
    cluster.stop(&[5]).await;
    cluster.wipe(&[5]);
    fs::write(cluster.data_dir(5), "not a directory").unwrap();
    cluster.start(&[5]).await;
    cluster.save(1, 0..3).await;
    eventually("it says why", || {
        cluster.at(5).status().reason.filter(|why| why.contains("out of service"))
    })
    .await;
    assert!(cluster.at(5).save(record(3), long_deadline()).await.is_err());
    assert!(cluster.at(5).answer("absent", long_deadline()).await.is_err());
    fs::remove_file(cluster.data_dir(5)).unwrap();
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_others_can_all_restart_while_one_disk_is_out_of_service() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..3).await;
    fs::rename(cluster.data_dir(5), cluster.dir.path().join("unplugged")).unwrap();
    fs::write(cluster.data_dir(5), "not a directory").unwrap();
    eventually("it notices", || {
        cluster.at(5).status().reason.filter(|why| why.contains("out of service"))
    })
    .await;
    cluster.stop(&[1, 2, 3, 4]).await;
    cluster.start(&[1, 2, 3, 4]).await;
    cluster.save(1, 3..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_freed_disks_do_not_wait_for_an_entry_that_only_the_full_one_had_room_for() {
    let cluster = Cluster::new(5).await;
    cluster.save(1, 0..3).await;
    cluster.assert_all_hold(0..3).await;
    let leader = cluster.leader().await;
    let others = cluster.all_but(&[leader]);
    // A querier waits until it can write this file.
    let probe = |id| cluster.data_dir(id).join("probe");
    cluster.ids().into_iter().for_each(|id| fs::create_dir(probe(id)).unwrap());
    others.iter().for_each(|&id| cluster.cuts.separate(&[id], &cluster.ids()));
    assert!(
        cluster.at(leader).save(record(9), Instant::now() + Duration::from_secs(1)).await.is_err()
    );
    for ledger in cluster.running().values() {
        ledger.fail_disk();
        eventually("it withdraws", || ledger.status().reason.filter(|it| it.contains("full")))
            .await;
    }
    cluster.cuts.heal();
    others.iter().for_each(|&id| fs::remove_dir(probe(id)).unwrap());
    eventually("the four are ready", || cluster.at(others[0]).status().ready.then_some(())).await;
    cluster.save(others[0], 3..4).await;
    fs::remove_dir(probe(leader)).unwrap();
    cluster.assert_all_hold(0..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_is_deleted_once_a_leader_from_before_has_refilled_it() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..2).await;
    cluster.stop(&[3]).await;
    scribble(&cluster.data_dir(3).join("ledger/keyspaces/1/current"), 12);
    cluster.at(1).sync(long_deadline()).await.unwrap();
    let term = cluster.at(1).status().term;
    cluster.start(&[3]).await;
    cluster.assert_all_hold(0..2).await;
    let is_kept = ["damaged", "damaged-1"].iter().any(|it| cluster.data_dir(3).join(it).exists());
    // A busy machine may have cost the leader its place.
    assert!(!is_kept || cluster.at(3).status().term > term);
}

/// A querier reads its tables from the few threads that serve its API.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_a_table_gives_up_on_a_disk_that_hangs() {
    let cluster = Cluster::new(1).await;
    let (ledger, (done, outcome)) = (cluster.at(1).clone(), std::sync::mpsc::channel());
    cluster.at(1).while_rows_hang(|| {
        // Only the first may wait.
        std::thread::spawn(move || done.send((0..100).all(|_| ledger.get(T, "k").is_err())));
        assert!(
            outcome.recv_timeout(Duration::from_secs(4)) == Ok(true),
            "a hung read holds its thread"
        );
        assert!(!cluster.at(1).status().ready);
    });
    eventually("it reads again", || cluster.at(1).get(T, "k").ok()).await;
    eventually("it is ready again", || cluster.at(1).status().ready.then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_hangs_while_it_applies_an_entry_is_replaced() {
    let cluster = Cluster::new(5).await;
    let leader = cluster.leader().await;
    let (other, watch) = (cluster.all_but(&[leader])[0], cluster.at(leader).watch(T));
    // Applying a change tells the table's watchers, and so waits for this one as for a disk.
    let _hung = watch.borrow();
    cluster.at(other).change(Change::new().put(T, "k", "v"), long_deadline()).await.unwrap();
    cluster.save(other, 0..1).await;
}

async fn flush_and_lose_the_journal_of_3(cluster: &mut Cluster) {
    // Reopening after a fault writes what is in the journal to other files.
    let store = cluster.data_dir(3).join("ledger");
    cluster.at(3).fail_disk();
    let is_written = || fs::read_dir(store.join("keyspaces/2/tables")).ok()?.next().map(drop);
    eventually("it has written them", is_written).await;
    cluster.ready().await;
    cluster.stop(&[3]).await;
    fs::remove_file(store.join("0.jnl")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_that_has_lost_its_journal_holds_what_the_others_do() {
    let whole_log = |config| Config { kept_log_entries: 512, ..config };
    let put = async |cluster: &Cluster, value: &'static str| {
        cluster.at(3).change(Change::new().put(T, "ann", value), long_deadline()).await.unwrap();
    };
    let mut cluster = Cluster::stopped(3);
    cluster.start_with(&[1, 2, 3], whole_log).await;
    cluster.ready().await;
    cluster.save(1, 0..30).await;
    put(&cluster, "valid").await;
    cluster.assert_all_hold(0..30).await;
    flush_and_lose_the_journal_of_3(&mut cluster).await;
    cluster.start_with(&[3], whole_log).await;
    cluster.ready().await;
    put(&cluster, "revoked").await;
    cluster.save(1, 30..70).await;
    cluster.assert_all_hold(0..70).await;
    let rows = cluster.at(3).scan(T, Scan::default()).unwrap();
    assert_eq!(rows[0].value, "revoked", "an old row has come back");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_copy_of_a_change_comes_back_from_a_store_that_has_lost_its_journal() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[1, 2]).await;
    [1, 2].into_iter().for_each(|id| cluster.keep_disk(id));
    cluster.start(&[1, 2]).await;
    cluster.ready().await;
    cluster.at(3).change(Change::new().put(T, "revoked", ""), long_deadline()).await.unwrap();
    cluster.save(1, 1..3).await;
    cluster.assert_all_hold(0..3).await;
    flush_and_lose_the_journal_of_3(&mut cluster).await;
    cluster.stop(&[1, 2]).await;
    [1, 2].into_iter().for_each(|id| cluster.put_back_kept_disk(id));
    cluster.start(&[1, 2, 3]).await;
    cluster.ready().await;
    cluster.at(1).sync(long_deadline()).await.unwrap();
    assert!(cluster.at(1).get(T, "revoked").unwrap().is_some(), "a whole change was lost");
    cluster.assert_all_hold(0..3).await;
}
