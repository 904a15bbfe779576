//! Why a question fails on a host, in words from which an analyst can tell what to mend.

use std::collections::BTreeSet;
use std::fmt;

use crate::error::EvalError;
use crate::meter::MAX_STEPS;
use crate::operators::Operator;
use crate::plan::{Goal, Node};
use crate::value::{Map, Value};
use crate::{Host, nearest};

/// How many of a list's items are looked at, and how many of a map's keys are named.
const SAMPLES: usize = 64;
const NAMED_KEYS: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cause {
    /// It quotes the question, and nothing that the host's facts hold.
    pub what: String,
    /// What the host has instead, which may be sensitive.
    pub detail: Option<String>,
    /// The fact that the host lacks, if that is the cause.
    pub missing_fact: Option<String>,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.what)?;
        self.detail.iter().try_for_each(|detail| write!(formatter, "; {detail}"))
    }
}

impl crate::Question {
    /// What an analyst needs to know of an error that this expression gave on this host.
    pub fn cause_of(&self, error: EvalError, host: &Host) -> Cause {
        of(error, &self.plan, host)
    }
}

pub fn of(error: EvalError, plan: &Node, host: &Host) -> Cause {
    let mut search = Search { host, loops: Vec::new() };
    let (what, detail) = match &error {
        EvalError::MissingFact(name) => {
            let detail = nearest(name, host.fact_names()).map(|it| format!("did you mean `{it}`?"));
            return Cause { what: error.to_string(), detail, missing_fact: Some(name.clone()) };
        }
        EvalError::MissingKey(key) => search.missing_key(plan, key).unwrap_or_else(|| {
            let what = "a key that the question looks up is missing; test for it with `KEY in MAP`";
            (what.into(), Some(format!("that key is `{key}`")))
        }),
        // The name may be from a list, and then tells what the host has.
        EvalError::SourcePackage(names) => {
            (EvalError::SourcePackage("NAME".into()).to_string(), Some(format!("that is `{names}`")))
        }
        EvalError::BuiltPackage(names) => {
            (EvalError::BuiltPackage("NAME".into()).to_string(), Some(format!("that is `{names}`")))
        }
        EvalError::Architecture(names) => {
            (EvalError::Architecture("NAME".into()).to_string(), Some(format!("that is `{names}`")))
        }
        EvalError::OverBudget => {
            let what = format!(
                "the question needs more than the limit of {MAX_STEPS} steps on this host; look \
                 keys up instead of looping, or ask it in parts"
            );
            let longest = search.longest_loop(plan).filter(|it| it.0 > SAMPLES);
            (what, longest.map(|(length, path)| format!("`{path}` has {length} items")))
        }
        EvalError::OutOfRange("version") => {
            ("a text that is compared as a version does not start with a digit, or cannot be read as one".into(), None)
        }
        EvalError::OutOfRange(name @ ("int" | "uint" | "double" | "timestamp" | "duration")) => {
            (format!("`{name}` was given a value that it cannot convert"), None)
        }
        _ => (error.to_string(), None),
    };
    Cause { what, detail, missing_fact: None }
}

/// Some of the values that a part of the facts has, and its name, such as `processes[].name`.
type Part<'a> = (String, Vec<Value<'a>>);

struct Search<'a> {
    host: &'a Host,
    /// The items of each enclosing loop, if they are a part of the facts.
    loops: Vec<Option<Part<'a>>>,
}

impl<'a> Search<'a> {
    fn missing_key(&mut self, plan: &'a Node, key: &str) -> Option<(String, Option<String>)> {
        let mut found = None;
        self.visit(plan, &mut |search, node| {
            let Some((map, _)) = member(node).filter(|it| it.1 == key.as_bytes()) else { return };
            let Some((path, maps)) = search.part(map).filter(|_| found.is_none()) else { return };
            let mut keys = maps.iter().filter_map(|it| keys_of(*it));
            found = keys.find(|it| !it.contains(key)).map(|keys| (path, keys));
        });
        let (path, keys) = found?;
        if path == "indicators" {
            let scan = self.member(Value::Map(Map::Packed(self.host.facts())), b"indicator_scans");
            let state = scan.and_then(|it| self.member(self.member(it, key.as_bytes())?, b"state"));
            let detail = match state.and_then(Value::text).map(String::from_utf8_lossy) {
                Some(state) => {
                    format!("its scan is `{state}`, and `tallyproof host files` says more")
                }
                None => "it has yet to fetch that indicator".into(),
            };
            return Some((
                format!("this host has no verdict on the indicator `{key}`"),
                Some(detail),
            ));
        }
        let detail = match nearest(key, keys.iter().copied()) {
            Some(near) => Some(format!("did you mean `{near}`?")),
            None if keys.is_empty() || keys.len() > NAMED_KEYS => None,
            None => Some(format!("it has `{}`", Vec::from_iter(keys).join("`, `"))),
        };
        let what = format!(
            "`{path}` has no key `{key}`; to count such a host as a no, test for the key first"
        );
        Some((what, detail))
    }

    fn longest_loop(&mut self, plan: &'a Node) -> Option<(usize, String)> {
        let mut longest = None;
        self.visit(plan, &mut |search, node| {
            let Some((path, values)) = search.part(node) else { return };
            let lengths = values.into_iter().filter_map(|it| match it {
                Value::List(list) => Some(list.len()),
                Value::Map(map) => Some(map.keys().len()),
                _ => None,
            });
            longest = longest.take().max(lengths.max().map(|length| (length, path)));
        });
        longest
    }

    fn visit(&mut self, node: &'a Node, each: &mut impl FnMut(&Self, &'a Node)) {
        each(self, node);
        let children = node.children();
        let Node::Loop(body) = node else {
            return children.into_iter().for_each(|child| self.visit(child, each));
        };
        self.visit(&body.range, each);
        let items = self.part(&body.range).map(|(path, lists)| {
            let lists = lists
                .into_iter()
                .filter_map(|it| if let Value::List(it) = it { Some(it) } else { None });
            (path + "[]", lists.flat_map(|it| it.items()).take(SAMPLES).collect())
        });
        self.loops.push(items);
        children[1..].iter().for_each(|child| self.visit(child, each));
        self.loops.pop();
    }

    fn part(&self, node: &Node) -> Option<Part<'a>> {
        match node {
            Node::Fact(name) => {
                let fact = self.host.facts().get(name)?;
                Some((String::from_utf8_lossy(name).into(), vec![fact]))
            }
            Node::Variable(depth) => self.loops.get(*depth)?.clone(),
            Node::Loop(body) if matches!(body.goal, Goal::Collect(Node::Variable(it)) if it == body.variable) => {
                self.part(&body.range)
            }
            _ => {
                let (map, key) = member(node)?;
                let (path, maps) = self.part(map)?;
                let members = maps.into_iter().filter_map(|it| self.member(it, key));
                Some((format!("{path}.{}", String::from_utf8_lossy(key)), members.collect()))
            }
        }
    }

    fn member(&self, map: Value<'a>, key: &[u8]) -> Option<Value<'a>> {
        let Value::Map(Map::Packed(map)) = map else { return None };
        map.get(key)
    }
}

/// The map and the key of `map.key` or `map["key"]`.
fn member(node: &Node) -> Option<(&Node, &[u8])> {
    match node {
        Node::Field(map, key) => Some((map, key)),
        Node::Operator(Operator::Index, both) if let Node::Literal(key) = &both[1] => {
            Some((&both[0], key.value().text()?))
        }
        _ => None,
    }
}

fn keys_of(value: Value<'_>) -> Option<BTreeSet<&str>> {
    let Value::Map(map) = value else { return None };
    Some(map.keys().items().filter_map(|it| str::from_utf8(it.text()?).ok()).collect())
}
