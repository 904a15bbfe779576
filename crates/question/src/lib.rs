//! Questions in [CEL](https://cel.dev), and their evaluation on one host's facts.
//!
//! ```
//! use tallyproof_question::{Host, Question};
//!
//! let facts = serde_json::from_str(r#"{"patch": "7.10", "signatures": ["CVE-2026-31337"]}"#)?;
//! let host = Host::new("s0017-pos-04", "s0017", "west", facts);
//! let question = Question::compile("version(patch) > '7.2' && 'CVE-2026-31337' in signatures")?;
//! assert!(question.evaluate(&host)?);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The `cel` crate parses a question (`parse`), which is then resolved into a plan (`lower`, `plan`)
//! and refused if it would be costly even on a small host (`cost`). `evaluate` walks the plan over
//! the host's `packed` facts and pays a `meter` for every step and byte, so that large facts cannot
//! make it costly either. Conversions and calendars go back to the `cel` crate (`library`).

mod cost;
mod error;
mod evaluate;
mod fact;
mod functions;
mod host;
mod kind;
mod library;
mod lower;
mod meter;
mod operators;
mod packed;
mod parse;
mod pattern;
mod plan;
mod suggest;
mod value;
mod version;

pub use error::{EvalError, QuestionError};
pub use fact::Fact;
pub use host::Host;
pub use suggest::nearest;
pub use version::compare_versions;

/// The longest expression, so that a signed query fits one datagram.
pub const MAX_EXPRESSION_BYTES: usize = 768;

/// An expression that is known to be cheap to evaluate on any host.
#[derive(Debug)]
pub struct Question {
    plan: plan::Node,
    names: Vec<String>,
}

impl Question {
    /// Parses an expression, and checks its functions, patterns and cost.
    pub fn compile(expression: &str) -> Result<Self, QuestionError> {
        let tree = parse::parse(expression)?;
        let (plan, names) =
            lower::lower(&tree).map_err(|mistake| parse::locate(expression, mistake))?;
        cost::check(&plan).map_err(|message| QuestionError::at(expression, 0, message))?;
        Ok(Self { plan, names })
    }

    /// Whether the host matches. The same question and host always give the same result.
    pub fn evaluate(&self, host: &Host) -> Result<bool, EvalError> {
        evaluate::verdict(&self.plan, host)
    }

    /// The facts and labels that the question reads, once each, in order of appearance.
    pub fn names(&self) -> &[String] {
        &self.names
    }
}
