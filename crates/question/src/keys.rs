//! Which members of a map a question reads.

use crate::operators::Operator;
use crate::plan::Node;
use crate::value::Literal;

/// Collects the keys in `fact.KEY` and `fact["KEY"]`. Returns `None` at any other use of the fact.
pub fn read_from<'a>(node: &'a Node, fact: &str, keys: &mut Vec<&'a str>) -> Option<()> {
    let is_fact = |node: &Node| matches!(node, Node::Fact(name) if **name == *fact.as_bytes());
    let mut add = |key| {
        keys.extend(Some(key).filter(|key| !keys.contains(key)));
        Some(())
    };
    let children: Vec<&Node> = match node {
        Node::Field(map, key) if is_fact(map) => return add(str::from_utf8(key).ok()?),
        Node::Operator(Operator::Index, both) if is_fact(&both[0]) => {
            let Node::Literal(Literal::Text(key)) = &both[1] else { return None };
            return add(key);
        }
        Node::Fact(_) if is_fact(node) => return None,
        _ => node.children(),
    };
    children.into_iter().try_for_each(|child| read_from(child, fact, keys))
}

#[cfg(test)]
mod tests {
    use crate::Question;

    #[test]
    fn keys_are_listed_only_if_the_map_is_read_in_no_other_way() {
        let keys = |text| Question::compile(text).unwrap().keys_of("m").map(|all| all.join(" "));
        assert_eq!(keys("m.a || l.exists(x, m['b-2'] && m.a)").unwrap(), "a b-2");
        assert_eq!(keys("l.exists(m, m) || n.a").unwrap(), "");
        for other in ["'a' in m", "has(m.a) && m.a", "m.exists(k, m[k])", "m[host]", "[m][0].a"] {
            assert_eq!(keys(other), None, "{other}");
        }
    }
}
