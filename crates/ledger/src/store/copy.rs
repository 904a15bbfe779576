//! Copying the state in bounded pieces: to a querier that is behind, or to and from a backup.
//!
//! Answers never change, so they are written in place, only the missing ones are sent, and an
//! interrupted copy is resumed. Table rows do change, so they are written to a new generation. None
//! of this is visible until a final write installs the new head.

use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use fjall::Readable;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

use super::keys::{self, ROW};
use super::{Fault, Head, Serial, Store, View, encode};
use crate::record::Packed;

const PIECE_BYTES: usize = 1 << 20;
/// Syncing every 4 MiB keeps each fsync short, so that it does not hold up a save for long.
const PIECES_PER_SYNC: u64 = 4;

#[derive(Debug, Serialize, Deserialize)]
pub enum Piece {
    Answers { first: Serial, answers: Vec<Packed> },
    Rows(Vec<(Bytes, Bytes)>),
    End,
}

/// The sending side: how far a copy has got.
#[derive(Clone)]
pub struct Pieces {
    view: Arc<View>,
    serials: Range<Serial>,
    rows_from: Bound<Vec<u8>>,
}

/// The receiving side of a copy. A store has at most one at a time.
pub struct CopyReceiver {
    head: Head,
    /// The answers that are here, of those that the old head lacks.
    copied: Range<Serial>,
    pieces: u64,
    _only_one: OwnedMutexGuard<()>,
}

impl Pieces {
    pub fn new(view: Arc<View>, from: Serial) -> Pieces {
        let serials = from.max(view.head.serials.start)..view.head.serials.end;
        let rows_from = Bound::Included(keys::numbered(ROW, view.head.generation));
        Pieces { view, serials, rows_from }
    }

    pub fn next(&mut self, store: &Store) -> Result<Piece, Fault> {
        if self.serials.is_empty() { self.next_rows() } else { self.next_answers(store) }
    }

    fn next_answers(&mut self, store: &Store) -> Result<Piece, Fault> {
        let (first, mut answers, mut bytes) = (self.serials.start, Vec::new(), 0);
        while bytes < PIECE_BYTES
            && let Some(serial) = self.serials.next()
        {
            // The view does not show an answer that was repaired after it was taken.
            let packed = self.view.packed(serial).or_else(|_| store.view()?.packed(serial))?;
            bytes += packed.size_bytes();
            answers.push(packed);
        }
        Ok(Piece::Answers { first, answers })
    }

    fn next_rows(&mut self) -> Result<Piece, Fault> {
        let end = keys::numbered(ROW, self.view.head.generation + 1);
        let prefix_bytes = end.len();
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for row in self
            .view
            .snapshot
            .range(&self.view.state, (self.rows_from.clone(), Bound::Excluded(end)))
        {
            let (key, value) = row.into_inner()?;
            rows.push((
                Bytes::copy_from_slice(&key[prefix_bytes..]),
                Bytes::copy_from_slice(&value),
            ));
            self.rows_from = Bound::Excluded(key.to_vec());
            bytes += key.len() + value.len();
            if bytes >= PIECE_BYTES {
                break;
            }
        }
        Ok(if rows.is_empty() { Piece::End } else { Piece::Rows(rows) })
    }
}

impl CopyReceiver {
    /// Starts to receive the state that `head` describes. `None` if another copy is still coming
    /// in.
    pub fn begin(store: &Store, mut head: Head) -> Result<Option<CopyReceiver>, Fault> {
        let Ok(only_one) = store.copy_receiver.clone().try_lock_owned() else { return Ok(None) };
        let view = store.view()?;
        head.generation = view.head.generation + 1;
        store.delete_rows(head.generation..u64::MAX)?;
        let start = view.head.serials.end.max(head.serials.start);
        // Looking for each answer that was copied before could take longer than the sender waits.
        let before = view.get::<Range<Serial>>(keys::COPIED)?.filter(|it| it.contains(&start));
        let copied = start..view.first_missing(before.map_or(start, |it| it.end)..Serial::MAX)?;
        store.put(&store.state, keys::COPIED, &encode(&copied))?;
        Ok(Some(CopyReceiver { head, copied, pieces: 0, _only_one: only_one }))
    }

    /// The first answer that this store lacks.
    pub fn next_serial(&self) -> Serial {
        self.copied.end
    }

    pub fn has_every_answer(&self) -> bool {
        self.copied.end >= self.head.serials.end
    }

    pub fn accept(&mut self, store: &Store, piece: Piece) -> Result<(), Fault> {
        let mut batch = store.database.batch();
        match piece {
            Piece::Answers { first, answers } => {
                for (serial, packed) in (first..).zip(&answers) {
                    store.put_answer(&mut batch, serial, packed);
                    self.copied.end += u64::from(serial == self.copied.end);
                }
                batch.insert(&store.state, keys::COPIED, encode(&self.copied));
            }
            Piece::Rows(rows) => {
                let prefix = keys::numbered(ROW, self.head.generation);
                for (key, value) in rows {
                    batch.insert(&store.state, [&prefix[..], &key].concat(), &value[..]);
                }
            }
            Piece::End => {}
        }
        store.commit(batch)?;
        self.pieces += 1;
        if self.pieces.is_multiple_of(PIECES_PER_SYNC) { store.sync() } else { Ok(()) }
    }

    pub fn finish(self, store: &Store) -> Result<(), Fault> {
        assert!(self.has_every_answer(), "a head must not name answers that are not there");
        store.keep_overtaken(&self.head)?;
        let mut batch = store.database.batch();
        batch.insert(&store.state, keys::HEAD, encode(&self.head));
        batch.remove(&store.state, keys::COPIED);
        store.commit(batch)?;
        store.sync_and_mark()?;
        store.wake_watches()?;
        store.delete_rows(0..self.head.generation)
    }
}

impl Store {
    fn delete_rows(&self, generations: Range<u64>) -> Result<(), Fault> {
        let rows = keys::numbered(ROW, generations.start)..keys::numbered(ROW, generations.end);
        let mut batch = self.database.batch();
        for row in self.state.range(rows) {
            batch.remove(&self.state, row.key()?);
            if batch.len() == 1000 {
                self.commit(std::mem::replace(&mut batch, self.database.batch()))?;
            }
        }
        self.commit(batch)
    }
}
