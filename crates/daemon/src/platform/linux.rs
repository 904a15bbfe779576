use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};
use tallyproof_net::Waker;

pub fn raise_on_signal(flag: &Arc<AtomicBool>, waker: &Waker) -> io::Result<()> {
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, flag.clone())?;
        signal_hook::low_level::pipe::register(signal, waker.pipe()?)?;
    }
    Ok(())
}
