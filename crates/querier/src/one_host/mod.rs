//! What one host has matched, what its scans found, and why a question fails on it.

pub mod findings;
pub mod matches;
pub mod why;
