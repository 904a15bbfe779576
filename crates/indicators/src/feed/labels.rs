//! What a column's heading, a key or a type says of its values.

use std::sync::LazyLock;

use regex::Regex;

use super::regex;

/// No column's name is longer, nor is a cell that says what the next one is.
const LABEL_BYTES: usize = 32;
const ADDRESS: &str = "ips?|ipv[46]|ipaddr(?:ess)?(?:es)?|cidrs?|subnets?|netblocks?";
const NETWORK: &str = "address(?:es)?|prefix(?:es)?|domain(?:name)?s?|fqdns?|host(?:name)?s?|\
    (?:src|dst) ref|c2s?|c c|cnc";
const LINK: &str = "ur[li]s?";

static OF_NETWORK: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!("(?:^|[^a-z])(?:{ADDRESS}|{NETWORK})(?:$|[^a-z])")));
static OF_LINKS: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!("(?:^|[^a-z])(?:{LINK}|links?)(?:$|[^a-z])")));
static ASIDE: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "(?:^| )(?:note|comment|descr|detail|refer|refs$|(?:perma)?link|report|e ?mail|\
        (?:user)?agent|file ?(?:name|path)|package|whois)|version|^(?:sources?|file|path)$",
    )
});
/// Those who saw or suffered an attack have addresses and domains too.
static OF_BYSTANDERS: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "(?:^| )(?:sensor|victim|targeted|honeypot|reporter|observer|submitter|resolver|legitimate|\
        impersonated|spoofed)s?(?: |$)",
    )
});
static ASIDE_TYPE: LazyLock<Regex> =
    LazyLock::new(|| regex("file|mail|whois|version|user ?agent|package"));
/// The names of these may start with a registry's domain.
static SOFTWARE_TYPE: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "(?:^| )(?:image|container|docker|oci|module|library|extension|chart|npm|pypi|maven|go)s?$",
    )
});
/// Such as `reported_ip` and `download_link`.
static NOT_ASIDE: LazyLock<Regex> = LazyLock::new(|| {
    regex(&format!(
        "(?:^| )(?:{ADDRESS}|c2s?|iocs?|indicators?|\
        (?:c2|download|payload|phishing|malicious|reported) (?:links?|{LINK}|{NETWORK}))$"
    ))
});
/// A cell is data, such as a family's name, unless it has only the words that labels have.
static WHOLLY_A_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    regex(&format!(
        "^(?:(?:{ADDRESS}|{NETWORK}|{LINK}|addr|src|dst|port|name|server|user ?agent|e ?mail|whois|\
        (?:note|comment|description|detail|reference|link|source|report|version|package)s?|\
        file(?:name|path)?|path)(?: |$))+$"
    ))
});
static OF_SOURCES: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "^(?:(?:[a-z]+ ){0,2}(?:references?|refs)|(?:(?:our|other|external) )?sources?|bibliography|further reading|see also)$",
    )
});

#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    /// Under a label for addresses or domains.
    Labelled,
    /// Under a label for links alone, so that a slash starts a path.
    Link,
    /// At the start of its line or cell, or after the address there, as in /etc/hosts.
    First,
    AmongWords,
    /// Under a label for something else, such as notes or files' names.
    Aside,
}

impl Place {
    pub fn under(label: &str) -> Option<Self> {
        let words = words_of(label);
        if OF_BYSTANDERS.is_match(&words) || ASIDE.is_match(&words) && !NOT_ASIDE.is_match(&words) {
            return Some(Self::Aside);
        }
        let end = |label: &Regex| label.find_iter(&words).last().map(|it| it.end());
        // The last word decides, as in `c2_url` and `url_host`, unless they are alternatives.
        let has_both = label.contains(['/', ',', '+'])
            || label.contains(" & ")
            || words.contains(" or ")
            || words.contains(" and ");
        match (end(&OF_NETWORK), end(&OF_LINKS)) {
            (None, None) => None,
            (Some(network), link) if has_both || Some(network) > link => Some(Self::Labelled),
            _ => Some(Self::Link),
        }
    }

    /// For a value whose type is this. A type may also be a family's name, such as `Agent Tesla`.
    pub fn of_type(label: &str) -> Option<Self> {
        let is_sure = |it: &Self| *it != Self::Aside || ASIDE_TYPE.is_match(&words_of(label));
        let of_software = || SOFTWARE_TYPE.is_match(&words_of(label)).then_some(Self::Aside);
        Self::under(label).filter(is_sure).or_else(|| Self::after_cell(label)).or_else(of_software)
    }

    /// For the cell after this one, in a table whose heading does not say.
    pub fn after_cell(cell: &str) -> Option<Self> {
        (could_be_label(cell) && WHOLLY_A_LABEL.is_match(&words_of(cell)))
            .then(|| Self::under(cell))?
    }

    pub fn is_labelled(self) -> bool {
        matches!(self, Self::Labelled | Self::Link)
    }
}

pub fn could_be_label(cell: &str) -> bool {
    cell.len() < LABEL_BYTES
        && !cell.contains(['.', '\\'])
        && !cell.starts_with(|it: char| it.is_ascii_digit())
}

/// Whether a key says no more of its value than that it is to be looked for.
pub fn may_hold_anything(key: &str) -> bool {
    let words = words_of(key);
    let last = words.trim_end_matches('s').rsplit(' ').next().unwrap_or_default();
    ["", "ioc", "indicator", "value", "blocklist", "blacklist", "denylist"].contains(&last)
}

/// Whether a report lists its sources under this heading or key.
pub fn is_of_sources(label: &str) -> bool {
    label.len() < 2 * LABEL_BYTES && OF_SOURCES.is_match(&words_of(label))
}

/// `domainName` and `DOMAIN_NAME` as `domain name`.
pub fn words_of(label: &str) -> String {
    let (mut words, mut last) = (String::new(), ' ');
    for letter in label.replace("IoC", "Ioc").replace("CnC", "Cnc").chars() {
        let starts_word = !last.is_alphanumeric() || letter.is_uppercase() && !last.is_uppercase();
        if letter.is_alphanumeric() {
            words.extend((starts_word && !words.is_empty()).then_some(' '));
            words.extend(letter.to_lowercase());
        }
        last = letter;
    }
    words
}
