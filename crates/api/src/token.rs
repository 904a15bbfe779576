//! Bearer tokens and their roles.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Lets secret scanners recognise a token that has leaked.
const PREFIX: &str = "tp_";
const SESSION_PREFIX: &str = "tps_";

/// How a person's name begins. No token's name has a colon, so a token cannot pass for a person.
pub const PERSON: &str = "person:";

/// The name of the token that a new fleet starts with.
pub const FIRST_NAME: &str = "admin";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads answers, evidence, the fleet's state and metrics.
    Reader,
    /// Also asks questions, and names them.
    Analyst,
    /// Does everything.
    Admin,
    /// Enrols agents, and nothing else.
    Agent,
    /// Enrols relays, and nothing else.
    Relay,
}

/// A token or a session. Its secret is stored only as a hash.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: String,
    pub role: Role,
    /// Whether it was given the right to see sensitive facts. An admin has that anyway.
    #[serde(default)]
    pub sensitive: bool,
    #[serde(default)]
    pub limits: Limits,
    /// How many times it has enrolled, moved or renamed a host. Only the list of tokens gives this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uses: Option<u32>,
    /// Null for the token that the fleet started with, and for a session.
    pub created_by: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created_at: Option<Timestamp>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub revoked_at: Option<Timestamp>,
    /// When the token was last given a new secret.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub rotated_at: Option<Timestamp>,
    /// The admin who gave it that secret. Release 0.2.1 and those before did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rotated_by: Option<String>,
}

/// What becomes of the tokens and webhooks that a departing admin made.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Made {
    /// They go on working, as they should when someone has left
    Keep,
    /// They end, with all that those tokens made, as they should after a theft
    End,
}

/// What a token with the agent role may enrol.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "For the agent role")]
pub struct Limits {
    /// Enrol hosts only in these stores
    #[arg(long, value_delimiter = ',')]
    pub stores: Vec<String>,
    /// Enrol, move or rename a host at most this many times
    #[arg(long, value_name = "N")]
    #[schema(minimum = 1, maximum = 4294967295u32)]
    pub max_uses: Option<u32>,
    /// Enrol a host only in the store from whose subnets the queriers see its request come
    #[arg(long)]
    pub on_site: bool,
    /// When a new key may take the name of a host of its store that is switched off or away
    #[arg(long, value_name = "RULE", default_value = "never")]
    pub reimage: Reimage,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Reimage {
    /// An admin must first revoke the host
    #[default]
    Never,
    /// If the machine has the network cards with which the host enrolled
    SameHardware,
    /// Also if it only has the host's name, as a replacement would
    AnyHardware,
}

impl Token {
    pub fn new(name: String, role: Role) -> Self {
        let (created_by, created_at, expires_at, revoked_at, rotated_at) = Default::default();
        Self {
            name,
            role,
            sensitive: false,
            limits: Limits::default(),
            uses: None,
            created_by,
            created_at,
            expires_at,
            revoked_at,
            rotated_at,
            rotated_by: None,
        }
    }

    /// Whether this is the `owner` of something. A provider may change the case of an address.
    pub fn is(&self, owner: &str) -> bool {
        let is_address = owner.starts_with(PERSON) && owner.contains('@');
        self.name == owner || is_address && self.name.eq_ignore_ascii_case(owner)
    }

    /// Whether it may change what belongs to `owner`.
    pub fn may_act_for(&self, owner: &str) -> bool {
        self.role == Role::Admin || self.is(owner)
    }

    pub fn may_see_sensitive(&self) -> bool {
        self.sensitive || self.role == Role::Admin
    }

    /// Its role and any further rights or limits, for the audit log and for listings.
    pub fn rights(&self) -> String {
        let Limits { stores, max_uses, on_site, reimage } = &self.limits;
        let rights = [
            Some(self.role.name().into()),
            self.sensitive.then(|| "sensitive".into()),
            (!stores.is_empty()).then(|| format!("stores {}", stores.join(" "))),
            max_uses.map(|most| format!("max uses {most}")),
            on_site.then(|| "on site".into()),
            (*reimage == Reimage::SameHardware).then(|| "reimage on the same hardware".into()),
            (*reimage == Reimage::AnyHardware).then(|| "reimage on any hardware".into()),
        ];
        rights.into_iter().flatten().collect::<Vec<String>>().join(", ")
    }

    pub fn has_expired(&self) -> bool {
        self.expires_at.is_some_and(|at| at <= Timestamp::now())
    }
}

impl Role {
    pub fn may_act_as(self, needed: Self) -> bool {
        self == needed || self == Self::Admin || (self, needed) == (Self::Analyst, Self::Reader)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Analyst => "analyst",
            Self::Admin => "admin",
            Self::Agent => "agent",
            Self::Relay => "relay",
        }
    }
}

pub fn generate() -> String {
    format!("{PREFIX}{}", hex::encode(rand::random::<[u8; 32]>()))
}

pub fn generate_session() -> String {
    generate().replacen(PREFIX, SESSION_PREFIX, 1)
}

pub fn is_session(secret: &str) -> bool {
    secret.starts_with(SESSION_PREFIX)
}

pub fn is_well_formed(secret: &str) -> bool {
    (secret.strip_prefix(PREFIX).or(secret.strip_prefix(SESSION_PREFIX)))
        .is_some_and(|digits| hex::decode_to_slice(digits, &mut [0; 32]).is_ok())
}

/// A fast hash is enough, because a token is 256 random bits and not a password.
pub fn hash(secret: &str) -> String {
    hex::encode(blake3::derive_key("tallyproof token hash v1", secret.as_bytes()))
}
