//! Every host that a monitor takes to match, as a list of work to do.

use jiff::Timestamp;
use tallyproof_ledger::Ledger;
use tallyproof_registry::AgentId;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::refusal::Refusal;

use super::memory::Memory;
use super::stored::{find, missing, read};

pub struct KnownMatch {
    pub agent: AgentId,
    /// Whether the monitor's last answer has it as a match.
    pub is_confirmed: bool,
    /// When the last question that it matched was asked, if that was kept.
    pub last_matched: Option<Timestamp>,
}

pub async fn matches(ledger: &Ledger, name: &str) -> Result<Vec<KnownMatch>, Refusal> {
    let mut monitor = find(ledger, name).await?;
    loop {
        let (copy, key) = (ledger.clone(), name.to_owned());
        let memory = run_blocking(move || Memory::read(&copy, &key)).await?;
        // A check that was saved between the reads would give some hosts another check's time.
        let again = read(ledger, name)?.ok_or_else(|| missing(name))?;
        if again.state_revision == monitor.state_revision {
            let asked_at = again.state.last_asked_at;
            let known = |agent| {
                let earlier = memory.last_matched.get(agent);
                let is_confirmed = earlier.is_none() && asked_at.is_some();
                KnownMatch { agent, is_confirmed, last_matched: earlier.unwrap_or(asked_at) }
            };
            return Ok(memory.matches.iter().flat_map(|it| it.iter()).map(known).collect());
        }
        monitor = again;
    }
}
