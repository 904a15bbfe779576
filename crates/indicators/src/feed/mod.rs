//! Reads a feed as it is published: plain text, CSV, STIX 2, MISP or any other JSON.
//!
//! [`Feed::read`] finds every entry and says what kind it is. A caller takes the kind that it wants,
//! and gets a sentence about all the rest, so that nothing is dropped unsaid.
//! [`FeedLists::read`] takes the addresses and domains too, and refuses one that has two readings.

mod account;
mod column;
mod doubts;
mod flaws;
mod given;
mod json;
mod labels;
mod lazy;
mod lists;
mod messages;
mod network;
mod packages;
mod ranges;
mod room;
mod rows;
mod signs;
mod sites;
mod spans;
mod table;
mod text;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use regex::Regex;
use serde::Serialize;
use utoipa::ToSchema;

pub use tallyproof_indicator_types::{Doubtful, Reading};

pub use self::flaws::Claims;
pub use self::given::{FeedList, FeedLists};
pub use self::lists::{MAX_FILE_BYTES, Wanted};
pub use self::packages::origin_named;
use crate::regex;
use crate::start_of;

pub const MAX_FEED_BYTES: usize = 16 << 20;
/// Of each kind that is left out.
const MAX_EXAMPLES: usize = 3;
/// Of those that were perhaps meant to be looked for.
const MAX_DOUBTS_NAMED: usize = 20;
const MAX_KINDS_NAMED: usize = 20;

/// As a program writes them for a terminal.
static COLOURS: LazyLock<Regex> = LazyLock::new(|| regex(r"\x1b\[[0-9;]*[mK]"));

pub struct Feed {
    entries: Vec<Entry>,
}

struct Entry {
    kind: Kind,
    value: String,
    /// `None` in JSON.
    line: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// A whole file's MD5, SHA-1 or SHA-256, in lower case.
    Hash,
    /// It was meant as one, and has lost or gained digits.
    DamagedHash,
    /// These three are in their usual spellings.
    Address,
    Domain,
    HostOfLink {
        is_defanged: bool,
    },
    /// The domain of a link that is neither labelled nor defanged, until the whole feed is known.
    BareLink {
        has_path: bool,
    },
    /// It has two readings, and is taken under only one.
    Doubtful(Doubt),
    DamagedAddress,
    DamagedDomain,
    /// It has the form of an indicator, and no reader gave an entry for it.
    Unread,
    /// Two addresses that are taken, and may have been meant as the ends of a range.
    PerhapsRange,
    /// A line of a table that does not fit the heading.
    Misfit,
    /// A link to a page on a site that everyone uses.
    OnSharedSite,
    /// An address or a domain that the feed does not seem to warn of.
    Mentioned,
    /// What the feed marks as revoked or not for detection, or has commented out.
    Withdrawn,
    /// Anything else, by the feed's own word for it.
    Labelled(String),
    Text,
}

/// What an entry would be under its wider reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    Range,
    Network,
    Link,
}

/// The values of one kind in a feed.
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = FeedValues)]
pub struct Taken {
    /// In the feed's order, each once.
    pub values: Vec<String>,
    /// What else the feed holds, as a sentence for each kind.
    pub left_out: Vec<String>,
}

impl Feed {
    pub fn read(bytes: &[u8]) -> Result<Self> {
        let text = as_text(bytes, MAX_FEED_BYTES)?;
        ensure!(!json::is_advisory_in_yaml(&text), json::ADVISORY);
        messages::refuse(&text, false)?;
        let mut entries = if json::is_json(&text) {
            json::entries(&text, None)?
        } else {
            text::entries(&text, |_| false)?
        };
        let withdrawn = rows::withdrawn_lines(&text)?;
        for entry in
            entries.iter_mut().filter(|it| it.line.is_some_and(|it| withdrawn.contains(&it)))
        {
            entry.kind = Kind::Withdrawn;
        }
        // A line with no hash is counted whole, whatever addresses it has.
        let plain = entries.iter().filter(|it| it.kind == Kind::Text).map(|it| it.line);
        let plain = HashSet::<_>::from_iter(plain);
        let is_new = |it: &Entry| !plain.contains(&it.line) || !it.value.contains(['.', ':']);
        entries.extend(account::unread(&text, &entries)?.into_iter().filter(is_new));
        Ok(Self { entries })
    }

    /// It fails if a hash is damaged, since the file that was meant would pass for clean.
    pub fn hashes(mut self) -> Result<Taken> {
        if let Some(damaged) = self.entries.iter().find(|it| it.kind == Kind::DamagedHash) {
            bail!(
                "{} is not a hash: give SHA-256, SHA-1 or MD5, as 64, 40 or 32 hex digits",
                damaged.quoted()
            );
        }
        let hashes = self.entries.extract_if(.., |it| it.kind == Kind::Hash);
        let values = each_once(hashes.map(|it| it.value).collect());
        let left_out = self.left_out();
        ensure!(
            !values.is_empty(),
            "there is no file's SHA-256, SHA-1 or MD5 in it. {}",
            left_out.join(" ")
        );
        Ok(Taken { values, left_out })
    }

    /// A sentence for each kind of entry that has not been taken.
    fn left_out(self) -> Vec<String> {
        let mut others = BTreeMap::<_, Vec<_>>::new();
        for entry in &self.entries {
            let is_named = others.len() < MAX_KINDS_NAMED
                || others.contains_key(&entry.kind)
                || !matches!(entry.kind, Kind::Labelled(_));
            let kind = if is_named { entry.kind.clone() } else { Kind::Labelled("other".into()) };
            others.entry(kind).or_default().push(entry);
        }
        others.iter().map(|(kind, all)| left_out(kind, all)).collect()
    }
}

fn as_text(bytes: &[u8], most_bytes: usize) -> Result<Cow<'_, str>> {
    ensure!(bytes.len() <= most_bytes, "a feed may have {} MiB", most_bytes >> 20);
    let text = encoding_rs::UTF_8.decode(bytes).0;
    ensure!(
        !text.contains('\0'),
        "this is not text: unpack it, or save it as text or CSV in UTF-8"
    );
    let text = match text.contains('\r') {
        true => text.replace("\r\n", "\n").replace('\r', "\n").into(),
        false => text,
    };
    let text = if text.contains('\x1b') {
        COLOURS.replace_all(&text, "").into_owned().into()
    } else {
        text
    };
    let text = json::unwrapped(&text).map_or(text, Cow::from);
    account::check_lines(&text)?;
    Ok(text)
}

fn each_once(mut values: Vec<String>) -> Vec<String> {
    let mut seen = HashSet::new();
    let mut are_new = Vec::from_iter(values.iter().map(|it| seen.insert(it))).into_iter();
    values.retain(|_| are_new.next() == Some(true));
    values
}

fn left_out(kind: &Kind, entries: &[&Entry]) -> String {
    let what = match kind {
        Kind::DamagedHash | Kind::DamagedAddress | Kind::DamagedDomain => {
            "with damage, so what was meant is not looked for".into()
        }
        Kind::Unread => "in the form of an indicator, but not read as one".into(),
        Kind::PerhapsRange => "perhaps meant as a range, of which only the ends are taken".into(),
        Kind::Misfit => "not fitting the table's heading or quotes, so a cell may be lost".into(),
        Kind::Hash => "with a file's hash".into(),
        Kind::Address => "with an address".into(),
        Kind::Domain | Kind::HostOfLink { .. } | Kind::BareLink { .. } => "with a domain".into(),
        Kind::Doubtful(doubt) => format!("that may be {}", doubt.readings()),
        Kind::OnSharedSite => {
            "on a site that everyone uses, since hosts know no link's path".into()
        }
        Kind::Mentioned => "mentioned in passing, such as a source or a file's name".into(),
        Kind::Withdrawn => "revoked, commented out or not for detection".into(),
        Kind::Labelled(label) => format!("of the kind {:?}", start_of(label)),
        Kind::Text => "with nothing to look for".into(),
    };
    let is_doubt = matches!(kind, Kind::Unread | Kind::Misfit);
    let most = if is_doubt { MAX_DOUBTS_NAMED } else { MAX_EXAMPLES };
    let examples = Vec::from_iter(entries.iter().take(most).map(|it| it.quoted())).join(", ");
    let noun = if entries.len() == 1 { "entry" } else { "entries" };
    let more = if entries.len() > most { " and others" } else { "" };
    format!("Left out {} {noun} {what}: {examples}{more}.", entries.len())
}

impl Entry {
    fn new(kind: Kind, value: &str) -> Self {
        Self { kind, value: value.into(), line: None }
    }

    fn quoted(&self) -> String {
        let line = self.line.map_or(String::new(), |line| format!(" (line {line})"));
        format!("{:?}{line}", start_of(&self.value))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const MD5: &str = "0cc175b9c0f1b6a831c399e269772661";
    const SHA1: &str = "86f7e437faa5a7fce15d1ddcb9eaeaea377667b8";
    const SHA256: &str = "ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb";
    const OTHER: &str = "f34d5f2d4577ed6d9ceec516c1f5a744";

    fn read(feed: impl AsRef<[u8]>) -> Result<Taken> {
        Feed::read(feed.as_ref())?.hashes()
    }

    #[test]
    fn every_hash_is_taken_however_the_feed_is_laid_out() {
        let pairs =
            |between| Vec::from_iter((0..32).step_by(2).map(|at| &MD5[at..at + 2])).join(between);
        let pattern = format!("[file:hashes.MD5 IN ('{MD5}') OR file:hashes.'SHA-1'='{SHA1}']");
        for feed in [
            format!("\u{feff}{}\r{SHA1}\r", MD5.to_uppercase()),
            format!("{MD5}  my file.exe\n\\{SHA1} *other\n{MD5}"),
            format!("Indicators:\n • md5:{MD5},sha1={SHA1}; a café"),
            format!("| `0x{MD5}` | hxxps://example[.]com/file/{SHA1}/details |"),
            format!("{}\n{}\u{200b}{}", pairs(":"), &SHA1[..9], &SHA1[9..]),
            format!("MD5 hash of x:\n{}\n{SHA1}_x.bin", pairs(" ")),
            format!("[files]\n{MD5}\n{SHA1}"),
            format!("note;\"md5\";sha1\n\"two\nlines\";{MD5};\"{SHA1}\""),
            format!("pulse_id,file_name,indicator\n{0},{0}ab,{MD5}\n{0},x,{SHA1}", &SHA256[..24]),
            format!("md5,imphash\n{MD5},{OTHER}\n\nname,sha1\nx.exe,{SHA1}"),
            format!("note;hash\nx;{MD5}\n;{SHA1}"),
            format!("{MD5},md5\nssdeep,3:abc:def\n{SHA1},sha1"),
            format!("hashes = \"x\\n{MD5}\"\nhttps://example.com/?q=sha1%3A{SHA1}"),
            json!({MD5: "a family", SHA1: {"size": 1}, SHA256: {"revoked": true}}).to_string(),
            json!([
                {"type": "url", "value": "http://example.com/a", "md5": MD5, "id": OTHER},
                {"type": "file", "value": "a.exe", "hashes": {"SHA-1": SHA1}},
            ])
            .to_string(),
            json!([{"type": "StixFile", "value": MD5}, {"type": "file:sha1", "value": SHA1}])
                .to_string(),
            json!({"type": "indicator", "pattern": pattern.replace("'SHA-1'", "\"SHA-1\"")})
                .to_string(),
            json!([MD5, {"sha1_hash": SHA1}]).to_string(),
            format!("{}\n{}\n", json!({"md5": MD5}), json!({"hash": SHA1})),
            json!({"objects": [{"type": "indicator", "pattern": pattern}]}).to_string(),
            json!([{"type": "file", "hashes": {"MD5": MD5, "SHA-1": SHA1}}]).to_string(),
            json!({"response": [{"Event": {
                "Attribute": [{"type": "filename|md5", "value": format!("a.exe|{MD5}")}],
                "Object": [{"Attribute": [{"type": "sha1", "value": SHA1, "to_ids": "1"}]}],
            }}]})
            .to_string(),
        ] {
            let wide = feed.encode_utf16().flat_map(u16::to_le_bytes);
            for bytes in [feed.clone().into_bytes(), [0xff, 0xfe].into_iter().chain(wide).collect()]
            {
                assert_eq!(read(bytes).unwrap().values, [MD5, SHA1], "{feed}");
            }
        }
    }

    #[test]
    fn what_is_no_files_hash_is_left_out_and_named() {
        let stix = |pattern: String, revoked| {
            let first = json!({"type": "indicator", "pattern": format!("[file:hashes.'SHA-256' = '{SHA256}']")});
            json!({"objects": [first, {"type": "indicator", "pattern": pattern, "revoked": revoked}]}).to_string()
        };
        let misp =
            |other| json!({"Attribute": [{"type": "sha256", "value": SHA256}, other]}).to_string();
        for (feed, said) in [
            (format!("{SHA256}\n203.0.113[.]9"), "203.0.113[.]9\" (line 2)"),
            (format!("{SHA256}\n# {OTHER} was a mistake"), "commented out"),
            (format!("{SHA256} {SHA256}{SHA256}"), "SHA-512"),
            (format!("x509.exe,{SHA256},sha256\n{OTHER},imphash,a note"), "imphash"),
            (format!("sha256,{SHA256},imphash,{OTHER}"), "imphash"),
            (json!({"hashes": [SHA256], "c2_ips": ["203.0.113.9"]}).to_string(), "203.0.113.9"),
            (format!("sha256,{SHA256}\nimphash,{OTHER}"), "imphash"),
            (format!("type,value\nsha256,{SHA256}\nimphash,{OTHER}"), "imphash"),
            (
                misp(json!({"type": "url", "value": "a", "comment": format!("drops {OTHER}")})),
                OTHER,
            ),
            (misp(json!({"type": "x509", "value": "a", "md5": OTHER})), OTHER),
            (format!("sha256: {SHA256} imphash: {OTHER}"), "imphash"),
            (format!("# a feed\n# \"sha256\",\"imphash\"\n\"{SHA256}\", \"{OTHER}\""), "imphash"),
            (format!("JA3\tSHA256\n{OTHER}\t{SHA256}"), "ja3"),
            (json!({"sha256": SHA256, "imphash": OTHER}).to_string(), "imphash"),
            (stix(format!("[file:hashes.MD5 = '{OTHER}']"), true), "revoked"),
            (stix(format!("[file:hashes.MD5 != '{OTHER}']"), false), OTHER),
            (stix(format!("[x509-certificate:hashes.MD5 = '{OTHER}']"), false), "x509"),
            (stix("[domain-name:value = 'example.com']".into(), false), "example.com"),
            (misp(json!({"type": "md5", "value": OTHER, "to_ids": false})), "not for detection"),
            (misp(json!({"type": "ja3-fingerprint-md5", "value": OTHER})), "ja3"),
            (misp(json!({"type": "ip-dst", "value": "203.0.113.9"})), "address: \"203.0.113.9"),
        ] {
            let Taken { values, left_out } = read(&feed).unwrap();
            assert_eq!(values, [SHA256], "{feed}");
            assert!(left_out.concat().contains(said), "{feed}: {left_out:?}");
        }
    }

    #[test]
    fn a_feed_with_a_damaged_hash_or_none_is_refused_with_the_place() {
        for (feed, reason) in [
            (format!("{MD5}\r\n{}", &SHA256[1..]), "(line 2) is not a hash"),
            (format!("{MD5} {}", &SHA256[1..]), "(line 1) is not a hash"),
            (format!("id,hash\n1,{MD5}\n2,{}", &SHA256[1..]), "(line 3) is not a hash"),
            (format!("{MD5}\n{}\n{}", &SHA256[..50], &SHA256[50..]), "(line 2) is not a hash"),
            (format!("{MD5}\n{}", SHA256.replacen('1', "l", 1)), "(line 2) is not a hash"),
            (json!([MD5, {"type": "md5", "value": "0cc1"}]).to_string(), "\"0cc1\" is not a hash"),
            (format!("{{\"md5\": \"{MD5}\", \"sha"), "JSON"),
            ("<html>Not found</html>".into(), "a web page"),
            ("Nothing today".into(), "no file's SHA-256"),
            ("PK\x03\x04\0\0".into(), "not text"),
        ] {
            let complaint = format!("{:#}", read(&feed).unwrap_err());
            assert!(complaint.contains(reason), "{feed}: {complaint}");
        }
    }
}
