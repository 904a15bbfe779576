use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::consensus::{Command, Entry, Outcome, Types, Vote};
use crate::record::Packed;
use crate::{Change, Changed, Record, Summary};

struct Fresh;

impl StoreBuilder<Types, Log, Machine, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Machine), StorageError<Types>> {
        let (dir, store) = fresh();
        Ok((dir, Log::start(store.clone()), Machine::start(store)))
    }
}

fn fresh() -> (TempDir, Arc<Store>) {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), Arc::default()).unwrap();
    (dir, store)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_passes_openrafts_storage_suite() {
    Suite::test_all(Fresh).await.unwrap();
}

fn save(number: u64, key: &str) -> Command {
    let summary = Summary {
        id: number.to_string(),
        expression: "true".into(),
        asker: "ann".into(),
        status: "verified".into(),
        count: None,
        asked_at_ms: number,
    };
    let record = Record {
        key: Some(key.into()),
        summary,
        answer: "{}".into(),
        evidence: evidence(number).into(),
    };
    Command::Save(Arc::new(Packed::new(record).unwrap()))
}

fn evidence(number: u64) -> Vec<u8> {
    StdRng::seed_from_u64(number).random_iter().take(2000).collect()
}

fn apply(store: &Store, command: &Command) -> Outcome {
    let index = store.view().unwrap().head.applied.map_or(1, |applied| applied.index + 1);
    let log_id = LogId::new(Vote::new(1, 1).leader_id, index);
    let entry = Entry { log_id, payload: openraft::EntryPayload::Normal(command.clone()) };
    store.prepare(None, Some(entry.clone())).unwrap();
    store.apply(&entry).unwrap()
}

#[test]
fn a_change_that_is_proposed_twice_takes_effect_once() {
    let (_dir, store) = fresh();
    let command =
        Command::change(Change::new().expect("t", "k", None).put("t", "k", "v").append("log", "x"))
            .unwrap();
    assert_eq!([(); 2].map(|()| apply(&store, &command)), [Outcome::Changed(Changed::Done(1)); 2]);
    assert_eq!(store.view().unwrap().scan("log", &Default::default()).unwrap().len(), 1);
}

#[test]
fn a_copy_that_broke_off_is_resumed_and_does_not_change_what_the_log_does() {
    let ((_a, source), (_b, target)) = (fresh(), fresh());
    let log =
        [save(0, "k"), save(1, "k"), Command::Expire { before: 1 }, save(2, "k"), save(3, "other")];
    let outcomes = log.each_ref().map(|command| apply(&source, command));

    let view = Arc::new(source.view().unwrap());
    let mut copy_receiver = CopyReceiver::begin(&target, view.head.clone()).unwrap().unwrap();
    let piece = Pieces::new(view.clone(), copy_receiver.next_serial()).next(&source).unwrap();
    copy_receiver.accept(&target, piece).unwrap();
    drop(copy_receiver);

    assert!(CopyReceiver::begin(&target, view.head.clone()).unwrap().unwrap().has_every_answer());
    assert_eq!(log.each_ref().map(|command| apply(&target, command)), outcomes);
}

#[test]
fn sweeping_gives_the_space_of_expired_answers_back() {
    let (dir, store) = fresh();
    let evidence_bytes = || {
        let files = files_in(dir.path())
            .into_iter()
            .filter(|file| file.parent().unwrap().ends_with("blobs"));
        files.map(|file| file.metadata().unwrap().len()).sum::<u64>()
    };
    for number in 0..100 {
        apply(&store, &save(number, &number.to_string()));
        if number % 20 == 19 {
            store.rewrite_journal().unwrap();
        }
    }
    let before = evidence_bytes();
    apply(&store, &Command::Expire { before: 80 });
    Sweeper::default().step(&store).unwrap();
    // The head, and the five keys of each answer.
    assert_eq!(store.state.len().unwrap(), 1 + 20 * 5);
    assert!(evidence_bytes() < before / 4, "{} of {before} bytes are left", evidence_bytes());
}

#[test]
fn the_scrub_finds_damage_in_an_index_that_nobody_reads() {
    let (dir, store) = fresh();
    for number in 0..200 {
        apply(&store, &save(number, &number.to_string()));
    }
    store.rewrite_journal().unwrap();
    let scrub = || {
        let mut after = vec![0];
        while let Some(next) = store.view()?.check_some(&after)? {
            after = next;
        }
        Ok::<_, Fault>(())
    };
    let table = files_in(&dir.path().join("keyspaces/2/tables")).pop().unwrap();
    let middle = table.metadata().unwrap().len() / 2;
    fs::File::options().write(true).open(table).unwrap().write_all_at(b"rot", middle).unwrap();
    assert!(matches!(scrub(), Err(Fault::Damaged(_))));
}

/// A damaged store may fail to open, or seem older than it was. It must never return wrong data, or
/// lack an answer that its head lists.
#[test]
fn no_damage_to_any_file_goes_unnoticed() {
    let (original, store) = fresh();
    for number in 0..30 {
        apply(&store, &save(number, &number.to_string()));
        if number % 10 == 4 {
            store.rewrite_journal().unwrap();
        }
    }
    drop(store);
    // Opening trims the journal to what was written, so that the damage below lands on data.
    drop(Store::open(original.path(), Arc::default()).unwrap());

    let seeds = std::env::var("DAMAGE_SEEDS").map_or(50, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let dir = TempDir::new().unwrap();
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-R")
                .arg(original.path().join("."))
                .arg(dir.path())
                .status()
                .unwrap()
                .success()
        );
        let what = damage(dir.path(), &mut StdRng::seed_from_u64(seed));
        let Ok(store) = Store::open(dir.path(), Arc::default()) else { continue };
        let Ok(view) = store.view() else { continue };
        for number in 0..view.head.applied.map_or(0, |applied| applied.index) {
            if let Ok(found) = view.look_up(&Lookup::Evidence { id: number.to_string() }) {
                let found = found.map(|found| found.body.expand().unwrap());
                assert!(
                    found == Some(evidence(number).into()),
                    "seed {seed}: answer {number} after {what}"
                );
            }
        }
    }
}

fn damage(dir: &Path, random: &mut StdRng) -> String {
    let mut files = files_in(dir);
    files.retain(|file| file.metadata().unwrap().len() > 0);
    files.sort();
    let path = &files[random.random_range(0..files.len())];
    let file = fs::File::options().write(true).open(path).unwrap();
    let offset = random.random_range(0..file.metadata().unwrap().len());
    let (what, done) = match random.random_range(0..8) {
        0 => ("deleting", fs::remove_file(path)),
        1 => ("cutting", file.set_len(offset)),
        2 => ("zeroing", file.write_all_at(&[0; 512], offset)),
        3 | 4 => ("scribbling on", file.write_all_at(&random.random::<[u8; 16]>(), offset)),
        _ => ("changing a byte of", file.write_all_at(&[random.random()], offset)),
    };
    done.unwrap();
    format!("{what} {} at {offset}", path.display())
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}
