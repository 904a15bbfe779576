//! Publishing and withdrawing indicators.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tallyproof_api::indicators::Published;
use tallyproof_indicators::{Definition, MAX_DEFINITION_BYTES};
use tallyproof_ledger::Ledger;
use tallyproof_published::indicators;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, INDICATOR_DEFINITIONS, INDICATORS};
use utoipa::ToSchema;

use super::extract::{Admin, Body, Path, Reader, check_name};
use super::replies::catch_up;
use crate::http::refused::Refused;

/// Leaves room for JSON's escapes.
pub const MAX_BODY_BYTES: usize = 3 * MAX_DEFINITION_BYTES;
const MAX_DESCRIPTION_BYTES: usize = 1000;

/// A host matches if it has a file that matches any rule, hash or path. Give at least one.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewIndicator {
    description: String,
    /// The text of one or more YARA rules.
    #[schema(example = r#"rule Skimmer { strings: $a = "track2=" condition: $a }"#)]
    yara: String,
    /// SHA-256, SHA-1 or MD5 digests of whole files, in hex.
    hashes: Vec<String>,
    /// Paths from `/`, `~`, a Windows drive or a variable like `%APPDATA%`.
    /// `*`, `?` and `[a-z]` match within one name.
    paths: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub struct IndicatorListing {
    /// Newest first, the withdrawn ones included.
    indicators: Vec<Listed>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = ListedIndicator)]
pub struct Listed {
    #[serde(flatten)]
    published: Published,
    /// Where hosts look for it, and so what `clean` covers.
    covers: String,
}

#[derive(Serialize, ToSchema)]
pub struct IndicatorInFull {
    #[serde(flatten)]
    published: Published,
    definition: Definition,
}

/// List indicators
///
/// To see how far the fleet has got with scanning for an indicator, ask the question in its `where`
/// field.
#[utoipa::path(get, path = "/v1/indicators", tag = "indicators", operation_id = "list_indicators",
    responses((status = 200, description = "All, including withdrawn ones.",
        body = IndicatorListing)))]
pub async fn list(
    State(ledger): State<Ledger>,
    _: Reader,
) -> Result<Json<IndicatorListing>, Refused> {
    let mut indicators: Vec<Published> = tables::all(&ledger, INDICATORS)?;
    indicators.sort_by_key(|it| std::cmp::Reverse(it.published.version));
    let listed = |published: Published| Listed { covers: published.covers(), published };
    Ok(Json(IndicatorListing { indicators: indicators.into_iter().map(listed).collect() }))
}

/// Read an indicator
#[utoipa::path(get, path = "/v1/indicators/{name}", tag = "indicators", operation_id = "indicator",
    params(("name" = String, Path)),
    responses((status = 200, description = "The indicator and its definition.",
        body = IndicatorInFull)))]
pub async fn show(
    State(ledger): State<Ledger>,
    _: Reader,
    Path(name): Path,
) -> Result<Json<IndicatorInFull>, Refused> {
    check_name("an indicator's name", &name)?;
    if indicators::named(&ledger, &name).is_ok() {
        catch_up(&ledger).await;
    } else {
        ledger.sync(ledger_deadline()).await?;
    }
    let published = indicators::named(&ledger, &name)?;
    let definition = tables::get(&ledger, INDICATOR_DEFINITIONS, &name)?
        .ok_or_else(|| Refusal::not_ready(None))?;
    Ok(Json(IndicatorInFull { published, definition }))
}

/// Publish an indicator
///
/// Every agent fetches it and scans for it. A name is used only once, but a repeat with the same
/// definition does no harm. Needs the admin role.
#[utoipa::path(put, path = "/v1/indicators/{name}", tag = "indicators", operation_id = "publish_indicator",
    params(("name" = String, Path)), request_body = NewIndicator,
    responses((status = 201, description = "Published.", body = Published),
        (status = 200, description = "Already published.", body = Published)))]
pub async fn publish(
    State(ledger): State<Ledger>,
    Admin(admin): Admin,
    Path(name): Path,
    Body(NewIndicator { description, yara, hashes, paths }): Body<NewIndicator>,
) -> Result<(StatusCode, Json<Published>), Refused> {
    check_name("an indicator's name", &name)?;
    if description.len() > MAX_DESCRIPTION_BYTES {
        let reason = format!("a description may have {MAX_DESCRIPTION_BYTES} bytes");
        return Err(Refusal::bad_request(reason).into());
    }
    let definition = Definition { yara, hashes, paths };
    let (published, is_new) =
        indicators::publish(&ledger, &admin.name, (name, description), definition).await?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(published)))
}

/// Withdraw an indicator
///
/// Agents stop scanning for it, and questions about it are refused. Its definition and its saved
/// answers stay. Needs the admin role.
#[utoipa::path(delete, path = "/v1/indicators/{name}", tag = "indicators", operation_id = "withdraw_indicator",
    params(("name" = String, Path)), responses((status = 204, description = "Withdrawn.")))]
pub async fn withdraw(
    State(ledger): State<Ledger>,
    Admin(admin): Admin,
    Path(name): Path,
) -> Result<StatusCode, Refused> {
    check_name("an indicator's name", &name)?;
    indicators::withdraw(&ledger, &admin.name, &name).await?;
    Ok(StatusCode::NO_CONTENT)
}
