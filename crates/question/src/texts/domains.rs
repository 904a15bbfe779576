//! Looks for a question's text in a host's domain.

use std::borrow::Cow;

use super::{Place, STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN, find_in_any_case};
use crate::error::Outcome;
use crate::meter::Meter;
use crate::spelling::{self, AskedDomain, domain_in_ascii, domain_in_own_alphabet, refang};

impl AskedDomain {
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
