//! What an admin publishes.

use anyhow::{Result, ensure};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{paths, start_of};

pub const MAX_DEFINITION_BYTES: usize = 256 << 10;
/// Each indicator costs every host one walk over its files in every scan interval.
pub const MAX_INDICATORS: usize = 64;
/// Every agent holds all that are in force in memory.
pub const MAX_LIST_BYTES: usize = 1 << 20;
const COMPRESSION: u8 = 6;
const MAX_PATHS: usize = 1000;
/// In hex digits: MD5, SHA-1 and SHA-256.
pub(crate) const HASH_LENGTHS: [usize; 3] = [32, 40, 64];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Indicator {
    pub name: String,
    pub definition: Definition,
}

impl Indicator {
    /// As it is handed to hosts: postcard, in DEFLATE.
    pub fn to_bytes(&self) -> Vec<u8> {
        compress_to_vec(&postcard::to_stdvec(self).expect("text always encodes"), COMPRESSION)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&decompress_to_vec_with_limit(bytes, MAX_LIST_BYTES).ok()?).ok()
    }
}

/// A host matches if it has a file that matches any of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Definition {
    /// The text of one or more YARA rules.
    pub yara: String,
    /// SHA-256, SHA-1 or MD5 digests of whole files, in hex.
    pub hashes: Vec<String>,
    /// Paths from `/`, `~`, a Windows drive or a variable like `%APPDATA%`.
    /// `*`, `?` and `[a-z]` match within one name, and `**` any number of directories.
    pub paths: Vec<String>,
}

impl Definition {
    /// Validates everything except the YARA rules, which only the scanner compiles.
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.reads_contents() || !self.paths.is_empty(),
            "give YARA rules, hashes or paths to look for"
        );
        ensure!(
            self.bytes() <= MAX_DEFINITION_BYTES,
            "an indicator may hold {} KiB: publish this one in parts",
            MAX_DEFINITION_BYTES >> 10
        );
        for hash in &self.hashes {
            let is_hex = hash.bytes().all(|digit| digit.is_ascii_hexdigit());
            ensure!(
                is_hex && HASH_LENGTHS.contains(&hash.len()),
                "{:?} is not a hash: give SHA-256, SHA-1 or MD5, as 64, 40 or 32 hex digits",
                start_of(hash)
            );
        }
        ensure!(self.paths.len() <= MAX_PATHS, "an indicator may have {MAX_PATHS} paths");
        self.paths.iter().try_for_each(|path| paths::check(path))
    }

    pub fn reads_contents(&self) -> bool {
        self.has_rules() || !self.hashes.is_empty()
    }

    pub fn has_rules(&self) -> bool {
        !self.yara.trim().is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.yara.len() + self.hashes.iter().chain(&self.paths).map(String::len).sum::<usize>()
    }

    /// In hex.
    pub fn digest(&self) -> String {
        blake3::hash(&postcard::to_stdvec(self).expect("text always encodes")).to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_definition_that_could_never_match_as_meant_is_refused_with_the_reason() {
        let complaint = |json| {
            let definition: Definition = serde_json::from_value(json).unwrap();
            definition.check().unwrap_err().to_string()
        };
        for (json, reason) in [
            (serde_json::json!({"yara": " \n"}), "give YARA rules"),
            (serde_json::json!({"yara": "x".repeat(MAX_DEFINITION_BYTES + 1)}), "256 KiB"),
            (serde_json::json!({"hashes": ["abc123"]}), "not a hash"),
            (serde_json::json!({"hashes": ["g".repeat(64)]}), "not a hash"),
            (serde_json::json!({"paths": ["tmp/x"]}), "full path"),
            (serde_json::json!({"paths": ["/"]}), "full path"),
            (serde_json::json!({"paths": ["/tmp/../etc/shadow"]}), "full path"),
            (serde_json::json!({"paths": ["/opt/**.js"]}), "`**`"),
            (serde_json::json!({"paths": ["/opt/<name>"]}), "placeholder"),
        ] {
            assert!(complaint(json).contains(reason), "{reason}");
        }
    }
}
