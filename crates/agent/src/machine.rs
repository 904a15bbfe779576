//! Whether an agent's directory is still on the machine where its key was first used.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyproof_files as files;
use tallyproof_registry::PublicKey;

use crate::config::AgentConfig;
use crate::platform;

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
    /// adapter may be back tomorrow.
    pub fn keep(mut self, key: PublicKey, config: &AgentConfig) {
        let known = home(key, config);
        self.cards.extend(known.iter().flat_map(|known| known.cards.clone()));
        if known.as_ref() != Some(&self) {
            let json = serde_json::to_vec(&Home { key, machine: self }).expect("it always encodes");
            files::write_synced(&path(config), &json)
                .unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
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
    fn a_machine_is_another_only_if_it_shares_no_card_or_has_none_and_another_id() {
        let till = machine(&["a", "b"], Some("1"));
        assert!(till.differs_from(&machine(&["c"], Some("1"))));
        assert!(till.differs_from(&machine(&[], Some("2"))));
        assert!(!till.differs_from(&machine(&["b", "c"], Some("2"))));
        assert!(!till.differs_from(&machine(&[], Some("1"))));
        assert!(!till.differs_from(&machine(&[], None)));
    }
}
