//! Measures how long saves and calls stall when the leader's process is killed or frozen.
//!
//!     cargo run --release -p tallyproof-ledger --example failover -- KILL|STOP|NONE [TRIALS] [DELAY_MS] [CALLS]
//!
//! Five processes each save 60 kB about 20 times a second. Each follower also keeps CALLS calls going
//! (default 1), which take a second and return 1 MB. Like a querier, it has two threads for the ledger.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, thread};

use tallyproof_ledger::*;
use tokio::runtime::Builder;
use tokio::time::sleep;

const QUERIERS: NodeId = 5;

fn main() {
    let args: Vec<String> = env::args().collect();
    let number = |at: usize, default| args.get(at).map_or(default, |text| text.parse().unwrap());
    match args.get(1).map(String::as_str) {
        Some("querier") => {
            querier(&args[2], number(3, 0), number(4, 0), number(5, 0), number(6, 0))
        }
        Some(signal) => measure(signal, number(2, 10), number(3, 0), number(4, 1)),
        None => eprintln!("say KILL, STOP or NONE"),
    }
}

fn measure(signal: &str, trials: u64, delay_ms: u64, calls: u64) {
    let (dir, port) = (tempfile::tempdir().unwrap(), rand::random_range(10_000..30_000));
    let (sender, events) = mpsc::channel::<(NodeId, String)>();
    let start = |id: NodeId| -> Child {
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg("querier").arg(dir.path());
        command.args([id, port, delay_ms, calls].map(|number| number.to_string()));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (lines, sender) =
            (BufReader::new(child.stdout.take().unwrap()).lines(), sender.clone());
        thread::spawn(move || lines.map_while(Result::ok).try_for_each(|l| sender.send((id, l))));
        child
    };
    let send = |signal: &str, child: &Child| {
        Command::new("kill").args(["-s", signal, &child.id().to_string()]).status().unwrap();
    };
    let mut children: Vec<_> = (1..=QUERIERS).map(start).collect();
    for _ in 0..trials {
        thread::sleep(Duration::from_millis(rand::random_range(3000..3300)));
        events.try_iter().for_each(drop);
        let (leader, _) = events.iter().find(|(_, line)| line == "leading").unwrap();
        let child = &mut children[leader as usize - 1];
        let began = Instant::now();
        if signal != "NONE" {
            send(signal, child);
        }
        let (mut slowest_ms, mut lost_ms) = (0, None);
        while let Some(left) = Duration::from_millis(2500).checked_sub(began.elapsed()) {
            match events.recv_timeout(left).as_ref().map(|(_, line)| line.split_once(' ')) {
                Ok(Some(("saved", ms))) => slowest_ms = slowest_ms.max(ms.parse().unwrap()),
                Ok(Some(("lost", _))) => lost_ms = Some(began.elapsed().as_millis()),
                _ => {}
            }
        }
        let lost = lost_ms.map_or("no call failed".into(), |ms| format!("calls failed by {ms} ms"));
        println!("{signal}: slowest save {slowest_ms} ms, {lost}");
        if signal == "KILL" {
            child.wait().unwrap();
            *child = start(leader);
        } else {
            send("CONT", child);
        }
    }
    children.iter_mut().for_each(|child| _ = child.kill().and_then(|()| child.wait()));
}

struct Delay(Duration);

impl test_hooks::LinkFilter for Delay {
    fn passes(&self, _: NodeId, _: NodeId) -> bool {
        true
    }

    fn delay(&self, _: NodeId) -> Duration {
        self.0
    }
}

fn querier(dir: &str, id: NodeId, port: u64, delay_ms: u64, calls: u64) {
    let address = |id| format!("127.0.0.1:{}", port + id);
    let peers = (1..=QUERIERS).map(|id| (id, address(id))).collect();
    let (data_dir, listen) = (format!("{dir}/{id}").into(), address(id).parse().unwrap());
    let mut config = Config::new(id, data_dir, listen, peers, PeerTls::from_secrets(&[7; 32], &[]));
    config.link_filter = Some(Arc::new(Delay(Duration::from_millis(delay_ms))));
    let runtime = |n| Builder::new_multi_thread().worker_threads(n).enable_all().build().unwrap();
    let (own, api) = (runtime(2), runtime(3));
    let ledger = own.block_on(Ledger::open(config)).unwrap();
    let _entered = api.enter();
    ledger.serve_calls(async |_| (sleep(Duration::from_secs(1)).await, vec![0; 1 << 20]).1.into());
    (0..calls).for_each(|_| _ = api.spawn(keep_calling(ledger.clone())));
    api.spawn(keep_saving(ledger));
    // Ends with the process that started it.
    _ = std::io::stdin().read_line(&mut String::new());
    std::process::exit(0);
}

async fn keep_calling(ledger: Ledger) {
    loop {
        let Some(leader) = ledger.status().leader.filter(|&it| it != ledger.id()) else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        match ledger.call_peer(leader, "?".into(), Instant::now() + Duration::from_secs(4)).await {
            Ok(_) => {}
            Err(CallError::Lost(why)) => println!("lost {why}"),
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn keep_saving(ledger: Ledger) {
    ledger.ready().await;
    loop {
        let summary = Summary {
            id: format!("{:x}", rand::random::<u128>()),
            expression: "true".into(),
            asker: "failover".into(),
            status: "verified".into(),
            count: None,
            asked_at_ms: 0,
        };
        let evidence = rand::random_iter::<u8>().take(60_000).collect();
        let (record, began) =
            (Record { key: None, summary, answer: "{}".into(), evidence }, Instant::now());
        ledger.save(record, began + Duration::from_secs(60)).await.unwrap();
        println!("saved {}", began.elapsed().as_millis());
        if ledger.is_leader() {
            println!("leading");
        }
        sleep(Duration::from_millis(rand::random_range(0..100))).await;
    }
}
