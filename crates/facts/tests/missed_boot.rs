//! A boot without the recorder is a gap, even between two clean ones with it.
#![cfg(target_os = "linux")]

use std::fs;

use tallyproof_facts::{Config, record};
use tallyproof_history::Occasion::WithTheMachine;
use tallyproof_history::{Kind, Log, Moment};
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
