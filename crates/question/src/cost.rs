//! Refuses, before any host is asked, a question that would be costly even on a small host.
//!
//! Only the meter can bound the cost on a real host, whose facts may be of any size. But a question
//! that is costly whatever the facts would exhaust the meter on every host, and tell the analyst
//! nothing.

use crate::functions::Body;
use crate::library;
use crate::operators::Operator;
use crate::plan::{Goal, MAX_NESTED_LOOPS, Node};
use crate::value::Literal;

/// The assumed length of every string, list and map among the facts.
const SMALL_FACT_LENGTH: f64 = 8.0;
const MAX_STEPS_ON_A_SMALL_HOST: f64 = 10_000.0;

pub fn check(plan: &Node) -> Result<(), String> {
    let mut estimate = Estimate { steps: 0.0, variables: [Size::SCALAR; MAX_NESTED_LOOPS] };
    estimate.visit(plan, 1.0);
    if estimate.steps > MAX_STEPS_ON_A_SMALL_HOST {
        return Err(format!(
            "the question costs too much: even a small host could need more than \
             {MAX_STEPS_ON_A_SMALL_HOST} steps; use fewer loops within loops, and build less in them"
        ));
    }
    Ok(())
}

/// Counts in floats, which cannot overflow on a question of exponential cost.
struct Estimate {
    steps: f64,
    variables: [Size; MAX_NESTED_LOOPS],
}

impl Estimate {
    /// Adds the cost of evaluating `node` `times` times, and returns a bound on its result's size.
    fn visit(&mut self, node: &Node, times: f64) -> Size {
        self.steps += times;
        match node {
            Node::Literal(literal) => Size::of_literal(literal),
            Node::Literals(items) => {
                let largest = items.iter().map(Size::of_literal).fold(Size::SCALAR, Size::max);
                largest.in_list(items.len() as f64)
            }
            Node::List(items) | Node::Map(items) => {
                self.visit_all(items, times).in_list(items.len() as f64)
            }
            Node::Fact(_) => Size { length: SMALL_FACT_LENGTH, inner_length: SMALL_FACT_LENGTH },
            Node::Variable(variable) => self.variables[*variable],
            Node::Field(map, _) => self.visit(map, times).item(),
            Node::Has(operand, _)
            | Node::Not(operand)
            | Node::Matches(operand, _)
            | Node::InList(operand, _)
            | Node::Hits(operand) => {
                self.visit(operand, times);
                Size::SCALAR
            }
            Node::And(operands) | Node::Or(operands) => self.visit_all(&**operands, times),
            Node::Conditional(operands) => self.visit_all(&**operands, times),
            Node::Operator(operator, operands) => {
                let [left, right] = operands.each_ref().map(|operand| self.visit(operand, times));
                self.operator(*operator, left, right, times)
            }
            Node::Call(function, arguments) => {
                if matches!(function.body, Body::Library) {
                    self.steps += times * library::CALL_STEPS as f64;
                }
                // `split` turns a string's length into a list's, and no function adds much to it.
                let size = self.visit_all(arguments, times);
                size.in_list(size.length)
            }
            Node::Loop(body) => {
                let range = self.visit(&body.range, times);
                // Count the body at least once, even for a range that is estimated to be empty.
                let times = times * range.length.max(1.0);
                self.variables[body.variable] = range.item();
                self.visit(&body.condition, times);
                match &body.goal {
                    Goal::Collect(item) => self.visit(item, times).in_list(range.length),
                    Goal::All | Goal::Exists | Goal::ExistsOne => Size::SCALAR,
                }
            }
        }
    }

    /// Returns the largest of the nodes' sizes.
    fn visit_all(&mut self, nodes: &[Node], times: f64) -> Size {
        nodes.iter().map(|node| self.visit(node, times)).fold(Size::SCALAR, Size::max)
    }

    fn operator(&mut self, operator: Operator, left: Size, right: Size, times: f64) -> Size {
        match operator {
            Operator::Index => left.item(),
            Operator::Add => {
                let length = left.length + right.length;
                self.steps += times * length;
                Size { length, ..left.max(right) }
            }
            Operator::In => {
                self.steps += times * right.length;
                Size::SCALAR
            }
            _ => Size::SCALAR,
        }
    }
}

#[derive(Clone, Copy)]
struct Size {
    /// Items, entries or bytes.
    length: f64,
    /// The greatest length of anything inside, at any depth.
    inner_length: f64,
}

impl Size {
    const SCALAR: Self = Self { length: 0.0, inner_length: 0.0 };

    fn of_literal(literal: &Literal) -> Self {
        let length = match literal {
            Literal::Text(text) => text.len(),
            Literal::Spelled(literal) => literal.text.len(),
            Literal::Bytes(bytes) => bytes.len(),
            _ => 0,
        };
        Self { length: length as f64, inner_length: 0.0 }
    }

    fn max(self, other: Self) -> Self {
        Self {
            length: self.length.max(other.length),
            inner_length: self.inner_length.max(other.inner_length),
        }
    }

    fn item(self) -> Self {
        Self { length: self.inner_length, ..self }
    }

    fn in_list(self, length: f64) -> Self {
        Self { length, inner_length: self.length.max(self.inner_length) }
    }
}
