//! A boot without the recorder is a gap, even between two clean ones with it.
#![cfg(target_os = "linux")]

use std::fs;

use tallyproof_facts::{Config, record};
use tallyproof_history::Occasion::WithTheMachine;
use tallyproof_history::{Kind, Log, Moment, Process, Sighting, Tally};
use tallyproof_question::{EvalError, Host, Question};

#[test]
fn a_boot_in_which_only_the_agent_ran_is_a_gap() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config {
        history: dir.path().into(),
        data_dir: Some(dir.path().into()),
        ..Config::default()
    };
    let open = |at| Log::open(dir.path(), (Kind::Domains, 9999), WithTheMachine, at).unwrap();
    let now = Moment::now().unwrap();
    let before = Moment { boot: 1, booted_at: now.booted_at - 86_400_000, since_boot_ms: 0 };
    open(before).close(WithTheMachine, before).unwrap();
    record(&config);
    // No test can start the machine again, so this gives that start another boot's ID.
    let saved = dir.path().join("boots.json");
    fs::write(&saved, fs::read_to_string(&saved).unwrap().replace(&now.boot.to_string(), "2"))
        .unwrap();

    let host = Host::new("h", "s", "r", serde_json::Map::new()).with_record(record(&config));
    open(now).advance(Moment::now().unwrap()).unwrap();
    let question = Question::compile("size(seen.domains) > 0").unwrap();
    let since_s = (now.since_boot_ms / 1000 + 3600) as u32;
    let said = question.evaluate(&question.during(&host, Some(since_s)));
    assert!(matches!(&said, Err(EvalError::Incomplete(_))), "{said:?}");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn so_is_one_that_only_the_system_noted() {
    for (boots_between, was_recorded, expected) in
        [(0, false, Some(false)), (1, false, None), (1, true, Some(false))]
    {
        let dir = tempfile::tempdir().unwrap();
        let at = || dir.path().to_owned();
        let config =
            Config { history: at(), data_dir: Some(at()), root: at(), ..Config::default() };
        let open = |kind, at| Log::open(dir.path(), (kind, 9999), WithTheMachine, at).unwrap();
        let (now, mut wtmp) = (Moment::now().unwrap(), Vec::new());
        fs::create_dir_all(at().join("var/log")).unwrap();
        let mut boot = |days_ago: i64| {
            let booted_at = now.booted_at - days_ago * 86_400_000;
            for kind in [2, 7] {
                let mut entry = [0; 384];
                entry[0] = kind;
                entry[340..344].copy_from_slice(&((booted_at / 1000) as u32).to_ne_bytes());
                wtmp.extend(entry);
            }
            fs::write(at().join("var/log/wtmp"), &wtmp).unwrap();
            Moment { boot: days_ago as u128, booted_at, since_boot_ms: 0 }
        };
        let run_recorder = |start: Moment, name| {
            let end = Moment { since_boot_ms: 9000, ..start };
            open(Kind::Domains, start).close(WithTheMachine, end).unwrap();
            let (mut log, process) =
                (open(Kind::Processes, start), Process { name, ..Process::default() });
            log.add(&Sighting::Process(process), Tally { first: 5000, last: 5000, starts: 1 });
            log.close(WithTheMachine, end).unwrap();
        };
        run_recorder(boot(2), "till");
        record(&config);
        for start in (0..boots_between).map(|_| boot(1)).filter(|_| was_recorded) {
            run_recorder(start, "offline-update");
        }
        boot(0);
        let mut log = open(Kind::Domains, now);
        let said = has_seen_any(&config, &mut log, now);
        assert_eq!(said.ok(), expected, "{boots_between}, {was_recorded}");
    }
}

#[test]
#[should_panic(expected = "that boot is no gap")]
fn so_is_one_that_nothing_noted() {
    let dir = tempfile::tempdir().unwrap();
    let config =
        Config { history: dir.path().into(), root: dir.path().into(), ..Config::default() };
    let (now, domains) = (Moment::now().unwrap(), (Kind::Domains, 9999));
    // Yesterday's boot had neither program, and the system keeps no `wtmp`.
    let earlier = Moment { boot: 1, booted_at: now.booted_at - 2 * 86_400_000, since_boot_ms: 0 };
    let log = Log::open(dir.path(), domains, WithTheMachine, earlier);
    log.unwrap().close(WithTheMachine, earlier).unwrap();
    let mut log = Log::open(dir.path(), domains, WithTheMachine, now).unwrap();
    assert!(has_seen_any(&config, &mut log, now).is_err(), "that boot is no gap");
}

/// In a period that begins before this boot.
fn has_seen_any(config: &Config, log: &mut Log, now: Moment) -> Result<bool, EvalError> {
    let host = Host::new("h", "s", "r", serde_json::Map::new()).with_record(record(config));
    log.advance(Moment::now().unwrap()).unwrap();
    let question = Question::compile("size(seen.domains) > 0").unwrap();
    let since_s = (now.since_boot_ms / 1000 + 3600) as u32;
    question.evaluate(&question.during(&host, Some(since_s)))
}
