//! Comparisons that say no on hosts that the analyst meant to find, and so never show as failures.

use std::collections::{BTreeMap, BTreeSet};

use cel::IdedExpr;
use cel::common::ast::{Expr, LiteralValue};

use super::children;
use crate::lower::Mistake;
use crate::operators::Operator::{self, Equal, In, NotEqual};
use crate::spelling::Addresses;

/// The members of the agent's own lists that hold numbers.
const NUMBERS: [(&str, &[&str]); 6] = [
    ("processes", &["pid", "parent", "uid"]),
    ("listeners", &["port"]),
    ("connections", &["local_port", "remote_port"]),
    ("seen.processes", &["uid", "times"]),
    ("seen.connections", &["local_port", "remote_port", "times"]),
    ("seen.domains", &["times"]),
];

/// The lists of `seen`, each with the member that a question most often means.
const SEEN: [(&str, &str); 3] =
    [("seen.connections", "remote_address"), ("seen.domains", "name"), ("seen.processes", "name")];

/// Those that hold addresses.
const ADDRESSES: [(&str, &str); 4] = [
    ("listeners", "address"),
    ("connections", "local_address"),
    ("connections", "remote_address"),
    ("seen.connections", "remote_address"),
];

/// A literal that is tested for equality with a member of a fact.
struct Comparison<'a> {
    operator: Operator,
    id: u64,
    literal: &'a LiteralValue,
    fact: &'a str,
    member: &'a str,
    /// Whether it is compared with a whole item of the fact, if that is a list.
    is_item: bool,
}

pub fn warnings(question: &IdedExpr) -> BTreeSet<String> {
    let mut found = Vec::new();
    find(question, &[], &mut found);
    // One warning does for a whole list of the same slip.
    let judged = found.iter().filter_map(|it| Some(((it.fact, it.member), judge(it)?)));
    BTreeMap::from_iter(judged.rev()).into_values().collect()
}

/// Refuses to look for a name or a mistyped address among addresses, where every host would say no.
pub fn check_addresses(question: &IdedExpr) -> Result<(), Mistake> {
    let mut found = Vec::new();
    find(question, &[], &mut found);
    for Comparison { operator, id, literal, fact, member, is_item } in found {
        if let Some((list, member)) = SEEN.into_iter().find(|it| it.0 == fact && is_item) {
            let message = format!(
                "each entry of `{list}` has several members, and never equals this; write \
                 {list}.exists(it, it.{member} == ...)"
            );
            return Err(Mistake { id, message });
        }
        if let LiteralValue::String(text) = literal
            && operator != NotEqual
            && ADDRESSES.contains(&(fact, member))
            && Addresses::parse(text.inner().trim()).is_none()
        {
            let message = format!(
                "`{member}` never equals this, which is neither an address nor a prefix such as \
                 203.0.113.0/24; hosts look up no names, and several addresses go in a list"
            );
            return Err(Mistake { id, message });
        }
    }
    Ok(())
}

/// `loops` has each enclosing loop's variable, and the fact that it runs over.
fn find<'a>(tree: &'a IdedExpr, loops: &[(&'a str, &'a str)], found: &mut Vec<Comparison<'a>>) {
    let mut loops = loops.to_vec();
    match &tree.expr {
        Expr::Comprehension(each) => {
            loops.push((&each.iter_var, fact_of(&each.iter_range, &loops).unwrap_or_default()));
        }
        Expr::Call(call)
            if let [left, right] = call.args.as_slice()
                && let Some(operator @ (Equal | NotEqual | In)) =
                    Operator::named(&call.func_name) =>
        {
            let listed = if let Expr::List(list) = &right.expr { &list.elements[..] } else { &[] };
            let pairs = [(left, right), (right, left)].into_iter();
            found.extend(pairs.chain(listed.iter().map(|it| (it, left))).filter_map(
                |(one, other)| {
                    let Expr::Literal(literal) = &one.expr else { return None };
                    let member =
                        if let Expr::Select(select) = &other.expr { &*select.field } else { "" };
                    let fact = fact_of(other, &loops)?;
                    let is_item = match operator == In && one.id == left.id {
                        true => fact.strip_prefix("seen.") == Some(member),
                        false => matches!(other.expr, Expr::Ident(_)),
                    };
                    Some(Comparison { operator, id: one.id, literal, fact, member, is_item })
                },
            ));
        }
        _ => {}
    }
    children(tree).into_iter().for_each(|child| find(child, &loops, found));
}

fn judge(&Comparison { literal, fact, member, .. }: &Comparison<'_>) -> Option<String> {
    let is_number =
        fact == "ports" || NUMBERS.iter().any(|it| it.0 == fact && it.1.contains(&member));
    match literal {
        LiteralValue::String(text) if is_number => Some(format!(
            "`{:?}` is text, and never equals a number in `{fact}`. Leave out the quotes.",
            text.inner()
        )),
        LiteralValue::String(text) if fact == "indicator_scans" && text.inner() == "found" => Some(
            "A host that is not scanned yet says no to this. With `indicators[\"NAME\"]` it \
             counts as failed."
                .into(),
        ),
        LiteralValue::Int(number) if fact == "osquery" => Some(format!(
            "osquery's columns are text by default, which never equals `{}`. Put `int(...)` around \
             the column.",
            number.inner()
        )),
        LiteralValue::Double(number) => Some(format!(
            "`{:?}` is a number, and never equals text. If it is a version, put it in quotes.",
            number.inner()
        )),
        _ => None,
    }
}

/// The fact that this value is a part of, if nothing has converted it.
fn fact_of<'a>(tree: &'a IdedExpr, loops: &[(&str, &'a str)]) -> Option<&'a str> {
    match &tree.expr {
        Expr::Ident(name) => Some(loops.iter().rfind(|it| it.0 == name).map_or(name, |it| it.1)),
        Expr::Select(select) => {
            let fact = fact_of(&select.operand, loops)?;
            let mut lists = SEEN.into_iter().map(|it| it.0);
            lists.find(|it| it.split_once('.') == Some((fact, &select.field))).or(Some(fact))
        }
        Expr::Call(call) if Operator::named(&call.func_name) == Some(Operator::Index) => {
            fact_of(call.args.first()?, loops)
        }
        _ => None,
    }
}
