//! The line of leaders that a disk's log descends from.
//!
//! If most disks are rolled back together, terms and log positions are used again for other things,
//! and Raft cannot tell. So each leader commits a random *mark* before it proposes anything else.
//! Two disks have *parted* if their marks show what no single history could have left on them.
//!
//! An earlier release left no marks, and nor does a leader that is resumed from a snapshot of its
//! memory. So two disks have also parted if they hold different things in one *place*.

use fjall::Readable;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use super::keys::{self, ENTRY};
use super::rows::REVISIONS;
use super::{Fault, Serial, View, decode, encode};
use crate::consensus::{Command, Entry, LeaderId, LogId};
use crate::{AUDIT, Change, Revision, Row, Scan, Table, Term};

/// It gains a row whenever a term begins.
pub const TERMS: Table = Table::named("ledger.line");
/// How many of the newest marks are compared.
const COMPARED: usize = 4096;
/// A new kind of place would make a line unreadable to a querier that has yet to be upgraded.
const TRACE: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    random: u128,
    leader: LeaderId,
    /// There is no command between this entry and the mark.
    after: Option<LogId>,
    /// Whether its leader had only just started, as after an outage or a rollback.
    is_fresh: bool,
}

/// Within one history, all the disks that have something here have the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Answer(Serial),
    /// The entry with this index, once it has been applied.
    Applied(u64),
    Logged(LogId),
    /// What the change with this revision added to the audit table, which outlasts the log.
    Audited(Revision),
    /// The receipt of the change that came after this many others, or with [`TRACE`] added, its trace.
    Change(u64),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Stage {
    #[default]
    Surveying,
    /// With the log position that it must reach before it has recovered.
    Running { awaits: Option<LogId> },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    /// Oldest first, each with its place in the log.
    marks: Vec<(LogId, Mark)>,
    /// Marks before this index are left out.
    from: u64,
    /// The newest mark that its own leader is known to have committed.
    settled: Option<(LogId, Mark)>,
    applied: Option<LogId>,
    /// The last command that was applied, if that is known.
    last_command: Option<LogId>,
    /// The serial of its next answer.
    answers_end: Serial,
    last: Option<LogId>,
    /// The log has no command after this, except for marks.
    last_logged: Option<LogId>,
    stage: Stage,
    /// What it holds in its own last places, and in those that it was asked about.
    samples: Vec<(Place, String)>,
}

impl View {
    /// For a leader that has applied all of its log, and has proposed nothing yet.
    pub fn next_mark(&self, leader: LeaderId, is_fresh: bool) -> Change {
        let after = self.end_of_term();
        Change::new()
            .append(TERMS, encode(&Mark { random: rand::random(), leader, after, is_fresh }))
    }

    /// It leaves out the next leader's blank entry, so that no term's end ever moves back.
    fn end_of_term(&self) -> Option<LogId> {
        self.head.last_command.0.or(self.head.applied)
    }

    pub fn line(&self) -> Result<Line, Fault> {
        let rows = self.latest_marks()?;
        let from = rows.get(COMPARED - 1).map_or(0, |row| row.revision);
        let (applied, last_command) = (self.head.applied, self.head.last_command.0);
        let (mut marks, mut last) = (Vec::new(), applied);
        let mut last_logged = last_command.or(applied);
        for row in rows.iter().rev() {
            let mark: Mark = decode(&row.value)?;
            marks.push((LogId::new(mark.leader, row.revision), mark));
        }
        let mut seen: Vec<_> = applied.into_iter().chain(last_command).collect();
        for entry in self.unapplied()? {
            match (mark_in(&entry), &entry.payload) {
                (Some(mark), _) => marks.push((entry.log_id, mark)),
                (None, EntryPayload::Normal(_)) => last_logged = Some(entry.log_id),
                _ => {}
            }
            seen.push(entry.log_id);
            last = Some(entry.log_id);
        }
        seen.extend(marks.iter().filter_map(|(_, mark)| mark.after));
        // A leader goes on only once it has committed its mark.
        let went_on = |at: &LogId| seen.iter().any(|it| it.leader_id == at.leader_id && it > at);
        let settled = marks.iter().rfind(|(at, _)| went_on(at)).copied();
        let places = [
            self.head.serials.clone().next_back().map(Place::Answer),
            last_command.or(applied).map(|it| Place::Applied(it.index)),
            last_logged.map(Place::Logged),
        ];
        let places = places.into_iter().flatten().chain(self.last_in_tables()?);
        let (stage, samples) = (Stage::Surveying, self.samples(places));
        Ok(Line {
            marks,
            from,
            settled,
            applied,
            last_command,
            answers_end: self.head.serials.end,
            last,
            last_logged,
            stage,
            samples,
        })
    }

    /// The latest, oldest first.
    pub fn terms(&self) -> Result<Vec<Term>, Fault> {
        let (mut terms, mut end) = (Vec::new(), self.end_of_term());
        for row in self.latest_marks()? {
            let Mark { random, after, is_fresh, .. } = decode(&row.value)?;
            let last = end.index().unwrap_or(0).max(row.revision);
            terms.push(Term { id: random as u64, first: row.revision, last, is_fresh });
            end = after;
        }
        terms.reverse();
        Ok(terms)
    }

    fn latest_marks(&self) -> Result<Vec<Row>, Fault> {
        self.scan(TERMS, &Scan { reverse: true, limit: COMPARED, ..Scan::default() })
    }

    /// That of the table's last change, or 0.
    pub fn revision_of(&self, table: Table) -> Result<Revision, Fault> {
        Ok(self.row(REVISIONS, table.name())?.map_or(0, |row| row.revision))
    }

    pub fn last_in_tables(&self) -> Result<[Place; 3], Fault> {
        let audited = self.revision_of(AUDIT)?;
        let last = self.head.changes.saturating_sub(1);
        Ok([Place::Audited(audited), Place::Change(last), Place::Change(TRACE + last)])
    }

    /// Empty if that change added nothing, and `None` if it is still to come.
    fn audited(&self, revision: Revision) -> Option<String> {
        let first = Scan { limit: 1, ..Scan::appended_by(revision) };
        let rows = self.scan(AUDIT, &first).ok()?;
        let hashes = rows.iter().map(|row| blake3::hash(&row.value).to_string());
        (self.head.applied.index() >= Some(revision)).then(|| hashes.collect())
    }

    /// Leaves out what is not here, or cannot be read.
    pub fn samples(&self, places: impl IntoIterator<Item = Place>) -> Vec<(Place, String)> {
        let entry = |index| {
            decode::<Entry>(&self.snapshot.get(&self.log, keys::numbered(ENTRY, index)).ok()??).ok()
        };
        let name = |entry: Entry| match entry.payload {
            EntryPayload::Normal(command) => command.to_string(),
            _ => String::new(),
        };
        let sample = |place| match place {
            Place::Answer(serial) => self.id_at(serial),
            Place::Applied(index) => entry(index).filter(|it| self.is_applied(it.log_id)).map(name),
            Place::Audited(revision) => self.audited(revision),
            Place::Change(number @ TRACE..) => self.trace_of(number - TRACE),
            Place::Change(number) => self.receipt_of(number),
            Place::Logged(at) => entry(at.index).filter(|it| it.log_id == at).map(name),
        };
        places.into_iter().filter_map(|place| Some((place, sample(place)?))).collect()
    }

    /// A copy may have overtaken the log, which then still has entries that were never committed.
    /// The log and the state agree up to any entry that they share.
    fn is_applied(&self, entry: LogId) -> bool {
        self.head.applied.is_some_and(|applied| {
            entry.index <= applied.index && !self.samples([Place::Logged(applied)]).is_empty()
        })
    }

    /// The log past the state.
    pub fn unapplied(&self) -> Result<Vec<Entry>, Fault> {
        let (mut entries, mut last) = (Vec::new(), self.head.applied);
        while let Some(bytes) =
            self.snapshot.get(&self.log, keys::numbered(ENTRY, last.next_index()))?
        {
            let entry: Entry = decode(&bytes)?;
            if last.replace(entry.log_id) > Some(entry.log_id) {
                break;
            }
            entries.push(entry);
        }
        Ok(entries)
    }
}

fn mark_in(entry: &Entry) -> Option<Mark> {
    let EntryPayload::Normal(Command::Change { change, .. }) = &entry.payload else { return None };
    decode(change.writes.first().filter(|write| write.table == TERMS.name())?.value.as_ref()?).ok()
}

impl Line {
    pub fn running(self, log_watermark: Option<LogId>) -> Line {
        Line { stage: Stage::Running { awaits: log_watermark }, ..self }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running { .. })
    }

    pub fn places(&self) -> Vec<Place> {
        self.samples.iter().map(|(place, _)| *place).collect()
    }

    pub fn add(&mut self, samples: Vec<(Place, String)>) {
        self.samples.extend(samples);
    }

    /// Whether this querier votes, though it neither has nor awaits a command that `other` applied.
    pub fn does_without(&self, other: &Line) -> bool {
        let command = other.last_command;
        let is_short = self.last_logged < command || self.last_logged.index() < command.index();
        (is_short && matches!(self.stage, Stage::Running { awaits } if awaits < command))
            && self.marks.iter().all(|(at, _)| Some(*at) != command)
    }

    pub fn has_parted_from(&self, other: &Line) -> bool {
        let differs = |(place, ours): &(Place, String)| {
            other.samples.iter().any(|(at, theirs)| at == place && theirs != ours)
        };
        self.rules_out(other) || other.rules_out(self) || self.samples.iter().any(differs)
    }

    /// Whether this history went on without `entry` when it started again. Either the entry was
    /// never committed, or the disks that knew better were rolled back.
    pub fn restarted_without(&self, entry: LogId) -> bool {
        self.applied_marks().any(|(at, mark)| {
            mark.is_fresh && entry < *at && Some(entry.index) > mark.after.index()
        })
    }

    fn rules_out(&self, other: &Line) -> bool {
        let mut unknown = self.applied_marks().filter(|it| other.lacks(it));
        let applied_in_its_place = unknown.next().is_some_and(|(at, mark)| {
            other.applied.index() >= Some(at.index)
                || other.last_command.index() > mark.after.index()
        });
        // Every later leader has what a leader has committed, and so has every log that it wrote to.
        let passed_over =
            self.settled.is_some_and(|it| other.last >= Some(it.0) && other.lacks(&it));
        let written_twice = self.marks.last().is_some_and(|(at, mark)| {
            other.marks.iter().any(|(place, theirs)| place == at && theirs != mark)
        });
        let lacks_an_answer =
            other.applied.index() >= self.applied.index() && other.answers_end < self.answers_end;
        applied_in_its_place || passed_over || written_twice || lacks_an_answer
    }

    fn applied_marks(&self) -> impl Iterator<Item = &(LogId, Mark)> {
        self.marks.iter().filter(|(at, _)| Some(*at) <= self.applied)
    }

    fn lacks(&self, mark: &(LogId, Mark)) -> bool {
        let found = self.marks.binary_search_by_key(&mark.0, |(at, _)| *at);
        mark.0.index >= self.from && !found.is_ok_and(|place| self.marks[place] == *mark)
    }
}
