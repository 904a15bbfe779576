//! The names that a question compares with a host's labels.

use crate::Question;
use crate::host::Host;
use crate::operators::Operator::{Equal, In, NotEqual};
use crate::plan::Node;
use crate::value::Literal;

impl Question {
    /// Whether it reads this label only to compare it with its [`Self::label_values`]. All other values of
    /// that label are then alike to it.
    pub fn only_compares(&self, label: &str) -> bool {
        fn reads_otherwise(node: &Node, label: &str) -> bool {
            let is_text = |it: &Literal| matches!(it, Literal::Text(_));
            match node {
                Node::Fact(name) => **name == *label.as_bytes(),
                _ if comparison(node).is_some_and(|it| it.1.iter().all(is_text)) => false,
                _ => node.children().into_iter().any(|it| reads_otherwise(it, label)),
            }
        }
        !reads_otherwise(&self.plan, label)
    }
}

/// The label and the literals of `LABEL == LITERAL`, `!=`, or `LABEL in [LITERAL]`.
fn comparison(node: &Node) -> Option<(&'static str, &[Literal])> {
    let Node::Operator(operator, both) = node else { return None };
    let (name, literals) = match (operator, &**both) {
        (In, [Node::Fact(name), Node::Literals(all)]) => (name, &**all),
        (Equal | NotEqual, [Node::Fact(name), Node::Literal(one)])
        | (Equal | NotEqual, [Node::Literal(one), Node::Fact(name)]) => {
            (name, std::slice::from_ref(one))
        }
        _ => return None,
    };
    Some((Host::LABELS.into_iter().find(|label| *label.as_bytes() == **name)?, literals))
}

/// Collects the label and the text of each such comparison.
pub fn compared<'a>(node: &'a Node, found: &mut Vec<(&'static str, &'a str)>) {
    if let Some((label, literals)) = comparison(node) {
        for literal in literals {
            if let Literal::Text(text) = literal
                && !found.contains(&(label, text))
            {
                found.push((label, text));
            }
        }
    }
    node.children().into_iter().for_each(|child| compared(child, found));
}
