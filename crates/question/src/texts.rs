//! Equality and search, for texts that are [marked](crate::marks) or [spelled](crate::spelled).

mod domains;
pub mod library_names;
pub mod times;

use std::net::Ipv6Addr;

use memchr::memmem;

use self::library_names::LibraryName;
use crate::error::{Failure, Outcome};
use crate::marks::{KEPT_NAME_BYTES, Mark};
use crate::meter::Meter;
use crate::spelled::{Edge, Part, Spelled};
use crate::spelling::{self, AskedDomain, Meaning};
use crate::value::Value::{self, Marked};
use crate::{near_names, version};

/// The rate for work that examines each byte separately.
pub const SCANNED_BYTES_PER_STEP: usize = 4;
const SEARCH_SETUP_STEPS: usize = 4;
const STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN: usize = 12;
/// What stands for the half of a letter at the end of a cut name.
const HALF_A_LETTER: &[u8] = "\u{fffd}".as_bytes();

pub const CUT_NAME: Failure<'static> =
    Failure::Incomplete(b"Linux cut a process's name, and the rest of it might match");

/// A search that shares fewer bytes with the end of a name says nothing of whether that was cut.
pub const LEAST_OVERLAP: usize = 4;

const DOMAIN_OR_FILE: Failure<'static> = Failure::Incomplete(
    b"two texts differ only in spelling, and may be domains or files; use `.lowerAscii()` or `string(...)`",
);

/// Where in a text a part is looked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Whole,
    Start,
    End,
    Anywhere,
}

/// Whether two values are the same text, or spellings of the same thing.
#[inline]
pub fn equal<'a>(left: Value<'a>, right: Value<'a>, meter: &Meter) -> Outcome<'a, bool> {
    let (Some(ours), Some(theirs)) = (left.text(), right.text()) else { return Ok(false) };
    meter.spend_bulk(ours.len().min(theirs.len()))?;
    match (left, right) {
        _ if ours == theirs => Ok(true),
        (Value::Spelled(it), Value::Text(text)) | (Value::Text(text), Value::Spelled(it)) => {
            Ok(covers(it, text, meter)? || is_in_as_a_domain(it, text, Place::Whole, meter)?)
        }
        (name @ Marked(text, Mark::MaybeCutName), other)
        | (other, name @ Marked(text, Mark::MaybeCutName)) => {
            Ok(equal(name.plain(), other, meter)?
                || runs_on(text, other.text().unwrap_or_default(), Place::Whole)?)
        }
        _ => Ok(is_also_known_as(left, right, meter)? || is_also_known_as(right, left, meter)?),
    }
}

/// Whether `whole` has `part` at this place. `None` unless both are texts.
#[inline(always)]
pub fn has<'a>(
    whole: Value<'a>,
    part: Value<'a>,
    place: Place,
    meter: &Meter,
) -> Outcome<'a, Option<bool>> {
    let (Some(text), Some(wanted)) = (whole.text(), part.text()) else { return Ok(None) };
    let is_found = match (whole, part) {
        (Marked(_, Mark::Version(_)), _) if let Some(all) = version::readings_in(whole) => {
            return has_in_each_reading(all, part, place, meter).map(Some);
        }
        (Marked(_, Mark::MaybeCutName), _) => return has_unless_cut(text, part, place, meter),
        (
            Marked(
                _,
                Mark::Program | Mark::AnyCase | Mark::Domain | Mark::System | Mark::Library(_),
            ),
            _,
        ) => find_in_any_case(text, wanted, place, meter)?,
        // One search does for both spellings, so that a pass over long commands costs no more.
        (Value::Text(_), Value::Spelled(Spelled { parts, .. })) if matches!(&parts[..], [Part::AnyCase(usual)] if usual.as_bytes() == wanted && !usual.ends_with('.')) =>
        {
            return Ok(Some(find_in_any_case(text, wanted, place, meter)?));
        }
        _ => find(text, wanted, place, meter)?,
    };
    Ok(Some(match (whole, part) {
        _ if is_found => true,
        _ if let Some(name) = LibraryName::of(whole)
            && name.has(str::from_utf8(wanted).unwrap_or_default(), place, meter)? =>
        {
            true
        }
        (Marked(_, mark), _) if has_in_other_form(text, mark, wanted, place, meter)? => true,
        (Marked(_, Mark::Domain), Value::Spelled(Spelled { domain: Some(asked), .. }))
            if asked.is_in(text, place, meter)? =>
        {
            true
        }
        (_, Value::Spelled(literal)) if has_other_spelling(text, literal, place, meter)? => true,
        (Marked(_, Mark::CutName), _) if place != Place::Start => return Err(CUT_NAME),
        (Value::Text(_), Value::Spelled(literal)) => {
            is_in_as_a_domain(literal, text, place, meter)?
        }
        _ => false,
    }))
}

#[cold]
fn has_in_each_reading<'a>(
    all: (&'a str, version::Rules),
    part: Value<'a>,
    place: Place,
    meter: &Meter,
) -> Outcome<'a, bool> {
    version::in_each_reading(all, &|it| Ok(has(it, part, place, meter)? == Some(true)))
}

#[cold]
fn has_unless_cut<'a>(
    name: &'a [u8],
    part: Value<'a>,
    place: Place,
    meter: &Meter,
) -> Outcome<'a, Option<bool>> {
    let is_found = has(Value::Text(name), part, place, meter)? == Some(true);
    Ok(Some(is_found || runs_on(name, part.text().unwrap_or_default(), place)?))
}

/// Fails if `part` would run on from the end of a name that may be cut. Else it is false.
fn runs_on(name: &[u8], part: &[u8], place: Place) -> Outcome<'static, bool> {
    let skipped = match place {
        Place::Whole | Place::Start => 0,
        Place::End | Place::Anywhere => KEPT_NAME_BYTES - LEAST_OVERLAP,
    };
    let mut ends = (0..=skipped).filter_map(|at| name.get(at..));
    if ends.any(|it| part.len() > it.len() && part.starts_with(it)) {
        Err(CUT_NAME)
    } else {
        Ok(false)
    }
}

/// Whether `literal` is found if both are read as domains. It fails where they may be files' names.
#[inline]
fn is_in_as_a_domain(
    literal: &Spelled,
    text: &[u8],
    place: Place,
    meter: &Meter,
) -> Outcome<'static, bool> {
    let is_respelled = |it: &&AskedDomain| match place {
        Place::Whole => {
            it.is_respelled && literal.meaning.is_none() && !literal.text.starts_with('.')
        }
        Place::End => it.is_respelled,
        Place::Start | Place::Anywhere => false,
    };
    if let Some(asked) = literal.domain.as_ref().filter(is_respelled)
        && asked.is_in(text, place, meter)?
    {
        let is_certain = matches!(literal.parts[..], [Part::AnyCase(_), ..]);
        return if is_certain { Ok(true) } else { Err(DOMAIN_OR_FILE) };
    }
    let is_in_doubt = literal.may_be_a_domain
        && text.len() <= spelling::MAX_BYTES
        && find_in_any_case(text, literal.text.as_bytes(), place, meter)?
        && spelling::could_be_a_domain(pay_for_reading(text, meter)?.as_bytes());
    if is_in_doubt { Err(DOMAIN_OR_FILE) } else { Ok(false) }
}

pub fn pay_for_search(text: &[u8], part: &[u8], meter: &Meter) -> Outcome<'static, ()> {
    meter.spend(SEARCH_SETUP_STEPS + part.len() + text.len() / SCANNED_BYTES_PER_STEP)
}

/// Pays for working out what `text` stands for.
pub fn pay_for_reading<'a>(text: &'a [u8], meter: &Meter) -> Outcome<'static, &'a str> {
    // An address as the agent writes it is the commonest by far, and is read in one go.
    let is_plain =
        text.len() < 40 && text.iter().all(|it| it.is_ascii_hexdigit() || b".:".contains(it));
    meter.spend(if is_plain { 2 + text.len() / 8 } else { 16 + text.len() })?;
    Ok(str::from_utf8(text).unwrap_or_default())
}

#[inline]
fn covers(literal: &Spelled, text: &[u8], meter: &Meter) -> Outcome<'static, bool> {
    Ok(match &literal.meaning {
        Some(meaning) if !meaning.may_cover(text) => false,
        Some(meaning) => {
            let text = pay_for_reading(text, meter)?;
            if matches!(meaning, Meaning::Domain(_)) && spelling::may_be_a_foreign_domain(text) {
                meter.spend(STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN * text.len())?;
            }
            meaning.covers(text)
        }
        None => literal.refanged().is_some_and(|it| it.as_bytes() == text),
    })
}

fn is_also_known_as<'a>(value: Value<'a>, other: Value<'a>, meter: &Meter) -> Outcome<'a, bool> {
    let asked = other.text().unwrap_or_default();
    match value {
        // A version such as 1.2.3.4 is no address.
        Value::Spelled(_) if matches!(other, Marked(_, Mark::Version(_))) => Ok(false),
        Value::Spelled(literal) => covers(literal, asked, meter),
        Marked(name, Mark::Domain)
            if let Value::Spelled(Spelled { domain: Some(asked), .. }) = other
                && asked.is_in(name, Place::Whole, meter)? =>
        {
            Ok(true)
        }
        _ if let Some(all) = version::readings_in(value) => {
            version::in_each_reading(all, &|it| equal(it, other, meter))
        }
        _ if let Some(name) = LibraryName::of(value) => {
            meter.spend(
                (value.text().map_or(0, <[u8]>::len) + asked.len()) / SCANNED_BYTES_PER_STEP,
            )?;
            name.is(str::from_utf8(asked).unwrap_or_default())
        }
        Marked(text, Mark::Version(rules)) => version::equal((text, rules), other, meter),
        Marked(name, mark) => has_in_other_form(name, mark, asked, Place::Whole, meter),
        _ => Ok(false),
    }
}

fn has_in_other_form(
    text: &[u8],
    mark: Mark,
    part: &[u8],
    place: Place,
    meter: &Meter,
) -> Outcome<'static, bool> {
    match (mark, place) {
        (Mark::Version(_), Place::Start) => {
            meter.spend(text.len() / 16)?;
            let really = str::from_utf8(text).ok().and_then(version::really).map(str::as_bytes);
            Ok(version::without_epoch(text)
                .into_iter()
                .chain(really)
                .any(|it| it.starts_with(part)))
        }
        (Mark::LongName, Place::Whole | Place::End) => {
            let part = part.strip_suffix(HALF_A_LETTER).unwrap_or(part);
            find(cut(text), part, place, meter)
        }
        (Mark::CutName, Place::Whole | Place::Start) => {
            Ok(cut(part) == text.strip_suffix(HALF_A_LETTER).unwrap_or(text))
        }
        (Mark::AnyCase | Mark::Domain, Place::Whole) => find_in_any_case(text, part, place, meter),
        (Mark::System, Place::Whole) => Ok(find_in_any_case(text, part, place, meter)?
            || near_names::check_system(text, part, meter).map(|()| false)?),
        (Mark::Program, Place::Whole) => {
            let (stem, ending) = text.split_at(text.len().saturating_sub(".exe".len()));
            Ok(find_in_any_case(text, part, place, meter)?
                || ending.eq_ignore_ascii_case(b".exe")
                    && find_in_any_case(stem, part, place, meter)?)
        }
        _ => Ok(false),
    }
}

/// The whole letters that Linux keeps of a name.
pub fn cut(name: &[u8]) -> &[u8] {
    let kept = &name[..name.len().min(KEPT_NAME_BYTES)];
    kept.utf8_chunks().next().map_or(&[], |it| it.valid().as_bytes())
}

fn has_other_spelling(
    text: &[u8],
    literal: &Spelled,
    place: Place,
    meter: &Meter,
) -> Outcome<'static, bool> {
    if place == Place::Start && literal.edges[1] == Edge::FinalDot {
        return find_in_any_case(
            text,
            spelling::refang(pay_for_reading(literal.text.as_bytes(), meter)?).as_bytes(),
            place,
            meter,
        );
    }
    for part in &literal.parts {
        let is_found = match part {
            Part::AnyCase(part) => {
                find_in_any_case(text, part.as_bytes(), place, meter)?
                    && (literal.edges == [Edge::Any; 2]
                        || find_between(text, part, literal.edges, place, meter)?)
            }
            Part::OfAPath(part) => {
                let parts_names = |it: &[u8]| it[1] == b'\\' && !b" '\"=".contains(&it[0]);
                find_in_any_case(text, part.as_bytes(), place, meter)? && {
                    meter.spend(text.len() / SCANNED_BYTES_PER_STEP)?;
                    text.windows(2).any(parts_names)
                }
            }
            Part::OfAFullAddress(part, digits) => match in_full(text, *digits, meter)? {
                Some(full) => find_in_any_case(full.as_bytes(), part.as_bytes(), place, meter)?,
                None => false,
            },
            Part::Refanged(part) => find(text, part.as_bytes(), place, meter)?,
            Part::OfAValue(part) => {
                text.len() <= spelling::MAX_BYTES
                    && find_in_any_case(text, part.as_bytes(), place, meter)?
                    && matches!(
                        Meaning::of(pay_for_reading(text, meter)?),
                        Some(Meaning::Hex(_) | Meaning::Addresses(_) | Meaning::WindowsPath(_))
                    )
            }
        };
        if is_found {
            return Ok(true);
        }
    }
    // No spelling of a value is much longer than the value.
    Ok(text.len() <= 3 * literal.text.len() + 32 && covers(literal, text, meter)?)
}

/// An IPv6 address with all its groups.
fn in_full(text: &[u8], digits: usize, meter: &Meter) -> Outcome<'static, Option<String>> {
    const FULL_BYTES: usize = 39;
    let text = if text.len() <= FULL_BYTES { pay_for_reading(text, meter)? } else { "" };
    let Ok(address) = text.parse::<Ipv6Addr>() else { return Ok(None) };
    meter.spend(FULL_BYTES)?;
    Ok(Some(address.segments().map(|it| format!("{it:0digits$x}")).join(":")))
}

/// Looks for `part` in any case, with what the edges allow on each side.
fn find_between(
    text: &[u8],
    part: &str,
    [before, after]: [Edge; 2],
    place: Place,
    meter: &Meter,
) -> Outcome<'static, bool> {
    meter.spend(SEARCH_SETUP_STEPS + 2 * (text.len() + part.len()))?;
    let (text, part) = (String::from_utf8_lossy(text).to_lowercase(), part.to_lowercase());
    Ok(text.match_indices(&part).any(|(at, _)| {
        let (left, right) = (&text.as_bytes()[..at], &text.as_bytes()[at + part.len()..]);
        (left.is_empty() || matches!(place, Place::End | Place::Anywhere))
            && (right.is_empty() || matches!(place, Place::Start | Place::Anywhere))
            && before.allows(left.iter().rev())
            && after.allows(right.iter())
    }))
}

#[inline(always)]
fn find(text: &[u8], part: &[u8], place: Place, meter: &Meter) -> Outcome<'static, bool> {
    if place == Place::Anywhere {
        return pay_for_search(text, part, meter).map(|()| memmem::find(text, part).is_some());
    }
    meter.spend_bulk(part.len())?;
    Ok(at(text, part.len(), place) == Some(part))
}

#[inline(always)]
fn find_in_any_case(
    text: &[u8],
    part: &[u8],
    place: Place,
    meter: &Meter,
) -> Outcome<'static, bool> {
    // Most texts either have the very same letters there, or differ in their first few.
    if place != Place::Anywhere {
        meter.spend(part.len() / 16)?;
        match at(text, part.len(), place) {
            Some(there) if there == part || there.eq_ignore_ascii_case(part) => return Ok(true),
            _ if part.is_ascii() => return Ok(false),
            _ => {}
        }
    }
    search_in_any_case(text, part, place, meter)
}

fn search_in_any_case(
    text: &[u8],
    part: &[u8],
    place: Place,
    meter: &Meter,
) -> Outcome<'static, bool> {
    if !part.is_ascii() {
        meter.spend_bulk(text.len())?;
        if text.is_ascii() {
            return Ok(false);
        }
        meter.spend(2 * (text.len() + part.len()))?;
        let [text, part] = [text, part].map(|it| String::from_utf8_lossy(it).to_lowercase());
        return find(text.as_bytes(), part.as_bytes(), place, meter);
    }
    let Some(first) = part.first() else { return Ok(true) };
    meter.spend(SEARCH_SETUP_STEPS + text.len() / 16)?;
    for start in memchr::memchr2_iter(first.to_ascii_lowercase(), first.to_ascii_uppercase(), text)
    {
        let pairs = text[start..].iter().zip(part);
        let alike = pairs.take_while(|it| it.0.eq_ignore_ascii_case(it.1)).count();
        meter.spend(1 + alike / SCANNED_BYTES_PER_STEP)?;
        if alike == part.len() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The `length` bytes at this place.
#[inline(always)]
fn at(text: &[u8], length: usize, place: Place) -> Option<&[u8]> {
    match place {
        Place::Whole => Some(text),
        Place::Start | Place::Anywhere => text.get(..length),
        Place::End => text.get(text.len().checked_sub(length)?..),
    }
}
