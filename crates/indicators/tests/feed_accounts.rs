//! No word of a feed that could be an indicator is lost unsaid, or taken for more than it means.

use proptest::prelude::*;
use proptest::sample::select;
use serde_json::json;
use tallyproof_indicators::feed::{Doubtful, Feed, FeedLists, Reading, Wanted};
use tallyproof_question::list::ListKind;
use tallyproof_question::spelling::refang;

const MD5: &str = "0cc175b9c0f1b6a831c399e269772661";

fn read(feed: &str, wanted: &Wanted) -> (String, String) {
    let read = FeedLists::read(feed.as_bytes(), wanted).unwrap_or_else(|it| panic!("{feed}: {it}"));
    let entries = Vec::from_iter(read.lists.into_iter().flat_map(|it| it.entries));
    (entries.join(" "), read.remarks.join(" "))
}

#[track_caller]
fn all_give(expected: &str, feeds: &[&str]) {
    let given = feeds.iter().map(|it| (it, read(it, &Wanted::default()).0));
    assert_eq!(Vec::from_iter(given.filter(|it| it.1 != expected)), [], "not {expected}");
}

fn column(name: &str, kind: Option<ListKind>) -> Wanted {
    Wanted {
        kind,
        reading: Reading { column: Some(name.into()), doubtful: None },
        ..Wanted::default()
    }
}

#[test]
fn what_a_server_sends_in_place_of_its_feed_is_refused() {
    for page in [
        "<!DOCTYPE html>\n<p>Your address: 198.51.100.9",
        "\u{feff}\n<!-- a proxy -->\n<HTML><a href=\"https://status.example.com/\">",
        "HTTP/1.1 200 OK\r\nVia: proxy.example\r\n\r\n<h1>Back soon</h1>\n<p>198.51.100.9</p>\n",
        "<?xml version=\"1.0\"?>\n<Error><Endpoint>feeds.example.com</Endpoint></Error>",
        r#"{"error": {"code": 7, "url": "https://docs.example.com/errors"}}"#,
        &format!(r#"{{"message": "Rate limit exceeded for 198.51.100.9", "id": "{MD5}"}}"#),
        "Too many requests from 198.51.100.9.\nSee https://feeds.example.com/terms",
        "404: Not Found",
        "Internal Server Error",
        "API rate limit exceeded.\nPlease try again later.",
    ] {
        let text = Wanted { kind: Some(ListKind::Text), ..Wanted::default() };
        let errors =
            [Wanted::default(), text].map(|it| FeedLists::read(page.as_bytes(), &it).err());
        for error in errors.into_iter().chain([Feed::read(page.as_bytes()).err()]) {
            assert!(error.is_some_and(|it| it.to_string().contains("not a feed")), "{page}");
        }
    }
    all_give(
        "203.0.113.7",
        &[
            "# Mind the rate limit\n203.0.113.7",
            "203.0.113.7 answers 404 Not Found",
            "<!-- a note -->\n# Servers\n- 203.0.113.7",
            r#"{"error": null, "status": 200, "data": [{"ip": "203.0.113.7"}]}"#,
        ],
    );
}

#[test]
fn json_gives_its_entries_under_any_key_or_names_them() {
    all_give(
        "203.0.113.7",
        &[
            r#"{"value": [{"networkDestinationIPv4": "203.0.113.7"}]}"#,
            r#"[{"c2": ["203.0.113.7:4443"], "fileVersion": "1.2.3.4"}]"#,
            r#"[{"type": "mutex", "value": "x", "ip": "203.0.113.7"}]"#,
            r#"[{"sinkholed": "203.0.113.7", "host.name": "till"}]"#,
        ],
    );
    all_give(
        "beacon.example",
        &[
            r#"[{"domainName": "beacon.example"}]"#,
            r#"[{"domain": {"name": "beacon\u002eexample"}, "name": "setup.zip"}]"#,
            r#"[{"type": "indicator", "pattern": "[url:value IN ('it\\'s', 'beacon.example')]"}]"#,
        ],
    );
    all_give("a.example b.example", &[r#"[{"domain": "a.example", "domain": "b.example"}]"#]);
    for feed in [
        r#"[{"ip": "192.0.2.1", "whatever": "beacon.example"}]"#,
        r#"[{"type": "ip", "value": "192.0.2.1", "more": {"a": "then\nbeacon.example"}}]"#,
    ] {
        assert!(read(feed, &Wanted::default()).1.contains("\"beacon.example"), "{feed}");
    }
}

#[test]
fn a_range_is_never_its_two_ends() {
    all_give(
        "203.0.113.64/26",
        &[
            "203.0.113.64 - 203.0.113.127",
            "inetnum: 203.0.113[.]64 — 203.0.113[.]127.",
            "Block 203.0.113.64 to 203.0.113.127",
            "203.0.113.64-127",
            "Some scanners:203.0.113.64-203.0.113.127",
            "203.0.113.64 / 26",
            "203.0.113.64 255.255.255.192",
            "deny ip 203.0.113.64 0.0.0.63 any",
            "203.000.113.064\t203.000.113.127\t26\t310",
            "\"203.0.113.64\",\"203.0.113.127\",\"ZZ\"",
            "ip,prefix_length\n203.0.113.64,26",
            "drop ip [203.0.113.64/26] any",
            r#"[{"address": "203.0.113.64", "prefixLength": 26}]"#,
            r#"[["203.0.113.64", "203.0.113.127"]]"#,
        ],
    );
    all_give(
        "203.0.113.5-203.0.113.9",
        &[
            "end_ip,note,start_ip\n203.0.113.9,x,203.0.113.5",
            r#"[{"ipStart": "203.0.113.5", "ipEnd": "203.0.113.9"}]"#,
        ],
    );
    all_give("2001:db8::/120", &["2001:db8:: - 2001:db8::ff"]);
    all_give(
        "203.0.113.5 203.0.113.9",
        &["203.0.113.5, 203.0.113.9", "203.0.113.5 -> 203.0.113.9"],
    );
    for (feed, range) in [
        ("192.0.2.1\t192.0.2.90", "192.0.2.1-192.0.2.90"),
        ("192.0.2.1 - 90", "192.0.2.1-192.0.2.90"),
    ] {
        let (entries, remarks) = read(feed, &Wanted::default());
        assert!(!entries.contains('-') && remarks.contains(range), "{feed}: {remarks}");
    }
    assert!(ListKind::Addresses.usual("203.0.113.64/26]").is_err());
}

#[test]
fn an_entry_is_taken_whatever_is_stuck_to_it() {
    all_give(
        "203.0.113.7",
        &[
            "203.0.113[.]7:8080-8090",
            "server:http://203.0.113[.]7/a",
            "203[.]0.[.]113[.]7",
            "root@203.0.113.7:/tmp/a.sh",
            "C2 #1: 203.0.113.7",
            "http://3405803783/a",
            "hxxps[://]203[.]0[.]113[.]7@80/a.cmd",
            "203.0.113.7 http://+:443/ c:\\\\a.dll %TEMP%\\<id>\\a[.]zip hxxps://sho[p].co[.]uk/a",
        ],
    );
    all_give(
        "beacon.example",
        &[
            "hxxps[:]///beacon[.]example/a",
            r"\\beacon[.]example@80\share\a.zip",
            "hxxp://beacon[.]example:PORT/a[.]zip",
            "http://good.com@beacon.example/",
        ],
    );
    let (_, remarks) = read(&format!("sha256,note\n{MD5},beacon[.]bazar"), &Wanted::default());
    assert!(remarks.contains("\"beacon[.]bazar\" (line 2)"), "{remarks}");
}

#[test]
fn a_bullet_is_no_part_of_an_entry() {
    for bullet in ["-", "--", "–", "·", "▪", "~", "!", "\u{f0b7}", "->", "1)"] {
        all_give("beacon.example", &[&format!("{bullet}beacon[.]example")]);
        all_give("203.0.113.7", &[&format!("{bullet}203.0.113.7")]);
    }
    all_give(
        "beacon.example",
        &[
            "_beacon.example_",
            "\x1b[32mbeacon.example\x1b[0m",
            "@@||good.com^\n||beacon.example^",
            "beacon[.]example-dropper",
        ],
    );
    all_give("_sip.beacon.example", &["_sip.beacon.example"]);
}

#[test]
fn a_familys_name_is_no_label() {
    for family in ["AgentTesla", "Agent Tesla", "Agent", "Cyclops Blink", "OneNote", "Comment Crew"]
    {
        for heading in ["family,indicator", "type,value"] {
            all_give("beacon.example", &[&format!("{heading}\n{family},beacon.example")]);
        }
    }
    all_give("203.0.113.7", &["id,reported_ip\nx,203.0.113.7", "id,BlinkC2\nx,203.0.113.7"]);
    all_give(MD5, &[&format!("md5,{MD5},vhash,zz"), &format!("{MD5},ssdeep,384:abc:def")]);
}

#[test]
fn a_column_loses_no_row() {
    let text = column("name", Some(ListKind::Text));
    for table in [
        "name\tnote\na\t\"cut short\nb\tx\nc\t\"whole\"\n",
        "# \"id\",\"name\"\n\"1, 2\", \"a\"\n\"3\", \"b\"\n\"4\",  \"c\" ",
        "# name\nnote,name\n\"two\nlines\",a\n\"say \"\"x\"\"\",b\nnote,name\n,c",
        "| name |\n|---|\n| a |\n| b |\n| c |",
    ] {
        assert_eq!(read(table, &text).0, "a b c", "{table}");
    }
    for table in ["name,note\na,\"cut\nlost,x\nb,5 inch\"", "id,name\n1,a\nlost"] {
        assert!(read(table, &text).1.contains("\"lost"), "{table}");
    }
    let (entries, remarks) = read("ip,other\n192.0.2.1,192.0.2.2", &column("ip", None));
    assert!(entries == "192.0.2.1" && remarks.contains("192.0.2.2"), "{remarks}");
}

#[test]
fn a_link_or_a_version_is_no_prefix_and_every_range_is_named() {
    all_give(
        "198.51.100.9",
        &[
            r#"[{"type": "url", "value": "198.51.100.9/24"}]"#,
            "ioc_value,ioc_type\n198.51.100.9/443,url",
            "198.51.100[.]9/1",
            "It affects Widget Server 10.4.* and older.\n10.5.* is safe.\n198.51.100[.]9",
        ],
    );
    let (entries, remarks) = read("192.0.2.0/24\n10.4.*", &Wanted::default());
    assert_eq!(entries, "192.0.2.0/24 10.4.0.0/16");
    assert!(remarks.contains("10.4.0.0/16, 192.0.2.0/24"), "{remarks}");
}

#[test]
fn a_reports_sources_are_left_out() {
    all_give(
        "beacon.example",
        &[
            "REFERENCES:\n\n- https://a.example/post\n- https://b.example/\n\nServers:\n- beacon[.]example",
            "Source: https://a.example/post\nhttp://beacon.example/a",
            "# Sources:\nhttp://beacon.example/a",
            "- https://www.linkedin.com/posts/1\n- beacon[.]example",
        ],
    );
}

#[test]
fn a_bucket_with_a_name_of_its_own_is_taken() {
    for store in ["s3.amazonaws.com", "s3.eu-west-1.amazonaws.com", "storage.googleapis.com"] {
        all_give(
            &format!("own.{store}"),
            &[&format!("https://own.{store}/a\nhttps://{store}/own/a")],
        );
    }
}

#[test]
fn hxxp_is_changed_only_in_a_scheme() {
    all_give("qhxxpz.example", &["qhxxpz[.]example", "hXXps://qhxxpz[.]example/"]);
    all_give("hxxps.example", &["hxxps.example"]);
    assert_eq!(refang("see Hxxps[://]a[.]example/hxxp"), "see https://a.example/hxxp");
}

#[test]
fn a_stix_object_is_revoked_in_all_its_versions() {
    let version = |id, name, revoked| {
        let pattern = format!("[domain-name:value = '{name}']");
        json!({"type": "indicator", "id": id, "pattern": pattern, "revoked": revoked})
    };
    let objects = [
        version("indicator--1", "good.example", false),
        version("indicator--2", "beacon.example", false),
        version("indicator--1", "good.example", true),
    ];
    all_give("beacon.example", &[&json!({"objects": objects}).to_string()]);
}

#[test]
fn a_word_that_suggests_a_source_a_range_or_an_error_misleads_no_reader() {
    all_give(
        "beacon.example",
        &[
            r#"{"IoCs": ["beacon.example"]}"#,
            r#"{"sources": [{"domains": ["beacon.example"], "url": "https://a.example/feed"}]}"#,
            r#"[{"type": "domain", "value": "beacon.example", "targeted_domain": "good.example"}]"#,
            r#"[{"domain": "beacon.example", "sensor_ip": "10.0.0.5"}]"#,
            r#"{"url": "http://beacon.example/a", "status_code": 403}"#,
            "References:\nhttps://a.example/a\n\nC2: http://beacon.example/a",
            "http://beacon.example/rate-limit/a",
            "2027-01-01 09:00 beacon.example invalid auth",
        ],
    );
    all_give("198.18.0.0/15", &["IPs and URLs,tag\n198.18.0.0/15,x", "198.18.0.1/15"]);
    let text = Wanted { kind: Some(ListKind::Text), ..Wanted::default() };
    assert_eq!(read("express-rate-limit", &text).0, "express-rate-limit");
}

/// An indicator, and one of the ways in which a feed writes it.
#[derive(Clone, Debug)]
struct Planted {
    usual: String,
    /// What every spelling of it has, apart from its dots.
    mark: String,
    written: String,
    key: &'static str,
    neighbour: &'static str,
}

fn planted(number: u8) -> impl Strategy<Value = Planted> {
    let host = |usual: String| {
        let forms = &["@", "@:8080", "@:80-90", "http://@/a?b=1", "hxxps[:]///@", r"\\@\a", "c2:@"];
        select(forms).prop_map(move |it| (usual.clone(), it.replace('@', &usual)))
    };
    let ranges = &["@0/24", "@0-@255", "@0 - @255", "@0 to @255", "@0-255", "@*"];
    let start = format!("198.18.{number}.");
    let same = |it: String| Just((it.clone(), it));
    let indicator = prop_oneof![
        host(format!("203.0.{number}.7")),
        host(format!("c2-{number}.example.net")),
        select(ranges).prop_map(move |it| (format!("{start}0/24"), it.replace('@', &start))),
        same(format!("2001:db8:{number}::7")),
        same(format!("{number}{}", &MD5[3..])),
    ];
    let dots = select(&[".", "[.]", "(.)", "[dot]", " [.] "]);
    let marks =
        select(&["@", "-@", "• @", "'@'", "\"@\"", "[@]", "(@).", "**@**", "“@”", "see @!", "x:@"]);
    let keys =
        select(&["ip", "domainName", "url", "c2", "value", "note", "reference", "zzz", "imphash"]);
    let neighbours = select(&[
        "",
        "AgentTesla",
        "link",
        "\"cut",
        "a, b",
        "two\nlines",
        "192.0.2.1",
        "ssdeep",
        "# x",
    ]);
    (indicator, dots, marks, keys, neighbours).prop_map(
        |((usual, form), dot, marks, key, neighbour)| {
            let written = marks.replace('@', &form.replace('.', dot));
            Planted {
                mark: without_dots(usual.trim_end_matches("0/24")),
                usual,
                written,
                key,
                neighbour,
            }
        },
    )
}

fn without_dots(text: &str) -> String {
    text.replace("dot", "").replace(['.', '[', ']', '(', ')', ' '], "")
}

fn laid_out(format: u8, all: &[Planted]) -> String {
    let quoted = |it: &str| format!("\"{}\"", it.replace('"', "\"\""));
    let row = |Planted { written, key, neighbour, .. }: &Planted| match format {
        0 => format!("{written} {neighbour}"),
        1 => format!("{neighbour} {key}: {written}"),
        2 => format!("{neighbour}\t{written}"),
        3 => format!("{}, {}", quoted(neighbour), quoted(written)),
        4 => json!({*key: written, "family": neighbour}).to_string(),
        5 => json!({"type": key, "value": written, "comment": neighbour}).to_string(),
        6 => json!({"type": "mutex", "value": neighbour, *key: [written]}).to_string(),
        _ => json!({written: neighbour}).to_string(),
    };
    let first = match format {
        0 | 1 => "first.example".into(),
        2 => format!("family\t{}\nx\tfirst[.]example", all[0].key),
        3 => format!("family,{}\nx,first[.]example", all[0].key),
        _ => json!({"domain": "first.example"}).to_string(),
    };
    Vec::from_iter([first].into_iter().chain(all.iter().map(row))).join("\r\n")
}

proptest! {
    #[test]
    fn every_planted_indicator_is_taken_or_is_named_as_left_out(
        all in Vec::from_iter((100..106).map(planted)),
        format in 0..8_u8,
        by_column: bool,
    ) {
        let feed = laid_out(format, &all);
        let column = (by_column && [2, 3].contains(&format)).then(|| all[0].key.into());
        let reading = Reading { column, doubtful: Some(Doubtful::Skip) };
        let read = FeedLists::read(feed.as_bytes(), &Wanted { reading, ..Wanted::default() }).unwrap();
        let left_out = without_dots(&read.left_out.concat());
        for Planted { usual, mark, written, .. } in &all {
            let is_taken = read.lists.iter().any(|it| it.entries.contains(usual));
            prop_assert!(is_taken || left_out.contains(mark), "{written} in\n{feed}\n{read:?}");
        }
        let addresses = read.lists.iter().filter(|it| it.kind == ListKind::Addresses);
        for range in addresses.flat_map(|it| &it.entries).filter(|it| it.contains(['/', '-'])) {
            prop_assert!(all.iter().any(|it| it.usual == *range), "{range} from\n{feed}");
        }
    }
}
