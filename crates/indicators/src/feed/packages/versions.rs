//! The versions in a table's cell, such as `1.2.3, 1.2.4`, `>= 2.0, < 2.15` or `1.0 to 1.4`.
//!
//! A cell mixes the notations of several ecosystems with prose, so no one ecosystem's parser fits.
//! It is read to its last character, or it is refused.

use std::cmp::Ordering;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use regex::{Captures, Regex};
use tallyproof_question::list::{Bound, UNKNOWN_VERSION};
use tallyproof_question::{Ecosystem, Scheme, compare_versions};

use super::super::spans::{Limit, Span, numbers, unknown};
use crate::regex;
use crate::start_of;

/// A colon comes only after an epoch.
const VERSION: &str = r"[vV]?(?:[0-9]+:)?[0-9][0-9A-Za-z.+~_!*-]*";
const EVERY: [&str; 5] = ["", "*", "all", "any", "all versions"];
/// How people and spreadsheets write the signs.
const SIGNS: [(&str, &str); 6] = [
    ("≥", ">="),
    ("≤", "<="),
    ("==", "="),
    ("before ", "<"),
    ("prior to ", "<"),
    ("up to and including ", "<="),
];
/// As Maven writes a range, or a single version.
static INTERVAL: LazyLock<Regex> = LazyLock::new(|| {
    regex(&format!(
        r"\[\s*({VERSION})\s*\]|([\[(\]])\s*({VERSION})?\s*,\s*({VERSION})?\s*([\])\[])"
    ))
});
/// What ends an alternative, or a comma, or else a version with what stands before it.
static PART: LazyLock<Regex> = LazyLock::new(|| {
    let through = r"\s+(?:to|through|-)\s+|\s*[–—]\s*";
    regex(&format!(
        r"^(?:({through})?\s*([<>]?=?)\s*({VERSION})|\s*(?:(\|\|?|;|or\b|<br ?/?>)|,|and\b))"
    ))
});
static ONE: LazyLock<Regex> = LazyLock::new(|| regex(&format!("^{VERSION}$")));
static SERIES: LazyLock<Regex> = LazyLock::new(|| regex(r"^([0-9]+(?:\.[0-9]+)*)(?:\.[xX*])+$"));
/// A stray wildcard or end, or a date that a spreadsheet has made of a version.
static NO_VERSION: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"\*|\.\.|[.0-9][xX](?:$|[.-])|[+~-]$|^[0-9]{4}-[0-9]{2}-[0-9]{2}|^[0-9]+-[A-Z][a-z]{2}$")
});

/// A version is meant if it is in any of them.
pub fn spans(cell: &str, scheme: Scheme) -> Result<Vec<Span>> {
    if let Some(rest) =
        cell.trim().strip_suffix(UNKNOWN_VERSION).and_then(|it| it.strip_suffix('='))
        && !rest.contains(UNKNOWN_VERSION)
    {
        return Ok(spans(rest, scheme)?.into_iter().map(unknown).collect());
    } else if mean_every(cell) {
        return Ok(vec![Span::new()]);
    }
    read(cell.trim(), scheme).with_context(|| {
        format!("{:?} is neither versions nor a range such as `>=1.2 <1.4`", start_of(cell))
    })
}

pub fn mean_every(cell: &str) -> bool {
    EVERY.contains(&&*cell.trim().to_lowercase())
}

pub fn is_zero(version: &str) -> bool {
    numbers(version.trim_start_matches(['v', 'V'])).is_some_and(|it| it.iter().all(|it| *it == 0))
}

/// Whether a text that nothing labels is likely to give versions.
pub fn are_in(cell: &str) -> bool {
    static START: LazyLock<Regex> = LazyLock::new(|| regex(r"^\W*[vV]?[0-9]+\.[0-9xX*]"));
    START.is_match(cell)
}

/// Whether a text makes a range of a version that stands in another cell.
pub fn is_a_sign(cell: &str) -> bool {
    static SIGN: LazyLock<Regex> = LazyLock::new(|| {
        let side =
            "before|after|prior|previous|earlier|later|older|newer|below|above|lower|higher|up to";
        let than = "(?:less|greater) ?than[ a-z]*|[lg](?:te?|e)";
        regex(&format!(
            "(?i)^(?:[<>≤≥^~][= ]*|=[<>]|{than}|\
             (?:(?:and|or|all|any|versions?) )*(?:{side})(?: (?:to|than|and|including|versions?))*)$"
        ))
    });
    SIGN.is_match(cell)
}

/// The cell of the versions that one fix mends. Several fixes do not say where each one's branch begins.
pub fn before_fix(cell: &str) -> Result<String> {
    let fix = cell.trim_start_matches(['>', '=', '≥', ' ']).trim_end_matches('+');
    ensure!(
        ONE.is_match(fix),
        "{:?} is not one fixed version: give the affected ones, such as `<1.2 || >=2.0 <2.3`",
        start_of(cell)
    );
    Ok(format!("<{fix}"))
}

fn read(cell: &str, scheme: Scheme) -> Result<Vec<Span>> {
    let mut all = Vec::new();
    for terms in alternatives(&with_signs(cell)?, scheme)? {
        all.extend(paired(terms, scheme)?);
    }
    ensure!(!all.is_empty(), "it has no version");
    // A spreadsheet may have made `1,5` of 1.5.
    let is_a_number =
        |it: &Span| matches!(&it[..], [(Bound::Exactly, it)] if it.len() < 5 && !it.contains('.'));
    ensure!(all.len() == 1 || !all.iter().any(is_a_number), "it may have a decimal comma");
    // In `<2.3.1, <2.12.2`, each has its own branch, whose start is not said.
    for (at, open) in all.iter().enumerate().filter(|it| is_open(it.1)) {
        let mut others = all.iter().enumerate().filter(|it| it.0 != at);
        ensure!(others.all(|it| are_apart(open, it.1, scheme)), "its parts overlap");
    }
    Ok(all)
}

/// With no brackets and no quotes, unless some are left over.
fn with_signs(cell: &str) -> Result<String> {
    let mut is_clear = true;
    let text = INTERVAL.replace_all(cell, |it: &Captures| {
        if let Some(one) = it.get(1) {
            return format!("||={}||", one.as_str());
        }
        let start = it.get(3).map(|own| [if &it[2] == "[" { ">=" } else { ">" }, own.as_str()]);
        let end = it.get(4).map(|own| [if &it[5] == "]" { " <=" } else { " <" }, own.as_str()]);
        is_clear &= start.is_some() || end.is_some();
        is_clear &= start.is_none() || end.is_none() || [&it[2], &it[5]] != ["(", ")"];
        format!("||{}||", String::from_iter(start.into_iter().chain(end).flatten()))
    });
    ensure!(is_clear, "its brackets may hold a range, or a list");
    let inside = |(open, close)| text.strip_prefix(open)?.strip_suffix(close);
    let text = [('[', ']'), ('(', ')')].into_iter().find_map(inside).unwrap_or(&text);
    let text = text.replace(['"', '\'', '`'], " ");
    Ok(SIGNS.iter().fold(text, |text, (from, to)| text.replace(from, to)))
}

/// The terms of each. One that the words join to the one before it is in the same span.
fn alternatives(text: &str, scheme: Scheme) -> Result<Vec<Vec<Span>>> {
    let (mut all, mut terms) = (Vec::new(), Vec::<Span>::new());
    let (mut rest, mut follows_a_version) = (text.trim_end(), false);
    while !rest.is_empty() {
        let part =
            PART.captures(rest).with_context(|| format!("{:?} is left over", start_of(rest)))?;
        rest = &rest[part[0].len()..];
        let Some(version) = part.get(3) else {
            all.extend(part.get(4).map(|_| std::mem::take(&mut terms)));
            follows_a_version = false;
            continue;
        };
        let bound = Bound::starting(&part[2]).map_or(Bound::Exactly, |it| it.0);
        let version = usual(bound, version.as_str(), scheme)?;
        let is_through = part.get(1).is_some();
        let end = match bound {
            Bound::Exactly if is_through => Some(Bound::UpTo),
            _ => Some(bound).filter(|it| is_upper(*it)),
        };
        let before = terms.last_mut().filter(|it| follows_a_version && it.len() == 1);
        match (before, end) {
            // `1.0 to 1.4`, `2.0 before 2.15` and `5.3.x before 5.3.18`.
            (Some(span), Some(end))
                if span[0].0 == Bound::Exactly || is_through && is_lower(span[0].0) =>
            {
                span[0].0 = if is_lower(span[0].0) { span[0].0 } else { Bound::From };
                span.push((end, version));
                ensure!(are_in_order(&span[0], &span[1], scheme), "it ends before it starts");
            }
            _ if is_through => bail!("a range lacks an end"),
            _ => terms.push(vec![(bound, version)]),
        }
        follows_a_version = true;
    }
    all.push(terms);
    Ok(all)
}

/// Joins each lower bound to the upper one after it, or else to the one before it, as pip prints them.
fn paired(mut terms: Vec<Span>, scheme: Scheme) -> Result<Vec<Span>> {
    for is_reversed in [false, true] {
        let mut joined = Vec::<Span>::new();
        for term in terms {
            let pair = joined.last().map(|it| if is_reversed { (&term, it) } else { (it, &term) });
            match pair.map(|it| (&it.0[..], &it.1[..])) {
                Some(([start], [end])) if is_lower(start.0) && is_upper(end.0) => {
                    if are_in_order(start, end, scheme) {
                        let span = vec![start.clone(), end.clone()];
                        joined.pop();
                        joined.push(span);
                    } else {
                        joined.push(term);
                    }
                }
                _ => joined.push(term),
            }
        }
        terms = joined;
    }
    let is_inverted = |it: &[Span]| matches!((&it[0][..], &it[1][..]), ([start], [end]) if is_lower(start.0) && is_upper(end.0));
    ensure!(!terms.windows(2).any(is_inverted), "it ends before it starts");
    Ok(terms)
}

/// As an entry has it. A series ends in `.x`, so it takes in its own pre-releases and not the next one's.
fn usual(bound: Bound, written: &str, scheme: Scheme) -> Result<String> {
    let version = written.trim_start_matches(['v', 'V']).trim_end_matches('.');
    if let Some(series) = SERIES.captures(version) {
        return Ok(format!("{}.x", &series[1]));
    }
    let is_one = !NO_VERSION.is_match(version) || scheme_has_free_form(scheme, version);
    ensure!(
        is_one && compare_versions(scheme, version, version).is_some(),
        "{:?} is no version there",
        start_of(version)
    );
    let mut pieces = version.split(['-', '~']).map(|it| numbers(it.trim_start_matches(['v', 'V'])));
    if let Some(first) = pieces.next().flatten().filter(|_| bound == Bound::Exactly) {
        let could_end = |it: Vec<u64>| (first.len() == it.len() || first[0] == it[0]) && first < it;
        ensure!(!pieces.flatten().any(could_end), "it may be one version or a range");
    }
    // To npm, `1.4` is every 1.4.x. Elsewhere a host fails if it matters which is meant.
    let is_npms_series = scheme == Scheme::Library(Ecosystem::Npm)
        && !matches!(bound, Bound::From | Bound::Before)
        && numbers(version).is_some_and(|it| it.len() < 3);
    Ok(if is_npms_series { format!("{version}.x") } else { version.into() })
}

/// A distribution's versions may have letters anywhere, as OpenSSL's `1.1.1x-1` has.
fn scheme_has_free_form(scheme: Scheme, version: &str) -> bool {
    !matches!(scheme, Scheme::Library(_))
        && !NO_VERSION.is_match(&version.replace(['x', 'X'], "y"))
        && !version.to_lowercase().contains(".x")
}

fn is_lower(bound: Bound) -> bool {
    matches!(bound, Bound::From | Bound::After)
}

fn is_upper(bound: Bound) -> bool {
    matches!(bound, Bound::Before | Bound::UpTo)
}

fn is_open(span: &Span) -> bool {
    matches!(span[..], [(bound, _)] if bound != Bound::Exactly)
}

/// Whether some version is from `start` on, and not past `end`.
fn are_in_order(start: &Limit, end: &Limit, scheme: Scheme) -> bool {
    let is_strict = start.0 == Bound::After || end.0 == Bound::Before;
    match order(&start.1, &end.1, scheme) {
        Some(Ordering::Equal) => {
            !is_strict || start.1 != end.1 && [start, end].iter().any(|it| it.1.ends_with(".x"))
        }
        order => order != Some(Ordering::Greater),
    }
}

/// Two that are open towards each other, and meet, would be every version.
fn are_apart(open: &Span, other: &Span, scheme: Scheme) -> bool {
    let ends = [other.first(), other.last()];
    let (start, end) = match open[0].0 {
        bound if is_lower(bound) => (Some(&open[0]), ends[1].filter(|it| !is_lower(it.0))),
        _ => (ends[0].filter(|it| !is_upper(it.0)), Some(&open[0])),
    };
    start.zip(end).is_some_and(|(start, end)| {
        !(are_in_order(start, end, scheme) || is_open(other) && start.1 == end.1)
    })
}

/// A series is equal to each version in it.
fn order(left: &str, right: &str, scheme: Scheme) -> Option<Ordering> {
    let leading = |it: &str| {
        let end = it.find(|it: char| it != '.' && !it.is_ascii_digit()).unwrap_or(it.len());
        numbers(it[..end].trim_end_matches('.'))
    };
    if !left.ends_with(".x") && !right.ends_with(".x") {
        return compare_versions(scheme, left, right);
    }
    let (left, right) = (leading(left)?, leading(right)?);
    let shared = left.len().min(right.len());
    Some(left[..shared].cmp(&right[..shared]))
}
