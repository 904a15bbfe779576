//! One match as it is exported, and the check of its host's signature.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallyproof_registry::{AgentId, Registry, Signature};
use tallyproof_sketch::values::canonical;

use crate::terms::Terms;
use crate::value::AND_MORE;

#[derive(Debug, Serialize, Deserialize)]
pub struct Row {
    pub host: String,
    pub store: String,
    pub region: String,
    /// When the answer was saved, by the queriers' clocks. No signature covers it.
    pub answered_at: String,
    /// Null if the hunt has no `select`, or there is an `error`.
    pub value: Box<RawValue>,
    /// Whether the value is a list that may have more items than these.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
    /// Why the host matches and has no value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The sensitive paths that were taken out of the value, for this reader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Proof>,
    /// How its machine stands in the hunt now. No signature covers it.
    #[serde(default)]
    pub state: RowState,
    /// The machine's name now, if that is another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub renamed_to: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowState {
    #[default]
    Matched,
    /// It has since said no. If it then matched again, it has a later row too.
    Cleared,
    /// It was excused, or has failed since its no.
    Failed,
    /// It said no, and is being asked again.
    Pending,
}

/// With the registry, all that it takes to check one row by itself.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    pub agent: AgentId,
    pub signature: Signature,
    pub hunt: Terms,
}

impl Row {
    /// Checks that the row's host has signed its match and its value, if it claims so. Returns what
    /// the host was then asked.
    pub fn verify(&self, registry: &Registry) -> Result<Option<&Terms>, &'static str> {
        let Some(Proof { agent, signature, hunt }) = &self.proof else { return Ok(None) };
        let entry = registry.agents.get(agent.index()).ok_or("the registry has no such agent")?;
        let labels = [&entry.host, &registry.stores[entry.store.index()].name, &entry.region];
        if labels != [&self.host, &self.store, &self.region] {
            return Err("the registry has another host, store or region for its agent");
        }
        let value = match canonical(self.value.get()).ok_or("its value is nested too deeply")? {
            // Readers differ on which of the two they take.
            json if members(&json) != members(self.value.get()) => {
                return Err("its value has a key twice");
            }
            json if hunt.select.is_some() && self.error.is_none() => {
                json + if self.partial { AND_MORE } else { "" }
            }
            json if json == "null" => String::new(),
            _ => return Err("it has a value, and its host signed none"),
        };
        match entry.key.verify(&hunt.signed_bytes(*agent, &value), signature) {
            true => Ok(Some(hunt)),
            false => Err("its host did not sign this match with this value"),
        }
    }
}

/// How many members all the objects of some valid JSON have.
fn members(json: &str) -> usize {
    let unescaped = json.replace(r"\\", "").replace(r#"\""#, "");
    unescaped.split('"').step_by(2).map(|it| it.matches(':').count()).sum()
}
