//! Decides a host's application: its store, its name, and whether its token allows them.

use std::net::IpAddr;
use std::sync::Arc;

use tallyproof_api::enrolment::AgentApplication;
use tallyproof_api::hosts::HostState;
use tallyproof_api::token::{Reimage, Token};
use tallyproof_ledger::Ledger;
use tallyproof_registry::{AgentId, PublicKey, Registry};
use tallyproof_serving::refusal::Refusal;

use super::clones::Clones;
use super::edits::{Edits, Grant};
use super::enrolment_request::{EnrolmentRequest, EnrolmentState};
use super::leases::Leases;
use super::presence::Presence;
use super::presence::hosts::{LastSweep, Snapshot};
use super::registry::Fleet;
use super::store_list::{Origin, StoreLists};
use super::{hardware, token_uses};

pub struct Enroller {
    pub ledger: Ledger,
    pub fleet: Arc<Fleet>,
    pub edits: Arc<Edits>,
    pub store_lists: Arc<StoreLists>,
    pub leases: Arc<Leases>,
    pub presence: Arc<Presence>,
    pub clones: Arc<Clones>,
}

impl Enroller {
    /// Returns the agent's ID once it is enrolled, and until then `None`. `seen` is where the request
    /// came from, and `last_sweep` fetches what the leader's sweeps have heard.
    pub async fn apply(
        &self,
        token: Token,
        application: AgentApplication,
        seen: IpAddr,
        last_sweep: impl Future<Output = Result<LastSweep, Refusal>>,
    ) -> Result<Option<AgentId>, Refusal> {
        let (Self { ledger, fleet, edits, .. }, limits) = (self, &token.limits);
        // Read before the registry, so that the host that took the last use is not refused for it.
        let uses = token_uses::count(ledger, &token.name)?;
        let mut known = edits.look_up("host", &application.host).await?;
        let mut request = self.place(&token, &application, seen, &known.registry)?;

        let earlier_key = match &application.hardware {
            Some(it) if limits.reimage != Reimage::Never => hardware::key_on(ledger, it)?,
            _ => None,
        };
        let earlier_name =
            earlier_key.filter(|_| application.host_is_default && !application.moves);
        if let Some(name) = earlier_name.and_then(|key| self.name_to_restore(key, &request)) {
            known = edits.look_up("host", &name).await?;
            request.host = name;
        }
        request.takes_over = known.agents.last().copied().filter(|id| {
            let holder = &known.registry.agents[id.index()];
            let is_reimaged = (limits.reimage == Reimage::AnyHardware
                || earlier_key == Some(holder.key))
                && known.registry.stores[holder.store.index()].name == request.store;
            is_reimaged && holder.until.is_none() && holder.key != request.key
        });

        let newest = fleet.newest();
        match request.state(fleet, &newest)? {
            EnrolmentState::Enrolled(id) => {
                if let Some(it) = &application.hardware {
                    hardware::update(ledger, it, request.key).await?;
                }
                return Ok(Some(id));
            }
            EnrolmentState::New { replaces: Some(id), .. }
                if !application.moves && request.takes_over.is_none() =>
            {
                return Err(already_enrolled(&newest.registry, id));
            }
            EnrolmentState::New { .. } if known.pending.is_some() => return Ok(None),
            EnrolmentState::New { .. } => {}
        }
        if let Some(most) = limits.max_uses.filter(|&most| uses >= most) {
            return Err(Refusal::forbidden(format!(
                "this token is spent ({uses} of {most} uses): ask an admin for a new one"
            )));
        }
        if let Some(holder) = request.takes_over {
            self.check_gone(holder, &known.registry, last_sweep).await?;
        }
        let (max_uses, takes_over) = (limits.max_uses, request.takes_over);
        let parts_from = application.parting.and_then(|it| it.old_key(&request.key));
        let grant = Grant { max_uses, takes_over, hardware: application.hardware, parts_from };
        edits.admit(&known, request, token.name, Some(grant)).await
    }

    /// Fills in the store and the region. A host that repeats its enrolment stays where it is.
    fn place(
        &self,
        token: &Token,
        application: &AgentApplication,
        seen: IpAddr,
        registry: &Registry,
    ) -> Result<EnrolmentRequest, Refusal> {
        let mut request = EnrolmentRequest::new(application);
        let own = self.fleet.latest_with_key(registry, &request.key).filter(|_| !application.moves);
        if let Some(id) = own {
            if request.store.is_empty() {
                request.store =
                    registry.stores[registry.agents[id.index()].store.index()].name.clone();
            }
            return Ok(request);
        }
        let list = self.store_lists.current()?;
        let origin = Origin { named: &application.store, seen, reported: &application.addresses };
        request.store = list.place(&origin, &token.limits)?.into();
        if let Some(listed) = list.stores.get(&request.store).and_then(|it| it.region.as_ref()) {
            let asked = request.region.get_or_insert_with(|| listed.clone());
            if asked != listed {
                return Err(Refusal::conflict(format!(
                    "store {} is listed in region {listed}, not {asked}: leave the region out",
                    request.store
                )));
            }
        }
        Ok(request)
    }

    /// The name that `earlier_key` had in the applicant's store, unless a third key has it now.
    fn name_to_restore(
        &self,
        earlier_key: PublicKey,
        request: &EnrolmentRequest,
    ) -> Option<String> {
        let registry = self.fleet.registry();
        let entry = |id: AgentId| &registry.agents[id.index()];
        let earlier = entry(self.fleet.latest_with_key(&registry, &earlier_key)?);
        let latest = entry(self.fleet.agents_named(&registry, &earlier.host).pop()?);
        (registry.stores[earlier.store.index()].name == request.store
            && [earlier_key, request.key].contains(&latest.key))
        .then(|| earlier.host.clone())
    }

    /// Taking a name revokes its key, so nothing may still be running with that. An unheard host
    /// may be: relays can make any host unheard, but not switched off or away.
    async fn check_gone(
        &self,
        holder: AgentId,
        registry: &Registry,
        last_sweep: impl Future<Output = Result<LastSweep, Refusal>>,
    ) -> Result<(), Refusal> {
        self.leases.refresh().await?;
        let entry = &registry.agents[holder.index()];
        let state = Snapshot::take(self.presence.clone(), last_sweep).await?.state(holder, entry);
        let has_clones = self.clones.list().iter().any(|(id, _)| *id == holder);
        let is_gone =
            [HostState::SwitchedOff, HostState::Away, HostState::Dormant].contains(&state);
        if is_gone && !has_clones {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "this machine has the name or the network cards of {}, which may still be running: \
             wait until that is switched off or away and has no clones, or have an admin revoke it. \
             If this is another host, give it a name of its own with --host",
            entry.host
        )))
    }
}

fn already_enrolled(registry: &Registry, id: AgentId) -> Refusal {
    let old = &registry.agents[id.index()];
    Refusal::conflict(format!(
        "this key is enrolled as {} in {}: add --new-identity if this machine is a copy of that \
         host, or --move to move or rename the host itself",
        old.host,
        registry.stores[old.store.index()].name
    ))
}
