//! Walks a plan over one host's facts.

mod restoring;

use crate::error::{EvalError, Failure, Outcome};
use crate::fact::FACT_GAPS;
use crate::functions::Function;
use crate::gaps::{self, Gaps, unread};
use crate::installed::Choices;
use crate::kind::Kind;
use crate::library::MAX_ARGUMENTS;
use crate::list::hits::{Hits, NOTING_STEPS};
use crate::list::{self, Lists};
use crate::marks::Mark;
use crate::meter::Meter;
use crate::operators::{self, Operator};
use crate::packed::PackedMap;
use crate::plan::{Goal, Loop, MAX_NESTED_LOOPS, Node};
use crate::texts;
use crate::texts::library_names::LibraryName;
use crate::value::{List, Map, Value};
use crate::version::{in_each_reading, readings_in, without_epoch};

pub fn verdict<'a>(
    plan: &'a Node,
    reads_versions: bool,
    given: Given<'a>,
    gaps: Option<&'a Gaps<'a>>,
    meter: &'a Meter,
) -> Result<bool, EvalError> {
    let truth = |value| match value {
        Value::Bool(matches) => Ok(matches),
        other => Err(EvalError::NotBoolean(other.kind().name())),
    };
    if truth(gaps::value(plan, given, gaps, meter)?)? {
        return Ok(true);
    }
    // A no must hold for every combination of the installed versions that it depends on.
    let Some(choices) = &Choices::of(given.facts).filter(|_| reads_versions) else {
        return Ok(false);
    };
    let gaps = gaps.map(Gaps::afresh);
    loop {
        if truth(gaps::value(plan, Versioned { given, choices }, gaps.as_ref(), meter)?)? {
            return Err(EvalError::SeveralVersions);
        }
        if !choices.try_next(0) {
            return Ok(false);
        }
    }
}

#[inline(always)]
pub fn value<'a>(
    node: &'a Node,
    scope: impl Scope<'a>,
    meter: &'a Meter,
) -> Outcome<'a, Value<'a>> {
    Evaluation { scope, meter, variables: [Value::Null; MAX_NESTED_LOOPS] }.value(node)
}

/// Where the names in a plan get their values.
pub trait Scope<'a>: Copy {
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>>;

    fn list(self, name: &'a str) -> Outcome<'a, &'a list::List<'a>> {
        Err(Failure::MissingList(name.as_bytes()))
    }

    /// `None` unless the entries that are found are wanted.
    #[inline(always)]
    fn hits(self) -> Option<&'a Hits> {
        None
    }

    /// Fails if the loop variable's value is unknown, which happens only in partial evaluation.
    fn check_variable(self, _variable: usize) -> Outcome<'a, ()> {
        Ok(())
    }

    /// `None` if each package has just the version that `packages` gives.
    #[inline(always)]
    fn choices(self) -> Option<&'a Choices<'a>> {
        None
    }

    /// `None` if the host knows each of its lists in full.
    #[inline(always)]
    fn gaps(self) -> Option<&'a Gaps<'a>> {
        None
    }

    /// Whether this loop leaves out an item that it has failed on, and goes on.
    #[inline(always)]
    fn leaves_out(self, _: &Loop) -> bool {
        false
    }
}

/// A host's facts and its lists.
#[derive(Clone, Copy)]
pub struct Given<'a> {
    pub facts: PackedMap<'a>,
    pub lists: Lists<'a>,
}

impl<'a> Scope<'a> for Given<'a> {
    #[inline(always)]
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        self.facts.fact(name, meter)
    }

    fn list(self, name: &'a str) -> Outcome<'a, &'a list::List<'a>> {
        let found = self.lists.iter().find(|it| it.0 == name);
        found.map(|it| &it.1).ok_or(Failure::MissingList(name.as_bytes()))
    }
}

/// The same, with a note of each entry that is found.
#[derive(Clone, Copy)]
pub struct Noting<'a>(pub Given<'a>, pub &'a Hits);

impl<'a> Scope<'a> for Noting<'a> {
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        self.0.fact(name, meter)
    }

    fn list(self, name: &'a str) -> Outcome<'a, &'a list::List<'a>> {
        self.0.list(name)
    }

    fn hits(self) -> Option<&'a Hits> {
        Some(self.1)
    }
}

/// A host's facts, with one choice among the versions of each package that has several.
#[derive(Clone, Copy)]
struct Versioned<'a> {
    given: Given<'a>,
    choices: &'a Choices<'a>,
}

impl<'a> Scope<'a> for Versioned<'a> {
    #[inline(always)]
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        self.given.fact(name, meter)
    }

    fn list(self, name: &'a str) -> Outcome<'a, &'a list::List<'a>> {
        self.given.list(name)
    }

    fn choices(self) -> Option<&'a Choices<'a>> {
        Some(self.choices)
    }
}

impl<'a> Scope<'a> for PackedMap<'a> {
    #[inline(always)]
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        operators::look_up(Map::Packed(self), Value::Text(name), meter)?
            .or_else(|| (name == FACT_GAPS.as_bytes()).then_some(Value::Map(Map::Built(&[]))))
            .ok_or(Failure::MissingFact(name))
    }
}

struct Evaluation<'a, S> {
    scope: S,
    meter: &'a Meter,
    variables: [Value<'a>; MAX_NESTED_LOOPS],
}

impl<'a, S: Scope<'a>> Evaluation<'a, S> {
    #[inline(always)]
    fn value(&mut self, node: &'a Node) -> Outcome<'a, Value<'a>> {
        match self.scope.gaps() {
            Some(gaps) => gaps.check(node, self.meter, || self.known_value(node)),
            None => self.known_value(node),
        }
    }

    /// Evaluates leaves inline, because most nodes are leaves.
    #[inline(always)]
    fn known_value(&mut self, node: &'a Node) -> Outcome<'a, Value<'a>> {
        self.meter.spend(1)?;
        match node {
            Node::Literal(literal) => Ok(literal.value()),
            Node::Fact(name) => self.scope.fact(name, self.meter),
            _ => self.branch(node),
        }
    }

    fn branch(&mut self, node: &'a Node) -> Outcome<'a, Value<'a>> {
        let meter = self.meter;
        match node {
            Node::Literal(_) | Node::Fact(_) => self.value(node),
            Node::Literals(items) => Ok(Value::List(List::Literals(items))),
            Node::List(items) => Ok(Value::List(List::Built(self.values(items)?))),
            Node::Map(keys_then_values) => self.map(keys_then_values),
            Node::Variable(variable) => {
                self.scope.check_variable(*variable).map(|()| self.variables[*variable])
            }
            Node::Field(map, name) => {
                let (map, key) = (self.value(map)?, Value::Text(name));
                let member = operators::look_up(fields_of(map)?, key, meter)?;
                self.chosen(map, key, member.ok_or(Failure::MissingKey(name))?)
            }
            Node::Has(map, name) => {
                let map = fields_of(self.value(map)?)?;
                operators::has_key(map, Value::Text(name), meter).map(Value::Bool)
            }
            Node::Not(operand) => Ok(Value::Bool(!self.truth(operand, "!")?)),
            Node::And(operands) => self.join(false, operands, "&&"),
            Node::Or(operands) => self.join(true, operands, "||"),
            Node::Conditional(operands) => {
                let [test, yes, no] = &**operands;
                if self.truth(test, "?")? { self.value(yes) } else { self.value(no) }
            }
            Node::Operator(Operator::Index, operands) => {
                let (map, key) = (self.value(&operands[0])?, self.value(&operands[1])?);
                let member = Operator::Index.apply(map, key, meter)?;
                self.chosen(map, key, member)
            }
            Node::Operator(operator, operands) => {
                let (mut left, mut right) = (self.value(&operands[0])?, self.value(&operands[1])?);
                if let Some(restored) = &meter.restored {
                    [left, right] = restored.operands(*operator, [left, right], meter)?;
                }
                operator.apply(left, right, meter)
            }
            Node::Call(function, arguments) => self.call(function, arguments),
            Node::Matches(text, pattern) => match self.value(text)? {
                value @ Value::Marked(..) if let Some(all) = readings_in(value) => {
                    let test =
                        |it: Value<'a>| pattern.is_match(it.text().unwrap_or_default(), meter);
                    in_each_reading(all, &test).map(Value::Bool)
                }
                value if let Some(name) = LibraryName::of(value) => {
                    name.matches(pattern, meter).map(Value::Bool)
                }
                Value::Marked(text, Mark::Version(_)) if let Some(rest) = without_epoch(text) => {
                    Ok(Value::Bool(
                        pattern.is_match(text, meter)? || pattern.is_match(rest, meter)?,
                    ))
                }
                Value::Marked(name, Mark::LongName) => Ok(Value::Bool(
                    pattern.is_match(name, meter)? || pattern.is_match(texts::cut(name), meter)?,
                )),
                Value::Marked(name, Mark::CutName) => match pattern.is_match(name, meter)? {
                    false if pattern.may_match_more_than(texts::cut(name)) => Err(texts::CUT_NAME),
                    is_match => Ok(Value::Bool(is_match)),
                },
                Value::Marked(name, Mark::MaybeCutName) => match pattern.is_match(name, meter)? {
                    false if pattern.runs_on_from(name, texts::LEAST_OVERLAP - 1) => {
                        Err(texts::CUT_NAME)
                    }
                    is_match => Ok(Value::Bool(is_match)),
                },
                value if let Some(text) = value.text() => {
                    pattern.is_match(text, meter).map(Value::Bool)
                }
                other => Err(Failure::WrongType("matches", other.kind(), None)),
            },
            Node::Loop(body) => self.run_loop(body),
            Node::InList(value, name) => self.is_in_list(value, name),
            Node::Hits(_) => Err(Failure::WrongType("hits", Kind::Bool, None)),
        }
    }

    #[inline(never)]
    fn is_in_list(&mut self, value: &'a Node, name: &'a str) -> Outcome<'a, Value<'a>> {
        let list = self.scope.list(name)?;
        let found = list.find(self.value(value)?, self.meter)?;
        if let (Some(hits), Some(key)) = (self.scope.hits(), &found) {
            self.meter.spend(NOTING_STEPS + key.len())?;
            hits.note(list.entry(key));
        }
        Ok(Value::Bool(found.is_some()))
    }

    fn truth(&mut self, node: &'a Node, operation: &'static str) -> Outcome<'a, bool> {
        match self.value(node)? {
            Value::Bool(truth) => Ok(truth),
            other => Err(Failure::WrongType(operation, other.kind(), None)),
        }
    }

    fn values(&mut self, nodes: &'a [Node]) -> Outcome<'a, &'a [Value<'a>]> {
        let values = self.meter.allocate(nodes.len(), Value::Null)?;
        for (value, node) in values.iter_mut().zip(nodes) {
            *value = self.value(node)?;
        }
        Ok(values)
    }

    fn map(&mut self, keys_then_values: &'a [Node]) -> Outcome<'a, Value<'a>> {
        let map = Map::Built(self.values(keys_then_values)?);
        for (index, key) in map.keys().items().enumerate() {
            if !matches!(key.kind(), Kind::Text | Kind::Int | Kind::Uint | Kind::Bool) {
                return Err(Failure::WrongType("{key: value}", key.kind(), None));
            }
            for earlier in map.keys().items().take(index) {
                if operators::equal(earlier.plain(), key.plain(), self.meter)? {
                    return Err(Failure::OutOfRange("{key: value}"));
                }
            }
        }
        Ok(Value::Map(map))
    }

    /// `member`, unless it is a package's version and the scope has chosen another.
    fn chosen(&self, map: Value<'a>, key: Value<'a>, member: Value<'a>) -> Outcome<'a, Value<'a>> {
        let Some(choices) = self.scope.choices() else { return Ok(member) };
        Ok(choices.newer_version(map, key, self.meter)?.unwrap_or(member))
    }

    fn call(&mut self, function: &Function, nodes: &'a [Node]) -> Outcome<'a, Value<'a>> {
        let mut arguments = [Value::Null; MAX_ARGUMENTS];
        for (argument, node) in arguments.iter_mut().zip(nodes) {
            *argument = self.value(node)?;
        }
        function.call(&arguments[..nodes.len()], self.meter)
    }

    fn run_loop(&mut self, body: &'a Loop) -> Outcome<'a, Value<'a>> {
        let range = match self.value(&body.range)? {
            Value::List(list) => list,
            Value::Map(map) => map.keys(),
            other => return Err(Failure::WrongType(body.goal.name(), other.kind(), None)),
        };
        if let Some(gaps) = self.scope.gaps() {
            gaps.narrow(|ecosystem| unread::bears_on(body, ecosystem, self.scope, self.meter))?;
        }
        let hits = self.scope.hits();
        match &body.goal {
            Goal::All => settle(false, hits, range.items().map(|item| self.admits(body, item))),
            Goal::Exists => settle(true, hits, range.items().map(|item| self.admits(body, item))),
            Goal::ExistsOne => {
                let counts = range.items().map(|item| self.selects(body, item).map(usize::from));
                Ok(Value::Bool(counts.sum::<Outcome<'a, usize>>()? == 1))
            }
            Goal::Collect(result) => {
                let results = self.meter.allocate(range.len(), Value::Null)?;
                let mut length = 0;
                for item in range.items() {
                    let selected = self.selects(body, item);
                    match selected.and_then(|it| it.then(|| self.value(result)).transpose()) {
                        Ok(None) => {}
                        Ok(Some(value)) => (results[length], length) = (value, length + 1),
                        Err(Failure::OverBudget) => return Err(Failure::OverBudget),
                        Err(_) if self.scope.leaves_out(body) => {}
                        Err(failure) => return Err(failure),
                    }
                }
                Ok(Value::List(List::Built(&results[..length])))
            }
        }
    }

    /// Sets the loop's variable to `item`, and tests the loop's condition.
    fn admits(&mut self, body: &'a Loop, item: Value<'a>) -> Outcome<'a, bool> {
        self.variables[body.variable] = item;
        let (choices, meter) = (self.scope.choices(), self.meter);
        let mut test = || self.truth(&body.condition, body.goal.name());
        match choices {
            Some(choices) => choices.keep_if_they_matter(meter, test),
            None => test(),
        }
    }

    /// Like [`Self::admits`], for a loop on which an item that is not admitted has no effect.
    fn selects(&mut self, body: &'a Loop, item: Value<'a>) -> Outcome<'a, bool> {
        match self.scope.hits() {
            Some(hits) => hits.keep_if_true(|| self.admits(body, item)),
            None => self.admits(body, item),
        }
    }

    fn join(
        &mut self,
        decisive: bool,
        operands: &'a [Node; 2],
        operation: &'static str,
    ) -> Outcome<'a, Value<'a>> {
        let Some(choices) = self.scope.choices() else {
            let hits = self.scope.hits();
            return settle(decisive, hits, operands.iter().map(|it| self.truth(it, operation)));
        };
        let before = choices.len();
        let first = self.truth(&operands[0], operation);
        let (between, reads, is_settled) =
            (choices.len(), choices.reads(), first.ok() == Some(decisive));
        if is_settled && between == before {
            return Ok(Value::Bool(decisive));
        }
        // If the second decides it whatever the versions, those that the first read do not matter.
        let second = self.truth(&operands[1], operation);
        if second.ok() == Some(decisive) && choices.reads() == reads {
            choices.truncate(before);
        } else if is_settled {
            choices.truncate(between);
        }
        settle(decisive, None, [first, second].into_iter())
    }
}

fn fields_of(value: Value<'_>) -> Outcome<'_, Map<'_>> {
    match value {
        Value::Map(map) => Ok(map),
        other => Err(Failure::WrongType(".field", other.kind(), None)),
    }
}

/// CEL's commutative `&&` and `||`: an operand equal to `decisive` decides the result, even if
/// other operands fail.
#[inline]
fn settle<'a>(
    decisive: bool,
    hits: Option<&Hits>,
    operands: impl Iterator<Item = Outcome<'a, bool>>,
) -> Outcome<'a, Value<'a>> {
    if let Some(hits) = hits {
        return hits.settle(decisive, operands);
    }
    let mut first_failure = None;
    for operand in operands {
        match operand {
            Ok(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
            Ok(_) => {}
            Err(Failure::OverBudget) => return Err(Failure::OverBudget),
            Err(failure) => first_failure = first_failure.or(Some(failure)),
        }
    }
    first_failure.map_or(Ok(Value::Bool(!decisive)), Err)
}
