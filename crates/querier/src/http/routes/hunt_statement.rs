//! A hunt's results under the fleet key's signature, for a report.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use serde_json::json;
use tallyproof_access::sensitive;
use tallyproof_api::hunt_statement::{Findings, SignedMatch, SignedStatement, Statement};
use tallyproof_api::hunts::{Hunt, HuntValues, HuntedState};
use tallyproof_api::sensitive::first_read;
use tallyproof_hunting::report;
use tallyproof_hunting::rows::{Matches, WhichRows};
use tallyproof_hunting::shelf::Loaded;
use tallyproof_hunting::stored::{now_s, time};
use tallyproof_hunts::{AND_MORE, Row, RowState, SIGNED_MATCHES, Terms};
use tallyproof_ledger::Ledger;
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::Registry;
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::values::{Order, Paging, canonical};
use tallyproof_tables as tables;
use utoipa::IntoParams;

use super::extract::{Path, Query, Reader};
use super::hunts::Hunts;
use super::replies::json_bytes;
use crate::http::refused::Refused;

const PENDING_NAMED: usize = 100;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichFindings {
    /// Include values that read a sensitive fact. That needs the right to see them.
    #[serde(default)]
    sensitive: bool,
}

/// Get a signed statement of a hunt
///
/// Its counts as they are now, its 50 rarest values and the matches that their hosts signed, for
/// `tallyproof report`. Sensitive values are left out, with the hosts' signatures, unless they are
/// asked for.
#[utoipa::path(get, path = "/v1/hunts/{name}/statement", tag = "hunts", operation_id = "hunt_statement",
    params(("name" = String, Path), WhichFindings),
    responses((status = 200, description = "The statement.", body = SignedStatement)))]
pub async fn sign(
    State(hunts): State<Hunts>,
    State(fleet): State<Arc<Fleet>>,
    State(ledger): State<Ledger>,
    Reader(token): Reader,
    Path(name): Path,
    Query(which): Query<WhichFindings>,
) -> Result<Response, Refused> {
    let hunt = Hunt { progress: Vec::new(), webhook: None, ..hunts.describe(&name).await? };
    let (definition, loaded, registry) = hunts.find(&name).await?;
    if which.sensitive {
        hunts.check_whole(&token, &definition)?;
    }
    let terms = Terms { lists: hunt.lists.clone(), ..definition.terms };
    let (marks, newest) = (sensitive::list(&ledger)?, fleet.newest());
    let is_sensitive = match terms.texts().nth(1) {
        Some(select) => first_read(select, &marks).is_some(),
        None => terms.selects_all_facts() && !marks.is_empty(),
    };
    let make = move || {
        let names = |state, most| {
            let hosts = report::hosts_in(&loaded.results(), state);
            report::names(hosts.iter().take(most), &registry)
        };
        // An open hunt may have gained matches since it was counted.
        let matches = SIGNED_MATCHES.min(hunt.summary.counts.matched as usize);
        let statement = Statement {
            as_of: time(now_s(&ledger)),
            fleet_key: newest.registry.fleet_key,
            rotations: newest.registry.rotations.clone(),
            terms: json!(terms),
            matched: names(HuntedState::Matched, matches)?,
            cleared: names(HuntedState::Cleared, SIGNED_MATCHES.min(hunt.cleared as usize))?,
            pending: names(HuntedState::Pending, PENDING_NAMED)?,
            findings: (which.sensitive || !is_sensitive)
                .then(|| findings(&ledger, &loaded, &registry, &hunt))
                .transpose()?,
            hunt,
        };
        Ok(json_bytes(tables::encode(&statement.sign(&newest.secrets.in_force)).into()))
    };
    run_queued(make).await
}

fn findings(
    ledger: &Ledger,
    loaded: &Arc<Loaded>,
    registry: &Registry,
    hunt: &Hunt,
) -> Result<Findings, Refusal> {
    let paging = Paging { order: Some(Order::Rarest), ..Paging::default() };
    let HuntValues { values, total, .. } = report::values(&loaded.results(), paging, registry)?;
    let counted = WhichRows { limit: Some(hunt.ever_matched), ..WhichRows::default() };
    let mut matches = Matches::new(ledger.clone(), Arc::clone(loaded), &counted)?;
    let mut signed = Vec::new();
    while (signed.len() as u64) < hunt.signed
        && let Some(Row { host, value, partial, error, proof, state, .. }) =
            matches.next_row(registry, &[])?
    {
        let has_value = hunt.summary.select.is_some() && error.is_none();
        let more = if partial { AND_MORE } else { "" };
        signed.extend(proof.map(|it| SignedMatch {
            host,
            agent: it.agent,
            key: registry.agents[it.agent.index()].key,
            value: canonical(value.get()).filter(|_| has_value).unwrap_or_default() + more,
            signature: it.signature,
            asked: Some(it.hunt.expression).filter(|it| *it != hunt.summary.expression),
            lists: Some(it.hunt.lists).filter(|it| *it != hunt.lists),
            has_ended: state != RowState::Matched,
        }));
    }
    // A host is listed once, with the last match that it signed.
    let last: HashMap<_, _> = signed.iter().enumerate().map(|(at, it)| (it.agent, at)).collect();
    let signed = signed.into_iter().enumerate().filter(|(at, it)| last[&it.agent] == *at);
    let signed = signed.map(|it| it.1).collect();
    let rarest = values.into_iter().map(|it| it.counted).collect();
    Ok(Findings { rarest, values: total as u64, signed })
}
