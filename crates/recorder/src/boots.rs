//! Whether the machine was off between the recorder's last stop and its start. It may have run
//! without the recorder, and only the system's own lists of boots can show that it did not.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::process::Command;

use tallyproof_history::{Kind, Moment, Reading};

const WTMP: [&str; 2] = ["/var/log/wtmp.1", "/var/log/wtmp"];
/// The size of an entry, and the place of its time. The host's C library decides these, and not the
/// one that the recorder was built with. See utmp(5).
const LAYOUT: (usize, usize) = if cfg!(target_arch = "aarch64") { (400, 344) } else { (384, 340) };
const BOOT_TIME: u16 = 2;
const MAX_ENTRIES: u64 = 10_000;
/// How far the time of an entry for a boot or a shutdown may be from the recorder's own.
const SLACK_MS: i64 = 60_000;
/// The same for the present boot, in which the clock has had no time to drift.
const PRESENT_SLACK_MS: i64 = 5000;
/// The machine's services wait meanwhile.
const JOURNAL_LIMIT_S: &str = "5";

struct Entry {
    is_boot: bool,
    time: i64,
}

/// True if one list shows that the record's last boot was the one before this, and none denies it.
pub fn none_was_missed(record: &Path, now: Moment) -> bool {
    let stops = Kind::ALL.into_iter().filter_map(|it| Reading::take(record, it).ok()?.written());
    let stops = Vec::from_iter(stops.filter(|it| it.boot != now.boot));
    if stops.is_empty() {
        return true;
    }
    let previous = boot_before(now.boot);
    let entries = Vec::from_iter(WTMP.iter().flat_map(|it| entries_in(it.as_ref())).flatten());
    let is_last = |stop: &Moment| {
        let said = [previous.map(|it| it == stop.boot), is_last_of(&entries, *stop, now)];
        said.contains(&Some(true)) && !said.contains(&Some(false))
    };
    let is_shown = stops.iter().all(is_last);
    if !is_shown {
        tracing::warn!(
            "the journal and wtmp do not show that the machine was off since the last stop"
        );
    }
    is_shown
}

/// By systemd's journal, if that is kept on disk.
fn boot_before(boot: u128) -> Option<u128> {
    let mut command = Command::new("timeout");
    command.args([JOURNAL_LIMIT_S, "journalctl", "--quiet", "--lines=1", "--output=export"]);
    command.arg("--output-fields=_BOOT_ID").arg(format!("--boot={boot:032x}-1"));
    let said = command.output().ok().filter(|it| it.status.success())?.stdout;
    let id = str::from_utf8(&said).ok()?.lines().find_map(|it| it.strip_prefix("_BOOT_ID="))?;
    u128::from_str_radix(id, 16).ok()
}

/// `None` if the entries show no later boot, but were not kept during that of the `stop` either.
fn is_last_of(entries: &[Entry], stop: Moment, now: Moment) -> Option<bool> {
    let earlier = entries.iter().rev().skip_while(|it| it.time >= now.booted_at - PRESENT_SLACK_MS);
    let mut was_kept = false;
    for Entry { is_boot, time } in earlier {
        was_kept |= (stop.booted_at - SLACK_MS..=stop.time() + SLACK_MS).contains(time);
        if *is_boot && *time > stop.time().min(stop.booted_at + SLACK_MS) {
            return Some(false);
        } else if *is_boot {
            break;
        }
    }
    was_kept.then_some(true)
}

fn entries_in(path: &Path) -> io::Result<Vec<Entry>> {
    let (mut file, size) = (File::open(path)?, LAYOUT.0 as u64);
    let count = file.metadata()?.len() / size;
    file.seek(SeekFrom::Start(count.saturating_sub(MAX_ENTRIES) * size))?;
    let (mut file, mut bytes) = (BufReader::new(file), [0; LAYOUT.0]);
    let next = |_| {
        file.read_exact(&mut bytes)?;
        let seconds = bytes[LAYOUT.1..].first_chunk().expect("the time is within the entry");
        let time = i64::from(u32::from_ne_bytes(*seconds)) * 1000;
        Ok(Entry { is_boot: bytes.starts_with(&BOOT_TIME.to_ne_bytes()), time })
    };
    (0..count.min(MAX_ENTRIES)).map(next).collect()
}
