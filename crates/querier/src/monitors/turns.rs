//! Which monitors are checked when, and together with which.

use std::collections::HashMap;
use std::time::Duration;

use jiff::Timestamp;
use tallyproof_ledger::Revision;
use tallyproof_protocol::wire::Sweep;
use tallyproof_sketch::Verdicts;

use super::stored::Stored;

/// Up to this many monitors with the same period fall due together. More are spread over it.
const DUE_TOGETHER: usize = 48;

/// A new or changed monitor gives way to those that were due within this time of that. So a file of
/// thousands makes no running monitor late.
const FIRST_CHECK_WITHIN_S: u32 = 60;

/// Gives each monitor its phase. Those with like questions fall due together, since they compress well.
pub fn spread(monitors: &mut [Stored]) {
    monitors.sort_by(|Stored { definition: a, .. }, Stored { definition: b, .. }| {
        (a.every_s, &a.expression).cmp(&(b.every_s, &b.expression))
    });
    for alike in monitors.chunk_by_mut(|a, b| a.definition.every_s == b.definition.every_s) {
        let (count, period_s) = (alike.len(), alike[0].definition.every_s as usize);
        let phases = count.div_ceil(DUE_TOGETHER).min(period_s);
        for (rank, monitor) in alike.iter_mut().enumerate() {
            monitor.next_phase_s = (rank * phases / count * period_s / phases) as u32;
        }
    }
}

/// Those that are wanted, in the order in which to check them. Owners take turns, so that one's many
/// monitors cannot hold up another's few.
pub fn in_turn(
    mut monitors: Vec<Stored>,
    now: Timestamp,
    is_wanted: impl Fn(&Stored) -> bool,
) -> Vec<Stored> {
    // Each owner's turns so far, and the revision of their latest check, which depends on no clock.
    let mut owners: HashMap<String, (usize, Option<Revision>)> = HashMap::new();
    for monitor in &monitors {
        let (_, checked) = owners.entry(monitor.definition.owner().into()).or_default();
        *checked = monitor.state_revision.max(*checked);
    }
    monitors.retain(is_wanted);
    monitors.sort_by_cached_key(|it| wanted_by(it, now).as_second());
    let with_turn = |monitor: Stored| {
        let owner = owners.get_mut(monitor.definition.owner()).expect("every owner was listed");
        owner.0 += 1;
        (*owner, monitor)
    };
    let mut queue = Vec::from_iter(monitors.into_iter().map(with_turn));
    queue.sort_by_cached_key(|&(turn, _)| turn);
    queue.into_iter().map(|(_, monitor)| monitor).collect()
}

/// Takes the first of them, as many as one sweep could carry.
pub fn take_group(queue: &mut Vec<Stored>) -> Vec<Stored> {
    let first = queue.iter().take(Verdicts::MAX_QUERIES);
    let prompts = Vec::from_iter(first.map(Stored::prompt));
    let (counts, prompts) = (Vec::from_iter(1..=prompts.len()), Vec::from_iter(&prompts));
    let count = counts.partition_point(|&it| it == 1 || Sweep::can_carry(&prompts[..it]));
    queue.drain(..count).collect()
}

fn wanted_by(monitor: &Stored, now: Timestamp) -> Timestamp {
    let Stored { definition, state, revision, .. } = monitor;
    let (since, within_s) = match &state.last_check {
        Some(last) if state.has_late_news || state.has_new_waivers => (last.at, 0),
        Some(last) if state.checked_revision == *revision => {
            (last.at, state.period_s(definition.every_s, definition.above))
        }
        _ => (definition.set_at, definition.every_s.min(FIRST_CHECK_WITHIN_S)),
    };
    // A time that is far in the future is from a wrong clock, and must not put the monitor last.
    match since < now + Duration::from_secs(2) {
        true => since + Duration::from_secs(within_s.into()),
        false => Timestamp::MIN,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyproof_api::monitor::Check;
    use tallyproof_api::token::{Role, Token};

    use super::*;
    use crate::monitors::stored::Definition;

    fn due(owner: &str, expression: &str, checked: Revision) -> Stored {
        let new = serde_json::from_value(json!({ "where": expression })).unwrap();
        let definition = Definition::new("m", &new, &Token::new(owner.into(), Role::Analyst), None);
        let (state, state_revision) = (Default::default(), Some(checked));
        Stored { definition, revision: 1, state, state_revision, next_phase_s: 0, line: None }
    }

    fn first_group(all: Vec<Stored>) -> Vec<Stored> {
        take_group(&mut in_turn(all, Timestamp::now(), |_| true))
    }

    #[test]
    fn one_owners_backlog_does_not_hold_up_anothers_monitor() {
        for words in [1, 24] {
            let text =
                || String::from_iter((0..words).map(|_| hex::encode(rand::random::<[u8; 16]>())));
            let backlog = (10..29).chain([31]).map(|checked| due("ann", &text(), checked));
            let all = backlog.chain([due("bob", "true", 30)]).collect();
            assert_eq!(first_group(all)[0].definition.owner(), "bob");
        }
    }

    #[test]
    fn a_thousand_new_monitors_do_not_hold_up_one_that_is_due() {
        let mut old = due("ann", "old", 5);
        let at = Timestamp::now() - Duration::from_secs(60);
        (old.state.last_check, old.state.checked_revision) =
            (Some(Check { at, ..<_>::default() }), 1);
        let all = (0..1000).map(|_| due("ann", "new", 1)).chain([old]).collect();
        assert_eq!(first_group(all)[0].definition.expression, "old");
    }

    #[test]
    fn a_few_monitors_fall_due_together_and_many_are_spread_evenly() {
        for (count, phases) in [(48, vec![0]), (120, vec![0, 20, 40]), (3000, (0..60).collect())] {
            let mut all = Vec::from_iter((0..count).map(|n| due("ann", &format!("n == {n}"), 1)));
            spread(&mut all);
            let together = all.chunk_by(|a, b| a.next_phase_s == b.next_phase_s);
            let expected = phases.iter().map(|&it| (it, count / phases.len()));
            assert!(together.map(|it| (it[0].next_phase_s, it.len())).eq(expected), "{count}");
        }
    }
}
