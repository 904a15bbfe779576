//! Finds whatever has the form of an address or a domain, wherever it stands and whatever is stuck
//! to it.

use std::net::Ipv6Addr;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use tallyproof_question::list::ListKind;
use tallyproof_question::spelling::{Addresses, has_real_ending, refang};

use super::labels::Place;
use super::regex;
use super::text::without_invisibles;

/// A dot in a text that is [`tidy`].
pub const DOT: &str = r"(?:\[\.\]|\.)";
/// Real endings that files have too.
const FILE_ENDINGS: &str = "app cab md mov pl ps py rs sh so zip";

static ODD_DOT: LazyLock<Regex> = LazyLock::new(|| {
    let dot = r"[\[({] ?(?:\.|(?i:dot)) ?[\])}]";
    regex(&format!(r" {dot} |\.?{dot}\.?"))
});
/// Such as `example[.com`.
static HALF_DEFANGED: LazyLock<Regex> =
    LazyLock::new(|| regex(r"([[:alnum:]])(?:\[\.|\.\]|\]\.\[|\[,\])([[:alnum:]])"));
/// Such as `example[.] com` or `example [.]com` at the start of a cell. Elsewhere, or after a number, a
/// capital or a few letters, the space may end a sentence, an item's number or a label.
static SPACED_DOT: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"((?:^|[,;:|\t])[ *•-]*)([a-z][a-z0-9-]{3,})((?:\[\.\] [a-z][\w-]*)|(?: \[\.\][a-z][\w-]*)+)",
    )
});
static ODD_COLON: LazyLock<Regex> = LazyLock::new(|| regex(r"[\[(]:(//)?[\])]"));
/// Scripts that put no spaces round a name share no label with others.
static DOTTED: LazyLock<Regex> = LazyLock::new(|| {
    let unspaced = r"\u{e00}-\u{e7f}\u{3040}-\u{9fff}\u{ac00}-\u{d7af}";
    let label = format!(r"(?:[[\w-]&&[^{unspaced}]]+|[{unspaced}]+)");
    regex(&format!("{label}(?:{DOT}{label})+"))
});
static IPV4: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"\d+(?:{DOT}(?:\d+|[xX]+)){{3,}}")));
static STARRED: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"[0-9]+(?:{DOT}[0-9]+)+(?:{DOT}\*)+")));
static IPV6: LazyLock<Regex> =
    LazyLock::new(|| regex(r"[[:xdigit:]]{4}(?:(?::|\[::?\])[[:xdigit:]]{0,4}){2,8}"));

pub struct Sign<'a> {
    pub before: &'a str,
    pub written: &'a str,
    pub after: &'a str,
    pub is_address: bool,
}

/// With nothing invisible, and every defanged dot as `[.]`.
pub fn tidy(text: &str) -> String {
    let text = without_invisibles(text).replace('．', ".").replace(['\u{2010}', '\u{2011}'], "-");
    let text = if text.contains("&#") { without_references(&text) } else { text };
    if !text.contains(['[', ']', '(', '{']) {
        return text;
    }
    let text = ODD_DOT.replace_all(&text, "[.]");
    let text = SPACED_DOT.replace_all(&text, |it: &Captures| match Place::after_cell(&it[2]) {
        Some(_) => it[0].to_owned(),
        None => [&it[1], &it[2], &it[3].replace(' ', "")].concat(),
    });
    let text = ODD_COLON.replace_all(&text, "[:]$1");
    HALF_DEFANGED.replace_all(&text, "$1[.]$2").into()
}

/// XML and HTML may write any character by its number, as in `bad&#45;one.com`.
fn without_references(text: &str) -> String {
    static REFERENCE: LazyLock<Regex> = LazyLock::new(|| regex("&#([xX]?)([[:xdigit:]]{1,6});"));
    let character = |it: &Captures| {
        let number = u32::from_str_radix(&it[2], if it[1].is_empty() { 10 } else { 16 });
        number.ok().and_then(char::from_u32).map_or_else(|| it[0].to_owned(), String::from)
    };
    REFERENCE.replace_all(text, character).into()
}

/// In the order of the text, which must be [`tidy`].
pub fn signs_in(text: &str) -> Vec<Sign<'_>> {
    let sign = |start: usize, bytes: usize, is_address| Sign {
        before: &text[..start],
        written: &text[start..start + bytes],
        after: &text[start + bytes..],
        is_address,
    };
    let mut signs = Vec::new();
    for dotted in DOTTED.find_iter(text) {
        // An escape in a link, such as `%2F`, ends in two digits.
        let escape = if text[..dotted.start()].ends_with('%') { 2 } else { 0 };
        let is_escape = |it: &(&str, &str)| it.0.bytes().all(|it| it.is_ascii_hexdigit());
        let name = dotted
            .as_str()
            .split_at_checked(escape)
            .filter(is_escape)
            .map_or(dotted.as_str(), |it| it.1);
        let name = name.trim_start_matches(['-', '_']);
        let name = sign(dotted.end() - name.len(), name.trim_end_matches(['-', '_']).len(), false);
        let addresses = IPV4.find_iter(name.written);
        let mut addresses =
            addresses.map(|it| sign(name.before.len() + it.start(), it.len(), true)).peekable();
        let is_file = || {
            let ending = name.written.rsplit(['.', ']']).next().unwrap_or_default();
            name.is_in_path() && FILE_ENDINGS.split(' ').any(|it| it.eq_ignore_ascii_case(ending))
        };
        if is_domain(name.written) {
            signs.extend((!is_file()).then_some(name));
        } else if addresses.peek().is_some() {
            signs.extend(addresses);
        } else if name.is_in_path() {
            continue;
        } else if let Some(bytes) = domain_at_start(&name) {
            signs.push(sign(name.before.len(), bytes, false));
        } else if name.is_defanged() || name.before.ends_with("//") {
            signs.push(name);
        }
    }
    let starred = STARRED.find_iter(text).filter(|it| Addresses::parse(it.as_str()).is_some());
    signs.extend(starred.map(|it| sign(it.start(), it.len(), true)));
    for found in IPV6.find_iter(text) {
        let whole = found.as_str();
        let forms = [whole, whole.rsplit_once(':').map_or(whole, |it| it.0)];
        let address = forms.into_iter().find(|it| refang(it).parse::<Ipv6Addr>().is_ok());
        signs.extend(address.map(|it| sign(found.start(), it.len(), true)));
    }
    signs.sort_by_key(|it| it.before.len());
    signs
}

fn is_domain(written: &str) -> bool {
    ListKind::Domains.usual(written).is_ok_and(|it| has_real_ending(&it))
}

/// The length of a domain that has a word stuck to its end, as in `example.com-dropper`.
fn domain_at_start(sign: &Sign) -> Option<usize> {
    let (name, dot) = (sign.written, sign.written.rfind('.')?);
    let end = name[dot..].find(['-', '_']).map(|it| dot + it);
    // A sentence may follow with no space.
    let mut ends = end.into_iter().chain((!sign.is_defanged()).then_some(dot));
    ends.find(|end| is_domain(&name[..*end]))
}

impl Sign<'_> {
    pub fn is_defanged(&self) -> bool {
        self.written.contains('[')
    }

    /// Whether it is certainly no part of a longer name, such as `[redacted].example.com`.
    pub fn stands_apart(&self) -> bool {
        let is_bullet = self.before.rfind(char::is_alphanumeric).is_none();
        let before = if is_bullet { "" } else { self.before };
        let joins =
            |marks: &'static str| move |it: char| it.is_alphanumeric() || marks.contains(it);
        match self.is_address {
            true if self.is_defanged() => true,
            true => !before.ends_with(joins("-_.")) && !self.after.starts_with(joins("-_.")),
            false => !before.ends_with(joins("-_.]%–—")) && !self.after.starts_with('['),
        }
    }

    /// Two slashes come before a host, and one before a file or a version.
    pub fn is_in_path(&self) -> bool {
        let slashes = ['/', '\\'];
        self.before.strip_suffix(slashes).is_some_and(|it| !it.ends_with(slashes))
    }
}
