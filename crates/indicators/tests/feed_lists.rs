//! The lists in advisories and feeds, as they are published.

use serde_json::json;
use tallyproof_indicators::feed::{FeedLists, Reading, Wanted};
use tallyproof_question::list::ListKind;

const MD5: &str = "0cc175b9c0f1b6a831c399e269772661";

/// All the entries, and the remarks.
fn read(feed: impl AsRef<[u8]>, wanted: &Wanted) -> Result<(String, String), String> {
    let read = FeedLists::read(feed.as_ref(), wanted).map_err(|it| format!("{it:#}"))?;
    let entries = Vec::from_iter(read.lists.into_iter().flat_map(|it| it.entries));
    Ok((entries.join(" "), read.remarks.join(" ")))
}

#[test]
fn every_entry_is_taken_however_the_feed_is_laid_out() {
    let stix = |pattern: &str| json!({"type": "indicator", "pattern": pattern});
    let misp = |kind: &str, value: &str| json!({"type": kind, "value": value, "to_ids": true});
    for feed in [
        format!("203.0.113.0/24\n2001:db8::1\nevil.example\nxn--e1afmkfd.xn--p1ai\n{MD5}"),
        format!("\u{feff}203.0.113[.]0/24 ; SBL1\r[2001:DB8::1]:443\r0.0.0.0 EVIL.example.\r||пример.рф^\r{MD5}"),
        format!("It calls 203(.)0(.)113(.)0/24 and IP:2001:db8::1, then hxxps[://]evil[.]example/a?b=1 (or пример [.] рф). MD5: {MD5}."),
        format!("Our report\n\nType;Value;Note\nip;203.0.113.0/24;\nip;2001:db8::1;\"a; b\"\nurl;evil.example/x;see good.com\nfile_name;setup.zip;\ndomain;пример.рф;\nmd5;{MD5};"),
        format!("# \"id\",\"ip\",\"domain\",\"md5\",\"version\"\n\"1\", \"203.0.113.0/24\", \"*.evil.example\", \"{MD5}\", \"1.2.3.4\"\n2,2001:db8::1,пример.рф,,"),
        format!("| IP | Host |\n|---|---|\n| `203.0.113.0/24` | [evil.example](x) |\n| http://[2001:db8::1]/a | **пример[dot]рф** |\n{MD5}"),
        json!({"objects": [
            stix("[ipv4-addr:value ISSUBSET '203.0.113.0/24'] OR [network-traffic:dst_ref.value = '2001:db8::1']"),
            stix("[url:value = 'http://evil.example/a'] OR [domain-name:value IN ('пример.рф')]"),
            stix(&format!("[file:hashes.MD5 = '{MD5}' AND file:name = 'a.zip'] AND [domain-name:value != 'good.com']")),
            {"type": "malware", "external_references": [{"url": "https://good.com/a"}]},
        ]}).to_string(),
        json!({"Event": {"Attribute": [
            misp("ip-src", "203.0.113.0/24"), misp("link", "https://good.com/a"), misp("email-src", "a@good.com"),
            misp("domain|ip", "evil.example|2001:db8::1"), misp("hostname|port", "пример.рф|443"), misp("filename|md5", &format!("a.zip|{MD5}")),
            {"type": "ip-dst", "value": "192.0.2.1", "to_ids": false},
        ]}}).to_string(),
        format!("{}\n{}", json!({"cidr": "203.0.113.0/24", "ipAddress": "2001:db8::1"}), json!({"ioc_value": "evil.example", "used_domains": ["пример.рф"], "md5": MD5})),
    ] {
        let wide = [0xff, 0xfe].into_iter().chain(feed.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [feed.clone().into_bytes(), wide.collect()] {
            let expected = format!("203.0.113.0/24 2001:db8::1 evil.example xn--e1afmkfd.xn--p1ai {MD5}");
            assert_eq!(read(bytes, &Wanted::default()).unwrap().0, expected, "{feed}");
        }
    }
}

#[test]
fn what_is_not_warned_of_is_left_out_and_named() {
    for (feed, said) in [
        ("evil.example\n# 192.0.2.1 was a mistake", "commented out"),
        ("evil[.]example poses as good.com", "good.com"),
        ("evil.example\nhxxps://github[.]com/someone/tool", "everyone uses"),
        ("evil.example\nhttps://www.cisa.gov/advisory", "cisa.gov"),
        ("evil.example\ndropper.exe", "dropper.exe"),
        ("evil.example\nsomeone@good[.]com", "someone@"),
        ("evil.example attacks version 1.2.3.4", "1.2.3.4"),
        (
            &format!("type,value,to_ids\ndomain,evil.example,1\nip-dst,192.0.2.1,0\nmd5,{MD5},0"),
            MD5,
        ),
        ("http://evil.example/page", "any visit to them matches: evil.example"),
    ] {
        let (entries, remarks) = read(feed, &Wanted::default()).unwrap();
        assert_eq!(entries, "evil.example", "{feed}");
        assert!(remarks.contains(said), "{feed}: {remarks}");
    }
}

#[test]
fn a_damaged_entry_is_refused_with_its_line_unless_it_is_to_be_skipped() {
    for damaged in [
        &b"192.0.2.275"[..],
        b"192.0.2.0/33",
        b"192.0.02.1",
        &MD5.as_bytes()[1..],
        b"b\xfccher.example",
    ] {
        let feed = [b"evil.example\n", damaged].concat();
        assert!(read(&feed, &Wanted::default()).unwrap_err().contains("(line 2) is not"));
        let (entries, remarks) =
            read(&feed, &Wanted { skip_damaged: true, ..Wanted::default() }).unwrap();
        assert!(entries == "evil.example" && remarks.contains("with damage"), "{remarks}");
    }
    assert!(read("Nothing today", &Wanted::default()).unwrap_err().contains("it has no addresses"));
}

#[test]
fn a_kind_or_a_column_can_be_chosen() {
    let table = "Tools\nname,seen at\nxmrig,192.0.2.1\n\"a, b\",evil.example\n";
    let only = |feed, kind, column: Option<&str>| {
        let reading = Reading { column: column.map(Into::into), doubtful: None };
        read(feed, &Wanted { kind, reading, ..Wanted::default() }).map(|it| it.0)
    };
    let text = Some(ListKind::Text);
    assert_eq!(only(table, Some(ListKind::Addresses), None).unwrap(), "192.0.2.1");
    assert_eq!(only(table, None, Some("Seen at")).unwrap(), "192.0.2.1 evil.example");
    assert_eq!(only(table, text, Some("name")).unwrap(), "xmrig a, b");
    assert!(only(table, text, None).unwrap_err().contains("name the column"));
    assert!(only(table, text, Some("other")).unwrap_err().contains("no column"));
    assert_eq!(only("# tools\r\nxmrig \r\n\r\nnc -e\r\n", text, None).unwrap(), "xmrig nc -e");
    assert_eq!(only(r#"["a,b", "c,d"]"#, text, None).unwrap(), "a,b c,d");
    let records = r#"[{"ip": "192.0.2.1", "seen": {"Peer": ["192.0.2.2", "evil.example"]}}]"#;
    assert_eq!(only(records, None, Some("peer")).unwrap(), "192.0.2.2 evil.example");
    assert!(only(records, None, Some("other")).unwrap_err().contains("no column or key"));
    assert_eq!(only("till.ourshop\n", Some(ListKind::Domains), None).unwrap(), "till.ourshop");
}
