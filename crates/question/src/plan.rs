//! A question with its names, functions and patterns resolved, ready to evaluate.

use crate::functions::Function;
use crate::operators::Operator;
use crate::pattern::Pattern;
use crate::value::Literal;

/// The deepest nesting of loops, which is also how many loop variables can be live at once.
pub const MAX_NESTED_LOOPS: usize = 8;

#[derive(Debug)]
pub enum Node {
    Literal(Literal),
    /// A list of nothing but literals, which need not be built again for each host.
    Literals(Box<[Literal]>),
    List(Box<[Node]>),
    /// All the keys, then all the values.
    Map(Box<[Node]>),
    Fact(Box<[u8]>),
    /// A loop's variable, identified by that loop's nesting depth.
    Variable(usize),
    Field(Box<Node>, Box<[u8]>),
    Has(Box<Node>, Box<[u8]>),
    Not(Box<Node>),
    And(Box<[Node; 2]>),
    Or(Box<[Node; 2]>),
    Conditional(Box<[Node; 3]>),
    Operator(Operator, Box<[Node; 2]>),
    /// A method's receiver is the first argument.
    Call(&'static Function, Box<[Node]>),
    Matches(Box<Node>, Box<Pattern>),
    Loop(Box<Loop>),
    /// `VALUE in lists.NAME`.
    InList(Box<Node>, Box<str>),
    /// `hits(CONDITION)`, which is only ever a whole plan.
    Hits(Box<Node>),
}

#[derive(Debug)]
pub struct Loop {
    pub range: Node,
    pub variable: usize,
    pub condition: Node,
    pub goal: Goal,
}

/// What a loop makes of the items that meet its condition.
#[derive(Debug)]
pub enum Goal {
    All,
    Exists,
    ExistsOne,
    /// `map` and `filter`: a list of this node's value for each.
    Collect(Node),
}

impl Node {
    pub fn children(&self) -> Vec<&Self> {
        match self {
            Self::Fact(_) | Self::Literal(_) | Self::Literals(_) | Self::Variable(_) => Vec::new(),
            Self::Field(one, _)
            | Self::Has(one, _)
            | Self::Not(one)
            | Self::Matches(one, _)
            | Self::InList(one, _)
            | Self::Hits(one) => {
                vec![one]
            }
            Self::And(both) | Self::Or(both) | Self::Operator(_, both) => both.iter().collect(),
            Self::Conditional(three) => three.iter().collect(),
            Self::List(all) | Self::Map(all) | Self::Call(_, all) => all.iter().collect(),
            Self::Loop(body) => match &body.goal {
                Goal::Collect(item) => vec![&body.range, &body.condition, item],
                Goal::All | Goal::Exists | Goal::ExistsOne => vec![&body.range, &body.condition],
            },
        }
    }

    /// Whether this holds for it, or for any node below it.
    pub fn has(&self, holds: &impl Fn(&Self) -> bool) -> bool {
        holds(self) || self.children().into_iter().any(|it| it.has(holds))
    }
}

impl Goal {
    pub fn name(&self) -> &'static str {
        match self {
            Self::All => "all",
            Self::Exists => "exists",
            Self::ExistsOne => "exists_one",
            Self::Collect(_) => "filter or map",
        }
    }
}
