//! What a feed gives is what its author meant, and no other entry.

use tallyproof_indicators::feed::{Doubtful, Feed, FeedLists, Reading, Wanted};
use tallyproof_question::list::ListKind;

const MD5: &str = "0cc175b9c0f1b6a831c399e269772661";
const OTHER_MD5: &str = "92eb5ffee6ae2fec3ad71c777531578f";

fn read(feed: &str, kind: Option<ListKind>, column: Option<&str>) -> FeedLists {
    let reading = Reading { column: column.map(Into::into), doubtful: None };
    let wanted = Wanted { kind, reading, skip_damaged: false };
    FeedLists::read(feed.as_bytes(), &wanted).unwrap_or_else(|it| panic!("{feed}: {it}"))
}

fn entries(read: &FeedLists) -> String {
    Vec::from_iter(read.lists.iter().map(|it| it.entries.join(" "))).join(" ")
}

fn refusal(feed: &str) -> String {
    format!("{:#}", FeedLists::read(feed.as_bytes(), &Wanted::default()).expect_err(feed))
}

/// The feed is refused over `entry`, which is taken or left out and named once the operator has chosen.
/// It gives the entries that are left when that is skipped.
#[track_caller]
fn asks_about(entry: &str, feed: &str) -> String {
    let refusal = refusal(feed);
    assert!(refusal.contains(entry) && refusal.contains("--doubtful"), "{feed}: {refusal}");
    let [taken, skipped] = [Doubtful::Take, Doubtful::Skip].map(|it| {
        let reading = Reading { column: None, doubtful: Some(it) };
        FeedLists::read(feed.as_bytes(), &Wanted { reading, ..Wanted::default() }).unwrap()
    });
    assert!(entries(&taken).contains(entry) && !entries(&skipped).contains(entry), "{feed}");
    assert!(skipped.remarks.concat().contains(entry), "{feed}");
    entries(&skipped)
}

#[test]
fn a_list_of_text_has_no_quotes_of_a_table_and_nothing_invisible() {
    for (feed, column, expected) in [
        ("#TYPE Process\r\n\"xmrig\"\r\n\"a,b\"\r\n\"c,\"\"d\"\r\n", None, "xmrig a,b c,\"d"),
        ("\u{feff}xmrig\n\u{feff}kinsing\u{200b}\n", None, "xmrig kinsing"),
        ("svc\u{200b}host", None, "svc\u{200b}host"),
        (r#""a.exe" "b""#, None, r#""a.exe" "b""#),
        ("xmrig\nsh\n\"a b\"\n", None, "xmrig sh \"a b\""),
        ("```\nname,pid\nxmrig,7\n```\n", Some("name"), "xmrig"),
    ] {
        assert_eq!(entries(&read(feed, Some(ListKind::Text), column)), expected);
    }
}

#[test]
fn a_few_entries_among_other_words_may_be_a_servers_message() {
    for (feed, expected) in [
        ("203.0.113.9 has exceeded the rate limit. Try again later.", true),
        ("203.0.113.9 ist jetzt gesperrt", true),
        ("203.0.113.9 Cobalt Strike", false),
        (r#"[{"ip": "203.0.113.9", "msg": "Beacon"}]"#, false),
        (r#"{"message": "Slow down", "client_ip": "203.0.113.9", "limits": ["1/hour"]}"#, true),
        (r#"[{"errorCode": "LIMIT", "ip": "203.0.113.9"}]"#, true),
        ("请求过于频繁，您的IP 203.0.113.9 已被限制", true),
        ("# Today's servers\n203.0.113.9 # the only one\n", false),
        ("ip\n203.0.113.9\n", false),
        ("ip,note\n203.0.113.9,the only one\n", false),
        (r#"[{"ip": "203.0.113.9", "note": "the only one"}]"#, false),
    ] {
        assert_eq!(read(feed, None, None).is_like_a_message, expected, "{feed}");
    }
}

#[test]
fn a_domain_is_never_taken_for_its_parent_or_its_neighbour() {
    for feed in
        ["evil [.]com[.]br", "evil[.] com[.]br", "- evil [.]com [.]br", "evil[.]com[.]br[.] Then"]
    {
        assert_eq!(entries(&read(feed, None, None)), "evil.com.br", "{feed}");
    }
    assert_eq!(entries(&read("my\u{2011}till[.]com", None, None)), "my-till.com");
    for start in ["<redacted>.", "{tenant}[.]", "%s.", "*-cdn."] {
        let read = read(&format!("203.0.113.9\n{start}tills[.]net"), None, None);
        assert_eq!(entries(&read), "203.0.113.9", "{start}");
        assert!(read.remarks.concat().contains("tills[.]net"), "{start}");
    }
    for feed in [
        "1[.] tills[.]net",
        "tills[.]net[.] tills[.]net",
        "domain [.]tills[.]net",
        "*.tills[.]net",
        ".tills.net",
        "hxxp://tills[.]net/%s.php",
        "**tills[.]net**",
    ] {
        assert_eq!(entries(&read(feed, None, None)), "tills.net", "{feed}");
    }
}

#[test]
fn a_row_that_is_not_for_detection_is_left_out_by_every_reader() {
    let feed = format!("type,value,to_ids\nmd5,{MD5},1\nmd5,{OTHER_MD5},0\nip-dst,8.8.8.8,0\n");
    for (kind, column) in
        [(None, None), (None, Some("value")), (Some(ListKind::Text), Some("value"))]
    {
        let read = read(&feed, kind, column);
        assert_eq!(entries(&read), MD5);
        assert!(read.remarks.concat().contains("not for detection"));
    }
    assert_eq!(Feed::read(feed.as_bytes()).unwrap().hashes().unwrap().values, [MD5]);
}

#[test]
fn a_sha256_that_is_wrapped_in_its_middle_is_taken_whole() {
    for (feed, is_one) in [
        (format!("SHA256: {MD5}\n  {OTHER_MD5}\n"), true),
        (format!("name,sha256\nx,\"{MD5}\n{OTHER_MD5}\"\n"), true),
        (format!("{MD5}\n{OTHER_MD5}\n"), false),
        (format!("name,md5\nx,\"{MD5}\n{OTHER_MD5}\"\n"), false),
    ] {
        let hashes = Feed::read(feed.as_bytes()).unwrap().hashes().unwrap().values;
        assert_eq!(hashes.contains(&[MD5, OTHER_MD5].concat()), is_one, "{feed}");
    }
}

#[test]
fn a_bullet_on_the_next_line_makes_no_range() {
    for feed in [
        "name,ip\nx,\"- 203.0.113.7\n- 203.0.200.9\"",
        r#"{"ip": "- 203.0.113.7\r\n- 203.0.200.9"}"#,
    ] {
        assert_eq!(entries(&read(feed, None, None)), "203.0.113.7 203.0.200.9");
    }
}

#[test]
fn two_addresses_that_may_be_a_flow_or_a_range_are_asked_about() {
    for (feed, last) in [
        ("from_ip,to_ip\n203.0.113.7,203.9.200.9", "203.9.200.9"),
        ("time,from_ip,to_ip\n09:14,203.0.113.7,203.0.200.9", "203.0.200.9"),
        ("from_ip,to_ip,port\n203.0.113.7,203.0.200.9,443", "203.0.200.9"),
        ("Protocol;From;To\ntcp;203.0.113.7;203.0.113.9", "203.0.113.9"),
        (r#"[{"fromIp": "203.0.113.7", "toIp": "203.0.200.9", "toPort": 443}]"#, "203.0.200.9"),
        ("203.0.113.7 - 203.9.200.9", "203.9.200.9"),
        ("Block 203.0.113[.]7 to 203.0.200[.]9.", "203.0.200.9"),
    ] {
        assert_eq!(asks_about(&format!("203.0.113.7-{last}"), feed), format!("203.0.113.7 {last}"));
    }
    for feed in [
        "203.0.113.7,203.0.113.90,ZZ\n192.0.2.9,192.0.2.99,ZZ",
        "ip1,ip2\n192.0.2.0,192.0.2.255\n203.0.113.7,203.0.113.90",
        r#"[["203.0.113.7", "203.0.113.90"], ["192.0.2.9", "192.0.2.99"]]"#,
    ] {
        asks_about("203.0.113.7-203.0.113.90", feed);
    }
    for (feed, expected) in [
        ("from_ip,to_ip,port\n203.0.113.64,203.0.113.127,443", "203.0.113.64/26"),
        ("start_ip,end_ip,port\n203.0.113.7,203.9.200.9,443", "203.0.113.7-203.9.200.9"),
        ("src_ip,dst_ip\n10.0.0.1,192.0.2.1\n10.0.0.2,192.0.2.1", "10.0.0.1 192.0.2.1 10.0.0.2"),
        ("192.0.2.1, 192.0.2.9\n192.0.2.7, 192.0.2.1", "192.0.2.1 192.0.2.9 192.0.2.7"),
    ] {
        assert_eq!(entries(&read(feed, None, None)), expected, "{feed}");
    }
}

#[test]
fn a_reports_link_that_is_neither_labelled_nor_defanged_is_asked_about() {
    for feed in [
        "Written by\nhttps://lab-notes.org\n\nServers\nevil-c2.com",
        "evil-c2[.]com\nhttps://lab-notes.org/report",
        "kind,name\ndomain,evil-c2.com\nthing,lab-notes.org/maker/tool",
        "ip,built from\n,lab-notes.org/maker/tool\nevil-c2.com,",
    ] {
        assert_eq!(asks_about("lab-notes.org", feed), "evil-c2.com", "{feed}");
    }
    for feed in [
        "# Today's links\nhttps://evil-c2.com/a\nevil-c2.com/b",
        "URLs\nhttps://evil-c2.com/a",
        "Today's table\nid,url\n1,https://evil-c2.com/a",
        "A report\nhttps://evil-c2.com/a\nevil-c2[.]com",
        r#"["https://evil-c2.com/a"]"#,
    ] {
        assert_eq!(entries(&read(feed, None, None)), "evil-c2.com", "{feed}");
    }
}

#[test]
fn the_language_of_some_malware_does_not_make_its_domain_a_package() {
    for (row, expected) in [
        ("Go C2,evil-c2.com", "evil-c2.com"),
        ("npm C2,evil-c2.com", "evil-c2.com"),
        ("Java dropper,evil-c2.com", "evil-c2.com"),
        ("Golang implant,evil-c2[.]com", "evil-c2.com"),
        ("Python stealer,198.51.100.7:443", "198.51.100.7"),
        ("Node.js loader,https://evil-c2.com/a.js", "evil-c2.com"),
        ("Go module,example.org", "Go example.org"),
        ("npm malware,socket.io@1.0.0", "npm socket.io =1.0.0"),
        ("npm package,socket.io", "npm socket.io"),
        ("Node.js,socket.io", "npm socket.io"),
    ] {
        assert_eq!(entries(&read(&format!("type,value\n{row}"), None, None)), expected, "{row}");
    }
    let either = read("type,value\nnpm malware,socket.io", None, None);
    assert!(either.lacks_part && either.left_out == ["line 2"], "{either:?}");
}

#[test]
fn a_name_with_no_dot_stays_a_package_whatever_follows_its_ecosystem() {
    for (row, expected) in [
        ("npm malware,event-stream", "npm event-stream"),
        ("PyPI typosquat,reqeusts", "PyPI reqeusts"),
        ("Go typosquat,boltdb-go", "Go boltdb-go"),
    ] {
        assert_eq!(entries(&read(&format!("type,value\n{row}"), None, None)), expected, "{row}");
    }
}

#[test]
fn the_name_of_an_image_or_a_package_does_not_list_its_registry_or_its_maker() {
    let table = "artifact_type,name,versions\ndomain,evil-c2.com,\ndocker image,images.example.org/a/b,0.1\n\
                 npm package,@example.org/lint,1.8\nGo module,example.org/a/b,1";
    assert_eq!(
        entries(&read(table, None, None)),
        "evil-c2.com npm @example.org/lint =1.8.x Go example.org/a/b =1"
    );
    for feed in [
        "evil-c2.com\nghcr.io/maker/tool:1.2\n@example.org/lint",
        r#"[{"type": "image", "value": "images.example.org/a/b"}, {"domain": "evil-c2.com"}]"#,
    ] {
        assert_eq!(entries(&read(feed, None, None)), "evil-c2.com", "{feed}");
    }
}

#[test]
fn an_advisory_about_packages_is_refused_unless_the_key_of_its_indicators_is_named() {
    let record = format!(
        r#"{{"id": "MAL-1", "database_specific": {{"domains": ["evil-c2.com"], "md5": "{MD5}"}},
        "affected": [{{"package": {{"name": "a"}}, "ranges": [{{"events": [{{"fixed": "3.4.0.12"}}]}}]}}]}}"#
    );
    for feed in [
        &record,
        &format!(r#"{{"vulns": [{record}]}}"#),
        r#"{"containers": {"cna": {"affected": [{"versions": [{"lessThan": "3.4.0.12"}]}]}}}"#,
        "id: PYSEC-1\naffected:\n- package:\n    name: a\n  ranges:\n  - events:\n    - fixed: 3.4.0.12",
    ] {
        assert!(refusal(feed).contains("OSV"), "{feed}");
        assert!(Feed::read(feed.as_bytes()).is_err(), "{feed}");
    }
    assert_eq!(entries(&read(&record, None, Some("domains"))), "evil-c2.com");
}

#[test]
fn the_indicators_beside_an_advisorys_packages_are_not_dropped_without_a_word() {
    let record = r#"{"id": "MAL-1", "database_specific": {"iocs": {"domains": ["evil-c2.com"]}},
        "affected": [{"package": {"ecosystem": "npm", "name": "a"}, "versions": ["1.0.0"]}]}"#;
    assert!(read(record, None, None).remarks.concat().contains("--column iocs"));
    assert_eq!(entries(&read(record, None, Some("iocs"))), "evil-c2.com");
}

#[test]
fn a_list_of_text_may_be_of_sentences() {
    for (feed, is_like_a_message) in [
        ("ET MALWARE Skimmer check-in\nET MALWARE Beacon seen", false),
        (r#"["Access Denied"]"#, false),
        ("GPL SMB Access Denied\nET MALWARE Beacon seen", true),
    ] {
        assert_eq!(read(feed, Some(ListKind::Text), None).is_like_a_message, is_like_a_message);
    }
}

#[test]
fn what_a_reports_markup_links_to_is_left_out_and_named() {
    for markup in [
        "Read [our report](https://lab.example/report).",
        "See https://lab.example[our blog] for more.",
        "https://lab.example/report.pdf[\nOur report]",
        r#"<ioc xmlns:lab="https://lab.example">"#,
        "<stixCommon:Reference>https://lab.example/report</stixCommon:Reference>",
    ] {
        let links = "http://a.example/x?y[z]=1\nhttp://b.example/x[v1]/y\n[it](hxxp://c.example/x)\n\
            [d.example](http://d.example)";
        let reading = Reading { column: None, doubtful: Some(Doubtful::Take) };
        let wanted = Wanted { reading, ..Wanted::default() };
        let read = FeedLists::read(format!("{markup}\n{links}").as_bytes(), &wanted).unwrap();
        assert_eq!(entries(&read), "a.example b.example c.example d.example", "{markup}");
        assert!(read.remarks.concat().contains("lab.example"), "{markup}");
    }
}

#[test]
fn a_link_that_may_be_to_a_source_is_named_however_many_others_are_taken() {
    let others = String::from_iter((0..20).map(|it| format!("hxxp://a{it}[.]example/x\n")));
    asks_about("lab.example", &(others + "https://lab.example/report"));
    assert!(read("More is at https://lab.example/", None, None).remarks[0].contains("lab.example"));
}

#[test]
fn json_in_a_fence_or_after_a_comment_is_still_json() {
    let json = r#"[{"type": "domain", "value": "a.example"},
        {"type": "domain", "value": "b.example", "to_ids": false}]"#;
    for feed in [format!("```json\n{json}\n```\n"), format!("// exported today\n\n{json}")] {
        assert_eq!(entries(&read(&feed, None, None)), "a.example", "{feed}");
    }
    let two = read("```\n[\"203.0.113.7\"]\n```\nAnd:\n```\n203.0.113.99\n```", None, None);
    assert_eq!(entries(&two), "203.0.113.7 203.0.113.99");
}

#[test]
fn a_network_whose_record_also_gives_a_host_in_it_is_asked_about() {
    for feed in [
        r#"[{"details": [{"ip_address": "203.0.113.7", "cidr_block": "203.0.0.0/12"}]}]"#,
        "ip,asn,cidr\n203.0.113.7,64500,203.0.0.0/12",
        "ip,network\n203.0.113.7,203.0.0.0/12",
        r#"[{"source": {"ip": "203.0.113.7", "range": "203.0.0.0/12", "scope": "Ip"}}]"#,
        r#"{"ip": "203.0.113.7", "asn": {"route": "203.0.0.0/12"}}"#,
        r#"{"ip": "203.0.113.7", "abuse": {"network": "203.0.0.0-203.15.255.255"}}"#,
        &format!(
            r#"{{"ip": "203.0.113.7", "cidr": "203.0.0.0/12", "files": {{{}}}}}"#,
            Vec::from_iter((0..100).map(|it| format!(r#""f{it}": "text/html""#))).join(",")
        ),
        r#"{"ip": "203.0.113.7", "a": {"b": {"cidr": "203.0.0.0/12"}}, "net": "203.0.0.0/12"}"#,
        r#"{"source": {"ip": "203.0.113.7"}, "asn": {"route": "203.0.0.0/12"}}"#,
        r#"{"ips": ["203.0.113.7"], "cidr": "203.0.0.0/12"}"#,
        r#"{"ip": "203.0.113.7", "routes": [{"cidr": "203.0.0.0/12"}]}"#,
        "indicator,cidr\n203.0.113.7,203.0.0.0/12",
        "203.0.113.7 203.0.0.0/12",
    ] {
        assert_eq!(asks_about("203.0.0.0/12", feed), "203.0.113.7", "{feed}");
    }
    let unlabelled = r#"{"ip": "203.0.113.7", "inetnum": "203.0.0.0 - 203.15.255.255"}"#;
    assert_eq!(entries(&read(unlabelled, None, None)), "203.0.113.7");
    let of_a_domain = r#"{"type": "domain", "indicator": "evil-shop.com",
        "resolved_ip": "203.0.113.7", "cidr": "203.0.0.0/12"}"#;
    assert!(asks_about("203.0.0.0/12", of_a_domain).contains("evil-shop.com"));
    for feed in [
        r#"[{"ip": "203.0.0.0", "cidr": "203.0.0.0/12"}]"#,
        r#"{"ips": ["203.0.113.7"], "cidrs": ["203.0.0.0/12"]}"#,
        r#"{"a": {"ip": "203.0.113.7"}, "b": {"ip": "203.0.0.0/12"}}"#,
        r#"{"1": "203.0.113.7", "2": "203.0.0.0/12"}"#,
        r#"{"ip": "192.0.2.1", "network": "203.0.0.0/12"}"#,
        r#"{"indicator": "203.0.0.0/12", "type": "CIDR", "ip": "203.0.113.7"}"#,
        r#"{"value": "203.0.0.0/12", "type": "CIDR", "last_seen_ip": "203.0.113.7"}"#,
        r#"{"ip": "203.0.113.7", "indicator": {"value": "203.0.0.0/12"}}"#,
        "203.0.113.7\n203.0.0.0/12",
    ] {
        assert!(entries(&read(feed, None, None)).contains("203.0.0.0/12"), "{feed}");
    }
}

#[test]
fn a_range_is_whole_though_its_parts_are_on_several_lines_or_in_other_notations() {
    for (feed, expected) in [
        ("Start IP: 91.200.12.1\nEnd IP: 91.200.12.99", "91.200.12.1-91.200.12.99"),
        (
            "set start-ip 91.200.12.1\nset color 3\nset end-ip 91.200.12.99",
            "91.200.12.1-91.200.12.99",
        ),
        (
            "<r>\n <end>91.200.12.99</end>\n <start>91.200.12.1</start>\n</r>",
            "91.200.12.1-91.200.12.99",
        ),
        (
            r#"{"start": {"ip": "91.200.12.1"}, "end": {"ip": "91.200.12.99"}}"#,
            "91.200.12.1-91.200.12.99",
        ),
        ("network: 91.200.12.0\nprefix: 24", "91.200.12.0/24"),
        ("address 91.200.12.0\nnetmask 255.255.255.0", "91.200.12.0/24"),
        ("91.200.12.0 (/24)", "91.200.12.0/24"),
        ("ripencc|ZZ|ipv4|91.200.12.0|1024|20190101|allocated", "91.200.12.0/22"),
        ("bad&#45;one.com\nfine.com CNAME rpz-passthru.", "bad-one.com"),
    ] {
        assert_eq!(entries(&read(feed, None, None)), expected, "{feed}");
    }
    assert!(refusal("- from: 91.200.12.1\n  to: 91.200.12.99").contains("--doubtful"));
    let apart = read("It spread from 91.200.12.1\nand then went to 185.10.2.9", None, None);
    assert_eq!(apart.lists[0].entries.len(), 2);
}

#[test]
fn the_end_of_a_range_of_one_address_is_not_joined_to_the_next_range() {
    for (feed, expected) in [
        (
            "start: 91.200.12.1\nend: 91.200.12.1\nstart: 45.1.1.1\nend: 45.1.1.9",
            "91.200.12.1 45.1.1.1-45.1.1.9",
        ),
        (
            "end: 45.1.1.1\nstart: 45.1.1.1\nend: 91.200.12.9\nstart: 91.200.12.1",
            "45.1.1.1 91.200.12.1-91.200.12.9",
        ),
    ] {
        assert_eq!(entries(&read(feed, None, None)), expected, "{feed}");
    }
}

#[test]
fn an_encoded_mail_is_refused_since_its_entries_may_be_broken() {
    let body = "In all of the cases that we have seen, the implant calls up 91.200.12.1".to_owned();
    for feed in [
        "Content-Transfer-Encoding: quoted-printable\n\nIt calls 91.200.12.1=\n7 each minute."
            .into(),
        "Received: from 91.200.12.1\nContent-Transfer-Encoding: base64\n\nYmFkLmNvbQ==\n".into(),
        format!("{body:>75}=\n7 each minute."),
    ] {
        assert!(refusal(&feed).contains("encoded e-mail"), "{feed}");
    }
}
