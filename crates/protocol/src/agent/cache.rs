use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use tallyproof_question::{Host, Question};
use tallyproof_registry::Credentials;
use tallyproof_sketch::{Verdict, Verdicts};

use super::MAX_OPEN_SWEEPS;
use crate::wire::{SignedSweep, SweepId};

/// Checks, decrypts and compiles sweeps.
///
/// Clones share the results, so agents that run in one thread can do this work once for identical
/// bytes. It holds nothing about any host.
#[derive(Clone, Default)]
pub struct SweepCache(Rc<RefCell<VecDeque<Rc<OpenedSweep>>>>);

/// A sweep that a querier signed, with its questions in the clear.
pub(super) struct OpenedSweep {
    pub signed: SignedSweep,
    pub expressions: Vec<String>,
    /// `None` for a question that this release cannot compile.
    questions: Vec<Option<Question>>,
}

impl SweepCache {
    pub(super) fn open(
        &self,
        id: SweepId,
        bytes: &[u8],
        keys: &Credentials,
    ) -> Option<Rc<OpenedSweep>> {
        let mut cache = self.0.borrow_mut();
        if let Some(known) = cache.iter().rfind(|known| known.signed.bytes == bytes) {
            return (known.signed.id() == id).then(|| Rc::clone(known));
        }
        let signed =
            SignedSweep::parse(id, bytes).filter(|signed| signed.is_by(&keys.fleet_key))?;
        let expressions = signed.sweep.decrypt(&keys.question_secret)?;
        let questions = expressions.iter().map(|text| Question::compile(text).ok()).collect();
        // An entry that no agent holds any more has expired.
        cache.retain(|known| Rc::strong_count(known) > 1);
        if cache.len() == MAX_OPEN_SWEEPS {
            cache.pop_front();
        }
        Some(Rc::clone(cache.push_back_mut(Rc::new(OpenedSweep {
            signed,
            expressions,
            questions,
        }))))
    }
}

impl OpenedSweep {
    pub fn evaluate(&self, host: &Host) -> Verdicts {
        let verdict =
            |question: &Option<Question>| match question.as_ref().map(|it| it.evaluate(host)) {
                Some(Ok(true)) => Verdict::Match,
                Some(Ok(false)) => Verdict::NoMatch,
                Some(Err(_)) | None => Verdict::Error,
            };
        self.questions.iter().map(verdict).collect()
    }
}
