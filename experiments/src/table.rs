//! Markdown tables on standard output, ready for the journal.

use std::fmt::Display;

pub fn heading(title: &str, corner: &str, columns: impl IntoIterator<Item = impl Display>) {
    let columns: Vec<_> = columns.into_iter().collect();
    println!("\n{title}\n");
    row(corner, &columns);
    println!("|---|{}", "--:|".repeat(columns.len()));
}

pub fn row(name: &str, cells: impl IntoIterator<Item = impl Display>) {
    let cells: String = cells.into_iter().map(|cell| format!(" {cell} |")).collect();
    println!("| {name} |{cells}");
}

/// How many of `trials` are true, as a percentage.
pub fn share(trials: impl IntoIterator<Item = bool>) -> String {
    let count = |(hits, all), hit| (hits + u32::from(hit), all + 1);
    let (hits, all): (u32, u32) = trials.into_iter().fold((0, 0), count);
    percent(f64::from(hits) / f64::from(all))
}

pub fn percent(share: f64) -> String {
    let digits = if share < 0.01 { 2 } else { 1 };
    format!("{:.digits$}", 100.0 * share)
}
