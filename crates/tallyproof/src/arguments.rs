//! Turning what was typed into what the API takes.

/// Parses a length of time such as `90m`, `12h` or `30d`.
pub fn seconds(text: &str) -> Result<u32, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    u32::try_from(duration.as_secs()).map_err(|_| "that is too long".into())
}

/// Makes a name safe to put in a URL.
pub fn escaped(name: &str) -> impl std::fmt::Display {
    percent_encoding::utf8_percent_encode(name, percent_encoding::NON_ALPHANUMERIC)
}
