//! The relay's service. It takes its link as an argument, so that a test rig can give it a bad one.

mod config;
mod content;
mod enrol;
mod keepsake;
mod relay_view;
mod service;
mod window;

pub use self::config::RelayConfig;
pub use self::enrol::enrol;
pub use self::service::{RelayNode, run};
