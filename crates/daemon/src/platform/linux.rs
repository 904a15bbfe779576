use std::io;

use signal_hook::consts::{SIGINT, SIGTERM};

use crate::stop::Stop;

pub fn request_on_signal(stop: &Stop) -> io::Result<()> {
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, stop.flag.clone())?;
        signal_hook::low_level::pipe::register(signal, stop.waker.pipe()?)?;
    }
    Ok(())
}
