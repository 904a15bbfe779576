//! What a value in a question can be: a part of the facts, a literal, or a list or a map of those.

use std::rc::Rc;

use cel::IdedExpr;
use cel::common::ast::operators::{ADD, CONDITIONAL, INDEX};
use cel::common::ast::{ComprehensionExpr, EntryExpr, Expr, LiteralValue};

use crate::shapes::{self, Shape};

/// Nothing is known of a value that can be more things than this. Loops could multiply them.
const MAX_READINGS: usize = 400;

#[derive(Clone)]
pub struct Part {
    /// Such as `connections[].remote_port`.
    pub path: String,
    pub shape: Shape,
    /// Whether it is a key of that part, as a loop over a map gives.
    pub is_key: bool,
}

#[derive(Clone)]
pub enum Reading<'a> {
    /// Something has converted it, or no host has it.
    Unknown,
    Part(Part),
    /// With its ID in the tree.
    Literal(u64, &'a LiteralValue),
    /// One that the question builds, with what its items can be.
    List(Readings<'a>),
    /// Likewise, with each key and its value.
    Map(Rc<[[Readings<'a>; 2]]>),
}

/// All that one value can be.
#[derive(Clone)]
pub struct Readings<'a>(Rc<[Reading<'a>]>);

/// Each enclosing loop's variable.
#[derive(Clone, Default)]
pub struct Loops<'a>(Vec<(&'a str, Readings<'a>)>);

impl<'a> Loops<'a> {
    pub fn within(&self, each: &'a ComprehensionExpr) -> Self {
        let mut loops = self.clone();
        loops.0.push((&each.iter_var, Readings::of(&each.iter_range, self).items()));
        loops
    }
}

impl<'a> Readings<'a> {
    pub fn of(tree: &'a IdedExpr, loops: &Loops<'a>) -> Self {
        let of = |tree| Self::of(tree, loops);
        match &tree.expr {
            Expr::Literal(literal) => Reading::Literal(tree.id, literal).into(),
            Expr::Ident(name) => match loops.0.iter().rfind(|it| it.0 == name) {
                Some(variable) => variable.1.clone(),
                None => {
                    let name = name.trim_start_matches('.');
                    Some(Part::new(name.into(), shapes::of(name))).into()
                }
            },
            Expr::Select(select) if !select.test => of(&select.operand).at(Some(&select.field)),
            Expr::List(list) => Reading::List(Self::any(list.elements.iter().map(of))).into(),
            Expr::Map(map) => {
                let entries = map.entries.iter().filter_map(|entry| match &entry.expr {
                    EntryExpr::MapEntry(it) => Some([of(&it.key), of(&it.value)]),
                    EntryExpr::StructField(_) => None,
                });
                Reading::Map(entries.collect()).into()
            }
            Expr::Call(call) => match (&*call.func_name, &call.args[..]) {
                ("dyn", [inner]) => of(inner),
                (CONDITIONAL, [_, yes, no]) => Self::any([of(yes), of(no)]),
                (INDEX, [whole, key]) => of(whole).at(text_of(key)),
                (ADD, [left, right]) => {
                    let both = Self::any([of(left), of(right)]);
                    let is_list = both.iter().any(|it| {
                        matches!(
                            it,
                            Reading::List(_) | Reading::Part(Part { shape: Shape::List(_), .. })
                        )
                    });
                    if is_list { Reading::List(both.items()) } else { Reading::Unknown }.into()
                }
                _ => Reading::Unknown.into(),
            },
            Expr::Comprehension(each) if let Some(item) = collected(&each.loop_step) => {
                Reading::List(Self::of(item, &loops.within(each))).into()
            }
            _ => Reading::Unknown.into(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reading<'a>> {
        self.0.iter()
    }

    pub fn literals(&self) -> impl Iterator<Item = (u64, &'a LiteralValue)> {
        self.iter().filter_map(|it| match *it {
            Reading::Literal(id, literal) => Some((id, literal)),
            _ => None,
        })
    }

    /// What a loop over it visits, and `in` searches.
    pub fn items(&self) -> Self {
        Self::any(self.iter().map(|whole| match whole {
            Reading::Part(part) => part.item().into(),
            Reading::List(items) => items.clone(),
            Reading::Map(entries) => Self::any(entries.iter().map(|it| it[0].clone())),
            Reading::Unknown | Reading::Literal(..) => Reading::Unknown.into(),
        }))
    }

    /// The member `key`, or with none whatever an index can give.
    fn at(&self, key: Option<&str>) -> Self {
        let may_be_key = |it: &Reading<'_>| match (it, key) {
            (Reading::Literal(_, LiteralValue::String(own)), Some(key)) => own.inner() == key,
            _ => true,
        };
        Self::any(self.iter().map(|whole| match (whole, key) {
            (Reading::Part(part), Some(key)) => part.member(key).into(),
            (Reading::Part(part @ Part { shape: Shape::Map(_), .. }), None) => {
                part.member("NAME").into()
            }
            (Reading::Part(part), None) => part.item().filter(|it| !it.is_key).into(),
            (Reading::List(items), None) => items.clone(),
            (Reading::Map(entries), _) => Self::any(
                entries.iter().filter(|it| it[0].iter().any(may_be_key)).map(|it| it[1].clone()),
            ),
            _ => Reading::Unknown.into(),
        }))
    }

    fn any(each: impl IntoIterator<Item = Self>) -> Self {
        let mut all = Vec::new();
        for one in each {
            all.extend(one.iter().cloned());
            if all.len() > MAX_READINGS {
                return Reading::Unknown.into();
            }
        }
        Self(all.into())
    }
}

impl<'a> From<Reading<'a>> for Readings<'a> {
    fn from(only: Reading<'a>) -> Self {
        Self([only].into())
    }
}

impl From<Option<Part>> for Readings<'_> {
    fn from(part: Option<Part>) -> Self {
        part.map_or(Reading::Unknown, Reading::Part).into()
    }
}

impl Part {
    fn item(&self) -> Option<Self> {
        match self.shape {
            _ if self.is_key => None,
            Shape::Map(_) | Shape::Record(_) => Some(Self { is_key: true, ..self.clone() }),
            Shape::List(&item) => Some(Self::new(format!("{}[]", self.path), item)),
            Shape::Any => Some(Self::new(format!("{}[]", self.path), Shape::Any)),
            _ => None,
        }
    }

    fn member(&self, key: &str) -> Option<Self> {
        let shape = self.shape.member(key).filter(|_| !self.is_key)?;
        Some(Self::new(format!("{}.{key}", self.path), shape))
    }

    fn new(path: String, shape: Shape) -> Self {
        Self { path, shape, is_key: false }
    }
}

fn text_of(tree: &IdedExpr) -> Option<&str> {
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
