//! Questions that run, but do not mean what they seem to.

mod never_equal;
mod parts;

use std::collections::BTreeSet;

use cel::IdedExpr;
use cel::common::ast::{EntryExpr, Expr, LiteralValue};

use crate::error::QuestionError;
use crate::installed::VERSIONS;
use crate::operators::Operator::{self, Greater, GreaterOrEqual, Less, LessOrEqual};
use crate::{LIBRARIES, SYSTEM_PACKAGES};
use crate::{parse, version};

/// What is probably wrong with a question that compiles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lint {
    /// Whole sentences, with code between backticks.
    pub warnings: Vec<String>,
    /// The question as it was probably meant, if it compares a version as text.
    pub fixed: Option<String>,
}

/// Finds nothing in an expression that does not parse.
pub fn lint(expression: &str) -> Lint {
    let Ok(tree) = parse::parse(expression) else { return Lint::default() };
    let mut lint = versions_as_text(expression, &tree);
    lint.warnings.extend(never_equal::warnings(&tree));
    lint
}

/// Fails on a test that no host could pass, such as one of a member that no built-in fact has. It is
/// no part of compiling, since every answer that any release has stored must still open.
pub fn refuse_slips(expression: &str) -> Result<(), QuestionError> {
    let Ok(tree) = parse::parse(expression) else { return Ok(()) };
    never_equal::refuse(&tree).map_err(|it| parse::locate(expression, it))
}

fn versions_as_text(expression: &str, tree: &IdedExpr) -> Lint {
    let mut found = Vec::new();
    find_versions_as_text(tree, &[], &mut found);
    if found.is_empty() {
        return Lint::default();
    }
    let span_of = parse::spans(expression);
    let spans: BTreeSet<_> = found.into_iter().filter_map(span_of).collect();
    let Some(&(start, end)) = spans.first() else { return Lint::default() };

    // A string that is compared with a version is read as a version, so wrapping the literal is
    // enough.
    let mut fixed = expression.to_owned();
    for &(start, end) in spans.iter().rev() {
        fixed.insert(end, ')');
        fixed.insert_str(start, "version(");
    }
    let warning = format!(
        "`{}` is compared as text, in which \"1.10\" comes before \"1.9\". To compare versions, \
         ask `{fixed}`.",
        &expression[start..end]
    );
    Lint { warnings: vec![warning], fixed: Some(fixed) }
}

/// Collects the IDs of literals. `versions` are the loop variables that may hold a version.
fn find_versions_as_text(tree: &IdedExpr, versions: &[&str], found: &mut Vec<u64>) {
    let mut versions = versions.to_vec();
    match &tree.expr {
        Expr::Call(call) => {
            if let Some(Less | LessOrEqual | Greater | GreaterOrEqual) =
                Operator::named(&call.func_name)
                && let [left, right] = call.args.as_slice()
            {
                let is_mistake = |(literal, other): &(&IdedExpr, &IdedExpr)| {
                    looks_like_version(literal) && !may_be_version(other, &versions)
                };
                found.extend(
                    [(right, left), (left, right)].into_iter().find(is_mistake).map(|it| it.0.id),
                );
            }
        }
        Expr::Comprehension(each) if may_be_version(&each.iter_range, &versions) => {
            versions.push(&each.iter_var);
        }
        _ => {}
    }
    children(tree).into_iter().for_each(|child| find_versions_as_text(child, &versions, found));
}

fn children(tree: &IdedExpr) -> Vec<&IdedExpr> {
    match &tree.expr {
        Expr::Call(call) => call.target.as_deref().into_iter().chain(&call.args).collect(),
        Expr::Comprehension(each) => vec![&each.iter_range, &each.loop_step],
        Expr::Select(select) => vec![&select.operand],
        Expr::List(list) => list.elements.iter().collect(),
        Expr::Map(map) => (map.entries.iter())
            .flat_map(|entry| match &entry.expr {
                EntryExpr::MapEntry(entry) => vec![&entry.key, &entry.value],
                EntryExpr::StructField(_) => Vec::new(),
            })
            .collect(),
        Expr::Ident(_) | Expr::Literal(_) | Expr::Struct(_) | Expr::Unspecified => Vec::new(),
    }
}

fn may_be_version(tree: &IdedExpr, versions: &[&str]) -> bool {
    let references = tree.references();
    references.has_function("version")
        || versions.iter().any(|name| references.has_variable(name))
        || [LIBRARIES, SYSTEM_PACKAGES].iter().any(|name| references.has_variable(name))
        || is_installed_version(tree)
}

/// Whether it is the version of the system, its kernel or a package, which need no `version(...)`.
fn is_installed_version(tree: &IdedExpr) -> bool {
    let whole = match &tree.expr {
        Expr::Ident(name) => return name == "kernel" || name == "kernel_upstream",
        Expr::Select(select) if matches!(&select.operand.expr, Expr::Ident(it) if it == "os") => {
            return select.field == "version";
        }
        Expr::Select(select) => &*select.operand,
        Expr::Call(call) if Operator::named(&call.func_name) == Some(Operator::Index) => {
            &call.args[0]
        }
        _ => return false,
    };
    matches!(&whole.expr, Expr::Ident(name) if VERSIONS.as_flattened().contains(&&**name))
        || is_installed_version(whole)
}

/// `"12"`, `"3.0.9"` or `"1:2.4-1"`. Dates, times and padded numbers already order well as text.
fn looks_like_version(tree: &IdedExpr) -> bool {
    let Expr::Literal(LiteralValue::String(text)) = &tree.expr else { return false };
    let text: &str = text.inner();
    let is_number = |part: &str| part.parse::<u64>().is_ok_and(|n| n.to_string() == part);
    let is_numbered = match text.split_once('.') {
        Some((major, _)) => major.splitn(2, ':').all(is_number),
        None => is_number(text),
    };
    is_numbered && version::as_version(text.as_bytes()).is_some()
}
