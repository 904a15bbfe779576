//! Backup, restore, replacement and retention.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};

use tallyproof_ledger::*;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn every_copy_of_a_restored_ledger_knows_that_it_was_restored() {
    let old = Cluster::new(3).await;
    old.save(1, 0..3).await;
    let backup = old.dir.path().join("backup");
    old.operator().backup(&backup).await.unwrap();

    let mut new = Cluster::stopped(3);
    restore(&backup, &new.data_dir(1), &new.addresses).unwrap();
    new.start(&new.ids()).await;
    new.assert_all_hold(0..3).await;
    let name = new.at(1).restored().unwrap();
    assert_eq!([2, 3].map(|id| new.at(id).restored()), [Some(name); 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_restores_into_a_new_cluster_of_another_size() {
    let old = Cluster::new(3).await;
    old.save(1, 0..30).await;
    let changed =
        old.at(1).change(Change::new().put(TOKENS, "ann", "hash"), long_deadline()).await.unwrap();
    old.operator().replace(2, &old.addresses[&2]).await.unwrap();
    let backup = old.dir.path().join("backup");
    assert_eq!(old.operator().backup(&backup).await.unwrap(), 30);

    let mut new = Cluster::stopped(5);
    assert_eq!(restore(&backup, &new.data_dir(4), &new.addresses).unwrap(), 30);
    let mode = fs::metadata(new.data_dir(4).join("ledger")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "other users can read its secrets");
    assert!(matches!(
        restore(&backup, &new.data_dir(4), &new.addresses),
        Err(BackupError::Exists(_))
    ));
    new.start(&new.ids()).await;
    new.save(1, 30..31).await;
    new.assert_all_hold(0..31).await;
    assert_eq!(Changed::Done(new.at(5).get(TOKENS, "ann").unwrap().unwrap().revision), changed);
}

#[tokio::test(flavor = "multi_thread")]
async fn restoring_one_querier_of_a_live_cluster_loses_nothing() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..5).await;
    let backup = cluster.dir.path().join("backup");
    cluster.operator().backup(&backup).await.unwrap();
    cluster.save(1, 5..10).await;
    cluster.stop(&[2]).await;
    cluster.wipe(&[2]);
    restore(&backup, &cluster.data_dir(2), &cluster.addresses).unwrap();
    cluster.start(&[2]).await;
    cluster.assert_all_hold(0..10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_short_backup_is_refused_and_leaves_nothing_behind() {
    let cluster = Cluster::new(3).await;
    cluster.save(1, 0..5).await;
    let (backup, target) = (cluster.dir.path().join("backup"), cluster.dir.path().join("target"));
    cluster.operator().backup(&backup).await.unwrap();
    let whole = fs::read(&backup).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for bytes in [&flipped[..], &whole[..whole.len() - 1], b"something else entirely"] {
        fs::write(&backup, bytes).unwrap();
        assert!(matches!(
            restore(&backup, &target, &cluster.addresses),
            Err(BackupError::Damaged { .. })
        ));
        assert!(files_in(&target).is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_fills_itself_and_the_old_machine_is_shut_out() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..40).await;
    let (replaced, address) = (cluster.leader().await, free_address());
    let others = cluster.all_but(&[replaced]);
    cluster.operator().replace(replaced, &address).await.unwrap();

    let mut config = cluster.config(replaced);
    config.data_dir = cluster.dir.path().join("new");
    config.listen = address.parse().unwrap();
    config.peers.insert(replaced, address);
    let new = Ledger::open(config).await.unwrap();
    eventually("the new machine is full", || {
        Some(new.status()).filter(|now| now.ready && now.answers == 40)
    })
    .await;
    eventually("the old one stops", || {
        cluster.at(replaced).status().reason.filter(|why| why.contains("replaced"))
    })
    .await;

    // The others find it even with an empty disk and their old config.
    cluster.stop(&[replaced, others[0]]).await;
    cluster.wipe(&others[..1]);
    cluster.start(&others[..1]).await;
    cluster.ready().await;
    cluster.stop(&others[1..3]).await;
    cluster.save(others[0], 40..41).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_retention_period_deletes_answers_and_only_the_old_ones() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..30).await;
    let mut young = record(30);
    young.summary.asked_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    cluster.at(1).save(young, long_deadline()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.assert_all_hold(0..31).await;

    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    eventually("old answers expire", || (cluster.at(2).status().answers == 1).then_some(())).await;
    assert_eq!(cluster.at(2).answer("id-0", long_deadline()).await.unwrap(), None);
    cluster.stop(&[3]).await;
    cluster.wipe(&[3]);
    cluster.start(&[3]).await;
    cluster.assert_all_hold(30..31).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_is_refused_if_it_is_in_use_or_belongs_to_other_peers() {
    let mut cluster = Cluster::new(2).await;
    let mut config = Config { listen: free_address().parse().unwrap(), ..cluster.config(1) };
    assert!(matches!(Ledger::open(config.clone()).await, Err(OpenError::InUse(_))));
    cluster.stop(&[1]).await;
    config.peers.insert(3, free_address());
    assert!(matches!(Ledger::open(config).await, Err(OpenError::OtherPeers { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_machine_is_shut_out_although_its_address_stays() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..3).await;
    cluster.operator().replace(5, &cluster.addresses[&5]).await.unwrap();
    await_reason(cluster.at(5), "was replaced").await;

    // The name now leads to the new machine, and the old one restarts beside it.
    cluster.stop(&[5]).await;
    cluster.keep_disk(5);
    cluster.wipe(&[5]);
    cluster.start(&[5]).await;
    cluster.assert_all_hold(0..3).await;
    let data_dir = cluster.data_dir(5).with_extension("old");
    let old = Config { data_dir, listen: free_address().parse().unwrap(), ..cluster.config(5) };
    let restarted = Ledger::open(old.clone()).await.unwrap();
    await_reason(&restarted, "was replaced").await;
    restarted.shutdown().await;
    fs::remove_dir_all(&old.data_dir).unwrap();
    await_reason(&Ledger::open(old).await.unwrap(), "another machine").await;

    // The new machine may still lose its disk.
    cluster.stop(&[5]).await;
    cluster.wipe(&[5]);
    cluster.start(&[5]).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_can_be_replaced_again_while_none_is_ready() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..3).await;
    let others = cluster.all_but(&[2]);
    for is_outage in [false, true] {
        cluster.stop(&[2]).await;
        cluster.wipe(&[2]);
        if is_outage {
            cluster.stop(&others).await;
            cluster.start(&others).await;
        }
        let address = free_address();
        cluster.operator().replace(2, &address).await.unwrap();
        if is_outage {
            cluster.stop(&others).await;
            cluster.start(&others).await;
        }
        cluster.addresses.insert(2, address);
        cluster.start(&[2]).await;
        cluster.assert_all_hold(0..3).await;
    }
}

/// Only answer 0 is in the backup. The kept disk of querier 5 has ten more.
async fn emptied_cluster_and_backup() -> (Cluster, std::path::PathBuf) {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    let backup = cluster.dir.path().join("backup");
    cluster.operator().backup(&backup).await.unwrap();
    cluster.save(1, 100..110).await;
    cluster.at(5).sync(long_deadline()).await.unwrap();
    cluster.stop(&cluster.ids()).await;
    cluster.keep_disk(5);
    cluster.wipe(&cluster.ids());
    (cluster, backup)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_before_a_restore_stays_out_and_hinders_nobody() {
    let (mut cluster, backup) = emptied_cluster_and_backup().await;
    restore(&backup, &cluster.data_dir(1), &cluster.addresses).unwrap();
    cluster.start(&cluster.ids()).await;
    cluster.save(1, 1..3).await;
    cluster.assert_all_hold(0..3).await;

    cluster.stop(&[4, 5]).await;
    cluster.put_back_kept_disk(5);
    cluster.wipe(&[4]);
    cluster.start(&[5, 4]).await;
    await_reason(cluster.at(5), "different histories").await;
    eventually("the empty disk refills", || cluster.at(4).status().ready.then_some(())).await;
    cluster.stop(&[5]).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_may_be_restored_on_several_queriers() {
    let (mut cluster, backup) = emptied_cluster_and_backup().await;
    for id in [1, 3, 5] {
        restore(&backup, &cluster.data_dir(id), &cluster.addresses).unwrap();
    }
    cluster.start(&cluster.ids()).await;
    cluster.save(1, 1..3).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_is_dated_in_the_future_does_not_stop_retention() {
    let cluster = Cluster::new(3).await;
    let mut misdated = record(0);
    misdated.summary.asked_at_ms = u64::MAX / 2;
    cluster.at(1).save(misdated, long_deadline()).await.unwrap();
    cluster.save(1, 1..3).await;
    cluster.operator().set_retention(Some(Duration::from_secs(3600))).await.unwrap();
    cluster.at(1).sync(long_deadline()).await.unwrap();
    eventually("all expire", || (cluster.at(1).status().answers == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_whose_clock_is_wrong_dates_answers_by_the_others() {
    const DAY_MS: u64 = 24 * 3_600_000;
    let now_ms = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut cluster = Cluster::stopped(3);
    cluster.start(&[1, 2]).await;
    for clock_error_ms in [-2 * DAY_MS as i64, 365 * DAY_MS as i64] {
        let wrong = Ledger::open(Config { clock_error_ms, ..cluster.config(3) }).await.unwrap();
        wrong.ready().await;
        let claimed_ms = now_ms().saturating_add_signed(clock_error_ms);
        for ledger in [&wrong, cluster.at(1)] {
            let checked_ms =
                ledger.check_time_ms(claimed_ms, Duration::from_secs(10), long_deadline()).await;
            assert!(checked_ms.abs_diff(now_ms()) < DAY_MS / 24);
        }
        wrong.shutdown().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_only_the_configs_have_replaced_is_kept_out_too() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..3).await;
    cluster.stop(&cluster.ids()).await;
    cluster.keep_disk(2);
    cluster.wipe(&[2]);
    let old = Config { data_dir: cluster.data_dir(2).with_extension("old"), ..cluster.config(2) };
    cluster.addresses.insert(2, free_address());
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..3).await;

    // The old machine comes back with its old config, and then with the new `[[peers]]`.
    let configs =
        [(old.peers.clone(), "no word from"), (cluster.addresses.clone(), "another machine")];
    for (peers, reason) in configs {
        let back = Ledger::open(Config { peers, ..old.clone() }).await.unwrap();
        tokio::time::sleep_until(briefly().into()).await;
        assert!(back.sync(briefly()).await.is_err(), "it has started Raft, and may vote");
        await_reason(&back, reason).await;
        back.shutdown().await;
    }
    cluster.save(2, 3..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_from_before_a_restore_shuts_nobody_out_after_it() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    let backup = cluster.dir.path().join("backup");
    cluster.operator().backup(&backup).await.unwrap();
    cluster.operator().replace(2, &free_address()).await.unwrap();
    cluster.stop(&cluster.ids()).await;
    cluster.keep_disk(5);
    cluster.wipe(&cluster.ids());
    restore(&backup, &cluster.data_dir(1), &cluster.addresses).unwrap();
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..1).await;

    // Only the disk from before the restore knows of the replacement, and it meets an empty one.
    cluster.stop(&[4, 5]).await;
    cluster.put_back_kept_disk(5);
    cluster.wipe(&[4]);
    cluster.start(&[5, 4]).await;
    eventually("the empty disk refills", || cluster.at(4).status().ready.then_some(())).await;
    cluster.stop(&[5]).await;
    cluster.save(2, 1..2).await;
    cluster.assert_all_hold(0..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_starts_again_from_one_old_disk_is_a_new_history_too() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&cluster.ids()).await;
    cluster.keep_disk(1);
    for number in 100..103 {
        cluster.start(&cluster.ids()).await;
        cluster.save(5, [number]).await;
        cluster.at(5).sync(long_deadline()).await.unwrap();
        cluster.stop(&cluster.ids()).await;
    }
    cluster.keep_disk(5);
    cluster.put_back_kept_disk(1);
    cluster.wipe(&cluster.all_but(&[1]));
    cluster.start(&cluster.ids()).await;
    cluster.save(1, 1..3).await;
    cluster.assert_all_hold(0..3).await;
    assert_eq!(cluster.at(1).restored(), None);

    // A newer disk of the lost ledger stays out.
    cluster.stop(&[5]).await;
    cluster.put_back_kept_disk(5);
    cluster.start(&[5]).await;
    await_reason(cluster.at(5), "different histories").await;
    cluster.stop(&[5, 1]).await;
    cluster.wipe(&[5, 1]);
    cluster.start(&[5, 1]).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_machine_is_shut_out_once_its_name_leads_to_another() {
    let mut cluster = Cluster::stopped(5);
    // Like a DNS name, it leaves open connections alone when it moves.
    let name = TcpListener::bind(&cluster.addresses[&5]).await.unwrap();
    let (old_address, new_address) = (free_address(), free_address());
    let (mover, leads_to) = watch::channel(old_address.clone());
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = name.accept().await {
            let address = leads_to.borrow().clone();
            tokio::spawn(async move {
                copy_bidirectional(&mut caller, &mut TcpStream::connect(address).await?).await
            });
        }
    });
    let old = Config { listen: old_address.parse().unwrap(), ..cluster.config(5) };
    let old = Ledger::open(old).await.unwrap();
    cluster.start(&[1, 2, 3, 4]).await;
    cluster.save(1, 0..3).await;
    old.sync(long_deadline()).await.unwrap();

    mover.send_replace(new_address.clone());
    let (data_dir, listen) = (cluster.dir.path().join("new"), new_address.parse().unwrap());
    let new = Ledger::open(Config { data_dir, listen, ..cluster.config(5) }).await.unwrap();
    eventually("the new machine is ready", || new.status().ready.then_some(())).await;
    let deadline = long_deadline();
    while old.sync(briefly()).await.is_ok() {
        assert!(std::time::Instant::now() < deadline, "two machines serve as one querier");
    }
    assert_eq!(new.save(record(3), long_deadline()).await.unwrap(), Saved::New);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_is_rolled_back_on_several_disks_is_a_new_history_too() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&cluster.ids()).await;
    [1, 2].into_iter().for_each(|id| cluster.keep_disk(id));
    cluster.start(&cluster.ids()).await;
    cluster.save(1, 100..101).await;
    cluster.stop(&cluster.ids()).await;
    cluster.keep_disk(3);
    cluster.wipe(&[3]);
    [1, 2].into_iter().for_each(|id| cluster.put_back_kept_disk(id));
    cluster.start(&cluster.ids()).await;
    cluster.save(1, 1..2).await;

    cluster.stop(&[3]).await;
    cluster.put_back_kept_disk(3);
    cluster.start(&[3]).await;
    tokio::time::sleep_until(briefly().into()).await;
    let is_refused = cluster.at(3).status().reason.is_some_and(|why| why.contains("histories"));
    assert!(is_refused, "a disk of the abandoned history is not recognised");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_before_a_rollback_overwrites_nothing_and_its_answers_can_be_kept() {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    cluster.stop(&cluster.ids()).await;
    [1, 2, 3].into_iter().for_each(|id| cluster.keep_disk(id));
    // Its terms end up higher than those of the new history.
    for number in 3..6 {
        cluster.start(&cluster.ids()).await;
        cluster.save(5, [number]).await;
        cluster.at(5).sync(long_deadline()).await.unwrap();
        cluster.stop(&cluster.ids()).await;
    }
    cluster.keep_disk(5);
    cluster.wipe(&[4, 5]);
    [1, 2, 3].into_iter().for_each(|id| cluster.put_back_kept_disk(id));
    cluster.start(&cluster.ids()).await;
    cluster.save(1, 1..3).await;
    cluster.assert_all_hold(0..3).await;

    // It hinders no empty disk while the others run, and wins nothing when all restart.
    cluster.stop(&[4, 5]).await;
    cluster.put_back_kept_disk(5);
    cluster.wipe(&[4]);
    cluster.start(&[5, 4]).await;
    await_reason(cluster.at(5), "different histories").await;
    eventually("the empty disk refills", || cluster.at(4).status().ready.then_some(())).await;
    cluster.stop(&cluster.ids()).await;
    cluster.start(&cluster.ids()).await;
    for id in cluster.ids() {
        await_reason(cluster.at(id), "different histories").await;
    }

    cluster.stop(&[5]).await;
    fs::rename(cluster.data_dir(5).join("ledger"), cluster.data_dir(5).join("kept-1")).unwrap();
    cluster.start(&[5]).await;
    eventually("all are back", || (cluster.at(5).status().answers == 6).then_some(())).await;
    cluster.assert_all_hold(0..6).await;
}

/// This disk cannot know whether the others had the answer too, and confirmed it.
#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_log_that_a_restart_went_on_without_is_no_other_history_and_is_not_lost() {
    assert_the_end_of_a_log_comes_back(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_dropped_end_of_a_log_is_not_lost_though_its_key_was_used_again() {
    assert_the_end_of_a_log_comes_back(true).await;
}

async fn assert_the_end_of_a_log_comes_back(is_key_reused: bool) {
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    let mut number = 1;
    // Until a leader has logged an answer that nobody else has.
    let (leader, logged) = loop {
        let leader = cluster.leader().await;
        cluster.cuts.separate(&cluster.ids(), &cluster.ids());
        let soon = std::time::Instant::now() + Duration::from_millis(300);
        assert!(cluster.at(leader).save(record(number), soon).await.is_err());
        cluster.stop(&cluster.ids()).await;
        cluster.cuts.heal();
        let id = record(number).summary.id;
        let holds = |bytes: Vec<u8>| bytes.windows(id.len()).any(|it| it == id.as_bytes());
        if files_in(&cluster.data_dir(leader)).into_iter().flat_map(fs::read).any(holds) {
            break (leader, id);
        }
        number += 1;
        cluster.start(&cluster.ids()).await;
        cluster.ready().await;
    };
    cluster.keep_disk(leader);
    cluster.wipe(&[leader]);
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..1).await;
    if is_key_reused {
        let other = Record { key: record(number).key, ..record(1000) };
        assert_eq!(cluster.at(1).save(other, long_deadline()).await.unwrap(), Saved::New);
    }

    cluster.stop(&[leader]).await;
    cluster.put_back_kept_disk(leader);
    cluster.start(&[leader]).await;
    let all = 2 + u64::from(is_key_reused);
    eventually("it is saved", || (cluster.at(leader).status().answers == all).then_some(())).await;
    assert!(cluster.at(leader).answer(&logged, long_deadline()).await.unwrap().is_some());
}
