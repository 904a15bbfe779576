//! Searches, sorts and pages the monitors in this querier's copy of the ledger.

use std::cmp::Reverse;

use jiff::Timestamp;
use serde::Deserialize;
use tallyproof_api::monitor::{AlarmState, Health, MonitorOrder, Monitors};
use tallyproof_api::token::Role;
use tallyproof_ledger::Ledger;
use utoipa::IntoParams;

use super::stored::{Stored, read_all, with_pending_calls};
use crate::refusal::Refusal;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// Only those whose name, question or owner has each of these words, in any case.
    pub search: Option<String>,
    /// By name if not given.
    #[param(inline)]
    pub sort: Option<MonitorOrder>,
    /// The most monitors to return. All of them if not given.
    pub limit: Option<usize>,
    /// How many to skip: the `next` of the page before.
    pub offset: Option<usize>,
}

/// How a monitor is doing. It has the first of these that applies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Firing,
    Clearing,
    Overdue,
    Unhealthy,
    CallsPending,
    /// Its last check had a warning or was not healthy, or it has had none.
    Doubtful,
    Ok,
}

/// Every monitor with its condition, in order of name.
pub fn conditions(ledger: &Ledger) -> Result<Vec<(Condition, Stored)>, Refusal> {
    let (now, pending) = (Timestamp::now(), with_pending_calls(ledger)?);
    let with_condition = |monitor: Stored| {
        let state = &monitor.state;
        let has_passed =
            state.last_check.as_ref().is_some_and(|it| it.health() == Health::Verified);
        let condition = match state.alarm() {
            AlarmState::Firing => Condition::Firing,
            AlarmState::Clearing => Condition::Clearing,
            AlarmState::Ok if monitor.is_overdue(now) => Condition::Overdue,
            AlarmState::Ok if state.shown_health() != Health::Verified => Condition::Unhealthy,
            AlarmState::Ok if pending.contains(&monitor.definition.name) => Condition::CallsPending,
            AlarmState::Ok if !has_passed || !state.warnings.is_empty() => Condition::Doubtful,
            AlarmState::Ok => Condition::Ok,
        };
        (condition, monitor)
    };
    Ok(read_all(ledger)?.into_iter().map(with_condition).collect())
}

impl Listing {
    /// With the details that `role` may see.
    pub fn page(self, ledger: &Ledger, role: Role) -> Result<Monitors, Refusal> {
        let (mut found, search) =
            (conditions(ledger)?, self.search.unwrap_or_default().to_lowercase());
        found.retain(|(_, Stored { definition: it, .. })| {
            let texts = [&it.name, &it.expression, it.owner()].map(str::to_lowercase);
            search.split_whitespace().all(|word| texts.iter().any(|text| text.contains(word)))
        });
        match self.sort.unwrap_or_default() {
            MonitorOrder::Name => {}
            MonitorOrder::State => found.sort_by_key(|it| it.0),
            MonitorOrder::Matches => found
                .sort_by_key(|it| Reverse(it.1.state.last_check.as_ref().and_then(|it| it.count))),
            MonitorOrder::Every => found.sort_by_key(|it| it.1.definition.every_s),
            MonitorOrder::Checked => {
                found.sort_by_key(|it| it.1.state.last_check.as_ref().map(|it| it.at));
            }
            MonitorOrder::Owner => {
                found.sort_by_cached_key(|it| it.1.definition.owner().to_owned())
            }
        }
        let (total, offset) = (found.len(), self.offset.unwrap_or(0).min(found.len()));
        let page = found[offset..].iter().take(self.limit.map_or(total, |it| it.max(1)));
        let monitors: Vec<_> = page.map(|it| it.1.view(ledger, role)).collect::<Result<_, _>>()?;
        let next = Some(offset + monitors.len()).filter(|&it| it < total);
        Ok(Monitors { monitors, total, next })
    }
}
