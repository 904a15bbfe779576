//! Bearer tokens and their roles.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Lets secret scanners recognise a token that has leaked.
const PREFIX: &str = "tp_";
const SESSION_PREFIX: &str = "tps_";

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
}

impl Token {
    pub fn new(name: String, role: Role) -> Self {
        let (created_by, created_at, expires_at, revoked_at, rotated_at) = Default::default();
        Self {
            name,
            role,
            sensitive: false,
            created_by,
            created_at,
            expires_at,
            revoked_at,
            rotated_at,
        }
    }

    pub fn may_see_sensitive(&self) -> bool {
        self.sensitive || self.role == Role::Admin
    }

    /// Its role and any further right, for the audit log and for listings.
    pub fn rights(&self) -> String {
        [self.role.name(), if self.sensitive { ", sensitive" } else { "" }].concat()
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
