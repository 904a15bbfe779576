//! Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Deserializer, Value};
use tallyproof_api::client::Client;
use tallyproof_api::figures::number;
use tallyproof_sketch::{Answer, values::Shown};

use super::terminal::{BOLD, DIM, PLAIN, harmless, paint, table};

const HOSTS_SHOWN: usize = 40;
/// More matches than this are read by their groups.
const MOST_HOSTS: u64 = 10_000;
const CUT: &str = "  For all of one host's entries, in full: tallyproof host why HOST QUESTION";

/// The `group_by` whose value is the entries that make `expression` true.
pub fn grouping(expression: &str) -> String {
    // The expression may end in a comment.
    format!("hits({expression}{})", if expression.contains("//") { "\n" } else { "" })
}

pub fn are_in(answer: &Answer) -> bool {
    answer.saved
        && answer.count.is_some_and(|it| (1..=MOST_HOSTS).contains(&it))
        && answer.group_by.as_ref().is_some_and(|it| it.starts_with("hits("))
}

#[derive(Deserialize)]
struct Row {
    host: String,
    #[serde(flatten)]
    value: Shown,
}

/// Each match, with its entries.
pub fn by_host(answer: &Answer, client: &Client, in_full: bool) -> Result<Vec<String>> {
<<<<<<< HEAD
    let reply = client.get(&format!("/v1/queries/{}/evidence", answer.id))?.success()?;
    let Evidence { statement, .. } = Evidence::from_json(&reply.body)?;
    let mut hosts = Vec::from_iter(
        statement
            .matches()
            .map(|it| (&it.host, entries(&it.value.map(|it| it.json()).unwrap_or_default()))),
    );
    hosts.sort_unstable();
||||||| 9816bd34
    let reply = client.get(&format!("/v1/queries/{}/evidence", answer.id))?.success()?;
    let Evidence { statement, .. } = Evidence::from_json(&reply.body)?;
    let mut hosts = Vec::from_iter(
        statement.matches().map(|it| (&it.host, entries(&serde_json::json!(it.value)))),
    );
    hosts.sort_unstable();
=======
    let path = format!("/v1/queries/{}/export?format=jsonl&state=matched", answer.id);
    let reply = client.get(&path)?.success()?;
    let rows = Deserializer::from_slice(&reply.body).into_iter::<Row>();
    let mut hosts =
        rows.map(|it| it.map(|it| (it.host, entries(&it.value)))).collect::<Result<Vec<_>, _>>()?;
>>>>>>> draft
    let more =
        hosts.split_off(if in_full { hosts.len() } else { hosts.len().min(HOSTS_SHOWN) }).len();
    let row = |(host, entries): &(String, String)| {
        [(PLAIN, format!("  {}", harmless(host))), (PLAIN, entries.clone())]
    };
    let mut lines = vec![String::new(), paint(BOLD, "Hosts and their entries")];
    lines.extend(table(&Vec::from_iter(hosts.iter().map(row))));
    lines.extend(
        (more > 0)
            .then(|| paint(DIM, format!("  and {} more, which --all lists", number(more as u64)))),
    );
    lines.extend(hosts.iter().any(|it| it.1.ends_with('…')).then(|| paint(DIM, CUT)));
    Ok(lines)
}

<<<<<<< HEAD
/// A witness has the start of a JSON list, as text.
fn entries(json: &str) -> String {
    match serde_json::from_str::<Vec<String>>(json) {
        Ok(all) => all.join(", "),
        Err(_) if json.is_empty() => "(failed, as it does while a list is on its way)".into(),
        Err(_) => json.trim_matches(['[', '"', ',']).replace("\",\"", ", ") + "…",
||||||| 9816bd34
/// A witness has the start of a JSON list, as text.
fn entries(value: &serde_json::Value) -> String {
    let json = value.as_str().unwrap_or_default();
    match serde_json::from_str::<Vec<String>>(json) {
        Ok(all) => all.join(", "),
        Err(_) => json.trim_matches(['[', '"', ',']).replace("\",\"", ", ") + "…",
=======
fn entries(shown: &Shown) -> String {
    match &shown.value {
        Value::Array(all) => Vec::from_iter(all.iter().filter_map(Value::as_str)).join(", "),
        Value::String(start) => start.trim_matches(['[', '"', ',']).replace("\",\"", ", ") + "…",
        _ => shown.label(),
>>>>>>> draft
    }
}
