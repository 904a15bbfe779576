//! Rewrites YARA rules so that they never give a wrong verdict on a file that is read in pieces.
//!
//! In pieces, `boreal` finds strings and reads integers as it would in the whole file. But it does
//! not know the size, counts some matches twice, and shows modules only a part. So the size is
//! given as a variable, and every test that pieces cannot decide is replaced by a guess. With
//! [`HOPEFUL`] set, each guess favours a match, and otherwise none does. Where the two verdicts
//! agree, they are also the whole file's.
//!
//! The same guesses stand in for a module's tests, on a program whose header is damaged.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Result, anyhow};
use boreal_parser::expression::IdentifierOperationType::Subfield;
use boreal_parser::expression::{Expression, ExpressionKind, ForIterator, ForSelection};
use boreal_parser::file::YaraFileComponent;

use super::as_in_yara::operands;

pub const FILESIZE: &str = "tallyproof_filesize";
pub const HOPEFUL: &str = "tallyproof_hopeful";

/// Which tests cannot be decided.
#[derive(Clone, Copy)]
pub enum Unsure<'a> {
    /// Those that need the whole file. These rules have a pattern that is anchored, or could be
    /// longer than a piece.
    InPieces(&'a HashSet<String>),
    /// Those that read these modules, functions or keywords.
    Of(&'a [&'a str]),
}

struct Rewriter<'a> {
    unsure: Unsure<'a>,
    /// Each span of the source that is to be replaced, in order.
    edits: Vec<(Range<usize>, String)>,
    /// The modules, and the earlier rules that hold a guess.
    unsure_names: HashSet<String>,
    /// Whether pieces show where the present rule's strings are.
    finds_strings: bool,
    guesses: usize,
    has_unsure_rule: bool,
}

pub fn rewrite(source: &str, unsure: Unsure) -> Result<String> {
    let (edits, unsure_names, finds_strings, guesses, has_unsure_rule) = Default::default();
    let mut rewriter =
        Rewriter { unsure, edits, unsure_names, finds_strings, guesses, has_unsure_rule };
    if let Unsure::Of(names) = unsure {
        rewriter.unsure_names.extend(names.iter().map(|it| it.to_string()));
    }
    let file = boreal_parser::parse(source).map_err(|_| anyhow!("cannot parse the rules"))?;
    for component in file.components {
        match component {
            YaraFileComponent::Import(_) if matches!(unsure, Unsure::Of(_)) => {}
            YaraFileComponent::Import(import) => _ = rewriter.unsure_names.insert(import.name),
            YaraFileComponent::Include(_) => return Err(anyhow!("the rules include others")),
            YaraFileComponent::Rule(rule) => {
                let is_unbounded =
                    matches!(unsure, Unsure::InPieces(it) if it.contains(&rule.name));
                (rewriter.finds_strings, rewriter.guesses) = (!is_unbounded, 0);
                rewriter.condition(&rule.condition, false);
                if rewriter.guesses > 0 {
                    rewriter.unsure_names.insert(rule.name);
                    rewriter.has_unsure_rule = true;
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

impl Rewriter<'_> {
    fn condition(&mut self, test: &Expression, is_negated: bool) {
        match &test.expr {
            ExpressionKind::And(parts) | ExpressionKind::Or(parts) => {
                parts.iter().for_each(|part| self.condition(part, is_negated));
            }
            ExpressionKind::Not(part) => self.condition(part, !is_negated),
            _ => {
                let before = self.edits.len();
                let is_sure = match self.unsure {
                    Unsure::InPieces(_) => self.is_decidable(test),
                    Unsure::Of(_) => !self.reads_unsure_name(test),
                };
                if !is_sure {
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

    fn reads_unsure_name(&self, expression: &Expression) -> bool {
        use ExpressionKind::*;
        let is_unsure = match &expression.expr {
            Identifier(it) | ForIdentifiers { iterator: ForIterator::Identifier(it), .. } => {
                let is_unsure = |name: &String| self.unsure_names.contains(name);
                is_unsure(&it.name)
                    || it
                        .operations
                        .iter()
                        .any(|it| matches!(&it.op, Subfield(it) if is_unsure(it)))
            }
            Entrypoint => self.unsure_names.contains("entrypoint"),
            ForRules { .. } => self.has_unsure_rule,
            _ => false,
        };
        let (parts, range) = operands(expression).unwrap_or_default();
        is_unsure
            || parts
                .into_iter()
                .chain(range.into_iter().flatten())
                .any(|it| self.reads_unsure_name(it))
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
