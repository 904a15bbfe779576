//! A host's values for the grouped queries of one sweep.

use constant_time_eq::constant_time_eq;
use tallyproof_sketch::{Digest, Fingerprint, Verdict, values::HostValue};

use super::{Agent, Asker};
use crate::{
    Outbox,
    wire::{FromAgent, WitnessRequest},
};

/// It is fixed with the verdict, so the receipt, the witness and the text all agree.
pub(super) struct OwnValue {
    pub query: u8,
    pub fingerprint: Fingerprint,
    bytes: Vec<u8>,
}

impl OwnValue {
    /// A host that does not match keeps only the length of its value, so that it can be a decoy.
    pub fn new((query, digest): (u8, &Digest), verdict: Verdict, value: &HostValue) -> Self {
        let (fingerprint, bytes) = (value.fingerprint(digest), value.to_bytes());
        match verdict {
            Verdict::Match => Self { query, fingerprint, bytes },
            _ => Self { query, fingerprint: Fingerprint::default(), bytes: vec![0; bytes.len()] },
        }
    }
}

impl Agent {
    pub(super) fn send_texts(
        &self,
        at: usize,
        asker: Asker,
        request: WitnessRequest,
        out: &mut Outbox,
    ) -> Option<()> {
        let open = &self.open[at];
        let (sweep, key) = (&open.opened.signed, self.keys(open)?.receipt.of_run(self.run.id));
        let token = key.text_token(&sweep.digest, self.credentials.agent, request.queries);
        constant_time_eq(&token.0, &request.token.0).then_some(())?;
        for own in open.values.iter().filter(|it| request.queries.contains(it.query)) {
            let digest = sweep.query(own.query)?.digest();
            let text = match open.verdicts.get(own.query.into()) {
                Verdict::Match => key.seal_text(&digest, &own.bytes),
                _ => key.seal_decoy(&digest, own.bytes.len()),
            };
            let reply =
                FromAgent::Text { sweep: open.id, query: own.query, text, echo: asker.stamp };
            self.reply(asker, &reply, out);
        }
        Some(())
    }
}
