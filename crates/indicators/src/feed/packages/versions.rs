//! The versions in a table's cell, such as `1.2.3, 1.2.4`, `>= 2.0, < 2.15` or `1.0 to 1.4`.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use regex::{Captures, Regex};
use tallyproof_question::list::Bound;

use crate::regex;
use crate::start_of;

const VERSION: &str = r"[vV]?[0-9][0-9A-Za-z.:+~_!*-]*";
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
static SPAN: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"({VERSION})(?: (?:to|through|-) | ?[–—] ?)({VERSION})")));
/// As Maven writes a range.
static INTERVAL: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"^([\[(])({VERSION})?, ?({VERSION})?([\])])$")));
static WORD: LazyLock<Regex> =
    LazyLock::new(|| regex(r#"(?:[<>]=?|=)?\s*[^\s,;|<>="'`()\[\]]+|[<>=]+"#));
static ONE: LazyLock<Regex> = LazyLock::new(|| regex(&format!("^{VERSION}$")));

pub type Span = Vec<(Bound, String)>;

/// A version is meant if it is in any of them.
pub fn spans(cell: &str) -> Result<Vec<Span>> {
    if EVERY.contains(&&*cell.trim().to_lowercase()) {
        return Ok(vec![Span::new()]);
    }
    let text = SIGNS.iter().fold(cell.trim().to_owned(), |text, (from, to)| text.replace(from, to));
    let text = INTERVAL.replace(&text, as_signs);
    let text = SPAN.replace_all(&text, ">=$1 <=$2");
    let unclear =
        || format!("{:?} is neither versions nor a range such as `>=1.2 <1.4`", start_of(cell));
    let (mut spans, mut is_open) = (Vec::<Span>::new(), false);
    for alternative in text.split("||").flat_map(|it| it.split(" or ")) {
        for word in
            WORD.find_iter(alternative).map(|it| it.as_str().trim()).filter(|it| *it != "and")
        {
            let (bound, version) = Bound::starting(word).unwrap_or((Bound::Exactly, word));
            let version = version.trim().trim_end_matches('.');
            ensure!(ONE.is_match(version) && !version.ends_with(['+', '-']), unclear());
            let version = version.trim_start_matches(['v', 'V']);
            match (bound, spans.last_mut().filter(|_| is_open)) {
                (Bound::Before | Bound::UpTo, Some(span)) => span.push((bound, version.into())),
                (Bound::Exactly, _) => {
                    spans.push(one(version, word == cell.trim()).with_context(unclear)?)
                }
                _ => spans.push(vec![(bound, version.into())]),
            }
            ensure!(bound == Bound::Exactly || series(version).is_none(), unclear());
            is_open = matches!(bound, Bound::From | Bound::After);
        }
        is_open = false;
    }
    ensure!(!spans.is_empty(), unclear());
    Ok(spans)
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

fn as_signs(found: &Captures) -> String {
    let start = found.get(2).map(|it| [if &found[1] == "[" { ">=" } else { ">" }, it.as_str()]);
    let end = found.get(3).map(|it| [if &found[4] == "]" { " <=" } else { " <" }, it.as_str()]);
    start.into_iter().chain(end).flatten().collect()
}

fn series(version: &str) -> Option<&str> {
    let numbers = version.trim_end_matches(['x', 'X', '*', '.']);
    (version[numbers.len()..].starts_with('.')).then_some(numbers)
}

fn one(version: &str, is_alone: bool) -> Result<Span> {
    if let Some(series) = series(version) {
        let (start, last) = series.split_at(series.rfind('.').map_or(0, |it| it + 1));
        let next = format!("{start}{}", u64::from(last.parse::<u32>()?) + 1);
        return Ok(vec![(Bound::From, series.into()), (Bound::Before, next)]);
    }
    let numbers = |it: &str| it.split('.').map(str::parse).collect::<Result<Vec<u64>, _>>().ok();
    if let Some(((first, _), (_, last))) = version.split_once('-').zip(version.rsplit_once('-'))
        && let Some((first, last)) = numbers(first).zip(numbers(last))
        && (first.len() == last.len() || first[0] == last[0])
        && first < last
    {
        bail!("it may be one version or a range");
    }
    // A spreadsheet may have made `1,5` of 1.5.
    ensure!(is_alone || version.contains('.') || version.len() > 4, "it may have a decimal comma");
    Ok(vec![(Bound::Exactly, version.into())])
}
