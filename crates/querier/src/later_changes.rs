//! What comes back from a damaged store after one of its changes was destroyed.
//!
//! Every removal does. The registry's versions do not, since each builds on the last, and nor does
//! what refers to its entries by number or is soon learnt again.

use serde::de::DeserializeOwned;
use tallyproof_api::token::{FIRST_NAME, Token};
use tallyproof_ledger::{LaterWrite, Replay};
use tallyproof_registry::{AgentId, Edit, RelayId};

use crate::access::sensitive::{MARKS, SEARCHABLE};
use crate::fleet::edits::{HOST_REMOVAL, Pending, RELAY_REMOVAL, pending_key};
use crate::monitors::owners::NEWEST;
use crate::monitors::stored::{CHECKS, DEFINITIONS, EVENTS, MATCHES, OUTBOX, STATES};
use crate::tables::{
    self, AUDIT, AuditEntry, BARS, INDICATOR_DEFINITIONS, INDICATOR_VERSION, INDICATORS, PENDING,
    QUARANTINE, QUESTIONS, SESSIONS, STORE_LIST, TOKEN_NAMES, TOKENS, VOUCHER_KEYS,
};

pub fn judge(write: &LaterWrite) -> Replay {
    let is_removal = |it: Pending| matches!(it.edit, Edit::RemoveAgent(_) | Edit::RemoveRelay(_));
    match (write.table, write.value) {
        (TOKENS, _) if ends_sooner(write) => Replay::Always,
        (SESSIONS, None) | (BARS, Some(_)) | (MARKS, Some(b"true")) => Replay::Always,
        (PENDING, row) if read(row).is_some_and(is_removal) => Replay::Always,
        (AUDIT, row) if write.key.is_some() && row != write.present => {
            read(row).and_then(removal).unwrap_or(Replay::Never)
        }
        // No secret may come back without its revocation.
        (TOKENS | SESSIONS, _) if write.may_be_undone => Replay::Never,
        (TOKENS | TOKEN_NAMES | VOUCHER_KEYS | SESSIONS | AUDIT | MARKS | SEARCHABLE, _)
        | (QUESTIONS | QUARANTINE | STORE_LIST | DEFINITIONS | STATES, _)
        | (INDICATORS | INDICATOR_DEFINITIONS | INDICATOR_VERSION, _)
        | (MATCHES | CHECKS | EVENTS | OUTBOX, None) => Replay::IfUnchanged,
        (table, _) if table == NEWEST.0 => Replay::IfUnchanged,
        _ => Replay::Never,
    }
}

/// Whether it revokes a secret, or cuts it short as a rotation does.
fn ends_sooner(write: &LaterWrite) -> bool {
    let Some(new) = read::<Token>(write.value) else { return false };
    match read::<Token>(write.present) {
        Some(Token { revoked_at: Some(_), .. }) => false,
        _ if new.revoked_at.is_some() => true,
        Some(old) => new.expires_at.is_some_and(|at| old.expires_at.is_none_or(|old| at < old)),
        // The first secret works without a row.
        None => new.name == FIRST_NAME && new.rotated_at.is_none(),
    }
}

/// The audit log outlasts the pending edit. A number that is nobody's makes the name count.
fn removal(AuditEntry { by, action, subject, .. }: AuditEntry) -> Option<Replay> {
    let (kind, edit) = match action.as_str() {
        "host.revoke" | "host.expire" => (HOST_REMOVAL, Edit::RemoveAgent(AgentId(!0))),
        "relay.remove" => (RELAY_REMOVAL, Edit::RemoveRelay(RelayId(!0))),
        _ => return None,
    };
    let key = pending_key(kind, &subject);
    let value = tables::encode(&Pending { edit, by, action, subject });
    Some(Replay::Instead { table: PENDING, key, value })
}

fn read<T: DeserializeOwned>(row: Option<&[u8]>) -> Option<T> {
    serde_json::from_slice(row?).ok()
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;
    use tallyproof_api::token::Role;

    use super::*;

    #[test]
    fn a_secret_is_cut_short_whatever_was_lost_and_never_outlives_a_revocation() {
        let token = |name: &str, expires_s: Option<i64>, is_revoked: bool| {
            let expires_at = expires_s.map(|it| Timestamp::from_second(it).unwrap());
            let revoked_at = is_revoked.then_some(Timestamp::UNIX_EPOCH);
            tables::encode(&Token {
                expires_at,
                revoked_at,
                ..Token::new(name.into(), Role::Admin)
            })
        };
        let judged = |present: Option<&[u8]>, new: &[u8], may_be_undone| {
            let (table, key, value) = (TOKENS, Some("hash"), Some(new));
            judge(&LaterWrite { table, key, value, present, may_be_undone })
        };
        let (live, rotated) = (token("ann", None, false), token("ann", Some(9), false));
        let revoked = token("ann", None, true);
        assert_eq!(judged(Some(&live), &revoked, true), Replay::Always);
        assert_eq!(judged(Some(&live), &rotated, true), Replay::Always);
        assert_eq!(judged(None, &token(FIRST_NAME, Some(9), false), true), Replay::Always);
        assert_eq!(judged(Some(&revoked), &rotated, true), Replay::Never);
        assert_eq!(judged(None, &rotated, true), Replay::Never);
        assert_eq!(judged(None, &rotated, false), Replay::IfUnchanged);
    }
}
