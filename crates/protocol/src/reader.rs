use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use tallyproof_question::{Host, Question};
use tallyproof_registry::PublicKey;
use tallyproof_sketch::{Digest, SignedQuery, Verdict};

const MAX_CACHED: usize = 64;

/// Checks and compiles each query once, for all the agents that hold a clone.
#[derive(Clone, Default)]
pub struct Reader(Rc<RefCell<VecDeque<Read>>>);

struct Read {
    fleet: PublicKey,
    signed: SignedQuery,
    digest: Digest,
    /// `None` if this agent refuses an expression that the querier accepted.
    question: Option<Question>,
}

impl Reader {
    pub fn new() -> Self {
        Self::default()
    }

    /// The host's verdict, or `None` if `fleet` did not sign the query.
    pub(crate) fn judge(
        &self,
        fleet: PublicKey,
        signed: SignedQuery,
        host: &Host,
    ) -> Option<(Digest, Verdict)> {
        let mut cache = self.0.borrow_mut();
        let known = cache.iter().position(|read| read.signed == signed && read.fleet == fleet);
        if known.is_none() {
            if !signed.is_from(&fleet) {
                return None;
            }
            let question = Question::compile(&signed.query.expression).ok();
            cache.truncate(MAX_CACHED - 1);
            cache.push_front(Read { fleet, digest: signed.query.digest(), signed, question });
        }
        let read = &cache[known.unwrap_or(0)];
        let verdict = match read.question.as_ref().map(|question| question.evaluate(host)) {
            Some(Ok(true)) => Verdict::Match,
            Some(Ok(false)) => Verdict::NoMatch,
            Some(Err(_)) | None => Verdict::Error,
        };
        Some((read.digest, verdict))
    }
}
