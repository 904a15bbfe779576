//! A monitor's known matches, for a spreadsheet.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use tallyproof_api::hosts::HostState;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::presence::Presence;
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_membership::registry::Fleet;
use tallyproof_monitors::known::{self, KnownMatch};
use tallyproof_registry::{AgentEntry, AgentId, Registry};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::refusal::Refusal;

use super::answer_hosts::not_formula;
use super::extract::{Path, Reader, check_name};
use super::monitors::NAME;
use crate::http::refused::Refused;

const COLUMNS: [&str; 6] = ["host", "store", "region", "confirmed", "last_matched_at", "state"];

/// Export a monitor's known matches
///
/// Every host that has matched and not since said no, in order of name, also if it is switched off or
/// silent. The columns are `host`, `store`, `region`, `confirmed`, `last_matched_at` and `state`.
/// `confirmed` says whether it matched in the monitor's last answer, and `state` how the host stands now.
#[utoipa::path(get, path = "/v1/monitors/{name}/export", tag = "monitors", operation_id = "export_monitor",
    params(("name" = String, Path)),
    responses((status = 200, description = "The hosts.", body = String, content_type = "text/csv")))]
pub async fn export(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(presence): State<Arc<Presence>>,
    State(sweeper): State<Arc<Sweeper>>,
    _: Reader,
    Path(name): Path,
) -> Result<Response, Refused> {
    check_name(NAME, &name)?;
    let matches = known::matches(&ledger, &name).await?;
    let snapshot = Snapshot::take(presence, sweeper.last_sweep()).await?;
    let registry = fleet.current().await;
    if matches.iter().any(|it| it.agent.index() >= registry.agents.len()) {
        return Err(Refusal::unavailable("this querier's registry is behind the monitor").into());
    }
    let csv =
        run_queued(move || write(matches, &registry, |id, entry| snapshot.state(id, entry))).await;
    let csv = csv.expect("a row of text can be written to memory");
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}

fn write(
    mut matches: Vec<KnownMatch>,
    registry: &Registry,
    state: impl Fn(AgentId, &AgentEntry) -> HostState,
) -> csv::Result<Vec<u8>> {
    matches.sort_by_key(|it| &registry.agents[it.agent.index()].host);
    let mut csv =
        csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(Vec::new());
    csv.write_record(COLUMNS)?;
    for KnownMatch { agent, is_confirmed, last_matched } in matches {
        let entry = &registry.agents[agent.index()];
        let labels = [&entry.host, &registry.stores[entry.store.index()].name, &entry.region];
        let [host, store, region] = labels.map(|it| not_formula(it));
        let at = last_matched.map(|it| format!("{it:.0}"));
        csv.serialize((host, store, region, is_confirmed, at, state(agent, entry).name()))?;
    }
    Ok(csv.into_inner().map_err(|it| it.into_error())?)
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Edit, SecretKey, Settings};

    use super::*;

    #[test]
    fn a_label_stays_text_in_a_spreadsheet_and_an_unknown_time_is_empty() {
        let key = SecretKey::from_seed([1; 32]).public();
        let mut registry = Registry::new(key, Settings::default());
        let [host, store, region] = ["=1+1", "@a,b", "-west"].map(String::from);
        registry.amend(registry.amendment(&[Edit::AddAgent { host, store, region, key }]));
        let known = KnownMatch { agent: AgentId(0), is_confirmed: false, last_matched: None };
        let csv = write(vec![known], &registry, |_, _| HostState::SwitchedOff).unwrap();
        let csv = String::from_utf8(csv).unwrap();
        assert_eq!(csv.lines().nth(1), Some(r#"'=1+1,"'@a,b",'-west,false,,switched_off"#));
    }
}
