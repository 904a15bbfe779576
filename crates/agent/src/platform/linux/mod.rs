mod discover;
mod file;
mod machine;
mod sockets;
mod waiting;

pub use self::discover::discover;
pub use self::file::{open_private, overwrite};
pub use self::machine::{host_name, machine_id, network_cards, reports_a_hypervisor};
pub use self::sockets::Sockets;
pub use self::waiting::{NetworkChanges, wait};
