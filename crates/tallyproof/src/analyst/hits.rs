//! Which entries of lists each match has, in an answer that is grouped by `hits(...)`.

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_api::figures::number;
use tallyproof_sketch::{Answer, Evidence};

use super::terminal::{BOLD, DIM, PLAIN, harmless, paint, table};

const HOSTS_SHOWN: usize = 40;
const CUT: &str = "  For all of one host's entries, in full: tallyproof host why HOST QUESTION";

/// The `group_by` whose value is the entries that make `expression` true.
pub fn grouping(expression: &str) -> String {
    // The expression may end in a comment.
    format!("hits({expression}{})", if expression.contains("//") { "\n" } else { "" })
}

pub fn are_in(answer: &Answer) -> bool {
    answer.saved
        && !answer.hosts.is_empty()
        && answer.group_by.as_ref().is_some_and(|it| it.starts_with("hits("))
}

/// Each match that signed, with the entries that it signed for.
pub fn by_host(answer: &Answer, client: &Client, in_full: bool) -> Result<Vec<String>> {
    let reply = client.get(&format!("/v1/queries/{}/evidence", answer.id))?.success()?;
    let Evidence { statement, .. } = Evidence::from_json(&reply.body)?;
    let mut hosts = Vec::from_iter(
        statement
            .matches()
            .map(|it| (&it.host, entries(&it.value.map(|it| it.json()).unwrap_or_default()))),
    );
    hosts.sort_unstable();
    let more =
        hosts.split_off(if in_full { hosts.len() } else { hosts.len().min(HOSTS_SHOWN) }).len();
    let row = |(host, entries): &(&String, String)| {
        [(PLAIN, format!("  {}", harmless(host))), (PLAIN, entries.clone())]
    };
    let title = if answer.exact {
        "Hosts and their entries"
    } else {
        "Hosts that signed, and their entries"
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

/// A witness has the start of a JSON list, as text.
fn entries(json: &str) -> String {
    match serde_json::from_str::<Vec<String>>(json) {
        Ok(all) => all.join(", "),
        Err(_) if json.is_empty() => "(failed, as it does while a list is on its way)".into(),
        Err(_) => json.trim_matches(['[', '"', ',']).replace("\",\"", ", ") + "…",
    }
}
