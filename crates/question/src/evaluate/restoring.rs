//! Puts an abridged question's hashes back, just before they are compared.

use crate::error::{Failure, Outcome};
use crate::marks::Mark;
use crate::meter::Meter;
use crate::operators::Operator;
use crate::spelling;
use crate::stand_ins::{HEX_RUN, Restored, is_digit, runs};
use crate::value::{List, Value};

const INEXACT: Failure<'static> =
    Failure::Incomplete(b"a name or a version is compared with a hash that was not sent whole");

impl Restored {
    /// The operands of an operator, with the hashes that the other side shows their stand-ins to be.
    #[inline(never)]
    pub fn operands<'a>(
        &'a self,
        operator: Operator,
        both: [Value<'a>; 2],
        meter: &'a Meter,
    ) -> Outcome<'a, [Value<'a>; 2]> {
        let [left, right] = both;
        let is_stand_in = |it: Value<'_>| it.text().and_then(|it| self.position(it)).is_some();
        match (operator, right) {
            (Operator::In, Value::List(all @ List::Literals(_))) if !is_stand_in(left) => {
                // The copy costs what the whole question would not, so only a value that is a hash pays for it.
                if !(all.items().any(is_stand_in) && self.learn(left)?) {
                    return Ok(both);
                }
                let items = meter.allocate(all.len(), Value::Null)?;
                items.iter_mut().zip(all.items()).for_each(|(to, it)| *to = self.restore(it));
                return Ok([left, Value::List(List::Built(items))]);
            }
            (Operator::In, Value::List(all)) if is_stand_in(left) => {
                self.learn_until(all, left, meter)?
            }
            (Operator::In, Value::Map(all)) if is_stand_in(left) => {
                self.learn_until(all.keys(), left, meter)?;
            }
            (Operator::Equal | Operator::NotEqual, _) if is_stand_in(left) => {
                _ = self.learn(right)?
            }
            (Operator::Equal | Operator::NotEqual, _) if is_stand_in(right) => {
                _ = self.learn(left)?
            }
            _ => return Ok(both),
        }
        Ok(both.map(|it| self.restore(it)))
    }

    fn restore<'a>(&'a self, value: Value<'a>) -> Value<'a> {
        match (value, value.text().and_then(|it| self.hash(it))) {
            (_, None) => value,
            (Value::Spelled(_), Some(hash)) => Value::Spelled(hash),
            (_, Some(hash)) => Value::Text(hash.text.as_bytes()),
        }
    }

    /// Goes no further than the search that follows does, which pays for each item.
    fn learn_until(&self, all: List<'_>, wanted: Value<'_>, meter: &Meter) -> Outcome<'static, ()> {
        for item in all.items().take(meter.steps_left()) {
            if self.restore(wanted).text() != wanted.text() {
                break;
            }
            self.learn(item)?;
        }
        Ok(())
    }

    /// Looks for each hash that this value could equal, and says whether it found one. To try too many does no harm.
    fn learn(&self, value: Value<'_>) -> Outcome<'static, bool> {
        let text = match value {
            Value::Marked(_, mark) if !mark.spells_hashes_out() => return Err(INEXACT),
            _ => value.text().filter(|it| (HEX_RUN..=spelling::MAX_BYTES).contains(&it.len())),
        };
        let Some(text) = text else { return Ok(false) };
        if text.iter().all(is_digit) {
            return Ok(self.try_hash(text));
        }
        let text = str::from_utf8(text).unwrap_or_default();
        let mut is_found =
            spelling::hex_digits(text.trim()).is_some_and(|it| self.try_hash(it.as_bytes()));
        if let Value::Marked(_, Mark::Domain) = value {
            let plain = spelling::refang(text);
            let name = spelling::domain_in_ascii(&plain).to_ascii_lowercase();
            runs(name.as_bytes()).for_each(|it| is_found |= self.try_hash(name[it].as_bytes()));
        }
        Ok(is_found)
    }
}
