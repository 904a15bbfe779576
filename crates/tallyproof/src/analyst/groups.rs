//! An answer's groups: as a bar chart, and page by page with their hosts.

use anyhow::Result;
use clap::Args;
use tallyproof_api::explain;
use tallyproof_api::figures::{number, plural};
use tallyproof_daemon::cli::Connection;
use tallyproof_sketch::{Answer, GroupPage, GroupsSummary, Status, values::Order};

use super::terminal::{BLUE, BOLD, DIM, PLAIN, harmless, paint, print, print_json, table, wrap};
use super::values;
use crate::arguments::escaped;

const BAR_CELLS: u64 = 24;
const GROUPS_SHOWN: usize = 20;

/// A chart has room for a SHA-256. A longer label would push every bar off the screen.
const LABEL_CHARS: usize = 64;
const END_CHARS: usize = 15;

/// List the groups of a saved answer with their hosts, rarest first
#[derive(Args)]
#[command(after_help = "Examples:
  tallyproof ask true --by 'packages[\"log4j\"]'
  tallyproof answer groups ID
  tallyproof answer groups ID --commonest -n 5000 --json")]
pub struct ListGroups {
    /// The answer's ID, from `ask` or `answer list`
    id: String,
    /// Start with the values that most hosts have
    #[arg(long)]
    commonest: bool,
    /// How many to list at most
    #[arg(long, short = 'n', value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Print each group as JSON, one to a line, with up to ten of its hosts
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl ListGroups {
    pub fn run(self) -> Result<()> {
        let (client, limit) = (self.connection.client()?, self.limit as usize);
        let order = if self.commonest { Order::Commonest } else { Order::Rarest }.name();
        let path = format!("/v1/queries/{}/groups?order={order}", escaped(&self.id));
        let (mut groups, mut total, mut next) = (Vec::new(), 0, Some(0));
        while let Some(after) = next.filter(|_| groups.len() < limit) {
            let path = format!("{path}&limit={}&after={after}", limit - groups.len());
            let page: GroupPage = client.get(&path)?.success()?.json()?;
            (total, next) = (page.total, page.next);
            groups.extend(page.groups);
        }
        if self.json {
            return groups.iter().try_for_each(|it| Ok(print_json(&serde_json::to_vec(it)?)?));
        }
        print(values::rows(&groups))?;
        let listed =
            format!("{} of {}", number(groups.len() as u64), plural(total as u64, "value"));
        Ok(print([paint(
            DIM,
            format!("{listed}, {order} first, among the matches that were heard"),
        )])?)
    }
}

pub fn chart(answer: &Answer, in_full: bool) -> Vec<String> {
    let groups = Vec::from_iter(answer.groups.iter().flatten().chain(&answer.unheard_groups));
    let (Some(group_by), Some(largest)) = (&answer.group_by, groups.first()) else {
        return Vec::new();
    };
    let row = |label: String, count: u64, [low, high]: [u64; 2]| {
        let cells = (count * BAR_CELLS).div_ceil(largest.count.max(1)).min(BAR_CELLS);
        let label = if in_full || groups.len() == 1 { label } else { shortened(&label) };
        [
            (PLAIN, format!("  {label}")),
            (BLUE, "█".repeat(cells as usize)),
            (BOLD, format!("{:>8}", explain::group_figure(answer, count, [low, high]))),
            (DIM, range(answer, [low, high])),
        ]
    };
    let shown = &groups[..if in_full { groups.len() } else { groups.len().min(GROUPS_SHOWN) }];
    let mut rows: Vec<_> = shown.iter().map(|it| row(it.label(), it.count, it.interval)).collect();
    let others = answer.other_groups.filter(|_| shown.len() == groups.len());
    rows.extend(others.map(|it| row("(all others)".into(), it.count, it.interval)));

    let mut lines = vec![String::new(), paint(BOLD, format!("By {}", harmless(group_by)))];
    lines.extend(table(&rows));
    if shown.len() < groups.len() {
        let more = number((groups.len() - shown.len()) as u64);
        lines.push(paint(DIM, format!("  and {more} more, which --all lists")));
    }
    if answer.saved
        && answer.unnamed_groups.is_some()
        && (shown.len() < groups.len() || others.is_some())
    {
        let command = format!("tallyproof answer groups {}", answer.id);
        lines.push(paint(DIM, format!("  For the rarest, and their hosts: {command}")));
    }
    lines.extend(answer.groups_summary.iter().flat_map(summary));
    let remarks = explain::about_groups(answer).unwrap_or_default();
    lines.extend(wrap("  ", remarks.split(' ')).into_iter().map(|line| paint(DIM, line)));
    lines
}

/// It keeps the end, where long values differ most often, and where a cut one has its digest.
fn shortened(label: &str) -> String {
    let all = Vec::from_iter(label.chars());
    if all.len() <= LABEL_CHARS {
        return label.into();
    }
    let end = all[all.len() - END_CHARS..].iter().skip_while(|&&it| it == '…');
    all[..LABEL_CHARS - END_CHARS].iter().chain(&['…']).chain(end).collect()
}

/// Empty unless the answer is verified, since otherwise the interval's upper end is unreliable.
pub fn range(answer: &Answer, [low, high]: [u64; 2]) -> String {
    match answer.status == Status::Verified && low < high {
        true => format!("{} to {}", number(low), number(high)),
        false => String::new(),
    }
}

pub fn summary(it: &GroupsSummary) -> [String; 2] {
    let GroupsSummary { sum, least, greatest, mean, percentiles, .. } = it;
    let mean = serde_json::Value::from(format!("{mean:.5e}").parse().unwrap_or(*mean));
    let percentiles =
        Vec::from_iter(percentiles.iter().map(|it| format!("p{} {}", it.percent, it.value)));
    [
        format!("  sum {sum}, least {least}, greatest {greatest}, mean {mean}"),
        format!("  {}", percentiles.join(", ")),
    ]
}

#[cfg(test)]
mod tests {
    use tallyproof_sketch::values::HostValue;

    use super::*;

    #[test]
    fn long_values_that_start_alike_have_different_labels_in_a_chart() {
        for start in ["x".repeat(100), "x".repeat(2000)] {
            let [one, other] = ["a", "b"]
                .map(|end| shortened(&HostValue::string(&format!("{start}{end}")).shown().label()));
            assert!(one != other && one.chars().count() <= LABEL_CHARS + 1, "{one}");
        }
    }
}
