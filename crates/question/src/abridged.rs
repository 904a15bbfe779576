//! Questions in which long hashes are replaced by keyed fingerprints, so that they travel in fewer bytes.
//!
//! A *stand-in* is a text as long as its hash, which repeats the fingerprint. It is compiled like any
//! other. When a host is about to compare it with a text that has that fingerprint, the hash is put back
//! from that text. So every comparison goes by the usual rules, and no spelling is lost.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use crate::error::{Failure, Outcome};
use crate::installed::VERSIONS;
use crate::marks::{self, Mark};
use crate::meter::Meter;
use crate::operators::Operator;
use crate::plan::{Goal, Node};
use crate::spelled::Spelled;
use crate::spelling::{self, HEX_LENGTHS};
use crate::value::{List, Literal, Value};
use crate::{EvalError, Host, Lists, Question};

/// A stand-in has its fingerprint twice in each run of so many digits. Any that are left over stay.
pub const HEX_RUN: usize = 32;
const PRINT_DIGITS: usize = HEX_RUN / 2;

const INEXACT: Failure<'static> =
    Failure::Incomplete(b"a name or a version is compared with a hash that was not sent whole");

/// Nobody may know it before the question is sent, or they could make a text with a hash's fingerprint.
#[derive(Clone, Copy, Debug)]
pub struct PrintKey(pub [u8; 32]);

#[derive(Debug)]
pub(crate) struct StandIns {
    key: PrintKey,
    texts: Vec<String>,
}

/// What one evaluation has put back, by stand-in.
pub(crate) struct Restored {
    stand_ins: Arc<StandIns>,
    hashes: OnceCell<Box<[OnceCell<Box<Spelled>>]>>,
}

impl PrintKey {
    /// The expression with a stand-in for each hash that can have one. `None` if none can.
    pub fn abridge(self, expression: &str) -> Option<String> {
        let all = runs(expression.as_bytes());
        (!all.clone().any(|it| is_stand_in(&expression.as_bytes()[it]))).then_some(())?;
        let is_quoted = |it: &Range<usize>| {
            expression[..it.start].ends_with(['\'', '"'])
                && expression[it.end..].starts_with(['\'', '"'])
        };
        let hashes = all.filter(is_quoted).map(|it| (self.stand_in(&expression[it.clone()]), it));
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
                        && restored.iter().all(|it| it.0 != short || it.1 == hash) =>
                {
                    expected.replace_range(at, hash);
                }
                _ => return false,
            }
        }
        expected == whole
    }

    fn print(self, digits: &[u8]) -> [u8; PRINT_DIGITS] {
        let hex = blake3::keyed_hash(&self.0, digits).to_hex();
        *hex.as_bytes().first_chunk().expect("a digest is longer")
    }

    fn stand_in(self, hash: &str) -> String {
        let print = self.print(hash.as_bytes());
        let (covered, rest) = hash.split_at(hash.len() / HEX_RUN * HEX_RUN);
        print.into_iter().cycle().take(covered.len()).map(char::from).chain(rest.chars()).collect()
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
        meter.restored =
            self.stand_ins.clone().map(|stand_ins| Restored { stand_ins, hashes: OnceCell::new() });
        let verdict = self.evaluate_on(host, lists, &meter);
        if let Some(hashes) = meter.restored.and_then(|it| it.hashes.into_inner()) {
            restored.extend(hashes.into_iter().filter_map(|it| Some(it.into_inner()?.text.into())));
        }
        verdict
    }
}

impl Restored {
    /// The operands of an operator, with the hashes that the other side shows their stand-ins to be.
    #[inline(never)]
    pub fn operands<'a>(
        &'a self,
        operator: Operator,
        both: [Value<'a>; 2],
        meter: &'a Meter,
    ) -> Outcome<'a, [Value<'a>; 2]> {
        let [left, right] = both;
        let is_stand_in = |it| self.position(it).is_some();
        match (operator, right) {
            (Operator::In, Value::List(all @ List::Literals(_))) if !is_stand_in(left) => {
                if all.items().any(is_stand_in) {
                    self.learn(left)?;
                }
                if self.hashes.get().is_none() {
                    return Ok(both);
                }
                let items = meter.allocate(all.len(), Value::Null)?;
                items.iter_mut().zip(all.items()).for_each(|(to, it)| *to = self.restore(it));
                return Ok([left, Value::List(List::Built(items))]);
            }
            (Operator::In, Value::List(all)) if is_stand_in(left) => {
                self.learn_until(all, left, meter)?
            }
            (Operator::In, Value::Map(all)) if is_stand_in(left) => {
                self.learn_until(all.keys(), left, meter)?;
            }
            (Operator::Equal | Operator::NotEqual, _) if is_stand_in(left) => self.learn(right)?,
            (Operator::Equal | Operator::NotEqual, _) if is_stand_in(right) => self.learn(left)?,
            _ => return Ok(both),
        }
        Ok(both.map(|it| self.restore(it)))
    }

    fn position(&self, value: Value<'_>) -> Option<usize> {
        let text = value.text().filter(|it| is_stand_in(it))?;
        self.stand_ins.texts.iter().position(|it| it.as_bytes() == text)
    }

    fn restore<'a>(&'a self, value: Value<'a>) -> Value<'a> {
        match (value, self.hashes.get().and_then(|all| all[self.position(value)?].get())) {
            (_, None) => value,
            (Value::Spelled(_), Some(hash)) => Value::Spelled(hash),
            (_, Some(hash)) => Value::Text(hash.text.as_bytes()),
        }
    }

    /// Goes no further than the search that follows does, which pays for each item.
    fn learn_until(&self, all: List<'_>, wanted: Value<'_>, meter: &Meter) -> Outcome<'static, ()> {
        for item in all.items().take(meter.steps_left()) {
            if self.restore(wanted).text() != wanted.text() {
                break;
            }
            self.learn(item)?;
        }
        Ok(())
    }

    /// Looks for each hash that this value could equal. To try too many does no harm.
    fn learn(&self, value: Value<'_>) -> Outcome<'static, ()> {
        let text = match value {
            Value::Marked(_, mark) if !mark.spells_hashes_out() => return Err(INEXACT),
            _ => value.text().filter(|it| (HEX_RUN..=spelling::MAX_BYTES).contains(&it.len())),
        };
        let Some(text) = text else { return Ok(()) };
        if text.iter().all(is_digit) {
            self.try_hash(text);
            return Ok(());
        }
        let text = str::from_utf8(text).unwrap_or_default();
        spelling::hex_digits(text.trim()).inspect(|it| self.try_hash(it.as_bytes()));
        if let Value::Marked(_, Mark::Domain) = value {
            let plain = spelling::refang(text);
            let name = spelling::domain_in_ascii(&plain).to_ascii_lowercase();
            runs(name.as_bytes()).for_each(|it| self.try_hash(name[it].as_bytes()));
        }
        Ok(())
    }

    fn try_hash(&self, digits: &[u8]) {
        let StandIns { key, texts } = &*self.stand_ins;
        if texts.iter().all(|it| it.len() != digits.len()) {
            return;
        }
        let print = key.print(digits);
        for (at, text) in texts.iter().enumerate().filter(|it| it.1.as_bytes().starts_with(&print))
        {
            let hash = str::from_utf8(digits).unwrap_or_default();
            if key.stand_in(hash) == *text {
                let all =
                    self.hashes.get_or_init(|| texts.iter().map(|_| OnceCell::new()).collect());
                all[at].get_or_init(|| Spelled::new(hash).into());
            }
        }
    }
}

fn is_digit(byte: &u8) -> bool {
    matches!(byte, b'0'..=b'9' | b'a'..=b'f')
}

/// Where the text has just as many digits in a row as some hash does.
fn runs(text: &[u8]) -> impl Iterator<Item = Range<usize>> + Clone {
    let chunks = text.chunk_by(|a, b| is_digit(a) == is_digit(b));
    let all = chunks.scan(0, |end, it| Some(std::mem::replace(end, *end + it.len())..*end));
    all.filter(move |it| {
        it.len() >= HEX_RUN && HEX_LENGTHS.contains(&it.len()) && is_digit(&text[it.start])
    })
}

fn is_stand_in(text: &[u8]) -> bool {
    text.len() >= HEX_RUN && text[..PRINT_DIGITS] == text[PRINT_DIGITS..HEX_RUN]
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
