//! Which monitors are checked together next.

use std::collections::HashMap;

use jiff::Timestamp;
use tallyproof_ledger::Revision;
use tallyproof_protocol::Capacity;
use tallyproof_protocol::wire::Form;

use super::stored::Stored;

/// However busy the fleet is, so many may be checked together. So no load starves a monitor.
const LEAST_TOGETHER: usize = 12;

/// A group and its rest take 5 to 7 s. Groups are sized for longer, and so work off a backlog
/// without ever being much larger than their monitors' periods need.
const TURN_S: f64 = 10.0;

/// The text that leaves analysts room in a plain sweep.
pub const PLAIN_BYTES: usize = 600;

/// The most that a group may take of one sweep. The rest of that, and the sweeps until the next
/// group, are the analysts'.
#[derive(Clone, Copy)]
pub struct Share {
    monitors: usize,
    bytes: usize,
}

impl Default for Share {
    fn default() -> Self {
        Self { monitors: LEAST_TOGETHER, bytes: PLAIN_BYTES }
    }
}

impl From<Capacity> for Share {
    fn from(Capacity { form, queries }: Capacity) -> Self {
        Self {
            monitors: queries / 2,
            bytes: PLAIN_BYTES * form.max_bytes() / Form::Plain.max_bytes(),
        }
    }
}

#[derive(Default)]
struct Owner {
    last_checked: Option<Revision>,
    turns: usize,
}

/// Owners take turns, so that one's many monitors cannot hold up another's few. Of one owner's, those go
/// first that have waited longest for their periods, so that a backlog of rare ones holds up no frequent
/// one, and no check that must be repeated.
pub fn group_of(
    mut monitors: Vec<Stored>,
    (share, now): (Share, Timestamp),
    is_wanted: impl Fn(&Stored) -> bool,
) -> Vec<Stored> {
    let due_per_s: f64 = monitors.iter().map(|it| 1.0 / f64::from(it.definition.every_s)).sum();
    let most = ((due_per_s * TURN_S) as usize).min(share.monitors).max(LEAST_TOGETHER);
    let mut owners: HashMap<String, Owner> = HashMap::new();
    for monitor in &monitors {
        let owner = owners.entry(monitor.definition.owner().into()).or_default();
        owner.last_checked = owner.last_checked.max(monitor.state_revision);
    }
    monitors.retain(is_wanted);
    monitors.sort_by_key(|monitor| monitor.state_revision.unwrap_or(monitor.revision));
    monitors.sort_by(|a, b| b.periods_waited(now).total_cmp(&a.periods_waited(now)));
    let with_turn = |monitor: Stored| {
        let owner = owners.get_mut(monitor.definition.owner()).expect("every owner was listed");
        owner.turns += 1;
        ((owner.turns, owner.last_checked), monitor)
    };
    let mut queue: Vec<_> = monitors.into_iter().map(with_turn).collect();
    queue.sort_by_key(|&(turn, _)| turn);
    let mut monitors: Vec<_> = queue.into_iter().map(|(_, monitor)| monitor).collect();
    let sizes = monitors.iter().scan(0, |bytes, monitor| {
        *bytes += monitor.definition.expression.len();
        Some(*bytes)
    });
    let fitting = sizes.take_while(|&bytes| bytes <= share.bytes).count();
    monitors.truncate(fitting.clamp(1, most));
    monitors
}
