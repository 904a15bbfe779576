//! Conversions, timestamps and durations, by the `cel` crate's standard library.
//!
//! Only short scalars are passed to it, so a call has a known cost.

use std::sync::{Arc, LazyLock};

use cel::common::ast::{CallExpr, Expr};
use cel::{Context, Env, ExecutionError, IdedExpr};

use crate::error::{Failure, Outcome};
use crate::meter::Meter;
use crate::value::Value;

/// The most arguments that any function takes, here or in `functions.rs`.
pub const MAX_ARGUMENTS: usize = 2;
pub const CALL_STEPS: usize = 100;
const STEPS_PER_BYTE: usize = 4;

static ENVIRONMENT: LazyLock<Arc<Env>> = LazyLock::new(|| Arc::new(Env::stdlib()));

/// Calls the function or operator `name`. Error messages refer to it as `written`.
pub fn call<'a>(
    name: &str,
    written: &'static str,
    is_method: bool,
    arguments: &[Value<'a>],
    meter: &'a Meter,
) -> Outcome<'a, Value<'a>> {
    const VARIABLES: [&str; MAX_ARGUMENTS] = ["first", "second"];
    let second_kind = arguments.get(1).map(|argument| argument.kind());
    let wrong_type = Failure::WrongType(written, arguments[0].kind(), second_kind);
    let node = |expr| IdedExpr { id: 0, expr };

    meter.spend(CALL_STEPS)?;
    let mut context = Context::with_env(Arc::clone(&ENVIRONMENT));
    let mut args = Vec::new();
    for (variable, argument) in VARIABLES.into_iter().zip(arguments) {
        context.add_variable_from_value(variable, export(*argument, meter)?.ok_or(wrong_type)?);
        args.push(node(Expr::Ident(variable.into())));
    }
    let is_in_range = match (name, arguments) {
        ("duration", [text]) => text.text().is_none_or(is_duration),
        // From a second on, the specification and cel-go disagree.
        ("getMilliseconds", [Value::Duration(duration)]) => duration.num_seconds() == 0,
        _ => true,
    };
    if !is_in_range {
        return Err(Failure::OutOfRange(written));
    }
    let target = is_method.then(|| Box::new(args.remove(0)));
    match context.resolve(&node(Expr::Call(CallExpr { func_name: name.into(), target, args }))) {
        // CEL has no leap seconds.
        Ok(cel::Value::Timestamp(time)) if time.timestamp_subsec_millis() >= 1000 => {
            Err(Failure::OutOfRange(written))
        }
        Ok(result) => import(result, meter)?.ok_or(wrong_type),
        Err(ExecutionError::NoSuchOverload(_) | ExecutionError::UnsupportedBinaryOperator(..)) => {
            Err(wrong_type)
        }
        Err(_) => Err(Failure::OutOfRange(written)),
    }
}

/// The `cel` crate reads as much of a duration as it can, and ignores the rest.
fn is_duration(text: &[u8]) -> bool {
    let text = text.strip_prefix(b"-").or(text.strip_prefix(b"+")).unwrap_or(text);
    let is_numeral = |byte: &u8| byte.is_ascii_digit() || *byte == b'.';
    let parts = Vec::from_iter(text.chunk_by(|a, b| is_numeral(a) == is_numeral(b)));
    let is_term = |term: &[&[u8]]| match term {
        [number, b"h" | b"m" | b"s" | b"ms" | b"us" | b"ns"] => {
            str::from_utf8(number).is_ok_and(|it| it.parse::<f64>().is_ok())
        }
        _ => false,
    };
    text == b"0" || parts.chunks(2).all(is_term)
}

fn export(value: Value<'_>, meter: &Meter) -> Outcome<'static, Option<cel::Value>> {
    let pay = |bytes: &[u8]| meter.spend(bytes.len() * STEPS_PER_BYTE);
    Ok(Some(match value {
        Value::Null => cel::Value::Null,
        Value::Bool(truth) => cel::Value::Bool(truth),
        Value::Int(int) => cel::Value::Int(int),
        Value::Uint(uint) => cel::Value::UInt(uint),
        Value::Double(double) => cel::Value::Float(double),
        Value::Text(text) => pay(text).map(|()| String::from_utf8_lossy(text).into_owned())?.into(),
        Value::Bytes(bytes) => pay(bytes).map(|()| bytes.to_vec())?.into(),
        Value::Marked(..) | Value::Spelled(_) => return export(value.plain(), meter),
        Value::Version(version, _) => pay(version.as_bytes()).map(|()| version)?.into(),
        Value::Timestamp(timestamp) => cel::Value::Timestamp(*timestamp),
        Value::Duration(duration) => cel::Value::Duration(*duration),
        Value::List(_) | Value::Map(_) | Value::Type(_) => return Ok(None),
    }))
}

fn import(value: cel::Value, meter: &Meter) -> Outcome<'static, Option<Value<'_>>> {
    Ok(Some(match value {
        cel::Value::Bool(truth) => Value::Bool(truth),
        cel::Value::Int(int) => Value::Int(int),
        cel::Value::UInt(uint) => Value::Uint(uint),
        cel::Value::Float(double) => Value::Double(double),
        cel::Value::String(text) => Value::Text(meter.join(text.as_bytes(), &[])?),
        cel::Value::Bytes(bytes) => Value::Bytes(meter.join(&bytes, &[])?),
        // The crate would take a time's hour and date at the offset that it was written with.
        cel::Value::Timestamp(time) => {
            Value::Timestamp(&meter.allocate(1, time.to_utc().fixed_offset())?[0])
        }
        cel::Value::Duration(duration) => Value::Duration(&meter.allocate(1, duration)?[0]),
        _ => return Ok(None),
    }))
}
