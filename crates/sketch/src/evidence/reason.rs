//! The one sentence that says why an answer is suspect, and what to do next.

use super::{Obstacle, Statement};
use crate::{Alarm, HostCounts};

const LOOK: &str = "look at the first unheard hosts directly";

impl Statement {
    pub(super) fn reason(&self, alarm: Alarm, effect: &str) -> String {
        let (cut_off, stores) = (self.hosts.cut_off.len(), self.unheard_stores.len());
        let HostCounts { unheard, away, .. } = match alarm {
            Alarm::UnheardInScope { .. } | Alarm::SilentInScope { .. } => self.coverage.scope,
            _ => self.coverage.fleet,
        };
        // Silent hosts are unheard or away, and the advice is for the greater part.
        let are_away = away >= unheard;
        let obstacle = self.extensions.obstacle();
        let is_about_loss = match alarm {
            Alarm::Unheard { .. } | Alarm::UnheardInScope { .. } | Alarm::Bypassed { .. } => true,
            Alarm::Silent { .. } | Alarm::SilentInScope { .. } => !are_away,
            Alarm::Withheld { .. } => {
                matches!(obstacle, Some(Obstacle::QuerierCutOff | Obstacle::LossyQuerier))
            }
            Alarm::Absent { .. } | Alarm::Hidden { .. } => false,
        };
        if let Some(obstacle) = obstacle.filter(|_| is_about_loss) {
            return format!("{alarm}, so {effect}; {}", obstacle.advice());
        }
        if let Alarm::Hidden { hosts } = alarm
            && self.silent_matches.iter().any(|it| !self.hidden_matches.contains(it))
        {
            // It may be another question that they matched.
            return format!(
                "{hosts} hosts that may match have gone silent together, so {effect}; {LOOK}"
            );
        }
        let (detail, step) = match alarm {
            Alarm::Silent { .. } | Alarm::SilentInScope { .. } if are_away => (
                String::new(),
                "repair the hosts that are away, or make them dormant with `tallyproof host expire`",
            ),
            Alarm::Unheard { .. } | Alarm::Silent { .. } if 2 * cut_off >= unheard.into() => (
                format!(", and {cut_off} of them still check in"),
                "a firewall or a relay is blocking them, and `tallyproof store outages` shows where",
            ),
            Alarm::Unheard { .. }
            | Alarm::UnheardInScope { .. }
            | Alarm::Silent { .. }
            | Alarm::SilentInScope { .. } => match stores {
                0 => (
                    String::new(),
                    "ask again, since within two check-in periods each will be heard, away or cut off",
                ),
                _ => (
                    format!(
                        ", with {stores} whole {}",
                        if stores == 1 { "store" } else { "stores" }
                    ),
                    "see `tallyproof store outages`, and confirm those that are really down",
                ),
            },
            Alarm::Bypassed { .. } => {
                (String::new(), "see which relays are down or named, with `tallyproof relay list`")
            }
            Alarm::Absent { .. } => (String::new(), "ask again when more are on"),
            Alarm::Withheld { .. } => (
                String::new(),
                "treat them as matches, and if it happens again run `tallyproof store move`",
            ),
            Alarm::Hidden { .. } => (String::new(), LOOK),
        };
        format!("{alarm}{detail}, so {effect}; {step}")
    }
}
