//! Comparisons that say no on hosts that the analyst meant to find, and so never show as failures.

use std::collections::{BTreeMap, BTreeSet};

use cel::IdedExpr;
use cel::common::ast::{Expr, LiteralValue};

use super::children;
use super::paths::{Loops, item_of, path_of};
use crate::host::Host;
use crate::lower::Mistake;
use crate::operators::Operator::{self, Equal, In, NotEqual};
use crate::spelling::Addresses;

/// The agent's lists of records, each with the member that a question most often means.
const RECORDS: [(&str, &str); 12] = [
    ("processes", "name"),
    ("listeners", "port"),
    ("connections", "remote_address"),
    ("sockets", "remote_address"),
    ("local_users", "name"),
    ("autostarts", "name"),
    ("other_packages", "name"),
    ("signature_files", "rule"),
    ("seen.connections", "remote_address"),
    ("seen.domains", "name"),
    ("seen.processes", "name"),
    (OSQUERY, "COLUMN"),
];
const OSQUERY: &str = "osquery.NAME";
/// The members that hold numbers, in any of those but osquery's.
const NUMBERS: [&str; 8] =
    ["pid", "parent", "uid", "gid", "port", "local_port", "remote_port", "times"];
/// Those that hold addresses.
const ADDRESSES: [&str; 3] = ["address", "local_address", "remote_address"];
const VERSIONS: [&str; 6] = [
    "os.version",
    "kernel",
    "kernel_upstream",
    "packages.NAME",
    "newer_packages.NAME[]",
    "other_packages[].version",
];

/// A literal that is tested for equality with a part of a fact.
struct Comparison<'a> {
    operator: Operator,
    id: u64,
    literal: &'a LiteralValue,
    path: String,
}

impl Comparison<'_> {
    /// The list and the member, if it is with one of these members of the agent's own records.
    fn member_among(&self, members: &[&str]) -> Option<(&str, &str)> {
        self.path.split_once("[].").filter(|(list, member)| {
            *list != OSQUERY && RECORDS.iter().any(|it| it.0 == *list) && members.contains(member)
        })
    }
}

pub fn warnings(question: &IdedExpr) -> BTreeSet<String> {
    let mut found = Vec::new();
    find(question, &Loops::default(), &mut found);
    // One warning does for a whole list of the same slip.
    let judged = found.iter().filter_map(|it| Some((&it.path, judge(it)?)));
    BTreeMap::from_iter(judged.rev()).into_values().collect()
}

/// Refuses to look for a name or a mistyped address among addresses, or for any literal among
/// records, where every host would say no.
pub fn check_addresses(question: &IdedExpr) -> Result<(), Mistake> {
    let mut found = Vec::new();
    find(question, &Loops::default(), &mut found);
    for it @ &Comparison { operator, id, literal, .. } in &found {
        let list = it.path.strip_suffix("[]");
        if let Some((list, member)) = RECORDS.into_iter().find(|it| Some(it.0) == list)
            && !matches!(literal, LiteralValue::Null)
        {
            let message = format!(
                "each entry of `{list}` has several members, and never equals this; write \
                 {list}.exists(it, it.{member} == ...)"
            );
            return Err(Mistake { id, message });
        }
        if let LiteralValue::String(text) = literal
            && operator != NotEqual
            && let Some((_, member)) = it.member_among(&ADDRESSES)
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

fn find<'a>(tree: &'a IdedExpr, loops: &Loops<'a>, found: &mut Vec<Comparison<'a>>) {
    match &tree.expr {
        Expr::Comprehension(each) => {
            find(&each.iter_range, loops, found);
            return find(&each.loop_step, &loops.within(each), found);
        }
        Expr::Call(call)
            if let [left, right] = call.args.as_slice()
                && let Some(operator @ (Equal | NotEqual | In)) =
                    Operator::named(&call.func_name) =>
        {
            let listed = if let Expr::List(list) = &right.expr { &list.elements[..] } else { &[] };
            let [ours, theirs] = [left, right].map(|it| path_of(it, loops));
            let theirs = if operator == In { theirs.as_deref().map(item_of) } else { theirs };
            let pairs = listed.iter().chain([right]).map(|it| (it, ours.clone()));
            found.extend(pairs.chain([(left, theirs)]).filter_map(|(one, path)| {
                let Expr::Literal(literal) = &one.expr else { return None };
                Some(Comparison { operator, id: one.id, literal, path: path? })
            }));
        }
        _ => {}
    }
    children(tree).into_iter().for_each(|child| find(child, loops, found));
}

fn judge(it: &Comparison<'_>) -> Option<String> {
    let path = &*it.path;
    let of_numbers =
        it.member_among(&NUMBERS).map(|it| it.0).or((path == "ports[]").then_some("ports"));
    let is_text = VERSIONS.contains(&path) || Host::LABELS.contains(&path);
    let needs_quotes = |number: &dyn std::fmt::Debug| {
        format!(
            "`{number:?}` is a number, and never equals text. If it is a version, put it in quotes."
        )
    };
    match it.literal {
        LiteralValue::String(text) if let Some(fact) = of_numbers => Some(format!(
            "`{:?}` is text, and never equals a number in `{fact}`. Leave out the quotes.",
            text.inner()
        )),
        LiteralValue::String(text)
            if path.starts_with("indicator_scans.") && text.inner() == "found" =>
        {
            Some(
                "A host that is not scanned yet says no to this. With `indicators[\"NAME\"]` it \
             counts as failed."
                    .into(),
            )
        }
        LiteralValue::Int(number) if path.starts_with(OSQUERY) => Some(format!(
            "osquery's columns are text by default, which never equals `{}`. Put `int(...)` around \
             the column.",
            number.inner()
        )),
        LiteralValue::Int(number) if is_text => Some(needs_quotes(number.inner())),
        LiteralValue::Double(number) => Some(needs_quotes(number.inner())),
        _ => None,
    }
}
