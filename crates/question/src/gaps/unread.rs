//! Whether a loop could care about items that a host has not read, and knows only the `ecosystem` of.
//!
//! So a damaged jar does not keep a host from denying a Go module. Whatever this does not
//! understand of a condition may be true or false.

use crate::Ecosystem;
use crate::error::Outcome;
use crate::evaluate::Scope;
use crate::meter::Meter;
use crate::operators::{self, Operator};
use crate::plan::{Goal, Loop, Node};
use crate::value::{Literal, Value};

/// Among a host's packed facts, where no question can name it. For each list whose gap is only in
/// some ecosystems, it has those, each with the reason.
pub const UNREAD: &str = "unread ecosystems";

struct Item<'a, S> {
    ecosystem: &'a str,
    variable: usize,
    scope: S,
    meter: &'a Meter,
}

pub fn bears_on<'a>(
    body: &'a Loop,
    ecosystem: &'a str,
    scope: impl Scope<'a>,
    meter: &'a Meter,
) -> Outcome<'a, bool> {
    let item = Item { ecosystem, variable: body.variable, scope, meter };
    Ok(item.truth(&body.condition)? != Some(matches!(body.goal, Goal::All)))
}

impl<'a, S: Scope<'a>> Item<'a, S> {
    /// `None` if it depends on more than the ecosystem.
    fn truth(&self, node: &'a Node) -> Outcome<'a, Option<bool>> {
        self.meter.spend(1)?;
        let join = |decisive, [left, right]: &'a [Node; 2]| {
            let both = [self.truth(left)?, self.truth(right)?];
            Ok(if both.contains(&Some(decisive)) { Some(decisive) } else { both[0].and(both[1]) })
        };
        match node {
            Node::Not(operand) => Ok(self.truth(operand)?.map(|it| !it)),
            Node::And(operands) => join(false, operands),
            Node::Or(operands) => join(true, operands),
            Node::Operator(operator, operands) => match (operator, &**operands) {
                (Operator::In, [member, Node::Literals(all)]) => self.is_among(member, all),
                (
                    Operator::Equal | Operator::NotEqual,
                    [member, Node::Literal(one)] | [Node::Literal(one), member],
                ) => {
                    let is_equal = self.is_among(member, std::slice::from_ref(one))?;
                    Ok(is_equal.map(|it| it == (*operator == Operator::Equal)))
                }
                _ => Ok(None),
            },
            Node::InList(item, name) if self.is_itself(item) => {
                let may_be =
                    self.scope.list(name)?.may_have_package_of(self.ecosystem, self.meter)?;
                Ok((!may_be).then_some(false))
            }
            _ => Ok(None),
        }
    }

    fn is_itself(&self, node: &Node) -> bool {
        matches!(node, Node::Variable(it) if *it == self.variable)
    }

    fn is_among(&self, member: &Node, all: &'a [Literal]) -> Outcome<'a, Option<bool>> {
        let Node::Field(item, key) = member else { return Ok(None) };
        let mut values = all.iter().map(Literal::value);
        self.meter.spend(all.len())?;
        match (&**key, Ecosystem::named(self.ecosystem)) {
            _ if !self.is_itself(item) => Ok(None),
            (b"ecosystem", _) => values.try_fold(Some(false), |found, it| {
                let own = Value::Text(self.ecosystem.as_bytes());
                Ok(Some(found == Some(true) || operators::equal(own, it, self.meter)?))
            }),
            (b"name", Some(ecosystem)) => {
                let mut names = values.filter_map(|it| str::from_utf8(it.text()?).ok());
                Ok((!names.any(|it| ecosystem.could_name(it))).then_some(false))
            }
            // Only containers' packages go unread, and this is the host's own path.
            (b"path", None) => Ok(values.all(|it| it.text() == Some(b"/")).then_some(false)),
            _ => Ok(None),
        }
    }
}
