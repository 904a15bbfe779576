//! Turning what was typed into what the API takes.

pub use tallyproof_api::period::seconds;

/// Makes a name safe to put in a URL.
pub fn escaped(name: &str) -> impl std::fmt::Display {
    percent_encoding::utf8_percent_encode(name, percent_encoding::NON_ALPHANUMERIC)
}
