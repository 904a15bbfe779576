//! Keeps one kind's entries in memory, and its file up to date.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::coverage::Coverage;
use crate::table::Table;
use crate::{Cause, Kind, Moment, Occasion, Reading, Sighting, Tally, file};

const DAY_MS: i64 = 86_400_000;
pub const KEPT_MS: i64 = 90 * DAY_MS;
/// What is too old to keep goes at least this often.
const REWRITE_EVERY_MS: i64 = DAY_MS;
/// A new entry is written at once. Repeats and the mere passing of time wait this long.
const WRITE_EVERY_MS: i64 = 1500;
/// A clock that has moved by more than this against the time since boot has been set.
const CLOCK_STEP_MS: i64 = 2000;
/// A clock that is wrong at boot is soon set right, and must not empty the log meanwhile.
const CLOCK_IS_SET_BY_MS: i64 = 3_600_000;
/// Events are taken a little after the clock is read, and a gap may end later still.
const AHEAD_MS: i64 = 60_000;
/// The changes may take this part of the bound, however few the entries, before all is rewritten.
const LEAST_CHANGES: usize = 16;

pub struct Log {
    kind: Kind,
    path: PathBuf,
    max_bytes: usize,
    table: Table,
    coverage: Coverage,
    /// `None` while the file cannot be brought up to date by adding to it.
    written: Option<Written>,
    /// In milliseconds since boot.
    write_due: i64,
    /// How far the times of earlier boots have gone forward with the clock.
    carried_forward_ms: i64,
}

struct Written {
    length: usize,
    max_length: usize,
    rewrite_due: i64,
    changed: HashSet<Box<[u8]>>,
}

impl Log {
    /// Carries on with the log in `directory`, or begins one. Events must be coming by `now`.
    pub fn open(
        directory: &Path,
        (kind, max_bytes): (Kind, usize),
        started: Occasion,
        now: Moment,
    ) -> io::Result<Self> {
        let mut table = Table::default();
        let mut coverage = Coverage { from: now.time(), until: now, gap: None, stopped: None };
        let earlier = match Reading::take(directory, kind) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            reading => {
                let reading = reading?;
                let earlier = reading.rows(|_| i64::MIN, |key, tally| table.add(key, tally));
                earlier.map(|it| (it, reading.is_outdated()))
            }
        };
        if let Some((earlier, is_outdated)) = earlier {
            coverage = Coverage { stopped: None, ..earlier };
            match (earlier.stopped, started) {
                (Some(Occasion::WithTheMachine), Occasion::WithTheMachine) => {}
                (Some(_), _) => coverage.add_gap(Cause::Stopped, earlier.time_of(now)),
                (None, _) => coverage.add_gap(Cause::Interrupted, earlier.time_of(now)),
            }
            if is_outdated {
                coverage.add_gap(Cause::OutOfSight, earlier.until.time());
            }
            if earlier.until.boot != now.boot {
                coverage.until = now;
            }
        }
        let path = directory.join(kind.name());
        Ok(Self {
            kind,
            path,
            max_bytes,
            table,
            coverage,
            written: None,
            write_due: i64::MIN,
            carried_forward_ms: 0,
        })
    }

    /// The times in `seen` are milliseconds since boot.
    pub fn add(&mut self, sighting: &Sighting<'_>, seen: Tally) {
        self.add_entry(sighting.key(), self.by_the_clock(seen));
    }

    /// Replaces what was added as `from` with `to`, which says more about it. If `from` has also
    /// been seen at other times, it stays for those.
    pub fn refine(&mut self, from: &Sighting<'_>, to: &Sighting<'_>, seen: Tally) {
        let (key, moved) = (from.key(), self.by_the_clock(seen));
        if let Some(all) = self.table.remove(&key).filter(|all| *all != moved) {
            self.table.add(&key, Tally { starts: all.starts.saturating_sub(moved.starts), ..all });
        }
        self.note_change(key);
        self.add_entry(to.key(), moved);
        self.write_soon();
    }

    /// What may have been under way when the machine fell asleep may still be when it wakes. The
    /// sleep lay `within` these milliseconds since boot.
    pub fn carry_over_sleep(&mut self, within: Range<i64>, slept_ms: i64) {
        let booted_at = self.coverage.until.booted_at;
        let recent = booted_at + within.start - self.kind.slack_ms()..booted_at + within.end;
        for tally in self.table.tallies_mut().filter(|it| recent.contains(&it.last)) {
            tally.last = recent.end.min(tally.last + slept_ms);
        }
        self.written = None;
    }

    /// Notes that something before `since_boot_ms` may be missing.
    pub fn add_gap(&mut self, cause: Cause, since_boot_ms: i64) {
        self.coverage.add_gap(cause, self.coverage.until.booted_at + since_boot_ms);
    }

    /// Writes what is due. All that the kernel reported before `now` must have been added.
    /// After a failure nothing is lost, and a later call writes it.
    pub fn advance(&mut self, now: Moment) -> io::Result<()> {
        self.follow_clock(now);
        if now.since_boot_ms < self.write_due {
            return Ok(());
        }
        self.write_due = now.since_boot_ms + WRITE_EVERY_MS;
        self.written = self.written.take().and_then(|it| self.append(it));
        if self.written.is_none() { self.rewrite() } else { Ok(()) }
    }

    /// Returns once all is on the disk.
    pub fn close(mut self, stopped: Occasion, now: Moment) -> io::Result<()> {
        self.follow_clock(now);
        self.coverage.stopped = Some(stopped);
        self.rewrite()
    }

    fn add_entry(&mut self, key: Box<[u8]>, tally: Tally) {
        let before = self.table.bytes();
        self.table.add(&key, tally);
        self.note_change(key);
        if self.table.bytes() > before {
            self.write_soon();
        }
        if self.table.bytes() > self.max_bytes {
            let now = self.coverage.until.time();
            if let Some(last_seen) = self.table.shrink_to(self.max_bytes / 4 * 3, now) {
                self.coverage.add_gap(Cause::Evicted, last_seen + self.kind.slack_ms());
            }
            self.written = None;
        }
    }

    fn by_the_clock(&self, seen: Tally) -> Tally {
        let booted_at = self.coverage.until.booted_at;
        Tally { first: booted_at + seen.first, last: booted_at + seen.last, ..seen }
    }

    /// A whole file is not hurried, since it may be large, or the disk full.
    fn write_soon(&mut self) {
        if self.written.is_some() {
            self.write_due = i64::MIN;
        }
    }

    fn note_change(&mut self, key: Box<[u8]>) {
        if let Some(written) = &mut self.written {
            written.changed.insert(key);
        }
    }

    /// When the clock is set, the times since this boot move with it, and so keep their ages.
    ///
    /// Nobody knows whether it was as wrong before this boot. So earlier times do whichever keeps
    /// them in more periods: they go forward with it, and back only as far as they went forward.
    fn follow_clock(&mut self, now: Moment) {
        self.coverage.until.since_boot_ms = now.since_boot_ms;
        let was = self.coverage.until;
        let step = now.booted_at - was.booted_at;
        if step.abs() <= CLOCK_STEP_MS {
            return;
        }
        let earlier_step = step.max(-self.carried_forward_ms);
        self.carried_forward_ms += earlier_step;
        // A time far ahead shows that the clock was lost at boot, and was right before.
        for time in self.times_mut().filter(|it| **it <= was.time() + DAY_MS) {
            let is_of_this_boot = (was.booted_at..=was.time() + AHEAD_MS).contains(time);
            *time += if is_of_this_boot { step } else { earlier_step };
        }
        (self.coverage.until, self.written) = (now, None);
    }

    fn times_mut(&mut self) -> impl Iterator<Item = &mut i64> {
        let Coverage { from, gap, .. } = &mut self.coverage;
        self.table.times_mut().chain(gap.as_mut().map(|it| &mut it.until)).chain([from])
    }

    /// Forgets what is too old, and brings back what an earlier boot's clock put in the future.
    fn tidy(&mut self) {
        let now = self.coverage.until.time();
        self.times_mut().filter(|it| **it > now + AHEAD_MS).for_each(|it| *it = now);
        if self.coverage.from < now - KEPT_MS {
            self.coverage.from = now - KEPT_MS;
            self.table.forget_before(self.coverage.from - self.kind.slack_ms());
        }
    }

    /// `None` if the file must be rewritten instead.
    fn append(&self, mut written: Written) -> Option<Written> {
        let (changed, mut frame) = (std::mem::take(&mut written.changed), Vec::new());
        let rows = changed.iter().map(|key| (&**key, self.table.get(key)));
        file::push_frame(&mut frame, &self.coverage, rows);
        let mut file = File::options().append(true).open(&self.path).ok()?;
        let is_as_left = file.metadata().ok()?.len() == written.length as u64;
        written.length += frame.len();
        let is_due = self.coverage.until.since_boot_ms >= written.rewrite_due;
        (is_as_left && written.length <= written.max_length && !is_due).then_some(())?;
        file.write_all(&frame).ok().and(Some(written))
    }

    fn rewrite(&mut self) -> io::Result<()> {
        if self.coverage.until.since_boot_ms > CLOCK_IS_SET_BY_MS {
            self.tidy();
        }
        let mut bytes = Vec::with_capacity(self.table.bytes() + 128);
        bytes.extend(file::HEADING);
        let rows = self.table.iter().map(|(key, tally)| (key, Some(tally)));
        let release = file::release_key();
        file::push_frame(
            &mut bytes,
            &self.coverage,
            [(&release[..], None)].into_iter().chain(rows),
        );
        let partial = self.path.with_added_extension("partial");
        let write = |mut file: File| file.write_all(&bytes).and_then(|()| file.sync_all());
        File::create(&partial).and_then(write).inspect_err(|_| _ = fs::remove_file(&partial))?;
        fs::rename(&partial, &self.path)?;
        // Or a power cut could bring back a file that says that the machine was shut down.
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.written = Some(Written {
            length: bytes.len(),
            max_length: bytes.len() + (bytes.len() / 2).max(self.max_bytes / LEAST_CHANGES),
            rewrite_due: self.coverage.until.since_boot_ms + REWRITE_EVERY_MS,
            changed: HashSet::new(),
        });
        Ok(())
    }
}
