//! A whole score: its table, its file, and its comparison with another.

use std::{collections::BTreeMap, fmt, fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    compare::{Verdict, differences},
    tally::{Row, Tally},
};

#[derive(Serialize, Deserialize)]
pub struct Board {
    /// In the order of the scenes, each with a tally for every fleet.
    pub rows: Vec<(String, Vec<Tally>)>,
}

/// By verdict, a line for each row that has it.
pub struct Comparison {
    lines: BTreeMap<Verdict, Vec<String>>,
    unmatched: Vec<String>,
}

impl Board {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let board: Self = serde_json::from_slice(&fs::read(path)?)?;
            let has_questions = |it: &Tally| {
                Row(std::slice::from_ref(it)).asked() >= (it.hits_ms.len() as u64).max(1)
            };
            for (name, tallies) in &board.rows {
                ensure!(
                    !tallies.is_empty() && tallies.iter().all(has_questions),
                    "{name} lacks replies"
                );
            }
            Ok(board)
        };
        read().with_context(|| format!("cannot read the score in {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let json = serde_json::to_string(self)?.replace("[\"", "\n[\"") + "\n";
        fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn add(&mut self, row: String, tally: Tally) {
        match self.rows.iter_mut().find(|it| it.0 == row) {
            Some((_, tallies)) => tallies.push(tally),
            None => self.rows.push((row, vec![tally])),
        }
    }

    /// Checks that a tally from another file is of a new fleet, and one of the same size.
    pub fn check_fits(&self, row: &str, tally: &Tally) -> Result<()> {
        for other in self.rows.iter().filter(|it| it.0 == row).flat_map(|it| &it.1) {
            ensure!(other.seed != tally.seed, "{row} has seed {} twice", tally.seed);
            ensure!(other.hosts == tally.hosts, "{row} was played at two sizes");
        }
        Ok(())
    }

    pub fn is_right(&self) -> bool {
        self.rows.iter().all(|(_, tallies)| Row(tallies).wrong() == 0)
    }

    pub fn compare_with(&self, saved: &Self) -> Comparison {
        let (mut lines, mut unmatched) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (name, now) in &self.rows {
            let is_alike =
                |it: &&(String, Vec<Tally>)| it.0 == *name && it.1[0].hosts == now[0].hosts;
            let Some((_, was)) = saved.rows.iter().find(is_alike) else {
                unmatched.push(name.clone());
                continue;
            };
            let mut by_verdict = BTreeMap::<_, Vec<_>>::new();
            for it in differences(Row(was), Row(now)) {
                by_verdict.entry(it.verdict).or_default().push(it.to_string());
            }
            for (verdict, figures) in by_verdict {
                lines.entry(verdict).or_default().push(format!("{name}: {}", figures.join("; ")));
            }
        }
        Comparison { lines, unmatched }
    }
}

impl Comparison {
    pub fn is_worse(&self) -> bool {
        self.lines.contains_key(&Verdict::Worse)
    }
}

const COLUMNS: [&str; 18] = [
    "Scene",
    "Asked",
    "Hit %",
    "Verified %",
    "Refused %",
    "Wrong",
    "Progress",
    "Median",
    "p99",
    "Hits/min",
    "Unheard",
    "Late",
    "Worst class",
    "No store %",
    "Named",
    "Uplink B",
    "Datagrams",
    "CPU s",
];

fn cells(name: &str, row: Row<'_>) -> Vec<String> {
    let percent = |part: u64, whole: u64| match part {
        0 => "0".into(),
        _ if part == whole => "100".into(),
        // A share is never rounded to all or none.
        _ => format!("{:.1}", (100.0 * part as f64 / whole as f64).clamp(0.1, 99.9)),
    };
    let (hearing, [median, p99]) = (row.hearing(), row.waits_s());
    vec![
        name.into(),
        row.asked().to_string(),
        percent(row.hits(), row.asked()),
        percent(row.replies("verified"), row.asked()),
        percent(row.replies("refused"), row.asked()),
        row.wrong().to_string(),
        row.progress_s().map_or(String::new(), |it| format!("{it:.2}")),
        format!("{median:.2}"),
        format!("{p99:.2}"),
        row.hits_a_minute().map_or(String::new(), |rate| format!("{rate:.0}")),
        format!("{:.2}", hearing.hosts.unheard_in_10_000()),
        format!("{:.2}", row.heard_late_in_10_000()),
        row.worst_class()
            .filter(|it| it.1 > 0.0)
            .map_or(String::new(), |(class, it)| format!("{class} {it:.1}")),
        percent(hearing.lacking_a_store, hearing.answers),
        row.honest_relays_named().to_string(),
        format!("{:.0}", row.for_each_host_and_question(|it| it.uplink_bytes)),
        format!("{:.2}", row.for_each_host_and_question(|it| it.datagrams)),
        format!("{:.2}", row.cpu_s_for_each_question()),
    ]
}

/// A table in Markdown, aligned for a terminal, and then each wrong answer.
impl fmt::Display for Board {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = Vec::from_iter(COLUMNS.map(String::from));
        let rows = Vec::from_iter(self.rows.iter().map(|(name, it)| cells(name, Row(it))));
        let width = |at: usize| rows.iter().chain([&heading]).map(|it| it[at].len()).max();
        let widths = Vec::from_iter((0..COLUMNS.len()).filter_map(width));
        let mut rule = Vec::from_iter(widths.iter().map(|it| "-".repeat(it - 1) + ":"));
        rule[0] = "-".repeat(widths[0]);
        for row in [&heading, &rule].into_iter().chain(&rows) {
            write!(f, "|{:1$}|", row[0], widths[0])?;
            row.iter()
                .zip(&widths)
                .skip(1)
                .try_for_each(|(it, width)| write!(f, "{it:>width$}|"))?;
            writeln!(f)?;
        }
        for (name, tallies) in &self.rows {
            for Tally { seed, wrong, .. } in tallies {
                wrong
                    .first()
                    .iter()
                    .try_for_each(|why| writeln!(f, "WRONG in {name}, seed {seed}: {why}"))?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (verdict, heading) in [
            (Verdict::Better, "Better than the saved score"),
            (Verdict::PerhapsWorse, "Perhaps worse, which more seeds would settle"),
            (Verdict::Worse, "WORSE beyond chance"),
        ] {
            let lines = self.lines.get(&verdict).map_or(&[][..], Vec::as_slice);
            writeln!(f, "\n{heading}: {} rows", lines.len())?;
            lines.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        }
        if !self.unmatched.is_empty() {
            writeln!(f, "\nNot in the saved score at this size: {}", self.unmatched.join(", "))?;
        }
        Ok(())
    }
}
