//! Makes up hosts that a question matches. Any rewording of it matches them too.
//!
//! Each condition is met on its own, so a host may well fail the whole. The caller checks that.

use serde_json::{Map, Value as Json};

use crate::meter::Meter;
use crate::operators::Operator;
use crate::plan::{Goal, MAX_NESTED_LOOPS, Node};
use crate::value::Value;
use crate::{Host, MAX_EXPRESSION_BYTES, evaluate, json};

/// The most items that are made up for all of a question's `size` tests, and how large each may be.
const MAX_ITEMS: usize = 1024;
const MAX_ITEM_BYTES: usize = 128;
const MAX_WAYS: usize = 256;

#[derive(Clone)]
enum Step {
    Key(String),
    Item(usize),
}

struct Maker {
    facts: Json,
    /// These decide between the sides of an `||`, and the items of a list. `attempt` follows `first`.
    first: Vec<usize>,
    attempt: usize,
    /// Each choice so far, and how many there were to choose from.
    choices: Vec<(usize, usize)>,
    /// Whether a pattern has alternatives of its own.
    has_more: bool,
    items_left: usize,
    /// The path of each loop's present item.
    variables: [Vec<Step>; MAX_NESTED_LOOPS],
}

/// It has these `labels`, unless the question asks for others.
pub fn host(plan: &Node, labels: [&str; 3], attempt: usize) -> Host {
    Maker::new(Vec::new(), attempt).host(plan, labels)
}

/// One for each way to choose among its alternatives. `None` if they are too many, or some may be
/// inside a pattern.
pub fn all_hosts(plan: &Node, labels: [&str; 3]) -> Option<Vec<Host>> {
    let (mut hosts, mut first) = (Vec::new(), Vec::new());
    while hosts.len() < MAX_WAYS {
        let mut maker = Maker::new(first, 0);
        hosts.push(maker.host(plan, labels));
        if maker.has_more {
            break;
        }
        let Some(last) = maker.choices.iter().rposition(|&(chosen, of)| chosen + 1 < of) else {
            return Some(hosts);
        };
        first = maker.choices[..=last].iter().map(|it| it.0).collect();
        first[last] += 1;
    }
    None
}

impl Maker {
    fn new(first: Vec<usize>, attempt: usize) -> Self {
        let (choices, has_more, variables) = Default::default();
        let (facts, items_left) = (Map::new().into(), MAX_ITEMS);
        Self { facts, first, attempt, choices, has_more, items_left, variables }
    }

    fn host(&mut self, plan: &Node, labels: [&str; 3]) -> Host {
        self.meet(plan, true);
        let own = Host::LABELS.map(|name| self.facts[name].as_str().map(String::from));
        let label = |at: usize| own[at].as_deref().unwrap_or(labels[at]);
        finish(&mut self.facts);
        Host::new(label(0), label(1), label(2), std::mem::take(as_map(&mut self.facts)))
    }

    fn choose(&mut self, of: usize) -> usize {
        let chosen = self.first.get(self.choices.len()).unwrap_or(&self.attempt) % of.max(1);
        self.choices.push((chosen, of));
        chosen
    }

    fn meet(&mut self, node: &Node, wanted: bool) -> Option<()> {
        match node {
            Node::Not(inner) => self.meet(inner, !wanted),
            Node::And(both) | Node::Or(both) if matches!(node, Node::And(_)) == wanted => {
                self.meet(&both[0], wanted);
                self.meet(&both[1], wanted)
            }
            Node::And(both) | Node::Or(both) => {
                let side = self.choose(2);
                self.meet(&both[side], wanted)
            }
            Node::Conditional(three) => {
                let side = self.choose(2);
                self.meet(&three[0], side == 0);
                self.meet(&three[1 + side], wanted)
            }
            Node::Has(map, key) => {
                let map = as_map(self.slot(map)?);
                wanted
                    .then(|| _ = map.entry(str::from_utf8(key).unwrap_or("")).or_insert(Json::Null))
            }
            Node::Loop(body) => {
                let mut path = self.path(&body.range)?;
                path.push(Step::Item(self.at(&path).as_array().map_or(0, Vec::len)));
                self.at(&path);
                self.variables[body.variable] = path;
                self.meet(&body.condition, wanted)
            }
            Node::Matches(text, pattern) => {
                self.has_more |= wanted && pattern.samples(|it| it.first().copied()).len() != 1;
                self.set(text, if wanted { pattern.example()? } else { String::new() }.into())
            }
            Node::Call(_, arguments) if arguments.len() == 2 => {
                let text = constant(&arguments[1], 0).filter(|_| wanted).unwrap_or("".into());
                // One text may have to contain several.
                let old = self.slot(&arguments[0])?.as_str().unwrap_or("").to_owned();
                self.set(&arguments[0], (old + text.as_str()?).into())
            }
            Node::Operator(Operator::In, both) => self.meet_in(both, wanted),
            Node::Operator(operator, both) if *operator != Operator::Index => {
                let shift = match (operator, wanted) {
                    (Operator::Less, true) | (Operator::GreaterOrEqual, false) => -1,
                    (Operator::Greater | Operator::NotEqual, true) => 1,
                    (Operator::LessOrEqual | Operator::Equal, false) => 1,
                    _ => 0,
                };
                match constant(&both[1], shift) {
                    Some(value) => self.set(&both[0], value),
                    None => self.set(&both[1], constant(&both[0], -shift)?),
                }
            }
            _ => self.set(node, wanted.into()),
        }
    }

    fn meet_in(&mut self, [item, all]: &[Node; 2], wanted: bool) -> Option<()> {
        if let Some(Json::Array(all)) = constant(all, 0) {
            let chosen = wanted.then(|| all.get(self.choose(all.len()))).flatten();
            return self.set(item, chosen.cloned().unwrap_or("".into()));
        }
        match (constant(item, 0).filter(|_| wanted), self.slot(all)?) {
            (Some(Json::String(key)), all) => _ = as_map(all).entry(key).or_insert(Json::Null),
            (item, all) if !all.is_object() => as_list(all).extend(item),
            _ => {}
        }
        Some(())
    }

    /// Gives a fact the value that makes `node` come to `value`.
    fn set(&mut self, node: &Node, value: Json) -> Option<()> {
        match node {
            Node::Call(function, arguments) if function.name == "size" => {
                let size = usize::try_from(value.as_u64()?).ok()?;
                let list = match &arguments[0] {
                    Node::Loop(body) if matches!(body.goal, Goal::Collect(_)) => {
                        self.meet(&arguments[0], true);
                        &body.range
                    }
                    list => list,
                };
                self.items_left = self.items_left.checked_sub(size)?;
                let items = as_list(self.slot(list)?);
                let item = items.last().filter(|it| it.to_string().len() <= MAX_ITEM_BYTES);
                items.resize(size, item.cloned().unwrap_or_default());
            }
            Node::Call(_, arguments) => self.set(arguments.first()?, value)?,
            Node::Operator(operator, both) if *operator != Operator::Index => {
                let (at, other) = (0..2).find_map(|at| Some((at, constant(&both[1 - at], 0)?)))?;
                let (value, other) = (value.as_i64()?, other.as_i64()?);
                let solved = match (operator, at) {
                    (Operator::Add, _) => value.checked_sub(other),
                    (Operator::Subtract, 0) => value.checked_add(other),
                    (Operator::Subtract, _) => other.checked_sub(value),
                    (Operator::Multiply, _) => value.checked_div(other),
                    (Operator::Divide, 0) => value.checked_mul(other),
                    _ => Some(value),
                };
                self.set(&both[at], solved?.into())?;
            }
            _ => *self.slot(node)? = value,
        }
        Some(())
    }

    fn path(&self, node: &Node) -> Option<Vec<Step>> {
        let key = |name: &[u8]| Step::Key(String::from_utf8_lossy(name).into());
        let (mut path, step) = match node {
            Node::Variable(depth) => return Some(self.variables[*depth].clone()),
            Node::Fact(name) => (Vec::new(), key(name)),
            Node::Field(map, name) => (self.path(map)?, key(name)),
            Node::Operator(Operator::Index, both) => match constant(&both[1], 0)? {
                Json::String(name) => (self.path(&both[0])?, Step::Key(name)),
                at => {
                    (self.path(&both[0])?, Step::Item(at.as_u64().filter(|&it| it < 8)? as usize))
                }
            },
            _ => return None,
        };
        path.push(step);
        Some(path)
    }

    fn slot(&mut self, node: &Node) -> Option<&mut Json> {
        self.path(node).map(|path| self.at(&path))
    }

    fn at(&mut self, path: &[Step]) -> &mut Json {
        path.iter().fold(&mut self.facts, |json, step| match step {
            Step::Key(key) => as_map(json).entry(key).or_insert(Json::Null),
            &Step::Item(at) => {
                let items = as_list(json);
                items.resize(items.len().max(at + 1), Json::Null);
                &mut items[at]
            }
        })
    }
}

/// The value of a node that reads no fact, or one just above or below it.
fn constant(node: &Node, shift: i64) -> Option<Json> {
    fn is_fixed(node: &Node) -> bool {
        !matches!(node, Node::Fact(_) | Node::Variable(_) | Node::Loop(_))
            && node.children().into_iter().all(is_fixed)
    }
    is_fixed(node).then_some(())?;
    let (nobody, meter) = (Host::new("", "", "", Map::new()), Meter::new());
    let value = evaluate::value(node, nobody.facts(), &meter).ok()?;
    let json: Json =
        serde_json::from_str(&json::start_of(value, 2 * MAX_EXPRESSION_BYTES).ok()?).ok()?;
    Some(match (value, json) {
        (_, json) if shift == 0 => json,
        (Value::Timestamp(time), _) => time
            .checked_add_signed(chrono::TimeDelta::seconds(shift))
            .map(|it| format!("{it:?}"))?
            .into(),
        // That is less as a version, which is how texts are usually ordered.
        (_, Json::String(text)) => (text + if shift < 0 { "~" } else { "1" }).into(),
        (_, Json::Bool(truth)) => (!truth).into(),
        (Value::Double(number), _) => (number + shift as f64).into(),
        (_, json) => json.as_i64()?.checked_add(shift)?.into(),
    })
}

/// A list of one text becomes a map's key, which can be read in nearly all the same ways, and more.
fn finish(json: &mut Json) {
    match json {
        Json::Array(items) if items.iter().all(Json::is_string) && items.len() == 1 => {
            as_map(json);
        }
        Json::Array(items) => items.iter_mut().for_each(finish),
        Json::Object(map) => map.values_mut().for_each(finish),
        _ => {}
    }
}

fn as_map(json: &mut Json) -> &mut Map<String, Json> {
    if !json.is_object() {
        let keys = json.as_array().into_iter().flatten().filter_map(Json::as_str);
        *json = Map::from_iter(keys.map(|key| (key.into(), Json::Null))).into();
    }
    json.as_object_mut().expect("it is a map")
}

fn as_list(json: &mut Json) -> &mut Vec<Json> {
    if !json.is_array() {
        *json = json.as_object().into_iter().flat_map(Map::keys).cloned().collect();
    }
    json.as_array_mut().expect("it is a list")
}
