//! Whether an expression's value can depend on one part of a fact.
//!
//! The walk follows the values that hold the part, through members, list items and loop variables.
//! Any other use of such a value counts as reading the part, so the result errs only towards yes.

use crate::Question;
use crate::operators::Operator;
use crate::plan::{Goal, Node};
use crate::value::Literal;

/// The part was read.
struct Read;

/// The rest of the path, if a node's value holds the part. A list holds what its items hold.
type Holds<'a> = Option<&'a str>;

pub fn reads(plan: &Node, path: &str) -> bool {
    Walk { path: &path.to_lowercase(), variables: Vec::new() }.uses(plan).is_err()
}

struct Walk<'a> {
    path: &'a str,
    variables: Vec<Holds<'a>>,
}

impl<'a> Walk<'a> {
    fn holds(&mut self, node: &Node) -> Result<Holds<'a>, Read> {
        let operands: &[Node] = match node {
            Node::Fact(name) => return member(Some(self.path), name),
            Node::Variable(depth) => return Ok(self.variables[*depth]),
            Node::Field(map, key) => return member(self.holds(map)?, key),
            // A key that has other spellings may be any member.
            Node::Operator(Operator::Index, both)
                if let Node::Literal(key) = &both[1]
                    && !matches!(key, Literal::Spelled(_)) =>
            {
                let whole = self.holds(&both[0])?;
                return if let Literal::Text(key) = key {
                    member(whole, key.as_bytes())
                } else {
                    Ok(whole)
                };
            }
            Node::Loop(body) => {
                let item = self.holds(&body.range)?;
                self.variables.push(item);
                self.uses(&body.condition)?;
                let collected = match &body.goal {
                    Goal::Collect(value) => self.holds(value)?,
                    Goal::All | Goal::Exists | Goal::ExistsOne => None,
                };
                self.variables.pop();
                return Ok(collected);
            }
            // These see how many members or items a value has, and which, but not what they are.
            Node::Has(whole, _) => return self.holds(whole).and(Ok(None)),
            Node::Call(function, one) if function.name == "size" => {
                return self.holds(&one[0]).and(Ok(None));
            }
            Node::Literal(_) | Node::Literals(_) => &[],
            Node::Not(one) | Node::Matches(one, _) | Node::InList(one, _) | Node::Hits(one) => {
                std::slice::from_ref(one)
            }
            Node::And(both) | Node::Or(both) | Node::Operator(_, both) => &both[..],
            Node::Conditional(three) => &three[..],
            Node::List(all) | Node::Map(all) | Node::Call(_, all) => all,
        };
        operands.iter().try_for_each(|operand| self.uses(operand)).and(Ok(None))
    }

    /// For a node whose whole value is used.
    fn uses(&mut self, node: &Node) -> Result<(), Read> {
        self.holds(node)?.map_or(Ok(()), |_| Err(Read))
    }
}

fn member<'a>(whole: Holds<'a>, key: &[u8]) -> Result<Holds<'a>, Read> {
    let key = str::from_utf8(key).expect("keys come from the expression's text");
    match whole.and_then(|path| Question::path_below(path, key)) {
        Some("") => Err(Read),
        rest => Ok(rest),
    }
}

impl Question {
    /// What is left of a path of [`Self::reads`] below the member with this key, if it leads there. It is
    /// empty if that member is the part itself.
    ///
    /// A key is matched against the path's text and not against one step, since a key may have dots.
    /// `path` must be in lower case, since some maps ignore case.
    pub fn path_below<'a>(path: &'a str, key: &str) -> Option<&'a str> {
        let rest = path.strip_prefix('*').or_else(|| path.strip_prefix(&key.to_lowercase()))?;
        if rest.is_empty() { Some(rest) } else { rest.strip_prefix('.') }
    }
}

#[cfg(test)]
mod tests {
    use crate::Question;

    fn reads(expression: &str, path: &str) -> bool {
        Question::compile(expression).unwrap().reads(path)
    }

    #[test]
    fn every_way_to_a_member_reads_it() {
        for expression in [
            "l",
            ".l",
            "l[0]",
            "l[0].secret",
            "dyn(l)[0.0]['secret']",
            "l[0]['sec' + 'ret']",
            "l[size(l) - 1].secret",
            "l.map(p, p.secret)",
            "l.map(p, p)",
            "l.filter(p, p.name == 'a')",
            "l.filter(p, true).map(q, q.secret)",
            "l.map(p, p.map(key, p[key]))",
            "l.map(p, l).map(q, q[0].secret)",
            "l.map(p, ['x'].map(l, p.secret))",
            "l.map(p, [p].map(p, p.secret))",
            "['a', 'b'].filter(c, l[0].secret.startsWith(c))",
            "size(l.filter(p, p.secret.matches('^a')))",
            "size(l[0].secret)",
            "l.exists(p, p == {'secret': 'a'})",
            "{'k': l}.k[0].secret",
            "(l + [])[0].secret",
            "(true ? l : [])[0].secret",
            "{'a': 1}[l[0].secret]",
            "has(l[0].secret.inner)",
        ] {
            assert!(reads(expression, "l.secret"), "{expression}");
        }
    }

    #[test]
    fn the_other_members_can_be_used_without_reading_it() {
        for expression in [
            "size(l)",
            "l[0].name",
            "l[0]['secre']",
            "l.map(p, p.secrets)",
            "l.filter(p, p.uid == 0 && has(p.secret)).map(p, p.name)",
            "l.exists(p, p.name == 'secret')",
            "other.map(l, l.secret)",
        ] {
            assert!(!reads(expression, "l.secret"), "{expression}");
        }
    }

    #[test]
    fn a_path_can_be_a_whole_fact_or_have_stars_and_dotted_keys() {
        assert!(reads("size(env)", "env") && reads("env.a", "env") && !reads("envy", "env"));
        assert!(reads("m['a.b']", "m.a.b") && !reads("m['a.c']", "m.a.b"));
        assert!(reads("m['EVIL[.]com']", "m.evil.com") && reads("packages.zoom", "packages.Zoom"));
        assert!(reads("m['x.y'][0].secret", "m.*.secret") && !reads("m.x[0].name", "m.*.secret"));
    }
}
