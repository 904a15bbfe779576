//! The lists of what a count leaves out.

use serde::Serialize;
use tallyproof_sketch::Answer;
use utoipa::ToSchema;

use super::reading::Total;
use crate::figures::number;

pub const UNHEARD_STORES: &str = "Any of their hosts may match.";

/// One of an answer's lists of hosts, which may name only some of them.
#[derive(Serialize, ToSchema)]
pub struct HostsToCheck {
    pub title: &'static str,
    pub kind: ListKind,
    /// How many there are in all.
    #[schema(value_type = String, example = "543")]
    pub total: Total,
    pub hosts: Vec<String>,
    /// What to do about them, and whether `hosts` has them all.
    pub advice: String,
}

#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = HostsToCheckKind)]
pub enum ListKind {
    Withheld,
    SilentMatches,
    SwitchedOffMatches,
    Unheard,
}

/// The lists that are not empty.
pub fn hosts_to_check(answer: &Answer) -> Vec<HostsToCheck> {
    let [silent, switched_off] = Total::of_earlier_matches(answer);
    let withheld = Total::Exactly(answer.withheld_hosts.len() as u64);
    let unheard = Total::Exactly(answer.unheard_count);
    let lists = [
        (ListKind::Withheld, &answer.withheld_hosts, withheld),
        (ListKind::SilentMatches, &answer.silent_hosts, silent),
        (ListKind::SwitchedOffMatches, &answer.switched_off_hosts, switched_off),
        (ListKind::Unheard, &answer.unheard_hosts, unheard),
    ];
    let describe = |(kind, hosts, total): (ListKind, &Vec<String>, Total)| {
        let (named, (title, advice)) = (hosts.len() as u64, kind.words());
        let advice = match total == Total::Exactly(named) {
            true => advice.into(),
            false => format!("The answer names {} of them. {advice}", number(named)),
        };
        HostsToCheck { title, kind, total, hosts: hosts.clone(), advice }
    };
    lists.into_iter().filter(|(_, hosts, _)| !hosts.is_empty()).map(describe).collect()
}

impl ListKind {
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Withheld => (
                "Withheld hosts",
                "Their receipts say that they match, and their witnesses never arrived. Treat them \
                 as matches. If it happens again, run `tallyproof store move STORE`.",
            ),
            Self::SilentMatches => (
                "Earlier matches that are now unheard",
                "They matched this question, or another just before they fell silent together. Relays \
                 may be hiding them. Look at these hosts directly.",
            ),
            Self::SwitchedOffMatches => (
                "Earlier matches that have switched off",
                "Malware can stop an agent too. Check that they are really off.",
            ),
            Self::Unheard => ("Unheard hosts", "The likeliest matches come first."),
        }
    }
}
