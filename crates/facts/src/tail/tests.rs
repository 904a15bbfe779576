use std::fs::{self, File};
use std::io::Write;

use super::*;

fn append(path: &Path, text: &str) {
    let mut file = File::options().create(true).append(true).open(path).unwrap();
    file.write_all(text.as_bytes()).unwrap();
}

fn lines(tail: &mut Tail) -> String {
    let mut lines = Vec::new();
    let read = tail.read(SystemTime::UNIX_EPOCH, |entry| match entry {
        Entry::Line(line) => lines.extend(line),
        Entry::Lost(_) => lines.extend(b"LOST\n"),
        Entry::Seam | Entry::Aside(_) => {}
    });
    read.unwrap();
    String::from_utf8(lines).unwrap()
}

#[test]
fn each_line_is_read_once_through_partial_writes_rotation_and_truncation() {
    let dir = tempfile::tempdir().unwrap();
    let (log, rotated) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
    append(&rotated, "older\n");
    append(&log, "one\ntw");
    let mut tail = Tail::new(&log, None);
    assert_eq!(lines(&mut tail), "older\none\n");
    append(&log, "o\n");
    fs::rename(&log, &rotated).unwrap();
    append(&log, "three\n");
    assert_eq!(lines(&mut tail), "two\nthree\n");
    assert_eq!(lines(&mut tail), "");
    fs::write(&log, "4\n").unwrap();
    assert_eq!(lines(&mut tail), "LOST\n4\n");
}

#[test]
fn lines_around_a_copy_and_truncation_are_read_once_even_if_the_log_outgrows_its_old_length() {
    let dir = tempfile::tempdir().unwrap();
    let (log, copy) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
    append(&log, "one\n");
    fs::copy(&log, &copy).unwrap();
    let mut tail = Tail::new(&log, None);
    assert_eq!(lines(&mut tail), "one\n");
    append(&log, "two\n");
    fs::copy(&log, &copy).unwrap();
    fs::write(&log, "longer than before\n").unwrap();
    assert_eq!(lines(&mut tail), "two\nlonger than before\n");
    assert_eq!(lines(&mut tail), "");
}

#[test]
fn no_line_is_lost_if_the_writer_keeps_its_place_after_a_truncation() {
    let dir = tempfile::tempdir().unwrap();
    let (log, copy) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
    let (mut writer, mut tail) = (File::create(&log).unwrap(), Tail::new(&log, None));
    writeln!(writer, "{}", "x".repeat(MAX_LINE_BYTES as usize)).unwrap();
    lines(&mut tail);
    for _ in 0..2 {
        writeln!(writer, "before").unwrap();
        fs::copy(&log, &copy).unwrap();
        writer.set_len(0).unwrap();
        writeln!(writer, "after").unwrap();
        assert_eq!(lines(&mut tail), "before\nafter\n");
    }
}

#[test]
fn lines_that_are_added_to_a_log_after_it_was_renamed_are_read() {
    let dir = tempfile::tempdir().unwrap();
    let (log, rotated) = (dir.path().join("eve.json"), dir.path().join("eve.json.1"));
    append(&log, "one\n");
    let mut tail = Tail::new(&log, None);
    assert_eq!(lines(&mut tail), "one\n");
    fs::rename(&log, &rotated).unwrap();
    for (new, late) in [("", "two\n"), ("new\n", "three\n")] {
        append(&log, new);
        assert_eq!(lines(&mut tail), new);
        append(&rotated, late);
        assert_eq!(lines(&mut tail), late);
    }
}

#[test]
fn a_file_that_was_moved_away_is_followed_by_a_loss_unless_it_was_watched() {
    for (pause, expected) in [(Duration::ZERO, "two\nnew\n"), (WATCHED, "two\nLOST\nnew\n")] {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("eve.json");
        append(&log, "one\n");
        let mut tail = Tail::new(&log, None);
        lines(&mut tail);
        append(&log, "two\n");
        fs::rename(&log, dir.path().join("elsewhere")).unwrap();
        append(&log, "new\n");
        tail.read_at = Instant::now().checked_sub(pause);
        assert_eq!(lines(&mut tail), expected);
        tail.read_at = None;
        assert_eq!(lines(&mut tail), "");
    }
}

#[test]
fn a_copy_of_a_file_is_not_read_again_even_once_the_original_is_gone() {
    let dir = tempfile::tempdir().unwrap();
    let [log, rotated, copy] = ["a.log", "a.log.1", "a.log.bak"].map(|it| dir.path().join(it));
    let mut tail = Tail::new(&log, None).with_all_history();
    append(&log, "{}\ntwo\n");
    append(&copy, "{}\n");
    assert_eq!(lines(&mut tail), "{}\ntwo\n");
    fs::rename(&log, &rotated).unwrap();
    append(&log, "new\n");
    assert_eq!([lines(&mut tail), lines(&mut tail)], ["new\n", ""]);
    fs::remove_file(rotated).unwrap();
    assert_eq!(lines(&mut Tail::new(&log, tail.positions()).with_all_history()), "");
}

#[test]
fn an_overlong_line_is_passed_on_once_and_cut_short() {
    let dir = tempfile::tempdir().unwrap();
    let log = dir.path().join("log");
    append(&log, &format!("{}\nshort\n", "x".repeat(2 * MAX_LINE_BYTES as usize + 5)));
    assert_eq!(lines(&mut Tail::new(&log, None)), "x".repeat(MAX_LINE_BYTES as usize) + "short\n");
}

#[test]
fn the_first_line_of_a_log_is_read_though_the_log_is_moved_at_once() {
    for name in ["elsewhere", "eve.json.1"] {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("eve.json");
        append(&log, "");
        let mut tail = Tail::new(&log, None);
        assert_eq!(lines(&mut tail), "");
        for line in ["one\n", "two\n"] {
            append(&log, line);
            fs::rename(&log, dir.path().join(name)).unwrap();
            append(&log, "");
            assert_eq!([lines(&mut tail), lines(&mut tail)], [line, ""]);
        }
    }
}

/// What is read of a log that was empty at the last reading, once `script` has run beside it.
fn after_being_empty(script: &str, restarts: bool) -> String {
    after_being_empty_beside("touch -d '1 week ago' log.9", script, restarts)
}

fn after_being_empty_beside(set_up: &str, script: &str, restarts: bool) -> String {
    let dir = tempfile::tempdir().unwrap();
    let run = |script: &str| {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(&dir).status().unwrap().success());
    };
    run(&format!("mkdir old; touch -d '1 hour ago' log; {set_up}"));
    let mut tail = Tail::new(&dir.path().join("log"), None);
    assert_eq!(lines(&mut tail), "");
    run(script);
    let [read, again] = [(); 2].map(|()| {
        if restarts {
            tail = Tail::new(tail.path(), tail.positions());
        }
        // However slow this machine is, the log was watched.
        tail.read_at = tail.read_at.map(|_| Instant::now());
        lines(&mut tail)
    });
    assert_eq!(again, "", "{script}");
    read
}

#[test]
fn the_first_line_of_an_empty_log_is_read_or_reported_as_lost() {
    for (script, expected) in [
        ("echo one >>log; cp log old/; : >log", ["LOST\n", "LOST\n"]),
        ("echo one >>log; mv log old/; : >log", ["one\n", "LOST\n"]),
        ("echo one >>log; mv log old/", ["one\n", "LOST\n"]),
        ("echo one >>log; mv log old/; echo two >log", ["one\ntwo\n", "LOST\ntwo\n"]),
        ("echo one >>log; cp log log.1; : >log", ["one\n"; 2]),
        ("echo one >>log; mv log log.1; gzip log.1; : >log", ["one\n"; 2]),
        ("echo one >>log", ["one\n"; 2]),
        ("chmod 600 log; : >>log", [""; 2]),
        ("cp log log.1; : >log", [""; 2]),
        ("mv log log.1; gzip log.1; : >log", [""; 2]),
        ("mv log old/; : >log", ["", "LOST\n"]),
    ] {
        assert_eq!([false, true].map(|it| after_being_empty(script, it)), expected, "{script}");
    }
}

#[test]
#[should_panic(expected = "passed over")]
fn so_is_one_that_is_cut_off_and_followed_by_another_before_the_next_reading() {
    let read = after_being_empty("echo one >>log; cp log old/; echo two >log", false);
    assert_ne!(read, "two\n", "the first line was passed over");
}

#[test]
fn a_late_line_in_the_rotated_file_of_an_empty_log_is_reported_as_lost_with_that_file() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name| dir.path().join(name);
    std::fs::write(path("log"), "one\n").unwrap();
    let mut tail = Tail::new(&path("log"), None);
    assert_eq!(lines(&mut tail), "one\n");
    let rotate = |line: &str| {
        std::fs::rename(path("log"), path("log.1")).unwrap();
        std::fs::write(path("log"), line).unwrap();
    };
    rotate("");
    assert_eq!(lines(&mut tail), "");
    std::fs::write(path("log.1"), "one\ntwo\n").unwrap();
    rotate("three\n");
    let read = lines(&mut Tail::new(tail.path(), tail.positions()));
    assert!(read.contains("LOST"), "{read}");
}

const RENAME: &str = "mv log log.1; : >log";
const COMPRESS: &str = "mv log log.1; gzip -f log.1; : >log";
const COPY: &str = "cp log log.1; : >log";

#[test]
fn a_line_that_is_rotated_out_of_the_kept_files_while_nobody_watches_is_reported_as_lost() {
    let leftover = "touch -d '1 year ago' log.7 log.bak";
    for (set_up, rotation) in [
        (":".into(), RENAME),
        (":".into(), COMPRESS),
        (format!("{leftover}; touch -r log log.1"), RENAME),
        (format!("{leftover}; touch -r log log.1"), COPY),
        (format!("{leftover}; touch -r log log.1; gzip log.1"), COMPRESS),
    ] {
        let script = format!("echo one >>log; {rotation}; {rotation}");
        assert_eq!(
            after_being_empty_beside(&set_up, &script, true),
            "LOST\n",
            "{set_up}; {script}"
        );
    }
}

#[test]
#[should_panic(expected = "passed over")]
fn so_is_one_that_goes_with_the_first_copy_that_was_ever_made() {
    let read = after_being_empty_beside(":", &format!("echo one >>log; {COPY}; {COPY}"), true);
    assert_ne!(read, "", "the line was passed over");
}

#[test]
fn a_quiet_log_loses_nothing_while_its_rotated_files_reach_back_to_the_last_reading() {
    let (yesterdays, shift) = ("touch -d '1 day ago' log.1", "mv log.1 log.2; gzip log.2");
    for (set_up, script, expected) in [
        (":", RENAME.into(), ""),
        (":", COMPRESS.into(), ""),
        (":", COPY.into(), ""),
        (":", format!("echo one >>log; {COMPRESS}"), "one\n"),
        (yesterdays, RENAME.into(), ""),
        (yesterdays, format!("{shift}; {COPY}"), ""),
        (yesterdays, format!("echo one >>log; {RENAME}"), "one\n"),
        (yesterdays, format!("echo one >>log; {shift}; {COMPRESS}"), "one\n"),
        (":", format!("{RENAME}; {shift}; {RENAME}"), ""),
        (":", format!("echo one >>log; {RENAME}; mv log.1 log.2; {RENAME}"), "one\n"),
    ] {
        assert_eq!(after_being_empty_beside(set_up, &script, true), expected, "{set_up}; {script}");
    }
}
