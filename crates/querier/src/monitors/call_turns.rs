//! A call to a webhook holds a thread. Thousands of monitors with a dead receiver must leave
//! threads for other receivers, and for questions.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tokio::sync::Semaphore;

use super::destination::check_url;

const CALLS_TO_A_SERVER: usize = 32;
/// Half of the runtime's threads for blocking work.
const CALLS: usize = 256;

pub struct CallTurns {
    all: Arc<Semaphore>,
    servers: Mutex<HashMap<String, Weak<Semaphore>>>,
}

impl Default for CallTurns {
    fn default() -> Self {
        Self { all: Semaphore::new(CALLS).into(), servers: Mutex::default() }
    }
}

impl CallTurns {
    /// The turn lasts until the result is dropped.
    pub async fn take(&self, url: &str) -> impl Send + use<> {
        let at_server = self.of_server(url).acquire_owned().await;
        (at_server, self.all.clone().acquire_owned().await)
    }

    fn of_server(&self, url: &str) -> Arc<Semaphore> {
        let server = check_url(url).unwrap_or_default();
        let mut servers = self.servers.lock().expect("nothing panics while holding the servers");
        servers.get(&server).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(CALLS_TO_A_SERVER));
            servers.retain(|_, it| it.strong_count() > 0);
            servers.insert(server, Arc::downgrade(&turns));
            turns
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_thousand_calls_to_a_dead_server_hold_up_no_other() {
        let turns = CallTurns::default();
        let take = |url: &str| turns.take(url).now_or_never();
        let held = Vec::from_iter((0..1000).filter_map(|n| take(&format!("https://a.test/{n}"))));
        assert_eq!(held.len(), CALLS_TO_A_SERVER);
        assert!(take("https://b.test/").is_some());
        drop(held);
        assert!(take("https://a.test/").is_some());
    }
}
