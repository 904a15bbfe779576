use std::{
    cell::{OnceCell, RefCell},
    collections::VecDeque,
    rc::Rc,
};

use tallyproof_question::{Host, Question};
use tallyproof_registry::{PublicKey, Secret};
use tallyproof_sketch::{Digest, Verdict};

use crate::{QUERY_LIFETIME, Signed, Time, Wave, brief::Brief};

const MAX_WAVES: usize = 256;

/// Checks, decrypts and compiles waves, and remembers the result for their copies.
///
/// Clones share that memory, which lets agents of one fleet in one thread do this work once for
/// identical bytes. It holds nothing about any host.
#[derive(Clone, Default)]
pub struct Reader(Rc<RefCell<VecDeque<Rc<Reading>>>>);

/// A wave that a querier signed, opened.
pub(super) struct Reading {
    pub wave: Wave,
    pub digest: Digest,
    pub brief: Brief,
    question: OnceCell<Option<Question>>,
    bytes: Vec<u8>,
    read_at: Time,
}

impl Reader {
    pub fn new() -> Self {
        Self::default()
    }

    pub(super) fn recall(&self, bytes: &[u8]) -> Option<Rc<Reading>> {
        self.0.borrow().iter().rfind(|reading| reading.bytes == bytes).cloned()
    }

    pub(super) fn read(
        &self,
        now: Time,
        bytes: &[u8],
        fleet_key: &PublicKey,
        question_secret: &Secret,
    ) -> Option<Rc<Reading>> {
        let signed: Signed<Wave> = postcard::from_bytes(bytes).ok()?;
        let wave = signed.is_by(fleet_key).then_some(signed.content)?;
        let reading = Rc::new(Reading {
            brief: Brief::decrypt(&wave.query.brief, question_secret, &wave.query.id)?,
            digest: wave.query.digest(),
            wave,
            question: OnceCell::new(),
            bytes: bytes.to_vec(),
            read_at: now,
        });
        let mut readings = self.0.borrow_mut();
        readings.retain(|old| now - old.read_at < QUERY_LIFETIME);
        if readings.len() == MAX_WAVES {
            readings.pop_front();
        }
        readings.push_back(Rc::clone(&reading));
        Some(reading)
    }
}

impl Reading {
    pub fn verdict_on(&self, host: &Host) -> Verdict {
        let question = self.question.get_or_init(|| Question::compile(&self.brief.expression).ok());
        match question.as_ref().and_then(|question| question.evaluate(host).ok()) {
            Some(true) => Verdict::Match,
            Some(false) => Verdict::NoMatch,
            None => Verdict::Error,
        }
    }
}
