//! The edits that make the registry agree with a keepsake.

use std::collections::{HashMap, HashSet};

use tallyproof_ledger::{Change, Ledger};
use tallyproof_registry::{
    AgentEntry, AgentId, Edit, PublicKey, QuerierId, Registry, RelayId, StoreId,
};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, BARS, OPERATOR, PENDING};

use crate::bars::Barred;
use crate::edits::{Grant, HOST_REMOVAL, Pending, Queued, RELAY_REMOVAL, pending_key};
use crate::hardware;
use crate::registry::Fleet;
use crate::relay_paths::{ZONE_CHANGE, zone_change};
use crate::restore::done_since::DoneSince;
use crate::restore::homes;
use crate::restore::keepsake::{Contents, KeptHost, Layout, MovedStore};
use crate::restore::placed::Placed;
use crate::turned_away::Applicant;

pub struct Members<'a> {
    pub ledger: &'a Ledger,
    pub fleet: &'a Fleet,
    pub registry: &'a Registry,
    pub kept: &'a Contents,
}

impl Members<'_> {
    /// Removals have a version of their own, since a new host may have taken a revoked one's name.
    pub fn removing(&self, mut change: Change) -> Result<Change, Refusal> {
        let Self { ledger, fleet, registry, kept, .. } = self;
        let mut bars = Vec::new();
        // A key that an earlier restore forgot, and then barred, may be enrolled in this backup.
        let kept_bars = || kept.rows.iter().filter(|it| it.table == BARS.name());
        let ended = kept.hosts.iter().filter(|it| it.until.is_some());
        for it in ended.clone().filter(|it| kept.expired.contains(&it.key)) {
            if fleet.latest_with_key(registry, &it.key).is_none() {
                let (host, store, region) = (it.host.clone(), it.store.clone(), it.region.clone());
                change = Applicant::new(host, store, region, it.key).note(change);
            }
        }
        // An entry that had only expired may have been let back in, and then revoked.
        let reimaged: HashSet<_> = kept.reimaged.iter().map(|it| it.0).collect();
        let has_ended_again = |it: &&KeptHost| {
            let until = self.entry_of(&it.key).and_then(|(_, entry)| entry.until);
            until.is_some()
                && until < it.until
                && !kept.expired.contains(&it.key)
                && !reimaged.contains(&it.key)
        };
        bars.extend(ended.clone().filter(has_ended_again).map(|it| Barred::Key(it.key)));
        let to_reimage: HashSet<_> =
            self.to_reimage(&self.behind()?).into_values().flatten().collect();
        let revoked = ended.map(|it| it.key).filter(|key| !to_reimage.contains(key));
        for key in revoked.chain(kept_bars().filter_map(|it| Barred::key_in(&it.key))) {
            match self.entry_of(&key) {
                None if kept.expired.contains(&key) => {}
                None => bars.push(Barred::Key(key)),
                Some((id, agent)) if agent.until.is_none() => {
                    let action =
                        if kept.expired.contains(&key) { "host.expire" } else { "host.revoke" };
                    let row = Queued::removal(id, agent, OPERATOR.into(), action);
                    let subject = pending_key(HOST_REMOVAL, &agent.host);
                    change = change.put(PENDING, &subject, tables::encode(&row));
                }
                Some(_) => {}
            }
        }
        let known: HashSet<_> = registry.relays.iter().map(|it| it.key).collect();
        let removed = kept.removed_relays.iter().map(|it| it.1);
        bars.extend(removed.clone().filter(|key| !known.contains(key)).map(Barred::RelayKey));
        let removed = removed.map(|key| Barred::RelayKey(key).row_key());
        let removed: HashSet<_> = removed.chain(kept_bars().map(|it| it.key.clone())).collect();
        for (id, relay) in registry.serving() {
            if removed.contains(&Barred::RelayKey(relay.key).row_key()) {
                let row = queued(Edit::RemoveRelay(id), "relay.remove", relay.name.clone());
                let subject = pending_key(RELAY_REMOVAL, &relay.name);
                change = change.put(PENDING, &subject, tables::encode(&row));
            }
        }
        for bar in bars {
            if !bar.refuses(ledger, 0)? {
                change = bar.write(ledger, change, registry.version);
            }
        }
        Ok(change)
    }

    /// Notes the hardware of the hosts that the ledger has none for, unless a later key has enrolled on it.
    pub fn with_hardware(&self, mut change: Change) -> Result<Change, Refusal> {
        let is_later = |key: PublicKey| {
            self.entry_of(&key).is_some_and(|(_, entry)| entry.since > self.kept.made_at.0)
        };
        for (key, home) in &self.kept.hardware {
            if hardware::home_of(self.ledger, *key)?.is_none()
                && !hardware::key_on(self.ledger, home)?.is_some_and(is_later)
            {
                change = hardware::record(change, home, *key);
            }
        }
        Ok(change)
    }

    /// Notes the later dates of the hosts that need no edit.
    pub fn with_dates(&self, mut change: Change) -> Result<Change, Refusal> {
        let placed = Placed::read(self.ledger)?;
        for kept in self.kept.hosts.iter().filter(|it| it.until.is_none()) {
            let entry = self.entry_of(&kept.key).map(|it| it.1);
            if entry.is_some_and(|it| self.is_alike(it, kept) && placed.since(it) < kept.since) {
                change = Placed::note(change, kept.key, kept.since);
            }
        }
        Ok(change)
    }

    /// The edits that are still needed. Some can be made only after others, so it takes a few versions.
    pub fn wanted(&self) -> Result<Vec<Queued>, Refusal> {
        let behind = self.behind()?;
        let names: HashSet<_> = behind.iter().map(|(kept, _)| &kept.host).collect();
        let to_reimage = self.to_reimage(&behind);
        let mut edits =
            Vec::from_iter(behind.iter().map(|&(kept, id)| match to_reimage.get(&kept.key) {
                Some(earlier) => self.reimaging(kept, earlier, &names),
                None => self.placing(kept, id, &names),
            }));
        if let Some(layout) = &self.kept.layout {
            edits.extend(self.relays(layout)?);
        }
        Ok(edits)
    }

    /// For each key that has yet to be enrolled, the earlier keys of its host, oldest first.
    fn to_reimage(
        &self,
        behind: &[(&KeptHost, Option<AgentId>)],
    ) -> HashMap<PublicKey, Vec<PublicKey>> {
        let new: HashSet<_> =
            behind.iter().filter(|it| it.1.is_none()).map(|it| it.0.key).collect();
        let mut earlier = HashMap::<_, Vec<_>>::new();
        for (old, successor) in self.kept.reimaged.iter().filter(|it| new.contains(&it.1)) {
            if self.entry_of(old).is_none_or(|(_, entry)| entry.until.is_none()) {
                earlier.entry(*successor).or_default().push(*old);
            }
        }
        earlier
    }

    /// Each key takes the name over from the one before it. Only so is an old machine known for a clone.
    fn reimaging(
        &self,
        kept: &KeptHost,
        earlier: &[PublicKey],
        wanted: &HashSet<&String>,
    ) -> Queued {
        let with_key = |key| KeptHost { key, ..kept.clone() };
        match self.entry_of(&earlier[0]) {
            Some((id, entry)) if entry.host == kept.host => {
                let grant = Some(Grant { takes_over: Some(id), ..Grant::default() });
                let next = with_key(*earlier.get(1).unwrap_or(&kept.key));
                Queued { grant, ..self.placing(&next, None, wanted) }
            }
            first => self.placing(&with_key(earlier[0]), first.map(|it| it.0), wanted),
        }
    }

    fn entry_of(&self, key: &PublicKey) -> Option<(AgentId, &AgentEntry)> {
        let id = self.fleet.latest_with_key(self.registry, key)?;
        Some((id, &self.registry.agents[id.index()]))
    }

    fn is_alike(&self, entry: &AgentEntry, kept: &KeptHost) -> bool {
        let store = &self.registry.stores[entry.store.index()].name;
        (entry.until, &entry.host, store, &entry.region)
            == (None, &kept.host, &kept.store, &kept.region)
    }

    /// The hosts that the registry lacks, or has an earlier entry for.
    fn behind(&self) -> Result<Vec<(&KeptHost, Option<AgentId>)>, Refusal> {
        let (placed, mut behind) = (Placed::read(self.ledger)?, Vec::new());
        for kept in self.kept.hosts.iter().filter(|it| it.until.is_none()) {
            let id = self.fleet.latest_with_key(self.registry, &kept.key);
            let is_behind = id.map(|id| &self.registry.agents[id.index()]).is_none_or(|it| {
                (it.until.unwrap_or(placed.since(it)) < kept.since && !self.is_alike(it, kept))
                    || (it.until.is_none() && it.host == stopgap_name(kept) && it.host != kept.host)
            });
            // A bar of the same second came first, or the keepsake would have the host as revoked.
            if is_behind
                && !Barred::Key(kept.key).refuses(self.ledger, 0)?
                && !Barred::Host(&kept.host).refuses(self.ledger, kept.since + 1)?
            {
                behind.push((kept, id));
            }
        }
        Ok(behind)
    }

    /// A host whose new name is taken, and whose old one is `wanted`, first gives that up. So any chain or
    /// ring of renames takes two versions.
    fn placing(&self, kept: &KeptHost, id: Option<AgentId>, wanted: &HashSet<&String>) -> Queued {
        let entry = |id: AgentId| &self.registry.agents[id.index()];
        let holder = self.fleet.agents_named(self.registry, &kept.host).pop();
        let is_taken = holder.is_some_and(|it| Some(it) != id && entry(it).until.is_none());
        let gives_way = is_taken && id.is_some_and(|id| wanted.contains(&entry(id).host));
        let host = if gives_way { stopgap_name(kept) } else { kept.host.clone() };
        let (store, region) = (kept.store.clone(), kept.region.clone());
        let subject = format!("{host} in {store}");
        let edit = Edit::AddAgent { host, store, region, key: kept.key };
        // An admin had let it back in after its entry ended.
        let ended = id.filter(|&id| entry(id).until.is_some());
        let grant = ended.map(|_| Grant { takes_over: ended, ..Grant::default() });
        Queued { grant, ..queued(edit, "host.readmit", subject) }
    }

    fn relays(&self, layout: &Layout) -> Result<Vec<Queued>, Refusal> {
        let known: HashSet<_> = self.registry.relays.iter().map(|it| it.key).collect();
        let mut edits = Vec::new();
        for (name, key, address) in
            layout.relays.iter().filter(|it| !known.contains(&it.1)).cloned()
        {
            let subject = format!("{name} at {address}");
            if !Barred::Relay(&name).refuses(self.ledger, 0)?
                && !Barred::RelayKey(key).refuses(self.ledger, 0)?
            {
                let zone = layout.zones.get(&name).cloned();
                let edit = Edit::AddRelay { name, key, address, zone };
                edits.push(queued(edit, "relay.readmit", subject));
            }
        }
        Ok(edits)
    }

    /// The edits for what people had chosen, and have not chosen again in what they have `done` since.
    pub fn choices(&self, done: &DoneSince) -> Result<Vec<Queued>, Refusal> {
        let Some(layout) = &self.kept.layout else { return Ok(Vec::new()) };
        let moved = layout.moved_stores.iter();
        let mut edits =
            Vec::from_iter(moved.flat_map(|it| [self.moving(it), self.shunning(it)]).flatten());
        let addresses: HashMap<_, _> = layout.relays.iter().map(|it| (it.1, it.2)).collect();
        for (id, relay) in self.registry.serving() {
            if let Some(&address) = addresses.get(&relay.key).filter(|&&it| it != relay.address) {
                let subject = format!("{} to {address}", relay.name);
                edits.push(queued(Edit::MoveRelay(id, address), "relay.move", subject));
            }
        }
        for (id, relay) in self.registry.serving().filter(|it| addresses.contains_key(&it.1.key)) {
            let zone = layout.zones.get(&relay.name).cloned();
            if self.registry.zone_of(id) != zone.as_deref() {
                let subject = zone_change(&relay.name, zone.as_deref());
                edits.push(queued(Edit::SetZone(id, zone), ZONE_CHANGE, subject));
            }
        }
        for (id, querier) in (0..).map(QuerierId).zip(&self.registry.queriers) {
            if let Some(&address) = layout.queriers.get(&querier.name)
                && address != querier.address
                && !homes::is_back(self.ledger, querier, self.kept.homes.get(&querier.name))?
            {
                let subject = format!("{} to {address}", querier.name);
                edits.push(queued(Edit::MoveQuerier(id, address), "querier.move", subject));
            }
        }
        let subject = "as before the restore".into();
        edits.push(queued(Edit::Configure(layout.settings), "settings.change", subject));
        let without_lan: HashSet<_> = layout.without_lan.iter().collect();
        for (id, store) in (0..).map(StoreId).zip(&self.registry.stores) {
            let lan = !without_lan.contains(&store.name);
            if self.registry.without_lan.contains(&id) == lan {
                edits.push(queued(Edit::UseLan(id, lan), "store.lan", store.name.clone()));
            }
        }
        let spared = |mut it: Queued| {
            it.pending.edit = done.spared(self.registry, it.pending.edit)?;
            Some(it)
        };
        Ok(edits.into_iter().filter_map(spared).collect())
    }

    /// Whether a querier that had moved has yet to say where it runs now.
    pub fn lacks_homes(&self) -> bool {
        let kept = |name| self.kept.layout.as_ref()?.queriers.get(name);
        self.registry.queriers.iter().any(|it| {
            kept(&it.name).is_some_and(|&address| address != it.address)
                && !matches!(homes::present(self.ledger, &it.name), Ok(Some(_)))
        })
    }

    /// Whether a store was moved to a relay that has no place here. It gets one soon after it calls.
    pub fn lacks_chosen_relays(&self) -> bool {
        let placed = self.registry.serving().filter(|it| !it.1.is_waiting());
        let placed: HashSet<_> = placed.map(|it| &it.1.name).collect();
        let moved = self.kept.layout.iter().flat_map(|it| &it.moved_stores);
        moved.flat_map(|it| &it.relays).any(|it| !placed.contains(it))
    }

    /// Even a store that is not on those relays now must stay off them, also in the next restore.
    fn shunning(&self, MovedStore { store, shunned, .. }: &MovedStore) -> Option<Queued> {
        let id = self.registry.store_named(store)?;
        let named =
            self.registry.serving().filter(|it| shunned.contains(&it.1.name)).map(|it| it.0);
        let lacking =
            Vec::from_iter(named.filter(|&it| !self.registry.shunned.contains(&(id, it))));
        let subject = format!("{store} off {}", shunned.join(", "));
        (!lacking.is_empty()).then(|| queued(Edit::Shun(id, lacking), "store.move", subject))
    }

    /// Another relay stands in for one that has no place.
    fn moving(&self, MovedStore { store, relays, shunned }: &MovedStore) -> Option<Queued> {
        let (id, name) = (self.registry.store_named(store)?, |id: &RelayId| {
            &self.registry.relays[id.index()].name
        });
        let present = &self.registry.stores[id.index()].relays;
        present.iter().find(|it| shunned.contains(name(it)) && !relays.contains(name(it)))?;
        let mut chosen = self.registry.lowest_relays();
        chosen.sort_by_key(|id| {
            let place = relays.iter().position(|it| it == name(id));
            (place.unwrap_or(usize::MAX), shunned.contains(name(id)))
        });
        chosen.truncate(relays.len());
        let names = Vec::from_iter(chosen.iter().map(|it| name(it).as_str()));
        let mut subject = format!("{store} to {}", names.join(", "));
        let placeless = relays.iter().filter(|it| !names.contains(&it.as_str()));
        subject.extend(placeless.map(|it| format!("; not to {it}, which has no place")));
        Some(queued(Edit::MoveStore(id, chosen), "store.move", subject))
    }
}

fn stopgap_name(host: &KeptHost) -> String {
    host.key.0.to_string()
}

fn queued(edit: Edit, action: &str, subject: String) -> Queued {
    let pending = Pending { edit, by: OPERATOR.into(), action: action.into(), subject };
    Queued { pending, grant: None, key: None }
}
