//! A misspelt store among others leaves its hosts out of a count that looks whole.

use tallyproof_question::Question;
use tallyproof_registry::Registry;

/// One for each name that the question compares with a label, and that no enrolled host has.
pub fn warnings(registry: &Registry, expression: &str) -> Vec<String> {
    let Ok(question) = Question::compile(expression) else { return Vec::new() };
    let mut unknown = question.label_values();
    for (_, agent) in registry.members() {
        if unknown.is_empty() {
            break;
        }
        unknown.retain(|&(label, name)| match label {
            "host" => name != agent.host,
            "region" => name != agent.region,
            _ => name != registry.stores[agent.store.index()].name,
        });
    }
    let warn =
        |(label, name)| format!("No enrolled {label} is named `{name:?}`. Check its spelling.");
    unknown.into_iter().map(warn).collect()
}
