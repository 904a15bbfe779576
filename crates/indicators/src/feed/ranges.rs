//! Ranges of addresses that a feed writes as several words, cells or members.

use std::borrow::Cow;
use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use tallyproof_question::list::ListKind;
use tallyproof_question::spelling::{Addresses, refang};

use super::labels::words_of;
use super::signs::{DOT, Sign};
use super::{Doubt, Entry, Kind, regex};

/// Two listed addresses may bound a smaller block by chance.
const LEAST_BLOCK: u128 = 16;
/// Two addresses that are nearer than this may be the ends of a range, though they bound no block.
const NEAR: u128 = 1 << 16;
/// What may stand between the ends of a range. A dash that starts a line is a bullet.
pub const THROUGH: &str =
    r"[^\S\r\n]*(?:[-‐‑‒–—−~…]|--|\.\.\.?)\s*|\s+(?i:to|through|thru|until)\s+";

static TWO_ENDS: LazyLock<Regex> = LazyLock::new(|| {
    let address = format!("{}|[[:xdigit:]]{{4}}:[[:xdigit:]:]{{1,35}}", ipv4());
    regex(&format!("({address})({THROUGH})({address})"))
});
/// `203.0.113.64-127`, or `203.0.113.[64-127]`.
static LAST_NUMBERS: LazyLock<Regex> = LazyLock::new(|| {
    let start = format!("(?:[0-9]+{DOT}){{3}}");
    regex(&format!(r"({start})\[?([0-9]+)[-–~]([0-9]+)\]?($|[^\w.\[-]|\.(?:$|\s))"))
});
static WITH_MASK: LazyLock<Regex> = LazyLock::new(|| {
    let mask = format!("(?:255|0){DOT}[0-9]+{DOT}[0-9]+{DOT}[0-9]+");
    let between = r#"[\s,;|"/(]+(?i:(?:subnet |net)?mask[\s:=]+)?"#;
    regex(&format!(
        r"({})(?:{between}({mask})|(?:[ \t]+/ ?|/ |\[/\]|[ \t]*[(\[]/)([0-9]{{1,2}})($|[^\w.\[/:-]))",
        ipv4()
    ))
});
/// A registry's record of a delegation gives a count of addresses, or for IPv6 a length.
static DELEGATION: LazyLock<Regex> =
    LazyLock::new(|| regex(r"(ipv[46]\|)([[:xdigit:].:]+)\|([0-9]+)\|"));
/// A line that is one label and its value, as in YAML, XML, a device's settings or a report.
static LABELLED: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"^[^\w]*((?:[A-Za-z][\w-]*[^\w:]*:?[^\w:]*)+?)\b([0-9][0-9.\[\]]*?|[[:xdigit:]]*:[[:xdigit:]:]+)(?:</.*|[^\w:]*)$",
    )
});
/// Such a label can only be of a range's end.
static PLAIN_END: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "^(?:(?:set|ip|range) ?)*(?:start|begin|first|end|stop|last)(?:ing)?(?: ?(?:ip|addr|address|range))*$",
    )
});
/// What may make a range of the address before it: a length, another address, or a last number.
static REST: LazyLock<Regex> = LazyLock::new(|| {
    let address = r"[[:xdigit:].:\[\]]{6,50}[[:xdigit:]]";
    regex(&format!(r"^(?:(/[0-9]+)|(?:{THROUGH})(?:({address})|([0-9]+)\s*$))(?:$|[[:^alnum:]])"))
});
static END_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "(?:^| )(?:ip)?(?:(start|begin|first|from|low|min)|end|stop|last|to|high|max)(?:ip|ing)?(?: |$)",
    )
});
/// These also label two hosts that have talked.
static FROM_LABEL: LazyLock<Regex> = LazyLock::new(|| regex("^from(?: ?ip| addr(?:ess)?)?$"));
static HOST_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    regex("(?:^| )(?:src|source|dst|dest|destination|client|server|local|remote)(?:ip)?(?: |$)")
});
static LENGTH_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    regex("^(?:(?:cidr|prefix|(?:sub)?net|(?:subnet |net)?mask|netblock) ?(?:len|length|bits)?)$")
});

fn ipv4() -> String {
    format!("[0-9]+(?:{DOT}[0-9]+){{3}}")
}

/// Writes each range in a tidy text as one word.
pub fn as_words(text: &str) -> Cow<'_, str> {
    if ![&TWO_ENDS, &LAST_NUMBERS, &WITH_MASK, &DELEGATION].iter().any(|it| it.is_match(text)) {
        return text.into();
    }
    let or_as_it_is = |found: &Captures, range: Option<String>, after: &str| {
        let range = range.filter(|it| Addresses::parse(it).is_some());
        range.map_or_else(|| found[0].into(), |it| it + after)
    };
    let text = TWO_ENDS.replace_all(text, |it: &Captures| {
        let range = format!("{}-{}", &it[1], &it[3]);
        // A dash or `to` also stands between two hosts that have talked, or in a list.
        let most = if it[2].trim().eq_ignore_ascii_case("to") { 1 << 8 } else { NEAR };
        let is_one = Addresses::parse(&range).is_some_and(|it| span(&it) < most || is_block(&it));
        or_as_it_is(it, is_one.then_some(range), "")
    });
    let text = LAST_NUMBERS.replace_all(&text, |it: &Captures| {
        or_as_it_is(it, Some(format!("{0}{1}-{0}{2}", &it[1], &it[2], &it[3])), &it[4])
    });
    let text = WITH_MASK.replace_all(&text, |it: &Captures| match it.get(2) {
        Some(mask) => {
            or_as_it_is(it, length_of(mask.as_str()).map(|bits| format!("{}/{bits}", &it[1])), "")
        }
        None => {
            // A port may follow a slash too.
            let prefix = format!("{}/{}", &it[1], &it[3]);
            or_as_it_is(it, (!has_host_bits(&prefix)).then_some(prefix), &it[4])
        }
    });
    let text = DELEGATION.replace_all(&text, |it: &Captures| {
        let range = || match (it[2].parse().ok()?, it[3].parse::<u32>().ok()?) {
            (IpAddr::V4(first), count) => {
                let last = first.to_bits().checked_add(count.checked_sub(1)?)?;
                Some(format!("{}{first}-{}|", &it[1], std::net::Ipv4Addr::from_bits(last)))
            }
            (first, length) => Some(format!("{}{first}/{length}|", &it[1])),
        };
        range().unwrap_or_else(|| it[0].into())
    });
    text.into_owned().into()
}

/// Joins a range whose parts are on lines of their own, each after its label.
#[derive(Default)]
pub struct AcrossLines {
    /// The last line with a label and one address: its number, and those two.
    open: Option<(usize, String, String)>,
}

impl AcrossLines {
    /// Other members may stand between the two parts.
    const MOST_LINES_APART: usize = 4;

    /// The `entries` must end with those of this line.
    pub fn note(&mut self, number: usize, line: &str, entries: &mut Vec<Entry>) {
        let open = self.open.take().filter(|it| number - it.0 <= Self::MOST_LINES_APART);
        let has_address =
            entries.last().is_some_and(|it| it.line == Some(number) && it.kind == Kind::Address);
        let may_be_one = (has_address || open.is_some()) && !line.starts_with(char::is_numeric);
        let Some(field) = may_be_one.then(|| LABELLED.captures(line)).flatten() else {
            return self.open = open;
        };
        let (label, value) = (words_of(&field[1]), refang(&field[2]).to_string());
        if !open.as_ref().is_some_and(|it| Self::join(it, (number, &label, &value), entries)) {
            self.open = if has_address { Some((number, label, value)) } else { open };
        }
    }

    fn join(
        open: &(usize, String, String),
        own: (usize, &str, &str),
        entries: &mut Vec<Entry>,
    ) -> bool {
        let fields = [(open.1.as_str(), open.2.as_str().into()), (own.1, own.2.into())];
        let range = by_labels(&fields).filter(|it| !has_host_bits(it));
        let all = range.as_deref().and_then(Addresses::parse);
        // A range of one address has its entry, and neither of its ends is the next range's.
        if all.as_ref().is_some_and(|it| span(it) == 0) {
            return true;
        }
        let usual = range.and_then(|it| ListKind::Addresses.usual(&it).ok());
        let Some((all, usual)) = all.zip(usual) else { return false };
        let is_sure = usual.contains('/') && is_block(&all)
            || fields.iter().all(|it| PLAIN_END.is_match(it.0));
        let start = entries.iter().rposition(|it| it.line < Some(open.0)).map_or(0, |at| at + 1);
        if is_sure {
            let ends = fields.map(|it| ListKind::Addresses.usual(&it.1).ok());
            let is_end = |it: &mut Entry| ends.iter().flatten().any(|end| *end == it.value);
            entries.extract_if(start.., is_end).for_each(drop);
        } else if !is_near(&all) {
            return false;
        }
        let kind = if is_sure { Kind::Address } else { Kind::Doubtful(Doubt::Range) };
        // Entries stay in the order of their lines, and each line that was read keeps one.
        let entry = |line| Entry { line: Some(line), ..Entry::new(kind.clone(), &usual) };
        entries.insert(start, entry(open.0));
        entries.extend(is_sure.then(|| entry(own.0)));
        true
    }
}

/// The range that this address may be the start of.
pub fn begun_by(sign: &Sign) -> Option<String> {
    let may_be_one = sign.is_address && !sign.before.ends_with("//") && REST.is_match(sign.after);
    let (first, rest) = (sign.written, may_be_one.then(|| REST.captures(sign.after))??);
    let range = match [1, 2, 3].map(|at| rest.get(at).map(|it| it.as_str())) {
        [Some(length), ..] => format!("{first}{length}"),
        [_, Some(last), _] => format!("{first}-{last}"),
        [.., number] => format!("{first}-{}{}", first.trim_end_matches(char::is_numeric), number?),
    };
    Addresses::parse(&range).map(|_| range)
}

/// Of a netmask, or of its inverse as routers write it.
fn length_of(mask: &str) -> Option<u32> {
    let mask = refang(mask).parse::<std::net::Ipv4Addr>().ok()?.to_bits();
    let mask = if mask.leading_zeros() > 0 && mask != 0 { !mask } else { mask };
    (mask != 0 && mask.leading_ones() == mask.count_ones()).then(|| mask.count_ones())
}

/// Whether the address before the slash is not the first of its prefix.
pub fn has_host_bits(prefix: &str) -> bool {
    let own = prefix.split_once('/').and_then(|it| Addresses::parse(it.0));
    own.zip(Addresses::parse(prefix)).is_some_and(|(own, all)| own.first != all.first)
}

/// Adds a doubt for each two addresses that [`as_words`] has left with a dash or `to` between them.
pub fn doubt_the_rest(text: &str, found: &mut Vec<Entry>) {
    let taken = found.iter().filter(|it| it.kind == Kind::Address).map(|it| &*it.value);
    if taken.clone().nth(1).is_none() {
        return;
    }
    let taken = HashSet::<_>::from_iter(taken);
    let usual = |text: &str| ListKind::Addresses.usual(text).ok();
    let as_range = |it: Captures| {
        let [first, last] = [1, 3].map(|at| usual(&it[at]).filter(|it| taken.contains(&**it)));
        let range = usual(&format!("{}-{}", first?, last?)).filter(|it| !taken.contains(&**it))?;
        Some(Entry::new(Kind::Doubtful(Doubt::Range), &range))
    };
    let doubts = Vec::from_iter(TWO_ENDS.captures_iter(text).filter_map(as_range));
    found.extend(doubts);
}

/// Joins the range that one line, row or object gives in parts. `fields` are its labels and values.
/// Unless it `is_a_row`, two addresses with no labels are just a short list.
pub fn join(found: &mut Vec<Entry>, fields: &[(&str, Cow<'_, str>)], is_a_row: bool) {
    if found.iter().any(|it| matches!(it.kind, Kind::PerhapsRange | Kind::Doubtful(Doubt::Range))) {
        return;
    }
    let addresses = Vec::from_iter(found.iter().filter(|it| it.kind == Kind::Address));
    let by_form = || {
        let [first, last] = addresses[..] else { return None };
        Some(format!("{}-{}", first.value, last.value))
    };
    let labelled = by_labels(fields).filter(|_| !addresses.is_empty());
    let is_labelled = labelled.is_some();
    let Some(range) = labelled.or_else(by_form) else { return };
    let Some(all) = Addresses::parse(&range).filter(|it| span(it) > 0) else { return };
    let Ok(usual) = ListKind::Addresses.usual(&range) else { return };
    let has = |label: &Regex| fields.iter().any(|it| label.is_match(&words_of(it.0)));
    if is_block(&all) || is_labelled && (range.contains('/') || !has(&FROM_LABEL)) {
        let is_end = |it: &Entry| {
            it.kind == Kind::Address && range.split(['-', '/']).any(|end| end == it.value)
        };
        if let Some(at) = found.iter().position(is_end) {
            found.retain(|it| !is_end(it));
            found.insert(at, Entry::new(Kind::Address, &usual));
        }
    } else if is_labelled {
        found.push(Entry::new(Kind::Doubtful(Doubt::Range), &usual));
    } else if is_a_row && !has(&HOST_LABEL) {
        found.push(Entry::new(Kind::PerhapsRange, &usual));
    }
}

/// Whether these labels have one for each end of a range.
pub fn are_ends(labels: &[String]) -> bool {
    let is_start = |it: &String| Some(END_LABEL.captures(&words_of(it))?.get(1).is_some());
    HashSet::<_>::from_iter(labels.iter().filter_map(is_start)).len() == 2
}

pub fn is_near(range: &Addresses) -> bool {
    span(range) < NEAR
}

fn by_labels(fields: &[(&str, Cow<'_, str>)]) -> Option<String> {
    let (mut first, mut last, mut other, mut length) = (None, None, None, None);
    for (label, value) in fields {
        let (label, value) = (words_of(label), value.trim());
        let bits = || value.trim_start_matches('/').parse().ok().or_else(|| length_of(value));
        if let Some(bits) = LENGTH_LABEL.is_match(&label).then(bits).flatten() {
            length = Some(bits).filter(|it| *it > 0);
        } else if let Some(address) = Addresses::parse(value).filter(|it| span(it) == 0) {
            let end = match END_LABEL.captures(&label).filter(|_| !label.contains("seen")) {
                Some(word) if word.get(1).is_some() => &mut first,
                Some(_) => &mut last,
                None => &mut other,
            };
            end.get_or_insert(address.first);
        }
    }
    match (first, last) {
        (Some(first), Some(last)) => Some(format!("{first}-{last}")),
        _ => Some(format!("{}/{}", first.or(other)?, length?)),
    }
}

/// One less than the number of addresses.
pub fn span(range: &Addresses) -> u128 {
    number(range.last).saturating_sub(number(range.first))
}

/// Whether it is a prefix, or runs from the start of one /24 to the end of another nearby.
fn is_block(range: &Addresses) -> bool {
    let (first, span) = (number(range.first), span(range));
    let is_prefix = span & span.wrapping_add(1) == 0 && first & span == 0;
    let is_round =
        first % 256 == 0 && span % 256 == 255 && (span < 1 << 24 || range.first.is_ipv6());
    first != 0 && span >= LEAST_BLOCK - 1 && (is_prefix || is_round)
}

fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(it) => it.to_bits().into(),
        IpAddr::V6(it) => it.to_bits(),
    }
}
