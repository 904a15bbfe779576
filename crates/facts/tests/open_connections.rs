//! `seen.connections` has the connections that were open in the period, though they sent nothing.
#![cfg(target_os = "linux")]

use std::net::{TcpListener, TcpStream};

use tallyproof_facts::{Config, record};
use tallyproof_history::{Connection, Direction, Kind, Log, Moment, Occasion, Sighting, Tally};
use tallyproof_question::{Host, Question};

#[test]
fn a_quiet_connection_has_one_entry_with_the_times_of_its_whole_life() {
    let server = TcpListener::bind("127.0.0.77:0").unwrap();
    let _held =
        (TcpStream::connect(server.local_addr().unwrap()).unwrap(), server.accept().unwrap());
    let (remote_address, port) = server.local_addr().map(|it| (it.ip(), it.port())).unwrap();
    let called = Connection { remote_address, protocol: 6, direction: Direction::Outbound, port };

    let (dir, now) = (tempfile::tempdir().unwrap(), Moment::now().unwrap());
    let then = Moment { since_boot_ms: now.since_boot_ms - 3_600_000, ..now };
    let room = (Kind::Connections, 100_000);
    let mut log = Log::open(dir.path(), room, Occasion::WhileItRuns, then).unwrap();
    log.add(
        &Sighting::Connection(called),
        Tally { starts: 3, ..Tally::started(then.since_boot_ms) },
    );
    log.advance(now).unwrap();

    let config = Config { history: dir.path().into(), ..Config::default() };
    let host = Host::new("h", "s", "r", <_>::default()).with_record(record(&config, None));
    let entries = format!(
        "seen.connections.filter(c, {port} in [c.remote_port, c.local_port]).map(c, [c.direction, c.times])"
    );
    let question = Question::compile(&entries).unwrap();
    for since_s in [Some(20), Some(7200), None] {
        // Listing them can take too long for one question on a busy machine.
        let known = || question.known_as_json(&question.during(&host, since_s), &[], 99).unwrap().0;
        let found = (0..600).map(|_| known()).find(|it| {
            it.contains("inbound") || {
                std::thread::sleep(std::time::Duration::from_millis(100));
                false
            }
        });
        assert_eq!(found.as_deref(), Some(r#"[["outbound",3],["inbound",1]]"#), "{since_s:?}");
    }
}
