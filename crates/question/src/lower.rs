//! Turns a syntax tree into a plan, and refuses any construct whose cost cannot be bounded.

use cel::IdedExpr;
use cel::common::ast::{
    CallExpr, ComprehensionExpr, EntryExpr, Expr, LiteralValue, MapExpr, operators as symbols,
};

use crate::host::Host;
use crate::kind::Kind;
use crate::list::uses::LISTS;
use crate::operators::Operator;
use crate::pattern::PatternBudget;
use crate::plan::{Goal, Loop, MAX_NESTED_LOOPS, Node};
use crate::spelled::Spelled;
use crate::value::Literal;
use crate::{functions, version};

pub const TOO_DEEP: &str = "the question is nested too deeply; flatten it";

const ONLY_WITH_IN: &str = "a list can only be searched: write `VALUE in lists.NAME`, as in \
    `signatures.exists(s, s in lists.NAME)`, or `lists[\"NAME\"]` if the name has a hyphen or a dot";

/// Bounds the recursion depth of every function that walks a plan.
const MAX_DEPTH: usize = 100;

/// The facts whose keys are names that somebody chose, however much one looks like a domain or a CVE.
const NAMED: [&str; 7] = [
    "packages",
    "newer_packages",
    "source_packages",
    "newer_source_packages",
    "osquery",
    "indicators",
    "indicator_scans",
];

/// What is wrong with one node of the syntax tree.
pub struct Mistake {
    pub id: u64,
    pub message: String,
}

/// The plan, and the names of the facts that it reads.
pub fn lower(tree: &IdedExpr) -> Result<(Node, Vec<String>), Mistake> {
    let [calls_type, calls_version] =
        ["type", "version"].map(|it| tree.references().has_function(it));
    let mut lowering = Lowering { calls_type, calls_version, ..Lowering::default() };
    Ok((lowering.node(tree)?, lowering.facts))
}

#[derive(Default)]
struct Lowering<'a> {
    depth: usize,
    /// Whether the question calls `type(...)`. Only then do names such as `list` mean types, since
    /// they are also plausible names for facts.
    calls_type: bool,
    /// Only then does it matter that a version was written in the question.
    calls_version: bool,
    variables: Vec<&'a str>,
    facts: Vec<String>,
    patterns: PatternBudget,
}

impl<'a> Lowering<'a> {
    fn node(&mut self, tree: &'a IdedExpr) -> Result<Node, Mistake> {
        if self.depth == MAX_DEPTH {
            return Err(mistake(tree, TOO_DEEP));
        }
        self.depth += 1;
        let node = match &tree.expr {
            Expr::Literal(value) => Node::Literal(self.literal(value)),
            Expr::Ident(_) if self.is_lists(tree) => return Err(mistake(tree, ONLY_WITH_IN)),
            Expr::Ident(name) => self.name(name),
            Expr::Select(select) => {
                let map = self.node(&select.operand)?;
                member(map, &select.field, if select.test { Operator::In } else { Operator::Index })
            }
            Expr::List(list) => self.list(&list.elements)?,
            Expr::Map(map) => self.map(map)?,
            Expr::Call(call) => self.call(tree, call)?,
            Expr::Comprehension(comprehension) => self.comprehension(tree, comprehension)?,
            Expr::Struct(_) | Expr::Unspecified => {
                return Err(mistake(tree, "facts are JSON, so write a map: {\"key\": value}"));
            }
        };
        self.depth -= 1;
        Ok(node)
    }

    fn nodes(
        &mut self,
        trees: impl IntoIterator<Item = &'a IdedExpr>,
    ) -> Result<Box<[Node]>, Mistake> {
        trees.into_iter().map(|tree| self.node(tree)).collect()
    }

    fn pair(&mut self, left: &'a IdedExpr, right: &'a IdedExpr) -> Result<Box<[Node; 2]>, Mistake> {
        Ok(Box::new([self.node(left)?, self.node(right)?]))
    }

    fn name(&mut self, name: &str) -> Node {
        if let Some(variable) = self.variables.iter().rposition(|&variable| variable == name) {
            return Node::Variable(variable);
        }
        // In CEL, a leading dot reaches past any loop variable of the same name.
        let name = name.trim_start_matches('.');
        if let Some(kind) = Kind::named(name).filter(|_| self.calls_type) {
            return Node::Literal(Literal::Type(kind));
        }
        if !self.facts.iter().any(|fact| fact == name) {
            self.facts.push(name.into());
        }
        Node::Fact(name.as_bytes().into())
    }

    fn is_lists(&self, tree: &IdedExpr) -> bool {
        let Expr::Ident(name) = &tree.expr else { return false };
        name.trim_start_matches('.') == LISTS && !self.variables.contains(&name.as_str())
    }

    /// The name in `lists.NAME` or `lists["NAME"]`.
    fn name_of_list(&self, tree: &'a IdedExpr) -> Option<&'a str> {
        let (map, name): (_, &str) = match &tree.expr {
            Expr::Select(select) if !select.test => (&*select.operand, &select.field),
            Expr::Call(call)
                if call.func_name == symbols::INDEX
                    && let [map, key] = &call.args[..]
                    && let Expr::Literal(LiteralValue::String(name)) = &key.expr =>
            {
                (map, name.inner())
            }
            _ => return None,
        };
        self.is_lists(map).then_some(name)
    }

    fn list(&mut self, items: &'a [IdedExpr]) -> Result<Node, Mistake> {
        let literals = items.iter().map(|item| match &item.expr {
            Expr::Literal(value) => Some(self.literal(value)),
            _ => None,
        });
        match literals.collect() {
            Some(literals) => Ok(Node::Literals(literals)),
            None => self.nodes(items).map(Node::List),
        }
    }

    fn map(&mut self, map: &'a MapExpr) -> Result<Node, Mistake> {
        let entries = map.entries.iter().filter_map(|entry| match &entry.expr {
            EntryExpr::MapEntry(entry) => Some(entry),
            EntryExpr::StructField(_) => None,
        });
        let keys = entries.clone().map(|entry| &entry.key);
        self.nodes(keys.chain(entries.map(|entry| &entry.value))).map(Node::Map)
    }

    fn call(&mut self, tree: &IdedExpr, call: &'a CallExpr) -> Result<Node, Mistake> {
        let name = call.func_name.as_str();
        let arguments: Vec<_> = call.target.as_deref().into_iter().chain(&call.args).collect();
        Ok(match (name, arguments.as_slice()) {
            (symbols::LOGICAL_NOT, [operand]) => Node::Not(Box::new(self.node(operand)?)),
            (symbols::LOGICAL_AND, [left, right]) => Node::And(self.pair(left, right)?),
            (symbols::LOGICAL_OR, [left, right]) => Node::Or(self.pair(left, right)?),
            (symbols::CONDITIONAL, [test, yes, no]) => {
                Node::Conditional(Box::new([self.node(test)?, self.node(yes)?, self.node(no)?]))
            }
            (symbols::IN, [value, list]) if let Some(name) = self.name_of_list(list) => {
                Node::InList(Box::new(self.node(value)?), name.into())
            }
            ("hits", [condition]) if self.depth == 1 && call.target.is_none() => {
                Node::Hits(Box::new(self.node(condition)?))
            }
            (_, [left, right]) if let Some(operator) = Operator::named(name) => {
                operation(operator, self.pair(left, right)?)
            }
            ("dyn", [operand]) if call.target.is_none() => self.node(operand)?,
            ("matches", [text, pattern]) => {
                let Expr::Literal(LiteralValue::String(source)) = &pattern.expr else {
                    return Err(mistake(pattern, "write the pattern out, in quotes"));
                };
                let compiled = self.patterns.compile(source.inner());
                let compiled = compiled.map_err(|message| mistake(pattern, message))?;
                Node::Matches(Box::new(self.node(text)?), Box::new(compiled))
            }
            _ => {
                let function = functions::find(name, call.target.is_some(), arguments.len());
                let function = function.map_err(|message| mistake(tree, message))?;
                Node::Call(function, self.nodes(arguments)?)
            }
        })
    }

    fn comprehension(
        &mut self,
        tree: &IdedExpr,
        comprehension: &'a ComprehensionExpr,
    ) -> Result<Node, Mistake> {
        let range = self.node(&comprehension.iter_range)?;
        let variable = self.variables.len();
        if variable == MAX_NESTED_LOOPS {
            return Err(mistake(tree, "the question costs too much; use fewer loops within loops"));
        }
        self.variables.push(&comprehension.iter_var);
        let (condition, goal) = self.loop_step(&comprehension.loop_step)?;
        self.variables.pop();
        Ok(Node::Loop(Box::new(Loop { range, variable, condition, goal })))
    }

    /// The parser expands each macro into a fold, whose step shows which macro it was.
    fn loop_step(&mut self, step: &'a IdedExpr) -> Result<(Node, Goal), Mistake> {
        let call = match &step.expr {
            Expr::Call(call) => (call.func_name.as_str(), call.args.as_slice()),
            _ => ("", [].as_slice()),
        };
        let always = Node::Literal(Literal::Bool(true));
        match call {
            (symbols::LOGICAL_AND, [_, condition]) => Ok((self.node(condition)?, Goal::All)),
            (symbols::LOGICAL_OR, [_, condition]) => Ok((self.node(condition)?, Goal::Exists)),
            (symbols::CONDITIONAL, [condition, step, _]) => {
                Ok((self.node(condition)?, self.loop_step(step)?.1))
            }
            (symbols::ADD, [_, added]) => match &added.expr {
                Expr::List(list) if let [item] = list.elements.as_slice() => {
                    Ok((always, Goal::Collect(self.node(item)?)))
                }
                _ => Ok((always, Goal::ExistsOne)),
            },
            _ => Err(mistake(step, "use one of all, exists, exists_one, filter and map")),
        }
    }

    fn literal(&self, value: &LiteralValue) -> Literal {
        match value {
            LiteralValue::Null => Literal::Null,
            LiteralValue::Boolean(truth) => Literal::Bool(*truth.inner()),
            LiteralValue::Int(int) => Literal::Int(*int.inner()),
            LiteralValue::UInt(uint) => Literal::Uint(*uint.inner()),
            LiteralValue::Double(double) => Literal::Double(*double.inner()),
            LiteralValue::String(text) => {
                let it = Spelled::new(text.inner());
                let is_version =
                    self.calls_version && version::as_version(it.text.as_bytes()).is_some();
                match !it.is_ordinary() || is_version {
                    true => Literal::Spelled(Box::new(it)),
                    false => Literal::Text(it.text),
                }
            }
            LiteralValue::Bytes(bytes) => Literal::Bytes(bytes.inner().into()),
        }
    }
}

/// `has(map.key)` for [`Operator::In`], and `map.key` for [`Operator::Index`].
fn member(map: Node, key: &str, operator: Operator) -> Node {
    let spelled = Box::new(Spelled::new(key));
    let is_ordinary = spelled.meaning.is_none() || is_one_of(&map, &NAMED);
    let literal = Node::Literal(Literal::Spelled(spelled));
    match (operator, is_ordinary) {
        (Operator::In, true) => Node::Has(Box::new(map), key.as_bytes().into()),
        (_, true) => Node::Field(Box::new(map), key.as_bytes().into()),
        (Operator::In, false) => Node::Operator(operator, Box::new([literal, map])),
        (_, false) => Node::Operator(operator, Box::new([map, literal])),
    }
}

/// Labels and the keys of [`NAMED`] have only one spelling, so what stands beside them is plain text.
fn operation(operator: Operator, mut operands: Box<[Node; 2]>) -> Node {
    for (at, other) in [(0, 1), (1, 0)] {
        let is_name =
            is_one_of(&operands[other], &Host::LABELS) || is_one_of(&operands[other], &NAMED);
        let literals = match &mut operands[at] {
            Node::Literal(one) => std::slice::from_mut(one),
            Node::Literals(all) if operator != Operator::Index => all,
            _ => &mut [],
        };
        for literal in literals {
            if let Literal::Spelled(it) = literal
                && (is_name || operator == Operator::Index && !it.has_other_spellings())
            {
                *literal = Literal::Text(it.text.clone());
            }
        }
    }
    Node::Operator(operator, operands)
}

fn is_one_of(node: &Node, facts: &[&str]) -> bool {
    matches!(node, Node::Fact(name) if facts.iter().any(|it| it.as_bytes() == &**name))
}

fn mistake(tree: &IdedExpr, message: impl Into<String>) -> Mistake {
    Mistake { id: tree.id, message: message.into() }
}
