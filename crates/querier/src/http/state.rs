//! The parts that routes may call. A handler names those that it needs, as `State` arguments.

use std::sync::Arc;

use axum::extract::FromRef;
use tallyproof_ledger::Ledger;

use super::connections::Connections;
use super::downloads::Downloads;
use crate::access::challenges::Challenges;
use crate::access::sign_on::SignOn;
use crate::access::tokens::TokenStore;
use crate::access::trust::Trust;
use crate::asking::admission::Admission;
use crate::asking::pipeline::Pipeline;
use crate::asking::sweeper::Sweeper;
use crate::config::QuerierConfig;
use crate::content::Content;
use crate::fleet::builds::Builds;
use crate::fleet::clones::Clones;
use crate::fleet::edits::Edits;
use crate::fleet::enroller::Enroller;
use crate::fleet::leases::Leases;
use crate::fleet::opening::Opening;
use crate::fleet::outsiders::Outsiders;
use crate::fleet::presence::Presence;
use crate::fleet::registry::Fleet;
use crate::fleet::restore::{
    handing_out::Keepsakes, recovery::Recovery, renewal::Renewal, roll_call::RollCall,
};
use crate::fleet::rotation::Rotator;
use crate::fleet::store_list::StoreLists;
use crate::hunts::shelf::Shelf;
use crate::metrics::Metrics;
use crate::monitors::webhook::Webhooks;
use crate::overlay::Overlay;
use crate::tunnels::Tunnels;

#[derive(Clone, FromRef)]
pub struct AppState {
    pub config: Arc<QuerierConfig>,
    pub ledger: Ledger,
    pub overlay: Arc<Overlay>,
    pub metrics: Arc<Metrics>,
    pub tokens: Arc<TokenStore>,
    pub trust: Arc<Trust>,
    pub sign_on: Arc<SignOn>,
    pub challenges: Arc<Challenges>,
    pub fleet: Arc<Fleet>,
    pub edits: Arc<Edits>,
    pub enroller: Arc<Enroller>,
    pub store_lists: Arc<StoreLists>,
    pub builds: Arc<Builds>,
    pub renewal: Arc<Renewal>,
    pub keepsakes: Arc<Keepsakes>,
    pub recovery: Arc<Recovery>,
    pub roll_call: Arc<RollCall>,
    pub opening: Arc<Opening>,
    pub outsiders: Arc<Outsiders>,
    pub rotator: Arc<Rotator>,
    pub leases: Arc<Leases>,
    pub presence: Arc<Presence>,
    pub clones: Arc<Clones>,
    pub admission: Admission,
    pub sweeper: Arc<Sweeper>,
    pub pipeline: Arc<Pipeline>,
    pub content: Arc<Content>,
    pub hunts: Arc<Shelf>,
    pub webhooks: Arc<Webhooks>,
    pub connections: Connections,
    pub tunnels: Arc<Tunnels>,
    pub downloads: Arc<Downloads>,
}
