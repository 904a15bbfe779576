//! Walks a plan over one host's facts.

use std::cell::RefCell;

use crate::error::{EvalError, Failure, Outcome};
use crate::functions::Function;
use crate::host::Host;
use crate::kind::Kind;
use crate::library::MAX_ARGUMENTS;
use crate::meter::Meter;
use crate::operators::{self, Operator};
use crate::packed::PackedMap;
use crate::plan::{Goal, Loop, MAX_NESTED_LOOPS, Node};
use crate::value::{List, Map, Value};

pub fn verdict(plan: &Node, host: &Host) -> Result<bool, EvalError> {
    let meter = &Meter::new();
    let truth = |value| match value {
        Value::Bool(matches) => Ok(matches),
        other => Err(EvalError::NotBoolean(other.kind().name())),
    };
    let scope = Versioned { facts: host.facts(), choices: &RefCell::default() };
    if truth(value(plan, scope, meter)?)? {
        return Ok(true);
    }
    // A no must hold for each installed version of the packages that were read.
    while scope.choose_next() {
        if truth(value(plan, scope, meter)?)? {
            return Err(EvalError::SeveralVersions);
        }
    }
    Ok(false)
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

    /// Fails if the loop variable's value is unknown, which happens only in partial evaluation.
    fn check_variable(self, _variable: usize) -> Outcome<'a, ()> {
        Ok(())
    }

    /// The version to use in place of the one that `packages` has for `name`.
    fn newer_version(
        self,
        _name: Value<'a>,
        _is_spelt_out: bool,
        _meter: &'a Meter,
    ) -> Outcome<'a, Option<Value<'a>>> {
        Ok(None)
    }
}

/// A host's facts, with one choice among the versions of each package that has several.
#[derive(Clone, Copy)]
struct Versioned<'a> {
    facts: PackedMap<'a>,
    /// In the order that they were first read.
    choices: &'a RefCell<Vec<Choice>>,
}

struct Choice {
    /// `None` stands for all that a loop names, since those would have too many combinations.
    package: Option<Vec<u8>>,
    /// 0 is the oldest, which `packages` holds. The others are in `newer_packages`.
    version: usize,
    newest: usize,
}

impl Versioned<'_> {
    /// False once every combination has been tried.
    fn choose_next(self) -> bool {
        let mut choices = self.choices.borrow_mut();
        while choices.pop_if(|it| it.version == it.newest).is_some() {}
        choices.last_mut().map(|it| it.version += 1).is_some()
    }
}

impl<'a> Scope<'a> for Versioned<'a> {
    #[inline(always)]
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        self.facts.fact(name, meter)
    }

    fn newer_version(
        self,
        name: Value<'a>,
        is_spelt_out: bool,
        meter: &'a Meter,
    ) -> Outcome<'a, Option<Value<'a>>> {
        let Ok(Value::Map(all)) = self.fact(b"newer_packages", meter) else { return Ok(None) };
        let (Value::Text(text), Some(Value::List(newer))) =
            (name, operators::look_up(all, name, meter)?)
        else {
            return Ok(None);
        };
        let (package, mut choices) = (is_spelt_out.then(|| text.into()), self.choices.borrow_mut());
        let Some(choice) = choices.iter_mut().find(|it| it.package == package) else {
            choices.push(Choice { package, version: 0, newest: newer.len() });
            return Ok(None);
        };
        choice.newest = choice.newest.max(newer.len());
        Ok(newer.items().take(choice.version).last())
    }
}

impl<'a> Scope<'a> for PackedMap<'a> {
    #[inline(always)]
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        operators::look_up(Map::Packed(self), Value::Text(name), meter)?
            .ok_or(Failure::MissingFact(name))
    }
}

struct Evaluation<'a, S> {
    scope: S,
    meter: &'a Meter,
    variables: [Value<'a>; MAX_NESTED_LOOPS],
}

impl<'a, S: Scope<'a>> Evaluation<'a, S> {
    /// Evaluates leaves inline, because most nodes are leaves.
    #[inline(always)]
    fn value(&mut self, node: &'a Node) -> Outcome<'a, Value<'a>> {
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
                let member = self.field(map, name)?.ok_or(Failure::MissingKey(name))?;
                self.chosen(map, (Value::Text(name), true), member)
            }
            Node::Has(map, name) => Ok(Value::Bool(self.field(map, name)?.is_some())),
            Node::Not(operand) => Ok(Value::Bool(!self.truth(operand, "!")?)),
            Node::And(operands) => settle(false, operands.iter().map(|it| self.truth(it, "&&"))),
            Node::Or(operands) => settle(true, operands.iter().map(|it| self.truth(it, "||"))),
            Node::Conditional(operands) => {
                let [test, yes, no] = &**operands;
                if self.truth(test, "?")? { self.value(yes) } else { self.value(no) }
            }
            Node::Operator(Operator::Index, operands) => {
                let (map, key) = (self.value(&operands[0])?, self.value(&operands[1])?);
                let member = Operator::Index.apply(map, key, meter)?;
                self.chosen(&operands[0], (key, matches!(operands[1], Node::Literal(_))), member)
            }
            Node::Operator(operator, operands) => {
                operator.apply(self.value(&operands[0])?, self.value(&operands[1])?, meter)
            }
            Node::Call(function, arguments) => self.call(function, arguments),
            Node::Matches(text, pattern) => match self.value(text)? {
                Value::Text(text) => pattern.is_match(text, meter).map(Value::Bool),
                other => Err(Failure::WrongType("matches", other.kind(), None)),
            },
            Node::Loop(body) => self.run_loop(body),
        }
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
            let is_repeated = operators::position(map.keys(), key, self.meter)? != Some(index);
            if is_repeated {
                return Err(Failure::OutOfRange("{key: value}"));
            }
        }
        Ok(Value::Map(map))
    }

    fn field(&mut self, map: &'a Node, name: &'a [u8]) -> Outcome<'a, Option<Value<'a>>> {
        match self.value(map)? {
            Value::Map(map) => operators::look_up(map, Value::Text(name), self.meter),
            other => Err(Failure::WrongType(".field", other.kind(), None)),
        }
    }

    /// `member`, unless it is a package's version and the scope has chosen another.
    fn chosen(
        &self,
        map: &Node,
        (key, is_spelt_out): (Value<'a>, bool),
        member: Value<'a>,
    ) -> Outcome<'a, Value<'a>> {
        match map {
            Node::Fact(name) if **name == *b"packages" => {
                Ok(self.scope.newer_version(key, is_spelt_out, self.meter)?.unwrap_or(member))
            }
            _ => Ok(member),
        }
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
        match &body.goal {
            Goal::All => settle(false, range.items().map(|item| self.admits(body, item))),
            Goal::Exists => settle(true, range.items().map(|item| self.admits(body, item))),
            Goal::ExistsOne => {
                let counts = range.items().map(|item| self.admits(body, item).map(usize::from));
                Ok(Value::Bool(counts.sum::<Outcome<'a, usize>>()? == 1))
            }
            Goal::Collect(result) => {
                let results = self.meter.allocate(range.len(), Value::Null)?;
                let mut length = 0;
                for item in range.items() {
                    if self.admits(body, item)? {
                        results[length] = self.value(result)?;
                        length += 1;
                    }
                }
                Ok(Value::List(List::Built(&results[..length])))
            }
        }
    }

    /// Sets the loop's variable to `item`, and tests the loop's condition.
    fn admits(&mut self, body: &'a Loop, item: Value<'a>) -> Outcome<'a, bool> {
        self.variables[body.variable] = item;
        self.truth(&body.condition, body.goal.name())
    }
}

/// CEL's commutative `&&` and `||`: an operand equal to `decisive` decides the result, even if
/// other operands fail.
fn settle<'a>(
    decisive: bool,
    operands: impl Iterator<Item = Outcome<'a, bool>>,
) -> Outcome<'a, Value<'a>> {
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
