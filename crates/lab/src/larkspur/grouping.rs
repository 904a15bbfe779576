use clap::ValueEnum;
use serde_json::Value;

use super::{PATCHES, Profile, REGIONS, ROLES, store_name};

/// Something to break matches down by. Like a condition, it is evaluated here without CEL.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Grouping {
    Patch,
    Role,
    Encrypted,
    DiskFreePct,
    Region,
    Store,
    /// Up to 5 values of about 100 bytes, in groups of very uneven sizes
    #[value(name = "5")]
    Few,
    /// The same with up to 300
    #[value(name = "300")]
    Hundreds,
    /// The same with about 10,000 in a fleet of 400,000
    #[value(name = "10000")]
    Thousands,
}

/// Turns a whole number into one of so many values of about 100 bytes. Of 400,000 numbers in a row
/// and 10,000 values, half the values come once each, and the commonest 233,383 times.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spread(pub u32);

impl Spread {
    /// More would overflow with [`Self::FILLERS`].
    pub const MOST: u32 = 100_000;
    const FILLERS: [u64; 5] = [
        81_234_567_890_123,
        73_091_846_552_917,
        66_170_392_845_761,
        89_457_210_638_499,
        57_926_481_309_203,
    ];

    pub fn expression(self, fact: &str) -> String {
        let text = Self::FILLERS.map(|it| format!("string((v + 2000) * {it})")).join(" + ");
        let number = format!("{fact} % {0} / (1 + d * d * d)", self.0);
        format!("[{fact} / {} % 40].map(d, {number}).map(v, 'value-' + {text})[0]", self.0)
    }

    pub fn of(self, fact: u32) -> Value {
        let number = u64::from(fact % self.0 / (1 + (fact / self.0 % 40).pow(3)));
        format!("value-{}", Self::FILLERS.map(|it| ((number + 2000) * it).to_string()).concat())
            .into()
    }
}

impl Grouping {
    pub fn expression(self) -> String {
        let name = || self.to_possible_value().expect("none is hidden").get_name().into();
        self.spread().map_or_else(name, |it| it.expression("uptime_s"))
    }

    fn spread(self) -> Option<Spread> {
        match self {
            Self::Few => Some(Spread(5)),
            Self::Hundreds => Some(Spread(300)),
            // Uptimes are random, so many of the rarest values come on no host.
            Self::Thousands => Some(Spread(14_000)),
            _ => None,
        }
    }

    pub fn of(self, host: &Profile) -> Value {
        match self {
            Self::Patch => PATCHES[usize::from(host.patch)].0.into(),
            Self::Role => ROLES[usize::from(host.role)].0.into(),
            Self::Encrypted => host.encrypted.into(),
            Self::DiskFreePct => host.disk_free_pct.into(),
            Self::Region => REGIONS[usize::from(host.region)].into(),
            Self::Store => store_name(host.store).into(),
            Self::Few | Self::Hundreds | Self::Thousands => {
                self.spread().map(|it| it.of(host.uptime_s)).into()
            }
        }
    }
}
