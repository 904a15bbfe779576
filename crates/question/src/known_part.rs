//! As much of a list as a host can work out.

use std::cell::Cell;

use crate::error::{EvalError, Outcome};
use crate::evaluate::{Given, Scope};
use crate::list::{self, Lists};
use crate::meter::Meter;
use crate::plan::{Goal, Loop, Node};
use crate::value::{List, Value};
use crate::{Host, Question, gaps, json};

impl Question {
    /// The first `limit` bytes of its value's JSON, and whether that is a list which may lack items:
    /// those in a gap, and those that a `map` or a `filter` fails on. If that leaves none, it fails.
    pub fn known_as_json(
        &self,
        host: &Host,
        lists: Lists<'_>,
        limit: usize,
    ) -> Result<(String, bool), EvalError> {
        if let Node::Hits(_) = self.plan {
            return Ok((self.value_as_json_with(host, lists, limit)?, false));
        }
        let ((given, meter), gaps) = (self.begin(host, lists), self.gaps(host, lists));
        let has_left_out = &Cell::new(false);
        let scope = Lenient { given, plan: &self.plan, has_left_out };
        let (value, has_gap) = gaps::known_value(&self.plan, scope, gaps.as_ref(), &meter)?;
        if has_left_out.get() && matches!(value, Value::List(List::Built([]))) {
            // This finds the cause, which may be a misspelt member.
            self.value_as_json_with(host, lists, limit)?;
        }
        Ok((json::start_of(value, limit)?, has_gap || has_left_out.get()))
    }
}

/// Leaves out a failed item only in the loops that the result comes straight from. Anywhere else, as
/// under `size` or `!`, fewer items could make a wrong value.
#[derive(Clone, Copy)]
struct Lenient<'a> {
    given: Given<'a>,
    plan: &'a Node,
    has_left_out: &'a Cell<bool>,
}

impl<'a> Scope<'a> for Lenient<'a> {
    fn fact(self, name: &'a [u8], meter: &Meter) -> Outcome<'a, Value<'a>> {
        self.given.fact(name, meter)
    }

    fn list(self, name: &'a str) -> Outcome<'a, &'a list::List<'a>> {
        self.given.list(name)
    }

    fn leaves_out(self, body: &Loop) -> bool {
        let mut node = self.plan;
        while let Node::Loop(outer) = node
            && let Goal::Collect(_) = outer.goal
        {
            if std::ptr::eq(&**outer, body) {
                self.has_left_out.set(true);
                return true;
            }
            node = &outer.range;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn known(expression: &str) -> Option<(String, bool)> {
        let facts = json!({
            "tills": [{"id": 1, "hash": "a"}, {"id": 2}, {"id": 3, "hash": "c"}],
            "doors": [4, 5],
            "fact_gaps": {"doors": "one is locked"},
        });
        let host = Host::new("h", "s", "r", serde_json::from_value(facts).unwrap());
        Question::compile(expression).unwrap().known_as_json(&host, &[], 100).ok()
    }

    #[test]
    fn a_gap_or_a_failed_item_leaves_the_other_items_and_marks_the_list() {
        for (expression, json, is_partial) in [
            ("tills.map(t, t.id)", "[1,2,3]", false),
            ("tills.map(t, t.hash)", r#"["a","c"]"#, true),
            ("tills.filter(t, t.hash != 'a').map(t, t.id)", "[3]", true),
            ("doors.map(d, d + 1)", "[5,6]", true),
        ] {
            assert_eq!(known(expression), Some((json.into(), is_partial)), "{expression}");
        }
    }

    #[test]
    fn no_value_is_worked_out_from_part_of_a_list_or_from_none_of_it() {
        for expression in [
            "size(tills.map(t, t.hash))",
            "tills.map(t, t.hsah)",
            "[1].map(n, size(tills.map(t, t.hash)))",
        ] {
            assert_eq!(known(expression), None, "{expression}");
        }
    }
}
