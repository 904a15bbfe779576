use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use tallyproof_ledger::*;
use tokio::sync::Barrier;
use tokio::task::JoinHandle;

use crate::rig::*;

/// The leader and a follower, once everyone agrees on them.
pub async fn roles(cluster: &Cluster) -> (NodeId, NodeId) {
    let leader = eventually("all follow one leader", || {
        let leaders: Vec<_> = cluster.running().values().map(|at| at.status().leader).collect();
        leaders[0].filter(|_| leaders.iter().all(|leader| *leader == leaders[0]))
    })
    .await;
    (leader, *cluster.running().keys().find(|id| **id != leader).unwrap())
}

fn serve_own_id(cluster: &Cluster) {
    for (id, ledger) in cluster.running() {
        ledger
            .serve_calls(move |request| async move { [&request[..], &[id as u8]].concat().into() });
    }
}

/// A call whose handler has started and never ends.
struct Endless {
    call: JoinHandle<Result<Bytes, CallError>>,
    /// The handler's future holds the other reference.
    running: std::sync::Weak<()>,
}

impl Endless {
    async fn start(
        cluster: &Cluster,
        leader: NodeId,
        caller: NodeId,
        deadline: Instant,
    ) -> Endless {
        let (started, mut starts) = tokio::sync::mpsc::unbounded_channel();
        cluster.at(leader).serve_calls(move |_| {
            let held = Arc::new(());
            started.send(Arc::downgrade(&held)).unwrap();
            async move { (std::future::pending().await, held).0 }
        });
        let caller = cluster.at(caller).clone();
        let mut call =
            tokio::spawn(async move { caller.call_peer(leader, Bytes::new(), deadline).await });
        tokio::select! {
            running = starts.recv() => Endless { call, running: running.unwrap() },
            result = &mut call => panic!("the call ended before its handler began: {result:?}"),
        }
    }

    async fn error(self) -> CallError {
        let error = self.call.await.unwrap().unwrap_err();
        eventually("the handler is dropped", || (self.running.strong_count() == 0).then_some(()))
            .await;
        error
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_runs_at_the_querier_that_it_names_once_that_has_a_handler() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let call = |id| cluster.at(id).call_peer(leader, Bytes::from_static(b"?"), long_deadline());
    assert!(matches!(call(follower).await, Err(CallError::Refused(_))), "there is no handler yet");
    serve_own_id(&cluster);
    for id in cluster.all_but(&[leader]) {
        assert_eq!(call(id).await.unwrap(), [b'?', leader as u8][..]);
        assert!(!cluster.at(id).is_leader());
    }
    assert!(cluster.at(leader).is_leader());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_fails_when_the_leader_dies_and_the_next_reaches_its_successor() {
    let mut cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let endless = Endless::start(&cluster, leader, follower, long_deadline()).await;
    cluster.stop(&[leader]).await;
    assert!(matches!(endless.error().await, CallError::Lost(_)));

    let mut seen = cluster.at(follower).watch_leader();
    seen.wait_for(|now| now.is_some_and(|id| id != leader)).await.unwrap();
    let (successor, follower) = roles(&cluster).await;
    serve_own_id(&cluster);
    let reply = cluster.at(follower).call_peer(successor, Bytes::new(), long_deadline()).await;
    assert_eq!(reply.unwrap(), [successor as u8][..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_outlasts_a_handover_if_the_old_leader_still_works_at_it() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let (old, successor) = (cluster.at(leader).clone(), cluster.all_but(&[leader, follower])[2]);
    let seen = cluster.at(follower).watch_leader();
    cluster.at(leader).serve_calls(move |request| {
        let (old, mut seen) = (old.clone(), seen.clone());
        async move {
            old.hand_over(successor).await;
            seen.wait_for(|now| now.is_some_and(|id| id != leader)).await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
            request
        }
    });
    assert_eq!(
        cluster.at(follower).call_peer(leader, "?".into(), long_deadline()).await.unwrap(),
        "?"
    );
    cluster.save(leader, 0..3).await;
    cluster.assert_all_hold(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_fails_when_the_leader_falls_silent_with_its_connections_open() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let endless = Endless::start(&cluster, leader, follower, long_deadline()).await;
    cluster.cuts.separate(&[leader], &cluster.all_but(&[leader]));
    let (cut_at, error) = (Instant::now(), endless.error().await);
    assert!(matches!(&error, CallError::Lost(_)), "{error}");
    assert!(cut_at.elapsed() < Duration::from_secs(20), "the silence did not end it: {error}");
    cluster.at(leader).watch_leader().wait_for(|now| *now != Some(leader)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_fails_when_its_caller_cannot_be_heard() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    serve_own_id(&cluster);
    let call = || cluster.at(follower).call_peer(leader, Bytes::new(), long_deadline());
    call().await.unwrap();
    // Only the request is lost, so the leader's heartbeats go on.
    cluster.cuts.cut(&[follower], &[leader]);
    let (result, ()) = tokio::join!(biased; call(), async { cluster.cuts.heal() });
    assert!(matches!(result, Err(CallError::Lost(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_call_lasts_until_its_deadline_and_then_its_handler_is_cancelled() {
    let cluster = Cluster::new(3).await;
    let (leader, follower) = roles(&cluster).await;
    let endless = Endless::start(&cluster, leader, follower, briefly()).await;
    assert_eq!(endless.error().await, CallError::TimedOut);
}

#[tokio::test(flavor = "multi_thread")]
async fn dropping_a_call_cancels_its_handler() {
    let cluster = Cluster::new(3).await;
    let (leader, follower) = roles(&cluster).await;
    let Endless { call, running } =
        Endless::start(&cluster, leader, follower, long_deadline()).await;
    call.abort();
    eventually("the handler is dropped", || (running.strong_count() == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn saves_go_on_while_two_hundred_calls_run_and_each_gets_its_own_megabyte() {
    const CALLS: usize = 200;
    let cluster = Cluster::new(5).await;
    let (leader, _) = roles(&cluster).await;
    let (release, started) = (Arc::new(Barrier::new(CALLS + 1)), Arc::new(AtomicUsize::new(0)));
    cluster.at(leader).serve_calls({
        let (release, started) = (release.clone(), started.clone());
        move |request| {
            started.fetch_add(1, SeqCst);
            let release = release.clone();
            async move {
                release.wait().await;
                vec![request[0]; 1 << 20].into()
            }
        }
    });
    let followers = cluster.all_but(&[leader]);
    let calls = join_all((0..CALLS).map(async |number| {
        let caller = cluster.at(followers[number % followers.len()]);
        let reply =
            caller.call_peer(leader, vec![number as u8].into(), long_deadline()).await.unwrap();
        assert!(reply == vec![number as u8; 1 << 20]);
    }));
    let saves = async {
        eventually("all calls run at once", || (started.load(SeqCst) == CALLS).then_some(())).await;
        cluster.save(followers[0], 0..10).await;
        release.wait().await;
        cluster.save(followers[0], 10..20).await;
    };
    tokio::join!(calls, saves);
    assert_eq!(started.load(SeqCst), CALLS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_blocks_its_runtime_holds_up_no_save() {
    let cluster = Cluster::new(3).await;
    let (leader, follower) = roles(&cluster).await;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let own = builder.worker_threads(1).thread_name("handler").enable_all().build().unwrap();
    let (began, mut begins) = tokio::sync::mpsc::unbounded_channel();
    let release = Arc::new(std::sync::Barrier::new(2));
    {
        let (_entered, release) = (own.enter(), release.clone());
        cluster.at(leader).serve_calls(move |request| {
            began.send(std::thread::current().name().map(String::from)).unwrap();
            release.wait();
            async { request }
        });
    }
    let saves = async {
        let thread = begins.recv().await.unwrap();
        cluster.save(follower, 0..5).await;
        release.wait();
        thread
    };
    let (_, thread) =
        tokio::join!(cluster.at(follower).call_peer(leader, Bytes::new(), long_deadline()), saves);
    own.shutdown_background();
    assert_eq!(thread.as_deref(), Some("handler"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delay_between_queriers_applies_to_calls_and_saves() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    serve_own_id(&cluster);
    let delay = Duration::from_millis(25);
    cluster.cuts.set_delay(delay);
    for _ in 0..2 {
        let began = Instant::now();
        cluster.at(follower).call_peer(leader, Bytes::new(), long_deadline()).await.unwrap();
        assert!(began.elapsed() >= 2 * delay);
    }
    let began = Instant::now();
    cluster.save(follower, 0..1).await;
    assert!(began.elapsed() >= 4 * delay, "to the leader, to its followers, and back twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_queriers_call_and_tell_each_other_with_no_leader() {
    let mut cluster = Cluster::new(5).await;
    cluster.stop(&[3, 4, 5]).await;
    let (sender, mut told) = tokio::sync::mpsc::unbounded_channel();
    cluster.at(2).listen(move |from, message| sender.send((from, message)).unwrap());
    cluster.at(2).serve_calls(async |request| request);
    while told.is_empty() {
        cluster.at(1).tell(2, "here".into()).await;
    }
    assert_eq!(told.recv().await, Some((1, "here".into())));
    assert_eq!(cluster.at(1).call_peer(2, "?".into(), long_deadline()).await, Ok("?".into()));

    cluster.cuts.cut(&[2], &[1]);
    for silent_or_down in [2, 3] {
        let reply = cluster.at(1).call_peer(silent_or_down, "?".into(), long_deadline()).await;
        assert!(matches!(reply, Err(CallError::Lost(_))), "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn many_open_calls_end_once_a_silent_leader_has_a_successor() {
    const CALLS: usize = 300;
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let started = Arc::new(AtomicUsize::new(0));
    cluster.at(leader).serve_calls({
        let started = started.clone();
        move |_| {
            started.fetch_add(1, SeqCst);
            std::future::pending()
        }
    });
    // They begin ten at a time, since all their handshakes at once can cost the leader its place.
    let call = async |number: usize| {
        let is_due = || (started.load(SeqCst) + 10 > number).then_some(());
        eventually("the earlier calls run", is_due).await;
        cluster.at(follower).call_peer(leader, Bytes::new(), long_deadline()).await
    };
    let freeze = async {
        eventually("all calls run", || (started.load(SeqCst) == CALLS).then_some(())).await;
        cluster.cuts.separate(&[leader], &cluster.all_but(&[leader]));
        let mut seen = cluster.at(follower).watch_leader();
        seen.wait_for(|now| now.is_some_and(|id| id != leader)).await.unwrap();
        Instant::now()
    };
    let (results, elected) = tokio::join!(join_all((0..CALLS).map(call)), freeze);
    assert!(results.iter().all(|result| matches!(result, Err(CallError::Lost(_)))));
    assert!(elected.elapsed() < Duration::from_secs(10));
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_queue_at_a_busy_querier_end_when_it_later_falls_silent() {
    let cluster = Cluster::new(3).await;
    // Nothing drives this runtime, so the calls get no reply while the pulses go on.
    let stalled = tokio::runtime::Builder::new_current_thread().build().unwrap();
    {
        let _entered = stalled.enter();
        cluster.at(2).serve_calls(async |request| request);
    }
    let call = async |number: u32| {
        tokio::time::sleep(number * Duration::from_millis(20)).await;
        cluster.at(1).call_peer(2, Bytes::new(), long_deadline()).await
    };
    let freeze = async {
        tokio::time::sleep(Duration::from_secs(8)).await;
        cluster.cuts.separate(&[2], &[1, 3]);
        Instant::now()
    };
    let (results, frozen) = tokio::join!(join_all((0..300).map(call)), freeze);
    stalled.shutdown_background();
    assert!(results.iter().all(|result| matches!(result, Err(CallError::Lost(_)))));
    assert!(frozen.elapsed() < Duration::from_secs(20));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_fails_when_its_link_is_cut_in_the_middle_of_a_reply() {
    let cluster = Cluster::new(3).await;
    let started = Arc::new(AtomicUsize::new(0));
    cluster.at(2).serve_calls({
        let started = started.clone();
        move |_| {
            started.fetch_add(1, SeqCst);
            std::future::pending()
        }
    });
    let mut call = std::pin::pin!(cluster.at(1).call_peer(2, Bytes::new(), long_deadline()));
    tokio::select! {
        result = &mut call => panic!("{result:?}"),
        () = eventually("the call runs", || (started.load(SeqCst) == 1).then_some(())) => {}
    }
    // The call is not polled meanwhile, so a message has begun to arrive, and is never read whole.
    tokio::time::sleep(Duration::from_millis(300)).await;
    cluster.cuts.separate(&[2], &[1, 3]);
    let result = call.await;
    assert!(matches!(result, Err(CallError::Lost(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_outlasts_a_freeze_that_deposes_the_leader() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let (old, successor) = (cluster.at(leader).clone(), cluster.all_but(&[leader, follower])[2]);
    let (thaw, thawed) = std::sync::mpsc::channel();
    let thawed = Arc::new(std::sync::Mutex::new(thawed));
    cluster.at(leader).serve_calls(move |request| {
        let (old, thawed) = (old.clone(), thawed.clone());
        async move {
            old.hand_over(successor).await;
            tokio::task::block_in_place(|| thawed.lock().unwrap().recv().ok());
            request
        }
    });
    let mut call =
        std::pin::pin!(cluster.at(follower).call_peer(leader, "?".into(), long_deadline()));
    let mut seen = cluster.at(follower).watch_leader();
    let frozen = async {
        seen.wait_for(|now| now.is_some_and(|id| id != leader)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    tokio::select! {
        reply = &mut call => panic!("it ended before the thaw: {reply:?}"),
        () = frozen => thaw.send(()).unwrap(),
    }
    assert_eq!(call.await, Ok("?".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_waits_its_turn_outlasts_an_election_while_other_calls_are_heard() {
    const OTHERS: usize = 50;
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    let (old, successor) = (cluster.at(leader).clone(), cluster.all_but(&[leader, follower])[2]);
    let (seen, all) = (cluster.at(follower).watch_leader(), Arc::new(Barrier::new(OTHERS + 1)));
    cluster.at(leader).serve_calls(move |request| {
        let (old, mut seen, all) = (old.clone(), seen.clone(), all.clone());
        async move {
            all.wait().await;
            if !request.is_empty() {
                old.hand_over(successor).await;
                seen.wait_for(|now| now.is_some_and(|id| id != leader)).await.unwrap();
                // Its connection is silent meanwhile.
                tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(1)));
            }
            all.wait().await;
            request
        }
    });
    let call = async |number| {
        let request = if number == 0 { "?" } else { "" };
        let reply = cluster.at(follower).call_peer(leader, request.into(), long_deadline()).await;
        assert_eq!(reply, Ok(request.into()));
    };
    join_all((0..=OTHERS).map(call)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_has_not_heard_its_quorum_lately_refuses_no_call() {
    let cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    serve_own_id(&cluster);
    cluster.cuts.cut(&cluster.all_but(&[leader, follower]), &[leader]);
    cluster.at(leader).watch_leader().wait_for(|now| *now != Some(leader)).await.unwrap();
    let reply = cluster.at(follower).call_peer(leader, Bytes::new(), long_deadline()).await;
    assert!(!matches!(reply, Err(CallError::Refused(_))), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handover_to_a_querier_that_is_down_ends_in_an_election() {
    let mut cluster = Cluster::new(5).await;
    let (leader, follower) = roles(&cluster).await;
    cluster.stop(&[follower]).await;
    cluster.at(leader).hand_over(follower).await;
    cluster.save(leader, 0..3).await;
}
