//! What may be a name.

use crate::refusal::Refusal;

const MAX_NAME_BYTES: usize = 128;

/// Names end up in URLs, logs and terminals, so they are kept plain.
pub fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    let plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
    let starts_well = name.starts_with(|c: char| c.is_ascii_alphanumeric());
    if starts_well && name.len() <= MAX_NAME_BYTES && name.chars().all(plain) {
        return Ok(());
    }
    Err(Refusal::bad_request(format!(
        "{what} must start with a letter or digit, and have at most {MAX_NAME_BYTES} letters, \
         digits and any of - _ . @"
    )))
}
