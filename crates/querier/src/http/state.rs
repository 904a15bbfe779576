//! The parts that routes may call. A handler names those that it needs, as `State` arguments.

use std::sync::Arc;

use axum::extract::FromRef;
use jiff::Timestamp;
use tallyproof_access::challenges::Challenges;
use tallyproof_access::sign_on::SignOn;
use tallyproof_access::tokens::TokenStore;
use tallyproof_access::trust::Trust;
use tallyproof_asking::pipeline::Pipeline;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_hunting::shelf::Shelf;
use tallyproof_ledger::Ledger;
use tallyproof_membership::builds::Builds;
use tallyproof_membership::clones::Clones;
use tallyproof_membership::edits::Edits;
use tallyproof_membership::enroller::Enroller;
use tallyproof_membership::leases::Leases;
use tallyproof_membership::opening::Opening;
use tallyproof_membership::outsiders::Outsiders;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::recovery::{Recovery, renewal::Renewal};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::{
    handing_out::Keepsakes, milestones::Milestones, roll_call::RollCall,
};
use tallyproof_membership::rotation::Rotator;
use tallyproof_membership::store_list::StoreLists;
use tallyproof_monitors::webhook::Webhooks;
use tallyproof_overlay::Overlay;
use tallyproof_published::content::Content;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::room::Room;

use super::connections::Connections;
use super::downloads::Downloads;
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
    pub milestones: Arc<Milestones>,
    pub recovery: Arc<Recovery>,
    pub roll_call: Arc<RollCall>,
    pub opening: Arc<Opening>,
    pub outsiders: Arc<Outsiders>,
    pub rotator: Arc<Rotator>,
    pub leases: Arc<Leases>,
    pub presence: Arc<Presence>,
    pub clones: Arc<Clones>,
    /// A place for each question in flight.
    pub admission: Room,
    pub sweeper: Arc<Sweeper>,
    pub pipeline: Arc<Pipeline>,
    pub content: Arc<Content>,
    pub hunts: Arc<Shelf>,
    pub webhooks: Arc<Webhooks>,
    pub connections: Connections,
    pub certificate_expiry: Option<Timestamp>,
    pub tunnels: Arc<Tunnels>,
    pub downloads: Arc<Downloads>,
}
