mod discover;
mod file;
mod machine;
mod sockets;
mod until_reboot;
mod waiting;

pub use self::discover::discover;
pub use self::file::{open_private, overwrite};
pub use self::machine::{
    firmware_names, host_name, machine_id, network_cards, reports_a_hypervisor,
};
pub use self::sockets::Sockets;
pub use self::until_reboot::UntilReboot;
pub use self::waiting::{NetworkChanges, wait};

/// While few segments are in flight, TCP then repeats a lost one six times before it doubles its pause.
pub fn retry_steadily(stream: &std::net::TcpStream) {
    socket2::SockRef::from(stream).set_tcp_thin_linear_timeouts(true).ok();
}
