//! CEL's operators of two operands.

use std::cmp::Ordering;

use cel::common::ast::operators as symbols;

use crate::error::{Failure, Outcome};
use crate::marks::{Mark, number_in};
use crate::meter::Meter;
use crate::packed::PackedMap;
use crate::spelled::Spelled;
use crate::spelling::{Addresses, Meaning};
use crate::texts::times;
use crate::value::Value::{
    Bool, Bytes, Double, Duration, Int, Marked, Text, Timestamp, Uint, Version,
};
use crate::value::{List, Map, Value};
use crate::{library, near_names, texts, version};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    In,
    Index,
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// Each operator in the order above, with its name in the syntax tree and as people write it.
const OPERATORS: [(Operator, &str, &str); 13] = [
    (Operator::Equal, symbols::EQUALS, "=="),
    (Operator::NotEqual, symbols::NOT_EQUALS, "!="),
    (Operator::Less, symbols::LESS, "<"),
    (Operator::LessOrEqual, symbols::LESS_EQUALS, "<="),
    (Operator::Greater, symbols::GREATER, ">"),
    (Operator::GreaterOrEqual, symbols::GREATER_EQUALS, ">="),
    (Operator::In, symbols::IN, "in"),
    (Operator::Index, symbols::INDEX, "[]"),
    (Operator::Add, symbols::ADD, "+"),
    (Operator::Subtract, symbols::SUBSTRACT, "-"),
    (Operator::Multiply, symbols::MULTIPLY, "*"),
    (Operator::Divide, symbols::DIVIDE, "/"),
    (Operator::Remainder, symbols::MODULO, "%"),
];

impl Operator {
    pub fn named(name: &str) -> Option<Self> {
        OPERATORS.iter().find(|row| row.1 == name).map(|row| row.0)
    }

    #[inline(always)]
    pub fn apply<'a>(
        self,
        left: Value<'a>,
        right: Value<'a>,
        meter: &'a Meter,
    ) -> Outcome<'a, Value<'a>> {
        let ordered = |wanted: fn(Ordering) -> bool| match (left, right) {
            (Version(..) | Marked(_, Mark::Version(_)), other)
            | (other, Version(..) | Marked(_, Mark::Version(_)))
                if may_be_version(other) =>
            {
                version::are(wanted, left, right, meter).map(Bool)
            }
            _ => Ok(Bool(self.order(left, right, meter)?.is_some_and(wanted))),
        };
        match self {
            Self::Equal => Ok(Bool(equal(left, right, meter)?)),
            Self::NotEqual => Ok(Bool(!equal(left, right, meter)?)),
            Self::Less => ordered(Ordering::is_lt),
            Self::LessOrEqual => ordered(Ordering::is_le),
            Self::Greater => ordered(Ordering::is_gt),
            Self::GreaterOrEqual => ordered(Ordering::is_ge),
            Self::In => match right {
                Value::List(list) => Ok(Bool(position(list, left, meter)?.is_some())),
                Value::Map(map) => has_key(map, left, meter).map(Bool),
                Value::Spelled(_) if addresses(right).is_some() && left.text().is_some() => {
                    Ok(Bool(equal(left, right, meter)?))
                }
                _ => Err(self.wrong_type(left, right)),
            },
            Self::Index => self.index(left, right, meter),
            Self::Add | Self::Subtract | Self::Multiply | Self::Divide | Self::Remainder => {
                self.calculate(left.plain(), right.plain(), meter)
            }
        }
    }

    /// `None` when a NaN is involved.
    fn order<'a>(
        self,
        left: Value<'a>,
        right: Value<'a>,
        meter: &Meter,
    ) -> Outcome<'a, Option<Ordering>> {
        Ok(match (left, right) {
            (Int(_) | Uint(_) | Double(_), Int(_) | Uint(_) | Double(_)) => {
                order_numbers(left, right)
            }
            (Text(left), Text(right)) | (Bytes(left), Bytes(right)) => {
                meter.spend_bulk(left.len().min(right.len()))?;
                Some(left.cmp(right))
            }
            _ if times::are_compared(left, right) => Some(times::order(left, right, meter)?),
            _ if let Some([left, right]) = as_numbers(left, right, meter) => {
                order_numbers(left, right)
            }
            (Marked(_, Mark::Number), _) | (_, Marked(_, Mark::Number))
                if let [Some(left), Some(right)] =
                    [left, right].map(|it| number_in(it.text()?)) =>
            {
                order_numbers(left, right)
            }
            _ if left.text().and(right.text()).is_some() => {
                self.order(left.plain(), right.plain(), meter)?
            }
            (Bool(left), Bool(right)) => Some(left.cmp(&right)),
            (Timestamp(left), Timestamp(right)) => Some(left.cmp(right)),
            (Duration(left), Duration(right)) => Some(left.cmp(right)),
            _ => return Err(self.wrong_type(left, right)),
        })
    }

    fn index<'a>(self, whole: Value<'a>, key: Value<'a>, meter: &Meter) -> Outcome<'a, Value<'a>> {
        let item = |list: List<'a>, index: Option<usize>| {
            index.filter(|&index| index < list.len()).map(|index| list.item(index))
        };
        let found = match (whole, key) {
            (Value::Map(map), _) if let Some(name) = key.text() => {
                return look_up(map, key, meter)?.ok_or(Failure::MissingKey(name));
            }
            (Value::Map(map), _) => look_up(map, key, meter)?,
            (Value::List(list), Int(index)) => item(list, index.try_into().ok()),
            (Value::List(list), Uint(index)) => item(list, index.try_into().ok()),
            (Value::List(list), Double(index)) => {
                item(list, (index >= 0.0 && index.fract() == 0.0).then_some(index as usize))
            }
            _ => return Err(self.wrong_type(whole, key)),
        };
        found.ok_or(Failure::OutOfRange(self.symbol()))
    }

    fn calculate<'a>(
        self,
        left: Value<'a>,
        right: Value<'a>,
        meter: &'a Meter,
    ) -> Outcome<'a, Value<'a>> {
        let int = |result: Option<i64>| result.map(Int).ok_or(Failure::OutOfRange(self.symbol()));
        match (left, self, right) {
            (Int(left), Self::Add, Int(right)) => int(left.checked_add(right)),
            (Int(left), Self::Subtract, Int(right)) => int(left.checked_sub(right)),
            (Int(left), Self::Multiply, Int(right)) => int(left.checked_mul(right)),
            (Int(left), Self::Divide, Int(right)) => int(left.checked_div(right)),
            (Int(left), Self::Remainder, Int(right)) => int(left.checked_rem(right)),
            (Double(left), Self::Add, Double(right)) => Ok(Double(left + right)),
            (Double(left), Self::Subtract, Double(right)) => Ok(Double(left - right)),
            (Double(left), Self::Multiply, Double(right)) => Ok(Double(left * right)),
            (Double(left), Self::Divide, Double(right)) => Ok(Double(left / right)),
            (Text(left), Self::Add, Text(right)) => Ok(Text(meter.join(left, right)?)),
            (Bytes(left), Self::Add, Bytes(right)) => Ok(Bytes(meter.join(left, right)?)),
            (Value::List(left), Self::Add, Value::List(right)) => {
                let joined = meter.allocate(left.len() + right.len(), Value::Null)?;
                let items = left.items().chain(right.items());
                joined.iter_mut().zip(items).for_each(|(place, item)| *place = item);
                Ok(Value::List(List::Built(joined)))
            }
            (Uint(_) | Timestamp(_) | Duration(_), _, Uint(_) | Timestamp(_) | Duration(_)) => {
                let (_, name, symbol) = OPERATORS[self as usize];
                library::call(name, symbol, false, &[left, right], meter)
            }
            _ => Err(self.wrong_type(left, right)),
        }
    }

    fn symbol(self) -> &'static str {
        OPERATORS[self as usize].2
    }

    fn wrong_type(self, left: Value<'_>, right: Value<'_>) -> Failure<'static> {
        Failure::WrongType(self.symbol(), left.kind(), Some(right.kind()))
    }
}

/// The value under `key`.
#[inline(always)]
pub fn look_up<'a>(map: Map<'a>, key: Value<'a>, meter: &Meter) -> Outcome<'a, Option<Value<'a>>> {
    match (map, key) {
        (Map::Packed(map), Text(key)) => {
            let probes = (map.len() + 1).ilog2() as usize;
            meter.spend(probes)?;
            meter.spend_bulk(probes * key.len())?;
            match map.get_exactly(key) {
                None if map.ignores_case() => look_up_in_any_case(map, key, meter),
                found => Ok(found),
            }
        }
        (Map::Packed(map), _) => look_up_in_any_spelling(map, key, meter),
        (Map::Built(_), _) => search(map, key, meter),
    }
}

#[inline(never)]
fn look_up_in_any_case<'a>(
    map: PackedMap<'a>,
    key: &'a [u8],
    meter: &Meter,
) -> Outcome<'a, Option<Value<'a>>> {
    const PROBES_PER_STEP: usize = 8;
    if !key.is_ascii() {
        return search(Map::Packed(map), Marked(key, Mark::AnyCase), meter);
    }
    let mut probes = 0;
    let found = map.get_in_any_case(key, &mut probes);
    meter.spend(probes / PROBES_PER_STEP).map(|()| found)
}

/// Whether there is such a key.
#[inline(always)]
pub fn has_key<'a>(map: Map<'a>, key: Value<'a>, meter: &Meter) -> Outcome<'a, bool> {
    match (look_up(map, key, meter)?, map, key.text()) {
        (None, Map::Packed(row), Some(column)) if row.has_columns() => {
            near_names::check_column(row, column, meter).map(|()| false)
        }
        (found, ..) => Ok(found.is_some()),
    }
}

fn look_up_in_any_spelling<'a>(
    map: PackedMap<'a>,
    key: Value<'a>,
    meter: &Meter,
) -> Outcome<'a, Option<Value<'a>>> {
    let Some(text) = key.text() else { return Ok(None) };
    match (look_up(Map::Packed(map), Text(text), meter)?, key) {
        (None, Value::Spelled(literal)) if !literal.has_other_spellings() => Ok(None),
        (None, Marked(_, Mark::Number | Mark::Time)) => Ok(None),
        (None, Marked(name, Mark::LongName)) => {
            look_up(Map::Packed(map), Text(texts::cut(name)), meter)
        }
        (None, Marked(_, Mark::AnyCase | Mark::Domain)) if map.ignores_case() => Ok(None),
        (None, Marked(_, Mark::AnyCase | Mark::Domain)) => look_up_in_any_case(map, text, meter),
        (None, _) => search(Map::Packed(map), key, meter),
        (found, _) => Ok(found),
    }
}

/// The value of the first key that equals `key`. A key of the very same letters goes before any other.
fn search<'a>(map: Map<'a>, key: Value<'a>, meter: &Meter) -> Outcome<'a, Option<Value<'a>>> {
    let Some(first) = position(map.keys(), key, meter)? else { return Ok(None) };
    let keys = map.keys();
    let mut exact = None;
    if keys.item(first).text() != key.text() {
        meter.spend(keys.len())?;
        exact = keys.items().position(|it| it.text() == key.text());
    }
    Ok(Some(map.value(exact.unwrap_or(first))))
}

/// Where `wanted` first occurs.
fn position<'a>(list: List<'a>, wanted: Value<'a>, meter: &Meter) -> Outcome<'a, Option<usize>> {
    // An address is read once, and not for each item of a list of addresses.
    let mut address = None;
    let mut outcome = Ok(None);
    for (index, item) in list.items().enumerate() {
        let is_equal = match (addresses(item), wanted) {
            (Some(range), Text(text)) => {
                meter.spend(1)?;
                if address.is_none() {
                    address = Some(Addresses::parse(texts::pay_for_reading(text, meter)?.trim()));
                }
                address.iter().flatten().any(|it| range.covers(it))
            }
            (_, Text(text)) if is_longer_hash(item, text) => meter.spend(1).map(|()| false)?,
            _ => match equal(item, wanted, meter) {
                Err(Failure::OverBudget) => return Err(Failure::OverBudget),
                // A later item may yet be equal.
                is_equal => is_equal.inspect_err(|it| outcome = Err(*it)).unwrap_or(false),
            },
        };
        if is_equal {
            return Ok(Some(index));
        }
    }
    outcome
}

/// No spelling of a hash is shorter than its digits, and most of a host's texts are.
#[inline(always)]
fn is_longer_hash(value: Value<'_>, text: &[u8]) -> bool {
    matches!(value, Value::Spelled(Spelled { meaning: Some(Meaning::Hex(it)), .. }) if text.len() < it.len())
}

#[inline(always)]
fn addresses(value: Value<'_>) -> Option<&Addresses> {
    match value {
        Value::Spelled(Spelled { meaning: Some(Meaning::Addresses(range)), .. }) => Some(range),
        _ => None,
    }
}

fn may_be_version(value: Value<'_>) -> bool {
    matches!(value, Version(..)) || value.text().is_some()
}

/// Values of different types are unequal, except that numbers compare by value.
pub fn equal<'a>(left: Value<'a>, right: Value<'a>, meter: &Meter) -> Outcome<'a, bool> {
    meter.spend(1)?;
    Ok(match (left, right) {
        (Text(left), Text(right)) | (Bytes(left), Bytes(right)) => {
            meter.spend_bulk(left.len().min(right.len()))?;
            left == right
        }
        _ if let Some([left, right]) = as_numbers(left, right, meter) => {
            order_numbers(left, right) == Some(Ordering::Equal)
        }
        _ if times::are_compared(left, right) => times::equal(left, right, meter)?,
        (Int(_) | Uint(_) | Double(_), _) => order_numbers(left, right) == Some(Ordering::Equal),
        (Bool(left), Bool(right)) => left == right,
        (Value::Null, Value::Null) => true,
        (Value::Type(left), Value::Type(right)) => left == right,
        (Timestamp(left), Timestamp(right)) => left == right,
        (Duration(left), Duration(right)) => left == right,
        (Version(..), other) | (other, Version(..)) if may_be_version(other) => {
            version::are(Ordering::is_eq, left, right, meter)?
        }
        (Text(_) | Marked(..) | Value::Spelled(_), _) => texts::equal(left, right, meter)?,
        (Value::List(left), Value::List(right)) if left.len() == right.len() => {
            meter.spend(left.len())?;
            for (left, right) in left.items().zip(right.items()) {
                if !equal(left, right, meter)? {
                    return Ok(false);
                }
            }
            true
        }
        (Value::Map(left), Value::Map(right)) if left.keys().len() == right.keys().len() => {
            meter.spend(4 * left.keys().len())?;
            for (index, key) in left.keys().items().enumerate() {
                match look_up(right, key, meter)? {
                    Some(value) if equal(left.value(index), value, meter)? => {}
                    _ => return Ok(false),
                }
            }
            true
        }
        _ => false,
    })
}

/// Both as numbers, unless both are texts. osquery may log a number as text, and logs true as 1.
#[inline(always)]
fn as_numbers<'a>(left: Value<'a>, right: Value<'a>, meter: &Meter) -> Option<[Value<'a>; 2]> {
    let number = |value| match value {
        Int(_) | Uint(_) | Double(_) => Some(value),
        Bool(truth) => Some(Int(truth.into())),
        _ => value.text().and_then(number_in),
    };
    if !meter.is_about_osquery || left.text().and(right.text()).is_some() {
        return None;
    }
    Some([number(left)?, number(right)?])
}

fn order_numbers(left: Value<'_>, right: Value<'_>) -> Option<Ordering> {
    let whole = |value| match value {
        Int(int) => Some(i128::from(int)),
        Uint(uint) => Some(i128::from(uint)),
        _ => None,
    };
    match (left, right) {
        (Double(left), Double(right)) => left.partial_cmp(&right),
        (Double(left), _) => left.partial_cmp(&(whole(right)? as f64)),
        (_, Double(right)) => (whole(left)? as f64).partial_cmp(&right),
        _ => Some(whole(left)?.cmp(&whole(right)?)),
    }
}
