use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize, de::value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Acknowledges everything, passes on nothing from below, and says that it has finished.
    Drop,
    /// Invents witnesses that would win a place in the sketch.
    Forge,
    /// Passes off witnesses of earlier queries as this query's, and resends old datagrams.
    Replay,
    /// Sends everything many times, early and late.
    Duplicate,
}

impl FromStr for Mode {
    type Err = value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(value::StrDeserializer::new(name))
    }
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
