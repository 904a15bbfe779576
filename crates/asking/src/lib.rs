//! From a question to its saved answer: admit it, have the sweeper sweep the fleet, and save.

pub mod earlier_matches;
pub mod fact_names;
mod group_room;
pub mod handover;
mod joined;
pub mod late;
pub mod learning;
pub mod pipeline;
mod spelling;
pub mod standing;
pub mod sweeper;
