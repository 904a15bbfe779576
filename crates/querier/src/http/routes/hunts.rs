//! Questions that stay open until each host has answered.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRef, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tallyproof_api::enrolment::Member;
use tallyproof_api::hunts::{
    Hunt, HuntAnswers, HuntAsks, HuntHosts, HuntPage, HuntValues, HuntedState, NewHunt, Pending,
};
use tallyproof_api::monitor::Excuse;
use tallyproof_api::token::Token;
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_hunting::report::{self, FleetNow};
use tallyproof_hunting::rows::{Matches, WhichRows};
use tallyproof_hunting::shelf::{Loaded, Shelf};
use tallyproof_hunting::start::Started;
use tallyproof_hunting::stored::Definition;
use tallyproof_hunting::{calls, following, start};
use tallyproof_hunts::{Hosts, MAX_REPLY_BYTES, Row, RowState};
use tallyproof_membership::presence::Presence;
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_overlay::Overlay;
use tallyproof_registry::Registry;
use tallyproof_serving::blocking::{run_blocking, run_queued};
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::values::Paging;
use tallyproof_tables as tables;
use utoipa::{IntoParams, ToSchema};

use super::answer_hosts::not_formula;
use super::extract::{Analyst, Body, Path, Query, Reader, check_name};
use super::replies::json_bytes;
use super::signed::{Enrolled, encrypted_json};
use crate::http::refused::Refused;
use crate::http::state::AppState;

/// Replies come in hex.
pub const MAX_CALL_BYTES: usize = 2 * MAX_REPLY_BYTES + 1024;
const NAME: &str = "a hunt's name";
/// Rows are streamed in chunks of about this size, since a whole fleet's may be gigabytes.
const CHUNK_BYTES: usize = 256 << 10;
const COLUMNS: &str = "host,store,region,answered_at,signed,partial,error,value,state\r\n";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichHunts {
    /// 300 if not given, and at most 1,000.
    limit: Option<usize>,
    /// The `next` of the page before.
    after: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichHosts {
    #[param(inline)]
    state: HuntedState,
    /// Of the pending hosts, only those that stand so now, or did when it closed.
    #[param(inline)]
    why: Option<Pending>,
    /// Of the matches, only those whose value is this, or has it as an element, given as JSON.
    value: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichFormat {
    /// `jsonl` if not given.
    #[param(inline)]
    format: Option<RowFormat>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum RowFormat {
    Jsonl,
    Csv,
}

/// What it takes to show a hunt.
pub struct Hunts {
    shelf: Arc<Shelf>,
    presence: Arc<Presence>,
    sweeper: Arc<Sweeper>,
}

impl FromRef<AppState> for Hunts {
    fn from_ref(app: &AppState) -> Self {
        Self {
            shelf: app.hunts.clone(),
            presence: app.presence.clone(),
            sweeper: app.sweeper.clone(),
        }
    }
}

impl Hunts {
    /// Also gives a registry that has all of the hunt's hosts.
    pub async fn find(
        &self,
        name: &str,
    ) -> Result<(Definition, Arc<Loaded>, Arc<Registry>), Refusal> {
        check_name(NAME, name)?;
        let definition = Definition::find(&self.shelf.ledger, name).await?;
        let loaded = self.shelf.load(&definition).await?;
        Ok((definition, loaded, self.shelf.fleet.current().await))
    }

    async fn snapshot(&self) -> Result<Snapshot, Refusal> {
        Snapshot::take(self.presence.clone(), self.sweeper.last_sweep()).await
    }

    pub async fn describe(&self, name: &str) -> Result<Hunt, Refusal> {
        let snapshot = self.snapshot().await?;
        let ((definition, loaded, registry), shelf) = (self.find(name).await?, self.shelf.clone());
        let fleet = FleetNow { registry, snapshot };
        run_blocking(move || report::describe(&shelf, &definition, &loaded, &fleet)).await
    }

    /// Refuses a caller who may not see all of the hunt's values.
    pub fn check_whole(
        &self,
        token: &Token,
        Definition { terms, .. }: &Definition,
    ) -> Result<(), Refusal> {
        if !start::hidden_from(&self.shelf.ledger, token, terms)?.is_empty()
            && terms.selects_all_facts()
        {
            return Err(Refusal::forbidden(
                "this hunt has all of a host's facts, and some are sensitive: read its rows instead",
            ));
        }
        Ok(())
    }
}

/// List hunts
#[utoipa::path(get, path = "/v1/hunts", tag = "hunts", operation_id = "list_hunts", params(WhichHunts),
    responses((status = 200, description = "The open hunts, and then the newest.", body = HuntPage)))]
pub async fn list(
    State(shelf): State<Arc<Shelf>>,
    _: Reader,
    Query(WhichHunts { limit, after }): Query<WhichHunts>,
) -> Result<Json<HuntPage>, Refused> {
    let all = shelf.definitions().await?;
    let (mut all, mut hunts) = (Vec::from_iter(all.iter()), Vec::new());
    all.sort_by_key(|it| (it.closed.is_some(), Reverse(it.terms.started_s)));
    let (start, limit) = (after.unwrap_or(0).min(all.len()), limit.unwrap_or(300).clamp(1, 1000));
    for hunt in all.iter().skip(start).take(limit) {
        let counts = match hunt.final_counts {
            Some(counts) => counts,
            None => shelf.counts(hunt).await?,
        };
        hunts.push(report::summary(hunt, counts));
    }
    Ok(Json(HuntPage { hunts, next: Some(start + limit).filter(|&it| it < all.len()) }))
}

/// Start a hunt
///
/// Each host that is in its scope now answers: at once if it is running, or else when it
/// returns. While it is open, the same request again changes nothing. Any other use of its name gets
/// 409, as does a hunt beyond 256 open ones. Needs the analyst role, or the admin role for a webhook, and the right
/// to any sensitive fact that it reads. It is in the audit log.
#[utoipa::path(put, path = "/v1/hunts/{name}", tag = "hunts", operation_id = "start_hunt",
    params(("name" = String, Path)), request_body = NewHunt,
    responses((status = 200, description = "The hunt, with any webhook secret.", body = Hunt)))]
pub async fn begin(
    State(hunts): State<Hunts>,
    State(config): State<Arc<QuerierConfig>>,
    State(overlay): State<Arc<Overlay>>,
    Analyst(token): Analyst,
    Path(name): Path,
    Body(new): Body<NewHunt>,
) -> Result<Json<Hunt>, Refused> {
    check_name(NAME, &name)?;
    let fleet = (&hunts.shelf, hunts.snapshot().await?);
    let started = start::start(fleet, (&overlay, config.console_url()), &token, (&name, new));
    Ok(Json(match started.await? {
        Started::Now(hunt) => *hunt,
        Started::Earlier(earlier) => {
            Hunt { secret: earlier.webhook.map(|it| it.secret), ..hunts.describe(&name).await? }
        }
    }))
}

/// Describe a hunt
///
/// Every answer that it counts is on three disks.
#[utoipa::path(get, path = "/v1/hunts/{name}", tag = "hunts", operation_id = "hunt",
    params(("name" = String, Path)),
    responses((status = 200, description = "The hunt, and how far it has got.", body = Hunt)))]
pub async fn show(
    State(hunts): State<Hunts>,
    _: Reader,
    Path(name): Path,
) -> Result<Json<Hunt>, Refused> {
    Ok(hunts.describe(&name).await.map(Json)?)
}

/// Stop a hunt
///
/// Its results stay for as long as answers do. Needs whoever started it, or the admin role.
#[utoipa::path(delete, path = "/v1/hunts/{name}", tag = "hunts", operation_id = "stop_hunt",
    params(("name" = String, Path)), responses((status = 204, description = "It is closed.")))]
pub async fn stop(
    State(shelf): State<Arc<Shelf>>,
    Analyst(token): Analyst,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    check_name(NAME, &name)?;
    Ok(start::stop(&shelf.ledger, &token, &name).await.map(|()| StatusCode::NO_CONTENT)?)
}

/// Excuse matches from a hunt
///
/// For a hunt with `until_no`, whose matches count until they say no, even if they are revoked. These
/// count as failed instead, unless they answer again. Needs whoever started it, or the admin role. The
/// reply is 409 if a name is not that of a match, or of its store.
#[utoipa::path(post, path = "/v1/hunts/{name}/excuse", tag = "hunts", operation_id = "excuse_matches",
    params(("name" = String, Path)), request_body = Excuse,
    responses((status = 204, description = "They count as failed.")))]
pub async fn excuse(
    State(hunts): State<Hunts>,
    Analyst(token): Analyst,
    Path(name): Path,
    Body(excuse): Body<Excuse>,
) -> Result<StatusCode, Refused> {
    check_name(NAME, &name)?;
    following::excuse(&hunts.shelf, &token, &name, excuse).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List a hunt's hosts
#[utoipa::path(get, path = "/v1/hunts/{name}/hosts", tag = "hunts", operation_id = "hunt_hosts",
    params(("name" = String, Path), WhichHosts),
    responses((status = 200, description = "Every host in this state.", body = HuntHosts)))]
pub async fn hosts(
    State(hunts): State<Hunts>,
    Reader(token): Reader,
    Path(name): Path,
    Query(WhichHosts { state, why, value }): Query<WhichHosts>,
) -> Result<Response, Refused> {
    let (definition, loaded, registry) = hunts.find(&name).await?;
    let agents: Hosts = match (state, why, value) {
        (_, None, None) => loaded.read(move |it| report::hosts_in(it, state)).await,
        (HuntedState::Pending, Some(why), None) => {
            let fleet =
                FleetNow { registry: Arc::clone(&registry), snapshot: hunts.snapshot().await? };
            let ledger = hunts.shelf.ledger.clone();
            let reasons =
                run_blocking(move || report::reasons(&ledger, &definition, &loaded, &fleet));
            reasons.await?.remove(&why).unwrap_or_default()
        }
        (HuntedState::Matched, None, value) => {
            hunts.check_whole(&token, &definition)?;
            let (ledger, which) =
                (hunts.shelf.ledger.clone(), WhichRows { value, ..<_>::default() });
            let find = move || {
                let (mut matches, mut hosts) =
                    (Matches::new(ledger, Arc::clone(&loaded), &which)?, Hosts::new());
                while let Some((found, (batch, _))) = matches.next_match()? {
                    let (agent, state) = loaded.results().present(found.agent, batch);
                    hosts.extend((state == RowState::Matched).then_some(agent.0));
                }
                Ok::<_, Refusal>(hosts)
            };
            run_blocking(find).await?
        }
        _ => {
            let reason = "`why` goes with `state=pending`, and `value` with `state=matched`";
            return Err(Refusal::bad_request(reason).into());
        }
    };
    let encode =
        move || report::names(agents, &registry).map(|hosts| tables::encode(&HuntHosts { hosts }));
    Ok(json_bytes(run_queued(encode).await?.into()))
}

/// Count a hunt's values
///
/// If a host's value is a list, each different element counts that host once. Needs the right to
/// any sensitive fact that `select` reads.
#[utoipa::path(get, path = "/v1/hunts/{name}/values", tag = "hunts", operation_id = "hunt_values",
    params(("name" = String, Path), Paging),
    responses((status = 200, description = "One page of values.", body = HuntValues)))]
pub async fn values(
    State(hunts): State<Hunts>,
    Reader(token): Reader,
    Path(name): Path,
    Query(paging): Query<Paging>,
) -> Result<Json<HuntValues>, Refused> {
    let (definition, loaded, registry) = hunts.find(&name).await?;
    hunts.check_whole(&token, &definition)?;
    Ok(Json(loaded.read(move |it| report::values(it, paging, &registry)).await?))
}

/// Export a hunt's matches
///
/// One row for each, in the order of saving, with `host`, `store`, `region`, `answered_at` and
/// `value`, `partial` if that list may lack items, and an `error` if it has no value.
/// A row stays once its host no longer matches, and `state` says how that stands now.
/// The first 512 have a `proof`, for `tallyproof verify`.
/// Needs the right to any sensitive fact that `select` reads.
#[utoipa::path(get, path = "/v1/hunts/{name}/rows", tag = "hunts", operation_id = "hunt_rows",
    params(("name" = String, Path), WhichFormat, WhichRows),
    responses((status = 200, description = "The matches.",
        content((String = "application/jsonl"), (String = "text/csv")))))]
pub async fn rows(
    State(hunts): State<Hunts>,
    Reader(token): Reader,
    Path(name): Path,
    Query(WhichFormat { format }): Query<WhichFormat>,
    Query(which): Query<WhichRows>,
) -> Result<Response, Refused> {
    let ((definition, loaded, registry), ledger) =
        (hunts.find(&name).await?, hunts.shelf.ledger.clone());
    let hidden = start::hidden_from(&ledger, &token, &definition.terms)?;
    if which.value.is_some() {
        hunts.check_whole(&token, &definition)?;
    }
    let format = format.unwrap_or(RowFormat::Jsonl);
    let (media_type, heading) = match format {
        RowFormat::Jsonl => ("application/jsonl", ""),
        RowFormat::Csv => {
            ("text/csv; charset=utf-8", if which.after > Some(0) { "" } else { COLUMNS })
        }
    };
    let matches = run_blocking(move || Matches::new(ledger, loaded, &which)).await?;
    let about = Arc::new((registry, hidden));
    let next_chunk = move |(mut matches, mut chunk): (Matches, Vec<u8>)| {
        let about = Arc::clone(&about);
        run_queued(move || {
            while chunk.len() < CHUNK_BYTES
                && let Some(row) = matches
                    .next_row(&about.0, &about.1)
                    .map_err(|it| io::Error::other(it.reason))?
            {
                format.write(&row, &mut chunk)?;
            }
            io::Result::Ok((!chunk.is_empty()).then_some((chunk, (matches, Vec::new()))))
        })
    };
    let chunks = futures_util::stream::try_unfold((matches, heading.into()), next_chunk);
    Ok(([(header::CONTENT_TYPE, media_type)], axum::body::Body::from_stream(chunks))
        .into_response())
}

impl RowFormat {
    fn write(self, row: &Row, to: &mut Vec<u8>) -> io::Result<()> {
        if let Self::Jsonl = self {
            serde_json::to_writer(&mut *to, row)?;
            to.push(b'\n');
            return Ok(());
        }
        let Row { host, store, region, answered_at, value, partial, error, proof, state, .. } = row;
        // Only text can be a formula, and a negative number must stay one.
        let text = serde_json::from_str::<String>(value.get());
        let text = text.map_or_else(|_| value.get().into(), |it| not_formula(&it));
        let (signed, error) = (proof.is_some().to_string(), error.clone().unwrap_or_default());
        let state = serde_json::json!(state).as_str().unwrap_or_default().to_string();
        let about = [host, store, region, answered_at, &signed, &partial.to_string(), &error];
        let cells = about.map(|it| not_formula(it)).into_iter().chain([text, state]);
        let mut csv = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(to);
        csv.write_record(cells)?;
        csv.flush()
    }
}

/// Answer hunts
///
/// For agents that have no direct path, which sign the request. The reply is encrypted.
#[utoipa::path(post, path = "/v1/hunt-answers", tag = "enrolment", operation_id = "answer_hunts",
    request_body = HuntAnswers,
    responses((status = 200, description = "What the caller still owes.", body = HuntAsks)))]
pub async fn call(
    State(shelf): State<Arc<Shelf>>,
    Enrolled(member, key): Enrolled,
    Body(answers): Body<HuntAnswers>,
) -> Result<Response, Refused> {
    let Member::Agent(agent) = member else {
        return Err(Refusal::forbidden("only agents answer hunts").into());
    };
    Ok(encrypted_json(key, &calls::take(shelf, agent, answers).await?))
}
