//! A querier that is resumed from a snapshot of its memory, and so votes as if it had forgotten nothing.
//! Only three tests let its clock, its kernel or its messages give it away. The others are about what holds even so.

use std::fs;
use std::time::Duration;

use tallyproof_ledger::*;

use crate::rig::*;

/// Queriers 1 to 3 save answer 1 while 4 and 5 are cut off. Then 1 is stopped, and its disk put back
/// to a moment before that.
async fn saved_and_forgotten() -> Cluster {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[1]).await;
    cluster.keep_disk(1);
    cluster.start(&[1]).await;
    cluster.ready().await;
    cluster.cuts.separate(&[1, 2, 3], &[4, 5]);
    cluster.save(1, 1..2).await;
    for id in [2, 3] {
        cluster.at(id).sync(long_deadline()).await.unwrap();
    }
    cluster.stop(&[1]).await;
    cluster.put_back_kept_disk(1);
    cluster
}

async fn resume(cluster: &mut Cluster) {
    cluster.start_with(&[1], |config| Config { is_resumed: true, ..config }).await;
}

/// Asks until it gets the answer, which is never said not to exist.
async fn await_answer(ledger: &Ledger, number: u64) {
    let (Record { summary, answer, evidence, .. }, deadline) = (record(number), long_deadline());
    let read = loop {
        match ledger.answer(&summary.id, deadline).await {
            Err(_) if std::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(20)).await
            }
            read => break read.unwrap(),
        }
    };
    assert_eq!(read, Some(answer), "a saved answer is said not to exist");
    assert_eq!(ledger.evidence(&summary.id, deadline).await.unwrap(), Some(evidence));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_that_is_resumed_from_a_snapshot_of_its_memory_hides_no_answer() {
    let mut cluster = saved_and_forgotten().await;
    cluster.stop(&[2, 3]).await;
    cluster.cuts.heal();
    resume(&mut cluster).await;
    let read = cluster.at(4).answer("id-1", long_deadline()).await;
    assert!(!matches!(read, Ok(None)), "a saved answer is said not to exist");

    // One that holds it starts again, and stays out. Its key has another answer by now.
    let other = Record { key: record(1).key, ..record(4) };
    assert_eq!(cluster.at(4).save(other, long_deadline()).await.unwrap(), Saved::New);
    cluster.start(&[2]).await;
    await_reason(cluster.at(2), "different histories").await;
    await_answer(cluster.at(5), 1).await;
    cluster.stop(&[2]).await;
    cluster.wipe(&[2, 3]);
    cluster.start(&[2, 3]).await;
    cluster.ready().await;
    for ledger in cluster.running().values() {
        await_answer(ledger, 1).await;
        await_answer(ledger, 4).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queriers_that_were_cut_off_while_another_was_resumed_stay_out_and_give_their_answer() {
    let mut cluster = saved_and_forgotten().await;
    cluster.cuts.heal();
    cluster.cuts.separate(&[1, 4, 5], &[2, 3]);
    resume(&mut cluster).await;
    cluster.save(4, 2..30).await;
    assert!(cluster.at(4).answer("id-1", briefly()).await.is_err());
    // No machine is resumed faster.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.cuts.heal();
    await_answer(cluster.at(4), 1).await;
    for id in [2, 3] {
        await_reason(cluster.at(id), "different histories").await;
    }
    cluster.save(5, 30..31).await;

    cluster.stop(&[2, 3]).await;
    let kept = cluster.data_dir(2).join("kept-1");
    fs::rename(cluster.data_dir(2).join("ledger"), &kept).unwrap();
    cluster.wipe(&[3]);
    cluster.start(&[2, 3]).await;
    await_reading(&kept).await;
    cluster.assert_all_hold(0..31).await;
}

/// Queriers 1 to 3 are cut off, save answer 1 and make a change. The first `count` of them are then resumed
/// from between those, as `as_seen` says, and the rest of the three are cut off.
async fn resumed_from_memory(count: u64, as_seen: fn(&mut Config, Duration)) -> Cluster {
    let (resumed, holders) = [1, 2, 3].split_at(count as usize);
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(resumed).await;
    resumed.iter().for_each(|id| cluster.keep_disk(*id));
    cluster.start(resumed).await;
    cluster.ready().await;
    cluster.cuts.separate(&[1, 2, 3], &[4, 5]);
    let taken_at = std::time::Instant::now();
    let memories = Vec::from_iter(resumed.iter().map(|id| cluster.at(*id).memory()));
    cluster.save(1, 1..2).await;
    cluster.at(1).change(Change::new().put(AUDIT, "revoked", ""), long_deadline()).await.unwrap();
    cluster.stop(resumed).await;
    resumed.iter().for_each(|id| cluster.put_back_kept_disk(*id));
    // No machine is resumed faster.
    tokio::time::sleep(Duration::from_secs(3)).await;

    cluster.cuts.isolate(holders, &cluster.all_but(holders));
    let resume = |it: Config| {
        let mut config =
            Config { is_resumed: true, memory: Some(memories[it.id as usize - 1]), ..it };
        as_seen(&mut config, taken_at.elapsed());
        config
    };
    cluster.start_with(resumed, resume).await;
    cluster
}

async fn assert_nothing_is_lost(as_seen: fn(&mut Config, Duration)) {
    for count in [1, 2] {
        let cluster = resumed_from_memory(count, as_seen).await;
        let other = Record { key: record(1).key, ..record(4) };
        assert!(cluster.at(4).save(other, briefly()).await.is_err(), "a key has a second answer");
        assert!(cluster.at(4).answer("id-1", briefly()).await.is_err());
        cluster.cuts.heal();
        cluster.assert_all_hold(0..2).await;
        assert!(cluster.running().values().all(|it| it.get(AUDIT, "revoked").unwrap().is_some()));
    }
}

/// It also allows for the time that the start takes.
fn let_the_clock_run_on(config: &mut Config, since: Duration) {
    config.memory.as_mut().unwrap().age += since + Duration::from_secs(60);
}

#[tokio::test(flavor = "multi_thread")]
async fn queriers_whose_clocks_show_that_they_were_resumed_lose_no_change_and_deny_no_answer() {
    assert_nothing_is_lost(|_, _| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queriers_restored_into_new_processes_on_a_clock_that_ran_on_lose_no_change() {
    assert_nothing_is_lost(|config, since| {
        let_the_clock_run_on(config, since);
        *config.memory.as_mut().unwrap().born.as_mut().unwrap() -= 1;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queriers_that_were_heard_after_their_snapshots_lose_no_change_whatever_their_clocks_say() {
    assert_nothing_is_lost(|config, since| {
        let_the_clock_run_on(config, since);
        // As if the snapshot were from before queriers 4 and 5 first heard it.
        config.memory.as_mut().unwrap().sent = 0;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_power_cut_leaves_a_confirmed_change_only_in_the_logs_of_a_majority() {
    let cluster = Cluster::new(5).await;
    for (at, ledger) in cluster.running() {
        let change = Change::new().put(AUDIT, &at.to_string(), "");
        let Ok(Changed::Done(revision)) = ledger.change(change, long_deadline()).await else {
            panic!("the change was not made");
        };
        let on_disk = cluster.running().into_values().filter(|it| it.applied_on_disk() >= revision);
        assert!(on_disk.count() >= 3, "a new leader could overwrite its last copy");
    }
}

#[tokio::test(flavor = "multi_thread")]
// Known bug (lost data): journal/bugs/r3-k1-resumed-querier-votes.md
#[should_panic(expected = "a confirmed change is lost")]
async fn a_querier_that_nothing_shows_to_be_resumed_loses_no_change() {
    let cluster = resumed_from_memory(1, let_the_clock_run_on).await;
    cluster.save(4, 2..3).await;
    cluster.at(4).sync(long_deadline()).await.unwrap();
    assert!(cluster.at(4).get(AUDIT, "revoked").unwrap().is_some(), "a confirmed change is lost");
}

#[tokio::test(flavor = "multi_thread")]
// Known bug (lost data): journal/bugs/r3-k1-resumed-querier-votes.md
#[should_panic(expected = "a saved answer is said not to exist")]
async fn two_queriers_that_nothing_shows_to_be_resumed_deny_no_answer() {
    let cluster = resumed_from_memory(2, let_the_clock_run_on).await;
    await_answer(cluster.at(4), 1).await;
}

/// It gives the same bytes as one that was only paused, which must vote. So the others go on without the
/// change, but the disks that have it are never mixed with theirs or overwritten, and say why.
#[tokio::test(flavor = "multi_thread")]
async fn what_queriers_forget_in_a_resumption_that_nothing_shows_stays_on_the_other_disks() {
    for count in [1, 2] {
        let cluster = resumed_from_memory(count, let_the_clock_run_on).await;
        cluster.save(4, 2..3).await;
        cluster.cuts.heal();
        await_reason(cluster.at(3), "different histories").await;
        assert!(cluster.at(3).get(AUDIT, "revoked").unwrap().is_some(), "the last copy is lost");
        assert!(cluster.at(3).answer("id-1", briefly()).await.unwrap().is_some());
    }
}

/// With no lost answer before it, nothing but the change itself shows that the histories have parted.
/// The leader is gone as soon as it has confirmed that.
#[tokio::test(flavor = "multi_thread")]
async fn a_confirmed_change_stays_on_a_disk_that_a_resumed_leader_reaches_from_its_election_on() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[1]).await;
    cluster.keep_disk(1);
    cluster.start(&[1]).await;
    cluster.ready().await;
    while let leader @ 2.. = cluster.leader().await {
        cluster.at(leader).hand_over(1).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    // Querier 4 could not be elected with a shorter log than 5's.
    cluster.assert_all_hold(0..1).await;
    cluster.cuts.separate(&[1, 2, 3], &[4, 5]);
    cluster.cuts.set_delay(Duration::from_millis(30));
    cluster.at(1).change(Change::new().put(AUDIT, "revoked", ""), long_deadline()).await.unwrap();
    cluster.cuts.separate(&[1, 2], &[2, 3]);
    cluster.stop(&[1, 2]).await;
    cluster.put_back_kept_disk(1);

    // Only querier 4 reaches a majority, and only it reaches 3.
    cluster.cuts.isolate(&[3], &[]);
    cluster.cuts.isolate(&[3, 4], &[]);
    cluster.cuts.separate(&[1], &[5]);
    resume(&mut cluster).await;
    cluster.save(4, 1..2).await;
    await_reason(cluster.at(3), "different histories").await;
    assert!(cluster.at(3).get(AUDIT, "revoked").unwrap().is_some(), "the last copy is lost");
}

/// The three that are left see just what they see above.
#[tokio::test(flavor = "multi_thread")]
async fn three_of_five_save_and_look_keys_up_and_it_takes_four_to_deny_an_id() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&[1]).await;
    cluster.cuts.separate(&[1, 2, 3], &[4, 5]);
    cluster.stop(&[2, 3]).await;
    cluster.cuts.heal();
    resume(&mut cluster).await;
    assert!(cluster.at(4).by_key("key-1", long_deadline()).await.unwrap().is_none());
    let doubt = cluster.at(4).answer("id-1", long_deadline()).await.unwrap_err();
    assert!(doubt.reason.contains("it takes 4"), "{doubt}");
    cluster.save(4, 1..2).await;
    await_answer(cluster.at(5), 1).await;
    cluster.start(&[2]).await;
    cluster.ready().await;
    assert_eq!(cluster.at(4).answer("id-2", long_deadline()).await.unwrap(), None);
}

/// To its follower, a leader that was cut off before it committed looks like one that forgot.
#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_a_leader_overwrote_is_found_by_its_id_and_in_no_other_way() {
    // With more, the log is replaced by a copy.
    for later in [2, 60] {
        let cluster = Cluster::new(5).await;
        cluster.save(1, 0..1).await;
        let leader = cluster.leader().await;
        let others = cluster.all_but(&[leader]);
        cluster.cuts.separate(&[leader, others[0]], &others[1..]);
        assert!(cluster.at(leader).save(record(later), briefly()).await.is_err());
        cluster.save(others[1], 1..later).await;
        cluster.cuts.heal();
        cluster.assert_all_hold(0..later).await;
        let key = record(later).key.unwrap();
        assert!(cluster.at(1).by_key(&key, long_deadline()).await.unwrap().is_none());
        await_answer(cluster.at(others[1]), later).await;
        cluster.assert_all_hold(0..later + 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_behind_brings_back_nothing_that_has_expired() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..3).await;
    cluster.assert_all_hold(0..3).await;
    cluster.stop(&[5]).await;
    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    eventually("all expire", || (cluster.at(1).status().answers == 0).then_some(())).await;
    cluster.operator().set_retention(None).await.unwrap();
    // It needs three peers to start, and so stays as it is.
    cluster.stop(&[4]).await;
    cluster.cuts.separate(&[5], &[2, 3]);
    cluster.start(&[5]).await;
    assert_eq!(cluster.at(1).answer("id-2", long_deadline()).await.unwrap(), None);
    assert_eq!(cluster.at(1).status().answers, 0);
}
