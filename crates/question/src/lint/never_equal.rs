//! Comparisons that say no on hosts that the analyst meant to find, and so never show as failures.

use std::collections::BTreeSet;

use cel::IdedExpr;
use cel::common::ast::{Expr, LiteralValue};

use super::children;
use crate::operators::Operator::{self, Equal, In, NotEqual};

/// The members of the agent's own lists that hold numbers.
const NUMBERS: [(&str, &[&str]); 3] = [
    ("processes", &["pid", "parent", "uid"]),
    ("listeners", &["port"]),
    ("connections", &["local_port", "remote_port"]),
];

pub fn warnings(question: &IdedExpr) -> BTreeSet<String> {
    let mut warnings = BTreeSet::new();
    find(question, &[], &mut warnings);
    warnings
}

/// `loops` has each enclosing loop's variable, and the fact that it runs over.
fn find(tree: &IdedExpr, loops: &[(&str, &str)], warnings: &mut BTreeSet<String>) {
    let mut loops = loops.to_vec();
    match &tree.expr {
        Expr::Comprehension(each) => {
            loops.push((&each.iter_var, fact_of(&each.iter_range, &loops).unwrap_or_default()));
        }
        Expr::Call(call) if let [left, right] = call.args.as_slice() => {
            if let Some(Equal | NotEqual | In) = Operator::named(&call.func_name) {
                warnings.extend(judge(left, right, &loops).or_else(|| judge(right, left, &loops)));
                if let Expr::List(list) = &right.expr {
                    warnings.extend(list.elements.iter().find_map(|it| judge(it, left, &loops)));
                }
            }
        }
        _ => {}
    }
    children(tree).into_iter().for_each(|child| find(child, &loops, warnings));
}

fn judge(literal: &IdedExpr, other: &IdedExpr, loops: &[(&str, &str)]) -> Option<String> {
    let (Expr::Literal(literal), fact) = (&literal.expr, fact_of(other, loops)?) else {
        return None;
    };
    let member = if let Expr::Select(select) = &other.expr { &*select.field } else { "" };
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
        Expr::Select(select) => fact_of(&select.operand, loops),
        Expr::Call(call) if Operator::named(&call.func_name) == Some(Operator::Index) => {
            fact_of(call.args.first()?, loops)
        }
        _ => None,
    }
}
