//! Dates the requests that lay in a socket while this querier was frozen.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A longer gap between two looks is a stall. What came during one is read within this time too.
const STALL: Duration = Duration::from_secs(1);

pub struct Stalls(Mutex<Looks>);

struct Looks {
    at: Instant,
    /// When the latest stall began and ended.
    stall: Option<(Instant, Instant)>,
}

impl Stalls {
    pub fn watch() -> Arc<Self> {
        let stalls = Arc::new(Self(Mutex::new(Looks { at: Instant::now(), stall: None })));
        let weak = Arc::downgrade(&stalls);
        tokio::spawn(async move {
            while weak.upgrade().map(|it| it.earliest_arrival()).is_some() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        });
        stalls
    }

    /// When a request that has just been read may have been sent.
    pub fn earliest_arrival(&self) -> Instant {
        let mut looks = self.0.lock().expect("nothing panics under this lock");
        let now = Instant::now();
        let last = std::mem::replace(&mut looks.at, now);
        let stall = looks.stall;
        let since = |at: Instant| stall.filter(|it| at - it.1 < STALL).map_or(at, |it| it.0);
        if now - last < STALL {
            return since(now);
        }
        looks.stall.insert((since(last), now)).0
    }
}
