//! What analysts and admins publish for every host: lists and indicators, and how they are handed out.

pub mod content;
pub mod indicators;
pub mod lists;
