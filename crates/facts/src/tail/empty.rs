//! An empty log has no first line to be known by. Only its identity and its time show that it may
//! have had lines since.

use std::time::Duration;

use super::Position;
use super::rotated::Listed;

/// Compression may keep only the whole seconds of a file's time.
const ROUNDING: Duration = Duration::from_secs(1);

/// `None` unless the log is empty.
pub fn position(log: &Listed) -> Option<Position> {
    let (file, written) = (log.identity, log.written);
    (log.bytes == 0).then_some(Position { written, is_empty: true, ..Position::start_of(file) })
}

/// Whether the log that `was` empty has been cut or moved, and has left no file among the `others`
/// beside it. One that `is_held` open can be read wherever it has been moved.
pub fn may_have_lost_lines(
    was: &Position,
    log: Option<&Listed>,
    others: &[Listed],
    is_held: bool,
) -> bool {
    let is_whole = match log.filter(|it| it.identity == was.file) {
        Some(log) => log.bytes > 0 || log.written == was.written,
        None => is_held,
    };
    !is_whole && others.iter().all(|it| it.written + ROUNDING < was.written)
}
