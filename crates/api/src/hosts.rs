//! Hosts, and whether each is on.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HostPage {
    /// In order of enrolment. A name that was revoked and enrolled again is there twice.
    pub hosts: Vec<ListedHost>,
    /// A page may be short, or empty, and still have a next.
    pub next: Option<u32>,
    /// False if this querier could not reach the others, and may have missed notices.
    pub current: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedHost {
    pub host: String,
    pub store: String,
    pub region: String,
    /// Its agent's. Null if that has yet to check in, or is too old to say.
    pub version: Option<String>,
    #[serde(flatten)]
    pub presence: HostPresence,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum HostState {
    /// The latest sweep heard the host, or it has started since
    On,
    /// The host gave notice that it was switching off, and the notice has not expired
    #[value(alias = "switched-off")]
    SwitchedOff,
    /// The host is silent, and has no notice of switching off in force
    Unheard,
    /// The host is unheard, and has checked in since it fell silent: a firewall, or an attack
    #[value(alias = "cut-off")]
    CutOff,
    /// The host has been neither heard nor checked in for two periods, is outside its store, or is
    /// in a store whose outage was confirmed
    Away,
    /// An admin expired the host. Its next check-in or receipt brings it back
    Dormant,
    /// Release 0.2.0 or before expired the host, and ended its key. An admin can readmit or revoke it
    Expired,
    /// The host was revoked
    Revoked,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HostPresence {
    pub state: HostState,
    /// The time of the host's latest receipt, notice or check-in, if that is known.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub last_heard_at: Option<Timestamp>,
    /// Its latest check-in. Those of a host that is on are forgotten after two periods.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub checked_in_at: Option<Timestamp>,
    /// When the host was first missed, if it is unheard, cut off, away or dormant.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub silent_since: Option<Timestamp>,
    /// When the host's notice expires, if it is switched off.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub off_until: Option<Timestamp>,
}

impl HostState {
    /// As in the API, and on the command line.
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no state is hidden").get_name().into()
    }
}
