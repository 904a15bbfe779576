//! The lines of `/etc/sudoers` and of all that it includes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::super::autostarts::files::{Files, name_of};
use super::MAX_ITEMS;

/// Each on one line, with single spaces.
pub fn rules(files: &mut Files) -> Vec<Value> {
    let mut waiting =
        vec![PathBuf::from("/etc/sudoers-rs"), "/usr/etc/sudoers".into(), "/etc/sudoers".into()];
    let (mut rules, mut read) = (Vec::new(), BTreeSet::new());
    while let Some(path) = waiting.pop().filter(|_| rules.len() <= MAX_ITEMS) {
        let Some(text) = read.insert(path.clone()).then(|| files.text(&path)).flatten() else {
            continue;
        };
        let (mut lines, mut included) = (text.lines().map(str::trim), Vec::new());
        while let Some(line) = lines.next() {
            if let Some(paths) = includes(line, &path, files) {
                included.extend(paths);
            } else if !is_a_comment(line) {
                let mut rule = line.to_owned();
                while rule.ends_with('\\') {
                    rule.replace_range(rule.len() - 1.., " ");
                    rule += lines.next().unwrap_or_default();
                }
                rules.push(Vec::from_iter(rule.split_whitespace()).join(" ").into());
            }
        }
        waiting.extend(included.into_iter().rev());
    }
    rules
}

/// `#1000` is a user's number.
fn is_a_comment(line: &str) -> bool {
    let is_a_number =
        |it: &str| it.trim_start_matches('-').starts_with(|it: char| it.is_ascii_digit());
    line.is_empty() || line.strip_prefix('#').is_some_and(|it| !is_a_number(it))
}

/// `None` unless the line includes other files.
fn includes(line: &str, from: &Path, files: &mut Files) -> Option<Vec<PathBuf>> {
    let (directive, name) = line.strip_prefix(['@', '#'])?.split_once([' ', '\t'])?;
    let name = match name.trim().strip_prefix('"') {
        Some(quoted) => quoted.split('"').next()?.to_owned(),
        None => name.replace(r"\ ", "\0").split_whitespace().next()?.replace('\0', " "),
    };
    // That stands for the host's name, which may change.
    let pattern = from.with_file_name(glob::Pattern::escape(&name).replace("%h", "*"));
    match directive {
        "include" => Some(files.matching(&pattern)),
        "includedir" => {
            let all = files.matching(&pattern.join("*")).into_iter();
            Some(
                all.filter(|it| !name_of(it).contains('.') && !name_of(it).ends_with('~'))
                    .collect(),
            )
        }
        _ => None,
    }
}
