//! Looks for a question's text in a host's domain.

use std::borrow::Cow;

use super::{Place, STEPS_PER_BYTE_OF_A_FOREIGN_DOMAIN, find_in_any_case};
use crate::error::Outcome;
use crate::meter::Meter;
use crate::plan::Node;
use crate::spelling::{self, AskedDomain, domain_in_ascii, domain_in_own_alphabet, refang};
use crate::value::Literal;
use crate::{Host, Question, marks::may_name_a_domain};

impl Question {
    /// Whether a verdict may rest on two spellings of a domain being taken for one.
    pub fn compares_domains(&self) -> bool {
        let has_literal = |holds: &dyn Fn(&Literal) -> bool| {
            self.plan.has(&|node| match node {
                Node::Literal(one) => holds(one),
                Node::Literals(all) => all.iter().any(holds),
                _ => false,
            })
        };
        let asks = |holds: fn(&AskedDomain) -> bool| {
            has_literal(
                &|it| matches!(it, Literal::Spelled(it) if it.domain.as_ref().is_some_and(holds)),
            )
        };
        let names_one = self.plan.has(&|node| match node {
            Node::Fact(key) => {
                !Host::LABELS.iter().any(|it| it.as_bytes() == &**key) && may_name_a_domain(key)
            }
            Node::Field(_, key) => may_name_a_domain(key),
            _ => false,
        }) || has_literal(
            &|it| matches!(it, Literal::Text(key) if may_name_a_domain(key.as_bytes())),
        );
        self.reads_facts() && asks(|it| it.is_respelled)
            || names_one && asks(|it| it.is_unusual || it.dotted.matches('.').count() > 2)
    }
}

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
