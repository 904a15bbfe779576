//! Tests that say no on hosts that the analyst meant to find, and so never show as failures.

use std::collections::{BTreeMap, BTreeSet};

use cel::IdedExpr;
use cel::common::ast::{Expr, LiteralValue};

use super::children;
use super::parts::{Loops, Part, text_of};
use crate::lower::Mistake;
use crate::nearest;
use crate::operators::Operator::{self, Equal, In, Index, NotEqual};
use crate::shapes::{Shape, is_sid};

/// What a question looks for in a part of the facts.
struct Test<'a> {
    id: u64,
    part: Part,
    sought: Sought<'a>,
}

enum Sought<'a> {
    Member(&'a str),
    Value(&'a LiteralValue),
    /// A piece of a text, with the function that looks for it.
    Piece(&'a str, fn(&str, &str) -> bool),
}

/// They include what [`refuse`] would, since a monitor that was stored with a slip is still asked.
pub fn warnings(question: &IdedExpr) -> BTreeSet<String> {
    let tests = tests_in(question);
    // One warning does for a whole list of the same slip.
    let judged = tests
        .iter()
        .filter_map(|it| Some((&it.part.path, slip(it).map(as_sentence).or_else(|| doubt(it))?)));
    BTreeMap::from_iter(judged.rev()).into_values().collect()
}

/// Refuses to look for a member or a value that no host's fact can have.
pub fn refuse(question: &IdedExpr) -> Result<(), Mistake> {
    let judge = |it: &Test<'_>| Some(Mistake { id: it.id, message: slip(it)? });
    tests_in(question).iter().find_map(judge).map_or(Ok(()), Err)
}

fn as_sentence(slip: String) -> String {
    if slip.ends_with('?') { slip } else { slip + "." }
}

fn tests_in(question: &IdedExpr) -> Vec<Test<'_>> {
    let mut found = Vec::new();
    find(question, &Loops::default(), &mut found);
    found
}

fn find<'a>(tree: &'a IdedExpr, loops: &Loops<'a>, found: &mut Vec<Test<'a>>) {
    let part = |tree| Part::of(tree, loops);
    let mut add = |id, part: Option<Part>, sought| {
        found.extend(part.map(|part| Test { id, part, sought }));
    };
    match &tree.expr {
        Expr::Comprehension(each) => {
            find(&each.iter_range, loops, found);
            return find(&each.loop_step, &loops.within(each), found);
        }
        Expr::Select(select) => add(tree.id, part(&select.operand), Sought::Member(&select.field)),
        Expr::Call(call) => match (Operator::named(&call.func_name), &call.args[..]) {
            (Some(Index), [whole, key]) if let Some(name) = text_of(key) => {
                add(key.id, part(whole), Sought::Member(name));
            }
            (Some(operator @ (Equal | NotEqual | In)), [left, right]) => {
                let (ours, theirs) = match (operator, &right.expr) {
                    (In, Expr::List(list)) => (&list.elements[..], None),
                    (In, _) => (&[][..], part(right).and_then(Part::item)),
                    _ => (std::slice::from_ref(right), part(right)),
                };
                for (one, part) in ours.iter().map(|it| (it, part(left))).chain([(left, theirs)]) {
                    if let Expr::Literal(literal) = &one.expr {
                        add(one.id, part, Sought::Value(literal));
                    }
                }
            }
            (_, [piece]) if let Some((whole, text)) = call.target.as_ref().zip(text_of(piece)) => {
                let search: Option<fn(&str, &str) -> bool> = match &*call.func_name {
                    "contains" => Some(|it, piece| it.contains(piece)),
                    "startsWith" => Some(|it, piece| it.starts_with(piece)),
                    "endsWith" => Some(|it, piece| it.ends_with(piece)),
                    _ => None,
                };
                search
                    .into_iter()
                    .for_each(|it| add(piece.id, part(whole), Sought::Piece(text, it)));
            }
            _ => {}
        },
        _ => {}
    }
    children(tree).into_iter().for_each(|child| find(child, loops, found));
}

/// Why no host could pass this test.
fn slip(Test { part, sought, .. }: &Test<'_>) -> Option<String> {
    let Part { path, shape, .. } = part;
    match *sought {
        Sought::Value(LiteralValue::Null) => None,
        Sought::Value(_) if part.lists > 0 => Some(is_a_list(path)),
        _ if part.lists > 0 => None,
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
    }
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

fn doubt(Test { part, sought, .. }: &Test<'_>) -> Option<String> {
    let Sought::Value(literal) = sought else { return None };
    match (part.shape, literal) {
        (Shape::OneOf(_), LiteralValue::String(text)) if text.inner() == "found" => Some(
            "A host that is not scanned yet says no to this. With `indicators[\"NAME\"]` it \
             counts as failed."
                .into(),
        ),
        (Shape::Column, LiteralValue::Int(number)) => Some(format!(
            "osquery's columns are text by default, which never equals `{}`. Put `int(...)` around \
             the column.",
            number.inner()
        )),
        (Shape::Any | Shape::Column, LiteralValue::Double(number)) => Some(format!(
            "`{:?}` is a number, and never equals text. If it is a version, put it in quotes.",
            number.inner()
        )),
        _ => None,
    }
}
