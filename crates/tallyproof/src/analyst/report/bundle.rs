//! What a report carries. Reports are kept, so every later release must read this format.

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use miniz_oxide::{deflate::compress_to_vec_zlib, inflate::decompress_to_vec_zlib_with_limit};
use serde::{Deserialize, Serialize};
use tallyproof_sketch::QueryId;

pub const FORMAT: u32 = 1;
pub const MAX_ITEMS: usize = 5000;
/// The page's line before the bundle.
const MARKER: &str = r#"<script type="application/json" id="tallyproof-report">"#;
/// Room for the whole registry of 2,000,000 hosts.
const MAX_FILE_BYTES: usize = 512 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bundle {
    pub format: u32,
    pub answers: Vec<SavedAnswer>,
    /// Extracts, and for old evidence whole registries.
    pub registries: Vec<Packed>,
    /// Signed statements.
    pub hunts: Vec<Packed>,
    /// The answers that were chosen, and are grouped by a sensitive fact.
    pub left_out: Vec<QueryId>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedAnswer {
    pub evidence: Packed,
    /// A position in `registries`.
    pub registry: usize,
    pub late: Option<Packed>,
    /// What the saved answer says beyond its evidence. No signature covers these.
    pub notes: Vec<String>,
}

/// A reply of the API, compressed with zlib, in base64.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packed(String);

impl Bundle {
    pub fn in_page(page: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let json = page.lines().skip_while(|&line| line != MARKER).nth(1).context(
            "this is not a whole report. To check an answer's evidence or a hunt's rows, give --fleet",
        )?;
        let damaged = "the report's evidence is damaged or cut short";
        let Versioned { format } = serde_json::from_str(json).context(damaged)?;
        ensure!(format == FORMAT, "this report has format {format}, which needs a later release");
        let bundle: Self = serde_json::from_str(json).context(damaged)?;
        let items = bundle.answers.len() + bundle.hunts.len();
        ensure!(items <= MAX_ITEMS, "no report has more than {MAX_ITEMS} answers and hunts");
        Ok(bundle)
    }
}

impl Packed {
    pub fn new(file: &[u8]) -> Self {
        Self(BASE64_STANDARD.encode(compress_to_vec_zlib(file, 3)))
    }

    pub fn unpack(&self) -> Result<Vec<u8>> {
        let compressed = BASE64_STANDARD.decode(&self.0).context("an attachment is damaged")?;
        decompress_to_vec_zlib_with_limit(&compressed, MAX_FILE_BYTES)
            .map_err(|error| anyhow!("an attachment is damaged or too large: {error}"))
    }
}
