//! The audit log's entries for the rows that come back. Who first made each change is lost.

use tallyproof_api::token::Token;
use tallyproof_ledger::{Change, Table};
use tallyproof_tables::{
    self as tables, DEFINITIONS, DNS_NAMES, HOLIDAYS, MARKS, OPERATOR, QUARANTINE, QUESTIONS,
    STORE_LIST,
};

/// The actions that write and that delete a row, whose key is their subject.
const ACTIONS: [(Table, &str, Option<&str>); 7] = [
    (DEFINITIONS, "monitor.set", Some("monitor.delete")),
    (QUESTIONS, "question.name", Some("question.forget")),
    (HOLIDAYS, "holiday.set", Some("holiday.cancel")),
    (MARKS, "fact.mark", Some("fact.unmark")),
    (QUARANTINE, "quarantine.impose", Some("quarantine.lift")),
    (DNS_NAMES, "relay.address", None),
    (STORE_LIST, "store.import", None),
];

pub fn deletion_from(table: Table) -> Option<&'static str> {
    ACTIONS.iter().find(|it| it.0 == table)?.2
}

pub fn row(change: Change, table: Table, key: &str, value: Option<&[u8]>) -> Change {
    let action = match value {
        // A fact that is sensitive by default is unmarked by a row.
        None | Some(b"false") => deletion_from(table),
        Some(_) => ACTIONS.iter().find(|it| it.0 == table).map(|it| it.1),
    };
    action.into_iter().fold(change, |change, it| tables::also_audited(change, OPERATOR, it, key))
}

/// For one of a token's secrets, which the ledger lacked.
pub fn secret(change: Change, token: &Token) -> Change {
    let (action, subject) = match token.rotated_at {
        Some(_) => ("token.rotate", token.name.clone()),
        None => ("token.create", format!("{} ({})", token.name, token.rights())),
    };
    tables::also_audited(change, OPERATOR, action, &subject)
}

pub fn revocation(change: Change, token: &str) -> Change {
    tables::also_audited(change, OPERATOR, "token.revoke", token)
}
