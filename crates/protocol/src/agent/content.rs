//! Ties an agent's [`Holdings`] to its keys, its relays and its segment.

use std::{net::SocketAddr, time::Duration};

use arrayvec::ArrayVec;

use super::Agent;
use crate::{
    Outbox, Time,
    content::{Download, Downloaded, Holdings, Neighbourhood, Parcel, RelayLink},
    wire::{Frame, Hint, Kind, ToAgent},
};

impl Agent {
    pub fn content(&self) -> &Holdings {
        &self.content
    }

    /// Call it before the first sweep.
    pub fn set_content(&mut self, content: Holdings) {
        *self.content = content;
    }

    /// What the host is to get from a querier next, and when. Make one call at a time.
    pub fn next_download(&self) -> Option<(Time, Download)> {
        self.content.next_download(&self.credentials.store_config)
    }

    pub fn take_download(&mut self, now: Time, download: Download, outcome: Downloaded<Parcel>) {
        self.with_content(now, |content, around| content.take_download(download, outcome, around));
    }

    pub(super) fn follow_hint(&mut self, now: Time, hint: Hint) {
        if self.content.hear_of(hint) {
            self.with_content(now, Holdings::plan);
        }
    }

    pub(super) fn take_content_from_relay(
        &mut self,
        now: Time,
        (message, piece): (ToAgent, &[u8]),
        out: &mut Outbox,
    ) {
        let (from, stamp, rest_ms) = match message {
            ToAgent::Piece { relay, stamp } => ((relay.0, None), stamp, 0),
            ToAgent::Queued { relay, stamp, label, rest_ms } => {
                ((relay.0, Some(label)), stamp, rest_ms)
            }
            _ => return,
        };
        let timing = (stamp, Duration::from_millis(rest_ms.into()));
        self.with_content(now, |it, around| {
            _ = it.take_from_relay(from, timing, piece, around, out)
        });
    }

    pub(super) fn take_content_from_lan(
        &mut self,
        now: Time,
        from: SocketAddr,
        frame: Frame<'_>,
        out: &mut Outbox,
    ) -> Option<()> {
        self.segment.as_ref().filter(|segment| segment.contains(from))?;
        // A host hears its own broadcasts.
        ((frame.id == self.credentials.agent.0) == (frame.kind == Kind::ToSource)).then_some(())?;
        self.keyring.iter().find(|held| held.lan.verifies(frame))?;
        if frame.kind == Kind::ToSource {
            self.content.take_need(now, frame.peek()?);
            self.set_timer();
        } else {
            let call = (frame.peek()?, frame.sweep);
            self.with_content(now, |it, around| it.take_call((frame.id, from), call, around, out));
        }
        Some(())
    }

    pub(super) fn wake_content(&mut self, now: Time, out: &mut Outbox) {
        if self.content.wake_at() <= now {
            self.with_content(now, |content, around| content.wake(around, out));
        }
    }

    fn with_content(&mut self, now: Time, act: impl FnOnce(&mut Holdings, &mut Neighbourhood<'_>)) {
        let swept_by = self.swept_by.and_then(|key| self.keyring.find(&key));
        let held = swept_by.or(self.keyring.iter().next()).expect("an agent always has keys");
        let mut relays = ArrayVec::from_iter(self.uplinks.iter().map(|it| RelayLink {
            id: it.relay.relay.0,
            address: it.relay.address,
            key: it.key,
        }));
        relays.sort_unstable_by_key(|it| it.id);
        let mut around = Neighbourhood {
            now,
            agent: self.credentials.agent,
            keys: &held.keys,
            store: &self.credentials.store_config,
            relays,
            lan: self.segment.as_ref().map(|it| (it.subnet.broadcast, held.lan)),
            rng: &mut self.rng,
        };
        act(&mut self.content, &mut around);
        self.wake_at = self.wake_at.min(self.content.wake_at());
    }
}
