//! The addresses and domains in a feed.
//!
//! A file's name has the form of a domain, a version that of an address, and reports link to their
//! sources. So whether a word is taken also goes by its [`Place`], and by whether it is defanged.

use std::net::IpAddr;
use std::sync::LazyLock;

use regex::Regex;
use tallyproof_question::list::{ListKind, host_in};
use tallyproof_question::spelling::refang;

use super::{Entry, Kind};

/// Endings that are in use, though the root zone lacks them.
const OTHER_ENDINGS: &str = "onion i2p bit test example invalid local internal lan corp";
/// Anyone can put a page on these, and most hosts visit some of them.
const SHARED_SITES: &str = "github.com githubusercontent.com gitlab.com bitbucket.org google.com \
    storage.googleapis.com firebasestorage.googleapis.com www.googleapis.com s3.amazonaws.com \
    dropbox.com dropboxusercontent.com dropboxapi.com live.com 1drv.ms microsoft.com discord.com \
    discordapp.com t.me telegram.org pastebin.com twitter.com x.com t.co facebook.com youtube.com \
    bit.ly tinyurl.com mega.nz mediafire.com archive.org steamcommunity.com";
/// Reports link to these for their sources.
const PUBLISHERS: &str = "virustotal.com mitre.org cisa.gov nist.gov ncsc.gov.uk abuse.ch urlscan.io \
    alienvault.com talosintelligence.com welivesecurity.com sophos.com paloaltonetworks.com \
    securelist.com mandiant.com crowdstrike.com trendmicro.com amnesty.org wikipedia.org";

static ODD_DOT: LazyLock<Regex> =
    LazyLock::new(|| regex(r" [\[(](?:\.|dot)[\])] |\[ \. \]|\((?:\.|dot)\)|\{\.\}"));
/// A link runs on through the marks that part other words.
static WORD: LazyLock<Regex> =
    LazyLock::new(|| regex(r#"[^\s,;|"'“”‘’<>`(){}^=/]+(?:/[^\s,;|"'“”<>`()]*)?"#));
static LIKE_AN_ADDRESS: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^(?:\d{1,3}\.){3}\d{1,3}(?:/\d+)?$"));
static NETWORK_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"(?i)(?:^|[^a-z])(?:ips?|ipv[46]|ipaddr(?:ess)?|address(?:es)?|cidrs?|subnets?|prefix(?:es)?|domains?|domainname|fqdns?|host(?:name)?s?|ur[li]s?|(?:src|dst)_ref|c2s?|c&c)(?:$|[^a-z])",
    )
});
static ASIDE_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"(?i)note|comment|descr|detail|refer|link|^source$|report|e-?mail|version|agent|file.?(?:name|path)|^file$|^path$|package|whois",
    )
});

#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    /// Under a label for addresses, domains or links.
    Labelled,
    /// At the start of its line or cell, or after the address there, as in /etc/hosts.
    First,
    AmongWords,
    /// Under a label for something else, such as notes or files' names.
    Aside,
}

/// Whether a feed defangs what it warns of. If so, a domain that it leaves whole in a sentence
/// is not one of those.
#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    Defangs,
    Plain,
}

impl Place {
    pub fn under(label: &str) -> Option<Self> {
        match ASIDE_LABEL.is_match(label) {
            true => Some(Self::Aside),
            false => NETWORK_LABEL.is_match(label).then_some(Self::Labelled),
        }
    }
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
    if !text.contains(['.', ':', '。']) && !text.contains("dot") {
        return Vec::new();
    }
    let text = super::text::without_invisibles(text);
    let text = ODD_DOT.replace_all(&text, "[.]");
    let words = WORD.find_iter(&text).map(|it| it.as_str());
    let words = Vec::from_iter(words.filter(|it| it.contains(char::is_alphanumeric)));
    let of_word = |(at, word): (usize, &&str)| {
        let is_version =
            at > 0 && words[at - 1].trim_end_matches(':').eq_ignore_ascii_case("version");
        let is_first = at == 0 || at == 1 && words[0].parse::<IpAddr>().is_ok();
        let place = place.unwrap_or(if is_first { Place::First } else { Place::AmongWords });
        let place = if is_version { Place::Aside } else { place };
        let after_label = || {
            let (_, value) = word.split_once(':').filter(|it| NETWORK_LABEL.is_match(it.0))?;
            of_word(value, Place::Labelled, habit)
        };
        of_word(word, place, habit).or_else(after_label)
    };
    words.iter().enumerate().filter_map(of_word).collect()
}

fn of_word(word: &str, place: Place, habit: Habit) -> Option<Entry> {
    let plain = refang(word);
    let is_defanged = plain != word;
    let plain = plain.trim_end_matches(['.', '!', '?']);
    // Brackets that are left are a list's or a link's, or a slip such as `example[.com`.
    let bare = plain
        .replace("[.", ".")
        .trim_start_matches('[')
        .split('[')
        .next()?
        .replace(']', "")
        .replace(r"\.", ".");
    let bare = bare.trim_matches(['*', '+', '•', ':']);
    let host = host_in(bare);
    let is_link = bare.contains("://");
    let is_meant = |is_domain: bool| match place {
        _ if is_defanged => true,
        Place::Labelled | Place::First => true,
        Place::AmongWords => !(is_domain && habit == Habit::Defangs),
        Place::Aside => false,
    };
    let has_digit = plain.contains(|it: char| it.is_ascii_digit());
    if has_digit
        && let Some(address) =
            [plain, bare].iter().find_map(|it| ListKind::Addresses.usual(it).ok())
    {
        // Files in the form of /etc/hosts have one before each domain.
        let is_own =
            address.parse().is_ok_and(|it: IpAddr| it.is_loopback() || it.is_unspecified());
        return Some(Entry::new(
            if is_meant(false) && !is_own { Kind::Address } else { Kind::Mentioned },
            &address,
        ));
    }
    if LIKE_AN_ADDRESS.is_match(bare) {
        let is_sure = is_defanged || matches!(place, Place::Labelled | Place::First);
        return is_sure.then(|| Entry::new(Kind::DamagedAddress, word));
    }
    let is_damaged = host.contains(char::REPLACEMENT_CHARACTER);
    let domain = ListKind::Domains.usual(&host.replace(char::REPLACEMENT_CHARACTER, "")).ok()?;
    let ending = domain.rsplit_once('.')?.1;
    let is_real = tld::exist(ending) || OTHER_ENDINGS.split(' ').any(|it| it == ending);
    if !is_real && !ending.starts_with("xn--") && place != Place::Labelled && !is_link {
        return None;
    }
    let has_path = bare.split_once(host).is_some_and(|it| it.1.trim_end_matches('/').contains('/'));
    let is_within =
        |site| domain.strip_suffix(site).is_some_and(|it| it.is_empty() || it.ends_with('.'));
    Some(match has_path {
        _ if !is_meant(true) => Entry::new(Kind::Mentioned, word),
        _ if is_damaged => Entry::new(Kind::DamagedDomain, word),
        true if PUBLISHERS.split_whitespace().any(is_within) => Entry::new(Kind::Mentioned, word),
        true if SHARED_SITES.split_whitespace().any(is_within) => {
            Entry::new(Kind::OnSharedSite, word)
        }
        true => Entry::new(Kind::HostOfLink, &domain),
        false => Entry::new(Kind::Domain, &domain),
    })
}

fn regex(pattern: &str) -> Regex {
    Regex::new(pattern).expect("it is a constant")
}
