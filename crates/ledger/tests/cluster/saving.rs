use futures_util::future::join_all;
use tallyproof_ledger::*;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn saved_answers_read_back_from_all_five_after_all_five_restart() {
    let mut cluster = Cluster::new(5).await;
    for number in 0..50 {
        cluster.save(number % 5 + 1, [number]).await;
    }
    cluster.stop(&cluster.ids()).await;
    cluster.start(&cluster.ids()).await;
    cluster.assert_all_hold(0..50).await;
    assert_eq!(cluster.at(2).answer("never-saved", long_deadline()).await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_repeats_save_one_answer_and_another_expression_conflicts() {
    let cluster = Cluster::new(5).await;
    let racer = |number: u64| Record { key: Some("race".into()), ..record(3 * number) };
    let results = join_all((1..=5).map(|id| cluster.at(id).save(racer(id), long_deadline()))).await;
    let results: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    let winner = racer(results.iter().position(|saved| *saved == Saved::New).unwrap() as u64 + 1);
    let earlier = Saved::Earlier { id: winner.summary.id.clone(), answer: winner.answer.clone() };
    assert_eq!(results.iter().filter(|saved| **saved == earlier).count(), 4);

    assert_eq!(cluster.at(1).save(winner.clone(), long_deadline()).await.unwrap(), Saved::New);
    let other = Record { key: Some("race".into()), ..record(1) };
    assert_eq!(cluster.at(1).save(other, long_deadline()).await.unwrap(), Saved::Conflict);
    assert_eq!(
        cluster.at(4).by_key("race", long_deadline()).await.unwrap().unwrap().answer,
        winner.answer
    );
    // The status is local, and the leader may have served that read.
    cluster.at(4).sync(long_deadline()).await.unwrap();
    assert_eq!(cluster.at(4).status().answers, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_minority_neither_saves_nor_says_absent_even_if_it_has_the_leader() {
    let cluster = Cluster::new(5).await;
    cluster.save(1, 0..1).await;
    cluster.assert_all_hold(0..1).await;
    let leader = cluster.leader().await;
    let minority = [leader, leader % 5 + 1];
    let majority = cluster.all_but(&minority);
    cluster.cuts.separate(&minority, &majority);
    cluster.save(majority[0], 1..2).await;

    let stranded = cluster.at(leader);
    let (saved, read) =
        tokio::join!(stranded.save(record(2), briefly()), stranded.answer("id-1", briefly()));
    assert!(saved.is_err() && read.is_err() && !stranded.status().ready);
    assert!(stranded.answer("id-0", briefly()).await.unwrap().is_some());
    assert!(stranded.by_key("key-0", std::time::Instant::now()).await.unwrap().is_some());
    cluster.cuts.heal();
    cluster.save(leader, 2..3).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_is_not_ready_while_its_leader_lacks_a_majority() {
    let cluster = Cluster::new(5).await;
    let leader = cluster.leader().await;
    let minority = [leader, leader % 5 + 1];
    cluster.cuts.separate(&minority, &cluster.all_but(&minority));
    let follower = cluster.at(minority[1]);
    eventually("it notices", || (!follower.status().ready).then_some(())).await;
    // The leader sends a burst of heartbeats every 2.4 s.
    assert!(tokio::time::timeout_at(briefly().into(), follower.ready()).await.is_err());
    cluster.cuts.heal();
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_can_send_but_not_receive_is_replaced() {
    let cluster = Cluster::new(5).await;
    let leader = cluster.leader().await;
    let others = cluster.all_but(&[leader]);
    cluster.cuts.cut(&others, &[leader]);
    cluster.save(others[0], 0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_querier_that_cannot_reach_the_leader_saves_through_another() {
    let cluster = Cluster::new(5).await;
    let leader = cluster.leader().await;
    let cut_off = leader % 5 + 1;
    cluster.cuts.separate(&[cut_off], &[leader]);
    cluster.save(cut_off, 0..3).await;
    assert!(cluster.at(cut_off).answer("id-2", long_deadline()).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_shown_by_a_querier_whose_tables_are_older() {
    let cluster = Cluster::new(5).await;
    let leader = cluster.leader().await;
    let cut_off = leader % 5 + 1;
    cluster.cuts.separate(&[cut_off], &[leader]);
    let revocation = Change::new().put(T, "k", "revoked");
    cluster.at(leader).change(revocation, long_deadline()).await.unwrap();
    cluster.save(leader, 0..1).await;
    let ledger = cluster.at(cut_off);
    assert!(ledger.answer("id-0", long_deadline()).await.unwrap().is_some());
    // It catches up if the lead happens to move.
    let knows = || ledger.get(T, "k").unwrap().is_some();
    assert!(ledger.answer_to_show("id-0", briefly()).await.is_err() || knows());
    assert!(ledger.evidence_to_show("id-0", briefly()).await.is_err() || knows());
    cluster.cuts.heal();
    assert!(ledger.answer_to_show("id-0", long_deadline()).await.unwrap().is_some() && knows());
}

#[tokio::test(flavor = "multi_thread")]
async fn three_queriers_save_only_while_all_three_are_up() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..2).await;
    cluster.stop(&[3]).await;
    assert!(cluster.at(1).save(record(2), briefly()).await.is_err());
    assert!(cluster.at(1).change(Change::new().put(T, "k", "v"), long_deadline()).await.is_ok());
    cluster.start(&[3]).await;
    cluster.save(1, 2..3).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fewer_than_three_queriers_never_save() {
    for size in [1, 2] {
        let cluster = Cluster::new(size).await;
        let refusal = cluster.at(1).save(record(0), long_deadline()).await.unwrap_err();
        assert!(refusal.reason.contains("needs 3 queriers"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_newest_first_and_can_be_searched_and_paged() {
    let cluster = Cluster::new(3).await;
    cluster.save(1, 0..20).await;
    let page = async |filter: HistoryFilter| {
        let page = cluster.at(2).history(filter).await.unwrap();
        (page.items.iter().map(|item| item.summary.count.unwrap()).collect::<Vec<_>>(), page.next)
    };
    cluster.assert_all_hold(0..20).await;
    let filter = HistoryFilter {
        text: Some("patch == 1".into()),
        asker: Some("bob".into()),
        limit: 3,
        ..Default::default()
    };
    let (first, next) = page(filter.clone()).await;
    assert_eq!(first, [19, 13, 7]);
    assert_eq!(page(HistoryFilter { before: next, ..filter }).await, (vec![1], None));
    assert_eq!(
        page(HistoryFilter { text: Some("id-4".into()), ..Default::default() }).await.0,
        [4]
    );
    assert!(
        page(HistoryFilter { status: Some("suspect".into()), ..Default::default() })
            .await
            .0
            .is_empty()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_without_the_secret_is_refused() {
    let cluster = Cluster::new(1).await;
    assert!(cluster.operator().statuses().await[&1].is_ok());
    let stranger = Operator::new(cluster.addresses.clone(), PeerTls::from_secrets(&[8; 32], &[]));
    assert!(stranger.statuses().await[&1].is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_on_two_disks_is_not_shown_until_it_reaches_the_third() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..1).await;
    let leader = cluster.leader().await;
    let third = leader % 3 + 1;
    let two = cluster.all_but(&[third]);
    cluster.cuts.separate(&[third], &two);
    assert!(cluster.at(leader).save(record(1), briefly()).await.is_err());
    for id in two {
        let ledger = cluster.at(id);
        ledger.sync(long_deadline()).await.unwrap();
        assert_eq!(ledger.history(HistoryFilter::default()).await.unwrap().items.len(), 1);
        assert_eq!(ledger.answers_from(0, 10).await.unwrap().answers.len(), 1);
        assert!(ledger.answer("id-0", long_deadline()).await.unwrap().is_some());
        assert!(!matches!(ledger.answer("id-1", briefly()).await, Ok(Some(_))));
        eventually("it says that it cannot save", || {
            ledger.saving_status().reason.filter(|why| why.contains("needs 3"))
        })
        .await;
    }
    cluster.cuts.heal();
    cluster.save(1, 1..2).await;
    cluster.assert_all_hold(0..2).await;
    let can_save = || cluster.running().values().all(|it| it.saving_status().ready).then_some(());
    eventually("all can save again", can_save).await;

    // What was saved can still be read with one down, and after a restart.
    cluster.stop(&[1, 2, 3]).await;
    cluster.start(&[1]).await;
    assert!(cluster.at(1).answer("id-1", long_deadline()).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_save_under_a_known_id_is_confirmed_only_for_the_bytes_that_are_stored() {
    let cluster = Cluster::new(5).await;
    let save = async |record| cluster.at(2).save(record, long_deadline()).await.unwrap();
    for (number, bytes) in [(0, 4000), (1, 2 << 20)] {
        let first = record_with_evidence(number, bytes);
        assert_eq!(
            [save(first.clone()).await, save(first.clone()).await],
            [const { Saved::New }; 2]
        );
        let earlier = Saved::Earlier { id: first.summary.id.clone(), answer: first.answer.clone() };
        let other_evidence = record_with_evidence(9, bytes).evidence;
        let reworded = Record { answer: "{}".into(), ..first.clone() };
        for other in [reworded, Record { evidence: other_evidence, ..first.clone() }] {
            assert_eq!(save(other.clone()).await, earlier);
            assert_eq!(save(Record { key: None, ..other.clone() }).await, Saved::IdTaken);
            assert_eq!(save(Record { key: Some("free".into()), ..other }).await, Saved::IdTaken);
        }
        assert_eq!(
            save(Record { key: Some("free".into()), ..first.clone() }).await,
            Saved::IdTaken
        );
        let read = cluster.at(3).answer(&first.summary.id, long_deadline()).await.unwrap();
        assert_eq!(read, Some(first.answer));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_of_large_answers_ends_early_and_the_next_goes_on_from_there() {
    let cluster = Cluster::new(3).await;
    let ledger = cluster.at(cluster.leader().await);
    for number in 0..6 {
        let large = Record { answer: vec![b' '; PAGE_BYTES / 4].into(), ..record(number) };
        ledger.save(large, long_deadline()).await.unwrap();
    }
    ledger.sync(long_deadline()).await.unwrap();
    let page = |before| {
        ledger.history(HistoryFilter { before, max_bytes: Some(PAGE_BYTES), ..Default::default() })
    };
    let first = page(None).await.unwrap();
    let second = page(first.next).await.unwrap();
    assert_eq!((first.items.len(), second.items.len(), second.next), (4, 2, None));
    assert_eq!(ledger.answers_from(0, 1000).await.unwrap().answers.len(), 4);
}
