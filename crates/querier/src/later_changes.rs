//! What comes back from a damaged store after one of its changes was destroyed.
//!
//! Every removal does, and so do the registry's versions: a spare stands in for one that is lost. If
//! its spare is lost too, only the removals and settings of the later versions are made again.

use serde::de::DeserializeOwned;
use tallyproof_access::sensitive::{MARKS, SEARCHABLE};
use tallyproof_api::token::{FIRST_NAME, Token};
use tallyproof_ledger::{LaterWrite, Replay, Table};
use tallyproof_membership::bars::Barred;
use tallyproof_membership::edits::{Pending, Queued};
use tallyproof_membership::history;
use tallyproof_membership::keys::{self, Salted};
use tallyproof_membership::registry::Numbered;
use tallyproof_registry::{AgentId, Amendment, Edit, PublicKey, RelayId};
use tallyproof_tables::{
    self as tables, AMENDMENTS, AUDIT, AfterDamage, AuditEntry, BARS, HARDWARE, HUNT_BATCHES,
    HUNT_FIRST_MATCHES, KEYS, OPERATOR, PENDING, REPEATED, RESULTS, SESSIONS, SNAPSHOTS, SUBJECTS,
    TOKEN_USES, TOKENS,
};

const SETTINGS_CHANGE: &str = "settings.change";
/// Well under the limit on one change.
const MAX_RESTORED_BYTES: usize = 24 << 20;

type NewRow = (Table, String, Vec<u8>);

pub fn judge(write: &LaterWrite) -> Replay {
    let Some(declared) = tables::declared(write.table) else { return Replay::Never };
    let is_of_a_version = write.beside.contains(AMENDMENTS.name());
    match (declared.table, write.value) {
        (TOKENS, _) if ends_sooner(write) => Replay::Always,
        (SESSIONS, None) | (BARS, Some(_)) | (MARKS, Some(b"true")) => Replay::Always,
        (SEARCHABLE, None) if write.beside.contains(MARKS.name()) => Replay::Along,
        (SEARCHABLE, None) => Replay::Always,
        (KEYS, row) if read::<Salted>(row).is_some() => Replay::Always,
        (AMENDMENTS, row) => read(row).map_or(Replay::Never, |it| version(write, it)),
        (SNAPSHOTS, Some(_)) if is_a_spare_to_come(write) => Replay::Always,
        (PENDING | KEYS, None) | (HARDWARE | TOKEN_USES, _) if is_of_a_version => Replay::Along,
        (PENDING, row) => read(row).and_then(pending_removal).unwrap_or(Replay::Never),
        (AUDIT, row) if !is_of_a_version => {
            read(row).and_then(audited_removal).unwrap_or(Replay::Along)
        }
        (HUNT_BATCHES, Some(_)) if !follows_its_batch(write) => Replay::Never,
        // Later changes in the log expect these rows.
        (RESULTS | SUBJECTS, _) if write.is_logged => Replay::Along,
        (RESULTS | SUBJECTS | HUNT_FIRST_MATCHES, _) => Replay::Needless,
        _ => as_declared(declared.after_damage, write),
    }
}

fn as_declared(fate: AfterDamage, write: &LaterWrite) -> Replay {
    let is_made = match fate {
        AfterDamage::Along => return Replay::Along,
        AfterDamage::ByItself => true,
        AfterDamage::WithItsChange => write.is_logged,
        AfterDamage::Grant => write.is_logged && !write.may_be_undone,
        AfterDamage::OnlyDeletions => write.is_logged && write.value.is_none(),
        AfterDamage::OwnRule | AfterDamage::Dropped => false,
    };
    if is_made { Replay::IfUnchanged } else { Replay::Never }
}

/// A hunt's batch means nothing without those before it.
fn follows_its_batch(write: &LaterWrite) -> bool {
    let before = write.key.and_then(tallyproof_hunting::batches::key_before);
    before.is_none_or(|key| (write.look_up)(HUNT_BATCHES.name(), Some(&key)).is_some())
}

/// Its line in the audit log, unless it is made good in another way.
pub fn describe(write: &LaterWrite) -> Option<String> {
    if write.table == PENDING.name() && write.is_last {
        let Pending { by, action, subject, .. } = read(write.value)?;
        return removal_for(&action).is_none().then(|| format!("waiting: {by} {action} {subject}"));
    }
    if write.table == HUNT_BATCHES.name() && write.value.is_some() {
        let key = write.key?;
        return Some(format!("a hunt's answers ({key}): start it again, unless it is still open"));
    }
    let AuditEntry { at, by, action, subject } =
        read(write.value.filter(|_| write.table == AUDIT.name()))?;
    let is_made = write.beside.contains(AMENDMENTS.name())
        && (removal_for(&action).is_some() || action == SETTINGS_CHANGE);
    (!is_made && action != "session.begin").then(|| format!("{at} {by} {action} {subject}"))
}

fn newest_version(write: &LaterWrite) -> Option<u32> {
    read((write.look_up)(AMENDMENTS.name(), None).as_deref()).map(|newest: Numbered| newest.version)
}

fn is_a_spare_to_come(write: &LaterWrite) -> bool {
    let before = write.key.and_then(history::version_before_spare);
    before.zip(newest_version(write)).is_some_and(|(before, newest)| before >= newest)
}

/// The rows of the versions between the ledger's newest and this one, from their spares.
fn lost_before(write: &LaterWrite, amendment: &Amendment) -> Option<Vec<NewRow>> {
    let has_salt = |it: &Amendment| {
        let salt = |key| (write.look_up)(KEYS.name(), Some(&keys::row_key(&key)));
        it.newest_fleet_key().is_none_or(|key| salt(key).is_some())
    };
    let (mut version, mut rows, mut bytes) = (newest_version(write)?, Vec::new(), 0);
    while !amendment.follows(version) {
        let spare = (write.look_up)(SNAPSHOTS.name(), Some(&history::spare_key(version)))?;
        let json = history::unpack_spare(&spare)?;
        bytes += json.len();
        let fits = |it: &Amendment| it.follows(version) && it.version < amendment.version;
        let lost = read(Some(&json)).filter(|it| fits(it) && has_salt(it))?;
        rows.push((AMENDMENTS, history::key_after(version), json));
        version = lost.version;
    }
    (has_salt(amendment) && bytes <= MAX_RESTORED_BYTES).then_some(rows)
}

fn version(write: &LaterWrite, amendment: Amendment) -> Replay {
    if let Some(lost) = lost_before(write, &amendment) {
        return Replay::After(lost);
    }
    let mut rows = Vec::new();
    // It is applied after the same removal as it was asked for, which says by whom.
    let mut queue = |name: &str, edit, action: &str, subject: &str, key| {
        let (by, action, subject) = (OPERATOR.into(), action.into(), subject.into());
        rows.push(queued(&format!("made/{name}"), Pending { edit, by, action, subject }, key));
    };
    let mut bars = Vec::new();
    for agent in amendment.revoked_agents() {
        let (key, edit) = (agent.key, Edit::RemoveAgent(AgentId(!0)));
        queue(&key.0.to_string(), edit, "host.revoke", &agent.host, Some(key));
        bars.push(bar(Barred::Key(key)));
    }
    for relay in amendment.removed_relays() {
        let edit = Edit::RemoveRelay(RelayId(!0));
        queue(&relay.key.0.to_string(), edit, "relay.remove", &relay.name, None);
        bars.extend([Barred::RelayKey(relay.key), Barred::Relay(&relay.name)].map(bar));
    }
    if let Some(settings) = amendment.settings() {
        queue("settings", Edit::Configure(settings), SETTINGS_CHANGE, "from a damaged store", None);
    }
    Replay::Instead([rows, bars].concat())
}

fn pending_removal(Queued { pending, key, .. }: Queued) -> Option<Replay> {
    let (name, barred) = match pending.edit {
        Edit::RemoveAgent(id) => (format!("asked/host/{}", id.0), key.map(Barred::Key)),
        Edit::RemoveRelay(id) => {
            (format!("asked/relay/{}", id.0), Some(Barred::Relay(&pending.subject)))
        }
        _ => return None,
    };
    let bar = barred.map(bar);
    Some(Replay::Instead([queued(&name, pending, key)].into_iter().chain(bar).collect()))
}

/// The audit log outlasts the pending edit, and the version. It has only the name.
fn audited_removal(AuditEntry { by, action, subject, .. }: AuditEntry) -> Option<Replay> {
    let (name, edit) = (format!("named/{action}/{subject}"), removal_for(&action)?);
    let bar = matches!(edit, Edit::RemoveRelay(_)).then(|| bar(Barred::Relay(&subject)));
    let row = queued(&name, Pending { edit, by, action, subject }, None);
    Some(Replay::Instead([row].into_iter().chain(bar).collect()))
}

/// A number that is nobody's makes the key or the name count.
fn removal_for(action: &str) -> Option<Edit> {
    match action {
        "host.revoke" | "host.expire" => Some(Edit::RemoveAgent(AgentId(!0))),
        "relay.remove" => Some(Edit::RemoveRelay(RelayId(!0))),
        _ => None,
    }
}

fn queued(name: &str, pending: Pending, key: Option<PublicKey>) -> NewRow {
    (PENDING, format!("{REPEATED}{name}"), tables::encode(&Queued { pending, grant: None, key }))
}

/// A node that the registry has forgotten could otherwise come back by its certificate.
fn bar(barred: Barred) -> NewRow {
    (BARS, barred.row_key(), tables::encode(&u32::MAX))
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
            let (table, key, value) = (TOKENS.name(), Some("hash"), Some(new));
            let (is_logged, beside) = (true, &Default::default());
            let look_up = &|_: &str, _: Option<&str>| None;
            judge(&LaterWrite {
                table,
                key,
                value,
                present,
                may_be_undone,
                is_logged,
                is_last: true,
                beside,
                look_up,
            })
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
