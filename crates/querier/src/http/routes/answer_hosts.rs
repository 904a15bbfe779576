//! The lists of hosts that are saved with an answer.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tallyproof_ledger::Ledger;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_sketch::{AgentList, HostList, HostLists, HostState, Rejection};
use utoipa::{IntoParams, ToSchema};

use super::extract::{Path, Query, Reader};
use super::queries::no_answer;
use super::replies::json_bytes;
use crate::blocking::run_queued;
use crate::deadlines::ledger_deadline;
use crate::fleet::registry::Fleet;
use crate::refusal::Refusal;

/// The export is streamed in chunks of this many rows, since a whole fleet's is tens of megabytes.
const ROWS_PER_CHUNK: usize = 512;

const COLUMNS: &str = "host,store,region,state,signed,sampled,answer\r\n";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichHosts {
    #[param(inline)]
    state: HostState,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichExport {
    #[param(inline)]
    format: Format,
    /// Export only the hosts in this state. Without it, all of the answer's hosts.
    #[param(inline)]
    state: Option<HostState>,
    /// Export only the hosts whose names have this in them, ignoring case.
    host: Option<String>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    Csv,
    Jsonl,
}

/// Each row carries `signed` and `sampled`, because an exported file is often read without its
/// answer.
#[derive(Serialize)]
struct Row<'a> {
    host: &'a str,
    store: &'a str,
    region: &'a str,
    state: HostState,
    signed: bool,
    sampled: bool,
    answer: &'a str,
}

/// List a saved answer's hosts
///
/// Every host in this state. `unheard` includes `away` and `cut_off`. Answers from before evidence
/// version 3 have fewer lists, and only a sample of the matches where `sampled` is true.
#[utoipa::path(get, path = "/v1/queries/{id}/hosts", tag = "queries", operation_id = "answer_hosts",
    params(("id" = String, Path), WhichHosts),
    responses((status = 200, description = "The hosts.", body = HostList)))]
pub async fn list(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    _: Reader,
    Path(id): Path,
    Query(WhichHosts { state }): Query<WhichHosts>,
) -> Result<Response, Refusal> {
    let (lists, registry) = read(&ledger, &fleet, &id, Some(state)).await?;
    let json = run_queued(move || serde_json::to_vec(&lists[0].named(&registry))).await;
    Ok(json_bytes(json.expect("names always encode").into()))
}

/// Export a saved answer's hosts
///
/// One row for each host, with `host`, `store`, `region`, `state` and `answer`. `signed` is true if
/// the evidence has the host's own signature, and false if the row rests on the querier's word.
/// `sampled` is true if other hosts in that state are missing.
#[utoipa::path(get, path = "/v1/queries/{id}/export", tag = "queries", operation_id = "export_hosts",
    params(("id" = String, Path), WhichExport),
    responses((status = 200, description = "The hosts, sorted by state and then by name.",
        content((String = "text/csv"), (String = "application/jsonl")))))]
pub async fn export(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    _: Reader,
    Path(id): Path,
    Query(WhichExport { format, state, host }): Query<WhichExport>,
) -> Result<Response, Refusal> {
    let (lists, registry) = read(&ledger, &fleet, &id, state).await?;
    let part = host.unwrap_or_default().to_lowercase();
    let (media_type, heading) = match format {
        Format::Csv => ("text/csv; charset=utf-8", Some(Ok(COLUMNS.into()))),
        Format::Jsonl => ("application/jsonl", None),
    };
    let chunks = lists.into_iter().flat_map(move |list| {
        let (registry, id, part) = (Arc::clone(&registry), id.clone(), part.clone());
        (0..list.agents.len().div_ceil(ROWS_PER_CHUNK)).map(move |chunk| {
            let agents = list.agents.iter().skip(chunk * ROWS_PER_CHUNK).take(ROWS_PER_CHUNK);
            let rows = agents.map(|&agent| Row::new(agent, &list, &registry, &id));
            format
                .write(rows.filter(|it| part.is_empty() || it.host.to_lowercase().contains(&part)))
        })
    });
    let body = Body::from_stream(futures_util::stream::iter(heading.into_iter().chain(chunks)));
    Ok(([(header::CONTENT_TYPE, media_type)], body).into_response())
}

/// One list for `state`, or else all of them, and the registry that names their hosts.
async fn read(
    ledger: &Ledger,
    fleet: &Fleet,
    id: &str,
    state: Option<HostState>,
) -> Result<(Vec<AgentList>, Arc<Registry>), Refusal> {
    let evidence = ledger.evidence_to_show(id, ledger_deadline()).await?.ok_or_else(no_answer)?;
    let registry = fleet.kept_with(id).await?.map_or_else(|| fleet.registry(), |it| it.registry);
    // Our registry, or our release, may be older than that of the querier which answered.
    let unreadable = |error: Rejection| {
        Refusal::unavailable(format!(
            "this querier cannot read the evidence: ask another ({error})"
        ))
    };
    run_queued(move || {
        let saved = HostLists::from_evidence(&evidence).map_err(unreadable)?;
        let list = |&state: &HostState| {
            saved.get(&registry, state).map_err(unreadable)?.ok_or_else(|| {
                let state = state.name();
                Refusal::bad_request(format!(
                    "this answer is from a release that kept no list of `{state}` hosts: ask again"
                ))
            })
        };
        let states = if state.is_some() { state.as_slice() } else { saved.states() };
        Ok((states.iter().map(list).collect::<Result<_, Refusal>>()?, registry))
    })
    .await
}

impl<'a> Row<'a> {
    fn new(agent: AgentId, list: &AgentList, registry: &'a Registry, answer: &'a str) -> Self {
        let entry = &registry.agents[agent.index()];
        Self {
            host: &entry.host,
            store: &registry.stores[entry.store.index()].name,
            region: &entry.region,
            state: list.state,
            signed: list.witnessed.contains(&agent),
            sampled: list.sampled,
            answer,
        }
    }
}

impl Format {
    fn write<'a>(self, rows: impl Iterator<Item = Row<'a>>) -> std::io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self {
            Self::Jsonl => {
                for row in rows {
                    serde_json::to_writer(&mut bytes, &row)?;
                    bytes.push(b'\n');
                }
            }
            Self::Csv => {
                let mut csv = csv::WriterBuilder::new()
                    .has_headers(false)
                    .terminator(csv::Terminator::CRLF)
                    .from_writer(&mut bytes);
                for row in rows {
                    let [host, store, region] = &[row.host, row.store, row.region].map(not_formula);
                    csv.serialize(Row { host, store, region, ..row })?;
                }
                csv.flush()?;
            }
        }
        Ok(bytes)
    }
}

/// A spreadsheet would run a cell that starts like a formula, so such a cell gets an apostrophe.
pub(super) fn not_formula(name: &str) -> String {
    let is_formula = name.trim_start().starts_with(['=', '+', '-', '@']);
    [if is_formula { "'" } else { "" }, name].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hosts_name_can_neither_add_a_column_nor_run_as_a_formula() {
        let row = Row {
            host: "=cmd(\"a\",1)",
            store: "s1",
            region: "west",
            state: HostState::SwitchedOff,
            signed: false,
            sampled: false,
            answer: "00",
        };
        let csv = Format::Csv.write([row].into_iter()).unwrap();
        let expected = "\"'=cmd(\"\"a\"\",1)\",s1,west,switched_off,false,false,00\r\n";
        assert_eq!(String::from_utf8(csv).unwrap(), expected);
    }
}
