//! Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Deserializer, Value};
use tallyproof_api::client::Client;
use tallyproof_api::explain;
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
    /// In an answer whose groups were sampled, only the hosts that signed have one.
    #[serde(flatten)]
    value: Option<Shown>,
}

/// Each match, with its entries.
pub fn by_host(answer: &Answer, client: &Client, in_full: bool) -> Result<Vec<String>> {
    let path = format!("/v1/queries/{}/export?format=jsonl&state=matched", answer.id);
    let reply = client.get(&path)?.success()?;
    let rows: Vec<Row> =
        Deserializer::from_slice(&reply.body).into_iter().collect::<Result<_, _>>()?;
    let mut hosts =
        Vec::from_iter(rows.into_iter().filter_map(|it| Some((it.host, entries(&it.value?)))));
    let more =
        hosts.split_off(if in_full { hosts.len() } else { hosts.len().min(HOSTS_SHOWN) }).len();
    let row = |(host, entries): &(String, String)| {
        [(PLAIN, format!("  {}", harmless(host))), (PLAIN, entries.clone())]
    };
    let title = match explain::are_groups_estimated(answer) {
        true => "Hosts that signed, and their entries",
        false => "Hosts and their entries",
    };
    let mut lines = vec![String::new(), paint(BOLD, title)];
    lines.extend(table(&Vec::from_iter(hosts.iter().map(row))));
    lines.extend(
        (more > 0)
            .then(|| paint(DIM, format!("  and {} more, which --all lists", number(more as u64)))),
    );
    lines.extend(hosts.iter().any(|it| it.1.ends_with('…')).then(|| paint(DIM, CUT)));
    Ok(lines)
}

fn entries(shown: &Shown) -> String {
    match &shown.value {
        Value::Array(all) => Vec::from_iter(all.iter().filter_map(Value::as_str)).join(", "),
        Value::String(start) => start.trim_matches(['[', '"', ',']).replace("\",\"", ", ") + "…",
        _ if shown.failed && !shown.too_old => {
            "(failed, as it does while a list is on its way)".into()
        }
        _ => shown.label(),
    }
}
