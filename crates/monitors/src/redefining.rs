//! What a monitor keeps when its definition is replaced, whether by a person or by a restore.

use tallyproof_api::monitor::{DeliveryState, EventType};
use tallyproof_ledger::{Change, Ledger, Row};
use tallyproof_question::Question;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::AgentSet;
use tallyproof_tables as tables;

use super::rewording::are_unrelated;
use super::state::{Redefined, Told};
use super::stored::{CHECKS, CLEARED, Definition, MATCHES, RULED_OUT, STATES, Stored, rows_of};

/// For the change that puts a keepsake's definition in the place of the backup's.
pub fn in_a_restore(
    ledger: &Ledger,
    change: Change,
    backups: &Row,
    later: &[u8],
) -> Result<Change, Refusal> {
    let later: Definition =
        tables::decode(&Row { value: later.to_vec().into(), ..backups.clone() })?;
    let mut old = Stored::new(ledger, backups)?;
    let alarm = old.state.firing_since.filter(|&it| old.open_alarm.began_at() == Some(it));
    if let Some(alarm) = alarm.filter(|_| old.state.is_from_backup) {
        let matches = tables::get::<AgentSet>(ledger, MATCHES, &backups.key)?.unwrap_or_default();
        let keeps_matches =
            matches.len() <= later.above.into() && !is_unrelated(&old.definition, &later);
        old.state.redefined = Some(Redefined { alarm, keeps_matches });
    }
    carry_over(ledger, change, &old, &later)
}

fn is_unrelated(old: &Definition, new: &Definition) -> bool {
    let questions = [old, new].map(|it| Question::compile(&it.expression));
    matches!(questions, [Ok(before), Ok(after)] if are_unrelated(&before, &after))
}

/// Makes `change` bring the monitor's other rows into line with `new`.
pub(super) fn carry_over(
    ledger: &Ledger,
    mut change: Change,
    old: &Stored,
    new: &Definition,
) -> Result<Change, Refusal> {
    let (name, mut state) = (&new.name, old.state.clone());
    // A `firing` that is still pending goes to the new webhook anyway.
    let is_moved = new.webhook.is_some() && new.url() != old.definition.url();
    let firing = old.alarm(ledger)?.filter(|it| it.payload.kind == EventType::Firing);
    let delivery = firing.and_then(|it| it.delivery);
    state.has_new_webhook |=
        is_moved && delivery.is_none_or(|it| it.state != DeliveryState::Pending);
    if is_moved && old.health_call(ledger)? != Some(DeliveryState::Pending) {
        (state.told, state.last_health_event) = (Told::default(), None);
    }
    if old.definition.expression != new.expression || old.definition.since_s != new.since_s {
        // The old question's counts would mislead, and a no to it is none to the new one. Its
        // matches stay until they say no, or rewording would end or put off an alarm.
        let checks = ledger.scan(CHECKS, rows_of(name))?;
        change = checks.iter().fold(change, |all, it| all.delete(CHECKS, &it.key));
        change = change.delete(CLEARED, name);
        if state.firing_since.is_none() && is_unrelated(&old.definition, new) {
            change = change.delete(MATCHES, name).delete(RULED_OUT, name);
            (state.unconfirmed_count, state.unconfirmed_hosts) = (0, Vec::new());
        }
        (state.last_check, state.last_health, state.warnings) = (None, None, Vec::new());
    } else if !is_moved {
        return Ok(change);
    }
    Ok(change.expect(STATES, name, old.state_revision).put(STATES, name, tables::encode(&state)))
}
