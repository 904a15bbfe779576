//! A table of values, with how many hosts have each.

use tallyproof_api::figures::number;
use tallyproof_sketch::values::ValueCount;

use super::terminal::{BOLD, DIM, PLAIN, heading, table};

const HOSTS_SHOWN: usize = 3;

/// The value comes last, so that a long one is whole and moves no other column.
pub fn rows(values: &[ValueCount]) -> Vec<String> {
    let row = |ValueCount { shown, count, hosts }: &ValueCount| {
        let named = &hosts[..hosts.len().min(HOSTS_SHOWN)];
        let more = if *count > named.len() as u64 { " …" } else { "" };
        [
            (BOLD, format!("{:>9}", number(*count))),
            (DIM, named.join(" ") + more),
            (PLAIN, shown.label()),
        ]
    };
    let titles = heading(["    COUNT", "HOSTS", "VALUE"]);
    table(&Vec::from_iter([titles].into_iter().chain(values.iter().map(row))))
}

#[cfg(test)]
mod tests {
    use tallyproof_sketch::values::HostValue;

    use super::*;

    #[test]
    fn a_value_can_neither_drive_the_terminal_nor_add_a_row() {
        let shown = HostValue::string("a\x1b[2J\n        1  h9  b").shown();
        let lines = rows(&[ValueCount { shown, count: 1200, hosts: vec!["h1".into()] }]);
        let [_, line] = &lines[..] else { panic!("{lines:?}") };
        let line = anstream::adapter::strip_str(line).to_string();
        assert_eq!(line, r"    1,200  h1 …   a\u{1b}[2J\n        1  h9  b");
    }
}
