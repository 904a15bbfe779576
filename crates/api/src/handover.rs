//! How a run of an agent proves that it comes after another on the same machine, and not on a copy.
//!
//! Each run draws a [`Secret`], which reaches the disk only when the run stops. A run whose secret no
//! later one has shown is *open*: its machine may still exist, and may match. See journal/handover.md.

use std::fmt;

use rand::TryRng;
use rand::rngs::SysRng;
use serde::{Deserialize, Serialize};

/// The most secrets that an agent keeps and shows.
pub const MAX_SECRETS: usize = 20;

/// Stands for runs of which there is no record. It has no secret, so only a dismissal ends it.
pub const UNKNOWN_RUN: u32 = 0;

/// A run's number is the hash of this, so whatever names a run also registers its secret.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Secret(u64);

/// In a URL, they are hexadecimal numbers with `-` between.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "String")]
pub struct Secrets(pub Vec<Secret>);

/// What a run on a virtual machine changes at each check-in. Two machines that were resumed from one
/// copy of its memory have the same secret, and go on to draw different turns.
///
/// The high half counts, so a later turn is greater. The low half is random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn(pub u64);

impl Secret {
    pub fn draw() -> Self {
        std::iter::repeat_with(|| Self(fresh()))
            .find(|it| it.run() != UNKNOWN_RUN)
            .expect("it is endless")
    }

    pub fn run(self) -> u32 {
        let [a, b, c, d, ..] = blake3::derive_key("tallyproof run v1", &self.0.to_be_bytes());
        u32::from_be_bytes([a, b, c, d])
    }
}

impl Secrets {
    pub fn runs(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|it| it.run())
    }
}

impl fmt::Display for Secrets {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(&Vec::from_iter(self.0.iter().map(|it| format!("{:x}", it.0))).join("-"))
    }
}

impl TryFrom<String> for Secrets {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let each = text.split_terminator('-').map(|it| u64::from_str_radix(it, 16).map(Secret));
        match each.take(MAX_SECRETS + 1).collect::<Result<Vec<_>, _>>() {
            Ok(secrets) if secrets.len() <= MAX_SECRETS => Ok(Self(secrets)),
            _ => Err(format!("expected up to {MAX_SECRETS} hexadecimal numbers, with `-` between")),
        }
    }
}

impl Turn {
    pub fn next(self) -> Self {
        Self(u64::from(self.count().saturating_add(1)) << 32 | fresh() >> 32)
    }

    pub fn count(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// From the kernel and the clock. A generator of this process's own would be copied with its memory.
fn fresh() -> u64 {
    let now_ns = jiff::Timestamp::now().as_nanosecond() as u64;
    SysRng.try_next_u64().expect("the system has random numbers") ^ now_ns.reverse_bits()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Agents and queriers of different releases must agree.
    #[test]
    fn secrets_are_read_from_a_url_and_stand_for_fixed_runs() {
        let read = |text: &str| Secrets::try_from(text.to_owned());
        let secrets = read("1-ffffffffffffffff").unwrap();
        assert_eq!(secrets.to_string(), "1-ffffffffffffffff");
        assert_eq!(Vec::from_iter(secrets.runs()), [2_614_669_175, 874_782_458]);
        assert!(read("").unwrap().0.is_empty());
        for bad in ["x", "1--2", "10000000000000000", &"1-".repeat(MAX_SECRETS + 1)] {
            assert!(read(bad).is_err(), "{bad}");
        }
    }
}
