//! Questions in which long hashes are replaced by keyed fingerprints, so that they travel in fewer bytes.
//!
//! A *stand-in* is a text as long as its hash, which repeats the fingerprint. It is compiled like any
//! other. When a host is about to compare it with a text that has that fingerprint, the hash is put back
//! from that text. So every comparison goes by the usual rules, and no spelling is lost.

use std::ops::Range;

use crate::installed::VERSIONS;
use crate::marks;
use crate::operators::Operator;
use crate::plan::{Goal, Node};
use crate::stand_ins::{PrintKey, Restored, StandIns, is_digit, is_stand_in, runs};
use crate::value::Literal;
use crate::{EvalError, Host, Lists, Question};

impl PrintKey {
    /// The expression with a stand-in for each hash that can have one. `None` if none can.
    pub fn abridge(self, expression: &str) -> Option<String> {
        let all = runs(expression.as_bytes());
        (!all.clone().any(|it| is_stand_in(&expression.as_bytes()[it]))).then_some(())?;
        let is_quoted = |it: &Range<usize>| {
            expression[..it.start].ends_with(['\'', '"'])
                && expression[it.end..].starts_with(['\'', '"'])
        };
        let hashes = all.filter(is_quoted).filter(|it| !is_number(&expression[it.clone()]));
        let hashes = hashes.map(|it| (self.stand_in(&expression[it.clone()]), it));
        let mut hashes = Vec::from_iter(hashes);
        let with = |hashes: &[(String, Range<usize>)]| {
            let mut text = expression.to_owned();
            hashes.iter().for_each(|(short, at)| text.replace_range(at.clone(), short));
            (!hashes.is_empty()).then_some(text)
        };
        let tried = with(&hashes)?;
        let question = Question::compile(&tried).ok()?;
        let exact = exact_stand_ins(&question, &tried);
        hashes.retain(|it| exact.contains(&&*it.0));
        with(&hashes)
    }

    /// `None` if it does not compile, or uses a stand-in in a way that its hash might have decided otherwise.
    pub fn compile(self, abridged: &str) -> Option<Question> {
        let question = Question::compile(abridged).ok()?;
        let texts = Vec::from_iter(stand_ins_in(abridged).map(String::from));
        (exact_stand_ins(&question, abridged) == texts).then_some(())?;
        Some(Question { stand_ins: Some(StandIns { key: self, texts }.into()), ..question })
    }

    /// Whether `whole` is what was abridged, and has each of the hashes that an evaluation put back. If so,
    /// that evaluation's verdict is true of `whole`, even if its asker has made fingerprints collide.
    pub fn bears_out(self, whole: &str, abridged: &str, restored: &[String]) -> bool {
        let mut expected = abridged.to_owned();
        let restored = Vec::from_iter(restored.iter().map(|it| (self.stand_in(it), &**it)));
        for at in
            runs(abridged.as_bytes()).filter(|it| is_stand_in(&abridged.as_bytes()[it.clone()]))
        {
            let short = &abridged[at.clone()];
            match whole.get(at.clone()).filter(|it| it.bytes().all(|it| is_digit(&it))) {
                Some(hash)
                    if self.stand_in(hash) == short
                        && !is_number(hash)
                        && restored.iter().all(|it| it.0 != short || it.1 == hash) =>
                {
                    expected.replace_range(at, hash);
                }
                _ => return false,
            }
        }
        expected == whole
    }
}

impl Question {
    /// Like [`Self::evaluate_with`]. It adds to `restored` the hashes that it has taken stand-ins for.
    pub fn evaluate_restoring(
        &self,
        host: &Host,
        lists: Lists<'_>,
        restored: &mut Vec<String>,
    ) -> Result<bool, EvalError> {
        let (_, mut meter) = self.begin(host, lists);
        meter.restored = self.stand_ins.clone().map(Restored::new);
        let verdict = self.evaluate_on(host, lists, &meter);
        meter.restored.inspect(|it| restored.extend(it.all().map(|it| it.text.to_string())));
        verdict
    }
}

/// With enough zeros in front, it may equal a host's number.
fn is_number(digits: &str) -> bool {
    marks::number_in(digits.as_bytes()).is_some()
}

fn stand_ins_in(expression: &str) -> impl Iterator<Item = &str> {
    let all = runs(expression.as_bytes()).map(|it| &expression[it]);
    all.filter(|it| is_stand_in(it.as_bytes()))
}

/// Those of [`stand_ins_in`] that are only ever tested for equality, with texts that show their hashes.
fn exact_stand_ins<'a>(question: &Question, expression: &'a str) -> Vec<&'a str> {
    // Any text may be tried as a package's name.
    let reads_packages = question.facts().any(|it| VERSIONS.as_flattened().contains(&it));
    if reads_packages || has_numeric_escape(expression) {
        return Vec::new();
    }
    let mut uses = Uses::default();
    uses.visit(&question.plan);
    let is_exact = |text: &&str| {
        let is_it = |it: &&&Literal| it.value().text() == Some(text.as_bytes());
        uses.all.iter().filter(is_it).count() == expression.matches(text).count()
            && !is_number(text)
            && !uses.inexact.iter().any(|it| is_it(&it))
    };
    stand_ins_in(expression).filter(is_exact).collect()
}

/// With one, a literal could be a stand-in that the expression's text does not show.
fn has_numeric_escape(expression: &str) -> bool {
    let mut bytes = expression.bytes();
    while bytes.any(|it| it == b'\\') {
        if bytes.next().is_some_and(|it| b"xXuU0123".contains(&it)) {
            return true;
        }
    }
    false
}

#[derive(Default)]
struct Uses<'a> {
    /// The range of each loop that the walk is in.
    ranges: Vec<&'a Node>,
    /// Each literal, once for each place where it is written.
    all: Vec<&'a Literal>,
    inexact: Vec<&'a Literal>,
}

impl<'a> Uses<'a> {
    fn visit(&mut self, node: &'a Node) {
        match node {
            Node::Operator(
                operator @ (Operator::Equal | Operator::NotEqual | Operator::In),
                both,
            ) => {
                for (at, operand) in both.iter().enumerate() {
                    let is_searched = *operator == Operator::In && at == 1;
                    let is_compared = match operand {
                        Node::Literals(_) => is_searched,
                        Node::Literal(_) | Node::Variable(_) => !is_searched,
                        _ => false,
                    };
                    match is_compared && shows_hashes(&both[1 - at], &self.ranges) {
                        true => self.all.extend(literals(operand)),
                        false => self.visit(operand),
                    }
                }
            }
            Node::Loop(body) => {
                match &body.range {
                    Node::Literals(all) => self.all.extend(all),
                    range => self.visit(range),
                }
                self.ranges.push(&body.range);
                node.children().into_iter().skip(1).for_each(|it| self.visit(it));
                self.ranges.pop();
            }
            Node::Variable(depth) => self.inexact.extend(literals(self.ranges[*depth])),
            _ => {
                self.inexact.extend(literals(node));
                node.children().into_iter().for_each(|it| self.visit(it));
            }
        }
    }
}

fn literals(node: &Node) -> &[Literal] {
    match node {
        Node::Literal(one) => std::slice::from_ref(one),
        Node::Literals(all) => all,
        _ => &[],
    }
}

/// Whether the value and its items are the host's, from a place where every mark spells hashes out.
fn shows_hashes(node: &Node, ranges: &[&Node]) -> bool {
    match node {
        Node::Fact(name) => marks::spells_hashes_out(name),
        Node::Field(whole, name) => is_hosts(whole, ranges) && marks::spells_hashes_out(name),
        Node::Operator(Operator::Index, both) if let [whole, Node::Literal(key)] = &**both => {
            match key.value().text() {
                Some(name) => is_hosts(whole, ranges) && marks::spells_hashes_out(name),
                None => shows_hashes(whole, ranges),
            }
        }
        Node::Variable(depth) => shows_hashes(ranges[*depth], &ranges[..*depth]),
        Node::Call(function, all) => {
            ["lowerAscii", "upperAscii", "string", "split"].contains(&function.name)
                && shows_hashes(&all[0], ranges)
        }
        Node::Loop(body) if let Goal::Collect(item) = &body.goal => {
            shows_hashes(item, &[ranges, &[&body.range]].concat())
        }
        _ => false,
    }
}

/// False if the question may have built it, and so have given any value any name.
fn is_hosts(node: &Node, ranges: &[&Node]) -> bool {
    match node {
        Node::Fact(_) => true,
        Node::Field(whole, _) => is_hosts(whole, ranges),
        Node::Operator(Operator::Index, both) => is_hosts(&both[0], ranges),
        Node::Variable(depth) => is_hosts(ranges[*depth], &ranges[..*depth]),
        Node::Loop(body) if let Goal::Collect(item) = &body.goal => {
            is_hosts(item, &[ranges, &[&body.range]].concat())
        }
        _ => false,
    }
}
