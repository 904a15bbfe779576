//! An empty log has no first line to be known by. Only its identity and its time show that it may
//! have had lines since.

use std::time::{Duration, SystemTime};

use super::Position;
use super::rotated::Listed;

/// Compression may keep only the whole seconds of a file's time.
const ROUNDING: Duration = Duration::from_secs(1);

/// `None` unless the log is empty.
pub fn position(log: &Listed, others: &[Listed]) -> Option<Position> {
    let (start, written) = (Position::start_of(log.identity), log.written);
    let rotated = others.iter().filter(|it| it.is_labelled).map(|it| it.written);
    let follows = rotated.filter(|it| *it < written + ROUNDING).max();
    (log.bytes == 0).then_some(Position { written, is_empty: true, follows, ..start })
}

/// Whether the log that `was` empty has been cut or moved, and what it became is not among the
/// `others` beside it. One that `is_held` open can be read wherever it has been moved, and has had no
/// time for two rotations.
pub fn may_have_lost_lines(
    was: &Position,
    log: Option<&Listed>,
    others: &[Listed],
    is_held: bool,
    has_lines: impl Fn(&Listed) -> bool,
) -> bool {
    let same = log.filter(|it| it.identity == was.file);
    if same.map_or(is_held, |it| it.bytes > 0 || it.written == was.written) {
        return false;
    }
    let has_turned_up = others.iter().any(|it| it.written + ROUNDING >= was.written);
    // Rotation drops the oldest file first.
    let reaches_back = others.iter().any(|it| {
        it.identity == was.file
            || [Some(was.written), was.follows].into_iter().flatten().any(|time| is_from(it, time))
    });
    // A copy bears no mark of its original, and the first has no older file to show its place.
    let is_a_copy = |it: &Listed| same.is_some() || !it.is_plain() && has_lines(it);
    let is_first_copy = was.follows.is_none() && matches!(others, [only] if is_a_copy(only));
    !(has_turned_up && (is_held || reaches_back || is_first_copy))
}

fn is_from(file: &Listed, time: SystemTime) -> bool {
    (file.written..file.written + ROUNDING).contains(&time)
}
