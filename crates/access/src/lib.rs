//! Who may do what: tokens, sign-on, challenges and sensitive facts.

pub mod challenges;
pub mod rotators;
pub mod sensitive;
pub mod sign_on;
pub mod tokens;
pub mod trust;
