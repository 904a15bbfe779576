//! An admin's word that stores are closed at a time when they are usually open.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use jiff::{SignedDuration, Timestamp};
use tallyproof_api::holidays::{Holiday, Holidays};
use tallyproof_membership::opening::Opening;
use tallyproof_registry::StoreId;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;

use super::extract::{Admin, Body, Path, Reader, check_name};
use crate::http::refused::Refused;

/// Room for the names of thousands of stores.
pub const MAX_BODY_BYTES: usize = 1 << 20;
const LONGEST: SignedDuration = SignedDuration::from_hours(31 * 24);
const MAX_HOLIDAYS: usize = 1000;

/// List the holidays, and the stores that should have opened
#[utoipa::path(get, path = "/v1/holidays", tag = "fleet", operation_id = "list_holidays",
    responses((status = 200, description = "Both.", body = Holidays)))]
pub async fn list(
    State(opening): State<Arc<Opening>>,
    _: Reader,
) -> Result<Json<Holidays>, Refused> {
    let (lapsed, registry) = (opening.leases.lapsed(), opening.fleet.registry());
    let stores = BTreeSet::from_iter(lapsed.iter().map(|it| registry.agents[it.index()].store));
    let overdue = stores.iter().map(|it| registry.stores[it.index()].name.clone()).collect();
    Ok(Json(Holidays { holidays: opening.holidays()?, overdue, looked_at: opening.looked_at()? }))
}

/// Say that stores are, or will be, closed
///
/// Needs the admin role. Their hosts' notices of switching off then stand, though the stores are
/// usually open at that time. Say only what you know by other means, since a relay can keep a store
/// from saying that it has opened.
#[utoipa::path(put, path = "/v1/holidays/{name}", tag = "fleet", operation_id = "set_holiday",
    params(("name" = String, Path)), request_body = Holiday,
    responses((status = 204, description = "Saved, in place of any with this name.")))]
pub async fn set(
    State(opening): State<Arc<Opening>>,
    Admin(admin): Admin,
    Path(name): Path,
    Body(holiday): Body<Holiday>,
) -> Result<StatusCode, Refused> {
    check_name("a holiday's name", &name)?;
    let Holiday { stores, regions, from, until } = &holiday;
    if *until <= Timestamp::now().max(*from) || until.duration_since(*from) > LONGEST {
        return Err(Refusal::bad_request(
            "a holiday ends in the future, within 31 days of its start",
        )
        .into());
    }
    opening.ledger.sync(ledger_deadline()).await?;
    opening.fleet.current().await;
    let loaded = opening.fleet.newest();
    let all = || (0..).map(StoreId).zip(&loaded.registry.stores);
    let known_stores = HashSet::<_>::from_iter(all().map(|(_, it)| &*it.name));
    let known_regions =
        HashSet::<_>::from_iter(all().filter_map(|it| loaded.region_of(it.0, None)));
    for (kind, names, known) in
        [("store", stores, known_stores), ("region", regions, known_regions)]
    {
        if let Some(name) = names.iter().find(|it| !known.contains(&***it)) {
            return Err(Refusal::not_found(format!("no {kind} is named {name:?}")).into());
        }
    }
    if opening.holidays()?.keys().filter(|it| **it != name).count() >= MAX_HOLIDAYS {
        return Err(Refusal::conflict(
            "there are 1,000 holidays: give several stores the same one",
        )
        .into());
    }
    let places = Some([&regions[..], stores].concat().join(" ")).filter(|it| !it.is_empty());
    let subject =
        format!("{name}: {} from {from} until {until}", places.as_deref().unwrap_or("all"));
    let change = tables::audited(&admin.name, "holiday.set", &subject);
    Ok(save(&opening, opening.put_holiday(change, &name, Some(&holiday))?).await?)
}

/// Cancel a holiday
///
/// Needs the admin role.
#[utoipa::path(delete, path = "/v1/holidays/{name}", tag = "fleet", operation_id = "cancel_holiday",
    params(("name" = String, Path)), responses((status = 204, description = "Cancelled.")))]
pub async fn cancel(
    State(opening): State<Arc<Opening>>,
    Admin(admin): Admin,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    opening.ledger.sync(ledger_deadline()).await?;
    if !opening.holidays()?.contains_key(&name) {
        return Err(Refusal::not_found(format!("no holiday is named {name:?}")).into());
    }
    let change = tables::audited(&admin.name, "holiday.cancel", &name);
    Ok(save(&opening, opening.put_holiday(change, &name, None)?).await?)
}

async fn save(
    opening: &Arc<Opening>,
    change: tallyproof_ledger::Change,
) -> Result<StatusCode, Refusal> {
    tables::commit(&opening.ledger, change, "try again").await?;
    opening.review().await.ok();
    Ok(StatusCode::NO_CONTENT)
}
