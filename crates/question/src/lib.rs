//! Questions in [CEL](https://cel.dev), and their evaluation on one host's facts.
//!
//! ```
//! use tallyproof_question::{Host, Question};
//!
//! let facts = serde_json::from_str(r#"{"patch": "7.10", "signatures": ["CVE-2026-31337"]}"#)?;
//! let host = Host::new("s0017-pos-04", "s0017", "west", facts);
//! let question = Question::compile("version(patch) > '7.2' && 'CVE-2026-31337' in signatures")?;
//! assert!(question.evaluate(&host)?);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The `cel` crate parses a question (`parse`), which is then resolved into a plan (`lower`, `plan`)
//! and refused if it would be costly even on a small host (`cost`). `evaluate` walks the plan over
//! the host's `packed` facts and pays a `meter` for every step and byte, so that large facts cannot
//! make it costly either. Conversions and calendars go back to the `cel` crate (`library`).
//! Text is compared letter for letter, unless the question spells a value that has other spellings
//! (`spelled`), or the host's fact is a version or a name (`marks`). `texts` compares those.
//! `list` has the published lists, which are too long to write in a question.
//! `abridged` evaluates a question that has only fingerprints of its hashes.
//! `partial` works out what the labels alone say about a host that has not answered.

mod abridged;
mod cause;
mod cost;
mod ecosystem;
mod error;
mod evaluate;
mod example;
mod fact;
mod functions;
mod gaps;
mod host;
mod installed;
mod json;
mod keys;
mod kind;
mod known_part;
mod labels;
mod library;
mod lint;
pub mod list;
mod lower;
mod marks;
mod meter;
mod near_names;
mod needs;
mod on_demand;
mod operators;
mod packed;
mod parse;
mod partial;
mod pattern;
mod plan;
mod reach;
mod seen;
mod shapes;
mod signature_sources;
mod source_names;
mod spelled;
pub mod spelling;
mod stand_ins;
mod suggest;
mod texts;
mod value;
mod version;

pub use cause::Cause;
pub use ecosystem::Ecosystem;
pub use error::{EvalError, QuestionError};
pub use fact::{FACT_GAPS, Fact};
pub use host::Host;
pub use lint::{Lint, lint, refuse_slips};
pub use list::Lists;
pub use marks::PROCESS_COLUMNS;
pub use on_demand::{DELETED_LIBRARIES, LIBRARIES, SYSTEM_PACKAGES};
pub use packed::extend::Cell;
pub use partial::Prospect;
pub use seen::{Container, Covered, Record, Rows, SEEN, SEEN_LISTS};
pub use shapes::LOCAL_PROTOCOLS;
pub use signature_sources::SIGNATURE_SOURCES;
pub use stand_ins::{HEX_RUN, PrintKey};
pub use suggest::nearest;
pub use texts::library_names::{BEFORE_CLUES, GO_COMMANDS, GO_LIBRARY, is_surely_named};
pub use version::{BETWEEN_READINGS, Scheme, UNKNOWN_READING, compare_versions};

/// The longest expression, so that a signed query fits one datagram.
pub const MAX_EXPRESSION_BYTES: usize = 768;

/// The bytes of published lists, by name.
pub type KnownLists = Vec<(String, std::sync::Arc<[u8]>)>;

/// An expression that is known to be cheap to evaluate on any host.
#[derive(Debug)]
pub struct Question {
    plan: plan::Node,
    names: Vec<String>,
    reads_versions: bool,
    /// What could be a package's name, if it reads `packages` or `source_packages`.
    package_names: Option<Vec<Vec<u8>>>,
    /// In order, each once.
    lists: Vec<String>,
    reads_history: bool,
    reads_osquery: bool,
    demand: on_demand::Demand,
    /// Only an abridged question has any.
    stand_ins: Option<std::sync::Arc<stand_ins::StandIns>>,
    /// Only a querier needs these two.
    known_lists: KnownLists,
    shared: std::sync::OnceLock<partial::Shared>,
    /// Only a host that has gaps needs it.
    sought: std::sync::OnceLock<signature_sources::Sought>,
}

impl Question {
    /// Parses an expression, and checks its functions, patterns and cost.
    pub fn compile(expression: &str) -> Result<Self, QuestionError> {
        let tree = parse::parse(expression)?;
        let (plan, names) = lower::lower(&tree).map_err(|it| parse::locate(expression, it))?;
        cost::check(&plan).map_err(|message| QuestionError::at(expression, 0, message))?;
        let reads = |fact| names.iter().any(|it| it == fact);
        let reads_versions = installed::VERSIONS.iter().any(|it| reads(it[0]));
        let package_names = reads_versions.then(|| source_names::spelled_in(&plan));
        let reads_history = names.iter().any(|it| it == SEEN || it == FACT_GAPS);
        let question = Self {
            lists: list::uses::names(&plan),
            reads_osquery: reads("osquery"),
            plan,
            names,
            reads_versions,
            package_names,
            reads_history,
            demand: Default::default(),
            stand_ins: None,
            known_lists: Vec::new(),
            shared: Default::default(),
            sought: Default::default(),
        };
        Ok(Self { demand: on_demand::Demand::of(&question), ..question })
    }

    /// Whether the host matches. The same question and host always give the same result.
    pub fn evaluate(&self, host: &Host) -> Result<bool, EvalError> {
        self.evaluate_with(host, &[])
    }

    /// Like [`Self::evaluate`]. A host that lacks one of the question's lists never says no.
    pub fn evaluate_with(&self, host: &Host, lists: Lists<'_>) -> Result<bool, EvalError> {
        self.evaluate_restoring(host, lists, &mut Vec::new())
    }

    fn evaluate_on(
        &self,
        host: &Host,
        lists: Lists<'_>,
        meter: &meter::Meter,
    ) -> Result<bool, EvalError> {
        let mut verdict = self.verdict(host, lists, meter);
        for (in_sources, [fact, _]) in [false, true].into_iter().zip(installed::VERSIONS) {
            if let Some(names) = &self.package_names
                && matches!(verdict, Ok(false) | Err(EvalError::MissingKey(_)))
                && self.names.iter().any(|it| it == fact)
                && let Some((other, names)) = source_names::other_reading(
                    host,
                    in_sources,
                    (&self.plan, names),
                    lists,
                    meter,
                )?
                && self.verdict(&other, lists, meter) != verdict
            {
                let error = match in_sources {
                    _ if names.iter().any(|it| source_names::without_architecture(it) != it) => {
                        EvalError::Architecture
                    }
                    true => EvalError::BuiltPackage,
                    false => EvalError::SourcePackage,
                };
                verdict = Err(error(names.join("`, `")));
            }
        }
        match self.lists.iter().find(|name| lists.iter().all(|it| it.0 != *name)) {
            Some(name) if verdict != Ok(true) => Err(EvalError::MissingList(name.clone())),
            _ => verdict,
        }
    }

    #[inline(always)]
    fn verdict(
        &self,
        host: &Host,
        lists: Lists<'_>,
        meter: &meter::Meter,
    ) -> Result<bool, EvalError> {
        let (given, gaps) =
            (evaluate::Given { facts: host.facts(), lists }, self.gaps(host, lists));
        evaluate::verdict(&self.plan, self.reads_versions, given, gaps.as_ref(), meter)
    }

    /// The entries of lists that make the host match, in order: all that the budget allows to find.
    pub fn hits(&self, host: &Host, lists: Lists<'_>) -> Result<Vec<String>, EvalError> {
        let ((given, meter), hits) = (self.begin(host, lists), list::hits::Hits::default());
        let condition = if let plan::Node::Hits(it) = &self.plan { it } else { &self.plan };
        let value = evaluate::value(condition, evaluate::Noting(given, &hits), &meter)?;
        Ok(if matches!(value, value::Value::Bool(true)) { hits.take() } else { Vec::new() })
    }

    #[inline(always)]
    fn gaps<'a>(&self, host: &'a Host, lists: Lists<'_>) -> Option<gaps::Gaps<'a>> {
        let sought = || self.sought.get_or_init(|| signature_sources::Sought::by_loops(&self.plan));
        host.may_have_gaps()
            .then(|| gaps::Gaps::of(host.facts(), &self.names, sought().with(lists)))?
    }

    /// Like [`Self::evaluate`], with what an analyst needs to know of a failure.
    pub fn explain(&self, host: &Host) -> Result<bool, Cause> {
        self.explain_with(host, &[])
    }

    pub fn explain_with(&self, host: &Host, lists: Lists<'_>) -> Result<bool, Cause> {
        self.evaluate_with(host, lists).map_err(|error| cause::of(error, &self.plan, host))
    }

    /// A few made-up hosts that match, with these labels unless it asks for others. There are none
    /// if its conditions are too tangled.
    pub fn examples(&self, labels: [&str; 3]) -> Vec<Host> {
        let mut hosts = Vec::from_iter((0..2).map(|it| example::host(&self.plan, labels, it)));
        hosts.dedup();
        hosts.retain(|host| self.evaluate(host).is_ok_and(|it| it));
        hosts
    }

    /// Like [`Self::examples`], with one for each of its alternatives. `None` if any may have none.
    pub fn all_examples(&self, labels: [&str; 3]) -> Option<Vec<Host>> {
        let all_match = |all: &Vec<Host>| all.iter().all(|it| self.evaluate(it).is_ok_and(|it| it));
        example::all_hosts(&self.plan, labels).filter(all_match)
    }

    /// The first `limit` bytes of the JSON of the expression's value on the host, whatever its
    /// type. Versions, times and bytes are written as strings. A list with a gap lacks its `]`, as
    /// if it were cut off after the known items.
    pub fn value_as_json(&self, host: &Host, limit: usize) -> Result<String, EvalError> {
        self.value_as_json_with(host, &[], limit)
    }

    pub fn value_as_json_with(
        &self,
        host: &Host,
        lists: Lists<'_>,
        limit: usize,
    ) -> Result<String, EvalError> {
        if let plan::Node::Hits(_) = self.plan {
            let mut json = serde_json::Value::from(self.hits(host, lists)?).to_string();
            json.truncate(json.floor_char_boundary(limit));
            return Ok(json);
        }
        let ((given, meter), gaps) = (self.begin(host, lists), self.gaps(host, lists));
        let (value, has_gap) = gaps::known_value(&self.plan, given, gaps.as_ref(), &meter)?;
        let mut json = json::start_of(value, limit)?;
        if has_gap && json.ends_with(']') {
            json.pop();
        }
        Ok(json)
    }

    /// The names of the published lists that it reads, in order, each once.
    pub fn lists(&self) -> &[String] {
        &self.lists
    }

    pub fn list_uses(&self) -> Vec<list::ListUse<'_>> {
        list::uses::all(&self.plan)
    }

    /// The facts and labels that the question reads, once each, in order of appearance.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The facts that the question reads, without the labels.
    pub fn facts(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(String::as_str).filter(|name| !Host::LABELS.contains(name))
    }

    /// The keys that it reads from the map `fact`, once each. `None` if it uses that fact in any way
    /// but `fact.KEY` or `fact["KEY"]`.
    pub fn keys_of(&self, fact: &str) -> Option<Vec<&str>> {
        let mut keys = Vec::new();
        keys::read_from(&self.plan, fact, &mut keys).map(|()| keys)
    }

    /// The texts that it compares with a label, once each, as in `("store", "s1")`.
    pub fn label_values(&self) -> Vec<(&'static str, &str)> {
        let mut found = Vec::new();
        labels::compared(&self.plan, &mut found);
        found
    }

    /// Whether its value can depend on this part of a fact, such as `processes.command`. In `path`,
    /// `*` is any one member, and a list's items take no step. False is certain, and true is not.
    pub fn reads(&self, path: &str) -> bool {
        reach::reads(&self.plan, path)
    }

    /// Whether its verdict can depend on anything but a host's labels.
    pub fn reads_facts(&self) -> bool {
        self.facts().next().is_some() || !self.lists.is_empty()
    }

    /// Whether it reads this one of [`Host::LABELS`].
    pub fn reads_label(&self, label: &str) -> bool {
        Host::LABELS.contains(&label) && self.names.iter().any(|name| name == label)
    }

    /// False only if no facts could make a host with these labels match. True does not promise
    /// that some would: `patch == "1" && patch == "2"` could match, as far as this can tell.
    pub fn could_match(&self, host: &str, store: &str, region: &str) -> bool {
        self.prospect([host, store, region], &mut { usize::MAX }) == Prospect::Open
    }

    /// Lets [`Self::prospect`] look labels up in these lists.
    pub fn knowing(self, known_lists: KnownLists) -> Self {
        Self { known_lists, ..self }
    }

    /// What these [`Host::LABELS`] say about a host. The work is taken from `steps`, and whatever
    /// they do not pay for is left open.
    pub fn prospect(&self, labels: [&str; 3], steps: &mut usize) -> Prospect {
        let meter = meter::Meter::with_at_most(*steps);
        let allowed = meter.steps_left();
        let shared =
            self.shared.get_or_init(|| partial::Shared::of(&self.plan, &meter::Meter::new()));
        let known = self.known_lists.iter();
        let lists = Vec::from_iter(known.filter_map(|it| Some((&*it.0, list::List::open(&it.1)?))));
        let prospect = partial::prospect(&self.plan, shared, (labels, &lists), &meter);
        *steps -= allowed - meter.steps_left();
        prospect
    }

    /// What one evaluation starts with.
    #[inline(always)]
    fn begin<'a>(&self, host: &'a Host, lists: Lists<'a>) -> (evaluate::Given<'a>, meter::Meter) {
        let mut meter = meter::Meter::for_host(host);
        meter.is_about_osquery = self.reads_osquery;
        (evaluate::Given { facts: host.facts(), lists }, meter)
    }
}
