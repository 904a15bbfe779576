//! Rewrites YARA rules so that they never give a wrong verdict on a file that is read in pieces.
//!
//! In pieces, `boreal` finds strings and reads integers as it would in the whole file. But it does
//! not know the size, counts some matches twice, and shows modules only a part. So the size is
//! given as a variable, and every test that pieces cannot decide is replaced by a guess. With
//! [`HOPEFUL`] set, each guess favours a match, and otherwise none does. Where the two verdicts
//! agree, they are also the whole file's.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Result, anyhow};
use boreal_parser::expression::{Expression, ExpressionKind, ForSelection};
use boreal_parser::file::YaraFileComponent;

pub const FILESIZE: &str = "tallyproof_filesize";
pub const HOPEFUL: &str = "tallyproof_hopeful";

#[derive(Default)]
struct Rewriter {
    /// Each span of the source that is to be replaced, in order.
    edits: Vec<(Range<usize>, String)>,
    /// The modules, and the earlier rules that hold a guess.
    unsure_names: HashSet<String>,
    /// Whether pieces show where the present rule's strings are.
    finds_strings: bool,
    guesses: usize,
}

/// `unbounded` names the rules with a pattern that is anchored, or could be longer than a piece.
pub fn rewrite(source: &str, unbounded: &HashSet<String>) -> Result<String> {
    let mut rewriter = Rewriter::default();
    let file = boreal_parser::parse(source).map_err(|_| anyhow!("cannot parse the rules"))?;
    for component in file.components {
        match component {
            YaraFileComponent::Import(import) => _ = rewriter.unsure_names.insert(import.name),
            YaraFileComponent::Include(_) => return Err(anyhow!("the rules include others")),
            YaraFileComponent::Rule(rule) => {
                (rewriter.finds_strings, rewriter.guesses) = (!unbounded.contains(&rule.name), 0);
                rewriter.condition(&rule.condition, false);
                if rewriter.guesses > 0 {
                    rewriter.unsure_names.insert(rule.name);
                }
            }
        }
    }
    let mut rewritten = source.to_owned();
    for (span, text) in rewriter.edits.into_iter().rev() {
        rewritten.replace_range(span, &text);
    }
    Ok(rewritten)
}

impl Rewriter {
    fn condition(&mut self, test: &Expression, is_negated: bool) {
        match &test.expr {
            ExpressionKind::And(parts) | ExpressionKind::Or(parts) => {
                parts.iter().for_each(|part| self.condition(part, is_negated));
            }
            ExpressionKind::Not(part) => self.condition(part, !is_negated),
            _ => {
                let before = self.edits.len();
                if !self.is_decidable(test) {
                    // The test stays in the text, since a string that nothing uses is an error.
                    let (Range { start, end }, not) =
                        (test.span.clone(), if is_negated { "not" } else { "" });
                    self.edits.truncate(before);
                    self.edits.push((start..start, format!(" ({not} {HOPEFUL} or false and (")));
                    self.edits.push((end..end, ")) ".into()));
                    self.guesses += 1;
                }
            }
        }
    }

    /// Visits from left to right, and replaces each `filesize` on the way.
    fn is_decidable(&mut self, expression: &Expression) -> bool {
        use ExpressionKind::*;
        match &expression.expr {
            Filesize => {
                self.edits.push((expression.span.clone(), format!(" {FILESIZE} ")));
                true
            }
            Integer(_) | Double(_) | Boolean(_) | Bytes(_) => true,
            Identifier(it) => it.operations.is_empty() && !self.unsure_names.contains(&it.name),
            ReadInteger { addr: it, .. } | Neg(it) | BitwiseNot(it) | Not(it) | Defined(it) => {
                self.is_decidable(it)
            }
            Add(a, b)
            | Sub(a, b)
            | Mul(a, b)
            | Div(a, b)
            | Mod(a, b)
            | BitwiseXor(a, b)
            | BitwiseAnd(a, b)
            | BitwiseOr(a, b)
            | ShiftLeft(a, b)
            | ShiftRight(a, b)
            | Eq(a, b)
            | NotEq(a, b)
            | Cmp { left: a, right: b, .. } => self.are_decidable([a, b]),
            And(parts) | Or(parts) => parts.iter().all(|part| self.is_decidable(part)),
            Variable(_) => self.finds_strings,
            VariableAt { offset, .. } => self.finds_strings && self.is_decidable(offset),
            VariableIn { from, to, .. } => self.finds_strings && self.are_decidable([from, to]),
            For { selection, body, .. } => {
                self.selects_strings(selection) && self.are_decidable(body)
            }
            ForAt { selection, offset, .. } => {
                self.selects_strings(selection) && self.is_decidable(offset)
            }
            ForIn { selection, from, to, .. } => {
                self.selects_strings(selection) && self.are_decidable([from, to])
            }
            _ => false,
        }
    }

    fn are_decidable<'a>(&mut self, parts: impl IntoIterator<Item = &'a Box<Expression>>) -> bool {
        parts.into_iter().all(|part| self.is_decidable(part))
    }

    fn selects_strings(&mut self, selection: &ForSelection) -> bool {
        match selection {
            ForSelection::Expr { expr, .. } => self.finds_strings && self.is_decidable(expr),
            _ => self.finds_strings,
        }
    }
}
