//! Every function that a question may call. Each charges its work to the meter.

use cel::common::ast::operators::NEGATE;
use memchr::memmem;

use crate::error::{Failure, Outcome};
use crate::meter::Meter;
use crate::plan::Node;
use crate::texts::{self, Place, SCANNED_BYTES_PER_STEP, pay_for_search};
use crate::value::Value::{Bool, Bytes, Double, Int, Text};
use crate::value::{List, Value};
use crate::{library, nearest, version};

#[derive(Debug)]
pub struct Function {
    pub name: &'static str,
    is_method: bool,
    /// The number of arguments, counting a method's receiver.
    arguments: usize,
    pub body: Body,
}

#[derive(Debug)]
pub enum Body {
    /// Returns `None` when the arguments have the wrong types.
    Native(for<'a> fn(&[Value<'a>], &'a Meter) -> Outcome<'a, Option<Value<'a>>>),
    Library,
}

static FUNCTIONS: &[Function] = &[
    global("size", Body::Native(size)),
    method("size", 1, Body::Native(size)),
    method("contains", 2, Body::Native(|it, meter| has(it, Place::Anywhere, meter))),
    method("startsWith", 2, Body::Native(|it, meter| has(it, Place::Start, meter))),
    method("endsWith", 2, Body::Native(|it, meter| has(it, Place::End, meter))),
    method("lowerAscii", 1, Body::Native(|it, meter| recase(it, meter, u8::to_ascii_lowercase))),
    method("upperAscii", 1, Body::Native(|it, meter| recase(it, meter, u8::to_ascii_uppercase))),
    method("split", 2, Body::Native(split)),
    global("version", Body::Native(|it, meter| version::parse(it[0], meter).map(Some))),
    global("type", Body::Native(|it, _| Ok(Some(Value::Type(it[0].kind()))))),
    global(NEGATE, Body::Native(negate)),
    global("bool", Body::Library),
    global("bytes", Body::Library),
    global("double", Body::Library),
    global("duration", Body::Library),
    global("int", Body::Library),
    global("string", Body::Library),
    global("timestamp", Body::Library),
    global("uint", Body::Library),
];

/// A timestamp's parts, in UTC or at the offset given.
static CALENDAR: [[Function; 2]; 10] = [
    calendar("getFullYear"),
    calendar("getMonth"),
    calendar("getDate"),
    calendar("getDayOfMonth"),
    calendar("getDayOfWeek"),
    calendar("getDayOfYear"),
    calendar("getHours"),
    calendar("getMinutes"),
    calendar("getSeconds"),
    calendar("getMilliseconds"),
];

/// Macros and special forms, with their usage. They reach [`find`] only when they are misused.
const SPECIAL_FORMS: [(&str, &str); 9] = [
    ("all", "LIST.all(x, CONDITION)"),
    ("exists", "LIST.exists(x, CONDITION)"),
    ("exists_one", "LIST.exists_one(x, CONDITION)"),
    ("filter", "LIST.filter(x, CONDITION)"),
    ("map", "LIST.map(x, VALUE)"),
    ("has", "has(MAP.key)"),
    ("matches", "TEXT.matches(\"PATTERN\")"),
    ("dyn", "dyn(VALUE)"),
    ("hits", "hits(CONDITION), as the whole of `group_by`"),
];

/// The function with this name and signature, or advice on what to call instead.
pub fn find(name: &str, is_method: bool, arguments: usize) -> Result<&'static Function, String> {
    let all = || FUNCTIONS.iter().chain(CALENDAR.as_flattened());
    let wanted = (name, is_method, arguments);
    if let Some(function) = all().find(|it| (it.name, it.is_method, it.arguments) == wanted) {
        return Ok(function);
    }
    if let Some(function) = all().find(|function| function.name == name) {
        return Err(format!("call it like this: {}", function.usage()));
    }
    if let Some((_, usage)) = SPECIAL_FORMS.iter().find(|form| form.0 == name) {
        return Err(format!("call it like this: {usage}"));
    }
    let known = all().map(|function| function.name).chain(SPECIAL_FORMS.map(|form| form.0));
    Err(match nearest(name, known) {
        Some(known) => format!("there is no function `{name}`; did you mean `{known}`?"),
        None => format!("there is no function `{name}`; docs/questions.md lists them all"),
    })
}

impl crate::Question {
    /// Whether it calls this function anywhere.
    pub fn calls(&self, name: &str) -> bool {
        self.plan.has(&|it| matches!(it, Node::Call(function, _) if function.name == name))
    }
}

impl Function {
    pub fn call<'a>(&self, arguments: &[Value<'a>], meter: &'a Meter) -> Outcome<'a, Value<'a>> {
        match self.body {
            Body::Library => library::call(self.name, self.name, self.is_method, arguments, meter),
            Body::Native(body) => body(arguments, meter)?.ok_or_else(|| {
                let second = arguments.get(1).map(|argument| argument.kind());
                Failure::WrongType(self.name.trim_end_matches('_'), arguments[0].kind(), second)
            }),
        }
    }

    fn usage(&self) -> String {
        match (self.is_method, self.arguments) {
            (false, _) => format!("{}(VALUE)", self.name),
            (true, 1) => format!("VALUE.{}()", self.name),
            (true, _) => format!("TEXT.{}(TEXT)", self.name),
        }
    }
}

const fn global(name: &'static str, body: Body) -> Function {
    Function { name, is_method: false, arguments: 1, body }
}

const fn method(name: &'static str, arguments: usize, body: Body) -> Function {
    Function { name, is_method: true, arguments, body }
}

const fn calendar(name: &'static str) -> [Function; 2] {
    [method(name, 1, Body::Library), method(name, 2, Body::Library)]
}

fn size<'a>(arguments: &[Value<'a>], meter: &'a Meter) -> Outcome<'a, Option<Value<'a>>> {
    let size = match arguments[0].plain() {
        Text(text) => {
            meter.spend(text.len() / SCANNED_BYTES_PER_STEP)?;
            let starts_a_character = |byte: &&u8| **byte & 0b1100_0000 != 0b1000_0000;
            text.iter().filter(starts_a_character).count()
        }
        Bytes(bytes) => bytes.len(),
        Value::List(list) => list.len(),
        Value::Map(map) => map.keys().len(),
        _ => return Ok(None),
    };
    Ok(Some(Int(size as i64)))
}

#[inline(always)]
fn has<'a>(arguments: &[Value<'a>], place: Place, meter: &Meter) -> Outcome<'a, Option<Value<'a>>> {
    Ok(texts::has(arguments[0], arguments[1], place, meter)?.map(Bool))
}

fn recase<'a>(
    arguments: &[Value<'a>],
    meter: &'a Meter,
    change: fn(&u8) -> u8,
) -> Outcome<'a, Option<Value<'a>>> {
    let Some(text) = arguments[0].text() else { return Ok(None) };
    meter.spend(text.len() / SCANNED_BYTES_PER_STEP)?;
    let changed = meter.join(text, &[])?;
    changed.iter_mut().for_each(|byte| *byte = change(byte));
    Ok(Some(match arguments[0] {
        Value::Marked(_, mark) => Value::Marked(changed, mark),
        _ => Text(changed),
    }))
}

fn split<'a>(arguments: &[Value<'a>], meter: &'a Meter) -> Outcome<'a, Option<Value<'a>>> {
    let (Some(text), Some(separator)) = (arguments[0].text(), arguments[1].text()) else {
        return Ok(None);
    };
    if separator.is_empty() {
        return Err(Failure::OutOfRange("split"));
    }
    pay_for_search(text, separator, meter)?;
    let separators = || memmem::find_iter(text, separator);
    let count = separators().try_fold(0, |count, _| meter.spend(3).map(|()| count + 1))?;
    let parts = meter.allocate(count + 1, Value::Null)?;
    pay_for_search(text, separator, meter)?;
    let mut start = 0;
    for (part, end) in parts.iter_mut().zip(separators().chain([text.len()])) {
        *part = Text(&text[start..end]);
        start = end + separator.len();
    }
    Ok(Some(Value::List(List::Built(parts))))
}

fn negate<'a>(arguments: &[Value<'a>], meter: &'a Meter) -> Outcome<'a, Option<Value<'a>>> {
    Ok(match arguments[0] {
        Int(int) => Some(Int(int.checked_neg().ok_or(Failure::OutOfRange("-"))?)),
        Double(double) => Some(Double(-double)),
        Value::Duration(_) => Some(library::call(NEGATE, "-", false, arguments, meter)?),
        _ => None,
    })
}
