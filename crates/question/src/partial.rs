//! Partial evaluation: which verdicts are possible when the labels are known and the facts are not.
//!
//! An unknown fact is evaluated as a failure. CEL discards a failure only where the other operands
//! settle the result, so whatever still has a value has that value for any facts.

use std::cell::Cell;

use self::Prospect::{Open, RuledOut, Spoiled};
use crate::error::{Failure, Outcome};
use crate::evaluate::{self, Scope};
use crate::host::Host;
use crate::list::{List, Lists};
use crate::meter::Meter;
use crate::plan::{Goal, Loop, Node};
use crate::value::Value;

/// The labels are in the order of [`Host::LABELS`].
type Known<'a> = ([&'a str; 3], Lists<'a>);

pub fn prospect(plan: &Node, shared: &Shared, known: Known<'_>, meter: &Meter) -> Prospect {
    possible(plan, shared, known, meter).yes
}

fn possible(node: &Node, shared: &Shared, (labels, lists): Known<'_>, meter: &Meter) -> Possible {
    let met_unknown = &Cell::new(false);
    Labels { labels: &labels, lists, unknown_variables: 0, met_unknown }
        .possible(node, shared, meter)
}

/// The results of a plan's parts that read no label, which all hosts share.
#[derive(Debug)]
pub enum Shared {
    Nothing,
    Result(Possible),
    Operands(Vec<Shared>),
}

impl Shared {
    pub fn of(node: &Node, meter: &Meter) -> Self {
        match node {
            _ if !reads_a_label(node) => {
                Self::Result(possible(node, &Self::Nothing, ([""; 3], &[]), meter))
            }
            Node::Not(_) | Node::And(_) | Node::Or(_) | Node::Conditional(_) => {
                Self::Operands(node.children().iter().map(|it| Self::of(it, meter)).collect())
            }
            _ => Self::Nothing,
        }
    }

    fn operand(&self, at: usize) -> &Self {
        if let Self::Operands(all) = self { &all[at] } else { &Self::Nothing }
    }
}

fn reads_a_label(node: &Node) -> bool {
    matches!(node, Node::Fact(name) if Host::LABELS.iter().any(|it| it.as_bytes() == &**name))
        || node.children().into_iter().any(reads_a_label)
}

/// Whether a host can match, going by its labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prospect {
    RuledOut,
    /// It cannot, but only because a part of the question fails on it whatever its facts. So its
    /// failure says nothing of whether it is what the analyst is looking for.
    Spoiled,
    /// This does not promise that some facts would match: `patch == "1" && patch == "2"` is open.
    Open,
}

/// The prospects of a node being true, and of its being false.
#[derive(Clone, Copy, Debug)]
pub struct Possible {
    yes: Prospect,
    no: Prospect,
}

impl Possible {
    const EITHER: Self = Self { yes: Open, no: Open };
    const TRUE: Self = Self { yes: Open, no: RuledOut };
    /// The node fails, or is not a boolean.
    const NEITHER: Self = Self { yes: Spoiled, no: Spoiled };

    fn negated(self) -> Self {
        Self { yes: self.no, no: self.yes }
    }

    /// Like CEL, it does not look at `other` once the result is settled.
    fn and(self, other: impl FnOnce() -> Self) -> Self {
        if (self.yes, self.no) == (RuledOut, Open) {
            return self;
        }
        let other = other();
        Self { yes: self.yes.min(other.yes), no: self.no.max(other.no) }
    }
}

#[derive(Clone, Copy)]
struct Labels<'a> {
    labels: &'a [&'a str; 3],
    lists: Lists<'a>,
    /// How many enclosing loops run over unknown items.
    unknown_variables: usize,
    met_unknown: &'a Cell<bool>,
}

impl<'a> Labels<'a> {
    fn possible(self, node: &'a Node, shared: &Shared, meter: &'a Meter) -> Possible {
        if let Shared::Result(result) = shared {
            return meter.spend(1).map_or(Possible::EITHER, |()| *result);
        }
        let of = |operands: &'a [Node], at| self.possible(&operands[at], shared.operand(at), meter);
        match node {
            Node::Not(operand) => self.possible(operand, shared.operand(0), meter).negated(),
            Node::And(both) => of(&**both, 0).and(|| of(&**both, 1)),
            Node::Or(both) => of(&**both, 0).negated().and(|| of(&**both, 1).negated()).negated(),
            Node::Conditional(operands) => {
                let [test, then, otherwise] = [0, 1, 2].map(|at| of(&**operands, at));
                Possible {
                    yes: test.yes.min(then.yes).max(test.no.min(otherwise.yes)),
                    no: test.yes.min(then.no).max(test.no.min(otherwise.no)),
                }
            }
            Node::Loop(body) => {
                self.known(node, meter).unwrap_or_else(|| self.of_loop(body, meter))
            }
            _ => self.known(node, meter).unwrap_or(Possible::EITHER),
        }
    }

    /// The node's result, if it does not depend on any fact.
    fn known(self, node: &'a Node, meter: &'a Meter) -> Option<Possible> {
        self.met_unknown.set(false);
        match evaluate::value(node, self, meter) {
            Ok(Value::Bool(true)) => Some(Possible::TRUE),
            Ok(Value::Bool(false)) => Some(Possible::TRUE.negated()),
            // The budget may have been spent on branches that the real facts would have skipped.
            Err(Failure::OverBudget) => None,
            Err(_) if self.met_unknown.get() => None,
            Ok(_) | Err(_) => Some(Possible::NEITHER),
        }
    }

    /// The loop may have any items, or none.
    fn of_loop(self, body: &'a Loop, meter: &'a Meter) -> Possible {
        let inside = Self { unknown_variables: body.variable + 1, ..self };
        let condition = inside.possible(&body.condition, &Shared::Nothing, meter);
        match body.goal {
            Goal::All => Possible { yes: Open, no: condition.no },
            Goal::Exists | Goal::ExistsOne => Possible { yes: condition.yes, no: Open },
            Goal::Collect(_) => Possible::NEITHER,
        }
    }

    fn unknown<T>(self) -> Outcome<'a, T> {
        self.met_unknown.set(true);
        Err(Failure::MissingFact(b""))
    }
}

impl<'a> Scope<'a> for Labels<'a> {
    fn fact(self, name: &'a [u8], _: &Meter) -> Outcome<'a, Value<'a>> {
        match Host::LABELS.iter().position(|label| label.as_bytes() == name) {
            Some(index) => Ok(Value::Text(self.labels[index].as_bytes())),
            None => self.unknown(),
        }
    }

    fn list(self, name: &'a str) -> Outcome<'a, &'a List<'a>> {
        self.lists.iter().find(|it| it.0 == name).map_or_else(|| self.unknown(), |it| Ok(&it.1))
    }

    fn check_variable(self, variable: usize) -> Outcome<'a, ()> {
        if variable < self.unknown_variables { self.unknown() } else { Ok(()) }
    }
}
