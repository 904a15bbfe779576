//! The lists that a question's scope may depend on, as in `host in lists.servers`.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use tallyproof_ledger::Ledger;
use tallyproof_protocol::Prompt;
use tallyproof_protocol::content::{ContentId, MAX_ITEMS, MAX_TOTAL_BYTES};
use tallyproof_question::{Host, KnownLists, Question};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_sketch::ListVersion;

use crate::content;

/// The entries that scopes have used, latest first. The ledger drops a version as soon as it is
/// replaced, and a monitor's check must rule out the same hosts as its sweep did.
static RECENT: Mutex<Vec<(ContentId, Arc<[u8]>)>> = Mutex::new(Vec::new());

/// `None` if this querier no longer has one of these versions, or has yet to get it.
pub fn for_scope(ledger: &Ledger, expression: &str, pinned: &[ListVersion]) -> Option<KnownLists> {
    let reads_a_label = |it: Question| Host::LABELS.iter().any(|label| it.reads_label(label));
    if pinned.is_empty() || !Question::compile(expression).is_ok_and(reads_a_label) {
        return Some(Vec::new());
    }
    pinned.iter().map(|it| Some((it.name.clone(), entries(ledger, it.digest)?))).collect()
}

fn entries(ledger: &Ledger, digest: ContentId) -> Option<Arc<[u8]>> {
    let mut recent = RECENT.lock().expect("nothing panics under this lock");
    let entries = match recent.iter().position(|it| it.0 == digest) {
        Some(at) => recent.remove(at).1,
        None => content::read(ledger, digest).ok()?.into(),
    };
    recent.insert(0, (digest, entries.clone()));
    // There is room for every list in force, and for the version before each.
    let mut bytes = 0;
    recent.truncate(2 * MAX_ITEMS);
    recent.retain(|it| {
        bytes += it.1.len();
        bytes <= 2 * MAX_TOTAL_BYTES
    });
    Some(entries)
}

/// Like [`for_scope`], for a question that is about to be asked. The querier that took it may have
/// newer versions, so this one has until `by` to get them.
pub async fn for_sweep(ledger: &Ledger, prompt: &Prompt, by: Instant) -> Option<KnownLists> {
    if prompt.options.lists.is_empty() {
        return Some(Vec::new());
    }
    let read = || {
        let (ledger, prompt) = (ledger.clone(), prompt.clone());
        run_blocking(move || for_scope(&ledger, &prompt.expression, &prompt.options.lists))
    };
    match read().await {
        None if ledger.sync(by).await.is_ok() => read().await,
        lists => lists,
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_ledger::Change;
    use tallyproof_protocol::content::id_of;
    use tallyproof_serving::testing::lone_ledger;
    use tallyproof_tables as tables;

    use super::*;

    #[tokio::test]
    async fn a_check_still_has_the_list_of_its_sweep_after_that_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let ledger = &lone_ledger(directory.path(), Change::new()).await;
        let (entries, digest) = (b"first", id_of(b"first"));
        let pinned = [ListVersion { name: "exempt".into(), version: 1, digest }];
        for (old, new) in [(&[][..], entries), (&[digest], b"later")] {
            let change = content::replace(ledger, Change::new(), old, &[new]).unwrap();
            tables::commit(ledger, change, "").await.unwrap();
            let lists = for_scope(ledger, "host in lists.exempt", &pinned);
            assert_eq!(lists, Some(vec![("exempt".into(), entries[..].into())]));
        }
    }
}
