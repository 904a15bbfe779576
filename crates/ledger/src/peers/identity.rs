//! Who this querier is, and whom it takes for a peer.

use std::collections::BTreeMap;
use std::io;
use std::sync::MutexGuard;
use std::time::Duration;

use super::connection::OtherFormat;
use super::message::{Hello, Machine};
use super::roster::{Generation, Replacements, Roster};
use super::runs::Runs;
use super::{AddressBook, Connection, Peers, within};
use crate::{NodeId, Unavailable};

const DIAL_BACK: Duration = Duration::from_secs(1);
/// Short enough that the caller's survey still gets its reply.
const CALL_BACK: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Known {
    /// Also has the replacements that earlier releases made, which have no generation.
    pub address_book: AddressBook,
    pub roster: Roster,
    /// The origin of the history that this disk holds, or is about to copy.
    history: Option<u128>,
    /// The address that each querier gave as its own when we last called it.
    pub(super) answered_as: BTreeMap<NodeId, String>,
    pub(super) runs: BTreeMap<NodeId, Runs>,
    /// The queriers whose last handshake showed another format.
    pub other_formats: BTreeMap<NodeId, OtherFormat>,
    /// What an empty disk has been told by the queriers of each history. It neither keeps that nor
    /// passes it on until it knows its own, since replacements do not outlast a restore.
    hearsay: BTreeMap<u128, Known>,
    /// The history that each querier gave to an empty disk.
    histories: BTreeMap<NodeId, u128>,
}

impl Known {
    /// The latest word on a querier. An empty disk goes by `history`, or else by the commonest.
    pub(super) fn about(&self, id: NodeId, history: Option<u128>) -> &Known {
        let all = self.histories.values();
        let commonest = || all.clone().max_by_key(|it| all.clone().filter(|is| is == it).count());
        (history.as_ref().or_else(commonest))
            .and_then(|history| self.hearsay.get(history))
            .filter(|heard| heard.roster.newest(id) >= self.roster.newest(id))
            .unwrap_or(self)
    }

    fn learn(&mut self, address_book: AddressBook, replacements: Replacements) {
        self.address_book.merge(address_book);
        self.roster.merge(replacements);
    }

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
        // It is written afresh, in case it was in the file of format 1.
        on_disk.clear();
        let Roster { own, replacements } = found.unwrap_or_else(|| Roster {
            own: has_joined.then(Default::default),
            ..Roster::default()
        });
        let mut known = self.known();
        known.roster.own = known.roster.own.or(own);
        known.roster.merge(replacements);
        known.history = None;
        drop(known);
        history.into_iter().for_each(|origin| self.set_history(origin));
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
        let mut known = self.known();
        if known.history.replace(origin) != Some(origin) {
            if let Some(heard) = std::mem::take(&mut known.hearsay).remove(&origin) {
                known.learn(heard.address_book, heard.roster.replacements);
            }
            drop(known);
            self.greet_again();
        }
    }

    /// Closes the pooled connections, whose hellos are out of date.
    pub fn greet_again(&self) {
        self.idle().clear();
    }

    /// Has a new disk join the newest generation of this history. Call it after a survey, which has
    /// brought word of every replacement.
    pub async fn join(&self, history: Option<u128>) -> Result<(), Unavailable> {
        let (generation, is_unheard_of) = {
            let mut known = self.known();
            let generation = self.generation(&known, history);
            let is_unheard_of = !known.hearsay.is_empty()
                && history.is_some_and(|history| !known.hearsay.contains_key(&history));
            known.hearsay.retain(|_, _| !is_unheard_of);
            (generation, is_unheard_of)
        };
        if is_unheard_of {
            self.greet_again();
            return Err(Unavailable::new("a new history has just begun"));
        }
        self.known().roster.own = Some(generation);
        self.remember().await.map_err(|error| {
            Unavailable::new(format!("cannot write to {}: {error}", self.config.data_dir.display()))
        })
    }

    /// A replaced machine whose disk was emptied looks like its successor, except that the address
    /// leads to only one of them. Silence is let pass, as a NAT may not let a machine call itself.
    pub async fn check_own_address(&self) -> Result<(), Unavailable> {
        let generation = self.generation(&self.known(), None);
        let (id, address) = (self.config.id, &self.config.peers[&self.config.id]);
        match within(DIAL_BACK, Connection::visit(address, &self.config.tls)).await {
            Ok((_, hello))
                if (hello.id == id && hello.run != self.ages.run)
                    && hello.generation >= generation =>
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
        known.about(self.config.id, None).successor(&self.machine(&known))
    }

    /// Grows whenever a peer turns out to be a new process.
    pub fn restarts(&self) -> u64 {
        self.known().runs.values().map(|runs| runs.changes).sum()
    }

    pub fn has_joined(&self) -> bool {
        self.known().roster.own.is_some()
    }

    pub fn replacements(&self) -> Replacements {
        self.known().roster.replacements.clone()
    }

    fn generation(&self, known: &Known, history: Option<u128>) -> Generation {
        let id = self.config.id;
        known.roster.own.unwrap_or_else(|| known.about(id, history).roster.newest(id))
    }

    fn machine(&self, known: &Known) -> Machine {
        let id = self.config.id;
        Machine {
            id,
            address: self.config.peers[&id].clone(),
            generation: self.generation(known, None),
            history: known.history,
            run: self.ages.run,
        }
    }

    pub(super) fn hello(&self) -> Hello {
        let known = self.known();
        let Machine { id, address, generation, history, run } = self.machine(&known);
        let replacements = known.roster.replacements.clone();
        let address_book = known.address_book.clone();
        Hello { id, address, address_book, run, generation, history, replacements }
    }

    pub(super) fn meet(&self, connection: &mut Connection, hello: Hello) -> io::Result<()> {
        let machine = hello.machine();
        #[cfg(feature = "test-hooks")]
        connection.apply_link_filter(&self.config, machine.id);
        let mut known = self.known();
        known.histories.remove(&machine.id);
        if let (None, Some(theirs)) = (known.history, machine.history) {
            known.histories.insert(machine.id, theirs);
            known.hearsay.entry(theirs).or_default().learn(hello.address_book, hello.replacements);
        } else if !known.is_foreign(&machine) {
            known.learn(hello.address_book, hello.replacements);
        }
        drop(known);
        connection.identify(machine, self.ages.clone());
        self.check(connection)
    }

    /// Before a new process is served, finds out whether its querier's address leads to it.
    pub(super) async fn call_back(&self, connection: &Connection) {
        let Some(&Machine { id, run, .. }) = connection.peer() else { return };
        if !self.known().runs.entry(id).or_default().is_current(run) {
            let was_answered = within(CALL_BACK, self.connect(id)).await.is_ok();
            self.known().runs.entry(id).or_default().called(run, was_answered);
        }
    }

    /// Refuses a querier that was replaced, because two machines with one number could vote twice.
    pub(super) fn check(&self, connection: &Connection) -> io::Result<()> {
        let Some(machine @ Machine { id, address, .. }) = connection.peer() else { return Ok(()) };
        if !self.config.peers.contains_key(id) {
            return Err(io::Error::other(format!("querier {id} is not in the list of peers")));
        }
        let known = self.known();
        if known.runs.get(id).is_some_and(|runs| runs.is_ousted(machine.run)) {
            return Err(io::Error::other(format!("another machine answers as querier {id}")));
        }
        // An operator may have changed only the configs. Then the one that we call has the number.
        let called = known.answered_as.get(id).filter(|it| *it != address);
        let known = known.about(*id, machine.history);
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
