//! `seen`: what a host has run, reached and looked up in a question's period.
//!
//! A week of it is far larger than all other facts, so a [`Host`] holds only the way to its record.
//! For one question, the entries of the period are packed beside the other facts, with only the
//! members that the question can tell are there. A gap in the period becomes one in `fact_gaps`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::{Map as JsonMap, Value as Json};
use smallvec::SmallVec;

use crate::on_demand::Demand;
use crate::operators::Operator;
use crate::packed::extend::{Cell, Extended, ListWriter, write_map};
use crate::plan::Node;
use crate::shapes::Shape;
use crate::value::{Map, Value};
use crate::{FACT_GAPS, Host, Question, marks, packed, shapes};

pub const SEEN: &str = "seen";
/// The members of `seen`, in order.
pub const SEEN_LISTS: [&str; 3] = ["connections", "domains", "processes"];

/// What does not fit in this is a gap.
const MAX_PACKED_BYTES: usize = 48 << 20;
const SMALL_BYTES: usize = 512 << 10;
const TOO_LARGE: &str = "the list holds too much: ask about a shorter period, or fewer members";

/// Where a host has the facts that it does not keep in memory.
pub trait Record: Send + Sync {
    /// Gives `rows` the entries of one of [`SEEN_LISTS`] that were seen in the last `since_s`, or
    /// else all that it has.
    fn read(&self, list: &str, since_s: Option<u32>, rows: &mut Rows<'_>) -> Covered;

    /// Gives `rows` the host's libraries. Without `rows`, only any gap is wanted.
    fn libraries(&self, _rows: Option<&mut Rows<'_>>) -> Covered {
        Covered::Nothing
    }

    /// The running containers that have packages of their own.
    fn containers(&self) -> std::io::Result<Vec<Container>> {
        Ok(Vec::new())
    }

    /// Adds that member to each of `processes` for which it can be read.
    fn add_deleted_libraries(&self, _processes: &mut [Json]) {}
}

pub struct Container {
    /// Where the host sees its root.
    pub path: String,
    /// As that fact of a host.
    pub os: Json,
    /// The facts about packages that a host would have, or why they were not read.
    pub packages: Result<JsonMap<String, Json>, String>,
}

/// How much of a period a record covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Covered {
    All,
    /// With the reason.
    Part(String),
    /// Only items of these ecosystems may be missing. Each has its reason.
    AllBut(BTreeMap<String, String>),
    /// The host keeps no such record.
    Nothing,
}

impl Covered {
    /// Why a list may lack items.
    pub(crate) fn gap(&self) -> Option<&str> {
        match self {
            Self::Part(reason) => Some(reason),
            Self::AllBut(ecosystems) => ecosystems.values().next().map(String::as_str),
            Self::All | Self::Nothing => None,
        }
    }
}

/// Takes the entries of one list.
pub struct Rows<'a> {
    /// `None` if the question does not read this list.
    list: Option<ListWriter<'a>>,
    is_needed: &'a dyn Fn(&str) -> bool,
    /// Which members [`Self::push`] keeps.
    needed: Vec<bool>,
    /// That of one entry.
    shape: Shape,
}

impl Rows<'_> {
    /// Writes to `out` a list of this shape, with what `read` gives.
    pub(crate) fn fill(
        out: Option<&mut Vec<u8>>,
        list: Shape,
        is_needed: &dyn Fn(&str) -> bool,
        read: impl FnOnce(&mut Rows<'_>) -> Covered,
    ) -> Covered {
        let shape = if let Shape::List(&entry) = list { entry } else { Shape::Any };
        let mut rows = Rows { list: out.map(ListWriter::new), is_needed, needed: vec![], shape };
        let covered = read(&mut rows);
        let is_cut = rows.list.as_ref().is_some_and(|it| it.bytes() > MAX_PACKED_BYTES);
        rows.list.into_iter().for_each(ListWriter::finish);
        if is_cut && matches!(covered, Covered::All | Covered::AllBut(_)) {
            Covered::Part(TOO_LARGE.into())
        } else {
            covered
        }
    }

    /// Every entry of a list must name the same members, in alphabetical order.
    pub fn push(&mut self, members: &[(&str, Option<Cell<'_>>)]) {
        if self.needed.is_empty() {
            debug_assert!(members.is_sorted_by_key(|it| it.0));
            self.needed.extend(members.iter().map(|it| (self.is_needed)(it.0)));
        }
        let kept = members.iter().zip(&self.needed).filter(|it| *it.1);
        let kept = SmallVec::<[_; 8]>::from_iter(kept.filter_map(|(it, _)| Some((it.0, it.1?))));
        let shape = self.shape;
        if let Some(out) = self.next() {
            let start = out.len();
            write_map(kept.into_iter(), Cell::write, out);
            let undeclared = || shapes::undeclared(shape, packed::read_value(&out[start..]));
            debug_assert_eq!(undeclared(), None, "declare it in `shapes`");
        }
    }

    pub fn push_json(&mut self, entry: &Json) {
        if let Some(out) = self.next() {
            packed::write_value(entry, out);
        }
    }

    fn next(&mut self) -> Option<&mut Vec<u8>> {
        let out = self.list.as_mut().filter(|it| it.bytes() <= MAX_PACKED_BYTES)?.item();
        // Only what is filled takes memory. glibc would keep a block of under 32 MiB once freed.
        if out.len() > SMALL_BYTES {
            out.reserve_exact(MAX_PACKED_BYTES - out.len());
        }
        Some(out)
    }
}

impl Question {
    /// Whether a period can change its value.
    pub fn reads_history(&self) -> bool {
        self.reads_history
    }

    /// Like [`Self::reads`], for the part of a fact and for the same part of `seen`.
    pub fn reads_now_or_seen(&self, path: &str) -> bool {
        let mut lists = SEEN_LISTS.into_iter();
        let is_recorded =
            lists.any(|it| path.split('.').next() == Some(it)) || path.starts_with('*');
        self.reads(path) || is_recorded && self.reads(&format!("{SEEN}.{path}"))
    }

    /// The host as this question sees it over the last `since_s`, or else over its whole record.
    /// No other question may be evaluated on the result.
    #[inline]
    pub fn during<'a>(&self, host: &'a Host, since_s: Option<u32>) -> Cow<'a, Host> {
        let seen = match self.reads_history.then(|| host.record()).flatten() {
            Some(record) => Cow::Owned(self.with_seen(host, record, since_s)),
            None => Cow::Borrowed(host),
        };
        match self.demand == Demand::default() {
            true => seen,
            false => Cow::Owned(self.with_demanded(&seen, host.record())),
        }
    }

    fn with_seen(&self, host: &Host, record: &dyn Record, since_s: Option<u32>) -> Host {
        let (mut facts, mut gaps) = (Extended::new(host.facts(), 2), other_gaps(host));
        let (keys, reads_gaps) = (self.keys_of(SEEN), self.names.iter().any(|it| it == FACT_GAPS));
        let is_read = |list: &str| keys.as_ref().is_none_or(|keys| keys.contains(&list));
        let mut has_record = None;
        let write = |name: &str, out: &mut Vec<u8>| {
            let is_needed = &|member: &str| self.needs_member(&format!("{SEEN}.{name}"), member);
            if !is_read(name) {
                ListWriter::new(out).finish();
            }
            if is_read(name) || reads_gaps {
                let shape = shapes::of(SEEN).member(name).unwrap_or(Shape::Any);
                let read = |rows: &mut Rows<'_>| record.read(name, since_s, rows);
                let covered = Rows::fill(is_read(name).then_some(out), shape, is_needed, read);
                has_record = has_record.max(Some(covered != Covered::Nothing));
                let reason = match covered {
                    Covered::Nothing => Some(format!("it keeps no record of {name}")),
                    _ => covered.gap().map(String::from),
                };
                gaps.extend(reason.map(|it| (format!("{SEEN}.{name}"), it.into())));
            }
        };
        let out = facts.insert(SEEN);
        let start = out.len();
        write_map(SEEN_LISTS.into_iter().map(|it| (it, it)), write, out);
        // A step for each byte is about 50 for a short member, and more for a long text.
        let more_steps = out.len() - start;
        if has_record == Some(false) {
            facts.remove(SEEN);
        }
        if !gaps.is_empty() {
            packed::write_value(&gaps.into(), facts.insert(FACT_GAPS));
        }
        let mut packed = facts.finish();
        marks::mark_seen(&mut packed);
        Host::with_more_steps(packed, more_steps)
    }
}

pub(crate) fn other_gaps(host: &Host) -> JsonMap<String, Json> {
    let Some(Value::Map(Map::Packed(gaps))) = host.facts().get(FACT_GAPS.as_bytes()) else {
        return JsonMap::new();
    };
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    let entries = (0..gaps.len()).map(|at| gaps.entry(at));
    entries.map(|(path, reason)| (text(path), text(reason.text().unwrap_or(path)).into())).collect()
}

/// Whether the plan could tell that an entry has this member, without reading it.
pub(crate) fn may_notice(node: &Node, member: &str) -> bool {
    let may_be_an_entry =
        |node: &Node| matches!(node, Node::Variable(_) | Node::Operator(Operator::Index, _));
    let notices = match node {
        Node::Has(_, key) => **key == *member.as_bytes(),
        Node::Call(function, arguments) => {
            function.name == "size" && arguments.iter().any(may_be_an_entry)
        }
        Node::Loop(body) => may_be_an_entry(&body.range),
        _ => false,
    };
    notices || node.children().into_iter().any(|it| may_notice(it, member))
}
