//! JSON that is read one level at a time. A tree of small records would take 50 times their bytes.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::{Deserializer as _, MapAccess, SeqAccess, Visitor};
use serde_json::Deserializer;
use serde_json::value::RawValue;

pub const DAMAGED: &str = "this JSON is damaged or cut short";

#[derive(Clone, Copy, Deserialize)]
pub struct Json<'a>(#[serde(borrow)] &'a RawValue);

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Json<'a> {
    pub fn written(self) -> &'a str {
        self.0.get()
    }

    pub fn is_array(self) -> bool {
        self.written().starts_with('[')
    }

    pub fn is_object(self) -> bool {
        self.written().starts_with('{')
    }

    pub fn is_text(self) -> bool {
        self.written().starts_with('"')
    }

    pub fn text(self) -> Option<Cow<'a, str>> {
        Some(self.is_text().then(|| serde_json::from_str::<Text>(self.written()))?.ok()?.0)
    }

    /// A string, or a number as it is written.
    pub fn scalar(self) -> Option<Cow<'a, str>> {
        let is_number = self.written().starts_with(|it: char| it.is_ascii_digit());
        self.text().or(is_number.then(|| self.written().into()))
    }

    /// Visits the members of an object, or the items of an array, whose keys are empty.
    pub fn each(self, visit: impl FnMut(Cow<'a, str>, Self) -> Result<()>) -> Result<()> {
        let mut each = Each { visit, outcome: Ok(()) };
        let read = Deserializer::from_str(self.written()).deserialize_any(&mut each);
        each.outcome.and(read.context(DAMAGED))
    }
}

struct Each<F> {
    visit: F,
    outcome: Result<()>,
}

impl<'a, F: FnMut(Cow<'a, str>, Json<'a>) -> Result<()>> Visitor<'a> for &mut Each<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object or an array")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<(), A::Error> {
        while self.outcome.is_ok()
            && let Some(item) = items.next_element()?
        {
            self.outcome = (self.visit)("".into(), item);
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'a>>(self, mut members: A) -> Result<(), A::Error> {
        while self.outcome.is_ok()
            && let Some((Text(key), value)) = members.next_entry()?
        {
            self.outcome = (self.visit)(key, value);
        }
        Ok(())
    }
}
