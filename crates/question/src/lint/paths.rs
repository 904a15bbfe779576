//! Which part of the facts a value is, written as a path such as `connections[].remote_port`.

use cel::IdedExpr;
use cel::common::ast::operators::{ADD, CONDITIONAL, INDEX};
use cel::common::ast::{ComprehensionExpr, Expr, LiteralValue};

use crate::lower::NAMED;

/// Follows the path of the items of a list that the question makes.
const COLLECTED: &str = " collected";

/// Each enclosing loop's variable, with its path, which is empty if it is not known.
#[derive(Clone, Default)]
pub struct Loops<'a>(Vec<(&'a str, String)>);

impl<'a> Loops<'a> {
    pub fn within(&self, each: &'a ComprehensionExpr) -> Self {
        let item = path_of(&each.iter_range, self).as_deref().map(item_of);
        let mut loops = self.clone();
        loops.0.push((&each.iter_var, item.unwrap_or_default()));
        loops
    }
}

pub fn item_of(list: &str) -> String {
    list.strip_suffix(COLLECTED).map_or_else(|| format!("{list}[]"), String::from)
}

/// `None` if something has converted it. Any key of a fact in [`NAMED`] is written as `NAME`.
pub fn path_of<'a>(tree: &'a IdedExpr, loops: &Loops<'a>) -> Option<String> {
    let member = |map: String, key: &str| {
        format!("{map}.{}", if NAMED.contains(&&*map) { "NAME" } else { key })
    };
    match &tree.expr {
        Expr::Ident(name) => {
            let variable = loops.0.iter().rfind(|it| it.0 == name);
            Some(variable.map_or(name.trim_start_matches('.'), |it| &it.1).into())
        }
        Expr::Select(select) if !select.test => {
            Some(member(path_of(&select.operand, loops)?, &select.field))
        }
        Expr::Call(call) if let [whole, part] = &call.args[..] => {
            let whole = path_of(whole, loops)?;
            match (&*call.func_name, &part.expr) {
                (INDEX, Expr::Literal(LiteralValue::String(key))) => {
                    Some(member(whole, key.inner()))
                }
                (INDEX, _) if NAMED.contains(&&*whole) => Some(member(whole, "")),
                (INDEX, _) => Some(item_of(&whole)),
                (ADD, _) => {
                    path_of(part, loops).filter(|it| *it == whole && it.ends_with(COLLECTED))
                }
                _ => None,
            }
        }
        Expr::Comprehension(each) => {
            Some(path_of(collected(&each.loop_step)?, &loops.within(each))? + COLLECTED)
        }
        _ => None,
    }
}

/// What the step of a `map` or a `filter` adds to its list.
fn collected(step: &IdedExpr) -> Option<&IdedExpr> {
    let Expr::Call(call) = &step.expr else { return None };
    match (&*call.func_name, &call.args[..]) {
        (CONDITIONAL, [_, step, _]) => collected(step),
        (ADD, [_, added]) if let Expr::List(list) = &added.expr => list.elements.first(),
        _ => None,
    }
}
