//! The addresses and domains in a feed.
//!
//! A file's name has the form of a domain, a version that of an address, and reports link to their
//! sources. So whether a word is taken also goes by its [`Place`], and by whether it is defanged.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::LazyLock;

use regex::{Match, Regex};
use tallyproof_question::list::{ListKind, host_in};
use tallyproof_question::spelling::{Addresses, has_real_ending, refang};
use url::Url;

use super::labels::Place;
use super::signs::{signs_in, tidy};
use super::{Entry, Kind, ranges, regex, sites};

/// With no label, `198.51.100.9/7` is likelier to be a link than a prefix wider than this.
const WIDEST_ROUND_A_HOST: u128 = 1 << 24;
/// Reports that defang often leave out a link's scheme.
const WIDEST_ROUND_A_DEFANGED_HOST: u128 = 1 << 16;
const VERSION_WORDS: [&str; 5] = ["version", "versions", "ver", "build", "firmware"];

/// A link runs on through the marks that part other words.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    let ends = r#"\s,;|"'“”„«»<>`()，、；：（）【】「」→"#;
    regex(&format!(r"[^{ends}‘’{{}}^=/]+(?:/[^{ends}]*)?"))
});
static LIKE_AN_ADDRESS: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^(?:\d{1,3}\.){3}\d{1,3}(?:/\d+)?$"));
/// With the slips that reports make in one.
static SCHEME: LazyLock<Regex> =
    LazyLock::new(|| regex(r"(?i)^[^/\\.]*(?:\w\w\W?:/{2,}|(?:https?|ftp)(?::[/\\]+|//))"));
/// What stands for the unknown start of a domain, up to the first letter of the rest.
static UNKNOWN_START: LazyLock<Regex> =
    LazyLock::new(|| regex(r"(?:(?:<[\w -]{3,}>|\{[\w -]*\}|%[sd])(?:\[\.\]|[.-])|\*-)\w"));
/// Windows writes `example.com@SSL@443`, where a browser would see a user's name.
static WEBDAV_PORT: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^([^/\\@]+)(?:@(?i:ssl)|@[0-9]{1,5})+($|[/\\])"));

/// A word of a feed, and what is round it.
#[derive(Clone, Copy)]
struct Word<'a> {
    written: &'a str,
    place: Place,
    habit: Habit,
    /// Its line or cell has no plain words.
    is_alone: bool,
}

/// Whether a feed defangs what it warns of. If so, a domain that it leaves whole in a sentence
/// is not one of those.
#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    Defangs,
    Plain,
}

impl Habit {
    pub fn of(feed: &str) -> Self {
        let defanged = feed.matches("[.]").count() + feed.matches("hxxp").count();
        // One defanged word in a long list of plain links is no habit.
        if defanged > 0 && 4 * defanged >= feed.matches("http").count() {
            Self::Defangs
        } else {
            Self::Plain
        }
    }
}

/// Every address and domain in a line, a cell or a value. Without a `place`, it goes by the text.
pub fn found_in(text: &str, place: Option<Place>, habit: Habit) -> Vec<Entry> {
    if !text.contains(['.', ':', '。']) && !text.contains("dot") && !text.contains("DOT") {
        return Vec::new();
    }
    let text = tidy(text);
    let text = ranges::as_words(&text);
    let words = || WORD.find_iter(&text).filter(|it| it.as_str().contains(char::is_alphanumeric));
    let rests =
        BTreeMap::from_iter(UNKNOWN_START.find_iter(&text).map(|it| (it.end() - 1, it.start())));
    let is_alone = words().all(|it| it.as_str().contains(['.', '。']));
    let mut last = "";
    let in_word = |(at, span): (usize, Match<'_>)| {
        let (written, span) = (&text[span.range()], span.range());
        let previous = std::mem::replace(&mut last, written);
        let before = previous.trim_end_matches([':', '.']);
        let is_first = at == 0 || at == 1 && previous.parse::<IpAddr>().is_ok();
        let place = match place {
            _ if VERSION_WORDS.iter().any(|it| it.eq_ignore_ascii_case(before)) => Place::Aside,
            Some(place) => place,
            None if is_markups_link(&text[..span.start], written) => Place::Aside,
            None if is_first => Place::First,
            None if before.eq_ignore_ascii_case("url")
                && LIKE_AN_ADDRESS.is_match(&refang(written)) =>
            {
                Place::Link
            }
            None => Place::AmongWords,
        };
        let word = Word { written, place, habit, is_alone };
        let mut found = word.whole().map_or_else(|| word.parts(), |it| vec![it]);
        for entry in &mut found {
            if let Kind::BareLink { has_path } = entry.kind
                && previous.ends_with(':')
                && Place::after_cell(before).is_some_and(Place::is_labelled)
            {
                entry.kind = Kind::of_link(has_path);
            }
        }
        let is_at_start = |(_, &start): (_, &usize)| {
            !text.get(span.start..start).is_some_and(|it| it.contains('.'))
        };
        let is_part = rests.range(span.clone()).next().is_some_and(is_at_start)
            && found.first().is_some_and(|it| it.kind.list() == Some(ListKind::Domains));
        if is_part { vec![word.left_out(Kind::Unread)] } else { found }
    };
    let mut found = Vec::from_iter(words().enumerate().flat_map(in_word));
    ranges::doubt_the_rest(&text, &mut found);
    found
}

/// Whether a report's markup links to it, for its reader to follow or to name an XML namespace.
fn is_markups_link(before: &str, word: &str) -> bool {
    static BEFORE: LazyLock<Regex> =
        LazyLock::new(|| regex(r#"(?:\]\(|xmlns[\w:.-]*=["']|[<:]Reference>)$"#));
    // In a path, brackets may also stand round a part that varies.
    static ASCIIDOC: LazyLock<Regex> =
        LazyLock::new(|| regex(r"^\w+://[^\[/]+(?:\[[a-zA-Z]|[^\[?]*\[(?:[A-Z][a-z][^/]*)?$)"));
    (word.starts_with("http://") || word.starts_with("https://"))
        && (BEFORE.is_match(before) || ASCIIDOC.is_match(word))
}

/// Without the bullets, brackets and punctuation round it, but for those that are `kept`.
fn trimmed<'a>(word: &'a str, kept_first: &str, kept_last: &str) -> &'a str {
    word.trim_start_matches(|it: char| !is_letter(it) && !kept_first.contains(it))
        .trim_end_matches(|it: char| !is_letter(it) && !kept_last.contains(it))
}

fn is_letter(letter: char) -> bool {
    letter.is_alphanumeric() || letter == char::REPLACEMENT_CHARACTER
}

impl Word<'_> {
    /// If it is one address, range, domain or link.
    fn whole(self) -> Option<Entry> {
        if !self.written.contains(['.', ':', '。']) {
            return None;
        }
        let plain = refang(self.written).replace(r"\.", ".");
        // As npm writes a package of its maker's.
        if plain.starts_with('@') && plain.contains('/') {
            return Some(self.left_out(Kind::Mentioned));
        }
        let bare = trimmed(&plain, if plain.ends_with('_') { r"\" } else { r"\_" }, "");
        if let Some(scheme) = SCHEME.find(&plain) {
            return self.link(&plain[scheme.end()..]);
        }
        let forms = [("[:", "]:*"), (":", ":*"), (":", ":"), ("", "")];
        let forms = forms.map(|(first, last)| trimmed(&plain, first, last));
        let address = forms.iter().find_map(|it| Some((*it, Addresses::parse(it)?)));
        match address.filter(|it| it.0.contains(|it: char| it.is_ascii_digit())) {
            Some((written, range)) => self.address(written, &range),
            None if LIKE_AN_ADDRESS.is_match(bare) => {
                let is_sure =
                    self.is_defanged() || self.place.is_labelled() || self.place == Place::First;
                let in_link = (self.place == Place::Link && bare.contains('/'))
                    .then(|| self.host(host_in(bare), true, true));
                in_link.flatten().or_else(|| is_sure.then(|| self.left_out(Kind::DamagedAddress)))
            }
            None => self.host(host_in(bare), bare.contains(['/', '?']), false),
        }
    }

    /// What is stuck to a label, to a port or to other entries.
    fn parts(self) -> Vec<Entry> {
        let (mut found, mut is_past_host) = (Vec::new(), false);
        let mut signs = signs_in(self.written).into_iter();
        while let Some(sign) = signs.next() {
            if let Some(range) = ranges::begun_by(&sign)
                .filter(|it| it.contains('-') && !is_past_host && !sign.is_in_path())
            {
                found.extend(Word { written: &range, ..self }.whole());
                signs.next();
                continue;
            }
            let is_in_link = ["//", r"\\"].iter().any(|it| sign.before.ends_with(it));
            let is_mail = sign.before.ends_with('@')
                || sign.before.ends_with("[@]")
                || sign.before.ends_with("[at]")
                || !is_in_link && ["@", "[@]", "[at]"].iter().any(|it| sign.after.starts_with(it));
            let label = sign
                .before
                .strip_suffix(':')
                .filter(|_| found.is_empty())
                .and_then(Place::after_cell);
            let is_sure = sign.stands_apart()
                && (sign.is_defanged()
                    || sign.is_address
                    || label.is_some()
                    || sign.before.ends_with("//"));
            if is_mail && !sign.is_address {
                found.push(self.left_out(Kind::Mentioned));
                break;
            }
            if is_past_host || sign.is_in_path() || !is_sure {
                continue;
            }
            is_past_host = is_in_link || sign.after.starts_with('/');
            let rest = &self.written[sign.before.len()..];
            let written = if sign.after.starts_with('/') { rest } else { sign.written };
            let place = if self.place == Place::First { Place::AmongWords } else { self.place };
            let entry = Word { written, place: label.unwrap_or(place), ..self }.whole();
            // Only a label makes it sure that a part of a word was meant as an address.
            found.extend(entry.filter(|it| it.kind != Kind::DamagedAddress || label.is_some()));
        }
        found
    }

    /// `rest` is what follows the scheme.
    fn link(self, rest: &str) -> Option<Entry> {
        // AsciiDoc puts a link's text in brackets after it.
        let rest =
            if rest.starts_with('[') { rest } else { trimmed(rest.split('[').next()?, "_", "") };
        let rest = &*WEBDAV_PORT.replace(rest, "$1$2");
        let link = Url::parse(&format!("http://{rest}")).ok()?;
        // A browser would read `010` as 8, and fill in an address that lacks a number.
        let written = host_in(rest);
        let is_numbers =
            written.contains('.') && written.bytes().all(|it| it == b'.' || it.is_ascii_digit());
        let host = if is_numbers { written } else { link.host_str()? };
        (!host.starts_with("0.0.")).then_some(())?;
        self.host(host, link.path() != "/" || link.query().is_some(), true)
    }

    fn address(self, written: &str, range: &Addresses) -> Option<Entry> {
        let widest =
            if self.is_defanged() { WIDEST_ROUND_A_DEFANGED_HOST } else { WIDEST_ROUND_A_HOST };
        let is_too_wide = ranges::span(range) >= widest && range.first.is_ipv4();
        let is_link = self.place == Place::Link
            || self.place != Place::Labelled && is_too_wide && ranges::has_host_bits(written);
        let written = written.split_once('/').filter(|_| is_link).map_or(written, |it| it.0);
        let address = ListKind::Addresses.usual(written).ok()?;
        // Files in the form of /etc/hosts have one before each domain.
        let is_own =
            address.parse().is_ok_and(|it: IpAddr| it.is_loopback() || it.is_unspecified());
        let is_like_version = written.ends_with('*') && written.matches('.').count() < 3;
        let is_meant = self.is_defanged()
            || self.place.is_labelled()
            || self.place != Place::Aside
                && (!is_like_version || self.is_alone && self.place == Place::First);
        Some(Entry::new(
            if is_meant && !is_own { Kind::Address } else { Kind::Mentioned },
            &address,
        ))
    }

    fn host(self, host: &str, has_path: bool, is_link: bool) -> Option<Entry> {
        if let Some(address) = Addresses::parse(host) {
            return host
                .contains(|it: char| it.is_ascii_digit())
                .then(|| self.address(host, &address))?;
        }
        (!host.contains(['–', '—'])).then_some(())?;
        let domain =
            ListKind::Domains.usual(&host.replace(char::REPLACEMENT_CHARACTER, "")).ok()?;
        // An ending has no dash, so in `example.com-dropper` something is stuck to it.
        let may_end_so = domain.rsplit_once('.')?.1.bytes().all(|it| it.is_ascii_alphanumeric());
        if !(has_real_ending(&domain) || may_end_so && (self.place.is_labelled() || is_link)) {
            return None;
        }
        let is_meant = match self.place {
            _ if self.is_defanged() => true,
            Place::Labelled | Place::Link | Place::First => true,
            Place::AmongWords => {
                self.habit == Habit::Plain && (has_path || !sites::is_well_known(&domain))
            }
            Place::Aside => false,
        };
        let is_in_passing = is_link && self.place == Place::AmongWords && !self.is_defanged();
        let is_bare = (has_path || is_link) && !self.is_defanged() && !self.place.is_labelled();
        Some(match has_path || is_in_passing {
            _ if !is_meant => self.left_out(Kind::Mentioned),
            _ if host.contains(char::REPLACEMENT_CHARACTER) => self.left_out(Kind::DamagedDomain),
            true if sites::is_a_publishers(&domain) => self.left_out(Kind::Mentioned),
            true if sites::is_shared(&domain) => self.left_out(Kind::OnSharedSite),
            has_path if is_bare => Entry::new(Kind::BareLink { has_path }, &domain),
            true => Entry::new(Kind::HostOfLink { is_defanged: self.is_defanged() }, &domain),
            false => Entry::new(Kind::Domain, &domain),
        })
    }

    fn is_defanged(self) -> bool {
        refang(self.written) != self.written
    }

    fn left_out(self, kind: Kind) -> Entry {
        Entry::new(kind, self.written)
    }
}
