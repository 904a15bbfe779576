//! The record of a run, one JSON object a line. The rules see this and nothing else.
//!
//! Times are Unix milliseconds on the recording machine, so that faults made by other means can be
//! appended afterwards.

use std::{
    fmt,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{hostile::Mode, lines};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Begin {
        queriers: Vec<String>,
        agents: usize,
        relays: usize,
        seed: u64,
    },
    Ask(Ask),
    Read(Read),
    Fault(InjectedFault),
    /// A process ended without being killed.
    Crash {
        at_ms: u64,
        node: String,
        last_words: String,
    },
    /// With every fault healed, the check waited for all queriers to be ready. `unready` lists
    /// those that never were, with their reasons.
    Recovery {
        from_ms: u64,
        until_ms: u64,
        unready: Vec<String>,
    },
    /// The queriers asked for an operator, and the check renamed these queriers' `damaged`
    /// directories.
    Operator {
        at_ms: u64,
        damaged: Vec<String>,
    },
    /// From here on there are no faults, and every querier is asked for every answer.
    Calm {
        at_ms: u64,
    },
}

/// One request and its outcome.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Exchange {
    /// `None` if the client chose, and failed over, as `tallyproof ask` does.
    pub querier: Option<String>,
    pub sent_ms: u64,
    pub ended_ms: u64,
    /// The HTTP status, if there was a reply.
    pub code: Option<u16>,
    /// The reply's body, or what went wrong. Empty for a successful read, which has a digest.
    pub text: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ask {
    #[serde(flatten)]
    pub exchange: Exchange,
    #[serde(rename = "where")]
    pub expression: String,
    pub key: Option<String>,
    /// How many hosts matched when the question was sent.
    pub truth: u64,
    /// Hosts that the answer lists, but that did not match.
    pub false_hosts: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Read {
    #[serde(flatten)]
    pub exchange: Exchange,
    pub id: String,
    pub evidence: bool,
    pub digest: Option<String>,
    /// The result of checking the evidence. `None` if the same bytes were checked before.
    pub shows: Option<Result<Shown, String>>,
}

/// The part of an answer that its evidence vouches for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    pub id: String,
    #[serde(rename = "where")]
    pub expression: String,
    pub status: String,
    pub count: Option<u64>,
    pub witnesses: usize,
}

/// A fault as it happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InjectedFault {
    #[serde(rename = "harm")]
    pub fault_kind: FaultKind,
    pub nodes: Vec<String>,
    /// The fault had no effect before the first time or after the second.
    pub possibly_ms: [u64; 2],
    /// The fault was in force for all of this time.
    pub surely_ms: [u64; 2],
    /// The share of agents that the fault left with no honest, live path.
    #[serde(default)]
    pub hidden_share: f64,
    #[serde(default)]
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    /// A kill that also loses unsynced writes. It must be injected from outside the lab.
    PowerCut,
    Pause,
    /// The victims are cut off from every other node, relays included.
    Isolate,
    /// The victims are cut off from the other queriers only.
    Split,
    /// The victims hear the other queriers, but are not heard by them.
    Mute,
    /// The victims are heard by the other queriers, but do not hear them.
    Deafen,
    /// The victims' links to every other node lose a fifth of their packets.
    Lossy,
    /// Those links are down for 2 s and up for 3 s, in turn.
    Flap,
    EmptyDisk,
    OldDisk,
    FullDisk,
    /// A file is damaged while its querier is down.
    Damage,
    /// A file is damaged under a running querier.
    Rot,
    ClockJump,
    Hostile(Mode),
}

/// Appends each event as it ends, so that a run that is cut short still leaves its history.
pub struct Recorder {
    file: Mutex<File>,
    started: Instant,
    started_unix: Duration,
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(number, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{number}", path.display()))
    };
    (1..).zip(BufReader::new(file).lines()).map(parse).collect()
}

pub fn digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..32].into()
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let started_unix = SystemTime::UNIX_EPOCH.elapsed()?;
        Ok(Self { file: Mutex::new(file), started: Instant::now(), started_unix })
    }

    pub fn now_ms(&self) -> u64 {
        (self.started_unix + self.started.elapsed()).as_millis() as u64
    }

    pub fn record(&self, event: Event) {
        let file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
        lines::write(&*file, &event).expect("a history with a gap would prove nothing");
    }
}

impl Exchange {
    pub fn wait_ms(&self) -> u64 {
        self.ended_ms.saturating_sub(self.sent_ms)
    }

    /// `Null` if the body is not JSON.
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_default()
    }
}

impl InjectedFault {
    pub fn touches(&self, exchange: &Exchange) -> bool {
        self.possibly_ms[0] <= exchange.ended_ms && exchange.sent_ms <= self.possibly_ms[1]
    }

    pub fn spans(&self, exchange: &Exchange) -> bool {
        self.surely_ms[0] < exchange.sent_ms && exchange.ended_ms < self.surely_ms[1]
    }
}

impl FaultKind {
    /// Whether this fault's victims are not running.
    pub fn stops(self) -> bool {
        self == Self::Pause || self.kills()
    }

    pub fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::PowerCut | Self::EmptyDisk | Self::OldDisk | Self::Damage)
    }

    pub fn loses_data(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::Damage | Self::Rot)
    }

    /// Whether the lab's `heal` command ends this fault.
    pub fn heals(self) -> bool {
        matches!(self, Self::Isolate | Self::Split | Self::Mute | Self::Deafen | Self::Hostile(_))
            || matches!(self, Self::Lossy | Self::Flap)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, serde_json::json!(self)) {
            (Self::Hostile(mode), _) => write!(f, "{mode}"),
            (_, name) => write!(f, "{}", name.as_str().unwrap_or_default().replace('_', " ")),
        }
    }
}
