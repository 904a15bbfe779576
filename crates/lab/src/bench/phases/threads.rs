//! What the lab's threads were doing, by the kernel's own accounts, which are read ten times a second.

use std::{
    collections::{BTreeMap, HashMap},
    fmt, fs,
    ops::Range,
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::Result;
use serde::Serialize;

use crate::{Lab, absence::unix_ms, meter::Role};

const EVERY: Duration = Duration::from_millis(100);
/// Reading thousands of relays would take a core from them.
const MOST_OF_A_KIND: usize = 32;
const BUSIEST_THREAD: &str = "busiest thread";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Queriers,
    TopRelays,
    OtherRelays,
    Agents,
}

/// Reads until it is finished or dropped.
pub(in crate::bench) struct Sampler {
    stop: mpsc::Sender<()>,
    reader: thread::JoinHandle<Samples>,
}

pub(in crate::bench) struct Samples {
    /// Each with its ID.
    processes: Vec<(Kind, u32)>,
    intervals: Vec<Interval>,
}

struct Interval {
    unix_ms: Range<u64>,
    /// Queriers are listed by thread ID, and all the threads of another kind under 0.
    used: BTreeMap<(Kind, u32), Used>,
    machine: MachineTicks,
}

/// The kernel times running exactly, but tells its two sorts apart only by ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Used {
    running_ms: f64,
    user_ticks: f64,
    kernel_ticks: f64,
    runnable_ms: f64,
    on_disk_ms: f64,
}

/// All, idle, and withheld by the host of a virtual machine.
type MachineTicks = [f64; 3];

#[derive(Serialize)]
pub(super) struct Activity {
    rows: Vec<Row>,
    machine_busy_percent: f64,
    machine_withheld_percent: f64,
}

/// For the average process, in percent of one core. A thread spends the rest waiting for a datagram or a timer.
#[derive(Serialize)]
struct Row {
    name: &'static str,
    computing: f64,
    /// In the kernel, which is mostly sending and receiving.
    sending: f64,
    /// Waiting for a core.
    runnable: f64,
    /// In uninterruptible sleep.
    on_disk: f64,
}

impl Sampler {
    pub fn start(lab: &Lab) -> Result<Self> {
        let (relays, mut by_kind) = (lab.manifest()?.relays, BTreeMap::<_, Vec<_>>::new());
        let tops =
            Vec::from_iter(relays.iter().filter(|it| it.parents.is_empty()).map(|it| &it.name));
        for reading in lab.meter()? {
            let kind = match reading.role {
                Role::Querier => Kind::Queriers,
                Role::Relay if tops.contains(&&reading.name) => Kind::TopRelays,
                Role::Relay => Kind::OtherRelays,
                Role::Agents => Kind::Agents,
                Role::Supervisor => continue,
            };
            by_kind.entry(kind).or_default().extend(reading.pid.map(|pid| (kind, pid)));
        }
        let some = |all: Vec<_>| {
            let step = all.len().div_ceil(MOST_OF_A_KIND).max(1);
            all.into_iter().step_by(step)
        };
        Ok(Self::of(by_kind.into_values().flat_map(some).collect()))
    }

    fn of(processes: Vec<(Kind, u32)>) -> Self {
        let (stop, stopped) = mpsc::channel();
        let reader = thread::spawn(move || {
            let (mut intervals, mut before) = (Vec::new(), Snapshot::take(&processes));
            while stopped.recv_timeout(EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                let now = Snapshot::take(&processes);
                intervals.push(now.since(&before));
                before = now;
            }
            Samples { processes, intervals }
        });
        Self { stop, reader }
    }

    pub fn finish(self) -> Samples {
        drop(self.stop);
        self.reader.join().expect("sampling does not panic")
    }
}

struct Snapshot {
    unix_ms: u64,
    /// By thread ID: what it has used so far, and whether it waits for the disk now.
    threads: HashMap<u32, (Kind, Used, bool)>,
    machine: MachineTicks,
}

impl Snapshot {
    /// Passes over threads that end meanwhile.
    fn take(processes: &[(Kind, u32)]) -> Self {
        let (unix_ms, mut threads) = (unix_ms(), HashMap::new());
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = numbers(stat.lines().next().unwrap_or_default().trim_start_matches("cpu"));
        let machine = match ticks[..] {
            [_, _, _, idle, on_disk, _, _, stolen, ..] => {
                [ticks[..8].iter().sum(), idle + on_disk, stolen]
            }
            _ => [0.0; 3],
        };
        for &(kind, pid) in processes {
            let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            threads.extend(tasks.filter_map(|task| {
                let read = |file| fs::read_to_string(task.path().join(file)).ok();
                let (used, is_on_disk) = Used::parse(&read("stat")?, &read("schedstat")?)?;
                Some((task.file_name().to_str()?.parse::<u32>().ok()?, (kind, used, is_on_disk)))
            }));
        }
        Self { unix_ms, threads, machine }
    }

    fn since(&self, before: &Self) -> Interval {
        let mut used = BTreeMap::<_, Used>::new();
        for (&id, &(kind, now, is_on_disk)) in &self.threads {
            let sum = used.entry((kind, if kind == Kind::Queriers { id } else { 0 })).or_default();
            sum.add(now, 1.0);
            sum.add(before.threads.get(&id).map_or_else(Used::default, |it| it.1), -1.0);
            if is_on_disk {
                sum.on_disk_ms += self.unix_ms.saturating_sub(before.unix_ms) as f64;
            }
        }
        let machine = std::array::from_fn(|at| self.machine[at] - before.machine[at]);
        Interval { unix_ms: before.unix_ms..self.unix_ms, used, machine }
    }
}

impl Used {
    /// Takes a thread's two files, which `man proc` describes. Also returns whether it waits for the disk.
    fn parse(stat: &str, schedstat: &str) -> Option<(Self, bool)> {
        let (state, figures) = stat.rsplit_once(") ")?.1.split_once(' ')?;
        let &[user_ticks, kernel_ticks] = numbers(figures).get(10..12)? else { return None };
        let [running_ns, runnable_ns, ..] = numbers(schedstat)[..] else { return None };
        let (running_ms, runnable_ms) = (running_ns / 1e6, runnable_ns / 1e6);
        Some((
            Self { running_ms, user_ticks, kernel_ticks, runnable_ms, on_disk_ms: 0.0 },
            state == "D",
        ))
    }

    fn add(&mut self, more: Self, times: f64) {
        self.running_ms += more.running_ms * times;
        self.user_ticks += more.user_ticks * times;
        self.kernel_ticks += more.kernel_ticks * times;
        self.runnable_ms += more.runnable_ms * times;
        self.on_disk_ms += more.on_disk_ms * times;
    }

    fn row(self, name: &'static str, of_ms: f64) -> Row {
        let percent = |ms: f64| 100.0 * ms / of_ms.max(1.0);
        let in_kernel = self.kernel_ticks / (self.user_ticks + self.kernel_ticks).max(1.0);
        Row {
            name,
            computing: percent(self.running_ms * (1.0 - in_kernel)),
            sending: percent(self.running_ms * in_kernel),
            runnable: percent(self.runnable_ms),
            on_disk: percent(self.on_disk_ms),
        }
    }
}

impl Samples {
    /// Over the intervals whose middle is in one of these spans of Unix milliseconds.
    pub(super) fn during(&self, spans: &[Range<u64>]) -> Activity {
        let (mut used, mut ms, mut machine) = (BTreeMap::<_, Used>::new(), 0.0, [0.0; 3]);
        for interval in &self.intervals {
            let Range { start, end } = interval.unix_ms;
            if spans.iter().any(|it| it.contains(&start.midpoint(end))) {
                interval
                    .used
                    .iter()
                    .for_each(|(&key, &it)| used.entry(key).or_default().add(it, 1.0));
                machine.iter_mut().zip(interval.machine).for_each(|(sum, it)| *sum += it);
                ms += end.saturating_sub(start) as f64;
            }
        }
        let of_kind = |kind| used.range((kind, 0)..=(kind, u32::MAX)).map(|it| *it.1);
        let busiest = of_kind(Kind::Queriers).max_by(|a, b| a.running_ms.total_cmp(&b.running_ms));
        let mut rows = Vec::from_iter(busiest.map(|it| it.row(BUSIEST_THREAD, ms)));
        for (kind, name) in [
            (Kind::Queriers, "queriers"),
            (Kind::TopRelays, "top relays"),
            (Kind::OtherRelays, "other relays"),
            (Kind::Agents, "agents' pools"),
        ] {
            let (mut sum, count) =
                (Used::default(), self.processes.iter().filter(|it| it.0 == kind).count());
            of_kind(kind).for_each(|it| sum.add(it, 1.0));
            rows.extend((count > 0).then(|| sum.row(name, ms * count as f64)));
        }
        let [all, idle, withheld] = machine;
        Activity {
            rows,
            machine_busy_percent: 100.0 * (all - idle - withheld) / all.max(1.0),
            machine_withheld_percent: 100.0 * withheld / all.max(1.0),
        }
    }
}

impl Activity {
    /// How much the queriers' busiest thread ran, and how much it waited for a core.
    pub fn brief(&self) -> String {
        let busiest = self.rows.iter().find(|row| row.name == BUSIEST_THREAD);
        let [ran, waited] = busiest.map_or([0.0; 2], |it| [it.computing + it.sending, it.runnable]);
        format!("thread {ran:.0}+{waited:.0}% withheld {:.0}%", self.machine_withheld_percent)
    }
}

impl fmt::Display for Activity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "% of a core, until 90% heard:\n{:16} user kernel runnable disk", "")?;
        for Row { name, computing, sending, runnable, on_disk } in &self.rows {
            writeln!(f, "{name:16}{computing:5.1}{sending:7.1}{runnable:9.1}{on_disk:5.1}")?;
        }
        let (busy, withheld) = (self.machine_busy_percent, self.machine_withheld_percent);
        writeln!(f, "machine {busy:.0}% busy, {withheld:.0}% withheld by its host")
    }
}

fn numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().map_while(|it| it.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_times_are_read_whatever_its_name() {
        let stat = "7 (a) b (c) D 1 7 7 0 -1 4194304 104 0 0 0 30 10 0 0 20 0 1 0 40356";
        let (used, is_on_disk) = Used::parse(stat, "400000000 250000000 9\n").unwrap();
        let row = used.row("", 1000.0);
        assert_eq!(
            (row.computing, row.sending, row.runnable, is_on_disk),
            (30.0, 10.0, 25.0, true)
        );
    }

    #[test]
    fn only_the_chosen_spans_count_and_each_kind_is_averaged_over_its_processes() {
        let interval = |start, running_ms| {
            let used = Used { running_ms, user_ticks: 1.0, ..Used::default() };
            let used = [((Kind::Queriers, 5), used), ((Kind::Queriers, 6), Used::default())].into();
            Interval { unix_ms: start..start + 100, used, machine: [20.0, 5.0, 2.0] }
        };
        let samples = Samples {
            processes: vec![(Kind::Queriers, 5), (Kind::Queriers, 6)],
            intervals: vec![interval(0, 80.0), interval(100, 5.0), interval(200, 40.0)],
        };
        let activity = samples.during(&[20..140, 0..60, 210..260]);
        assert_eq!(Vec::from_iter(activity.rows.iter().map(|it| it.computing)), [60.0, 30.0]);
        assert_eq!(
            (activity.machine_busy_percent, activity.machine_withheld_percent),
            (65.0, 10.0)
        );
    }
}
