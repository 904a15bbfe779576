//! The HTTPS API. Its OpenAPI document is generated from the handlers.

mod access;
mod answer_groups;
mod answer_hosts;
mod changes;
mod check_in;
mod clones;
mod content;
mod enrol;
mod extract;
mod feeds;
mod fleet;
mod gauges;
mod health;
mod holidays;
mod hosts;
mod hunt_statement;
mod hunts;
mod indicators;
mod keys;
mod known_matches;
mod late;
mod lists;
mod made;
mod members;
mod monitors;
mod notices;
mod one_host;
mod outages;
mod passing_on;
mod places;
mod progress;
mod queries;
mod question_help;
mod questions;
mod relay_paths;
mod replies;
mod restore;
mod rollout;
mod schemas;
mod sensitive;
mod settings;
mod sign_on;
mod signed;
mod slips;
mod stalls;
mod stores;
mod streams;
mod trend;
mod tunnel;
mod uploads;
mod why;

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{DefaultBodyLimit, MatchedPath, Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use tallyproof_api::findings::MAX_REPORT_BYTES;
use tallyproof_api::lists::upload_time;
use tallyproof_ledger::with_conditions;
use tallyproof_serving::deadlines::LAST_RESORT;
use tallyproof_serving::metrics::Metrics;
use tallyproof_serving::refusal::{Ground, Refusal};
use tokio::runtime::Handle;
use utoipa::openapi::OpenApi;
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouterExt};
use utoipa_axum::routes;

use self::extract::Received;
use self::replies::json_bytes;
use super::punctual::{self, WaitingSince};
use super::state::AppState;
use super::{console, shares};
use crate::http::refused::Refused;

const MAX_BODY_BYTES: usize = 16 << 10;

pub fn openapi() -> OpenApi {
    schemas::complete(documented().into_openapi())
}

/// Its handlers run on the present runtime, wherever it is called from.
pub fn router(state: AppState) -> Router {
    let document = Bytes::from(openapi().to_json().expect("the document always encodes"));
    Router::from(documented())
        .layer(from_fn_with_state((state.clone(), stalls::Stalls::watch()), changes::make_once))
        // It must be on the handler's own task. See `TokenStore::authenticate`.
        .layer(from_fn(async |request: Request, next: Next| {
            with_conditions(next.run(request)).await
        }))
        .layer(from_fn_with_state(state.tokens.clone(), extract::confirm_caller))
        .layer(from_fn_with_state(state.keepsakes.clone(), passing_on::await_keepers))
        .route("/openapi.json", get(async || json_bytes(document)))
        .merge(console::routes(&state.config.peers))
        .fallback(async || Refused(Refusal::not_found("there is no such route: see /openapi.json")))
        .method_not_allowed_fallback(async || {
            let reason = "this route does not take that method: see /openapi.json";
            Refused(Refusal::new(Ground::WrongMethod, reason))
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn(replies::mark_if_out_of_date))
        .layer(from_fn_with_state(Arc::default(), shares::limit))
        .layer(from_fn_with_state((state.metrics.clone(), Handle::current()), around_every_request))
        .layer(from_fn_with_state(state.clone(), progress::stream_if_wanted))
        .layer(console::allow_other_queriers(&state.config.peers))
        .with_state(state)
}

/// A handler is served only if it is listed here. Those in one `routes!` must share a path.
/// Nothing here checks credentials. Each handler does, most by taking a role from `extract.rs`.
fn documented() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(queries::ask, queries::history))
        .routes(routes!(queries::answer))
        .routes(routes!(queries::evidence))
        .routes(routes!(late::record))
        .routes(routes!(trend::trend))
        .routes(routes!(answer_hosts::list))
        .routes(routes!(answer_hosts::export))
        .routes(routes!(answer_groups::list))
        .routes(routes!(question_help::facts))
        .routes(routes!(question_help::check))
        .routes(routes!(places::places).layer(DefaultBodyLimit::max(places::MAX_BODY_BYTES)))
        .routes(routes!(questions::list))
        .routes(routes!(questions::name, questions::forget))
        .routes(routes!(indicators::list))
        .routes(
            routes!(indicators::show, indicators::publish, indicators::withdraw)
                .layer(DefaultBodyLimit::max(indicators::MAX_BODY_BYTES)),
        )
        .routes(routes!(content::labels))
        .routes(routes!(content::pieces))
        .routes(routes!(feeds::hashes).layer(DefaultBodyLimit::max(feeds::MAX_BODY_BYTES)))
        .routes(routes!(monitors::list))
        .routes(routes!(monitors::show, monitors::set, monitors::delete))
        .routes(routes!(monitors::excuse))
        .routes(routes!(lists::list))
        .routes(
            routes!(lists::show, lists::publish, lists::withdraw)
                .layer(DefaultBodyLimit::max(lists::MAX_BODY_BYTES)),
        )
        .routes(
            routes!(lists::publish_family, lists::withdraw_family)
                .layer(DefaultBodyLimit::max(lists::MAX_FAMILY_BYTES)),
        )
        .routes(routes!(feeds::lists).layer(DefaultBodyLimit::max(feeds::MAX_BODY_BYTES)))
        .routes(routes!(monitors::history))
        .routes(routes!(known_matches::export))
        .routes(routes!(monitors::test))
        .routes(routes!(hunts::list))
        .routes(routes!(hunts::show, hunts::begin, hunts::stop))
        .routes(routes!(hunts::excuse))
        .routes(routes!(hunts::hosts))
        .routes(routes!(hunts::values))
        .routes(routes!(hunts::rows))
        .routes(routes!(hunt_statement::sign))
        .routes(routes!(hunts::call).layer(DefaultBodyLimit::max(hunts::MAX_CALL_BYTES)))
        .routes(routes!(fleet::registry))
        .routes(routes!(fleet::relays, enrol::relay))
        .routes(routes!(members::remove_relay))
        .routes(routes!(relay_paths::set_zone))
        .routes(routes!(relay_paths::extra_paths))
        .routes(routes!(hosts::list, enrol::agent))
        .routes(routes!(notices::notice))
        .routes(routes!(clones::list, clones::report, clones::dismiss_open_runs))
        .routes(routes!(clones::dismiss))
        .routes(routes!(members::host, members::revoke_host))
        .routes(routes!(one_host::matches))
        .routes(routes!(one_host::findings, one_host::ask_for_findings))
        .routes(routes!(one_host::scan_again))
        .routes(routes!(one_host::report).layer(DefaultBodyLimit::max(MAX_REPORT_BYTES)))
        .routes(routes!(why::ask_why))
        .routes(routes!(why::why_request, why::report_why))
        .routes(routes!(members::expire_hosts))
        .routes(routes!(members::readmit_hosts))
        .routes(routes!(members::move_querier))
        .routes(routes!(signed::challenge))
        .routes(routes!(check_in::relay_view))
        .routes(routes!(check_in::store_config))
        .routes(routes!(tunnel::open))
        .routes(routes!(enrol::readmit_agent))
        .routes(routes!(enrol::readmit_relay))
        .routes(routes!(restore::keepsake).layer(DefaultBodyLimit::max(restore::MAX_BODY_BYTES)))
        .routes(routes!(restore::status, restore::confirm))
        .routes(routes!(fleet::stores))
        .routes(
            routes!(rollout::export, rollout::import)
                .layer(DefaultBodyLimit::max(rollout::MAX_BODY_BYTES)),
        )
        .routes(routes!(rollout::show))
        .routes(
            routes!(outages::list, outages::confirm)
                .layer(DefaultBodyLimit::max(outages::MAX_BODY_BYTES)),
        )
        .routes(routes!(holidays::list))
        .routes(
            routes!(holidays::set, holidays::cancel)
                .layer(DefaultBodyLimit::max(holidays::MAX_BODY_BYTES)),
        )
        .routes(routes!(stores::spare_relays))
        .routes(routes!(stores::move_store))
        .routes(routes!(stores::use_lan))
        .routes(routes!(settings::show, settings::change))
        .routes(routes!(keys::show))
        .routes(routes!(keys::rotate))
        .routes(routes!(fleet::quarantined, fleet::lift_all))
        .routes(routes!(fleet::proof, fleet::lift))
        .routes(routes!(changes::new_id))
        .routes(routes!(access::whoami))
        .routes(routes!(access::tokens, access::create_token))
        .routes(routes!(access::revoke_token))
        .routes(routes!(access::rotate_token))
        .routes(routes!(sign_on::offer, sign_on::begin))
        .routes(routes!(sign_on::finish))
        .routes(routes!(sign_on::sign_out))
        .routes(routes!(sign_on::list_sessions))
        .routes(routes!(sign_on::end_sessions))
        .routes(routes!(sensitive::list))
        .routes(routes!(sensitive::mark, sensitive::unmark))
        .routes(routes!(access::audit))
        .routes(routes!(streams::answers))
        .routes(routes!(streams::events))
        .routes(routes!(streams::hunts))
        .routes(routes!(streams::audit))
        .routes(routes!(health::status))
        .routes(routes!(health::healthz))
        .routes(routes!(health::readyz))
        .routes(routes!(health::metrics))
}

async fn around_every_request(
    State((metrics, work)): State<(Arc<Metrics>, Handle)>,
    mut request: Request,
    next: Next,
) -> Response {
    let now = Instant::now();
    request.extensions_mut().insert(Received(now));
    let WaitingSince(since) = *request.extensions_mut().get_or_insert(WaitingSince(now));
    // A host on a poor link needs all its time after the handshake.
    let since = if shares::is_question(&request) { since } else { now };
    let route = request.extensions().get::<MatchedPath>().cloned();
    let allowed = LAST_RESORT + upload_time(request.method().as_str(), request.uri().path());
    let mut response = punctual::respond(work, since + allowed, next.run(request)).await;
    metrics
        .responded(route.as_ref().map_or("other", MatchedPath::as_str), response.status().as_str());
    let headers = response.headers_mut();
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}
