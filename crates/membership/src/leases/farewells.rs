//! Saves the notices of switching off that come as datagrams. See [`tallyproof_protocol::farewell`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_api::handover::Turn;
use tallyproof_overlay::Overlay;
use tallyproof_protocol::Outbox;
use tallyproof_protocol::farewell::{Farewell, Farewells};
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tokio::sync::oneshot;

use super::Leases;
use super::table::{Entry, Handover};

const BETWEEN_BATCHES: Duration = Duration::from_millis(100);

impl Leases {
    pub async fn save_farewells(self: Arc<Self>, overlay: Arc<Overlay>) {
        loop {
            tokio::time::sleep(BETWEEN_BATCHES).await;
            let (reply, taken) = oneshot::channel();
            overlay.tell(|it, _, _| drop(reply.send((it.take_farewells(), it.topology())))).await;
            let Ok((farewells, topology)) = taken.await else { return };
            let farewells = Arc::new(farewells);
            // A host that gets no reply tries another querier.
            if farewells.is_empty() || self.append_farewells(farewells.clone()).await.is_err() {
                continue;
            }
            let shared = self.clone();
            let acknowledge = move || {
                let mut replies = Outbox::default();
                let is_saved = |agent, it| is_notice_of(shared.table().get(agent), it);
                farewells.acknowledge(&topology, is_saved, &mut replies);
                replies
            };
            let replies = run_blocking(acknowledge).await;
            let send = move |out: &mut Outbox| {
                replies.iter().for_each(|it| out.push(it.to, it.bytes, it.copies));
            };
            overlay.tell(move |_, _, out| send(out)).await;
        }
    }

    async fn append_farewells(self: &Arc<Self>, farewells: Arc<Farewells>) -> Result<(), Refusal> {
        self.sync().await?;
        let shared = self.clone();
        let entries = run_blocking(move || {
            let at_s = shared.agreed_s();
            let entry = |(agent, farewell)| {
                let last = shared.table().get(agent);
                // A restore takes serials back, so a recording could pass for new.
                let is_sure = last.is_none_or(|it| !shared.predates_a_restore(&it));
                notice(agent, last, farewell, (at_s, shared.off_lease_s)).filter(|_| is_sure)
            };
            Vec::from_iter(farewells.iter().filter_map(entry))
        });
        self.append(&entries.await, &BTreeMap::new(), ledger_deadline()).await?;
        self.read_new().await
    }
}

/// The entry for a farewell that plainly follows the host's `last`: its run has leave, and no copy of
/// that run has got further. Any other case must be judged, which only a notice over HTTPS is.
fn notice(
    agent: AgentId,
    last: Option<Entry>,
    Farewell { serial, run, turn }: Farewell,
    (at_s, lease_s): (i64, u32),
) -> Option<Entry> {
    let is_next = match last {
        Some(it) => (it.serial.checked_add(1), it.run, it.lease_s) == (Some(serial), run, 0),
        None => (serial, run) == (1, 0),
    };
    let handover = match last.map(|it| it.handover).unwrap_or_default() {
        Handover::NoSecret => Handover::NoSecret,
        Handover::Due { run: due, turn: latest } if due == run && latest <= Turn(turn) => {
            Handover::Due { run, turn: Turn(turn) }
        }
        Handover::Due { .. } | Handover::Departed => return None,
    };
    is_next.then_some(Entry { agent, serial, at_s, lease_s, run, handover })
}

/// Whether the host's `last` entry is this farewell's, and not that of a copy with another turn.
fn is_notice_of(last: Option<Entry>, Farewell { serial, run, turn }: Farewell) -> bool {
    last.is_some_and(|it| {
        (it.serial, it.run, it.lease_s > 0) == (serial, run, true)
            && it.turn_of(run).is_none_or(|it| it == Turn(turn))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGENT: AgentId = AgentId(3);
    const FAREWELL: Farewell = Farewell { serial: 5, run: 7, turn: 20 };
    const ON: Entry =
        Entry { agent: AGENT, serial: 4, at_s: 0, lease_s: 0, run: 7, handover: due(7, 10) };

    const fn due(run: u32, turn: u64) -> Handover {
        Handover::Due { run, turn: Turn(turn) }
    }

    fn after(last: Option<Entry>) -> Option<Entry> {
        notice(AGENT, last, FAREWELL, (100, 60))
    }

    #[test]
    fn a_farewell_of_the_run_with_leave_is_saved_once_with_its_last_turn() {
        let off = Entry { serial: 5, at_s: 100, lease_s: 60, handover: due(7, 20), ..ON };
        assert_eq!([after(Some(ON)), after(Some(off))], [Some(off), None]);
        let of_a_copy = Entry { handover: due(7, 21), ..off };
        let acknowledged = [off, ON, of_a_copy].map(|it| is_notice_of(Some(it), FAREWELL));
        assert_eq!(acknowledged, [true, false, false]);
    }

    #[test]
    fn a_farewell_that_is_old_or_of_another_run_or_of_an_overtaken_copy_is_not_saved() {
        let others = [
            Entry { serial: 6, ..ON },
            Entry { serial: 3, ..ON },
            Entry { run: 8, handover: due(8, 0), ..ON },
            // A receipt has ended its lease.
            Entry { run: 0, ..ON },
            Entry { lease_s: 60, ..ON },
            Entry { handover: due(7, 21), ..ON },
            Entry { handover: Handover::Departed, ..ON },
        ];
        for last in others.map(Some).into_iter().chain([None]) {
            assert_eq!(after(last), None, "{last:?}");
        }
    }
}
