//! Which part of the facts a value in a question is.

use cel::IdedExpr;
use cel::common::ast::operators::{ADD, CONDITIONAL, INDEX};
use cel::common::ast::{ComprehensionExpr, Expr, LiteralValue};

use crate::shapes::{self, Shape};

#[derive(Clone)]
pub struct Part {
    /// Such as `connections[].remote_port`.
    pub path: String,
    pub shape: Shape,
    /// How many lists the question has made round it, with `map` or `filter`.
    pub lists: usize,
    /// Whether it is a key of that part, as a loop over a map gives.
    pub is_key: bool,
}

/// Each enclosing loop's variable, with its part if that is known.
#[derive(Clone, Default)]
pub struct Loops<'a>(Vec<(&'a str, Option<Part>)>);

impl<'a> Loops<'a> {
    pub fn within(&self, each: &'a ComprehensionExpr) -> Self {
        let mut loops = self.clone();
        loops.0.push((&each.iter_var, Part::of(&each.iter_range, self).and_then(Part::item)));
        loops
    }
}

impl Part {
    /// `None` if something has converted it, or no host has it.
    pub fn of<'a>(tree: &'a IdedExpr, loops: &Loops<'a>) -> Option<Self> {
        match &tree.expr {
            Expr::Ident(name) => match loops.0.iter().rfind(|it| it.0 == name) {
                Some(variable) => variable.1.clone(),
                None => {
                    let name = name.trim_start_matches('.');
                    Some(Self::new(name.into(), shapes::of(name)))
                }
            },
            Expr::Select(select) if !select.test => {
                Self::of(&select.operand, loops)?.member(&select.field)
            }
            Expr::Call(call) => match (&*call.func_name, &call.args[..]) {
                ("dyn", [inner]) => Self::of(inner, loops),
                (INDEX, [whole, key]) => match (Self::of(whole, loops)?, text_of(key)) {
                    (whole, Some(key)) => whole.member(key),
                    (whole @ Self { shape: Shape::Map(_), lists: 0, .. }, _) => {
                        whole.member("NAME")
                    }
                    (whole, _) => whole.item().filter(|it| !it.is_key),
                },
                (ADD, [left, right]) => {
                    let (left, right) = (Self::of(left, loops)?, Self::of(right, loops)?);
                    let is_list = left.lists > 0 || matches!(left.shape, Shape::List(_));
                    let is_same = (&left.path, left.lists) == (&right.path, right.lists);
                    (is_list && is_same).then_some(left)
                }
                _ => None,
            },
            Expr::Comprehension(each) => {
                let item = Self::of(collected(&each.loop_step)?, &loops.within(each))?;
                Some(Self { lists: item.lists + 1, ..item })
            }
            _ => None,
        }
    }

    /// What a loop over it visits, and `in` searches.
    pub fn item(self) -> Option<Self> {
        match self.shape {
            _ if self.lists > 0 => Some(Self { lists: self.lists - 1, ..self }),
            _ if self.is_key => None,
            Shape::Map(_) | Shape::Record(_) => Some(Self { is_key: true, ..self }),
            Shape::List(&item) => Some(Self::new(self.path + "[]", item)),
            Shape::Any => Some(Self::new(self.path + "[]", Shape::Any)),
            _ => None,
        }
    }

    fn member(self, key: &str) -> Option<Self> {
        let shape = self.shape.member(key).filter(|_| self.lists == 0 && !self.is_key)?;
        Some(Self::new(format!("{}.{key}", self.path), shape))
    }

    fn new(path: String, shape: Shape) -> Self {
        Self { path, shape, lists: 0, is_key: false }
    }
}

pub fn text_of(tree: &IdedExpr) -> Option<&str> {
    let Expr::Literal(LiteralValue::String(text)) = &tree.expr else { return None };
    Some(text.inner())
}

/// What the step of a `map` or a `filter` adds to its list.
fn collected(step: &IdedExpr) -> Option<&IdedExpr> {
    let Expr::Call(call) = &step.expr else { return None };
    match (&*call.func_name, &call.args[..]) {
        (CONDITIONAL, [_, step, _]) => collected(step),
        (ADD, [_, added]) if let Expr::List(list) = &added.expr => list.elements.first(),
        _ => None,
    }
}
