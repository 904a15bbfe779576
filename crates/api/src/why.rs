//! Why a question fails on one host.
//!
//! A querier saves the question, and sends the host an errand that has only its digest, since a
//! question can fill a datagram by itself. The host fetches it, tries it, and reports over HTTPS.

use serde::{Deserialize, Serialize};
use tallyproof_sketch::ListVersion;
use utoipa::ToSchema;

/// The most of each text in a report that is kept.
const MAX_TEXT_BYTES: usize = 1024;
/// The same for all its hits together, as JSON.
const MAX_HITS_BYTES: usize = 8192;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AskWhy {
    #[serde(rename = "where")]
    #[schema(example = "packages.nginx < \"1.24\"")]
    pub expression: String,
    /// The period that `seen` covers, in seconds before now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 4294967295u32)]
    pub since_s: Option<u32>,
}

/// What a host makes of a question now. It is the host's own word, and is in no evidence.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Why {
    pub host: String,
    #[serde(rename = "where")]
    pub expression: String,
    pub verdict: HostVerdict,
    /// The verdict and, if it is `failed`, the cause. Code is between backticks.
    pub sentence: String,
    /// The entries of lists that make it match. The sentence says if there are more.
    pub hits: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostVerdict {
    Match,
    NoMatch,
    Failed,
}

/// What an agent fetches.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct WhyRequest {
    pub expression: String,
    pub since_s: Option<u32>,
    #[serde(default)]
    pub lists: Vec<ListVersion>,
    /// Tells apart two requests about one question.
    pub nonce: u64,
}

/// What an agent sends.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct WhyReport {
    pub verdict: HostVerdict,
    /// It quotes only the question.
    pub cause: Option<String>,
    /// It may quote the host's facts.
    pub detail: Option<String>,
    /// The entries of lists that make it match, and how many more there are.
    #[serde(default)]
    pub hits: Vec<String>,
    #[serde(default)]
    pub more_hits: usize,
}

impl WhyRequest {
    /// The signed errand has this, so a host runs only what a querier signed for.
    pub fn digest(&self) -> u128 {
        let mut hasher = blake3::Hasher::new_derive_key("tallyproof why v1");
        let mut digest = [0; 16];
        hasher.update(&self.nonce.to_le_bytes()).update(&self.since_s.unwrap_or(0).to_le_bytes());
        hasher.update(self.expression.as_bytes());
        for ListVersion { name, digest, .. } in &self.lists {
            // UTF-8 lacks this byte.
            hasher.update(&[0xff]).update(&digest.0).update(name.as_bytes());
        }
        hasher.finalize_xof().fill(&mut digest);
        u128::from_le_bytes(digest)
    }
}

impl WhyReport {
    pub fn shortened(mut self) -> Self {
        for text in [&mut self.cause, &mut self.detail].into_iter().flatten() {
            text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        }
        let (all, mut bytes) = (self.hits.len(), 0);
        self.hits.retain(|it| {
            bytes += serde_json::json!(it).to_string().len() + 1;
            bytes <= MAX_HITS_BYTES
        });
        self.more_hits = self.more_hits.saturating_add(all - self.hits.len());
        self
    }

    pub fn sentence(&self, host: &str) -> String {
        let cause = [&self.cause, &self.detail].into_iter().flatten().map(String::as_str);
        let cause = Vec::from_iter(cause).join("; ");
        match self.verdict {
            HostVerdict::Match if !self.hits.is_empty() => {
                let more =
                    if self.more_hits > 0 { &format!(" and {} more", self.more_hits) } else { "" };
                format!("{host} matches now, by `{}`{more}.", self.hits.join("`, `"))
            }
            HostVerdict::Match => format!("{host} matches now. The question does not fail on it."),
            HostVerdict::NoMatch => {
                format!("{host} says no now. The question does not fail on it.")
            }
            HostVerdict::Failed if cause.ends_with(['.', '?']) => {
                format!("It fails on {host}: {cause}")
            }
            HostVerdict::Failed => format!("It fails on {host}: {cause}."),
        }
    }
}
