use std::io;

use crate::stop::Stop;

pub fn request_on_signal(stop: &Stop) -> io::Result<()> {
    let stop = stop.clone();
    ctrlc::set_handler(move || stop.request()).map_err(io::Error::other)
}
