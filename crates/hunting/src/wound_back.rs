//! A hunt that was open in a restored ledger has lost the answers that followed the backup.
//!
//! It asks those hosts again, but a match may have ended or hidden by then. So none of its no's is sure any
//! more. Keepsakes have the names of each hunt's first matches, which then say where to look.

use tallyproof_hunts::{Batch, Hosts};
use tallyproof_ledger::{Change, Ledger, Row, Scan};
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::restore::{mark::unrecorded_restore, vouched};
use tallyproof_registry::Registry;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, HUNT_FIRST_MATCHES, HUNT_HOSTS, RESTORES};

use super::stored::{Definition, reasons_key};

/// Each batch that has any of them makes a new keepsake.
const FIRST_MATCHES: u64 = 20;

/// Makes the `change` that saves a batch note its matches, if too few came `earlier`.
pub fn note_matches(
    change: Change,
    (hunt, registry): (&Definition, &Registry),
    batch: &Batch,
    earlier: u64,
) -> Change {
    let first = batch.matches.iter().take(FIRST_MATCHES.saturating_sub(earlier) as usize);
    first.filter_map(|it| registry.agents.get(it.agent.index())).fold(change, |change, it| {
        let key = format!("{}/{}", hunt.id(), it.key.0);
        change.put(HUNT_FIRST_MATCHES, &key, tables::encode(&it.host))
    })
}

/// Whether every restore or rollback so far has its row. A hunt that is finished before that would seem
/// to have been finished in the backup.
pub fn are_restores_known(ledger: &Ledger) -> Result<bool, Refusal> {
    Ok(vouched::read(ledger)?.holds && unrecorded_restore(ledger)?.is_none())
}

/// Whether a restore came between its start and its final counts.
pub fn is_wound_back(ledger: &Ledger, hunt: &Definition) -> Result<bool, Refusal> {
    let restores = ledger.scan(RESTORES, Scan::default())?;
    if restores.is_empty() {
        return Ok(false);
    }
    let written = |key: &str| ledger.get(HUNT_HOSTS, key).map(|row| row.map(|it| it.revision));
    let (started, finished) = (written(&hunt.id().to_string())?, written(&reasons_key(hunt))?);
    let is_between = |it: &Row| {
        started < Some(it.revision) && (hunt.final_counts.is_none() || finished > Some(it.revision))
    };
    Ok(restores.iter().any(is_between))
}

/// `matched` has the hosts for which the hunt has a row.
pub fn warning(
    (ledger, fleet): (&Ledger, &Fleet),
    hunt: &Definition,
    matched: &Hosts,
) -> Result<String, Refusal> {
    let scan = Scan { prefix: hunt.id().to_string(), ..Scan::default() };
    let (rows, registry) = (ledger.scan(HUNT_FIRST_MATCHES, scan)?, fleet.registry());
    let mut lost = rows.iter().map(tables::decode).collect::<Result<Vec<String>, _>>()?;
    lost.retain(|host| {
        fleet.agents_named(&registry, host).iter().all(|it| !matched.contains(it.0))
    });
    lost.sort_unstable();
    let known = match lost.is_empty() {
        true => String::new(),
        false => format!(" Among those that did: {}.", lost.join(", ")),
    };
    Ok(format!(
        "A restore lost the answers that it had taken since the backup, so any host may have matched then.{known}"
    ))
}
