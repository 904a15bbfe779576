//! A misspelt store among others leaves its hosts out of a count that looks whole.

use std::collections::HashSet;

use tallyproof_question::{Host, Question};
use tallyproof_registry::Registry;

/// One for each name that the question compares with a label, and that no enrolled host has.
pub fn warnings(registry: &Registry, expression: &str) -> Vec<String> {
    let Ok(question) = Question::compile(expression) else { return Vec::new() };
    let mut unknown = question.label_values();
    // Sets, so that a long list of names costs each host no more than one name does.
    let mut unseen = Host::LABELS.map(|label| {
        HashSet::<&str>::from_iter(unknown.iter().filter(|it| it.0 == label).map(|it| it.1))
    });
    for (_, agent) in registry.members() {
        if unseen.iter().all(HashSet::is_empty) {
            break;
        }
        let names = [&agent.host, &registry.stores[agent.store.index()].name, &agent.region];
        for (unseen, name) in unseen.iter_mut().zip(names).filter(|it| !it.0.is_empty()) {
            unseen.remove(name.as_str());
        }
    }
    unknown.retain(|(label, name)| {
        Host::LABELS.iter().zip(&unseen).any(|(own, unseen)| own == label && unseen.contains(name))
    });
    let warn =
        |(label, name)| format!("No enrolled {label} is named `{name:?}`. Check its spelling.");
    unknown.into_iter().map(warn).collect()
}
