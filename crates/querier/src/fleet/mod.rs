//! Who is in the fleet and who is on: enrolment, check-ins, notices, keys and quarantine.

pub mod bars;
pub mod builds;
pub mod clones;
pub mod edits;
pub mod enroller;
pub mod enrolment_request;
pub mod expired;
mod hardware;
pub mod history;
mod kept;
pub mod keys;
pub mod leases;
pub mod new_relays;
pub mod opening;
pub mod outsiders;
pub mod presence;
pub mod quarantine;
pub mod registry;
pub mod relay_addresses;
pub mod restore;
pub mod rollout;
pub mod rotation;
pub mod rotation_due;
pub mod store_list;
pub mod token_uses;
pub mod turned_away;
