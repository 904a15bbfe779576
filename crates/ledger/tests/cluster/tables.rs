use futures_util::future::join_all;
use tallyproof_ledger::*;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn one_of_several_racing_changes_wins_and_every_watch_wakes() {
    let cluster = Cluster::new(3).await;
    let mut watch = cluster.at(3).watch(TOKENS);
    let claim =
        |id: u64| Change::new().expect(TOKENS, "ann", None).put(TOKENS, "ann", id.to_string());
    let results = join_all(
        (1..=3).map(|id| cluster.at(id).change(claim(id).append(AUDIT, "x"), long_deadline())),
    )
    .await;
    let won: Vec<_> = results
        .into_iter()
        .map(Result::unwrap)
        .filter(|result| *result != Changed::Conflict)
        .collect();
    let [Changed::Done(revision)] = won[..] else { panic!("{won:?}") };

    watch.wait_for(|seen| *seen == revision).await.unwrap();
    assert_eq!(cluster.at(3).get(TOKENS, "ann").unwrap().unwrap().revision, revision);
    assert_eq!(cluster.at(3).scan(AUDIT, Scan::default()).unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn scans_keep_to_their_table_prefix_and_direction() {
    let cluster = Cluster::new(1).await;
    let ledger = cluster.at(1);
    let change = ["a", "b1", "b2", "b3", "b4", "c"]
        .iter()
        .fold(Change::new(), |change, key| change.put(T, key, ""));
    ledger
        .change(change.put(Table::named("other"), "b5", "").delete(T, "b4"), long_deadline())
        .await
        .unwrap();
    let keys = |after: Option<&str>, reverse, limit| {
        let scan = Scan { prefix: "b".into(), after: after.map(Into::into), reverse, limit };
        ledger.scan(T, scan).unwrap().into_iter().map(|row| row.key).collect::<Vec<_>>()
    };
    assert_eq!(keys(None, false, 0), ["b1", "b2", "b3"]);
    assert_eq!(keys(Some("b1"), false, 1), ["b2"]);
    assert_eq!(keys(Some("b3"), true, 0), ["b2", "b1"]);
    assert!(keys(Some("z"), false, 0).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_value_is_replicated_and_an_overlong_key_is_refused() {
    let cluster = Cluster::new(3).await;
    let value = record_with_evidence(0, 30 << 20).evidence;
    cluster
        .at(1)
        .change(Change::new().put(Table::named("registry"), "all", value.clone()), long_deadline())
        .await
        .unwrap();
    cluster.at(2).sync(long_deadline()).await.unwrap();
    assert!(cluster.at(2).get(Table::named("registry"), "all").unwrap().unwrap().value == value);
    assert!(
        cluster
            .at(1)
            .change(Change::new().put(T, &"k".repeat(70_000), ""), long_deadline())
            .await
            .is_err()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn tables_are_not_read_from_a_reopened_disk_until_it_has_caught_up() {
    let cluster = Cluster::new(3).await;
    cluster
        .at(3)
        .change(Change::new().put(Table::named("revoked"), "ann", ""), long_deadline())
        .await
        .unwrap();
    cluster.cuts.separate(&[3], &[1, 2]);
    std::fs::rename(cluster.data_dir(3), cluster.dir.path().join("lost")).unwrap();
    eventually("it opens an empty store", || {
        cluster.at(3).status().reason.filter(|why| why.contains("has restarted"))
    })
    .await;
    assert!(cluster.at(3).get(Table::named("revoked"), "ann").is_err());
    cluster.cuts.heal();
    cluster.ready().await;
    assert!(cluster.at(3).get(Table::named("revoked"), "ann").unwrap().is_some());
}
