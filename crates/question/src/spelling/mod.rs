//! Values that have several spellings: addresses, hashes, CVEs, domains and Windows' paths.
//!
//! Nothing here knows of CEL, so whatever else reads such values can use it too.

mod address;
mod asked;
mod cve;
mod domain;

use std::borrow::Cow;

pub use self::address::Addresses;
pub(crate) use self::asked::AskedDomain;
pub(crate) use self::cve::cve;
pub use self::cve::{cves_in, cves_in_field};
use self::domain::domain;
pub(crate) use self::domain::{could_be_a_domain, domain_in_own_alphabet, may_be_a_foreign_domain};
pub use self::domain::{domain_in_ascii, has_real_ending, host_in};

/// No hash, CVE or domain is longer.
pub(crate) const MAX_BYTES: usize = 512;
/// How reports keep an address or a link from being clicked.
const DEFANGED: [(&str, &str); 11] = [
    ("[.]", "."),
    ("(.)", "."),
    ("{.}", "."),
    ("[dot]", "."),
    ("(dot)", "."),
    ("[DOT]", "."),
    ("[:]", ":"),
    ("[::]", "::"),
    ("[://]", "://"),
    ("[/]", "/"),
    ("[@]", "@"),
];
/// The digits of MD5, SHA-1 and the SHA-2s, and of a MAC address.
pub(crate) const HEX_LENGTHS: [usize; 7] = [12, 32, 40, 56, 64, 96, 128];
const HEX_LABELS: [&str; 7] = ["0x", "md5:", "sha1:", "sha224:", "sha256:", "sha384:", "sha512:"];
const WINDOWS_ROOTS: [&str; 2] = [r"\\", "hkey_"];
/// What Windows' own programs may put before a drive's letter.
const DEVICE_PREFIXES: [&str; 2] = [r"\\?\", r"\??\"];
/// The registry's roots, as osquery, reports and PowerShell write them.
const REGISTRY_ROOTS: [[&str; 3]; 5] = [
    [r"hkey_local_machine\", r"hklm\", r"hklm:\"],
    [r"hkey_current_user\", r"hkcu\", r"hkcu:\"],
    [r"hkey_users\", r"hku\", r"hku:\"],
    [r"hkey_classes_root\", r"hkcr\", r"hkcr:\"],
    [r"hkey_current_config\", r"hkcc\", r"hkcc:\"],
];

/// What a text stands for, however it is spelled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Meaning {
    Addresses(Addresses),
    /// A hash, a UUID or a MAC address: its digits, in lower case.
    Hex(String),
    /// As `CVE-2026-31337`.
    Cve(String),
    /// A Suricata rule's ID, as `sid:2027501`.
    Sid(String),
    /// In lower case, with `xn--` labels and no final dot.
    Domain(String),
    /// A path or a key of the registry, in lower case, with backslashes and its root in full.
    WindowsPath(String),
}

impl Meaning {
    /// `None` for ordinary text.
    pub fn of(text: &str) -> Option<Self> {
        let text = text.trim();
        if text.len() > MAX_BYTES {
            return None;
        }
        (Addresses::parse(text).map(Self::Addresses))
            .or_else(|| hex_digits(text).map(Self::Hex))
            .or_else(|| cve(text).map(Self::Cve))
            .or_else(|| sid(text).map(Self::Sid))
            .or_else(|| domain(text).map(Self::Domain))
            .or_else(|| windows_path(text).map(Self::WindowsPath))
    }

    /// Whether `text` is a spelling of this, or an address in this range.
    pub fn covers(&self, text: &str) -> bool {
        let (text, is_short) = (text.trim(), text.len() <= MAX_BYTES);
        let is = |usual: &String, read: fn(&str) -> Option<String>| {
            is_short && read(text).as_ref() == Some(usual)
        };
        match self {
            Self::Addresses(range) => Addresses::parse(text).is_some_and(|it| range.covers(&it)),
            Self::Hex(digits) => is(digits, hex_digits),
            Self::Cve(id) => is(id, cve),
            Self::Sid(id) => is(id, sid),
            Self::Domain(name) => {
                is_short && domain_in_ascii(&refang(text)).eq_ignore_ascii_case(name)
            }
            Self::WindowsPath(path) => is(path, windows_path),
        }
    }

    /// False if `text` is certainly not a spelling of this. It looks only at the text's end, so
    /// that a search of a long list need parse few of its items.
    #[inline]
    pub fn may_cover(&self, text: &[u8]) -> bool {
        let usual = match self {
            Self::Addresses(_) => return true,
            Self::Sid(_) => return text.iter().take(5).any(|it| *it == b':'),
            Self::Hex(it) | Self::Cve(it) | Self::Domain(it) | Self::WindowsPath(it) => it,
        };
        let mut ends = usual.bytes().rev().zip(text.iter().rev()).take(2);
        ends.all(|it| it.0.eq_ignore_ascii_case(it.1)) || {
            let mut last_two = text.iter().rev().take(2);
            !last_two.all(u8::is_ascii_alphanumeric)
        }
    }

    /// The spelling to look for within a longer text, in any case.
    pub fn usual(&self) -> Option<String> {
        match self {
            Self::Addresses(range) => range.usual(),
            Self::Hex(it)
            | Self::Cve(it)
            | Self::Sid(it)
            | Self::Domain(it)
            | Self::WindowsPath(it) => Some(it.clone()),
        }
    }
}

/// `203.0.113[.]7` as `203.0.113.7`, and the scheme `hxxp` as `http`.
pub fn refang(text: &str) -> Cow<'_, str> {
    let mut text = Cow::from(text);
    if text.contains(['[', '(', '{']) {
        for (defanged, plain) in DEFANGED {
            if text.contains(defanged) {
                text = text.replace(defanged, plain).into();
            }
        }
    }
    let starts =
        memchr::memchr2_iter(b'x', b'X', text.as_bytes()).filter_map(|it| it.checked_sub(1));
    for start in Vec::from_iter(starts.filter(|it| has_defanged_scheme(&text, *it))) {
        text.to_mut().replace_range(start..start + "http".len(), "http");
    }
    text
}

/// Anywhere but in a scheme, the same letters are a part of a name.
fn has_defanged_scheme(text: &str, at: usize) -> bool {
    let Some((before, rest)) = text.split_at_checked(at) else { return false };
    strip_prefix_in_any_case(rest, "hxxp").is_some_and(|after| {
        let after = after.strip_prefix(['s', 'S']).unwrap_or(after);
        let is_whole = before.is_empty() && ["", ":"].contains(&after);
        is_whole || [":/", ":\\", "//"].iter().any(|it| after.starts_with(it))
    })
}

/// A CVE's name, or the start of one, with plain hyphens in place of whatever parts it.
pub(crate) fn with_hyphens(text: &str) -> String {
    text.replace(|it| matches!(it, '_' | ' ' | ':' | '\u{2010}'..='\u{2015}' | '\u{2212}'), "-")
}

pub(crate) fn strip_prefix_in_any_case<'a>(text: &'a str, prefix: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}

pub(crate) fn hex_digits(text: &str) -> Option<String> {
    let labelled = HEX_LABELS.iter().find_map(|label| strip_prefix_in_any_case(text, label));
    let text = labelled.unwrap_or(text).trim_start_matches(['{', ' ']).trim_end_matches('}');
    let separator = text.chars().find(|it| !it.is_ascii_hexdigit()).unwrap_or(':');
    let lengths = || text.split(separator).map(str::len);
    let is_grouped = match separator {
        ':' | ' ' => lengths().count() == 1 || lengths().all(|it| it == 2),
        '-' => lengths().all(|it| it == 2) || lengths().eq([8, 4, 4, 4, 12]),
        '.' => lengths().eq([4, 4, 4]),
        _ => false,
    };
    let digits = is_grouped.then(|| text.replace(separator, "").to_ascii_lowercase())?;
    let is_hex = digits.bytes().all(|it| it.is_ascii_hexdigit());
    (is_hex && HEX_LENGTHS.contains(&digits.len())).then_some(digits)
}

/// As a rule has it, `sid: 2027501;`, or as `fast.log` does, `[1:2027501:3]`.
fn sid(text: &str) -> Option<String> {
    /// With fewer, `1:20:30` would be one.
    const LEAST_LOGGED_DIGITS: usize = 5;
    let logged = || {
        let rest = text.trim_matches(['[', ']']).strip_prefix("1:")?;
        let (id, revision) = rest.split_once(':').unwrap_or((rest, "1"));
        (id.len() >= LEAST_LOGGED_DIGITS && revision.parse::<u32>().is_ok()).then_some(id)
    };
    let id = strip_prefix_in_any_case(text, "sid:").or_else(logged)?;
    Some(format!("sid:{}", id.trim_end_matches(';').trim().parse::<u32>().ok()?))
}

fn windows_path(text: &str) -> Option<String> {
    let has_drive = |text: &&str| matches!(text.as_bytes(), [drive, b':', b'\\' | b'/', ..] if drive.is_ascii_alphabetic());
    let usual = |text: &str| text.to_lowercase().replace('/', r"\");
    if let Some((roots, key)) = registry_key(text) {
        return Some(roots[0].to_owned() + &usual(key));
    }
    let bare = DEVICE_PREFIXES.iter().find_map(|it| text.strip_prefix(it)).filter(has_drive);
    let text = bare.unwrap_or(text);
    let has_root = WINDOWS_ROOTS.iter().any(|it| strip_prefix_in_any_case(text, it).is_some());
    (has_drive(&text) || has_root).then(|| usual(text))
}

/// The spellings of a key's root, with the usual one first, and the rest of the key.
pub(crate) fn registry_key(text: &str) -> Option<([&'static str; 3], &str)> {
    REGISTRY_ROOTS.into_iter().find_map(|roots| {
        Some((roots, roots.iter().find_map(|it| strip_prefix_in_any_case(text, it))?))
    })
}
