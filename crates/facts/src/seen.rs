//! What is read only for a question that needs it, and so costs an idle agent nothing: `seen`, from
//! the files that `tallyproof-recorder` keeps, the list of libraries, processes' deleted ones, and
//! containers' packages.

mod open_connections;

use std::collections::BTreeSet;
use std::fmt::from_fn;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use jiff::Timestamp;
use serde_json::Value;
use tallyproof_history::{Cause, Direction, Gap, Kind, Moment, Reading, Sighting, Tally};
use tallyproof_question::{Cell, Container, Covered, DELETED_LIBRARIES, Record, Rows};

use self::open_connections::{OpenConnections, key};
use crate::patient::Patient;
use crate::platform::{containers, deleted_libraries};
use crate::{Config, Libraries};

/// What to give [`Host::with_record`](tallyproof_question::Host::with_record).
pub fn record(config: &Config, libraries: Option<Arc<Libraries>>) -> Arc<dyn Record> {
    // Earlier releases kept there the boots that the recorder had missed.
    _ = config.data_dir.as_ref().map(|it| fs::remove_file(it.join("boots.json")));
    Arc::new(Recorded {
        root: config.root.clone(),
        processes: Patient::default(),
        containers: Patient::default(),
        directory: config.history.clone(),
        disk: Patient::default(),
        open: OpenConnections::new(config),
        libraries,
    })
}

struct Recorded {
    root: PathBuf,
    /// Reading a process's maps can wait for its memory.
    processes: Patient<Vec<Option<BTreeSet<String>>>>,
    containers: Patient<Vec<Container>>,
    directory: PathBuf,
    disk: Patient<Reading>,
    open: OpenConnections,
    libraries: Option<Arc<Libraries>>,
}

impl Record for Recorded {
    fn add_deleted_libraries(&self, processes: &mut [Value]) {
        let (root, pids) =
            (self.root.clone(), Vec::from_iter(processes.iter().map(|it| it["pid"].as_u64())));
        let read = move || Ok(pids.into_iter().map(|it| deleted_libraries(&root, it?)).collect());
        for (process, paths) in
            processes.iter_mut().zip(self.processes.wait_for(read).unwrap_or_default())
        {
            paths.into_iter().for_each(|it| process[DELETED_LIBRARIES] = Value::from_iter(it));
        }
    }

    fn containers(&self) -> io::Result<Vec<Container>> {
        let root = self.root.clone();
        self.containers.wait_for(move || containers(&root))
    }

    fn libraries(&self, rows: Option<&mut Rows<'_>>) -> Covered {
        self.libraries.as_ref().map_or(Covered::Nothing, |it| it.read(rows))
    }

    fn read(&self, list: &str, since_s: Option<u32>, rows: &mut Rows<'_>) -> Covered {
        let kind = Kind::ALL.into_iter().find(|it| it.name() == list);
        let mut unlisted = None;
        let mut visit = |kind| {
            let (now, directory) = (Moment::now()?, self.directory.clone());
            let reading = self.disk.wait_for(move || Reading::take(&directory, kind))?;
            if kind != Kind::Connections {
                return Ok(reading.visit(since_s, now, |it, tally| push(it, tally, rows)));
            }
            let gap;
            (gap, unlisted) = self.push_connections(&reading, since_s, now, rows);
            Ok(gap)
        };
        match kind.ok_or(io::ErrorKind::NotFound.into()).and_then(&mut visit) {
            Ok(None) => unlisted.map_or(Covered::All, Covered::Part),
            Ok(Some(Gap { cause: Cause::BeforeTheRecord, until })) => {
                Covered::Part(format!("the record goes back only to {}", time(until)))
            }
            Ok(Some(Gap { cause, until })) => {
                Covered::Part(format!("there is a gap until {}: {cause}", time(until)))
            }
            Err::<_, io::Error>(error) if error.kind() == io::ErrorKind::NotFound => {
                Covered::Nothing
            }
            Err(error) => Covered::Part(format!("the record cannot be read: {error}")),
        }
    }
}

impl Recorded {
    /// Those of the record, and those that were open and sent nothing. It gives the gap in each.
    fn push_connections(
        &self,
        reading: &Reading,
        since_s: Option<u32>,
        now: Moment,
        rows: &mut Rows<'_>,
    ) -> (Option<Gap>, Option<String>) {
        let (mut quiet, open_at, unlisted) = match self.open.during(since_s, now) {
            Ok(it) => {
                let at = Moment { booted_at: now.booted_at, ..it.at }.time();
                (it.connections.clone(), at, it.gap.map(String::from))
            }
            Err(why) => {
                (<_>::default(), 0, Some(format!("its open connections cannot be listed: {why}")))
            }
        };
        let gap = reading.visit(since_s, now, |sighting, tally| {
            if let Sighting::Connection(it) = sighting {
                quiet.remove(&key(&it));
            }
            push(sighting, tally, rows);
        });
        // An entry's times cover its whole life.
        if !quiet.is_empty() && since_s.is_some() {
            reading.visit(None, now, |sighting, tally| {
                if matches!(sighting, Sighting::Connection(it) if quiet.remove(&key(&it)).is_some())
                {
                    push(sighting, Tally { last: open_at, ..tally }, rows);
                }
            });
        }
        for connection in quiet.into_values() {
            push(Sighting::Connection(connection), Tally::under_way(open_at), rows);
        }
        (gap, unlisted)
    }
}

fn time(milliseconds: i64) -> Timestamp {
    Timestamp::from_second(milliseconds.div_euclid(1000)).unwrap_or_default()
}

fn push(sighting: Sighting<'_>, tally: Tally, rows: &mut Rows<'_>) {
    let [first, last] = [tally.first, tally.last].map(time);
    let first_seen = ("first_seen", Some(Cell::Shown(&first)));
    let last_seen = ("last_seen", Some(Cell::Shown(&last)));
    let times = ("times", Some(Cell::Int(tally.starts.max(1).try_into().unwrap_or(i64::MAX))));
    match sighting {
        Sighting::Process(it) => {
            let sha256 = from_fn(|out| out.write_str(&hex::encode(it.sha256.unwrap_or_default())));
            rows.push(&[
                ("command", it.command.map(Cell::Text)),
                first_seen,
                last_seen,
                ("name", Some(Cell::Text(it.name))),
                ("name_is_cut", it.name_is_cut.then_some(Cell::Json(&Value::Bool(true)))),
                ("parent_name", it.parent.map(|it| Cell::Text(it.name))),
                (
                    "parent_name_is_cut",
                    it.parent.filter(|it| it.is_cut).map(|_| Cell::Json(&Value::Bool(true))),
                ),
                ("path", it.path.map(Cell::Text)),
                ("sha256", it.sha256.and(Some(Cell::Shown(&sha256)))),
                times,
                ("uid", Some(Cell::Int(it.uid.into()))),
            ]);
        }
        Sighting::Connection(it) => {
            let (direction, local_port, remote_port) = match it.direction {
                Direction::Outbound => ("outbound", 0, it.port),
                Direction::Inbound => ("inbound", it.port, 0),
            };
            let protocol = match it.protocol {
                6 => Cell::Text("tcp"),
                17 => Cell::Text("udp"),
                1 | 58 => Cell::Text("icmp"),
                _ => Cell::Shown(&it.protocol),
            };
            rows.push(&[
                ("direction", Some(Cell::Text(direction))),
                first_seen,
                last_seen,
                ("local_port", Some(Cell::Int(local_port.into()))),
                ("protocol", Some(protocol)),
                ("remote_address", Some(Cell::Shown(&it.remote_address))),
                ("remote_port", Some(Cell::Int(remote_port.into()))),
                times,
            ]);
        }
        Sighting::Domain(name) => {
            rows.push(&[first_seen, last_seen, ("name", Some(Cell::Text(name))), times]);
        }
    }
}
