//! Seeded faults in quick succession, under load. `CHAOS_SEED` and `CHAOS_FAULTS` make it longer.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyproof_ledger::*;
use tokio::task::JoinSet;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn nothing_saved_is_ever_lost_or_called_absent() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(setting("CHAOS_SEED", 1));
    let mut cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    let saved = Arc::new(Mutex::new(vec![0]));
    let (mut clients, mut numbers, mut forgetful) = (JoinSet::new(), 1.., BTreeSet::new());

    for _ in 0..setting("CHAOS_FAULTS", 40) {
        forgetful.retain(|id| !cluster.running().get(id).is_some_and(|up| up.status().caught_up));
        fault(&mut cluster, &mut forgetful, &mut random).await;
        for _ in 0..random.random_range(0..40) {
            for (ledger, number) in cluster.running().into_values().zip(&mut numbers) {
                clients.spawn(save_and_read(ledger, number, saved.clone()));
            }
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    }
    clients.join_all().await;

    cluster.cuts.heal();
    start_the_rest(&mut cluster).await;
    cluster.ready().await;
    let saved = saved.lock().unwrap().clone();
    println!("{} of {} were saved", saved.len(), numbers.start);
    for ledger in cluster.running().values() {
        for expected in saved.iter().copied().map(record) {
            let found = ledger.evidence(&expected.summary.id, long_deadline()).await.unwrap();
            assert!(found == Some(expected.evidence), "{} was lost", expected.summary.id);
        }
    }
}

async fn save_and_read(ledger: Ledger, number: u64, saved: Arc<Mutex<Vec<u64>>>) {
    let soon = || Instant::now() + Duration::from_millis(500);
    let newest = record(*saved.lock().unwrap().last().unwrap());
    if let Ok(found) = ledger.answer(&newest.summary.id, soon()).await {
        assert_eq!(found, Some(newest.answer), "{} was saved", newest.summary.id);
    }
    if ledger.save(record(number), soon()).await.is_ok() {
        saved.lock().unwrap().push(number);
    }
}

/// Injects one random fault. `forgetful` has the queriers whose disks were wiped or rolled back and
/// have not caught up. There are at most two, which is all that three copies can survive.
async fn fault(cluster: &mut Cluster, forgetful: &mut BTreeSet<NodeId>, random: &mut StdRng) {
    let running = cluster.running();
    let leader = running.values().find_map(|ledger| ledger.status().leader);
    let anyone = random.random_range(1..=5);
    let victim = if random.random_bool(0.4) { leader.unwrap_or(anyone) } else { anyone };
    let up = running.contains_key(&victim);
    match random.random_range(0..12) {
        0 if up => cluster.stop(&[victim]).await,
        1 => {
            let side = [victim, *cluster.ids().choose(random).unwrap()];
            cluster.cuts.heal();
            cluster.cuts.separate(&side, &cluster.all_but(&side));
        }
        2 => cluster.cuts.cut(&[victim], &cluster.all_but(&[victim])),
        3 => cluster.cuts.cut(&cluster.all_but(&[victim]), &[victim]),
        4 => {
            cluster.stop(&running.into_keys().collect::<Vec<_>>()).await;
            start_the_rest(cluster).await;
        }
        5..=8 if up && forgetful.len() < 2 => {
            cluster.stop(&[victim]).await;
            if cluster.data_dir(victim).with_extension("old").exists() {
                cluster.put_back_kept_disk(victim);
            } else {
                cluster.keep_disk(victim);
                cluster.wipe(&[victim]);
            }
            forgetful.insert(victim);
            cluster.start(&[victim]).await;
        }
        _ => {
            cluster.cuts.heal();
            start_the_rest(cluster).await;
        }
    }
}

async fn start_the_rest(cluster: &mut Cluster) {
    cluster.start(&cluster.all_but(&cluster.running().into_keys().collect::<Vec<_>>())).await;
}
