//! CEL's operators of two operands.

use std::cmp::Ordering;

use cel::common::ast::operators as symbols;

use crate::error::{Failure, Outcome};
use crate::meter::Meter;
use crate::value::Value::{Bool, Bytes, Double, Duration, Int, Text, Timestamp, Uint, Version};
use crate::value::{List, Map, Value};
use crate::{library, version};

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
        let ordered = |wanted: fn(Ordering) -> bool| {
            Ok(Bool(self.order(left, right, meter)?.is_some_and(wanted)))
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
                Value::Map(map) => Ok(Bool(look_up(map, left, meter)?.is_some())),
                _ => Err(self.wrong_type(left, right)),
            },
            Self::Index => self.index(left, right, meter),
            Self::Add | Self::Subtract | Self::Multiply | Self::Divide | Self::Remainder => {
                self.calculate(left, right, meter)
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
            (Version(_), Version(_) | Text(_)) | (Text(_), Version(_)) => {
                Some(version::order(left, right, meter)?)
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
            (Value::Map(map), Text(name)) => {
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
            Ok(map.get(key))
        }
        (Map::Packed(_), _) => Ok(None),
        (Map::Built(_), _) => Ok(position(map.keys(), key, meter)?.map(|index| map.value(index))),
    }
}

/// Where `wanted` first occurs.
pub fn position<'a>(
    list: List<'a>,
    wanted: Value<'a>,
    meter: &Meter,
) -> Outcome<'a, Option<usize>> {
    for (index, item) in list.items().enumerate() {
        if equal(item, wanted, meter)? {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

/// Values of different types are unequal, except that numbers compare by value.
fn equal<'a>(left: Value<'a>, right: Value<'a>, meter: &Meter) -> Outcome<'a, bool> {
    meter.spend(1)?;
    Ok(match (left, right) {
        (Text(left), Text(right)) | (Bytes(left), Bytes(right)) => {
            meter.spend_bulk(left.len().min(right.len()))?;
            left == right
        }
        (Int(_) | Uint(_) | Double(_), _) => order_numbers(left, right) == Some(Ordering::Equal),
        (Bool(left), Bool(right)) => left == right,
        (Value::Null, Value::Null) => true,
        (Value::Type(left), Value::Type(right)) => left == right,
        (Timestamp(left), Timestamp(right)) => left == right,
        (Duration(left), Duration(right)) => left == right,
        (Version(_), Version(_) | Text(_)) | (Text(_), Version(_)) => {
            version::order(left, right, meter)?.is_eq()
        }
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
