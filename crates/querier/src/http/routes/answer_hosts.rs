//! The lists of hosts that are saved with an answer.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyproof_api::token::Token;
use tallyproof_ledger::Ledger;
use tallyproof_membership::registry::Fleet;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::{
    AgentList, HostList, HostLists, HostState, Rejection, ValueOf, values::Shown,
};
use utoipa::{IntoParams, ToSchema};

use super::extract::{Path, Query, Reader};
use super::queries::{if_allowed, no_answer};
use super::replies::json_bytes;
use crate::http::refused::Refused;

/// The export is streamed in chunks of this many rows, since a whole fleet's is tens of megabytes.
const ROWS_PER_CHUNK: usize = 512;

const COLUMNS: &str = "host,store,region,state,signed,sampled,answer";
const VALUE_COLUMNS: &str = ",value,value_kind";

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

#[derive(Serialize)]
struct WithValue<'a> {
    #[serde(flatten)]
    row: Row<'a>,
    #[serde(flatten)]
    value: Option<Shown>,
}

struct Saved {
    lists: Vec<AgentList>,
    values: Option<ValueOf>,
    /// It names their hosts.
    registry: Arc<Registry>,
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
) -> Result<Response, Refused> {
    let Saved { lists, registry, .. } = read(&ledger, &fleet, &id, Some(state), None).await?;
    let json = run_queued(move || serde_json::to_vec(&lists[0].named(&registry))).await;
    Ok(json_bytes(json.expect("names always encode").into()))
}

/// Export a saved answer's hosts
///
/// One row for each host, with `host`, `store`, `region`, `state` and `answer`. `signed` is true if
/// the evidence has the host's own signature, and false if the row rests on the querier's word.
/// `sampled` is true if other hosts in that state are missing.
///
/// If the answer has groups, and the caller may see them, each match also has its `value`. In CSV,
/// `value_kind` then says whether that is a `string`, a `number`, other `json`, `cut`, `failed`,
/// `too_old` or `unnamed`.
#[utoipa::path(get, path = "/v1/queries/{id}/export", tag = "queries", operation_id = "export_hosts",
    params(("id" = String, Path), WhichExport),
    responses((status = 200, description = "The hosts, sorted by state and then by name.",
        content((String = "text/csv"), (String = "application/jsonl")))))]
pub async fn export(
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    Reader(token): Reader,
    Path(id): Path,
    Query(WhichExport { format, state, host }): Query<WhichExport>,
) -> Result<Response, Refused> {
    let Saved { lists, values, registry } = read(&ledger, &fleet, &id, state, Some(&token)).await?;
    let columns = [COLUMNS, if values.is_some() { VALUE_COLUMNS } else { "" }, "\r\n"].concat();
    let part = host.unwrap_or_default().to_lowercase();
    let (media_type, heading) = match format {
        Format::Csv => ("text/csv; charset=utf-8", Some(Ok(columns.into()))),
        Format::Jsonl => ("application/jsonl", None),
    };
    let chunks = lists.into_iter().flat_map(move |list| {
        let (registry, id, part) = (Arc::clone(&registry), id.clone(), part.clone());
        let values = values.clone();
        (0..list.agents.len().div_ceil(ROWS_PER_CHUNK)).map(move |chunk| {
            let agents = list.agents.iter().skip(chunk * ROWS_PER_CHUNK).take(ROWS_PER_CHUNK);
            let rows = agents.map(|&agent| (agent, Row::new(agent, &list, &registry, &id)));
            let rows =
                rows.filter(|it| part.is_empty() || it.1.host.to_lowercase().contains(&part));
            format.write(rows, values.as_ref())
        })
    });
    let body = Body::from_stream(futures_util::stream::iter(heading.into_iter().chain(chunks)));
    Ok(([(header::CONTENT_TYPE, media_type)], body).into_response())
}

/// One list for `state`, or else all of them, and the groups if `values_for` may see those.
async fn read(
    ledger: &Ledger,
    fleet: &Fleet,
    id: &str,
    state: Option<HostState>,
    values_for: Option<&Token>,
) -> Result<Saved, Refusal> {
    let evidence = ledger.evidence_to_show(id, ledger_deadline()).await?.ok_or_else(no_answer)?;
    let shows_values = match values_for {
        Some(token) => match if_allowed(ledger, token, Some(evidence.clone())).await {
            Err(refusal) if refusal.is_temporary() => return Err(refusal),
            checked => checked.is_ok(),
        },
        None => false,
    };
    let registry = fleet.registry_for(id).await?;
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
        let lists = states.iter().map(list).collect::<Result<_, Refusal>>()?;
        let values = if shows_values { saved.values(&registry).map_err(unreadable)? } else { None };
        Ok(Saved { lists, values, registry })
    })
    .await
}

/// Our registry, or our release, may be older than that of the querier which answered.
pub(super) fn unreadable(error: Rejection) -> Refusal {
    Refusal::unavailable(format!("this querier cannot read the evidence: ask another ({error})"))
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
    fn write<'a>(
        self,
        rows: impl Iterator<Item = (AgentId, Row<'a>)>,
        values: Option<&ValueOf>,
    ) -> std::io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self {
            Self::Jsonl => {
                for (agent, row) in rows {
                    let value = values.and_then(|it| it(agent));
                    serde_json::to_writer(&mut bytes, &WithValue { row, value })?;
                    bytes.push(b'\n');
                }
            }
            Self::Csv => {
                let mut csv = csv::WriterBuilder::new()
                    .has_headers(false)
                    .terminator(csv::Terminator::CRLF)
                    .from_writer(&mut bytes);
                for (agent, row) in rows {
                    let [host, store, region] = &[row.host, row.store, row.region].map(not_formula);
                    let row = Row { host, store, region, ..row };
                    match values {
                        Some(it) => csv.serialize((row, it(agent).map(cells).unwrap_or_default())),
                        None => csv.serialize(row),
                    }?;
                }
                csv.flush()?;
            }
        }
        Ok(bytes)
    }
}

/// The `value` and the `value_kind`. No JSON but a number can start like a formula.
fn cells(shown: Shown) -> (String, &'static str) {
    match &shown.value {
        _ if shown.too_old => (String::new(), "too_old"),
        _ if shown.failed => (String::new(), "failed"),
        _ if shown.unnamed => (String::new(), "unnamed"),
        _ if shown.cut => (not_formula(&shown.label()), "cut"),
        Value::String(text) => (not_formula(text), "string"),
        Value::Number(number) => (number.to_string(), "number"),
        other => (other.to_string(), "json"),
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
        let csv = Format::Csv.write([(AgentId(0), row)].into_iter(), None).unwrap();
        let expected = "\"'=cmd(\"\"a\"\",1)\",s1,west,switched_off,false,false,00\r\n";
        assert_eq!(String::from_utf8(csv).unwrap(), expected);
    }
}
