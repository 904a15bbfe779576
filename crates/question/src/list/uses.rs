//! Which lists a question reads, and what it looks up in them.

use std::collections::BTreeSet;

use crate::plan::Node;

/// The name under which questions have the lists.
pub const LISTS: &str = "lists";

/// One `VALUE in lists.NAME`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListUse<'a> {
    pub list: &'a str,
    /// The last name in the value, if it is a fact or a member, as `sha256` in `p.sha256`.
    pub member: Option<&'a str>,
}

pub fn all(plan: &Node) -> Vec<ListUse<'_>> {
    let mut uses = Vec::new();
    collect(plan, &mut uses);
    uses
}

pub fn names(plan: &Node) -> Vec<String> {
    BTreeSet::from_iter(all(plan).iter().map(|it| it.list.into())).into_iter().collect()
}

fn collect<'a>(node: &'a Node, uses: &mut Vec<ListUse<'a>>) {
    if let Node::InList(value, list) = node {
        let member = match &**value {
            Node::Fact(name) | Node::Field(_, name) => str::from_utf8(name).ok(),
            _ => None,
        };
        uses.push(ListUse { list, member });
    }
    node.children().into_iter().for_each(|child| collect(child, uses));
}

/// `lists.NAME`, or `lists["NAME"]` if CEL would not take the name after a dot.
pub fn written_name(name: &str) -> String {
    let dotted = format!("{LISTS}.{name}");
    let question = crate::Question::compile(&format!("x in {dotted}"));
    if question.is_ok_and(|it| it.lists() == [name]) {
        dotted
    } else {
        format!("{LISTS}[{name:?}]")
    }
}
