//! A misspelt store among others leaves its hosts out of a count that looks whole.

use std::cell::LazyCell;
use std::collections::HashSet;

use tallyproof_membership::registry::Fleet;
use tallyproof_question::Question;
use tallyproof_registry::StoreId;

/// One for each name that the question compares with a label, and that no enrolled host has.
pub fn warnings(fleet: &Fleet, expression: &str) -> Vec<String> {
    let Ok(question) = Question::compile(expression) else { return Vec::new() };
    let (mut unknown, loaded) = (question.label_values(), fleet.newest());
    let registry = &*loaded.registry;
    let stores = LazyCell::new(|| {
        let all = (0..).map(StoreId).zip(&registry.stores);
        HashSet::<&str>::from_iter(all.filter(|it| loaded.size_of(it.0) > 0).map(|it| &*it.1.name))
    });
    let mut regions =
        HashSet::<_>::from_iter(unknown.iter().filter(|it| it.0 == "region").map(|it| it.1));
    for (_, agent) in registry.members() {
        if regions.is_empty() {
            break;
        }
        regions.remove(&*agent.region);
    }
    unknown.retain(|&(label, name)| match label {
        "host" => !(fleet.agents_named(registry, name).into_iter())
            .any(|it| registry.agents[it.index()].counts_in(registry.version)),
        "store" => !stores.contains(name),
        _ => regions.contains(&name),
    });
    let warn =
        |(label, name)| format!("No enrolled {label} is named `{name:?}`. Check its spelling.");
    unknown.into_iter().map(warn).collect()
}
