//! The disks are in doubt exactly when the queriers that restarted could have committed a change alone.

use tallyproof_ledger::*;

use crate::rig::*;

async fn change(cluster: &Cluster) -> Revision {
    let change = Change::new().append(AUDIT, "");
    match cluster.at(1).change(change, long_deadline()).await.unwrap() {
        Changed::Done(revision) => revision,
        Changed::Conflict => unreachable!(),
    }
}

async fn restart(cluster: &mut Cluster, ids: &[NodeId]) {
    cluster.stop(ids).await;
    cluster.start(ids).await;
    cluster.ready().await;
}

fn in_doubt_at(cluster: &Cluster, revision: Revision) -> usize {
    cluster.running().values().filter(|it| revision < it.doubted_below()).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_querier_doubts_the_disks_once_a_majority_has_restarted_and_none_does_before() {
    for size in [3, 4, 5] {
        let mut cluster = Cluster::new(size).await;
        let all = Vec::from_iter(1..=size);
        let (most, rest) = all.split_at(all.len() / 2 + 1);
        let before = change(&cluster).await;
        for minority in all.chunks(all.len() / 2) {
            restart(&mut cluster, minority).await;
            assert_eq!(in_doubt_at(&cluster, before), 0, "after {minority:?} of {size}");
        }
        restart(&mut cluster, most).await;
        assert_eq!(in_doubt_at(&cluster, before), all.len(), "{rest:?} ran on");

        // A rolling restart neither ends the doubt nor moves it.
        let after = change(&cluster).await;
        for id in &all {
            restart(&mut cluster, &[*id]).await;
        }
        assert_eq!([before, after].map(|it| in_doubt_at(&cluster, it)), [all.len(), 0]);
    }
}
