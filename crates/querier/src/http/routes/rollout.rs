//! The list of stores, and how far enrolment has come through it.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use tallyproof_api::figures::number;
use tallyproof_api::rollout::{Imported, Rollout, StoreImport, StoreProgress, StoreStage};
use tallyproof_membership::builds::Builds;
use tallyproof_membership::registry::{Fleet, LoadedRegistry};
use tallyproof_membership::store_list::{StoreList, StoreLists};
use tallyproof_registry::StoreId;
use tallyproof_serving::blocking::run_queued;

use super::extract::{Admin, Body, Reader};
use crate::http::refused::Refused;

/// Room for tens of thousands of stores.
pub const MAX_BODY_BYTES: usize = 4 << 20;

/// Import the list of stores and subnets
///
/// Needs the admin role. It replaces the whole list, and from then on hosts enrol only in stores that
/// are on it. Hosts that are enrolled stay where they are. A list with any mistake changes nothing.
#[utoipa::path(put, path = "/v1/store-list", tag = "enrolment", operation_id = "import_stores",
    request_body = StoreImport,
    responses((status = 200, description = "What changed.", body = Imported)))]
pub async fn import(
    State(store_lists): State<Arc<StoreLists>>,
    Admin(admin): Admin,
    Body(import): Body<StoreImport>,
) -> Result<Json<Imported>, Refused> {
    Ok(store_lists.import(&admin.name, import).await.map(Json)?)
}

/// Export the list of stores and subnets
#[utoipa::path(get, path = "/v1/store-list", tag = "enrolment", operation_id = "export_stores",
    responses((status = 200, description = "The list, as it can be imported.", body = String,
        content_type = "text/csv")))]
pub async fn export(
    State(store_lists): State<Arc<StoreLists>>,
    _: Reader,
) -> Result<Response, Refused> {
    // No cell can hold a character that needs quoting.
    let list = store_lists.current()?;
    let has_hours = list.stores.values().any(|it| it.hours.is_some());
    let mut csv = String::from("store,region,subnets,hosts");
    csv += if has_hours { ",hours,time_zone\n" } else { "\n" };
    for (name, store) in &list.stores {
        let subnets = store.subnets.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ");
        let hosts = store.hosts.map(|it| it.to_string()).unwrap_or_default();
        csv += &format!("{name},{},{subnets},{hosts}", store.region.as_deref().unwrap_or(""));
        csv += &match &store.hours {
            Some(it) => format!(",{},{}\n", it.hours, it.time_zone),
            None => if has_hours { ",,\n" } else { "\n" }.into(),
        };
    }
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}

/// Show how far enrolment has come, and the agents' versions and platforms
#[utoipa::path(get, path = "/v1/rollout", tag = "enrolment", operation_id = "rollout",
    responses((status = 200, description = "The rollout.", body = Rollout)))]
pub async fn show(
    State(fleet): State<Arc<Fleet>>,
    State(store_lists): State<Arc<StoreLists>>,
    State(builds): State<Arc<Builds>>,
    _: Reader,
) -> Result<Json<Rollout>, Refused> {
    fleet.current().await;
    let (loaded, list) = (fleet.newest(), store_lists.current()?);
    let stores = progress(&loaded, &list);
    let counts = || stores.iter().filter_map(|it| Some((it.enrolled, it.expected?)));
    let expected = counts().map(|(_, expected)| u64::from(expected)).sum();
    let enrolled = counts().map(|(enrolled, expected)| u64::from(enrolled.min(expected))).sum();
    let at = |stage| number(stores.iter().filter(|it| it.state == stage).count() as u64);
    let mut summary = match list.stores.len() {
        0 => "No list of stores has been imported, so each host must name its store.".into(),
        listed => format!(
            "Stores: {} of {} complete, {} started, {} not started.",
            at(StoreStage::Complete),
            number(listed as u64),
            at(StoreStage::Started),
            at(StoreStage::NotStarted)
        ),
    };
    if expected > 0 {
        summary +=
            &format!(" Expected hosts: {} of {} enrolled.", number(enrolled), number(expected));
    }
    let builds = run_queued(move || builds.count(&loaded.registry)).await?;
    Ok(Json(Rollout { summary, expected, enrolled, stores, builds }))
}

fn progress(loaded: &LoadedRegistry, list: &StoreList) -> Vec<StoreProgress> {
    let mut sizes: BTreeMap<_, _> = list.stores.keys().map(|name| (name, 0)).collect();
    let stores = (0..).map(StoreId).zip(&loaded.registry.stores);
    let stores = stores.map(|(id, store)| (&store.name, loaded.size_of(id) as u32));
    sizes.extend(stores.filter(|&(_, size)| size > 0));
    let describe = |(name, enrolled): (&String, u32)| {
        let listed = list.stores.get(name);
        let expected = listed.and_then(|it| it.hosts);
        let state = match listed {
            None => StoreStage::Unlisted,
            Some(_) if enrolled >= expected.unwrap_or(1) => StoreStage::Complete,
            Some(_) if enrolled == 0 => StoreStage::NotStarted,
            Some(_) => StoreStage::Started,
        };
        StoreProgress { name: name.clone(), state, enrolled, expected }
    };
    let mut stores: Vec<_> = sizes.into_iter().map(describe).collect();
    stores.sort_by_key(|it| it.state);
    stores
}
