//! Rewrites YARA rules so that they match every file that some version of YARA might.
//!
//! Each [`Unsteady`] string gets a variable, which holds the doubts that the present file raises
//! about it. A test that such a doubt could change then goes the way that favours a match. So does
//! one that versions evaluate differently.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Result, anyhow};
use boreal_parser::expression::{
    Expression, ExpressionKind, ForSelection, RuleSet, SetElement, VariableSet,
};
use boreal_parser::file::YaraFileComponent;

use super::as_in_yara::{Source, apply, operands};
use super::unsteady::{FEWER, LENGTHS, MISSING, MORE, THERE, Unsteady};

/// Strings, by their number among the unsteady ones, and the doubts about each that matter.
type Doubts = Vec<(usize, i64)>;

struct Rewriter<'a> {
    text: &'a str,
    unsteady: &'a mut Vec<Unsteady>,
    /// Whether some test could turn even in a file that raises no doubt about a string.
    always_differs: bool,
    edits: Vec<(Range<usize>, String)>,
    /// The present rule's strings, and the numbers of the unsteady ones.
    strings: Vec<(String, Option<usize>)>,
    /// What could change each earlier rule's verdict.
    rules: HashMap<String, Doubts>,
    /// The earlier rules that hold a test which versions evaluate differently.
    quirky: HashSet<String>,
}

pub fn variable(number: usize) -> String {
    format!("tallyproof_doubts_{number}")
}

/// Adds the source's unsteady strings to `unsteady`, and marks the doubts that its rules mind. Also
/// says whether the new rules could match more even without any.
pub fn rewrite(source: &Source, unsteady: &mut Vec<Unsteady>) -> Result<(String, bool)> {
    let (text, (always_differs, edits, strings, rules, quirky)) =
        (&source.text, Default::default());
    let mut rewriter = Rewriter { text, unsteady, always_differs, edits, strings, rules, quirky };
    let file = boreal_parser::parse(&source.text).map_err(|_| anyhow!("cannot parse the rules"))?;
    for component in file.components {
        let YaraFileComponent::Rule(rule) = component else { continue };
        rewriter.strings.clear();
        for (at, string) in rule.variables.into_iter().enumerate() {
            let found = source.unsteady.get(&(rule.name.clone(), at));
            rewriter.strings.push((string.name, found.map(|_| rewriter.unsteady.len())));
            rewriter.unsteady.extend(found.cloned());
        }
        rewriter.condition(&rule.condition, false)?;
        let mut doubts = rewriter.about(&rule.condition, &[])?;
        doubts.sort_unstable();
        doubts.dedup();
        if rewriter.holds_quirk(&rule.condition, false)? {
            rewriter.quirky.insert(rule.name.clone());
        }
        rewriter.rules.insert(rule.name, doubts);
    }
    Ok((apply(rewriter.edits, text, 0..text.len()), rewriter.always_differs))
}

impl Rewriter<'_> {
    fn condition(&mut self, mut test: &Expression, mut is_negated: bool) -> Result<()> {
        use ExpressionKind::*;
        let mut follows_not = false;
        while let Not(part) = &test.expr {
            (test, is_negated, follows_not) = (part, !is_negated, true);
        }
        if let And(parts) | Or(parts) = &test.expr {
            return parts.iter().try_for_each(|part| self.condition(part, is_negated));
        }
        let quirk = self.quirk(test, follows_not, !is_negated);
        self.always_differs |= quirk.is_some();
        let turns = Vec::from_iter(self.could_turn(test, !is_negated)?.into_iter().chain(quirk));
        let (Range { start, end }, join) =
            (test.span.clone(), if is_negated { "and not" } else { "or" });
        self.edits.extend(turns.first().map(|_| (start..start, " ((".into())));
        if let For { selection, body: Some(body), .. } | ForIdentifiers { selection, body, .. } =
            &test.expr
            && let Some((_, is_met)) = needs(selection)
        {
            self.condition(body, is_negated == is_met)?;
        }
        let after = format!(") {join} (({}))) ", turns.join(") or ("));
        self.edits.extend(turns.first().map(|_| (end..end, after)));
        Ok(())
    }

    /// A condition that holds where versions of YARA evaluate the test differently.
    fn quirk(&self, test: &Expression, follows_not: bool, wanted: bool) -> Option<String> {
        use ExpressionKind::*;
        let written = |it: &Expression| format!("({})", &self.text[it.span.clone()]);
        // At an undefined offset, some take the test to be false, and others undefined.
        let offsets = match &test.expr {
            VariableAt { offset, .. } | ForAt { offset, .. } if follows_not => vec![offset],
            ForIn { from, to, .. } if follows_not => vec![from, to],
            Defined(it) => return self.quirk(it, true, wanted),
            // Such a loop's body is not rewritten, since either value of it could favour a match.
            For { selection, body: Some(body), .. } | ForIdentifiers { selection, body, .. }
                if needs(selection).is_none() && self.holds_quirk(body, false).unwrap_or(true) =>
            {
                return Some("true".into());
            }
            // To YARA 4.2 that means at least none, and to later versions exactly none.
            For { selection, body: Some(_), .. } | ForIdentifiers { selection, .. } if wanted => {
                return match selection {
                    ForSelection::None => Some("true".into()),
                    ForSelection::Expr { expr, .. } if !matches!(expr.expr, Integer(1..)) => {
                        Some(format!("{} == 0", written(expr)))
                    }
                    _ => None,
                };
            }
            // An earlier rule is hopeful itself, which is no help where it must not match.
            Identifier(it) if !wanted && self.quirky.contains(&it.name) => {
                return Some("true".into());
            }
            ForRules { selection, set } if needs(selection).is_none_or(|it| it.1 != wanted) => {
                let mut names = self.quirky.iter();
                return names.any(|name| has_rule(set, name)).then(|| "true".into());
            }
            _ => return None,
        };
        let unknown = offsets.into_iter().filter(|it| !matches!(it.expr, Integer(_)));
        unknown.map(|it| format!("(not defined {})", written(it))).reduce(|a, b| a + " or " + &b)
    }

    fn holds_quirk(&self, test: &Expression, follows_not: bool) -> Result<bool> {
        let mut holds = [true, false].iter().any(|it| self.quirk(test, follows_not, *it).is_some());
        for operand in all_operands(test)? {
            holds |= self.holds_quirk(operand, matches!(test.expr, ExpressionKind::Not(_)))?;
        }
        Ok(holds)
    }

    /// A condition that holds if some version of YARA could give `wanted` for the test, unlike us.
    fn could_turn(&mut self, test: &Expression, wanted: bool) -> Result<Option<String>> {
        use ExpressionKind::*;
        let places = |wants_more| if wants_more { MORE } else { FEWER };
        let presence = |wants_more| if wants_more { THERE } else { MISSING };
        let mut doubts = Doubts::new();
        for operand in all_operands(test)? {
            doubts.extend(self.about(operand, &[])?);
        }
        match &test.expr {
            Variable(name) => doubts = with(&self.named(name, &[]), presence(wanted)),
            VariableAt { variable_name, .. } | VariableIn { variable_name, .. } => {
                doubts.extend(with(&self.named(variable_name, &[]), places(wanted)));
            }
            Cmp { left, right, less_than, .. } => {
                doubts.clear();
                for (side, wants_more) in
                    [(left, wanted != *less_than), (right, wanted == *less_than)]
                {
                    doubts.extend(match &side.expr {
                        Count(name) => with(&self.named(name, &[]), places(wants_more)),
                        _ => self.about(side, &[])?,
                    });
                }
            }
            For { selection, set, body: None } if let Some((least, is_met)) = needs(selection) => {
                let (members, wants_more) = (self.members(set), wanted == is_met);
                let least = least.unwrap_or(members.len() as i64);
                let each = self.mind(with(&members, presence(wants_more)));
                let shift = presence(wants_more).ilog2();
                let (count, set) = (format!("(({}) >> {shift})", joined(&each, "+")), spelt(set));
                return Ok((!each.is_empty()).then(|| match wants_more {
                    true => format!(
                        "{count} > 0 and ({count} >= {least} or ({least} - {count}) of {set})"
                    ),
                    false => format!("{count} > 0 and not (({least} + {count}) of {set})"),
                }));
            }
            ForAt { selection, set, .. } | ForIn { selection, set, .. }
                if let Some((_, is_met)) = needs(selection) =>
            {
                doubts.extend(with(&self.members(set), places(wanted == is_met)));
            }
            // Earlier rules are hopeful themselves.
            Identifier(it) if wanted && it.operations.is_empty() => {}
            ForRules { selection, .. } if wanted && needs(selection).is_some_and(|it| it.1) => {}
            _ => doubts = self.about(test, &[])?,
        }
        let each = self.mind(doubts);
        Ok((!each.is_empty()).then(|| format!("({}) != 0", joined(&each, "|"))))
    }

    /// Every doubt that could change the expression's value. `$` alone stands for those in `looped`.
    fn about(&self, expression: &Expression, looped: &[Option<usize>]) -> Result<Doubts> {
        use ExpressionKind::*;
        let mut looped = looped.to_vec();
        let mut doubts = match &expression.expr {
            Variable(name) => with(&self.named(name, &looped), THERE | MISSING),
            Count(variable_name)
            | CountInRange { variable_name, .. }
            | Offset { variable_name, .. }
            | VariableAt { variable_name, .. }
            | VariableIn { variable_name, .. } => {
                with(&self.named(variable_name, &looped), MORE | FEWER)
            }
            Length { variable_name, .. } => {
                with(&self.named(variable_name, &looped), MORE | LENGTHS)
            }
            For { set, body: None, .. } => with(&self.members(set), THERE | MISSING),
            For { set, .. } => {
                looped = self.members(set);
                Doubts::new()
            }
            ForAt { set, .. } | ForIn { set, .. } => with(&self.members(set), MORE | FEWER),
            Identifier(it) => self.rules.get(&it.name).cloned().unwrap_or_default(),
            ForRules { set, .. } => (self.rules.iter())
                .filter(|(name, _)| has_rule(set, name))
                .flat_map(|(_, doubts)| doubts.clone())
                .collect(),
            _ => Doubts::new(),
        };
        for operand in all_operands(expression)? {
            doubts.extend(self.about(operand, &looped)?);
        }
        Ok(doubts)
    }

    /// For each of the doubts that can arise, a number that is 0 unless it has.
    fn mind(&mut self, doubts: Doubts) -> Vec<String> {
        let term = |(number, doubts): (usize, i64)| {
            let string = &mut self.unsteady[number];
            let doubts = doubts & string.possible();
            string.minded |= doubts;
            (doubts != 0).then(|| format!("({} & {doubts})", variable(number)))
        };
        doubts.into_iter().filter_map(term).collect()
    }

    fn named(&self, name: &str, looped: &[Option<usize>]) -> Vec<Option<usize>> {
        match name {
            "" => looped.into(),
            _ => self.strings.iter().filter(|it| it.0 == name).map(|it| it.1).collect(),
        }
    }

    fn members(&self, set: &VariableSet) -> Vec<Option<usize>> {
        let is_member = |name: &str| {
            let mut elements = set.elements.iter();
            set.elements.is_empty()
                || elements
                    .any(|it| name == it.name || (it.is_wildcard && name.starts_with(&it.name)))
        };
        self.strings.iter().filter(|it| is_member(&it.0)).map(|it| it.1).collect()
    }
}

fn all_operands(expression: &Expression) -> Result<impl Iterator<Item = &Expression>> {
    operands(expression).map(|(parts, range)| parts.into_iter().chain(range.into_iter().flatten()))
}

fn has_rule(set: &RuleSet, name: &str) -> bool {
    set.elements.iter().any(|it| name == it.name || (it.is_wildcard && name.starts_with(&it.name)))
}

/// In halves, since `boreal` refuses a long chain as too deep.
fn joined(terms: &[String], operator: &str) -> String {
    match terms.split_at(terms.len() / 2) {
        ([], one) => one.concat(),
        (left, right) => {
            format!("({} {operator} {})", joined(left, operator), joined(right, operator))
        }
    }
}

fn with(strings: &[Option<usize>], doubts: i64) -> Doubts {
    strings.iter().flatten().map(|number| (*number, doubts)).collect()
}

/// How many members it counts to, or `None` for all, and whether it holds once there are so many.
fn needs(selection: &ForSelection) -> Option<(Option<i64>, bool)> {
    match selection {
        ForSelection::Any => Some((Some(1), true)),
        ForSelection::All => Some((None, true)),
        ForSelection::None => Some((Some(1), false)),
        ForSelection::Expr { expr, as_percent } => match expr.expr {
            ExpressionKind::Integer(least @ 1..) if !as_percent => Some((Some(least), true)),
            _ => None,
        },
    }
}

fn spelt(set: &VariableSet) -> String {
    let element =
        |it: &SetElement| format!("${}{}", it.name, if it.is_wildcard { "*" } else { "" });
    match &set.elements[..] {
        [] => "them".into(),
        all => format!("({})", Vec::from_iter(all.iter().map(element)).join(", ")),
    }
}
