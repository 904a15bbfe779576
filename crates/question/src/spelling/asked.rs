//! A text in a question, as it is read against a host's text that is known to be a domain.

use super::{domain_in_ascii, domain_in_own_alphabet, has_real_ending, host_in, refang};

/// A domain or a part of one, whatever its ending.
#[derive(Debug)]
pub struct AskedDomain {
    /// As DNS carries it, between two dots.
    pub dotted: String,
    /// Likewise in its own alphabet, in which a part of a label can be found too.
    pub own_dotted: Option<String>,
    /// It was written after `.` or `*.`.
    pub with_subdomains: bool,
    pub has_final_dot: bool,
    /// A link, a port or a space came with it, so it is no part of a longer name.
    pub is_whole: bool,
    /// Whether it was written otherwise than DNS carries it, case aside.
    pub is_unusual: bool,
    /// Whether even a text that may be no domain is to be compared with it.
    pub is_respelled: bool,
}

impl AskedDomain {
    pub fn read(text: &str) -> Option<Self> {
        let plain = refang(text.trim());
        let host = host_in(&plain);
        let bare = host.strip_prefix("*.").or(host.strip_prefix('.')).unwrap_or(host);
        let name = domain_in_ascii(bare).to_ascii_lowercase();
        let is_letter = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
        let is_name = name.split('.').all(|it| !it.is_empty() && it.bytes().all(is_letter));
        let has_ending = name.rsplit('.').next()?.starts_with(|it: char| it.is_ascii_alphabetic());
        let is_whole = host.len() < plain.len() || text.trim() != text;
        // A word before a slash or a space is no sign of a domain.
        if !is_name || !has_ending || is_whole && !name.contains('.') {
            return None;
        }
        let own = domain_in_own_alphabet(&name);
        let is_respelled = own.is_some() || bare.ends_with('.');
        let dotted = format!(".{name}.");
        let with_subdomains = bare != host;
        Some(Self {
            own_dotted: own.map(|it| format!(".{it}.")),
            has_final_dot: bare.ends_with('.'),
            is_unusual: is_respelled || is_whole || with_subdomains,
            is_respelled: is_respelled
                && !is_whole
                && !host.starts_with('*')
                && has_real_ending(&dotted[usize::from(!with_subdomains)..=name.len()]),
            dotted,
            with_subdomains,
            is_whole,
        })
    }
}
