//! Says when an answer takes much of the fleet for closed, on nobody's word but the hosts' own.

use tallyproof_presence::Shut;
use tallyproof_sketch::{Doubt, Statement, Warning};

use super::{Presence, lock};

impl Presence {
    pub fn set_shut(&self, shut: Shut) {
        *lock(&self.shut) = shut.into();
    }

    /// A store whose uplink is flooded overnight sends the same as one that stays closed.
    pub fn warn_of_notices(&self, answer: &Statement) -> Option<Warning> {
        (answer.coverage.scope.switched_off > 0).then_some(())?;
        let (loaded, shut) = (self.fleet.newest(), lock(&self.shut).clone());
        let sizes = self.awake_in_each_store(&loaded);
        let mut off = vec![0; sizes.len()];
        for agent in answer.hosts.switched_off.iter() {
            off[loaded.registry.agents.get(agent.index())?.store.index()] += 1;
        }
        let hosts = shut.unexplained(&off, &sizes, loaded.registered as usize)?;
        Some(Doubt::NoticesAlone.saying(format!(
            "{hosts} of the {} hosts are switched off, in stores that are not known to be closed at \
             this time. That rests on their own notices alone, and a relay can keep a store from \
             saying that it has opened. Give the stores' hours with `tallyproof store import`.",
            loaded.registered
        )))
    }
}
