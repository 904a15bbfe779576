//! Published lists, which questions read as `VALUE in lists.NAME`.

use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

use jiff::Timestamp;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tallyproof_indicator_types::Reading;
use tallyproof_question::list::{ListKind, MAX_ENTRIES, written_name};
use tallyproof_registry::Bytes;
use utoipa::ToSchema;

use crate::figures::number;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewList {
    pub kind: ListKind,
    /// From 1 to 200,000, in any spelling, defanged or not.
    #[schema(example = json!(["203.0.113.0/24"]))]
    #[serde(deserialize_with = "up_to_one_over::<_, _, MAX_ENTRIES>")]
    pub entries: Vec<String>,
    /// Without it, the list keeps the one that it has.
    #[serde(default)]
    pub description: Option<String>,
    /// The token or person that may change it even while others' monitors read it. That is whoever
    /// first published it, unless an admin names another here.
    #[serde(default)]
    pub owner: Option<String>,
    /// How its file was read, as `POST /v1/feeds/lists` gave it. Without it, the list keeps its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reading: Option<Reading>,
}

/// The lists of one file, which are published together or not at all.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFamily {
    #[serde(deserialize_with = "up_to_one_over::<_, _, { ListKind::ALL.len() + 1 }>")]
    pub lists: Vec<NamedList>,
    /// Says that those which have no `family` are this file's, and may be replaced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub adopt: bool,
}

/// Keeps only enough of a list to show that it has over `MOST` items, and so will be refused.
fn up_to_one_over<'a, D: Deserializer<'a>, T: Deserialize<'a>, const MOST: usize>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    struct Items<T>(usize, PhantomData<T>);
    impl<'a, T: Deserialize<'a>> Visitor<'a> for Items<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'a>>(self, mut all: A) -> Result<Vec<T>, A::Error> {
            let items = std::iter::from_fn(|| all.next_element().transpose());
            let kept = items.take(self.0 + 1).collect::<Result<Vec<_>, _>>()?;
            while kept.len() > self.0 && all.next_element::<IgnoredAny>()?.is_some() {}
            Ok(kept)
        }
    }
    from.deserialize_seq(Items(MOST, PhantomData))
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NamedList {
    /// The family's name, alone or followed by `_` and the list's kind.
    pub name: String,
    pub list: NewList,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct PublishedFamily {
    /// In the order in which they were given.
    pub lists: Vec<Publication>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Publication {
    pub list: ShownList,
    /// False if it had these entries already.
    pub is_new: bool,
}

/// A list's newest version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PublishedList {
    pub name: String,
    pub kind: ListKind,
    /// How many different entries it has.
    pub size: u64,
    /// Counts from 1, and goes on counting after a withdrawal.
    pub version: u32,
    /// The hash of its entries, as hosts hold them. Answers name it too.
    #[schema(value_type = String)]
    pub digest: Bytes<16>,
    /// What each host fetches and keeps.
    pub bytes: u64,
    /// Of a list of hashes, how many are not a SHA-256.
    pub other_hashes: u64,
    /// Of a list of packages, the facts in which they can be.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub looked_for_in: Vec<String>,
    /// The token or person that published this version.
    pub publisher: String,
    #[schema(value_type = String, format = DateTime)]
    pub published_at: Timestamp,
    pub owner: String,
    pub description: String,
    /// The name under which it was first published: its file's, or its own. Earlier releases saved none.
    #[serde(default)]
    pub family: Option<String>,
    /// How its file is read, unless the next publication says otherwise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reading: Option<Reading>,
}

impl PublishedList {
    pub fn tests(&self) -> Vec<String> {
        tests_of(&self.name, self.kind, &self.looked_for_in)
    }

    /// Whether nothing but its name says that it is of the file `name`.
    pub fn is_unclaimed_by(&self, name: &str) -> bool {
        self.family.is_none() && self.name != name
    }

    /// Whether publishing or withdrawing under this name may be about this list.
    pub fn goes_by(&self, name: &str) -> bool {
        match &self.family {
            Some(family) => family == name || self.name == name,
            None => is_named_after(name, &self.name, self.kind),
        }
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ShownList {
    #[serde(flatten)]
    pub list: PublishedList,
    /// Asks whether a host has touched any entry. A list of text has none.
    #[serde(rename = "where")]
    pub expression: Option<String>,
    /// Only when they are asked for. Each is in its usual spelling.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub entries: Option<Vec<String>>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct AllLists {
    /// In order of name.
    pub lists: Vec<ShownList>,
}

impl From<PublishedList> for ShownList {
    fn from(list: PublishedList) -> Self {
        let expression = Some(list.tests().join(" || ")).filter(|it| !it.is_empty());
        Self { list, expression, entries: None }
    }
}

/// The questions, one of which is true of a host that has touched an entry of such a list.
pub fn tests_of(name: &str, kind: ListKind, looked_for_in: &[impl AsRef<str>]) -> Vec<String> {
    let starts = match kind {
        ListKind::Addresses => vec!["seen.connections.exists(c, c.remote_address".into()],
        ListKind::Domains => vec!["seen.domains.exists(d, d.name".into()],
        ListKind::Hashes => vec!["seen.processes.exists(p, p.sha256".into()],
        ListKind::Text => Vec::new(),
        ListKind::Packages => {
            looked_for_in.iter().map(|it| format!("{}.exists(p, p", it.as_ref())).collect()
        }
    };
    starts.iter().map(|it: &String| format!("{it} in {})", written_name(name))).collect()
}

/// The name of one of the lists that a file of several kinds gives.
pub fn of_kind(family: &str, kind: ListKind) -> String {
    format!("{family}_{}", kind.name())
}

pub fn is_named_after(family: &str, name: &str, kind: ListKind) -> bool {
    name == family || name == of_kind(family, kind)
}

/// Such as "1,200 addresses".
pub fn contents(kind: ListKind, size: u64) -> String {
    let nouns = match kind {
        ListKind::Addresses => ["address", "addresses"],
        ListKind::Domains => ["domain", "domains"],
        ListKind::Hashes => ["hash", "hashes"],
        ListKind::Text => ["text", "texts"],
        ListKind::Packages => ["package entry", "package entries"],
    };
    format!("{} {}", number(size), nouns[usize::from(size != 1)])
}

/// How much longer than others a request may take to arrive. The largest list needs 2 Mbit/s.
pub fn upload_time(method: &str, path: &str) -> Duration {
    let is_upload = method == "PUT" && path.starts_with("/v1/lists/") || path == "/v1/feeds/lists";
    Duration::from_secs(if is_upload { 120 } else { 0 })
}

/// How much longer than others a change of this size may take to reach three disks, at 2 Mbit/s.
pub fn saving_time(bytes: usize) -> Duration {
    Duration::from_micros(4 * bytes as u64)
}
