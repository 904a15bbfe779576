//! Whatever befalls a log, each thing that happened in a period is in it, or the period has a gap.

use std::fs;

use tallyproof_history::Occasion::{WhileItRuns, WithTheMachine};
use tallyproof_history::{Cause, Kind, Log, Moment, Occasion, Process, Reading, Sighting, Tally};
use tempfile::TempDir;

const BOUND: usize = 20_000;
const DAY_S: i64 = 86_400;

struct Machine {
    dir: TempDir,
    kind: Kind,
    now: Moment,
    log: Option<Log>,
}

impl Machine {
    fn new(kind: Kind) -> Self {
        let now = Moment { boot: 0, booted_at: 1_900_000_000_000, since_boot_ms: 5000 };
        let mut machine = Self { dir: tempfile::tempdir().unwrap(), kind, now, log: None };
        machine.start(WithTheMachine);
        machine
    }

    fn start(&mut self, occasion: Occasion) {
        self.log =
            Some(Log::open(self.dir.path(), (self.kind, BOUND), occasion, self.now).unwrap());
        self.pass(0);
    }

    fn stop(&mut self, occasion: Occasion) {
        self.log.take().unwrap().close(occasion, self.now).unwrap();
    }

    fn boot_after(&mut self, seconds: i64) {
        let booted_at = self.now.time() + seconds * 1000;
        self.now = Moment { boot: self.now.boot + 1, booted_at, since_boot_ms: 5000 };
    }

    fn pass(&mut self, seconds: i64) {
        self.now.since_boot_ms += seconds * 1000;
        self.log.iter_mut().for_each(|log| log.advance(self.now).unwrap());
    }

    fn see(&mut self, sighting: Sighting<'_>) {
        self.log
            .iter_mut()
            .for_each(|it| it.add(&sighting, Tally::started(self.now.since_boot_ms)));
    }

    fn look_up(&mut self, name: &str) {
        self.see(Sighting::Domain(name));
        self.pass(2);
    }

    fn since(&self, seconds: i64) -> (String, Option<Cause>) {
        let (reading, mut all) = (Reading::take(self.dir.path(), self.kind).unwrap(), Vec::new());
        let gap = reading.visit(Some(seconds as u32), self.now, |sighting, tally| {
            all.push(match sighting {
                Sighting::Process(it) => format!("{}/{:?}={}", it.name, it.command, tally.starts),
                Sighting::Domain(name) => format!("{name}={}", tally.starts),
                Sighting::Connection(_) => unreachable!(),
            });
        });
        all.sort();
        (all.join(" "), gap.map(|it| it.cause))
    }

    fn path(&self) -> std::path::PathBuf {
        self.dir.path().join(self.kind.name())
    }
}

/// `bad.example`, and then a clean shutdown, as the recorder of 0.2.1 wrote them.
const RECORD_OF_0_2_1: &[u8] = include_bytes!("data/domains-0.2.1");

#[test]
fn an_earlier_releases_record_keeps_its_entries_and_denies_nothing() {
    let mut machine = Machine::new(Kind::Domains);
    machine.log = None;
    fs::write(machine.dir.path().join("domains"), RECORD_OF_0_2_1).unwrap();
    machine.pass(102);
    assert_eq!(machine.since(50), ("bad.example=1".into(), Some(Cause::OldRecorder)));
    machine.boot_after(600);
    machine.start(WithTheMachine);
    for _ in 0..2 {
        assert_eq!(machine.since(650), ("bad.example=1".into(), Some(Cause::OutOfSight)));
        assert_eq!(machine.since(300), (String::new(), None));
        machine.stop(WithTheMachine);
        machine.boot_after(0);
        machine.start(WithTheMachine);
    }
}

#[test]
fn a_period_has_each_entry_once_and_cannot_begin_before_the_record() {
    let mut it = Machine::new(Kind::Domains);
    it.look_up("old");
    it.look_up("both");
    it.pass(1000);
    it.look_up("both");
    assert_eq!(it.since(100), ("both=2".into(), None));
    assert_eq!(it.since(1006), ("both=2 old=1".into(), None));
    assert_eq!(it.since(1007).1, Some(Cause::BeforeTheRecord));
    it.pass(91 * DAY_S);
    assert_eq!(it.since(89 * DAY_S), (String::new(), None));
    assert_eq!(it.since(91 * DAY_S + 100), (String::new(), Some(Cause::BeforeTheRecord)));
}

#[test]
fn time_switched_off_is_no_gap_only_if_the_recorder_stopped_and_started_with_the_machine() {
    for (stopped, started, gap) in [
        (Some(WithTheMachine), WithTheMachine, None),
        (Some(WithTheMachine), WhileItRuns, Some(Cause::Stopped)),
        (Some(WhileItRuns), WithTheMachine, Some(Cause::Stopped)),
        (None, WithTheMachine, Some(Cause::Interrupted)),
    ] {
        let mut it = Machine::new(Kind::Domains);
        it.pass(DAY_S);
        it.look_up("a");
        stopped.into_iter().for_each(|occasion| it.stop(occasion));
        it.boot_after(3600);
        assert_eq!(it.since(DAY_S), ("a=1".into(), Some(Cause::Stopped)));
        it.start(started);
        it.pass(60);
        assert_eq!(it.since(DAY_S), ("a=1".into(), gap));
        assert_eq!(it.since(59), (String::new(), None));
    }
}

#[test]
fn setting_the_clock_moves_nothing_out_of_a_period() {
    for step_s in [-400 * DAY_S, -30, 30, 400 * DAY_S] {
        let mut it = Machine::new(Kind::Domains);
        it.pass(DAY_S);
        it.log.as_mut().unwrap().add_gap(Cause::Lost, it.now.since_boot_ms);
        it.look_up("a");
        it.now.booted_at += step_s * 1000;
        assert_eq!(it.since(2), ("a=1".into(), Some(Cause::Lost)));
        it.pass(10);
        assert_eq!(it.since(12), ("a=1".into(), Some(Cause::Lost)));
        assert_eq!(it.since(11), (String::new(), None));
    }
}

#[test]
fn a_clock_that_is_wrong_at_boot_and_then_set_loses_nothing() {
    for error_s in [-20_000 * DAY_S, 400 * DAY_S] {
        let mut it = Machine::new(Kind::Domains);
        it.pass(DAY_S);
        it.look_up("before");
        it.stop(WithTheMachine);
        it.boot_after(100 + error_s);
        it.start(WithTheMachine);
        it.look_up("after");
        it.now.booted_at -= error_s * 1000;
        it.pass(2);
        assert_eq!(it.since(200), ("after=1 before=1".into(), None));
        assert_eq!(it.since(50), ("after=1".into(), None));
    }
}

#[test]
fn what_ran_when_the_machine_fell_asleep_is_in_the_period_after_it_wakes() {
    let mut it = Machine::new(Kind::Processes);
    for (name, seconds) in [("ended", 60), ("running", 15)] {
        it.see(Sighting::Process(Process { name, ..Process::default() }));
        it.pass(seconds);
    }
    let (fell_asleep, slept_ms) = (it.now.since_boot_ms, DAY_S * 1000);
    it.log.as_mut().unwrap().carry_over_sleep(fell_asleep..fell_asleep + slept_ms, slept_ms);
    it.pass(DAY_S + 5);
    assert_eq!(it.since(1), ("running/None=1".into(), None));
}

#[test]
fn a_flood_pushes_out_itself_and_that_is_a_gap() {
    let mut it = Machine::new(Kind::Domains);
    it.look_up("c2.example");
    for n in 0..5000 {
        it.look_up(&format!("n{n}.junk.test"));
        assert!(fs::metadata(it.path()).unwrap().len() as usize <= BOUND * 3 / 2);
    }
    let (names, gap) = it.since(10_002);
    assert!(names.starts_with("c2.example=1 ") && !names.contains("n0."));
    assert_eq!((gap, it.since(100).1), (Some(Cause::Evicted), None));
}

#[test]
fn a_flood_of_commands_loses_only_its_older_commands() {
    let mut it = Machine::new(Kind::Processes);
    let mut run = |name: &str, command: &str| {
        let (path, command) = (Some(name), Some(command));
        it.see(Sighting::Process(Process { name, path, command, ..Process::default() }));
        it.pass(2);
    };
    run("nc", "nc -e sh");
    (0..5000).for_each(|n| run("cc", &format!("cc {n}.c")));
    let (runs, gap) = it.since(10_002);
    assert!(runs.contains("nc -e sh") && runs.contains("cc 4999.c") && runs.contains("cc/None="));
    let counts = runs.split('=').skip(1).map(|it| it.split(' ').next().unwrap().parse::<u32>());
    assert_eq!((counts.sum::<Result<u32, _>>(), gap), (Ok(5001), None));
}

#[test]
fn new_commands_of_many_programs_leave_no_gap() {
    let mut it = Machine::new(Kind::Processes);
    for n in 0..5000 {
        let (name, command) = (&format!("p{}", n % 100), &format!("job {n}"));
        let (path, command) = (Some(&**name), Some(&**command));
        it.see(Sighting::Process(Process { name, path, command, ..Process::default() }));
        it.pass(2);
    }
    assert_eq!(it.since(10_000).1, None);
}

#[test]
fn a_file_that_is_cut_or_changed_anywhere_lacks_nothing_unseen_and_is_mended() {
    let mut it = Machine::new(Kind::Domains);
    it.look_up("a");
    it.stop(WithTheMachine);
    it.start(WithTheMachine);
    it.look_up("b");
    it.pass(10);
    let (whole, expected) = (fs::read(it.path()).unwrap(), ("a=1 b=1".to_owned(), None));
    for at in 0..whole.len() {
        let mut changed = whole.clone();
        changed[at] ^= 0x10;
        for bytes in [&changed[..], &whole[..at]] {
            fs::write(it.path(), bytes).unwrap();
            assert!(it.since(14).1.is_some(), "{at}");
        }
    }
    it.pass(2);
    assert_eq!(it.since(16), expected);
}

#[test]
fn what_cannot_be_written_is_kept_until_it_can() {
    let mut it = Machine::new(Kind::Domains);
    fs::remove_dir_all(it.dir.path()).unwrap();
    it.see(Sighting::Domain("a"));
    assert!(it.log.as_mut().unwrap().advance(it.now).is_err());
    fs::create_dir(it.dir.path()).unwrap();
    it.pass(2);
    assert_eq!(it.since(2), ("a=1".into(), None));
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(24))]

    #[test]
    fn no_period_lacks_a_lookup_without_a_gap(
        steps in proptest::collection::vec((0..9, 1..5000i64), 1..25),
    ) {
        let (mut it, mut ages) = (Machine::new(Kind::Domains), Vec::new());
        for (step, amount) in steps {
            let (before, mut set_by) = (it.now.time(), 0);
            it.see(Sighting::Domain(&format!("<{}>", ages.len())));
            ages.push(0);
            match step {
                _ if it.log.is_none() => it.start(WhileItRuns),
                0 => it.stop(WhileItRuns),
                1 => it.log = None,
                2 | 3 => {
                    it.stop(WithTheMachine);
                    it.boot_after(amount);
                    it.start(WithTheMachine);
                }
                4 => (0..amount / 3).for_each(|n| it.see(Sighting::Domain(&format!("{n}.{amount}")))),
                5 => set_by = (amount - 2500) * 1000,
                _ => it.pass(amount),
            }
            it.now.booted_at += set_by;
            it.pass(10);
            ages.iter_mut().for_each(|age| *age += (it.now.time() - before - set_by) / 1000);
            for (n, age) in ages.iter().enumerate() {
                let (names, gap) = it.since(age + 2);
                assert!(gap.is_some() || names.contains(&format!("<{n}>")), "{n}");
            }
        }
    }
}
