//! A text in a question, as it is read against a host's text that is known to be a domain.

use std::borrow::Cow;

use super::{Place, STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN, find_in_any_case};
use crate::error::Outcome;
use crate::list::host_in;
use crate::meter::Meter;
use crate::spelling::{self, domain_in_ascii, domain_in_own_alphabet, refang};

/// A domain or a part of one, whatever its ending.
#[derive(Debug)]
pub struct AskedDomain {
    /// As DNS carries it, between two dots.
    dotted: String,
    /// Likewise in its own alphabet, in which a part of a label can be found too.
    own_dotted: Option<String>,
    /// It was written after `.` or `*.`.
    with_subdomains: bool,
    has_final_dot: bool,
    /// A link, a port or a space came with it, so it is no part of a longer name.
    is_whole: bool,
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
                && spelling::has_real_ending(&dotted[usize::from(!with_subdomains)..=name.len()]),
            dotted,
            with_subdomains,
            is_whole,
        })
    }

    /// Whether it is `domain`, or stands at this place in it.
    pub fn is_in(&self, domain: &[u8], place: Place, meter: &Meter) -> Outcome<'static, bool> {
        if domain.len() > spelling::MAX_BYTES {
            return Ok(false);
        }
        meter.spend(domain.len() / 16)?;
        let text = str::from_utf8(domain).unwrap_or_default();
        let name = if text.bytes().all(|it| it.is_ascii() && !b"[({".contains(&it)) {
            Cow::from(text.strip_suffix('.').unwrap_or(text))
        } else {
            meter.spend(STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN * text.len())?;
            domain_in_ascii(&refang(text)).into_owned().into()
        };
        if self.finds(&self.dotted, &name, place, meter)? {
            return Ok(true);
        }
        let Some(own) = self.own_dotted.as_ref().filter(|_| place != Place::Whole) else {
            return Ok(false);
        };
        if name.contains("--") {
            meter.spend(STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN * name.len())?;
        }
        let name = domain_in_own_alphabet(&name);
        name.map_or(Ok(false), |it| self.finds(own, &it, place, meter))
    }

    fn finds(
        &self,
        dotted: &str,
        name: &str,
        place: Place,
        meter: &Meter,
    ) -> Outcome<'static, bool> {
        let has = |part: &str, at| find_in_any_case(name.as_bytes(), part.as_bytes(), at, meter);
        let (start, end) = (usize::from(!self.with_subdomains), dotted.len() - 1);
        let (bare, part) = (&dotted[1..end], &dotted[start..end]);
        Ok(match place {
            _ if self.is_whole || place == Place::Whole => {
                has(bare, Place::Whole)? || self.with_subdomains && has(part, Place::End)?
            }
            Place::End => has(part, place)?,
            _ if !self.has_final_dot => has(part, place)?,
            // There a final dot says that more labels follow, unless it ends a whole name.
            _ => {
                let is_a_name = !self.with_subdomains && bare.contains('.');
                has(&dotted[start..], place)?
                    || place == Place::Anywhere && is_a_name && has(part, Place::End)?
            }
        })
    }
}
