//! The one way to write to the database, which keeps writers out of two traps in `fjall`.
//!
//! Each write to a full memtable queues a request for the worker, which blocks for good on its own
//! queue once that is full. And a writer that `fjall` holds back is never told that the worker has
//! died. So full memtables are sealed here, and writers wait here, short of `fjall`'s own limits.

use std::sync::{Mutex, MutexGuard};

use fjall::{AbstractTree, Keyspace, OwnedWriteBatch, PersistMode, Snapshot};

use super::{Fault, MEMTABLE_BYTES, POLL, Store};

/// `fjall` holds writers at four, and one write can seal one more.
const MAX_SEALED: usize = 2;
/// It also does at 30 runs in level 0, and each sealed memtable can add one.
const MAX_RUNS: usize = 25;

#[derive(Default)]
pub(super) struct Writes {
    turn: Mutex<()>,
    /// The database as it was before the batch that is being written.
    before: Mutex<Option<Snapshot>>,
}

impl Store {
    pub(super) fn commit(&self, batch: OwnedWriteBatch) -> Result<(), Fault> {
        if batch.is_empty() {
            return Ok(());
        }
        let _turn = self.turn_to_write()?;
        *self.before() = Some(self.database.snapshot());
        let committed = batch.commit();
        *self.before() = None;
        Ok(committed?)
    }

    pub(super) fn put(&self, keyspace: &Keyspace, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let mut batch = self.database.batch();
        batch.insert(keyspace, key, value);
        self.commit(batch)
    }

    /// A flush that ends in the middle of a batch would show a new snapshot half of that batch.
    pub(super) fn whole_snapshot(&self) -> Snapshot {
        let before = self.before();
        before.clone().unwrap_or_else(|| self.database.snapshot())
    }

    /// Writes everything that is only in the journal to new files. After a failed fsync, the kernel
    /// may mark pages clean that never reached the disk, so syncing the journal again proves
    /// nothing.
    pub fn rewrite_journal(&self) -> Result<(), Fault> {
        self.start_flush()?;
        self.await_worker(|| !self.is_flushing())
    }

    /// Flushes the memtables that keep an old journal file in use. Damage to an old journal would
    /// leave a hole in the data, whereas damage to the newest only rolls the disk back.
    pub fn retire_journals(&self) -> Result<(), Fault> {
        let is_due = self.database.journal_count() > 1 && !self.is_flushing();
        if is_due { self.start_flush() } else { Ok(()) }
    }

    fn start_flush(&self) -> Result<(), Fault> {
        let _turn = self.turn_to_write()?;
        self.log.rotate_memtable()?;
        self.state.rotate_memtable()?;
        Ok(())
    }

    fn is_flushing(&self) -> bool {
        self.log.sealed_memtable_count() + self.state.sealed_memtable_count() > 0
    }

    fn turn_to_write(&self) -> Result<MutexGuard<'_, ()>, Fault> {
        let turn = self.writes.turn.lock().map_err(|_| Fault::Background)?;
        for keyspace in [&self.log, &self.state] {
            if keyspace.tree.active_memtable().size() > MEMTABLE_BYTES {
                keyspace.rotate_memtable()?;
            }
            self.await_worker(|| {
                keyspace.sealed_memtable_count() <= MAX_SEALED
                    && keyspace.tree.l0_run_count() <= MAX_RUNS
            })?;
        }
        Ok(turn)
    }

    fn await_worker(&self, has_caught_up: impl Fn() -> bool) -> Result<(), Fault> {
        while !has_caught_up() {
            std::thread::sleep(POLL);
            // This fails once the worker has.
            self.database.persist(PersistMode::Buffer)?;
        }
        Ok(())
    }

    fn before(&self) -> MutexGuard<'_, Option<Snapshot>> {
        self.writes.before.lock().expect("no panic under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};
    use std::time::Duration;
    use std::{fs, thread};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Runs `write` while a flush hangs, until it ends or is held back. `then` comes before the flush
    /// goes on.
    fn write_while_a_flush_hangs(
        write: impl Fn(&Store) -> Result<(), Fault> + Send + 'static,
        then: impl FnOnce(&Store),
    ) -> Result<(), Fault> {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Arc::default()).unwrap();
        let hang = store.log.tree.get_flush_lock();
        store.put(&store.log, b"x", b"").and_then(|()| store.start_flush()).unwrap();
        let (writer, (wrote, writes), (ended, end)) =
            (store.clone(), mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            let all = (0..3000).try_for_each(|_| write(&writer).map(|()| _ = wrote.send(())));
            ended.send(all.and_then(|()| writer.rewrite_journal()))
        });
        while writes.recv_timeout(Duration::from_secs(2)).is_ok() {}
        then(&store);
        drop(hang);
        end.recv_timeout(TIMEOUT).expect("the writer is never let go")
    }

    #[test]
    fn writers_wait_for_a_slow_flush_in_place_of_filling_memory_and_its_queue() {
        let write = |store: &Store| store.put(&store.log, b"x", &[1; 20_000]);
        let check =
            |store: &Store| assert!(store.database.write_buffer_size() < 4 * MEMTABLE_BYTES);
        write_while_a_flush_hangs(write, check).unwrap();
    }

    #[test]
    fn writers_that_wait_for_a_slow_flush_learn_that_it_has_failed() {
        let write = |store: &Store| store.put(&store.log, b"x", b"").and(store.start_flush());
        let spoil = |store: &Store| fs::remove_dir_all(store.log.path().join("tables")).unwrap();
        assert!(matches!(write_while_a_flush_hangs(write, spoil), Err(Fault::Background)));
    }
}
