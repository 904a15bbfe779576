use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use tallyproof_question::{Host, Question};
use tallyproof_registry::Credentials;
use tallyproof_sketch::{GroupValue, Verdict, Verdicts};

use super::MAX_OPEN_SWEEPS;
use crate::wire::{IndicatorNews, QuestionText, SignedSweep, SweepId};

/// Checks, decrypts and compiles sweeps.
///
/// Clones share the results, so agents that run in one thread can do this work once for identical
/// bytes. It holds nothing about any host.
#[derive(Clone, Default)]
pub struct SweepCache(Rc<RefCell<VecDeque<Rc<OpenedSweep>>>>);

/// A sweep that a querier signed, with its questions in the clear.
pub(super) struct OpenedSweep {
    pub signed: SignedSweep,
    pub texts: Vec<QuestionText>,
    pub news: IndicatorNews,
    /// `None` for a question that this release cannot compile.
    questions: Vec<Option<Question>>,
    /// Each question's `group_by`, if it has one that compiles.
    groupings: Vec<Option<Question>>,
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
        let (texts, news) = signed.sweep.decrypt(&keys.question_secret)?;
        let compile = |text| Question::compile(text).ok();
        let questions = texts.iter().map(|it| compile(it.wording().expression)).collect();
        let groupings = texts.iter().map(|it| compile(it.wording().group_by?)).collect();
        // An entry that no agent holds any more has expired.
        cache.retain(|known| Rc::strong_count(known) > 1);
        if cache.len() == MAX_OPEN_SWEEPS {
            cache.pop_front();
        }
        Some(Rc::clone(cache.push_back_mut(Rc::new(OpenedSweep {
            signed,
            texts,
            news,
            questions,
            groupings,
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

    pub fn has_groups(&self) -> bool {
        self.groupings.iter().any(Option::is_some)
    }

    /// `None` if the question has no groups, or its `group_by` fails on this host.
    pub fn group_value(&self, query: usize, host: &Host) -> Option<GroupValue> {
        let json = self.groupings[query].as_ref()?.value_as_json(host, GroupValue::BYTES);
        Some(GroupValue::new(&json.ok()?))
    }
}
