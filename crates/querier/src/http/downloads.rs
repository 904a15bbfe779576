//! Limits how much a node may download at once. A relay's view can be
//! megabytes, so a node that asked on many connections and read no reply could otherwise fill the
//! querier's memory, and occupy its blocking threads.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tallyproof_api::enrolment::Member;
use tallyproof_serving::refusal::{Ground, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An honest node needs one, and a spare for when its last connection has died unnoticed.
const MAX_PER_NODE: usize = 2;

/// The download slots of each node that is downloading.
#[derive(Default)]
pub struct Downloads(Mutex<HashMap<Member, Arc<Semaphore>>>);

/// Holds a download slot until the last byte of the body has been sent, or the connection has
/// closed.
pub struct Download {
    body: Vec<u8>,
    _place: OwnedSemaphorePermit,
}

impl Downloads {
    pub fn begin(&self, node: Member) -> Result<Download, Refusal> {
        let mut nodes = self.0.lock().expect("nothing panics while holding the downloads");
        nodes.retain(|_, places| Arc::strong_count(places) > 1);
        let places = nodes.entry(node).or_insert_with(|| Semaphore::new(MAX_PER_NODE).into());
        let reason = "this node is downloading already: read that reply first";
        let place = (places.clone().try_acquire_owned())
            .map_err(|_| Refusal::new(Ground::TooMany, reason))?;
        Ok(Download { body: Vec::new(), _place: place })
    }
}

impl Download {
    pub fn of(self, body: Vec<u8>) -> Bytes {
        Bytes::from_owner(Self { body, ..self })
    }
}

impl AsRef<[u8]> for Download {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::RelayId;

    use super::*;

    #[test]
    fn a_relay_that_leaves_its_views_unread_gets_no_more_and_others_still_do() {
        let downloads = Downloads::default();
        let fetch = |relay| {
            downloads.begin(Member::Relay(RelayId(relay))).ok().map(|it| it.of(vec![0; 100]))
        };
        let mut unread: Vec<_> = (0..10).filter_map(|_| Some(fetch(1)?.slice(99..))).collect();
        assert_eq!(unread.len(), MAX_PER_NODE);
        assert!(fetch(2).is_some());
        unread.pop();
        assert!(fetch(1).is_some());
    }
}
