//! Goes through the combinations of versions, on a host that has some packages in several.
//!
//! An evaluation's result holds for every combination that agrees with the choices that it leaves
//! here. So a choice that made no difference is dropped, and is not multiplied by the others.

use std::cell::{Cell, RefCell};

use crate::error::Outcome;
use crate::meter::Meter;
use crate::operators::look_up;
use crate::packed::PackedMap;
use crate::value::{Map, Value};

/// The facts that give the oldest version under each name, each with the one that gives the others.
pub const VERSIONS: [[&str; 2]; 2] =
    [["packages", "newer_packages"], ["source_packages", "newer_source_packages"]];

pub struct Choices<'a> {
    /// Those of [`VERSIONS`] in which a name has several.
    maps: [Option<(PackedMap<'a>, PackedMap<'a>)>; 2],
    made: RefCell<Vec<Choice>>,
    reads: Cell<usize>,
}

#[derive(Clone)]
struct Choice {
    /// Its map's address, and its name.
    package: (usize, Vec<u8>),
    /// 0 is the oldest, which `packages` holds. The others are in `newer_packages`.
    version: usize,
    newest: usize,
}

impl<'a> Choices<'a> {
    /// `None` if there is nothing to choose.
    pub fn of(facts: PackedMap<'a>) -> Option<Self> {
        let map = |name: &str| match facts.get(name.as_bytes())? {
            Value::Map(Map::Packed(map)) if map.len() > 0 => Some(map),
            _ => None,
        };
        let maps =
            VERSIONS.map(|[oldest, newer]| map(newer).and_then(|it| Some((map(oldest)?, it))));
        let (made, reads) = Default::default();
        maps.iter().any(Option::is_some).then_some(Self { maps, made, reads })
    }

    pub fn len(&self) -> usize {
        self.made.borrow().len()
    }

    /// How often a package with several versions has been read.
    pub fn reads(&self) -> usize {
        self.reads.get()
    }

    pub fn truncate(&self, len: usize) {
        self.made.borrow_mut().truncate(len);
    }

    /// Changes the choices after the first `fixed`. Once all have been tried, drops them and gives false.
    pub fn try_next(&self, fixed: usize) -> bool {
        let mut made = self.made.borrow_mut();
        while made.len() > fixed && made.pop_if(|it| it.version == it.newest).is_some() {}
        made[fixed..].last_mut().map(|it| it.version += 1).is_some()
    }

    /// What to read in place of `map[key]`, if anything.
    pub fn newer_version(
        &self,
        map: Value<'a>,
        key: Value<'a>,
        meter: &'a Meter,
    ) -> Outcome<'a, Option<Value<'a>>> {
        let Value::Map(Map::Packed(map)) = map else { return Ok(None) };
        let Some(&(_, newer)) = self.maps.iter().flatten().find(|it| it.0.is(map)) else {
            return Ok(None);
        };
        let (Some(name), Some(Value::List(newer))) =
            (key.text(), look_up(Map::Packed(newer), key, meter)?)
        else {
            return Ok(None);
        };
        self.reads.update(|it| it + 1);
        let mut made = self.made.borrow_mut();
        meter.spend(made.len() + newer.len())?;
        let Some(choice) =
            made.iter().find(|it| it.package.0 == map.address() && it.package.1 == name)
        else {
            made.push(Choice {
                package: (map.address(), name.into()),
                version: 0,
                newest: newer.len(),
            });
            return Ok(None);
        };
        Ok(newer.items().take(choice.version).last())
    }

    /// Runs `test`, and keeps the new choices that it makes only if others would change its result.
    pub fn keep_if_they_matter(
        &self,
        meter: &Meter,
        mut test: impl FnMut() -> Outcome<'a, bool>,
    ) -> Outcome<'a, bool> {
        let fixed = self.len();
        let first = test()?;
        let new = self.made.borrow()[fixed..].to_vec();
        meter.spend(new.len())?;
        while self.try_next(fixed) {
            if test().ok() != Some(first) {
                self.truncate(fixed);
                self.made.borrow_mut().extend(new);
                break;
            }
        }
        meter.spend(0).map(|()| first)
    }
}
