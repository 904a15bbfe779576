//! The releases in the fleet that an advisory says nothing of.

use anyhow::Result;
use tallyproof_api::client::Client;
use tallyproof_api::figures::plural;
use tallyproof_question::SYSTEM_PACKAGES;
use tallyproof_question::list::{Affected, written_name};
use tallyproof_sketch::{Answer, AskOptions};

use super::terminal::harmless;

/// A distribution's advisory leaves out the releases that were never affected, and also those that
/// it no longer supports. Their hosts say no, so this names those that have one of its packages.
pub fn unmentioned(client: &Client, list: &str, entries: &[String]) -> Result<Option<String>> {
    let test = format!("p, p.name in {}", written_name(list));
    let options =
        AskOptions::grouped_by(Some(format!("{SYSTEM_PACKAGES}.filter({test})[0].ecosystem")));
    let reply = client
        .for_one_question()
        .ask_with(&format!("{SYSTEM_PACKAGES}.exists({test})"), &options)?;
    let answer: Answer = reply.success()?.json()?;
    let origins = Vec::from_iter(entries.iter().filter_map(|it| Some(Affected::parse(it)?.origin)));
    let others = answer.groups.into_iter().flatten().filter_map(|group| {
        let release =
            group.shown.value.as_str().filter(|it| !origins.iter().any(|own| own.covers(it)))?;
        Some(format!("{} on {}", plural(group.count, "host"), harmless(release)))
    });
    let others = others.reduce(|all, one| format!("{all}, {one}"));
    Ok(others.map(|it| {
        format!("The advisory says nothing of the releases of these, which have a package of that name: {it}.")
    }))
}
