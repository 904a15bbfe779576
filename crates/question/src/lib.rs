//! Questions in CEL, and their evaluation on one host's facts.

use std::sync::{Arc, LazyLock};

use cel::common::value::{CowVal, Val};
use cel::context::VariableResolver;
use cel::{Context, Env, Program, Value};

/// The longest expression, so that a signed query fits one datagram.
pub const MAX_EXPRESSION_BYTES: usize = 768;

static ENV: LazyLock<Arc<Env>> = LazyLock::new(|| Arc::new(Env::stdlib()));

/// A compiled expression.
#[derive(Debug)]
pub struct Question(Program);

impl Question {
    /// Parses and checks an expression.
    pub fn compile(expression: &str) -> Result<Self, QuestionError> {
        if expression.len() > MAX_EXPRESSION_BYTES {
            let message = format!("a question may have at most {MAX_EXPRESSION_BYTES} bytes");
            return Err(QuestionError { message, line: 1, column: 1 });
        }
        ENV.compile(expression).map(Self).map_err(|errors| {
            let first = errors.errors.first();
            let (line, column) = first.map_or((1, 1), |error| error.pos);
            let message = first.map_or_else(String::new, |error| error.msg.clone());
            QuestionError { message, line: line.max(1) as usize, column: column.max(1) as usize }
        })
    }

    /// Whether the host matches.
    pub fn evaluate(&self, host: &Host) -> Result<bool, EvalError> {
        let mut context = Context::with_env(Arc::clone(&ENV));
        context.set_variable_resolver(host);
        match self.0.execute(&context) {
            Ok(Value::Bool(matches)) => Ok(matches),
            Ok(_) => Err(EvalError("the result is neither true nor false".into())),
            Err(error) => Err(EvalError(error.to_string())),
        }
    }
}

/// One host's labels and facts.
#[derive(Debug)]
pub struct Host(Vec<(String, Box<dyn Val>)>);

impl Host {
    /// The labels hide any facts of the same names.
    pub fn new(
        host: &str,
        store: &str,
        region: &str,
        mut facts: serde_json::Map<String, serde_json::Value>,
    ) -> Self {
        for (name, label) in [("host", host), ("store", store), ("region", region)] {
            facts.insert(name.into(), label.into());
        }
        let converted = |(name, fact)| Some((name, convert(fact).try_into().ok()?));
        Self(facts.into_iter().filter_map(converted).collect())
    }
}

impl VariableResolver for Host {
    fn resolve<'b>(&'b self, name: &str) -> Option<CowVal<'b, 'b>> {
        let (_, fact) = self.0.iter().find(|(known, _)| known == name)?;
        Some(CowVal::Borrowed(fact.as_ref()))
    }
}

/// Why an expression is refused, and where. Lines and columns count from 1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, column {column}: {message}")]
pub struct QuestionError {
    pub message: String,
    pub line: usize,
    pub column: usize,
}

/// Why a question has no verdict on a host.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct EvalError(String);

fn convert(fact: serde_json::Value) -> Value {
    use serde_json::Value as Json;
    match fact {
        Json::Null => Value::Null,
        Json::Bool(truth) => Value::Bool(truth),
        Json::Number(number) => match number.as_i64() {
            Some(int) => Value::Int(int),
            None => Value::Float(number.as_f64().unwrap_or(f64::NAN)),
        },
        Json::String(text) => text.into(),
        Json::Array(items) => items.into_iter().map(convert).collect::<Vec<_>>().into(),
        Json::Object(fields) => {
            let fields = fields.into_iter().map(|(name, field)| (name, convert(field)));
            fields.collect::<std::collections::HashMap<_, _>>().into()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_reads_facts_and_labels() {
        let facts = serde_json::from_str(r#"{"patch": "7.2", "ids": [3]}"#).unwrap();
        let host = Host::new("h", "s", "west", facts);
        let ask = |expression| Question::compile(expression).unwrap().evaluate(&host);
        assert_eq!(ask("patch == '7.2' && 3 in ids && region == 'west'"), Ok(true));
        assert!(ask("missing == 1").is_err());
    }
}
