//! A cluster whose queriers can be stopped, cut off, and given other disks.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyproof_ledger::*;
use tempfile::TempDir;

/// The timeout for events that must happen. It is generous, since the machine may be busy.
const TIMEOUT: Duration = Duration::from_secs(60);

pub const T: Table = Table::named("t");
pub const TOKENS: Table = Table::named("tokens");
pub const CHAIN: Table = Table::named("chain");

pub fn long_deadline() -> Instant {
    Instant::now() + TIMEOUT
}

/// The deadline for events that must not happen. It leaves time for a survey and an election.
pub fn briefly() -> Instant {
    Instant::now() + Duration::from_secs(4)
}

pub struct Cluster {
    running: BTreeMap<NodeId, Ledger>,
    pub addresses: BTreeMap<NodeId, String>,
    pub cuts: Arc<Cuts>,
    pub dir: TempDir,
}

#[derive(Default)]
pub struct Cuts(
    Mutex<HashSet<(NodeId, NodeId)>>,
    Mutex<Duration>,
    Mutex<BTreeMap<NodeId, Option<u32>>>,
);

impl test_hooks::LinkFilter for Cuts {
    fn passes(&self, from: NodeId, to: NodeId) -> bool {
        !self.0.lock().unwrap().contains(&(from, to))
    }

    fn delay(&self, _: NodeId) -> Duration {
        *self.1.lock().unwrap()
    }

    fn rate(&self, to: NodeId) -> Option<u32> {
        *self.2.lock().unwrap().get(&to)?
    }
}

impl Cuts {
    pub fn cut(&self, from: &[NodeId], to: &[NodeId]) {
        self.0
            .lock()
            .unwrap()
            .extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    pub fn separate(&self, these: &[NodeId], those: &[NodeId]) {
        self.cut(these, those);
        self.cut(those, these);
    }

    /// Heals every other cut in the same moment.
    pub fn isolate(&self, these: &[NodeId], those: &[NodeId]) {
        self.separate(these, those);
        self.0.lock().unwrap().retain(|(from, to)| these.contains(from) != these.contains(to));
    }

    pub fn set_delay(&self, one_way: Duration) {
        *self.1.lock().unwrap() = one_way;
    }

    pub fn limit(&self, to: &[NodeId], bytes_per_s: Option<u32>) {
        self.2.lock().unwrap().extend(to.iter().map(|id| (*id, bytes_per_s)));
    }

    pub fn heal(&self) {
        self.0.lock().unwrap().clear();
    }
}

impl Cluster {
    pub fn stopped(size: u64) -> Cluster {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env()
            .unwrap_or_else(|_| "error,tallyproof_ledger=info".into());
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        Cluster {
            running: BTreeMap::new(),
            addresses: (1..=size).map(|id| (id, free_address())).collect(),
            cuts: Arc::default(),
            dir: TempDir::new().unwrap(),
        }
    }

    pub async fn new(size: u64) -> Cluster {
        let mut cluster = Cluster::stopped(size);
        cluster.start(&cluster.ids()).await;
        cluster.ready().await;
        cluster
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.addresses.keys().copied().collect()
    }

    pub fn all_but(&self, left_out: &[NodeId]) -> Vec<NodeId> {
        self.ids().into_iter().filter(|id| !left_out.contains(id)).collect()
    }

    pub fn at(&self, id: NodeId) -> &Ledger {
        &self.running[&id]
    }

    pub fn running(&self) -> BTreeMap<NodeId, Ledger> {
        self.running.clone()
    }

    pub fn config(&self, id: NodeId) -> Config {
        let listen = self.addresses[&id].parse().unwrap();
        let config = Config::new(id, self.data_dir(id), listen, self.addresses.clone(), tls());
        Config { link_filter: Some(self.cuts.clone()), kept_log_entries: 16, ..config }
    }

    pub fn operator(&self) -> Operator {
        Operator::new(self.addresses.clone(), tls())
    }

    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.dir.path().join(format!("q{id}"))
    }

    pub async fn start(&mut self, ids: &[NodeId]) {
        self.start_with(ids, |config| config).await
    }

    pub async fn start_with(&mut self, ids: &[NodeId], edit: impl Fn(Config) -> Config) {
        for &id in ids {
            self.running.insert(id, Ledger::open(edit(self.config(id))).await.unwrap());
        }
    }

    pub async fn stop(&mut self, ids: &[NodeId]) {
        for id in ids {
            self.running.remove(id).unwrap().shutdown().await;
        }
    }

    pub async fn ready(&self) {
        for (id, ledger) in &self.running {
            let ready = tokio::time::timeout(TIMEOUT, ledger.ready()).await;
            assert!(ready.is_ok(), "querier {id} never became ready: {:?}", ledger.status());
        }
    }

    pub async fn leader(&self) -> NodeId {
        let find = || self.running.iter().find(|(id, ledger)| ledger.status().leader == Some(**id));
        eventually("a leader is elected", || find().map(|(id, _)| *id)).await
    }

    pub async fn save(&self, at: NodeId, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            assert_eq!(
                self.at(at).save(record(number), long_deadline()).await.unwrap(),
                Saved::New
            );
        }
    }

    /// Every running querier reads these back, and holds them on its own disk.
    pub async fn assert_all_hold(&self, numbers: std::ops::Range<u64>) {
        self.ready().await;
        for ledger in self.running.values() {
            ledger.sync(long_deadline()).await.unwrap();
            assert_eq!(ledger.status().answers, numbers.end - numbers.start);
            for Record { summary, answer, evidence, .. } in numbers.clone().map(record) {
                assert_eq!(
                    ledger.answer(&summary.id, long_deadline()).await.unwrap(),
                    Some(answer)
                );
                assert_eq!(
                    ledger.evidence(&summary.id, long_deadline()).await.unwrap(),
                    Some(evidence)
                );
            }
        }
    }

    pub fn wipe(&self, ids: &[NodeId]) {
        ids.iter().for_each(|&id| fs::remove_dir_all(self.data_dir(id)).unwrap());
    }

    pub fn keep_disk(&self, id: NodeId) {
        copy_dir(&self.data_dir(id), &self.data_dir(id).with_extension("old"));
    }

    pub fn put_back_kept_disk(&self, id: NodeId) {
        self.wipe(&[id]);
        fs::rename(self.data_dir(id).with_extension("old"), self.data_dir(id)).unwrap();
    }
}

pub async fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = long_deadline();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(Instant::now() < deadline, "it never happened that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn await_reason(ledger: &Ledger, words: &str) {
    eventually(&format!("it says {words:?}"), || {
        ledger.status().reason.filter(|why| why.contains(words))
    })
    .await;
}

pub async fn await_reading(kept: &Path) {
    eventually("it has been read", || kept.join("answers-are-saved").exists().then_some(())).await;
}

pub fn record(number: u64) -> Record {
    record_with_evidence(number, 4000)
}

pub fn record_with_evidence(number: u64, bytes: usize) -> Record {
    let mut evidence = vec![0; bytes];
    blake3::Hasher::new().update(&number.to_be_bytes()).finalize_xof().fill(&mut evidence);
    Record {
        key: Some(format!("key-{number}")),
        summary: Summary {
            id: format!("id-{number}"),
            expression: format!("Patch == {}", number % 3),
            asker: if number.is_multiple_of(2) { "ann" } else { "bob" }.into(),
            status: "verified".into(),
            count: Some(number),
            asked_at_ms: number,
        },
        answer: Bytes::from(format!("{{\"count\": {number}}}")),
        evidence: evidence.into(),
    }
}

pub fn tls() -> PeerTls {
    PeerTls::from_secrets(&[7; 32], &[])
}

/// A port that nothing takes while its querier is stopped. It is below the ephemeral range, and
/// apart from those of the lab and the fleet tests. A process claims a block at a time, by holding
/// its first UDP port.
pub fn free_address() -> String {
    const BLOCK: u16 = 16;
    static CLAIMS: Mutex<(Vec<UdpSocket>, Vec<u16>)> = Mutex::new((Vec::new(), Vec::new()));
    let (claims, ports) = &mut *CLAIMS.lock().unwrap();
    loop {
        if let Some(port) = ports.pop() {
            if TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok() {
                return format!("127.0.0.1:{port}");
            }
        } else {
            let first = rand::random_range(16_384 / BLOCK..24_000 / BLOCK) * BLOCK;
            if let Ok(claim) = UdpSocket::bind((Ipv4Addr::LOCALHOST, first)) {
                claims.push(claim);
                ports.extend(first..first + BLOCK);
            }
        }
    }
}

pub fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Not with `cp`: a child process holds every test's ports and locks until it has started.
pub fn copy_dir(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in fs::read_dir(from).unwrap().map(|entry| entry.unwrap().path()) {
        let copy = to.join(path.file_name().unwrap());
        if path.is_dir() { copy_dir(&path, &copy) } else { copy_file(&path, &copy) }
    }
}

/// A journal ends in a hole of 64 MB. Writing those out would hold up the other tests' syncs.
fn copy_file(from: &Path, to: &Path) {
    const ZEROS: [u8; 4096] = [0; 4096];
    let bytes = fs::read(from).unwrap();
    let holes = bytes.rchunks(ZEROS.len()).take_while(|it| **it == ZEROS).count();
    fs::write(to, &bytes[..bytes.len() - holes * ZEROS.len()]).unwrap();
    fs::File::options().write(true).open(to).unwrap().set_len(bytes.len() as u64).unwrap();
    fs::set_permissions(to, fs::metadata(from).unwrap().permissions()).unwrap();
}
