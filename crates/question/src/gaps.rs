//! Lists that a host knows only in part. What they hold can be found, but nothing else is denied.
//!
//! Each node is evaluated as usual, on the known items. If an operand was such a list, the result
//! stands only where no further item could change it.

pub mod unread;

use std::cell::Cell;
use std::cmp::Ordering;

use self::unread::UNREAD;
use crate::error::{Failure, Outcome};
use crate::evaluate::{self, Scope};
use crate::fact::FACT_GAPS;
use crate::installed::Choices;
use crate::marks::member;
use crate::meter::Meter;
use crate::operators::Operator;
use crate::packed::PackedMap;
use crate::plan::{Goal, Loop, Node};
use crate::signature_sources::{Sought, Source};
use crate::value::{List, Map, Value};

pub struct Gaps<'a> {
    /// In order of their lists' addresses.
    lists: Vec<(usize, Gap<'a>)>,
    /// Likewise, the facts that hold such a list.
    holders: Vec<(usize, Gap<'a>)>,
    /// What the question's loops look for among the signatures.
    sought: Sought,
    operands: Cell<Operands<'a>>,
}

#[derive(Clone, Copy)]
enum Gap<'a> {
    /// Any item may be missing, for this reason. Of a number: it may be higher.
    Any(&'a [u8]),
    /// Only items of these ecosystems may be missing. Each has its reason.
    In(PackedMap<'a>),
    /// The signatures that only this source gives are missing.
    Source(Source),
}

/// What the node that is being evaluated has read so far.
#[derive(Clone, Copy, Default)]
struct Operands<'a> {
    count: usize,
    first: [Option<Value<'a>>; 2],
    /// With its place among the operands, which is `usize::MAX` if several have gaps.
    gap: Option<(usize, Gap<'a>)>,
}

/// Whether a host with these facts may have any gap.
pub fn may_have_gaps(facts: PackedMap<'_>) -> bool {
    facts.get(FACT_GAPS.as_bytes()).is_some() || Source::lacking(facts).is_some()
}

/// The value of a whole expression, on a host that may have gaps.
#[inline(always)]
pub fn value<'a>(
    plan: &'a Node,
    scope: impl Scope<'a>,
    gaps: Option<&'a Gaps<'a>>,
    meter: &'a Meter,
) -> Outcome<'a, Value<'a>> {
    let Some(gaps) = gaps else { return evaluate::value(plan, scope, meter) };
    let value = evaluate::value(plan, WithGaps(scope, gaps), meter);
    gaps.check_result().and(value)
}

/// Like [`value`], but it gives the known items of a list that has a gap, and says if there is one.
pub fn known_value<'a>(
    plan: &'a Node,
    scope: impl Scope<'a>,
    gaps: Option<&'a Gaps<'a>>,
    meter: &'a Meter,
) -> Outcome<'a, (Value<'a>, bool)> {
    let Some(gaps) = gaps else { return Ok((evaluate::value(plan, scope, meter)?, false)) };
    let value = evaluate::value(plan, WithGaps(scope, gaps), meter);
    match (value.and_then(|it| gaps.check_within(it, meter).map(|()| it)), gaps.check_result()) {
        (Ok(list @ Value::List(_)), Err(_)) => Ok((list, true)),
        (value, whole) => Ok((whole.and(value)?, false)),
    }
}

impl<'a> Gaps<'a> {
    /// `None` if the facts with these `names` have none.
    pub fn of(facts: PackedMap<'a>, names: &[String], sought: Sought) -> Option<Self> {
        let (mut gaps, unread) = (Vec::new(), facts.get(UNREAD.as_bytes()).unwrap_or(Value::Null));
        if let Some(Value::Map(Map::Packed(named))) = facts.get(FACT_GAPS.as_bytes()) {
            for (path, reason) in (0..named.len()).map(|at| named.entry(at)) {
                let reason = reason.text().unwrap_or(path);
                gaps.push((
                    path,
                    match member(unread, str::from_utf8(path).unwrap_or_default()) {
                        Some(Value::Map(Map::Packed(only))) if only.len() > 0 => Gap::In(only),
                        _ => Gap::Any(reason),
                    },
                ));
            }
        }
        gaps.extend(Source::lacking(facts).map(|it| (&b"signatures"[..], Gap::Source(it))));
        gaps.retain(|(path, _)| {
            let fact = path.split(|it| *it == b'.').next();
            names.iter().any(|it| Some(it.as_bytes()) == fact)
        });
        let holder = |&(path, gap): &(&[u8], _)| {
            let fact = &path[..path.iter().position(|it| *it == b'.')?];
            Some((address(facts.get(fact)?)?, gap))
        };
        let mut holders = Vec::from_iter(gaps.iter().filter_map(holder));
        holders.sort_by_key(|it| it.0);
        holders.dedup_by_key(|it| it.0);
        let located = |(path, gap)| Some((address(look_up(facts, path)?)?, gap));
        let mut lists = Vec::from_iter(gaps.into_iter().filter_map(located));
        lists.sort_by_key(|it| it.0);
        // Signatures that may lack anything say no more for also lacking a source.
        lists.dedup_by_key(|it| it.0);
        (!lists.is_empty()).then(|| Self { lists, holders, sought, operands: Cell::default() })
    }

    /// A copy, for an evaluation whose values live less long.
    pub fn afresh<'b>(&self) -> Gaps<'b>
    where
        'a: 'b,
    {
        let (lists, holders) = (self.lists.clone(), self.holders.clone());
        Gaps { lists, holders, sought: self.sought, operands: Cell::default() }
    }

    /// The value that `evaluate` gives `node`, unless a gap in an operand leaves it in doubt.
    pub fn check(
        &self,
        node: &Node,
        meter: &Meter,
        evaluate: impl FnOnce() -> Outcome<'a, Value<'a>>,
    ) -> Outcome<'a, Value<'a>> {
        let mut outer = self.operands.take();
        let outcome = evaluate();
        let operands = self.operands.get();
        let outcome = outcome.and_then(|value| {
            if let Node::Operator(Operator::Equal | Operator::NotEqual, _) = node
                && let [Some(left), Some(right)] = operands.first
                && left.kind() == right.kind()
            {
                self.check_within(left, meter).and(self.check_within(right, meter))?;
            }
            let passed_on = self.passed_on(node, operands, value, meter)?;
            outer.add(value, passed_on.or_else(|| self.gap_of(value)));
            Ok(value)
        });
        outer.count += 1;
        self.operands.set(outer);
        outcome
    }

    /// For a loop that has just read its list. It forgets a gap in ecosystems that do not bear on it.
    pub fn narrow(&self, bears: impl Fn(&'a str) -> Outcome<'a, bool>) -> Outcome<'a, ()> {
        let mut operands = self.operands.get();
        let Some((0, Gap::In(only))) = operands.gap else { return Ok(()) };
        operands.gap = None;
        for (ecosystem, reason) in (0..only.len()).map(|at| only.entry(at)) {
            if operands.gap.is_none() && bears(str::from_utf8(ecosystem).unwrap_or_default())? {
                operands.gap = Some((0, Gap::Any(reason.text().unwrap_or(ecosystem))));
            }
        }
        self.operands.set(operands);
        Ok(())
    }

    /// Fails if the value of the whole expression is itself known only in part.
    fn check_result(&self) -> Outcome<'a, ()> {
        let reason = self.operands.take().gap.and_then(|it| it.1.reason());
        reason.map_or(Ok(()), |it| Err(Failure::Incomplete(it)))
    }

    /// Fails if a list that has a gap lies within `value`, which is taken as a whole.
    fn check_within(&self, value: Value<'a>, meter: &Meter) -> Outcome<'a, ()> {
        match value {
            _ if self.holders.is_empty() => Ok(()),
            Value::List(List::Built(items)) | Value::Map(Map::Built(items)) => {
                meter.spend(items.len())?;
                items.iter().try_for_each(|it| self.check_within(*it, meter))
            }
            _ => {
                let holder =
                    address(value).and_then(|at| self.holders.iter().find(|it| it.0 == at));
                holder
                    .and_then(|it| it.1.reason())
                    .map_or(Ok(()), |it| Err(Failure::Incomplete(it)))
            }
        }
    }

    fn gap_of(&self, value: Value<'a>) -> Option<Gap<'a>> {
        let at = self.lists.binary_search_by_key(&address(value)?, |it| it.0).ok()?;
        Some(self.lists[at].1)
    }

    /// The gap that `value` inherits from the node's operands.
    fn passed_on(
        &self,
        node: &Node,
        operands: Operands<'a>,
        value: Value<'a>,
        meter: &Meter,
    ) -> Outcome<'a, Option<Gap<'a>>> {
        let Some((place, gap)) = operands.gap else { return Ok(None) };
        let reason = match (gap, node, operands.first[0]) {
            (Gap::Any(_) | Gap::In(_), ..) => gap.reason().unwrap_or_default(),
            (Gap::Source(source), Node::Operator(Operator::In, _), Some(name))
                if Sought::paid_for(name, meter)?.needs(source) =>
            {
                source.absence().as_bytes()
            }
            (Gap::Source(source), Node::Loop(_), _) if self.sought.needs(source) => {
                source.absence().as_bytes()
            }
            // A list that is made from the signatures lacks the same source.
            (Gap::Source(_), ..) => return Ok(matches!(value, Value::List(_)).then_some(gap)),
        };
        let is = |wanted| matches!(value, Value::Bool(truth) if truth == wanted);
        let is_settled = match (node, place) {
            (Node::Call(function, _), 0) if function.name == "size" => return Ok(Some(gap)),
            (Node::Conditional(_), _) => return Ok(Some(gap)),
            (Node::Loop(body), 0) => match body.goal {
                Goal::Exists => is(true),
                Goal::All => is(false),
                Goal::ExistsOne => false,
                Goal::Collect(_) => return Ok(Some(Gap::Any(reason))),
            },
            (Node::Has(..), 0) | (Node::Operator(Operator::In, _), 1) => is(true),
            // A missing item may belong before any place in a list.
            (Node::Field(..) | Node::Operator(Operator::Index, _), 0) => {
                !matches!(operands.first[0], Some(Value::List(_)))
            }
            (Node::Operator(operator, _), 0 | 1) => {
                holds_for_more(*operator, place, operands.first)
            }
            _ => false,
        };
        if is_settled { Ok(None) } else { Err(Failure::Incomplete(reason)) }
    }
}

impl<'a> Gap<'a> {
    /// `None` for a source, which spoils only what asks for it.
    fn reason(self) -> Option<&'a [u8]> {
        match self {
            Self::Any(reason) => Some(reason),
            Self::In(only) => only.entry(0).1.text(),
            Self::Source(_) => None,
        }
    }
}

impl<'a> Operands<'a> {
    fn add(&mut self, value: Value<'a>, gap: Option<Gap<'a>>) {
        if let Some(slot) = self.first.get_mut(self.count) {
            *slot = Some(value);
        }
        self.gap = match (self.gap, gap) {
            (None, gap) => gap.map(|it| (self.count, it)),
            (Some(_), Some(gap @ (Gap::Any(_) | Gap::In(_)))) => Some((usize::MAX, gap)),
            (earlier, _) => earlier,
        };
    }
}

/// Whether a comparison comes out the same however much the operand at `place` grows.
fn holds_for_more(operator: Operator, place: usize, operands: [Option<Value<'_>>; 2]) -> bool {
    use Operator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let sizes = operands.map(|operand| match operand? {
        Value::Int(number) => Some(number),
        Value::List(list) => list.len().try_into().ok(),
        _ => None,
    });
    match (sizes[place].zip(sizes[1 - place]).map(|(part, other)| part.cmp(&other)), operator) {
        (
            Some(Ordering::Greater),
            Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual,
        ) => true,
        (Some(Ordering::Equal), GreaterOrEqual | Less) => place == 0,
        (Some(Ordering::Equal), LessOrEqual | Greater) => place == 1,
        _ => false,
    }
}

/// A fact, or what follows the first dot as its member.
fn look_up<'a>(facts: PackedMap<'a>, path: &[u8]) -> Option<Value<'a>> {
    let mut names = path.splitn(2, |it| *it == b'.');
    match (facts.get(names.next()?)?, names.next()) {
        (fact, None) => Some(fact),
        (Value::Map(Map::Packed(map)), Some(member)) => map.get(member),
        _ => None,
    }
}

/// Tells one of a host's lists or maps from all others, however a question reaches it.
fn address(value: Value<'_>) -> Option<usize> {
    match value {
        Value::List(List::Packed(list)) => Some(list.address()),
        Value::Map(Map::Packed(map)) => Some(map.address()),
        _ => None,
    }
}

/// A scope, on a host that has gaps.
#[derive(Clone, Copy)]
struct WithGaps<'a, S>(S, &'a Gaps<'a>);

impl<'a, S: Scope<'a>> Scope<'a> for WithGaps<'a, S> {
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        self.0.fact(name, meter)
    }

    fn list(self, name: &'a str) -> Outcome<'a, &'a crate::list::List<'a>> {
        self.0.list(name)
    }

    fn choices(self) -> Option<&'a Choices<'a>> {
        self.0.choices()
    }

    fn gaps(self) -> Option<&'a Gaps<'a>> {
        Some(self.1)
    }

    fn leaves_out(self, body: &Loop) -> bool {
        self.0.leaves_out(body)
    }
}
