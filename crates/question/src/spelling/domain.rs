//! Domains, in any case and any alphabet.

use std::borrow::Cow;

use idna::AsciiDenyList;

use super::{MAX_BYTES, refang};

/// Endings that are in use, though the root zone lacks them.
const OTHER_ENDINGS: &str = "onion i2p bit test example invalid local internal lan corp";
/// A name with one of these may be a file's, in which case matters.
const FILE_ENDINGS: &str = "am bz cc cs db el go gz hs in js ko la md mk ml mo pl pm po ps py rb \
    rc rs sh so ts xz app cab data java map mov new run save target zip";
/// What starts a label that stands for one in another alphabet.
const ENCODED: &str = "xn--";

/// A name as DNS carries it: with `xn--` labels, and no final dot. ASCII keeps its case.
pub fn domain_in_ascii(name: &str) -> Cow<'_, str> {
    let name = name.strip_suffix(['.', '。']).unwrap_or(name);
    let encode = || idna::domain_to_ascii_cow(name.as_bytes(), AsciiDenyList::URL).ok();
    may_be_a_foreign_domain(name).then(encode).flatten().unwrap_or(name.into())
}

/// The host in a link or before a port, such as `example.com` in `https://me@example.com:8443/a`.
pub fn host_in(text: &str) -> &str {
    let is_scheme =
        |it: &str| it.chars().all(|it| it.is_ascii_alphanumeric() || "+-[]()".contains(it));
    let rest = text.split_once("://").filter(|it| is_scheme(it.0)).map(|it| it.1);
    let host = rest.unwrap_or(text).split(['/', '?', '#']).next().unwrap_or_default();
    // Without a scheme, it is an address for mail, whose domain is no sign of anything.
    let host = host.rsplit_once('@').filter(|_| rest.is_some()).map_or(host, |it| it.1);
    let has_port = |(name, port): &(&str, &str)| {
        port.parse::<u16>().is_ok() && (name.ends_with(']') || !name.contains(':'))
    };
    host.rsplit_once(':').filter(has_port).map_or(host, |it| it.0)
}

/// The name in its own alphabet, if it has `xn--` labels.
pub(crate) fn domain_in_own_alphabet(name: &str) -> Option<String> {
    let (decoded, outcome) = name.contains(ENCODED).then(|| idna::domain_to_unicode(name))?;
    outcome.ok().map(|()| decoded)
}

pub(crate) fn may_be_a_foreign_domain(text: &str) -> bool {
    text.len() <= MAX_BYTES && !text.is_ascii() && !text.trim().contains([' ', '/', '\\'])
}

/// `domain` must be in its usual spelling.
pub fn has_real_ending(domain: &str) -> bool {
    domain.rsplit_once('.').is_some_and(|(_, ending)| {
        tld::exist(ending) || OTHER_ENDINGS.split(' ').any(|it| it == ending)
    })
}

pub(crate) fn could_be_a_domain(text: &[u8]) -> bool {
    text.iter().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(it))
        && has_real_ending(String::from_utf8_lossy(text).to_lowercase().trim_end_matches('.'))
}

pub(super) fn domain(text: &str) -> Option<String> {
    let plain = refang(text);
    let name = domain_in_ascii(&plain).to_ascii_lowercase();
    let is_letter = |it: u8| it.is_ascii_alphanumeric() || matches!(it, b'-' | b'_');
    let is_name = name.split('.').all(|label| !label.is_empty() && label.bytes().all(is_letter));
    let last = name.rsplit_once('.')?.1;
    let is_a_files = FILE_ENDINGS.split_whitespace().any(|it| it == last);
    let is_certain = plain != text || !is_a_files && (last.len() == 2 || has_real_ending(&name));
    let has_ending = is_certain && last.bytes().all(|it| it.is_ascii_alphabetic());
    (is_name && (has_ending || last.starts_with(ENCODED))).then_some(name)
}
