//! What tells this machine from another. `root` is ignored.

use std::collections::BTreeSet;
use std::path::Path;

use winreg::HKLM;

/// The bit of a hardware address that says that software chose it, perhaps at random.
const LOCALLY_ADMINISTERED: u8 = 0b10;

pub fn host_name() -> String {
    gethostname::gethostname().to_string_lossy().into_owned()
}

/// The permanent addresses of its network cards.
pub fn network_cards(_root: &Path) -> BTreeSet<String> {
    let cards = netdev::get_interfaces().into_iter().filter(|card| card.is_physical());
    let addresses = cards.filter_map(|card| card.mac_addr);
    let permanent =
        addresses.filter(|it| it.octets() != [0; 6] && it.octets()[0] & LOCALLY_ADMINISTERED == 0);
    permanent.map(|address| address.to_string()).collect()
}

/// The processor reports one on physical machines too, for virtualisation-based security. So this goes
/// only by whether the firmware is nameless, as that of some guests is.
pub fn reports_a_hypervisor(root: &Path) -> bool {
    firmware_names(root).trim().is_empty()
}

/// The maker and the model that its firmware gives, if any. Windows reads them anew at each boot.
pub fn firmware_names(_root: &Path) -> String {
    let names = |path| {
        let key = HKLM.open_subkey(path).ok()?;
        let name = |value| key.get_value::<String, _>(value).ok();
        Some([name("SystemManufacturer")?, name("SystemProductName")?].join(" "))
    };
    let places = [
        r"HARDWARE\DESCRIPTION\System\BIOS",
        r"SYSTEM\CurrentControlSet\Control\SystemInformation",
    ];
    places.into_iter().find_map(names).unwrap_or_default()
}

/// Setup and Sysprep each make a new one.
pub fn machine_id(_root: &Path) -> Option<String> {
    HKLM.open_subkey(r"SOFTWARE\Microsoft\Cryptography").ok()?.get_value("MachineGuid").ok()
}
