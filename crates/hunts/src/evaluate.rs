//! A host works out its answers.

use std::collections::HashMap;
use std::rc::Rc;

use tallyproof_protocol::{Agent, open_lists};
use tallyproof_question::{EvalError, Host, Lists, Question};
use tallyproof_registry::Signature;
use tallyproof_sketch::values::canonical;

use crate::messages::{self, Answer, Ask, MAX_REPLY_BYTES, Outcome, Reply, Spell, Wait};
use crate::terms::{HuntId, MAX_VALUE_BYTES, Tags, Terms};
use crate::value::{AND_MORE, Sent};

/// An evaluation may take 10 ms, and a sweep must not wait behind many.
pub const MAX_ASKS: usize = 16;
const MAX_COMPILED: usize = 512;

/// A host that is to answer.
#[derive(Clone, Copy)]
pub struct Answerer<'a> {
    pub agent: &'a Agent,
    /// Signs with the agent's own key.
    pub sign: &'a dyn Fn(&[u8]) -> Signature,
    /// Whether a reading of a fact is under way. A host that has just returned has few facts yet, and
    /// it answers only once.
    pub is_awaiting: &'a dyn Fn(&str) -> bool,
}

/// Compiles terms. A real host answers each hunt once, so by default it keeps none.
#[derive(Default)]
pub struct Compiler(Option<HashMap<Vec<u8>, Rc<Compiled>>>);

struct Compiled {
    terms: Terms,
    id: HuntId,
    tags: Tags,
    /// Those of [`Terms::texts`]. `None` if this release cannot compile one.
    questions: Option<Vec<Question>>,
}

impl Compiler {
    /// For many agents on one thread. It keeps nothing about any host.
    pub fn sharing() -> Self {
        Self(Some(HashMap::new()))
    }

    fn compile(&mut self, packed: &[u8]) -> Option<Rc<Compiled>> {
        if let Some(known) = self.0.as_ref().and_then(|all| all.get(packed)) {
            return Some(Rc::clone(known));
        }
        let (terms, tags): (Terms, _) = messages::unpack(packed)?;
        let questions = terms.texts().map(|it| Question::compile(it).ok()).collect();
        let compiled = Rc::new(Compiled { id: terms.id(), terms, tags, questions });
        if let Some(all) = &mut self.0 {
            if all.len() >= MAX_COMPILED {
                all.clear();
            }
            all.insert(packed.into(), Rc::clone(&compiled));
        }
        Some(compiled)
    }
}

/// Answers from the agent's present facts. The reply is packed. It
/// leaves out the asks that it has no room for.
pub fn answer(host: Answerer<'_>, compiler: &mut Compiler, asks: &[Ask]) -> Vec<u8> {
    let mut reply = Reply { run: host.agent.run(), answers: Vec::new() };
    for ask in asks.iter().take(MAX_ASKS) {
        let Some(hunt) = compiler.compile(&ask.terms) else { continue };
        // All of a host's facts may fill a reply by themselves.
        let goes_alone = hunt.terms.selects_all_facts();
        if goes_alone && !reply.answers.is_empty() {
            break;
        }
        let outcome = hunt.outcome(host, ask).unwrap_or_else(Outcome::Waiting);
        reply.answers.push(Answer { hunt: hunt.id, outcome });
        if goes_alone {
            break;
        }
    }
    reply.pack()
}

/// For a call over HTTPS: a reply for each ask, until they come to [`MAX_REPLY_BYTES`].
pub fn answer_each(host: Answerer<'_>, compiler: &mut Compiler, asks: &[Ask]) -> Vec<Vec<u8>> {
    let mut bytes = 0;
    let has_room = |reply: &Vec<u8>| {
        bytes += reply.len();
        bytes <= MAX_REPLY_BYTES
    };
    asks.chunks(1).map(|ask| answer(host, compiler, ask)).take_while(has_room).collect()
}

impl Compiled {
    fn outcome(
        &self,
        answerer @ Answerer { agent, sign, .. }: Answerer<'_>,
        ask: &Ask,
    ) -> Result<Outcome<Sent>, Wait> {
        // A host answers only once, so a copy of it must not.
        if agent.may_be_a_clone() {
            return Err(Wait::Leave);
        }
        let Some(questions @ [question, ..]) = self.questions.as_deref() else {
            return Ok(Outcome::Failed("the agent cannot compile the hunt, so upgrade it".into()));
        };
        if agent.definitions().is_some_and(|it| self.terms.tags(it) != self.tags) {
            return Err(Wait::Scan);
        }
        let lists = open_lists(&self.terms.lists, |id| agent.content().get(id));
        if lists.len() < self.terms.lists.len() {
            return Err(Wait::List);
        }
        let since_s = self.terms.since_s.map(|it| it.saturating_add(ask.age_s));
        let host = question.during(agent.host(), since_s);
        match question.evaluate_with(&host, &lists) {
            Ok(true) => drop(host),
            Ok(false) => return Ok(Outcome::NoMatch),
            Err(error) => return answerer.cause(question, error, &host).map(Outcome::Failed),
        }
        let value = match self.terms.select {
            Some(_) => Some(self.value(questions.get(1), answerer, since_s, &lists)?),
            None => None,
        };
        let text = value.as_ref().and_then(|it| it.as_deref().ok()).unwrap_or_default();
        let signed = || sign(&self.terms.signed_bytes(agent.credentials().agent, text)).into();
        let signature = ask.wants_signature.then(signed);
        let sent = match (value, &ask.spell) {
            (None, _) => Sent::Nothing,
            (Some(Err(cause)), _) => Sent::Missing(cause),
            (Some(Ok(json)), Spell::All) => Sent::Text(json),
            (Some(Ok(json)), Spell::Only(unknown)) => Sent::hashed(&self.terms, json, unknown),
        };
        Ok(Outcome::Match(sent, signature))
    }

    /// Canonical JSON, marked if the list is known only in part, or why there is none. Without a `select`, it is all of the facts.
    fn value(
        &self,
        select: Option<&Question>,
        answerer: Answerer<'_>,
        since_s: Option<u32>,
        lists: Lists<'_>,
    ) -> Result<Result<String, String>, Wait> {
        let (host, most) = (answerer.agent.host(), self.terms.max_value_bytes());
        let limit = most + 1 + char::MAX_LEN_UTF8;
        let sendable = |json: String, is_partial: bool| {
            let fits = |it: &String| {
                it.len() + usize::from(is_partial) <= MAX_VALUE_BYTES
                    || it.len() < most
                        && messages::pack(it).len() + MAX_VALUE_BYTES < MAX_REPLY_BYTES
            };
            match canonical(&json) {
                Some(json) if fits(&json) => Ok(json + if is_partial { AND_MORE } else { "" }),
                None if json.len() <= most => Err("the value cannot be written as JSON".into()),
                _ => Err(format!("the value is too large: it may have {} KiB", most >> 10)),
            }
        };
        let Some(select) = select else {
            let mut all = host.all_facts_as_json(limit).map(|it| sendable(it, false));
            let whole = all.next().expect("a host has facts");
            return Ok(whole.or_else(|why| all.find(Result::is_ok).unwrap_or(Err(why))));
        };
        let host = select.during(host, since_s);
        match select.known_as_json(&host, lists, limit) {
            Ok((_, true)) if select.facts().any(answerer.is_awaiting) => Err(Wait::Facts),
            Ok((json, is_partial)) => Ok(sendable(json, is_partial)),
            Err(error) => answerer.cause(select, error, &host).map(Err),
        }
    }
}

impl Answerer<'_> {
    /// Why an expression failed, unless a scan or a reading that is still to end may mend that.
    fn cause(self, question: &Question, error: EvalError, host: &Host) -> Result<String, Wait> {
        if question.facts().any(self.is_awaiting) {
            return Err(Wait::Facts);
        }
        let is_unscanned = |name: &str| {
            let scanned =
                format!("indicator_scans[{}].state != 'pending'", serde_json::json!(name));
            Question::compile(&scanned).is_ok_and(|it| it.evaluate(host) != Ok(true))
        };
        let is_any_pending = || {
            let pending = "indicator_scans.exists(name, indicator_scans[name].state == 'pending')";
            Question::compile(pending).is_ok_and(|it| it.evaluate(host) == Ok(true))
        };
        let names = question.keys_of("indicators");
        match names.map_or_else(is_any_pending, |it| it.into_iter().any(is_unscanned)) {
            true => Err(Wait::Scan),
            false => Ok(question.cause_of(error, host).what),
        }
    }
}
