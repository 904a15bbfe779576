//! Hunts, for a person at a terminal.

use jiff::Timestamp;
use tallyproof_api::figures::{number, plural};
use tallyproof_api::hunts::{
    CauseCount, Hunt, HuntCounts, HuntMoment, HuntPage, HuntSummary, HuntValues,
};
use tallyproof_api::period;

use crate::analyst::terminal::{
    BOLD, DIM, GREEN, PLAIN, RED, harmless, heading, local_time, paint, table, wrap,
};
use crate::analyst::{display, values};

const MATCHES_SHOWN: usize = 50;

pub fn started(hunt: &Hunt) -> Vec<String> {
    let HuntSummary { name, counts, ends_at, closed, .. } = &hunt.summary;
    let mut lines = vec![match closed {
        None => format!(
            "{name} is open until {}, for {}.",
            time(*ends_at),
            plural(counts.hosts(), "host")
        ),
        Some(closed) => {
            format!("{name} closed at {}. To ask again, choose a new name.", time(closed.at))
        }
    }];
    lines.extend(hunt.secret.iter().map(|it| format!("Its calls are signed with {it}")));
    lines.push(format!("See its results with `tallyproof hunt show {name}`."));
    lines.extend(display::warnings(&hunt.warnings));
    lines
}

pub fn hunt(hunt: &Hunt) -> Vec<String> {
    let HuntSummary { name, expression, select, since_s, started_by, started_at, .. } =
        &hunt.summary;
    let state = match &hunt.summary.closed {
        None => format!("open until {}", time(hunt.summary.ends_at)),
        Some(closed) => format!("closed at {}", time(closed.at)),
    };
    let mut about =
        vec![format!("{name}: started by {started_by} at {}, {state}", time(*started_at))];
    about.push(format!("where  {expression}"));
    about.extend(hunt.asks.iter().map(|it| format!("asks   {it}")));
    about.extend(select.iter().map(|it| format!("select {it}")));
    about.extend(since_s.map(|it| format!("since  {} before it started", period::as_typed(it))));
    about.extend(hunt.summary.settle_s.map(|it| format!("settle {}", period::as_typed(it))));
    about.extend(hunt.lists.iter().map(|it| format!("list   {}, version {}", it.name, it.version)));
    let mut lines = Vec::from_iter(about.iter().map(|it| paint(DIM, harmless(it))));
    lines.push(String::new());
    lines.extend(
        wrap("", harmless(&hunt.headline).split(' ')).into_iter().map(|it| paint(BOLD, it)),
    );

    let row = |count, words| [(BOLD, format!("{:>9}", number(count))), (PLAIN, words)];
    let causes = |what: &str, all: &[CauseCount]| {
        let example = |it: &CauseCount| it.hosts.first().cloned().unwrap_or_default();
        Vec::from_iter(
            all.iter()
                .map(|it| row(it.count, format!("{what}, like {}: {}", example(it), it.cause))),
        )
    };
    let pending = hunt.pending_why.iter().map(|it| row(it.count, format!("pending: {}", it.words)));
    let others = [causes("failed", &hunt.failures), causes("with no value", &hunt.without_value)];
    lines.extend(table(&Vec::from_iter(pending.chain(others.concat()))));
    if hunt.summary.until_no {
        lines.push(paint(BOLD, format!("\n{} cleared. Left to do, by day:", number(hunt.cleared))));
        let day = |it: &HuntMoment| row(it.counts.matched, it.at.strftime("%F").to_string());
        lines.extend(table(&Vec::from_iter(hunt.days.iter().map(day))));
    }
    lines.extend(display::warnings(&hunt.warnings));
    lines
}

pub fn values(HuntValues { values, total, .. }: &HuntValues, order: &str) -> Vec<String> {
    let title = match values.len() < *total {
        true => format!(
            "The {} {order} of {}",
            number(values.len() as u64),
            plural(*total as u64, "value")
        ),
        false => format!("{}, {order} first", plural(*total as u64, "value")),
    };
    let rows = values::rows(&Vec::from_iter(values.iter().map(|it| it.counted.clone())));
    [vec![String::new(), paint(BOLD, title)], rows].concat()
}

pub fn matches(hosts: &[String]) -> Vec<String> {
    let names = Vec::from_iter(hosts.iter().take(MATCHES_SHOWN).map(|it| harmless(it)));
    let mut lines = vec![String::new(), paint(BOLD, "Matched")];
    lines.extend(wrap("  ", names.iter().map(String::as_str)));
    if let more @ 1.. = hosts.len() - names.len() {
        lines.push(paint(
            DIM,
            format!("  and {} more, which --hosts matched lists", number(more as u64)),
        ));
    }
    lines
}

pub fn list(HuntPage { hunts, next }: &HuntPage) -> Vec<String> {
    if hunts.is_empty() {
        return vec!["There are no hunts. Start one with `tallyproof hunt start`.".into()];
    }
    let row = |it: &HuntSummary| {
        let HuntCounts { matched, not_matched, failed, pending } = it.counts;
        [
            (BOLD, it.name.clone()),
            if it.closed.is_none() { (GREEN, "open".into()) } else { (DIM, "closed".into()) },
            (if matched > 0 { RED } else { PLAIN }, number(matched)),
            (PLAIN, number(not_matched)),
            (PLAIN, number(failed)),
            (PLAIN, number(pending)),
            (DIM, time(it.started_at)),
            (PLAIN, it.expression.clone()),
            (PLAIN, it.select.clone().unwrap_or_default()),
        ]
    };
    let titles = heading([
        "NAME",
        "STATE",
        "MATCHED",
        "NOT MATCHED",
        "FAILED",
        "PENDING",
        "STARTED",
        "WHERE",
        "SELECT",
    ]);
    let mut lines = table(&Vec::from_iter([titles].into_iter().chain(hunts.iter().map(row))));
    lines.extend(next.map(|_| paint(DIM, "There are older ones, which a higher --limit lists.")));
    lines
}

fn time(at: Timestamp) -> String {
    local_time(&at.to_string(), "%F %H:%M")
}
