//! What a service without privileges can see of the machine. `root` is where its file system is.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The permanent addresses of its network cards.
pub fn network_cards(root: &Path) -> BTreeSet<String> {
    let permanent_address = |card: PathBuf| {
        let is_permanent = line(card.join("addr_assign_type"))? == "0";
        line(card.join("address")).filter(|_| is_permanent && card.join("device").exists())
    };
    let cards = fs::read_dir(root.join("sys/class/net")).into_iter().flatten().flatten();
    cards.filter_map(|card| permanent_address(card.path())).collect()
}

/// By the processor's flag on x86, and otherwise by what Xen or a device tree says.
pub fn reports_a_hypervisor(root: &Path) -> bool {
    let processors = line(root.join("proc/cpuinfo")).unwrap_or_default();
    let flags = processors.lines().find(|it| it.starts_with("flags")).unwrap_or_default();
    flags.split_whitespace().any(|it| it == "hypervisor")
        || ["sys/hypervisor/type", "sys/firmware/devicetree/base/hypervisor"]
            .iter()
            .any(|it| root.join(it).exists())
}

/// The maker and the model that its firmware gives, if any.
pub fn firmware_names(root: &Path) -> String {
    let name = |file| line(root.join("sys/class/dmi/id").join(file)).unwrap_or_default();
    ["sys_vendor", "product_name"].map(name).join(" ")
}

/// See machine-id(5).
pub fn machine_id(root: &Path) -> Option<String> {
    line(root.join("etc/machine-id")).filter(|id| id.len() == 32)
}

fn line(path: PathBuf) -> Option<String> {
    Some(fs::read_to_string(path).ok()?.trim().to_owned())
}
