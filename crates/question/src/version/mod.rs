//! Versions, which order by number and not by letter, so that 7.10 comes after 7.2.
//!
//! A package is ordered as its own manager would (`scheme`). An advisory seldom gives an epoch or a
//! revision, so what the question's side leaves out is not compared (`parts`). A few products
//! have a numbering of their own (`products`).

mod kernel;
mod numbers;
mod parts;
mod products;
mod readings;
mod scheme;

use std::cmp::Ordering;

use self::parts::Parts;
pub use self::parts::really;
pub use self::products::Product;
pub use self::readings::{BETWEEN_READINGS, UNKNOWN_READING, in_each_reading, readings_in};
pub use self::scheme::Scheme;
use crate::ecosystem::COMPARING_STEPS;
use crate::error::{Failure, Outcome};
use crate::marks::Mark;
use crate::meter::Meter;
use crate::value::Value;

pub const UNREADABLE: Failure<'static> = Failure::OutOfRange("version");
pub const SERIES: Failure<'static> = Failure::Incomplete(
    b"a short version may mean one release or a whole series; end it with `.0` or with `.x`",
);
const NO_PRODUCT: Failure<'static> = Failure::Incomplete(
    b"the order of these versions depends on their product; ask in the form that the fact has",
);
const CODE_NAME: Failure<'static> = Failure::Incomplete(
    b"`os.version` is a number here, such as `22.04`, and no code name or other word",
);
const SETUP_STEPS: usize = 16;
const COMPARING_STEPS_PER_BYTE: usize = 4;
const BYTES_PER_STEP: usize = 2;

/// How an installed version is ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    pub scheme: Scheme,
    pub product: Product,
}

impl Rules {
    pub const fn of(scheme: Scheme) -> Self {
        Self { scheme, product: Product::Other }
    }
}

/// Where a version comes from, which says how much of it may have been left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Question,
    Fact,
    Installed(Rules),
}

impl Origin {
    /// Whether a missing epoch or revision means any, and not the lowest.
    fn may_omit(self, other: Self) -> bool {
        matches!((self, other), (Self::Question, _) | (Self::Fact, Self::Installed(_)))
    }
}

/// How two installed versions order, or `None` if either is not a version.
pub fn compare_versions(scheme: Scheme, left: &str, right: &str) -> Option<Ordering> {
    if let Scheme::Library(ecosystem) = scheme {
        return ecosystem.order(left, right);
    }
    let [left, right] = [left, right].map(|it| as_version(it.as_bytes()));
    let origin = Origin::Installed(Rules::of(scheme));
    Some(compare((left?, origin), (right?, origin)))
}

pub fn parse<'a>(value: Value<'a>, meter: &Meter) -> Outcome<'a, Value<'a>> {
    if let Some((text, rules)) = readings_in(value) {
        return Ok(Value::Version(text, Origin::Installed(rules)));
    }
    read(value, meter).map(|(text, origin)| Value::Version(text, origin))
}

/// Whether two versions are in the `wanted` order. It fails if that depends on how they are read.
/// Text next to a version is read as one, so that `version(patch) < "7.10"` is right.
pub fn are<'a>(
    wanted: fn(Ordering) -> bool,
    left: Value<'a>,
    right: Value<'a>,
    meter: &Meter,
) -> Outcome<'a, bool> {
    if let Some(all) = readings_in(left) {
        return in_each_reading(all, &|it| are(wanted, it, right, meter));
    } else if let Some(all) = readings_in(right) {
        return in_each_reading(all, &|it| are(wanted, left, it, meter));
    }
    let (left, right) = (read(left, meter)?, read(right, meter)?);
    meter.spend(SETUP_STEPS + (left.0.len() + right.0.len()) / BYTES_PER_STEP)?;
    let (left, right) = (without_full_stop(left, right), without_full_stop(right, left));
    for ((text, origin), (_, other)) in [(left, right), (right, left)] {
        if origin.may_omit(other) && !is_one_version(text) && left.0 != right.0 {
            return Err(UNREADABLE);
        }
    }
    let by_product = products::order(left, right)
        .or_else(|| Some(products::order(right, left)?.map(Ordering::reverse)));
    let by_ecosystem = || {
        as_library(left, right, meter)
            .or_else(|| Some(as_library(right, left, meter)?.map(Ordering::reverse)))
    };
    let order = by_product.or_else(by_ecosystem).unwrap_or_else(|| Ok(compare(left, right)))?;
    let holds = wanted(order);
    for (ours, asked, is_reversed) in [(left, right, false), (right, left, true)] {
        let differs = |it: Ordering| wanted(if is_reversed { it.reverse() } else { it }) != holds;
        match ours.1 {
            Origin::Installed(_) if !holds && by_product.is_none() && asked.1.may_omit(ours.1) => {
                let is_newer = order.is_gt() != is_reversed;
                if is_newer && differs(Ordering::Equal) && could_be_its_series(asked.0, ours.0) {
                    return Err(SERIES);
                }
            }
            Origin::Fact
                if asked.1 == Origin::Question
                    && products::readings(ours.0, asked.0).any(differs) =>
            {
                return Err(NO_PRODUCT);
            }
            _ => {}
        }
    }
    Ok(holds)
}

/// `None` unless `ours` is a library's, and `asked` is one release.
fn as_library(
    ours: (&str, Origin),
    asked: (&str, Origin),
    meter: &Meter,
) -> Option<Outcome<'static, Ordering>> {
    let Origin::Installed(Rules { scheme: Scheme::Library(ecosystem), .. }) = ours.1 else {
        return None;
    };
    parts::series(asked.0).is_none().then(|| {
        meter.spend(COMPARING_STEPS + COMPARING_STEPS_PER_BYTE * (ours.0.len() + asked.0.len()))?;
        ecosystem.order(ours.0, asked.0).ok_or(UNREADABLE)
    })
}

/// Whether `asked` is a series such as `3.x`, or could be the one that `installed` is in.
pub fn may_be_a_series(asked: &str, installed: &str) -> bool {
    parts::series(asked).is_some() || could_be_its_series(asked, installed)
}

/// As `3.0` could be that of 3.0.11, and not just the release 3.0.0.
fn could_be_its_series(asked: &str, installed: &str) -> bool {
    let (series, rest) = numbers::numbers(asked, ".");
    let installed = really(installed).unwrap_or(installed);
    let own = numbers::numbers(installed.split_once(':').map_or(installed, |it| it.1), ".").0;
    rest.is_empty() && series.len() < own.len().min(3) && own.starts_with(&series)
}

/// Whether an installed version is one that is written otherwise. A text with no digit, such as
/// "unknown", is no version, unless it is a system's code name. Any other that cannot be read may have been meant as this one.
pub fn equal<'a>(
    installed: (&'a [u8], Rules),
    asked: Value<'a>,
    meter: &Meter,
) -> Outcome<'a, bool> {
    let text = asked.text().unwrap_or_default();
    if installed.1.product == Product::System
        && text.first().is_some_and(u8::is_ascii_alphabetic)
        && as_version(text).is_none()
        && as_version(installed.0).is_some()
    {
        return Err(CODE_NAME);
    }
    if !may_be_equal(installed, text, meter)? && as_version(text).is_some_and(is_one_version) {
        return Ok(false);
    }
    match are(Ordering::is_eq, Value::Marked(installed.0, Mark::Version(installed.1)), asked, meter)
    {
        Err(Failure::OutOfRange(_))
            if as_version(installed.0).is_none() || !text.iter().any(u8::is_ascii_digit) =>
        {
            Ok(false)
        }
        is_equal => is_equal,
    }
}

/// A version that was copied from a sentence may have brought its full stop. Managers allow such an
/// end too, so it stays if the `other` has one.
fn without_full_stop<'a>(
    (text, origin): (&'a str, Origin),
    other: (&str, Origin),
) -> (&'a str, Origin) {
    let is_meant = !origin.may_omit(other.1) || other.0.ends_with('.') || other.0.contains(".-");
    (if is_meant { text } else { text.trim_end_matches('.') }, origin)
}

/// False for several versions in one text, one that breaks off, or a wildcard anywhere but at the end
/// of the numbers.
fn is_one_version(text: &str) -> bool {
    let text = parts::series(text).filter(|it| !it.contains('-')).unwrap_or(text).as_bytes();
    text.iter().all(|it| {
        it.is_ascii_alphanumeric() || matches!(it, b'.' | b'+' | b'-' | b'~' | b'_' | b':' | b'^')
    }) && !text.windows(3).any(|it| matches!(it, [b'.', b'x' | b'X', b'.']))
        && !matches!(text, [.., b'-' | b':'])
}

/// False if the two are certainly not the same version, going by their first numbers. It spares a
/// pass over all of a host's packages most of its cost.
fn may_be_equal(
    (left, rules): (&[u8], Rules),
    right: &[u8],
    meter: &Meter,
) -> Outcome<'static, bool> {
    meter.spend(2 + (left.len() + right.len()) / 16)?;
    let numbers = |text| {
        let text = without_epoch(text).unwrap_or(text);
        let length = text.iter().take_while(|it| it.is_ascii_digit() || **it == b'.').count();
        let numbers = text[..length].split(|it| *it == b'.').take_while(|it| !it.is_empty());
        numbers.take(3).map(|it| &it[it.iter().take_while(|it| **it == b'0').count()..])
    };
    let is_renumbered = |text: &[u8]| text.windows(6).any(|it| it == b"really");
    let is_date = |text| numbers(text).next().is_some_and(|it| it.len() == 8);
    Ok(numbers(left).zip(numbers(right)).all(|(ours, theirs)| ours == theirs)
        || rules.product != Product::Other
        || is_date(left) != is_date(right)
        || is_renumbered(left)
        || is_renumbered(right))
}

/// `text` after its epoch, if it has one.
pub fn without_epoch(text: &[u8]) -> Option<&[u8]> {
    const MAX_DIGITS: usize = 10;
    let digits = text.iter().take(MAX_DIGITS).take_while(|it| it.is_ascii_digit()).count();
    text[digits..].strip_prefix(b":")
}

fn compare(left: (&str, Origin), right: (&str, Origin)) -> Ordering {
    let scheme = match (left.1, right.1) {
        (Origin::Installed(Rules { scheme, .. }), _)
        | (_, Origin::Installed(Rules { scheme, .. }))
            if scheme != Scheme::Plain =>
        {
            scheme
        }
        _ => Scheme::shown_by(left.0).or(Scheme::shown_by(right.0)).unwrap_or(Scheme::Plain),
    };
    let (mut ours, mut theirs) =
        (Parts::of(left.0, left.1, scheme), Parts::of(right.0, right.1, scheme));
    let omits = [left.1.may_omit(right.1), right.1.may_omit(left.1)];
    if omits[0] {
        theirs.keep_only_what_is_in(&mut ours, scheme);
    }
    if omits[1] {
        ours.keep_only_what_is_in(&mut theirs, scheme);
    }
    let is_upstream = ours.revision.is_none() || theirs.revision.is_none();
    if scheme == Scheme::Kernel || is_upstream && (omits != [false; 2] || scheme == Scheme::Plain) {
        ours.spell_as_upstream(scheme);
        theirs.spell_as_upstream(scheme);
        if ours.is_long_form_of(&theirs) || theirs.is_long_form_of(&ours) {
            ours.upstream = theirs.upstream.clone();
        }
    }
    let [our_revision, their_revision] =
        [ours.revision, theirs.revision].map(|it| it.unwrap_or(""));
    deb_version::compare_versions(ours.epoch.unwrap_or("0"), theirs.epoch.unwrap_or("0"))
        .then_with(|| scheme.compare(&ours.upstream, &theirs.upstream))
        .then_with(|| scheme.compare(our_revision, their_revision))
}

fn read<'a>(value: Value<'a>, meter: &Meter) -> Outcome<'a, (&'a str, Origin)> {
    let (text, origin) = match value {
        Value::Version(text, origin) => return Ok((text, origin)),
        Value::Marked(text, Mark::Version(rules)) => (text, Origin::Installed(rules)),
        Value::Spelled(literal) => (literal.text.as_bytes(), Origin::Question),
        _ if let Some(text) = value.text() => (text, Origin::Fact),
        other => return Err(Failure::WrongType("version", other.kind(), None)),
    };
    meter.spend(1 + text.len() / 8)?;
    Ok((as_version(text).ok_or(UNREADABLE)?, origin))
}

/// A version must start with a digit, after any `v`, so that "unknown" does not sort as a very new
/// version. It must be ASCII, because `deb_version` panics on other text. A remark in brackets, as
/// in "5.17.11 (34827)", is no part of it.
pub fn as_version(text: &[u8]) -> Option<&str> {
    let text = text.trim_ascii_start();
    let text = text.strip_prefix(b"v").or(text.strip_prefix(b"V")).unwrap_or(text);
    let (text, rest) = text.split_at(text.iter().take_while(|it| it.is_ascii_graphic()).count());
    let is_version = text.first()?.is_ascii_digit()
        && (rest.trim_ascii_end().is_empty() || rest.starts_with(b" ("));
    str::from_utf8(text).ok().filter(|_| is_version)
}
