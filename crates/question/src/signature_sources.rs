//! Which of YARA and Suricata a signature can come from, going by its spelling.
//!
//! A YARA rule's name is one word of letters, digits and `_`. An alert is `sid:NUMBER` or a phrase.
//! Either may name a CVE, so a host that has one of the two answers for those.

use crate::error::Outcome;
use crate::list::Lists;
use crate::meter::Meter;
use crate::operators::Operator;
use crate::packed::PackedMap;
use crate::pattern::{Pattern, Sample};
use crate::plan::Node;
use crate::spelling;
use crate::value::{Literal, Value};

/// The fact that lists what a host's `signatures` come from: `suricata`, `yara` or both.
pub const SIGNATURE_SOURCES: &str = "signature_sources";

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Suricata,
    Yara,
}

impl Source {
    /// `None` too if the signatures are from a file, of which nothing more is known.
    pub fn lacking(facts: PackedMap<'_>) -> Option<Self> {
        let Value::List(sources) = facts.get(SIGNATURE_SOURCES.as_bytes())? else { return None };
        let has = |name| sources.items().any(|it| it.text() == Some(name));
        match (has(&b"suricata"[..]), has(b"yara")) {
            (false, true) => Some(Self::Suricata),
            (true, false) => Some(Self::Yara),
            _ => None,
        }
    }

    pub fn absence(self) -> &'static str {
        match self {
            Self::Suricata => {
                "it has no Suricata, whose alert that would be; see `signature_sources`"
            }
            Self::Yara => "it has no YARA rules, whose name that would be; see `signature_sources`",
        }
    }
}

/// The sources without which something cannot be ruled out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sought {
    alert: bool,
    rule: bool,
    /// Whatever the question's lists hold is sought too.
    listed: bool,
}

impl Sought {
    pub fn needs(self, source: Source) -> bool {
        if source == Source::Suricata { self.alert } else { self.rule }
    }

    pub fn with(self, lists: Lists<'_>) -> Self {
        Self::any(lists.iter().filter(|_| self.listed).map(|it| it.1.sought).chain([self]))
    }

    pub fn to_byte(self) -> u8 {
        u8::from(self.alert) | u8::from(self.rule) << 1
    }

    pub fn from_byte(byte: u8) -> Self {
        Self { alert: byte & 1 > 0, rule: byte & 2 > 0, listed: false }
    }

    pub fn paid_for<'a>(name: Value<'a>, meter: &Meter) -> Outcome<'a, Self> {
        let Some(name) = name.text() else { return Ok(Self::default()) };
        meter.spend(8 + name.len() / 2).map(|()| Self::whole(name))
    }

    pub fn whole(name: &[u8]) -> Self {
        let is_word = name.iter().all(is_of_a_word);
        let is_cve = str::from_utf8(name).ok().and_then(spelling::cve).is_some();
        if is_cve {
            Self::default()
        } else {
            Self { alert: !is_word, rule: is_word, listed: false }
        }
    }

    /// Any text can be part of an alert's.
    fn part(text: &[u8]) -> Self {
        let may_be_cve = text.iter().all(|it| b"CVEcve-".contains(it) || it.is_ascii_digit());
        Self {
            alert: text.eq_ignore_ascii_case(b"sid") || !may_be_cve && Self::whole(text).alert,
            ..Self::default()
        }
    }

    /// What the plan's loops over `signatures` look for, going by the texts in them.
    pub fn by_loops(plan: &Node) -> Self {
        match plan {
            Node::Loop(body) if reads_signatures(&body.range) => Self::in_node(plan, Self::part),
            // Its items may be what an inner loop looks for.
            Node::Loop(body) if reads_signatures(&body.condition) => {
                let is_whole = is_compared(body.variable, &body.condition);
                let items =
                    Self::in_node(&body.range, if is_whole { Self::whole } else { Self::part });
                Self::any(plan.children().into_iter().map(Self::by_loops).chain([items]))
            }
            _ => Self::any(plan.children().into_iter().map(Self::by_loops)),
        }
    }

    /// A class may stand for a space in an alert's text, or for a letter of a rule's name.
    fn by_pattern(pattern: &Pattern) -> Self {
        let mut samples = pattern.samples(|class| class.first().copied());
        samples.extend(
            pattern.samples(|class| {
                class.iter().find(|it| is_of_a_word(it)).or(class.first()).copied()
            }),
        );
        let judge = |it: &Sample| Self {
            rule: it.is_whole() && Self::whole(&it.text).rule,
            ..Self::part(&it.text)
        };
        Self::any(samples.iter().map(judge))
    }

    fn in_node(node: &Node, of_text: fn(&[u8]) -> Self) -> Self {
        let of_literal = |it: &Literal| it.value().text().map(of_text).unwrap_or_default();
        let within =
            |of_text| Self::any(node.children().into_iter().map(|it| Self::in_node(it, of_text)));
        match node {
            Node::Literal(literal) => of_literal(literal),
            Node::Literals(literals) => Self::any(literals.iter().map(of_literal)),
            Node::Matches(_, pattern) => Self::by_pattern(pattern),
            Node::Loop(body)
                if is_compared(body.variable, &body.condition)
                    && !reads_signatures(&body.range) =>
            {
                Self::any([Self::in_node(&body.range, Self::whole), within(Self::part)].into_iter())
            }
            Node::Operator(Operator::Equal | Operator::NotEqual | Operator::In, _) => {
                within(Self::whole)
            }
            Node::InList(..) => Self { listed: true, ..within(Self::whole) },
            _ => within(Self::part),
        }
    }

    pub fn any(all: impl Iterator<Item = Self>) -> Self {
        let both = |a: Self, b: Self| Self {
            alert: a.alert || b.alert,
            rule: a.rule || b.rule,
            listed: a.listed || b.listed,
        };
        all.fold(Self::default(), both)
    }
}

fn is_of_a_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || *byte == b'_'
}

/// Whether a loop's variable, or something made of it, is tested for equality.
fn is_compared(variable: usize, node: &Node) -> bool {
    fn uses(variable: usize, node: &Node) -> bool {
        matches!(node, Node::Variable(it) if *it == variable)
            || node.children().into_iter().any(|it| uses(variable, it))
    }
    match node {
        Node::Operator(Operator::Equal | Operator::NotEqual | Operator::In, _) => {
            uses(variable, node)
        }
        _ => node.children().into_iter().any(|it| is_compared(variable, it)),
    }
}

fn reads_signatures(node: &Node) -> bool {
    matches!(node, Node::Fact(name) if **name == *b"signatures")
        || node.children().into_iter().any(reads_signatures)
}
