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
        Entry::Unfinished => {}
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
fn a_copy_of_a_file_is_not_read_again() {
    let dir = tempfile::tempdir().unwrap();
    let [log, rotated, copy] = ["a.log", "a.log.1", "a.log.bak"].map(|it| dir.path().join(it));
    let mut tail = Tail::new(&log, None);
    append(&log, "{}\ntwo\n");
    append(&copy, "{}\n");
    assert_eq!(lines(&mut tail), "{}\ntwo\n");
    fs::rename(&log, &rotated).unwrap();
    append(&log, "new\n");
    assert_eq!([lines(&mut tail), lines(&mut tail)], ["new\n", ""]);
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
