//! The names that a question compares with a host's labels.

use crate::host::Host;
use crate::operators::Operator::{Equal, In, NotEqual};
use crate::plan::Node;
use crate::value::Literal;

/// Collects the label and the text of each `LABEL == "TEXT"`, `!=`, and `LABEL in ["TEXT"]`.
pub fn compared<'a>(node: &'a Node, found: &mut Vec<(&'static str, &'a str)>) {
    if let Node::Operator(operator @ (Equal | NotEqual | In), both) = node {
        let (name, literals) = match (operator, &**both) {
            (In, [Node::Fact(name), Node::Literals(all)]) => (&**name, &**all),
            (Equal | NotEqual, [Node::Fact(name), Node::Literal(one)])
            | (Equal | NotEqual, [Node::Literal(one), Node::Fact(name)]) => {
                (&**name, std::slice::from_ref(one))
            }
            _ => Default::default(),
        };
        let label = Host::LABELS.into_iter().find(|label| label.as_bytes() == name);
        for literal in literals {
            if let (Some(label), Literal::Text(text)) = (label, literal)
                && !found.contains(&(label, text))
            {
                found.push((label, text));
            }
        }
    }
    node.children().into_iter().for_each(|child| compared(child, found));
}
