use std::{cell::RefCell, collections::VecDeque, rc::Rc, sync::Arc};

use bytes::Bytes;
use tallyproof_question::{EvalError, Host, PrintKey, Question, list::List};
use tallyproof_registry::PublicKey;
use tallyproof_sketch::{ListVersion, Serial, Verdict, Verdicts, values::HostValue};

use super::{MAX_OPEN_SWEEPS, keyring::Keyring, unabridged::Unabridged, values::OwnValue};
use crate::content::{ContentId, Holdings};
use crate::wire::{Definitions, Errand, Hint, QuestionText, SignedSweep, SweepId};

/// `group_by` fails on a value whose JSON is longer. A short expression can repeat a fact a billion times.
const MAX_VALUE_BYTES: usize = 1 << 20;

/// Checks, decrypts and compiles sweeps.
///
/// Clones share one cache, so agents in the same thread open each sweep only once. The cache holds
/// nothing about any host.
#[derive(Clone, Default)]
pub struct SweepCache(Rc<Shared>);

#[derive(Default)]
struct Shared {
    sweeps: RefCell<VecDeque<Rc<OpenedSweep>>>,
    last_page: RefCell<Bytes>,
}

/// A sweep that a querier signed, with its questions in the clear.
pub(super) struct OpenedSweep {
    pub signed: SignedSweep,
    pub signed_by: PublicKey,
    pub texts: Vec<QuestionText>,
    pub hint: Hint,
    /// Only if some of them are abridged.
    pub print_key: Option<PrintKey>,
    /// `None` for a question that this release cannot compile. Empty unless agents share the cache:
    /// one that is alone uses each question once, and drops it at once.
    questions: Vec<Option<Question>>,
    /// Each question's `group_by`, if it has one that compiles.
    groupings: Vec<Option<Question>>,
}

impl SweepCache {
    /// The sweep's serial and version of the registry, if the bytes are those that `id` names.
    /// Its signature is not checked.
    pub(super) fn peek(&self, id: SweepId, bytes: &[u8]) -> Option<(Serial, u32)> {
        let heading = |it: &SignedSweep| (it.sweep.serial, it.sweep.registry_version);
        match self.0.sweeps.borrow().iter().rfind(|known| known.signed.bytes == bytes) {
            Some(known) => (known.signed.id() == id).then(|| heading(&known.signed)),
            None => SignedSweep::parse(id, bytes).as_ref().map(heading),
        }
    }

    /// Agents that have had the same broadcast keep one copy of its page.
    pub(super) fn copy_of(&self, page: &[u8]) -> Bytes {
        let mut last = self.0.last_page.borrow_mut();
        if *last != page {
            *last = Bytes::copy_from_slice(page);
        }
        last.clone()
    }

    /// The sweep, if it is paged. It has its pages if another agent has opened it.
    pub(super) fn paged(&self, id: SweepId, bytes: &[u8]) -> Option<SignedSweep> {
        match self.0.sweeps.borrow().iter().rfind(|known| known.signed.bytes == bytes) {
            Some(known) => known.signed.imprint().map(|_| known.signed.clone()),
            None => SignedSweep::parse(id, bytes).filter(|it| it.imprint().is_some()),
        }
    }

    /// `whole` is the same sweep with its pages, if it is paged.
    pub(super) fn open(
        &self,
        id: SweepId,
        (bytes, whole): (&[u8], Option<&SignedSweep>),
        keyring: &Keyring,
    ) -> Option<Rc<OpenedSweep>> {
        let mut cache = self.0.sweeps.borrow_mut();
        let text = whole.and_then(|it| it.sweep.text());
        let is_same = |it: &SignedSweep| it.bytes == bytes && it.sweep.text() == text;
        if let Some(known) = cache.iter().rfind(|known| is_same(&known.signed)) {
            let is_readable = keyring.find(&known.signed_by).is_some();
            return (known.signed.id() == id && is_readable).then(|| Rc::clone(known));
        }
        let signed = whole.cloned().or_else(|| SignedSweep::parse(id, bytes))?;
        let keys = keyring.iter().find(|held| signed.is_by(&held.keys.fleet_key))?.keys;
        let (texts, hint) = signed.sweep.decrypt(&keys.question_secret)?;
        let is_brief = texts.iter().any(|it| it.is_abridged);
        let print_key = is_brief.then(|| signed.sweep.print_key(&keys.question_secret));
        let shared = if Rc::strong_count(&self.0) > 1 { &texts[..] } else { &[] };
        let questions = shared.iter().map(|it| compile(it, print_key)).collect();
        let group_by = |it: &QuestionText| Question::compile(it.prompt.wording().group_by?).ok();
        let groupings = texts.iter().map(group_by).collect();
        // An entry that no agent holds any more has expired.
        cache.retain(|known| Rc::strong_count(known) > 1);
        if cache.len() == MAX_OPEN_SWEEPS {
            cache.pop_front();
        }
        Some(Rc::clone(cache.push_back_mut(Rc::new(OpenedSweep {
            signed,
            signed_by: keys.fleet_key,
            texts,
            hint,
            print_key,
            questions,
            groupings,
        }))))
    }
}

fn compile(text: &QuestionText, print_key: Option<PrintKey>) -> Option<Question> {
    let expression = &text.prompt.expression;
    if text.is_abridged {
        print_key?.compile(expression)
    } else {
        Question::compile(expression).ok()
    }
}

/// Those of a question's lists that are `held`, in just the versions that it names.
pub fn open_lists<'a>(
    versions: &'a [ListVersion],
    held: impl Fn(&ContentId) -> Option<&'a Arc<[u8]>>,
) -> Vec<(&'a str, List<'a>)> {
    versions.iter().filter_map(|it| Some((&*it.name, List::open(held(&it.digest)?)?))).collect()
}

impl OpenedSweep {
    pub fn evaluate(
        &self,
        (host, content): (&Host, &Holdings),
        keyring: &Keyring,
        definitions: Option<&Definitions>,
        may_be_a_clone: bool,
    ) -> (Verdicts, Unabridged) {
        let can_do = |text: &QuestionText| match &text.prompt.errand {
            Some(Errand::CheckKey(fleet_key)) => keyring.find(fleet_key).is_some(),
            _ => !text.has_unknown_errand,
        };
        let verdict = |question: &Option<Question>, text: &QuestionText, restored: &mut _| {
            let question = question.as_ref().filter(|_| text.means(definitions) && can_do(text));
            // A check of keys is about this agent, and not about its host.
            let may_deny =
                !may_be_a_clone || matches!(text.prompt.errand, Some(Errand::CheckKey(_)));
            let since_s = text.prompt.options.since_s;
            let lists = open_lists(&text.prompt.options.lists, |id| content.get(id));
            match question
                .map(|it| it.evaluate_restoring(&it.during(host, since_s), &lists, restored))
            {
                Some(Ok(true)) => Verdict::Match,
                Some(Ok(false)) if may_deny => Verdict::NoMatch,
                Some(Err(EvalError::MissingList(_))) => Verdict::Lacking,
                _ => Verdict::Error,
            }
        };
        let mut restored = Vec::new();
        let verdict_on = |(at, text): (usize, &QuestionText)| match self.questions.get(at) {
            Some(question) => verdict(question, text, &mut restored),
            None => verdict(&compile(text, self.print_key), text, &mut restored),
        };
        (self.texts.iter().enumerate().map(verdict_on).collect(), Unabridged::new(restored))
    }

    /// Hosts that do not match work theirs out too, so that reply times do not reveal who does.
    pub fn values(
        &self,
        host: (&Host, &Holdings),
        definitions: Option<&Definitions>,
        verdicts: Verdicts,
    ) -> Box<[OwnValue]> {
        let grouped =
            (0..=u8::MAX).zip(&self.texts).filter(|it| it.1.prompt.options.needs_fingerprints());
        let own = |(query, _): (u8, _)| {
            let value =
                self.group_value(query.into(), host, definitions).unwrap_or_else(HostValue::failed);
            let digest = self.signed.query(query)?.digest();
            Some(OwnValue::new((query, &digest), verdicts.get(query.into()), &value))
        };
        grouped.filter_map(own).collect()
    }

    /// `None` if the question's `group_by` fails on this host. It does if the host lacks one of its
    /// lists, since the value would pass for the whole.
    fn group_value(
        &self,
        query: usize,
        (host, content): (&Host, &Holdings),
        definitions: Option<&Definitions>,
    ) -> Option<HostValue> {
        self.texts[query].groups_by(definitions).then_some(())?;
        let grouping = self.groupings[query].as_ref()?;
        let host = grouping.during(host, self.texts[query].prompt.options.since_s);
        let lists = open_lists(&self.texts[query].prompt.options.lists, |id| content.get(id));
        grouping.lists().iter().all(|name| lists.iter().any(|it| it.0 == name)).then_some(())?;
        let json = grouping.value_as_json_with(&host, &lists, MAX_VALUE_BYTES).ok()?;
        (json.len() + char::MAX_LEN_UTF8 < MAX_VALUE_BYTES).then_some(())?;
        HostValue::from_json(&json).or_else(|| HostValue::from_open_list(&json))
    }
}
