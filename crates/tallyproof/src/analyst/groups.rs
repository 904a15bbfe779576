//! An answer's groups, as a bar chart.

use serde_json::Value;
use tallyproof_api::explain;
use tallyproof_api::figures::number;
use tallyproof_sketch::{Answer, Group, Status};

use super::terminal::{BLUE, BOLD, DIM, PLAIN, harmless, paint, table, wrap};

const BAR_CELLS: u64 = 24;
const GROUPS_SHOWN: usize = 20;

pub fn chart(answer: &Answer, in_full: bool) -> Vec<String> {
    let groups = Vec::from_iter(answer.groups.iter().flatten().chain(&answer.unheard_groups));
    let (Some(group_by), Some(largest)) = (&answer.group_by, groups.first()) else {
        return Vec::new();
    };
    let row = |label: String, count: u64, [low, high]: [u64; 2]| {
        let cells = (count * BAR_CELLS).div_ceil(largest.count.max(1)).min(BAR_CELLS);
        // Show the interval only for a verified answer, since otherwise its upper end is
        // unreliable.
        let range = match answer.status == Status::Verified && low < high {
            true => format!("{} to {}", number(low), number(high)),
            false => String::new(),
        };
        [
            (PLAIN, format!("  {label}")),
            (BLUE, "█".repeat(cells as usize)),
            (BOLD, format!("{:>8}", explain::group_figure(answer, count, [low, high]))),
            (DIM, range),
        ]
    };
    let shown = &groups[..if in_full { groups.len() } else { groups.len().min(GROUPS_SHOWN) }];
    let mut rows: Vec<_> = shown.iter().map(|it| row(label(it), it.count, it.interval)).collect();
    let others = answer.other_groups.filter(|_| shown.len() == groups.len());
    rows.extend(others.map(|it| row("(all others)".into(), it.count, it.interval)));

    let mut lines = vec![String::new(), paint(BOLD, format!("By {}", harmless(group_by)))];
    lines.extend(table(&rows));
    if shown.len() < groups.len() {
        let more = number((groups.len() - shown.len()) as u64);
        lines.push(paint(DIM, format!("  and {more} more, which --all lists")));
    }
    let remarks = explain::about_groups(answer).unwrap_or_default();
    lines.extend(wrap("  ", remarks.split(' ')).into_iter().map(|line| paint(DIM, line)));
    lines
}

pub fn label(Group { value, cut, digest, failed, .. }: &Group) -> String {
    match value {
        _ if *failed => "(failed)".into(),
        Value::String(text) if *cut => {
            format!("{text}…{}", digest.as_ref().map(|it| format!(" #{it}")).unwrap_or_default())
        }
        // Other strings are shown in quotes, so that they cannot be mistaken for a label such as
        // "(failed)".
        Value::String(text) if text.starts_with(|c: char| c.is_alphanumeric()) => text.clone(),
        other => other.to_string(),
    }
}
