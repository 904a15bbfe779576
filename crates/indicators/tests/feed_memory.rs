//! Reading a feed takes memory in proportion to its entries, whatever its shape.
#![cfg(target_os = "linux")]

use std::fs;

use tallyproof_indicators::feed::{FeedLists, MAX_FEED_BYTES, Wanted};

fn megabytes(field: &str) -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix(field)).unwrap();
    line.trim_matches(|it: char| !it.is_ascii_digit()).parse::<usize>().unwrap() >> 10
}

/// It is the only test here, since it measures the whole process.
#[test]
fn no_feed_of_the_largest_size_takes_over_250_mb() {
    let record = r#"{"ip":"192.0.2.1","ports":[{"n":22},{"n":53},{"n":80},{"n":443},{"n":8080}]},"#;
    let before = megabytes("VmRSS:");
    for (start, piece, end, is_read) in [
        ("[", record, "0]", true),
        (r#"["192.0.2.1","#, "0,", "0]", true),
        ("192.0.2.1 ", "a ", "", true),
        ("192.0.2.1 ", ",", "", true),
        ("[", r#""","#, "0]", false),
        ("{", r#""":0,"#, r#""":0}"#, false),
        (r#"[{"type":"indicator","pattern":"[a:b IN ("#, "'',", r#")]"}]"#, false),
        ("", "a\n", "", false),
        ("", "a.co ", "", false),
        ("", "a.co b.co c.co\n", "", false),
    ] {
        let feed = [start, &piece.repeat(MAX_FEED_BYTES / piece.len()), end].concat();
        let read = FeedLists::read(feed.as_bytes(), &Wanted::default());
        assert_eq!(read.is_ok(), is_read, "{piece}: {:?}", read.err());
        let peak = megabytes("VmHWM:") - before;
        assert!(peak <= 250, "{piece} took {peak} MB");
    }
}
