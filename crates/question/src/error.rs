//! The two ways to fail: an expression is refused, or it has no verdict on one host.

use crate::kind::Kind;

/// Why an expression is refused, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, column {column}: {message}")]
pub struct QuestionError {
    pub message: String,
    /// Counts from 1.
    pub line: usize,
    /// Counts characters, from 1.
    pub column: usize,
}

impl QuestionError {
    /// The offending line of `expression`, and under it a second line with a caret at the mistake.
    pub fn caret(&self, expression: &str) -> String {
        let line = expression.split('\n').nth(self.line.saturating_sub(1)).unwrap_or_default();
        // Replace control characters: tabs would misalign the caret, and escape sequences would be
        // interpreted by the terminal.
        let line = line.replace(char::is_control, " ");
        format!("{line}\n{:>width$}", "^", width = self.column.min(line.len() + 1))
    }

    pub(crate) fn at(expression: &str, offset_bytes: usize, message: String) -> Self {
        let before = &expression[..expression.floor_char_boundary(offset_bytes)];
        let line = before.matches('\n').count() + 1;
        let column = before.chars().rev().take_while(|&letter| letter != '\n').count() + 1;
        Self { message, line, column }
    }
}

/// Why a question has no verdict on a host. Such a host is counted as failed, not as "no".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvalError {
    #[error("this host has no fact named `{0}`")]
    MissingFact(String),
    #[error("there is no key `{0}`; test for one with `\"KEY\" in MAP`")]
    MissingKey(String),
    #[error("this host does not have the list `{0}` yet")]
    MissingList(String),
    #[error("`{operation}` does not apply to {types}")]
    WrongType { operation: &'static str, types: String },
    /// Division by zero, an overflow, an index out of range, text that is not a number...
    #[error("`{0}` was given a value outside its range")]
    OutOfRange(&'static str),
    #[error("the result has the type {0}, but a question must be true or false")]
    NotBoolean(&'static str),
    #[error("the question costs too much on this host's facts; look keys up instead of looping")]
    OverBudget,
    #[error(
        "it is true only of a newer version that is installed too; see `newer_packages` or `newer_source_packages`"
    )]
    SeveralVersions,
    #[error(
        "it depends on whether `{0}` names a source package or one that was built from it; ask \
         `source_packages` for the first, or `string(\"NAME\") in packages` for the second"
    )]
    SourcePackage(String),
    #[error(
        "`{0}` names a package here that was built from a source of another name; ask `packages` \
         for it, or `string(\"NAME\") in source_packages` for a source alone"
    )]
    BuiltPackage(String),
    #[error("`{0}` has an architecture, and packages are listed by their names alone")]
    Architecture(String),
    /// The result depends on what a list may lack.
    #[error("this host cannot tell: {0}")]
    Incomplete(String),
}

/// An [`EvalError`] that needs no allocation, since `||`, `&&` and loops discard most errors.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Failure<'a> {
    MissingFact(&'a [u8]),
    MissingKey(&'a [u8]),
    MissingList(&'a [u8]),
    WrongType(&'static str, Kind, Option<Kind>),
    OutOfRange(&'static str),
    OverBudget,
    Incomplete(&'a [u8]),
}

pub(crate) type Outcome<'a, T> = Result<T, Failure<'a>>;

impl From<Failure<'_>> for EvalError {
    fn from(failure: Failure<'_>) -> Self {
        const MAX_NAME_BYTES: usize = 128;
        let name = |bytes: &[u8]| {
            String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_BYTES)]).into_owned()
        };
        match failure {
            Failure::MissingFact(fact) => Self::MissingFact(name(fact)),
            Failure::MissingList(list) => Self::MissingList(name(list)),
            Failure::MissingKey(key) => Self::MissingKey(name(key)),
            Failure::WrongType(operation, only, None) => {
                Self::WrongType { operation, types: only.name().into() }
            }
            Failure::WrongType(operation, left, Some(right)) => {
                Self::WrongType { operation, types: [left.name(), right.name()].join(" and ") }
            }
            Failure::OutOfRange(operation) => Self::OutOfRange(operation),
            Failure::Incomplete(reason) => Self::Incomplete(name(reason)),
            Failure::OverBudget => Self::OverBudget,
        }
    }
}
