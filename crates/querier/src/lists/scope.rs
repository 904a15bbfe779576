//! The lists that a question's scope may depend on, as in `host in lists.servers`.

use tallyproof_ledger::Ledger;
use tallyproof_protocol::Prompt;
use tallyproof_question::{Host, KnownLists, Question};
use tallyproof_sketch::ListVersion;

use crate::blocking::run_blocking;
use crate::content;

/// `None` if this querier no longer has one of these versions, or has yet to get it.
pub fn for_scope(ledger: &Ledger, expression: &str, pinned: &[ListVersion]) -> Option<KnownLists> {
    let reads_a_label = |it: Question| Host::LABELS.iter().any(|label| it.reads_label(label));
    if pinned.is_empty() || !Question::compile(expression).is_ok_and(reads_a_label) {
        return Some(Vec::new());
    }
    let read =
        |it: &ListVersion| Some((it.name.clone(), content::read(ledger, it.digest).ok()?.into()));
    pinned.iter().map(read).collect()
}

/// Like [`for_scope`], for a question that is about to be asked.
pub async fn for_sweep(ledger: &Ledger, prompt: &Prompt) -> Option<KnownLists> {
    if prompt.options.lists.is_empty() {
        return Some(Vec::new());
    }
    let (ledger, prompt) = (ledger.clone(), prompt.clone());
    run_blocking(move || for_scope(&ledger, &prompt.expression, &prompt.options.lists)).await
}
