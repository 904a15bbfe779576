//! What holds for every call to a monitor's webhook.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use futures_util::future::join_all;
use tallyproof_serving::blocking::run_blocking;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;
use crate::heartbeat;
use crate::places::OF_A_URL;

/// Points the monitor at a new server that never replies, and gives each connection that it takes.
async fn point_at_a_hung_server(world: &World) -> UnboundedReceiver<TcpStream> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let webhook = format!("http://{}", listener.local_addr().unwrap());
    let (taken, connections) = unbounded_channel();
    std::thread::spawn(move || listener.incoming().flatten().try_for_each(|it| taken.send(it)));
    world.set(json!({ "where": "0 in ports", "webhook": webhook, "heartbeat_s": 1 })).await;
    connections
}

#[test]
fn a_hung_receiver_holds_few_calls_and_no_thread_of_questions_and_the_rest_follow_the_webhook() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(OF_A_URL / 2).enable_all().build().unwrap().block_on(async {
        let world = World::new().await;
        let mut old = point_at_a_hung_server(&world).await;
        let call = |_| heartbeat::attempt(&world.names.ledger, &world.webhooks, "m");
        let watch = async {
            let mut held = Vec::new();
            while held.len() < OF_A_URL {
                held.push(old.recv().await);
            }
            run_blocking(|| ()).await;
            let mut new = point_at_a_hung_server(&world).await;
            while held.len() < OF_A_URL + 5 {
                held.push(new.recv().await);
            }
        };
        tokio::select! {
            _ = join_all((0..OF_A_URL + 5).map(call)) => panic!("all went to the old server"),
            () = watch => {}
        }
    });
}

#[tokio::test]
async fn no_heartbeat_gives_a_state_that_may_be_a_backups() {
    let mut world = World::new().await;
    let mut calls = point_at_a_hung_server(&world).await;
    world.check(1, fleet_where(&[], No)).await;
    let mut is_sent = async |world: &World| {
        tokio::select! {
            _ = heartbeat::attempt(&world.names.ledger, &world.webhooks, "m") => false,
            _ = calls.recv() => true,
        }
    };
    world.commit(Mark::new(0).write(Change::new())).await;
    assert!(!is_sent(&world).await, "while the ledger is locked");
    world.commit(Mark { tokens_known: true, ..Mark::new(0) }.write(Change::new())).await;
    world.note_a_restore("first").await;
    assert!(!is_sent(&world).await, "before its first check");
    world.check(1, fleet_where(&[], No)).await;
    assert!(is_sent(&world).await);
}

#[tokio::test]
async fn an_owed_call_is_kept_for_its_day_however_many_events_follow() {
    let mut world = firing_at_a_webhook_that_hangs_up().await;
    let (ledger, key) = (world.names.ledger.clone(), numbered("m", 1));
    world.check(1, fleet_where(&[No, Yes], No)).await;
    let state = State { events: 5000, ..world.state() };
    world.commit(Change::new().put(STATES, "m", tables::encode(&state))).await;
    assert_eq!(world.check(1, fleet_where(&[Yes], No)).await, [EventType::Changed]);
    let mut owed: Event = tables::get(&ledger, EVENTS, &key).unwrap().expect("it is kept");

    owed.payload.timestamp -= Duration::from_hours(25);
    world.commit(Change::new().put(EVENTS, &key, tables::encode(&owed))).await;
    world.check(1, fleet_where(&[No, Yes], No)).await;
    assert!(ledger.get(EVENTS, &key).unwrap().is_none());
}
