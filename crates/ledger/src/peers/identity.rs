//! Who this querier is, and whom it takes for a peer.

use std::collections::BTreeMap;
use std::io;
use std::sync::MutexGuard;
use std::time::Duration;

use super::message::{Hello, Identity, Machine};
use super::roster::{Generation, Replacements, Roster};
use super::{AddressBook, Connection, Peers, within};
use crate::appended::Appended;
use crate::{NodeId, Unavailable};

const DIAL_BACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Known {
    /// Also has the replacements that earlier releases made, which have no generation.
    pub address_book: AddressBook,
    pub roster: Roster,
    /// The origin of the history that this disk holds, or is about to copy.
    history: Option<u128>,
    /// The address that each querier gave as its own when we last called it.
    pub(super) answered_as: BTreeMap<NodeId, String>,
}

impl Known {
    /// Where the querier is now, if that is not at `from`.
    pub(super) fn moved(&self, id: NodeId, from: &str) -> Option<String> {
        match self.roster.replacements.get(&id) {
            Some(replacement) => Some(replacement.address.clone()).filter(|now| now != from),
            None => self.address_book.moved(id, from),
        }
    }

    /// The address of the machine that has replaced this one, if any has.
    fn successor(&self, machine: &Machine) -> Option<String> {
        let is_superseded = machine.generation < self.roster.newest(machine.id);
        (self.moved(machine.id, &machine.address))
            .or_else(|| is_superseded.then(|| machine.address.clone()))
    }

    fn is_foreign(&self, machine: &Machine) -> bool {
        self.history.zip(machine.history).is_some_and(|(ours, theirs)| ours != theirs)
    }
}

impl Peers {
    pub fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no panic under this lock")
    }

    /// Reads who this machine is from a disk that has just been opened. One that `has_joined` and
    /// does not say is from an earlier release, and so of the first generation.
    pub async fn recall(&self, has_joined: bool, history: Option<u128>) -> io::Result<()> {
        let (mut on_disk, dir) = (self.roster_on_disk.lock().await, self.config.data_dir.clone());
        let found = tokio::task::spawn_blocking(move || Roster::read(&dir)).await??;
        *on_disk = found.as_ref().map(Roster::encode).unwrap_or_default();
        let Roster { own, replacements } = found.unwrap_or_else(|| Roster {
            own: has_joined.then(Default::default),
            ..Roster::default()
        });
        let mut known = self.known();
        known.roster.own = known.roster.own.or(own);
        known.roster.merge(replacements);
        known.history = history;
        Ok(())
    }

    /// Writes the roster to the disk, if it has changed.
    pub async fn remember(&self) -> io::Result<()> {
        // The guard goes with the write, which outlives this future if that is dropped.
        let mut on_disk = self.roster_on_disk.clone().lock_owned().await;
        let (encoded, dir) = (self.known().roster.encode(), self.config.data_dir.clone());
        if *on_disk == encoded {
            return Ok(());
        }
        let write = move || Roster::write(&dir, &encoded).map(|()| *on_disk = encoded);
        tokio::task::spawn_blocking(write).await?
    }

    pub fn set_history(&self, origin: u128) {
        if self.known().history.replace(origin) != Some(origin) {
            // Their hellos are out of date.
            self.idle().clear();
        }
    }

    /// Has a new disk join the newest generation. Call it after a survey, which has brought word
    /// of every replacement.
    pub async fn join(&self) -> Result<(), Unavailable> {
        let generation = self.machine(&self.known()).generation;
        self.check_own_address(generation).await?;
        self.known().roster.own = Some(generation);
        self.remember().await.map_err(|error| {
            Unavailable::new(format!("cannot write to {}: {error}", self.config.data_dir.display()))
        })
    }

    /// A replaced machine whose disk was emptied looks like its successor, except that the address
    /// leads to only one of them. Silence is let pass, as a NAT may not let a machine call itself.
    async fn check_own_address(&self, generation: Generation) -> Result<(), Unavailable> {
        let (id, address) = (self.config.id, &self.config.peers[&self.config.id]);
        match within(DIAL_BACK, Connection::visit(address, &self.config.tls)).await {
            Ok((_, hello))
                if (hello.id == id && hello.run() != Some(self.run))
                    && hello.machine().generation >= generation =>
            {
                Err(Unavailable::new(format!(
                    "another machine answers as this querier at {address}; turn one of them off"
                )))
            }
            _ => Ok(()),
        }
    }

    /// The address of the machine that an operator has replaced this querier with, if any.
    pub fn replaced_by(&self) -> Option<String> {
        let known = self.known();
        known.successor(&self.machine(&known))
    }

    pub fn has_joined(&self) -> bool {
        self.known().roster.own.is_some()
    }

    pub fn replacements(&self) -> Replacements {
        self.known().roster.replacements.clone()
    }

    fn machine(&self, known: &Known) -> Machine {
        let id = self.config.id;
        Machine {
            id,
            address: self.config.peers[&id].clone(),
            generation: known.roster.own.unwrap_or_else(|| known.roster.newest(id)),
            history: known.history,
        }
    }

    pub(super) fn hello(&self) -> Hello {
        let known = self.known();
        let Machine { id, address, generation, history } = self.machine(&known);
        let replacements = known.roster.replacements.clone();
        let identity = Identity { run: self.run, generation, history, replacements };
        let address_book = known.address_book.clone();
        Hello { id, address, address_book, identity: Appended(Some(identity)) }
    }

    pub(super) fn meet(&self, connection: &mut Connection, hello: Hello) -> io::Result<()> {
        let machine = hello.machine();
        #[cfg(feature = "test-hooks")]
        connection.apply_link_filter(&self.config, machine.id);
        let mut known = self.known();
        if !known.is_foreign(&machine) {
            known.address_book.merge(hello.address_book);
            known.roster.merge(hello.identity.0.map(|it| it.replacements).unwrap_or_default());
        }
        drop(known);
        connection.identify(machine);
        self.check(connection)
    }

    /// Refuses a querier that was replaced, because two machines with one number could vote twice.
    pub(super) fn check(&self, connection: &Connection) -> io::Result<()> {
        let Some(machine @ Machine { id, address, .. }) = connection.peer() else { return Ok(()) };
        if !self.config.peers.contains_key(id) {
            return Err(io::Error::other(format!("querier {id} is not in the list of peers")));
        }
        let known = self.known();
        // An operator may have changed only the configs. Then the one that we call has the number.
        let called = known.answered_as.get(id).filter(|it| *it != address);
        let called = called.filter(|_| !known.roster.replacements.contains_key(id));
        match known.successor(machine).or(called.cloned()) {
            Some(new) => {
                Err(io::Error::other(format!("querier {id} at {address} was replaced by {new}")))
            }
            None => Ok(()),
        }
    }

    /// Refuses a querier that holds another history, whose positions and serials mean other things.
    pub(super) fn check_history(&self, connection: &Connection) -> io::Result<()> {
        match connection.peer() {
            Some(machine) if self.known().is_foreign(machine) => {
                Err(io::Error::other(format!("querier {} holds another history", machine.id)))
            }
            _ => Ok(()),
        }
    }
}
