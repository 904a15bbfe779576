//! The period over which a question reads `seen`.

use tallyproof_question::{Question, SEEN};

const NO_PERIOD: &str = "No period was given, so each host looked only as far back as its own \
    record goes, which may be minutes. Give one, as in `--since 7d`, and a host whose record is \
    shorter fails instead of saying no.";

/// Parses a length of time such as `90m`, `12h` or `30d`.
pub fn seconds(text: &str) -> Result<u32, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    u32::try_from(duration.as_secs()).map_err(|_| "that is too long".into())
}

/// The reverse of [`seconds`].
pub fn as_typed(seconds: u32) -> String {
    let mut units = [(86_400, "d"), (3600, "h"), (60, "m")].into_iter();
    let (length, unit) = units.find(|it| seconds.is_multiple_of(it.0)).unwrap_or((1, "s"));
    format!("{}{unit}", seconds / length)
}

/// Refuses a period that a `where` and its `group_by` would ignore, since a no about this moment
/// would then pass for one about the period. Otherwise gives any warning.
pub fn check(
    since_s: Option<u32>,
    questions: &[Question],
) -> Result<Option<&'static str>, &'static str> {
    match since_s {
        None => Ok(questions
            .iter()
            .flat_map(Question::facts)
            .find(|it| *it == SEEN)
            .and(Some(NO_PERIOD))),
        Some(0) => Err("a period must be at least a second long"),
        Some(_) if questions.iter().any(Question::reads_history) => Ok(None),
        Some(_) => Err("only `seen` covers a period, and this question is about the present: ask \
            about `seen.processes`, `seen.connections` or `seen.domains`, or give no period"),
    }
}
