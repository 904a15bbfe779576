//! The HTTPS server, its routes and the console. It calls the other parts, and none calls it.

pub mod connections;
mod console;
pub mod downloads;
mod expiry;
mod punctual;
mod refused;
pub mod routes;
pub mod server;
mod shares;
pub mod state;
