//! Tests that say no on hosts that the analyst meant to find, and so never show as failures.

use std::collections::{BTreeMap, BTreeSet};

use cel::IdedExpr;
use cel::common::ast::{CallExpr, Expr, LiteralValue};

use super::children;
use super::parts::{Loops, Part, Reading, Readings};
use crate::lower::Mistake;
use crate::nearest;
use crate::operators::Operator::{self, Equal, In, Index, NotEqual};
use crate::shapes::{Shape, is_sid};

/// What a question looks for in a value.
struct Test<'a> {
    /// Of the member or the literal that is sought.
    id: u64,
    within: Readings<'a>,
    sought: Sought<'a>,
}

#[derive(Clone, Copy)]
enum Sought<'a> {
    Member(&'a str),
    Value(&'a LiteralValue),
    /// A piece of a text, with the function that looks for it.
    Piece(&'a str, fn(&str, &str) -> bool),
}

#[derive(Default)]
struct Found<'a> {
    tests: Vec<Test<'a>>,
    /// How often a loop's variable gives each literal.
    uses: BTreeMap<u64, usize>,
}

/// They include what [`refuse`] would, since a monitor that was stored with a slip is still asked.
pub fn warnings(question: &IdedExpr) -> BTreeSet<String> {
    let found = Found::of(question);
    let slips = found.slips().into_iter().map(|(_, path, slip)| (path, as_sentence(slip)));
    let doubts = found.tests.iter().flat_map(|test| {
        test.within.iter().filter_map(|it| {
            let Reading::Part(part) = it else { return None };
            Some((&*part.path, doubt(part, test.sought)?))
        })
    });
    // One warning does for a whole list of the same slip.
    BTreeMap::from_iter(Vec::from_iter(slips.chain(doubts)).into_iter().rev())
        .into_values()
        .collect()
}

/// Refuses to look for a member or a value that no host's fact can have.
pub fn refuse(question: &IdedExpr) -> Result<(), Mistake> {
    let found = Found::of(question);
    let first = found.slips().into_iter().next();
    first.map_or(Ok(()), |(id, _, message)| Err(Mistake { id, message }))
}

fn as_sentence(slip: String) -> String {
    if slip.ends_with('?') { slip } else { slip + "." }
}

impl<'a> Found<'a> {
    fn of(question: &'a IdedExpr) -> Self {
        let mut found = Self::default();
        found.visit(question, &Loops::default());
        found
    }

    /// Each with its ID and its part's path. A loop may hold one list of texts against addresses and
    /// against names, so a literal is a slip only if every use of it is.
    fn slips(&self) -> Vec<(u64, &str, String)> {
        let judged = self.tests.iter().filter_map(|test| {
            let mut slips = test.within.iter().map(|it| slip(it, test.sought));
            let (path, first) = slips.next()??;
            slips.all(|it| it.is_some()).then_some((test.id, path, first))
        });
        let (mut all, mut other_uses) = (Vec::from_iter(judged), self.uses.clone());
        for (id, ..) in &all {
            other_uses.entry(*id).and_modify(|it| *it = it.saturating_sub(1));
        }
        all.retain(|it| other_uses.get(&it.0).is_none_or(|it| *it == 0));
        all
    }

    fn visit(&mut self, tree: &'a IdedExpr, loops: &Loops<'a>) {
        let of = |tree| Readings::of(tree, loops);
        match &tree.expr {
            Expr::Comprehension(each) => {
                self.visit(&each.iter_range, loops);
                return self.visit(&each.loop_step, &loops.within(each));
            }
            Expr::Ident(_) => {
                for (id, _) in of(tree).literals().chain(of(tree).items().literals()) {
                    *self.uses.entry(id).or_default() += 1;
                }
            }
            Expr::Select(select) => self.tests.push(Test {
                id: tree.id,
                within: of(&select.operand),
                sought: Sought::Member(&select.field),
            }),
            Expr::Call(call) => match (Operator::named(&call.func_name), &call.args[..]) {
                (Some(Index), [whole, key]) => self.add_texts(&of(whole), &of(key), Sought::Member),
                (Some(operator @ (Equal | NotEqual | In)), [left, right]) => {
                    let (left, right) = (of(left), of(right));
                    let right = if operator == In { right.items() } else { right };
                    self.add(&left, &right, |it| Some(Sought::Value(it)));
                    self.add(&right, &left, |it| Some(Sought::Value(it)));
                }
                (_, [piece])
                    if let Some((whole, is_in)) = call.target.as_ref().zip(search(call)) =>
                {
                    self.add_texts(&of(whole), &of(piece), |it| Sought::Piece(it, is_in));
                }
                _ => {}
            },
            _ => {}
        }
        children(tree).into_iter().for_each(|child| self.visit(child, loops));
    }

    fn add(
        &mut self,
        within: &Readings<'a>,
        values: &Readings<'a>,
        sought: impl Fn(&'a LiteralValue) -> Option<Sought<'a>>,
    ) {
        let test = |(id, it)| Some(Test { id, within: within.clone(), sought: sought(it)? });
        self.tests.extend(values.literals().filter_map(test));
    }

    fn add_texts(
        &mut self,
        within: &Readings<'a>,
        values: &Readings<'a>,
        sought: impl Fn(&'a str) -> Sought<'a>,
    ) {
        self.add(within, values, |it| match it {
            LiteralValue::String(text) => Some(sought(text.inner())),
            _ => None,
        });
    }
}

fn search(call: &CallExpr) -> Option<fn(&str, &str) -> bool> {
    match &*call.func_name {
        "contains" => Some(|it, piece| it.contains(piece)),
        "startsWith" => Some(|it, piece| it.starts_with(piece)),
        "endsWith" => Some(|it, piece| it.ends_with(piece)),
        _ => None,
    }
}

/// The path of the part in which no host has what is `sought`, and why not.
fn slip<'a>(within: &'a Reading<'_>, sought: Sought<'_>) -> Option<(&'a str, String)> {
    let part @ Part { path, shape, .. } = match (within, sought) {
        (_, Sought::Value(LiteralValue::Null)) => return None,
        (Reading::Part(part), _) => part,
        (Reading::List(items), Sought::Value(_)) => {
            let Reading::Part(Part { path, .. }) = items.iter().next()? else { return None };
            return Some((path, is_a_list(path)));
        }
        _ => return None,
    };
    let why = match sought {
        Sought::Value(LiteralValue::String(key)) if part.is_key => no_member(part, key.inner()),
        Sought::Value(literal) if part.is_key => no_value(path, Shape::Text, literal),
        _ if part.is_key => None,
        Sought::Member(key) => no_member(part, key),
        Sought::Value(literal) => no_value(path, *shape, literal),
        Sought::Piece(piece, is_in) => match shape {
            Shape::OneOf(all) if !all.iter().any(|it| is_in(it, piece)) => {
                Some(format!("`{path}` never has this in it; {}", choices(piece, "is one of", all)))
            }
            _ => None,
        },
    };
    Some((path, why?))
}

fn no_member(Part { path, shape, .. }: &Part, key: &str) -> Option<String> {
    let hint = match shape {
        _ if shape.member(key).is_some() => return None,
        Shape::Record(all) => choices(key, "has", &Vec::from_iter(all.iter().map(|it| it.0))),
        Shape::List(_) => format!("it is a list, so write {path}.exists(it, ...)"),
        _ => "it is a single value".into(),
    };
    Some(format!("`{path}` has no member `{key}` on any host; {hint}"))
}

fn no_value(path: &str, shape: Shape, literal: &LiteralValue) -> Option<String> {
    use LiteralValue::{Boolean, Double, Int, String, UInt};
    let why = match (shape, literal) {
        (Shape::Any | Shape::Column, _) | (Shape::Bool, Boolean(_)) => return None,
        (Shape::Number | Shape::Account, Int(_) | UInt(_) | Double(_)) => return None,
        (Shape::Account, String(text)) if is_sid(text.inner()) => return None,
        (Shape::Text, String(_)) => return None,
        (Shape::OneOf(all), String(text)) if all.contains(&text.inner()) => return None,
        (Shape::Such(passes, _), String(text)) if passes(text.inner()) => return None,
        (Shape::OneOf(all), String(text)) => choices(text.inner(), "is one of", all),
        (Shape::Such(_, what), String(_)) => format!("this is {what}"),
        (Shape::Text | Shape::OneOf(_) | Shape::Such(..), _) => {
            "it is text, so put the value in quotes".into()
        }
        (Shape::Bool, _) => "it is true or false, with no quotes".into(),
        (Shape::Number, _) => "it is a number, with no quotes".into(),
        (Shape::Account, _) => "it is a number, with no quotes, or on Windows a SID".into(),
        (Shape::List(_), _) => return Some(is_a_list(path)),
        (Shape::Record(_) | Shape::Map(_), _) => {
            let member = if let Shape::Record(all) = shape { all[0].0 } else { "NAME" };
            match path.strip_suffix("[]") {
                Some(list) => format!(
                    "each entry has several members, so write {list}.exists(it, it.{member} == ...)"
                ),
                None => format!("it has several members, so write {path}.{member} == ..."),
            }
        }
    };
    Some(format!("`{path}` never equals this; {why}"))
}

fn is_a_list(path: &str) -> String {
    format!("a list of `{path}` never equals this; search it with `in` or `exists`")
}

fn choices(given: &str, verb: &str, all: &[&str]) -> String {
    match nearest(given, all.iter().copied()) {
        Some(meant) => format!("did you mean `{meant}`?"),
        None => format!("it {verb} `{}`", all.join("`, `")),
    }
}

fn doubt(part: &Part, sought: Sought<'_>) -> Option<String> {
    let Sought::Value(literal) = sought else { return None };
    match (part.shape, literal) {
        (Shape::OneOf(_), LiteralValue::String(text)) if text.inner() == "found" => Some(
            "A host that is not scanned yet says no to this. With `indicators[\"NAME\"]` it \
             counts as failed."
                .into(),
        ),
        (Shape::Any, LiteralValue::Double(number)) => Some(format!(
            "`{:?}` is a number, and never equals text. If it is a version, put it in quotes.",
            number.inner()
        )),
        _ => None,
    }
}
