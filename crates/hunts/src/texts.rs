//! The different elements of one hunt's values, each with the hosts that have it.

use std::collections::HashMap;

use indexmap::IndexMap;
use smallvec::SmallVec;
use tallyproof_registry::AgentId;
use tallyproof_sketch::values::{HOSTS_PER_VALUE, canonical};

use crate::batch::Kept;
use crate::messages::Spell;
use crate::terms::Terms;
use crate::value::{self, Sent, Shape, Short};

const MAX_CAUSE_BYTES: usize = 300;
const UNREADABLE: &str = "the host sent a value that no honest agent sends";

#[derive(Default)]
pub struct Texts {
    all: IndexMap<Box<str>, Holders>,
    /// Only a guess, which the digest of a host's whole value then confirms.
    by_short: HashMap<Short, u32, foldhash::fast::RandomState>,
    bytes: usize,
}

#[derive(Default)]
struct Holders {
    count: u32,
    /// The first to answer.
    first: SmallVec<[AgentId; 4]>,
    last: Option<AgentId>,
}

/// An element of a value that has not been saved yet.
#[derive(Debug, PartialEq)]
pub(crate) enum Element {
    Known(u32),
    New(Box<str>),
}

impl Texts {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Each element's canonical JSON, with how many hosts have it.
    pub fn counts(&self) -> impl Iterator<Item = (u64, &str)> {
        let held = self.all.iter().filter(|it| it.1.count > 0);
        held.map(|(text, holders)| (holders.count.into(), &**text))
    }

    /// Of the hosts that have an element, the first to have answered. Those that lose it leave gaps.
    pub fn first_holders(&self, text: &str) -> &[AgentId] {
        self.all.get(text).map_or(&[], |it| &it.first)
    }

    pub fn number(&self, text: &str) -> Option<u32> {
        self.all.get_index_of(text).map(|it| it as u32)
    }

    /// The canonical JSON of a value from a batch that has been added.
    pub fn json(&self, value: &Kept) -> Option<String> {
        let Kept::Elements(shape, numbers) = value else { return None };
        let shape = if *shape == Shape::PartOfAList { Shape::List } else { *shape };
        Some(shape.join(numbers.iter().map(|&it| self.text(it))))
    }

    pub(crate) fn unsaved_json(&self, value: &Kept<Element>) -> String {
        let Kept::Elements(shape, elements) = value else { return String::new() };
        shape.join(elements.iter().map(|it| self.text_of(it)))
    }

    pub(crate) fn push(&mut self, terms: &Terms, text: Box<str>) {
        self.by_short.entry(value::short(terms, &text)).or_insert(self.all.len() as u32);
        self.bytes += text.len();
        self.all.insert(text, Holders::default());
    }

    /// Counts a host once for each different element.
    pub(crate) fn add_holder(&mut self, agent: AgentId, elements: &[u32]) {
        for &number in elements {
            if let Some((_, holders)) = self.all.get_index_mut(number as usize)
                && holders.last.replace(agent) != Some(agent)
            {
                holders.count += 1;
                if holders.first.len() < HOSTS_PER_VALUE {
                    holders.first.push(agent);
                }
            }
        }
    }

    /// The reverse of [`Self::add_holder`], for elements that are all different.
    pub(crate) fn remove_holder(&mut self, agent: AgentId, elements: &[u32]) {
        for &number in elements {
            if let Some((_, holders)) = self.all.get_index_mut(number as usize) {
                (holders.count, holders.last) = (holders.count - 1, None);
                holders.first.retain(|it| *it != agent);
            }
        }
    }

    /// Works out the value that a host has sent, or else what the host must spell out.
    pub(crate) fn resolve(&mut self, terms: &Terms, sent: Sent) -> Result<Kept<Element>, Spell> {
        let unreadable = || Kept::Missing(UNREADABLE.into());
        match sent {
            _ if terms.select.is_none() => Ok(Kept::Nothing),
            Sent::Missing(cause) => Ok(Kept::Missing(shortened(cause))),
            Sent::Text(json) if json.len() <= terms.max_value_bytes() => {
                let read = |(shape, texts): (_, Vec<_>)| {
                    let elements = texts.into_iter().map(|it| self.element(terms, it));
                    Some(Kept::Elements(shape, elements.collect::<Option<_>>()?))
                };
                Ok(value::split(&json).and_then(read).unwrap_or_else(unreadable))
            }
            Sent::Hashed { shape, elements, spelled, check } => {
                let value = self.guess(terms, shape, &elements, &spelled)?;
                let json = self.unsaved_json(&value);
                let has_shape =
                    shape != Shape::Single || elements.len() == 1 && !json.starts_with('[');
                (has_shape && value::check(&json) == check).then_some(value).ok_or(Spell::All)
            }
            Sent::Nothing | Sent::Text(_) => Ok(unreadable()),
        }
    }

    fn guess(
        &self,
        terms: &Terms,
        shape: Shape,
        shorts: &[Short],
        spelled: &[String],
    ) -> Result<Kept<Element>, Spell> {
        let mut room = terms.max_value_bytes() + 1;
        let is_sound = shorts.len() <= room
            && spelled.iter().map(|it| it.len() + 1).sum::<usize>() <= room
            && spelled.iter().all(|it| is_canonical(it));
        is_sound.then_some(()).ok_or(Spell::All)?;
        let spelled: HashMap<_, _> =
            spelled.iter().map(|it| (value::short(terms, it), it)).collect();
        let (mut elements, mut unknown) = (Vec::with_capacity(shorts.len()), Vec::new());
        for short in shorts {
            let known = || self.by_short.get(short).map(|&it| Element::Known(it));
            match spelled.get(short).map(|it| Element::New(it.as_str().into())).or_else(known) {
                Some(element) => {
                    // Three bytes can stand for a whole value, so a short reply could name gigabytes.
                    room = room.checked_sub(self.text_of(&element).len() + 1).ok_or(Spell::All)?;
                    elements.push(element);
                }
                None => unknown.push(*short),
            }
        }
        match unknown.is_empty() {
            true => Ok(Kept::Elements(shape, elements)),
            false => Err(Spell::Only(unknown)),
        }
    }

    /// `None` unless the text is canonical JSON.
    fn element(&mut self, terms: &Terms, text: &str) -> Option<Element> {
        let Some(number) = self.number(text) else {
            return is_canonical(text).then(|| Element::New(text.into()));
        };
        // Otherwise a rare element that came first would spoil the guess for a common one for ever.
        self.by_short.insert(value::short(terms, text), number);
        Some(Element::Known(number))
    }

    fn text_of<'a>(&'a self, element: &'a Element) -> &'a str {
        match element {
            Element::Known(number) => self.text(*number),
            Element::New(text) => text,
        }
    }

    fn text(&self, number: u32) -> &str {
        self.all.get_index(number as usize).map_or("null", |it| it.0)
    }
}

fn is_canonical(text: &str) -> bool {
    canonical(text).as_deref() == Some(text)
}

/// A cause that a host has given.
pub(crate) fn shortened(mut cause: String) -> String {
    if cause.len() > MAX_CAUSE_BYTES {
        cause = format!("{}…", &cause[..cause.floor_char_boundary(MAX_CAUSE_BYTES)]);
    }
    cause
}
