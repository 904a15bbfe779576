//! What a host's verdict shows about the facts that it has.

use crate::Question;
use crate::plan::{Goal, Node};

impl Question {
    /// Whether only a host that has `fact` can give this verdict. A no to `false && typo` shows nothing.
    pub fn needs(&self, fact: &str, verdict: bool) -> bool {
        needs(&self.plan, fact.as_bytes())[usize::from(verdict)]
    }
}

/// Whether the node needs the fact to be false, and to be true. Any other value needs it if both do.
fn needs(node: &Node, fact: &[u8]) -> [bool; 2] {
    let of = |node| needs(node, fact);
    let always = |node| of(node) == [true; 2];
    match node {
        Node::Fact(name) => [**name == *fact; 2],
        Node::Not(inner) => {
            let [no, yes] = of(inner);
            [yes, no]
        }
        Node::And(both) => {
            let [left, right] = both.each_ref().map(of);
            [left[0] && right[0], left[1] || right[1]]
        }
        Node::Or(both) => {
            let [left, right] = both.each_ref().map(of);
            [left[0] || right[0], left[1] && right[1]]
        }
        Node::Conditional(three) => {
            let [test, then, otherwise] = three.each_ref().map(of);
            [0, 1].map(|at| (test[1] || then[at]) && (test[0] || otherwise[at]))
        }
        Node::Loop(body) if always(&body.range) => [true; 2],
        Node::Loop(body) => match body.goal {
            Goal::All => [of(&body.condition)[0], false],
            Goal::Exists | Goal::ExistsOne => [false, of(&body.condition)[1]],
            Goal::Collect(_) => [false; 2],
        },
        _ => [node.children().into_iter().any(always); 2],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verdict_shows_a_fact_only_if_it_cannot_be_reached_without() {
        for (expression, expected) in [
            ("'a' in x.y", [true, true]),
            ("role == 'server' && 'a' in x", [false, true]),
            ("role == 'server' || x", [true, false]),
            ("!(a && x)", [true, false]),
            ("a ? x : !x", [true, true]),
            ("a ? x : b", [false, false]),
            ("a.exists(it, it == x)", [false, true]),
            ("x.all(it, it > 1)", [true, true]),
            ("a || b && x", [false, false]),
        ] {
            let question = Question::compile(expression).unwrap();
            assert_eq!([false, true].map(|it| question.needs("x", it)), expected, "{expression}");
        }
    }
}
