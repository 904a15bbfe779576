use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::consensus::{Command, Entry, Outcome, Types, Vote};
use crate::record::Packed;
use crate::{Change, Changed, Record, Summary, Table};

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
    let entry = Entry { log_id, payload: EntryPayload::Normal(command.clone()) };
    store.prepare(None, Some(entry.clone())).unwrap();
    store.apply(&entry).unwrap()
}

#[test]
fn a_change_that_is_proposed_twice_takes_effect_once() {
    let (_dir, store) = fresh();
    let command = Command::change(
        Change::new()
            .expect(Table::named("t"), "k", None)
            .put(Table::named("t"), "k", "v")
            .append(Table::named("log"), "x"),
    )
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

/// A closed store with some answers in its files, and some only in its journal.
fn closed_store() -> TempDir {
    let (dir, store) = fresh();
    for number in 0..10 {
        apply(&store, &save(number, &number.to_string()));
        if number == 4 {
            store.rewrite_journal().unwrap();
        }
    }
    drop(store);
    dir
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Where `part` is, each time that it occurs.
fn places(bytes: &[u8], part: &[u8]) -> Vec<usize> {
    let windows = bytes[..bytes.len().min(1 << 20)].windows(part.len()).enumerate();
    windows.filter(|(_, window)| *window == part).map(|(at, _)| at).collect()
}

/// Where the batch that applied this answer starts, and where its evidence is.
fn batch_of(journal: &[u8], number: u64) -> (usize, usize) {
    let inside = *places(journal, &evidence(number)[..32]).last().unwrap();
    (places(&journal[..inside], b"FJL\x03").last().unwrap() + 4, inside)
}

fn is_damaged(dir: &TempDir) -> bool {
    matches!(Store::open(dir.path(), Arc::default()), Err(Fault::Damaged(_)))
}

#[test]
fn damage_that_would_abort_a_compaction_is_found_on_opening() {
    let dir = closed_store();
    edit(&files_in(&dir.path().join("keyspaces/2/tables"))[0], |table| {
        let entry = places(table, b"linked_blob_files")[0] - 18;
        let section = u64::from_le_bytes(*table[entry..].first_chunk().unwrap());
        table[section as usize + 6] ^= 1;
    });
    assert!(is_damaged(&dir));
}

#[test]
fn a_store_that_has_files_of_data_but_no_journal_is_damaged() {
    let dir = closed_store();
    fs::remove_file(dir.path().join("0.jnl")).unwrap();
    assert!(is_damaged(&dir));
}

#[test]
fn a_damaged_count_of_sections_is_found_before_it_is_allocated() {
    for kind in ["tables", "blobs"] {
        let dir = closed_store();
        edit(&files_in(&dir.path().join("keyspaces/2").join(kind))[0], |file| {
            let contents = u64::from_le_bytes(*file[file.len() - 16..].first_chunk().unwrap());
            file[contents as usize + 7] ^= 0xff;
        });
        assert!(is_damaged(&dir), "{kind}");
    }
}

#[test]
fn a_wrong_sequence_number_in_the_journal_is_damage() {
    for (number, byte) in [(7, 2), (9, 7)] {
        let dir = closed_store();
        edit(&dir.path().join("0.jnl"), |journal| {
            let (start, _) = batch_of(journal, number);
            journal[start + 5 + byte] ^= 0x40;
        });
        assert!(is_damaged(&dir), "byte {byte} of answer {number}");
    }
}

#[test]
fn torn_writes_that_were_never_synced_are_dropped() {
    for later_writes in [0, 3] {
        let dir = closed_store();
        let store = Store::open(dir.path(), Arc::default()).unwrap();
        apply(&store, &save(10, "10"));
        (0..later_writes).for_each(|_| store.log.insert(keys::DUMMY_WRITE, []).unwrap());
        drop(store);
        edit(&dir.path().join("0.jnl"), |journal| {
            let (_, inside) = batch_of(journal, 10);
            journal[inside..][..512].fill(0);
        });
        let store = Store::open(dir.path(), Arc::default()).unwrap();
        assert_eq!(store.view().unwrap().head.serials, 0..10);
        assert_eq!(store.position().1.unwrap().index, 11);
    }
}

#[test]
fn a_write_that_slips_in_after_a_compaction_and_a_sync_may_be_torn() {
    let (dir, store) = fresh();
    apply(&store, &save(0, "0"));
    store.rewrite_journal().unwrap();
    apply(&store, &save(1, "1"));
    store.state.major_compact().unwrap();
    store.sync_and_mark().unwrap();
    store.state.insert("late", evidence(2)).unwrap();
    // Another thread's write can come between a sync and its mark.
    store.log.insert(keys::SYNCED, store.log.get(keys::SYNCED).unwrap().unwrap()).unwrap();
    drop(store);
    edit(&dir.path().join("0.jnl"), |journal| {
        let (start, inside) = batch_of(journal, 2);
        let first_mark = places(&journal[..start - 4], b"FJL\x03").last().unwrap() + 4;
        journal[inside..][..512].fill(0);
        journal.drain(first_mark..start);
    });
    assert!(!is_damaged(&dir));
}

#[test]
fn a_store_that_a_crash_left_half_made_is_not_damaged() {
    for made in 1..=3 {
        let dir = TempDir::new().unwrap();
        for name in &["lock", "0.jnl", "version"][..made] {
            fs::write(dir.path().join(name), []).unwrap();
        }
        Store::open(dir.path(), Arc::default()).unwrap();
    }
    let dir = closed_store();
    fs::remove_dir_all(dir.path().join("keyspaces")).unwrap();
    fs::write(dir.path().join("version"), []).unwrap();
    assert!(is_damaged(&dir));
}

#[test]
fn damage_to_what_was_synced_does_not_pass_for_a_torn_write() {
    for at_its_start in [false, true] {
        let (dir, path) = (closed_store(), Path::new("0.jnl"));
        edit(&dir.path().join(path), |journal| {
            let (start, inside) = batch_of(journal, 7);
            journal[if at_its_start { start } else { inside }..][..512].fill(0);
        });
        assert!(is_damaged(&dir));
        let kept = fs::read(dir.path().join(path)).unwrap();
        assert!(!places(&kept, &evidence(9)[..32]).is_empty(), "later answers were cut off");
    }
}

#[test]
fn a_damaged_store_is_not_said_to_end_before_a_last_entry_that_cannot_be_read() {
    let (dir, store) = fresh();
    apply(&store, &save(0, "0"));
    let log_id = LogId::new(Vote::new(1, 1).leader_id, 2);
    let payload = EntryPayload::Normal(save(1, "1"));
    store.prepare(None, Some(Entry { log_id, payload })).unwrap();
    drop(store);
    edit(&dir.path().join("0.jnl"), |journal| {
        let (_, inside) = batch_of(journal, 1);
        journal[inside] ^= 1;
    });
    assert_eq!(Remains::of(dir.path()).unwrap().last, log_id);
}

/// Reading them all would outlast the sender's patience, once there are millions.
#[test]
fn a_copy_resumes_without_reading_the_answers_that_it_has() {
    let ((_a, source), (_b, target)) = (fresh(), fresh());
    (0..5).for_each(|number| _ = apply(&source, &save(number, &number.to_string())));
    let view = Arc::new(source.view().unwrap());
    let begin = || CopyReceiver::begin(&target, view.head.clone()).unwrap().unwrap();
    begin().accept(&target, Pieces::new(view.clone(), 0).next(&source).unwrap()).unwrap();
    // Only a reader of every label would notice this.
    target.state.remove(keys::numbered(keys::LABEL, 2)).unwrap();
    assert_eq!(begin().next_serial(), 5);
}

#[test]
fn an_entry_that_was_never_written_is_not_said_to_be_on_the_disk() {
    let (_dir, store) = fresh();
    apply(&store, &save(0, "0"));
    let log_id = LogId::new(Vote::new(1, 1).leader_id, 2);
    store.enqueue(&[Entry { log_id, payload: EntryPayload::Blank }]);
    assert_eq!([store.position().1, store.last_synced()].map(|it| it.unwrap().index), [2, 1]);
}

#[test]
fn an_entry_that_a_copy_has_overtaken_does_not_pass_for_another_history() {
    let ((_a, leader), (_b, follower)) = (fresh(), fresh());
    apply(&leader, &save(0, "0"));
    apply(&leader, &save(1, "1"));
    let log_id = LogId::new(Vote::new(0, 2).leader_id, 1);
    follower.hold(&[Entry { log_id, payload: EntryPayload::Normal(save(9, "9")) }]).unwrap();
    follower.take_in(Arc::new(leader.view().unwrap())).unwrap().finish(&follower).unwrap();
    let samples = |store: &Store| store.view().unwrap().samples([Place::Applied(1)]).len();
    assert_eq!([samples(&leader), samples(&follower)], [1, 0]);
}

fn rows_of(store: &Store) -> Vec<crate::Row> {
    store.view().unwrap().scan("t", &Default::default()).unwrap()
}

#[test]
fn a_store_comes_back_exactly_or_not_at_all_whatever_the_damage() {
    let ((dir, store), (_peer_dir, peer)) = (fresh(), fresh());
    let mut random = StdRng::seed_from_u64(1);
    for number in 0..120 {
        let (key, gone) = (random.random_range(0..40), random.random_range(0..40));
        let value = &evidence(number)[..random.random_range(0..2000)];
        let change = Change::new().put(Table::named("t"), &key.to_string(), value.to_vec());
        let change = Command::change(change.delete(Table::named("t"), &gone.to_string())).unwrap();
        for command in [save(number, &number.to_string()), change] {
            apply(&store, &command);
            (number < 60).then(|| apply(&peer, &command));
        }
        if [30, 70, 100].contains(&number) {
            store.rewrite_journal().unwrap();
        }
        if number == 70 {
            store.state.major_compact().unwrap();
        }
    }
    let (rows, last) = (rows_of(&store), store.position().1);
    Store::close(store);
    // As after a rotation, the journal starts long after the peer's state.
    let journal = dir.path().join("0.jnl");
    let bytes = fs::read(&journal).unwrap();
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    fs::write(&journal, &bytes[used * 3 / 4..used]).unwrap();

    let mut files = files_in(dir.path());
    files.retain(|file| file.metadata().unwrap().len() > 4096);
    files.sort();
    let mut exact = 0;
    const ROUNDS: usize = 40;
    for file in files.iter().cycle().take(ROUNDS) {
        let mut bytes = fs::read(file).unwrap();
        let place = random.random_range(0..bytes.len());
        bytes[place] ^= 1;
        fs::write(file, &bytes).unwrap();

        let (_new_dir, new) = fresh();
        let copy = new.take_in(Arc::new(peer.view().unwrap())).unwrap();
        copy.finish(&new).unwrap();
        let log = OldLog::of(dir.path()).unwrap();
        Ruins::of(dir.path()).rebuild(&new, log, peer.view().unwrap().head.applied, || ()).unwrap();
        new.view().unwrap().unapplied().unwrap().iter().for_each(|it| _ = new.apply(it).unwrap());
        let is_lost = fs::remove_file(dir.path().join("answers-are-lost")).is_ok();
        if new.position().1 == last {
            assert!(rows_of(&new) == rows, "wrong rows after damage to {file:?}");
            let view = new.view().unwrap();
            let evidence_of = |number: u64| {
                let found = view.look_up(&Lookup::Evidence { id: number.to_string() }).unwrap();
                found.map(|it| assert!(it.body.expand().unwrap() == evidence(number)))
            };
            assert_eq!((0..120).filter_map(evidence_of).count() < 120, is_lost);
            exact += usize::from(!is_lost);
        } else {
            let remains = Remains::of(dir.path()).unwrap();
            assert!(Some(remains.last) > new.position().1, "a loss in {file:?} went unnoticed");
        }
        bytes[place] ^= 1;
        fs::write(file, &bytes).unwrap();
    }
    println!("{exact} of {ROUNDS} came back exactly, from {} files", files.len());
    assert!(exact > ROUNDS / 2, "only {exact} came back");
}

/// A log in which each term has a blank entry, a mark and that many answers. The last `unapplied`
/// entries are only logged. Marks are taken from `marks` where it has them.
fn line_of(terms: &[(u64, u64)], unapplied: usize, marks: &mut BTreeMap<LogId, Command>) -> Line {
    let ((_dir, store), (_other_dir, leader)) = (fresh(), fresh());
    let mut entries = Vec::new();
    for &(term, answers) in terms {
        let leader_id = Vote::new(term, 1).leader_id;
        for step in 0..2 + answers {
            let log_id = LogId::new(leader_id, entries.len() as u64);
            let mark = || Command::change(leader.view().unwrap().next_mark(leader_id, true));
            let payload = match step {
                0 => EntryPayload::Blank,
                1 => EntryPayload::Normal(marks.entry(log_id).or_insert(mark().unwrap()).clone()),
                _ => EntryPayload::Normal(save(log_id.index, &log_id.to_string())),
            };
            entries.push(Entry { log_id, payload });
            leader.apply(entries.last().unwrap()).unwrap();
        }
    }
    store.hold(&entries).unwrap();
    entries[..entries.len() - unapplied].iter().for_each(|entry| _ = store.apply(entry).unwrap());
    store.view().unwrap().line().unwrap()
}

#[test]
fn a_change_of_leader_never_moves_the_end_of_a_term_back() {
    let (_dir, store) = fresh();
    let mark = || {
        let leader_id = Vote::new(1, 1).leader_id;
        Command::change(store.view().unwrap().next_mark(leader_id, false)).unwrap()
    };
    let first_term = || store.view().unwrap().terms().unwrap()[0];
    apply(&store, &mark());
    apply(&store, &save(1, "key"));
    let log_id = LogId::new(Vote::new(2, 2).leader_id, 3);
    store.apply(&Entry { log_id, payload: EntryPayload::Blank }).unwrap();
    let before_the_next_mark = first_term();
    apply(&store, &mark());
    assert_eq!(first_term(), before_the_next_mark);
    assert_eq!(first_term().last, 2);
}

#[test]
fn only_what_was_committed_makes_another_history() {
    let marks = &mut BTreeMap::new();
    let ours = line_of(&[(1, 2), (3, 2)], 0, marks);
    let mut has_parted =
        |terms: &[_], unapplied| line_of(terms, unapplied, marks).has_parted_from(&ours);
    assert!(!has_parted(&[], 0) && !has_parted(&[(1, 1)], 0), "it only lags");
    assert!(!has_parted(&[(1, 2), (3, 5), (4, 1)], 0), "it is only ahead");
    assert!(!has_parted(&[(1, 9)], 7), "its leader committed no more");
    assert!(!has_parted(&[(1, 2), (2, 0)], 2), "its leader committed nothing");
    assert!(has_parted(&[(1, 3)], 0), "it applied one more answer");
    assert!(has_parted(&[(1, 2), (2, 1)], 3), "its leader had committed its mark");
    assert!(has_parted(&[(1, 2), (9, 0)], 2), "it would win an election");
    marks.retain(|at, _| at.leader_id.term == 1);
    assert!(line_of(&[(1, 2), (3, 0)], 2, marks).has_parted_from(&ours), "a term was used twice");
}

#[test]
fn a_history_that_has_yet_to_commit_its_mark_is_seen_to_lack_an_answer() {
    let marks = &mut BTreeMap::new();
    let newer = line_of(&[(1, 3)], 0, marks);
    let running = |line| Line::running(line, None);
    assert!(running(line_of(&[(1, 2), (2, 0)], 1, marks)).does_without(&newer));
    assert!(!running(line_of(&[(1, 3), (2, 0)], 3, marks)).does_without(&newer));
    assert!(!line_of(&[(1, 2)], 0, marks).does_without(&newer));
    let longer = line_of(&[(1, 9)], 0, marks);
    assert!(running(line_of(&[(1, 2), (2, 1)], 0, marks)).does_without(&longer));
}

/// Whether a store whose last entry is `change` is told from one that has made `later` other changes
/// in its place, and has dropped its log. Neither has marks.
fn shows_after(change: Change, later: u64) -> bool {
    command_shows_after(Command::change(change).unwrap(), later)
}

fn command_shows_after(command: Command, later: u64) -> bool {
    let ((_dir, old), (_other_dir, new)) = (fresh(), fresh());
    apply(&old, &command);
    // Those in between make no difference.
    for index in [1, later] {
        let head = Head { changes: index - 1, ..new.view().unwrap().head };
        new.state.insert(keys::HEAD, encode(&head)).unwrap();
        let command = Command::change(Change::new().put(Table::named("t"), "k", "later")).unwrap();
        let log_id = LogId::new(Vote::new(2, 1).leader_id, index);
        new.apply(&Entry { log_id, payload: EntryPayload::Normal(command) }).unwrap();
    }
    let views = [old, new].map(|store| store.view().unwrap());
    let places = views.each_ref().map(|it| it.last_in_tables().unwrap()).concat();
    let [old, new] = views.map(|view| {
        let mut line = view.line().unwrap();
        line.add(view.samples(places.clone()));
        line
    });
    old.has_parted_from(&new)
}

#[test]
fn an_audited_change_of_another_history_shows_for_ever_and_any_other_while_receipts_last() {
    let change = || Change::new().put(Table::named("t"), "k", "v");
    assert!(shows_after(change().append(crate::AUDIT, "ann"), rows::KEPT_RECEIPTS + 1));
    assert!(shows_after(change(), rows::KEPT_RECEIPTS));
}

#[test]
fn an_answer_of_another_history_shows_for_ever_although_the_new_one_saves_none() {
    let mut packed = Packed::lost();
    packed.label.summary.id = "only there".into();
    assert!(command_shows_after(Command::Save(packed.into()), rows::KEPT_RECEIPTS + 1));
}

#[test]
fn any_change_of_another_history_shows_for_ever() {
    let shows =
        shows_after(Change::new().put(Table::named("t"), "k", "v"), rows::KEPT_RECEIPTS + 1);
    assert!(shows, "it passes for an old disk");
}
