//! Whether an agent's directory is still on the machine where its key was first used.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyproof_daemon::saver::{LAST_WAIT, Saver};
use tallyproof_files as files;
use tallyproof_registry::PublicKey;

use crate::config::AgentConfig;
use crate::platform;

/// How the addresses begin that hypervisors make up and mark as a maker's: VMware's four, Hyper-V,
/// Virtual PC, VirtualBox, Xen, Oracle VM, Parallels, Virtuozzo, Proxmox, Nutanix, oVirt and bhyve.
const HYPERVISORS: [&str; 15] = [
    "00:05:69", "00:0c:29", "00:1c:14", "00:50:56", "00:15:5d", "00:03:ff", "08:00:27", "00:16:3e",
    "00:21:f6", "00:1c:42", "00:18:51", "bc:24:11", "50:6b:8d", "00:1a:4a", "58:9c:fc",
];

/// Words in the maker or the model that hypervisors and clouds give their guests' firmware.
const GUESTS_FIRMWARE: [&str; 23] = [
    "vmware",
    "virtual",
    "virtualbox",
    "innotek",
    "qemu",
    "kvm",
    "bochs",
    "xen",
    "parallels",
    "bhyve",
    "ovirt",
    "rhev",
    "red hat",
    "openstack",
    "nutanix",
    "proxmox",
    "virtuozzo",
    "cloud hypervisor",
    "amazon ec2",
    "compute engine",
    "alibaba cloud",
    "digitalocean",
    "vserver",
];

/// What tells one machine from another, as far as a service without privileges can see.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The permanent addresses of its network cards.
    cards: BTreeSet<String>,
    /// The ID that the operating system gave it.
    id: Option<String>,
}

/// The file in `data_dir` that says where a key has been used.
#[derive(Serialize, Deserialize)]
struct Home {
    key: PublicKey,
    machine: Machine,
}

/// What has become of a running machine's network cards.
#[derive(Debug, PartialEq)]
pub enum Cards {
    Known,
    Gained,
    /// It has been cloned while it ran, and this is the clone.
    OfAnotherMachine,
}

impl Machine {
    /// `root` is where the host's file system is.
    pub fn read(root: &Path) -> Self {
        Self { cards: platform::network_cards(root), id: platform::machine_id(root) }
    }

    /// Whether `key` was first used on another machine.
    pub fn is_foreign_to(&self, key: PublicKey, config: &AgentConfig) -> bool {
        home(key, config).is_some_and(|home| home.differs_from(self))
    }

    /// Records that `key` belongs here. Cards that were seen before still count, since a dock or an
    /// adapter may be back tomorrow. Returns the [`Self::fingerprint`] that it had until now.
    pub fn keep(&mut self, key: PublicKey, config: &AgentConfig, saver: &Saver) -> Option<String> {
        let known = home(key, config);
        self.cards.extend(known.iter().flat_map(|known| known.cards.clone()));
        if known.as_ref() != Some(self) {
            self.save(key, config, saver);
            saver.wait(LAST_WAIT);
        }
        known?.fingerprint()
    }

    pub fn save(&self, key: PublicKey, config: &AgentConfig, saver: &Saver) {
        let home = Home { key, machine: self.clone() };
        let json = serde_json::to_vec(&home).expect("it always encodes");
        saver.save(&path(config), json, files::write_synced);
    }

    /// Lets the next machine that runs the agent keep its key.
    pub fn forget(config: &AgentConfig) {
        fs::remove_file(path(config)).ok();
    }

    /// The same for as long as the machine has the same cards, whatever is on its disk.
    pub fn fingerprint(&self) -> Option<String> {
        let cards = self.cards.iter().map(String::as_str).collect::<Vec<_>>().join(" ");
        let hash = blake3::hash(format!("tallyproof hardware v1 {cards}").as_bytes());
        (!cards.is_empty()).then(|| hash.to_hex()[..32].into())
    }

    /// Whether no other machine can have its [`Self::fingerprint`]. A virtual machine's cards are
    /// part of its files, and can be copied with its disk.
    pub fn is_physical(&self, root: &Path) -> bool {
        self.has_a_makers_card()
            && !platform::reports_a_hypervisor(root)
            && !is_a_guests_firmware(&platform::firmware_names(root))
    }

    /// Reads the cards again. A new one is its own if it appears beside a known one, or on a physical
    /// machine, whose dock can be swapped but whose running programs cannot be copied.
    pub fn look_at_cards(&mut self, root: &Path) -> Cards {
        let mut now = Self { cards: platform::network_cards(root), id: None };
        if now.cards.is_subset(&self.cards) {
            return Cards::Known;
        }
        if self.differs_from(&now) && !(self.has_a_makers_card() && now.is_physical(root)) {
            return Cards::OfAnotherMachine;
        }
        self.cards.append(&mut now.cards);
        Cards::Gained
    }

    fn has_a_makers_card(&self) -> bool {
        self.cards.iter().any(|address| {
            // Any other second digit marks an address that software chose, or a group's.
            let is_a_makers = matches!(address.as_bytes().get(1), Some(b'0' | b'4' | b'8' | b'c'));
            let mut made_up = HYPERVISORS.iter().chain(&["00:00:00"]);
            is_a_makers && !made_up.any(|it| address.starts_with(it))
        })
    }

    /// Whether the two are known to be one machine, and not just impossible to tell apart.
    pub fn is_surely(&self, other: &Self) -> bool {
        !self.cards.is_disjoint(&other.cards) || (self.id.is_some() && self == other)
    }

    /// For a person who has to find it.
    pub fn describe(&self) -> String {
        let name = platform::host_name();
        [name].iter().chain(self.cards.iter().take(2)).cloned().collect::<Vec<_>>().join(" ")
    }

    /// Cards come first, since an image often keeps its machine ID, and a read-only system may get
    /// a new one at each boot.
    fn differs_from(&self, other: &Self) -> bool {
        if !self.cards.is_empty() && !other.cards.is_empty() {
            return self.cards.is_disjoint(&other.cards);
        }
        self.id.is_some() && other.id.is_some() && self.id != other.id
    }
}

fn is_a_guests_firmware(names: &str) -> bool {
    let words = format!(" {} ", names.to_lowercase().replace(|c: char| !c.is_alphanumeric(), " "));
    GUESTS_FIRMWARE.iter().any(|it| words.contains(&format!(" {it} ")))
}

fn home(key: PublicKey, config: &AgentConfig) -> Option<Machine> {
    let home: Home = serde_json::from_slice(&fs::read(path(config)).ok()?).ok()?;
    (home.key == key).then_some(home.machine)
}

fn path(config: &AgentConfig) -> PathBuf {
    config.data_dir.join("machine.json")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine(cards: &[&str], id: Option<&str>) -> Machine {
        Machine { cards: cards.iter().map(|it| it.to_string()).collect(), id: id.map(Into::into) }
    }

    #[test]
    fn only_a_card_with_its_makers_address_shows_a_physical_machine() {
        let made_up = [
            "52:54:00:12:34:56",
            "00:50:56:aa:01:02",
            "0a:1f:00:00:00:07",
            "00:00:00:00:00:00",
            "",
        ];
        assert!(
            !machine(&made_up, Some("1")).has_a_makers_card()
                && !machine(&[], Some("1")).has_a_makers_card()
        );
        assert!(machine(&["00:15:5d:01:02:03", "3c:52:82:4e:10:9b"], None).has_a_makers_card());
    }

    #[test]
    fn firmware_shows_a_guest_by_whole_words() {
        let guests = [
            "Microsoft Corporation Virtual Machine",
            "VMware, Inc. VMware20,1",
            "QEMU Standard PC (Q35 + ICH9, 2009)",
            "Xen HVM domU",
            "Amazon EC2 t3.micro",
            "Google Google Compute Engine",
        ];
        let others =
            ["Microsoft Corporation Surface Pro 9", "Google Eve", "Xenarc 7", "NCR 7703", " "];
        assert_eq!(guests.map(is_a_guests_firmware), [true; 6]);
        assert_eq!(others.map(is_a_guests_firmware), [false; 5]);
    }

    #[test]
    fn a_machine_is_another_only_if_it_shares_no_card_or_has_none_and_another_id() {
        let till = machine(&["a", "b"], Some("1"));
        assert!(till.differs_from(&machine(&["c"], Some("1"))));
        assert!(till.differs_from(&machine(&[], Some("2"))));
        assert!(!till.differs_from(&machine(&["b", "c"], Some("2"))));
        assert!(!till.differs_from(&machine(&[], Some("1"))));
        assert!(!till.differs_from(&machine(&[], None)));
    }
}
