//! The doubts of an answer that was saved before answers had codes. Only its sentences show them.
//! These are the words of those releases, so they never change, whatever answers say today.

use super::Doubt;
use crate::{Answer, Status};

const IN_THE_REASON: [(&str, Doubt); 3] = [
    ("the question failed on", Doubt::TooManyFailed),
    ("the registry may lack hosts", Doubt::RegistryIncomplete),
    ("are switched off or dormant, so none gave a verdict", Doubt::NoneHeardInScope),
];

const IN_A_WARNING: [(&str, Doubt); 2] = [
    ("This querier was out of touch", Doubt::NoMajority),
    ("No enrolled host could match", Doubt::EmptyScope),
];

/// Only those that change how it is explained.
pub(super) fn doubts(answer: &Answer) -> Vec<Doubt> {
    let cause =
        answer.reason.as_ref().filter(|_| answer.status != Status::Verified).map(|reason| {
            let known = IN_THE_REASON.iter().find(|(words, _)| reason.contains(words));
            known.map_or(Doubt::Unknown, |it| it.1)
        });
    let is_warned = |words| answer.warnings.iter().any(|it| it.starts_with(words));
    let warned = IN_A_WARNING.into_iter().filter(|it| is_warned(it.0)).map(|it| it.1);
    cause.into_iter().chain(warned).collect()
}
