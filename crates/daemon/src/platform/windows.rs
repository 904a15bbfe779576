use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tallyproof_net::Waker;

pub fn raise_on_signal(flag: &Arc<AtomicBool>, waker: &Waker) -> io::Result<()> {
    let (flag, waker) = (flag.clone(), waker.clone());
    let raise = move || {
        flag.store(true, Ordering::Relaxed);
        waker.wake();
    };
    ctrlc::set_handler(raise).map_err(io::Error::other)
}
