//! The Raft state machine. The state is on the disk already, so a snapshot is only a view of it.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::{mpsc, oneshot};

use super::{CopyReceiver, Fault, Head, Piece, Pieces, Store, View, encode, keys};
use crate::Changed;
use crate::consensus::{Command, Entry, LogId, Membership, Outcome, Types};

#[derive(Clone)]
pub struct Machine {
    store: Arc<Store>,
    applier: mpsc::Sender<(Entry, oneshot::Sender<Result<Outcome, Fault>>)>,
}

pub enum SnapshotData {
    /// A store's state, to be read in pieces.
    Outgoing(Arc<View>),
    /// Every piece is on this disk, and only the head is left to write.
    Incoming(Box<CopyReceiver>),
}

type Snapshot = SnapshotOf<Types, SnapshotData>;

impl Machine {
    /// Applies entries on one dedicated thread. On a thread pool, the allocator kept a memtable's
    /// worth of freed memory for each thread.
    pub fn start(store: Arc<Store>) -> Machine {
        let (applier, mut queue) = mpsc::channel(1);
        let machine = Machine { store: store.clone(), applier };
        std::thread::spawn(move || {
            while let Some((entry, done)) = queue.blocking_recv() {
                store.tail().applying_since = Some(Instant::now());
                let outcome = store.apply(&entry).inspect_err(|fault| store.report(fault));
                store.tail().applying_since = None;
                _ = done.send(outcome);
            }
        });
        machine
    }
}

impl Head {
    pub fn snapshot_meta(&self) -> SnapshotMetaOf<Types> {
        SnapshotMetaOf::<Types> {
            last_log_id: self.applied,
            last_membership: self.membership.clone(),
        }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Machine;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let head = self.store.run(|store| store.view()).await?.head;
        Ok((head.applied, head.membership))
    }

    /// No fsync is needed: the entry is in the log, and is applied again if this write is lost. Only
    /// [`crate::appliers`] waits for one.
    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let (done, applied) = oneshot::channel();
            // If the thread is gone, `applied` says so.
            _ = self.applier.send((entry, done)).await;
            let outcome = applied.await.map_err(io::Error::other)??;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Machine {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        data: SnapshotData,
    ) -> io::Result<()> {
        let installed = self.store.run(|store| match data {
            SnapshotData::Incoming(copy_receiver) => copy_receiver.finish(store),
            SnapshotData::Outgoing(view) => store.take_in(view)?.finish(store),
        });
        Ok(installed.await?)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let view = self.store.run(|store| store.view()).await?;
        Ok(Snapshot {
            meta: view.head.snapshot_meta(),
            snapshot: SnapshotData::Outgoing(Arc::new(view)),
        })
    }
}

impl Store {
    pub(super) fn apply(&self, entry: &Entry) -> Result<Outcome, Fault> {
        let view = self.view()?;
        let mut head = Head { applied: Some(entry.log_id), ..view.head.clone() };
        let mut batch = self.database.batch();
        let outcome = match &entry.payload {
            EntryPayload::Blank => Outcome::Done,
            EntryPayload::Membership(membership) => {
                head.membership = Membership::new(head.applied, membership.clone());
                Outcome::Done
            }
            EntryPayload::Normal(Command::Save(packed)) => {
                head.origin
                    .get_or_insert(u128::from_be_bytes(keys::hash(&packed.label.summary.id)));
                self.apply_save(&view, &mut head, &mut batch, packed)?
            }
            EntryPayload::Normal(Command::Change { receipt, change }) => {
                head.origin.get_or_insert(*receipt);
                Outcome::Changed(self.apply_change(&view, &mut head, &mut batch, *receipt, change)?)
            }
            EntryPayload::Normal(Command::Expire { before }) => {
                head.serials.start = (*before).clamp(head.serials.start, head.serials.end);
                let last = head.serials.start.checked_sub(1).and_then(|it| view.asked_at_ms(it));
                head.expired_to_ms.0 = head.expired_to_ms.0.max(last);
                Outcome::Done
            }
        };
        if let EntryPayload::Normal(_) = entry.payload {
            head.last_command.0 = head.applied;
        }
        batch.insert(&self.state, keys::HEAD, encode(&head));
        self.commit(batch)?;
        self.tail().applied = entry.log_id.index;
        // A scan for the tables' revisions would step over every one that they have lately had.
        if let Outcome::Changed(Changed::Done(revision)) = outcome
            && let EntryPayload::Normal(Command::Change { change, .. }) = &entry.payload
        {
            change.writes.iter().for_each(|write| self.watches.raise(&write.table, revision));
        }
        Ok(outcome)
    }

    /// Copies from another store in this process.
    pub(super) fn take_in(&self, view: Arc<View>) -> Result<CopyReceiver, Fault> {
        let mut copy_receiver =
            CopyReceiver::begin(self, view.head.clone())?.ok_or(Fault::Locked)?;
        let mut pieces = Pieces::new(view, copy_receiver.next_serial());
        loop {
            match pieces.next(self)? {
                Piece::End => return Ok(copy_receiver),
                piece => copy_receiver.accept(self, piece)?,
            }
        }
    }
}
