//! How many calls to webhooks may be open at once. See journal/one-sender.md.
//!
//! Every server has one place that no other can take, so a dead receiver never keeps another waiting.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::destination::check_url;

/// Fewer than its server has, since one server may stand before many receivers.
pub const OF_A_URL: usize = 32;
/// Beside its own place, a server may borrow this many of the `SHARED`.
const BORROWED: usize = 96;
const SHARED: usize = 768;

pub struct Places {
    of_urls: ByName,
    of_servers: ByName,
    borrowed: ByName,
    shared: Arc<Semaphore>,
}

/// It is free again once this is dropped.
pub struct Place {
    _held: Vec<OwnedSemaphorePermit>,
}

/// A semaphore for each name that is in use.
#[derive(Default)]
struct ByName(Mutex<HashMap<String, Weak<Semaphore>>>);

impl Default for Places {
    fn default() -> Self {
        let [of_urls, of_servers, borrowed] = Default::default();
        Self { of_urls, of_servers, borrowed, shared: Semaphore::new(SHARED).into() }
    }
}

impl Places {
    /// Those that wait for one URL are served in turn.
    pub async fn take(&self, url: &str) -> Place {
        let server = check_url(url).unwrap_or_default();
        let of_url = take(self.of_urls.get(url, OF_A_URL)).await;
        let borrow = async {
            [take(self.borrowed.get(&server, BORROWED)).await, take(self.shared.clone()).await]
        };
        let _held = tokio::select! {
            biased;
            own = take(self.of_servers.get(&server, 1)) => vec![of_url, own],
            [borrowed, shared] = borrow => vec![of_url, borrowed, shared],
        };
        Place { _held }
    }
}

async fn take(places: Arc<Semaphore>) -> OwnedSemaphorePermit {
    places.acquire_owned().await.expect("it is never closed")
}

impl ByName {
    fn get(&self, name: &str, places: usize) -> Arc<Semaphore> {
        let mut all = self.0.lock().expect("nothing panics while holding this");
        all.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            if all.len() == all.capacity() {
                all.retain(|_, it| it.strong_count() > 0);
            }
            let new = Arc::new(Semaphore::new(places));
            all.insert(name.into(), Arc::downgrade(&new));
            new
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn dead_receivers_hold_a_bounded_number_of_places_and_never_another_servers_last() {
        let places = Places::default();
        let fill = |url: &dyn Fn(usize) -> String| {
            Vec::from_iter((0..3000).filter_map(|n| places.take(&url(n)).now_or_never()))
        };
        let one_url = fill(&|_| "http://a.test/hook".into());
        let its_neighbours = fill(&|n| format!("http://a.test/{n}"));
        assert_eq!([one_url.len(), its_neighbours.len()], [OF_A_URL, 1 + BORROWED - OF_A_URL]);
        let others = fill(&|n| format!("http://s{}.test/{n}", n % 100));
        assert_eq!(others.len(), 100 + SHARED - BORROWED);
        assert_eq!(fill(&|_| "http://sound.test/".into()).len(), 1);
        drop(others);
        assert_eq!(fill(&|_| "http://sound.test/".into()).len(), OF_A_URL);
    }
}
