//! What changes a hunt with `until_no`, other than answers: the fleet, its lists, and excuses.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyproof_api::monitor::Excuse;
use tallyproof_api::token::Token;
use tallyproof_hunts::{Batch, Followed, Hosts, Results, Terms};
use tallyproof_ledger::{Change, Changed, Ledger};
use tallyproof_overlay::Overlay;
use tallyproof_published::lists;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_sketch::ListVersion;
use tallyproof_tables::{self as tables, once};

use super::batches::with_batch;
use super::shelf::{Loaded, Shelf};
use super::start::{check_owner, scope};
use super::stored::{Definition, now_s};

const MAX_EXCUSED_NAMES: usize = 1000;

/// Brings a hunt up to date with the registry and the lists. `seen` is the registry's version that it
/// was last up to date with. Returns the version that it is up to date with, if it needed no change.
pub async fn follow(
    (shelf, overlay): (&Arc<Shelf>, &Overlay),
    (definition, hunt): (&Definition, &Arc<Loaded>),
    seen: Option<u32>,
) -> Result<Option<u32>, Refusal> {
    let (ledger, registry) = (&shelf.ledger, shelf.fleet.current().await);
    let revised = revised(ledger, definition.lists())?;
    if revised.is_none() && seen == Some(registry.version) {
        return Ok(seen);
    }
    // A scope has only the hosts that are in force.
    let version = shelf.fleet.in_force().filter(|&it| it == registry.version);
    let lists = revised.clone().unwrap_or_else(|| definition.lists().into());
    let terms = Terms { lists, ..definition.terms.clone() };
    let scope = scope((ledger, overlay), &terms, "querier:hunts").await?;
    let (shelf, definition, hunt) = (Arc::clone(shelf), definition.clone(), Arc::clone(hunt));
    let change = run_blocking(move || {
        let (hosts, ever_matched, number, batch) = {
            let results = hunt.results();
            let batch = results.empty_batch(now_s(&shelf.ledger));
            (results.hosts(), results.ever_matched.clone(), results.next_batch(), batch)
        };
        let has_ended = |it: &AgentId| registry.agents.get(it.index()).map(|it| it.until.is_some());
        let ended = hosts.iter().map(AgentId).filter(|it| has_ended(it) == Some(true));
        let enrolled = scope.agents().filter(|it| has_ended(it) == Some(false));
        let enrolled = Hosts::from_iter(enrolled.map(|it| it.0));
        let mut successors = Vec::from_iter(
            ended.filter_map(|it| Some((it, shelf.fleet.successor(&registry, it)?))),
        );
        // A match that is moved out of the scope would say no by its labels alone, so it stays as it is.
        successors.retain(|(old, new)| enrolled.contains(new.0) || !ever_matched.contains(old.0));
        let joined = enrolled - hosts - Hosts::from_iter(successors.iter().map(|it| it.1.0));
        let followed = Followed { joined, successors, lists: revised, ..Followed::default() };
        if followed == Followed::default() {
            return Ok(None);
        }
        let change = match &followed.lists {
            Some(lists) => revise(&shelf.ledger, &definition, lists)?,
            None => Change::new(),
        };
        let row = tables::pack(&Batch { followed, ..batch });
        with_batch(&shelf.ledger, change, (&definition, number), row).map(Some)
    });
    let Some(change) = change.await? else { return Ok(version) };
    ledger.change(change, ledger_deadline()).await?;
    Ok(None)
}

/// The newest versions of these lists, if any has other entries. One that is withdrawn stays as it was.
fn revised(ledger: &Ledger, held: &[ListVersion]) -> Result<Option<Vec<ListVersion>>, Refusal> {
    let newest = |held: &ListVersion| match lists::named(ledger, &held.name) {
        Ok(it) if it.digest != held.digest => {
            Ok(ListVersion { name: it.name, version: it.version, digest: it.digest })
        }
        Err(refusal) if !matches!(refusal.ground, Ground::NotFound) => Err(refusal),
        _ => Ok(held.clone()),
    };
    Ok(Some(held.iter().map(newest).collect::<Result<Vec<_>, _>>()?).filter(|it| it != held))
}

/// Has hosts keep the `new` versions for the hunt, in place of those that they replace.
fn revise(ledger: &Ledger, hunt: &Definition, new: &[ListVersion]) -> Result<Change, Refusal> {
    let only_in = |some: &[ListVersion], others: &[ListVersion]| {
        Vec::from_iter(
            some.iter().filter(|it| others.iter().all(|other| other.digest != it.digest)).cloned(),
        )
    };
    let (id, old) = (hunt.id().to_string(), hunt.lists());
    let change = lists::release(ledger, Change::new(), &id, &only_in(old, new))?;
    let change = lists::hold(ledger, change, &id, &only_in(new, old))?;
    // Not `write`, by which a restore would take the hunt for lost.
    let row = tables::encode(&Definition { revised_lists: Some(new.into()), ..hunt.clone() });
    Ok(change.put(tables::HUNTS, &hunt.name, row))
}

/// Counts these matches as failed, so that the hunt can close without their no. One that answers
/// after all counts as it answers.
pub async fn excuse(
    shelf: &Shelf,
    token: &Token,
    name: &str,
    which: Excuse,
) -> Result<(), Refusal> {
    let (ledger, names) = (&shelf.ledger, [&which.hosts[..], &which.stores].concat());
    if !(1..=MAX_EXCUSED_NAMES).contains(&names.len()) {
        return Err(Refusal::bad_request("name between 1 and 1,000 hosts and stores"));
    }
    let which = Arc::new(which);
    callers::count_change()?;
    loop {
        ledger.sync(ledger_deadline()).await?;
        let hunt = Definition::find(ledger, name).await?;
        check_owner(token, &hunt)?;
        if hunt.closed.is_some() || !hunt.patience.until_no {
            return Err(Refusal::conflict(format!("{name} is not an open hunt with `until_no`")));
        }
        let loaded = shelf.load(&hunt).await?;
        let (registry, which, now_s) =
            (shelf.fleet.current().await, Arc::clone(&which), now_s(ledger));
        let read = move |it: &Results| {
            (named(&it.matched, &registry, &which), it.next_batch(), it.empty_batch(now_s))
        };
        let (hosts, number, batch) = loaded.read(read).await;
        let failed = [(format!("it matched, and {} excused it", token.name), hosts?)].into();
        let change =
            tables::audited(&token.name, "hunt.excuse", &format!("{name}: {}", names.join(", ")));
        let change =
            with_batch(ledger, change, (&hunt, number), tables::pack(&Batch { failed, ..batch }))?;
        if once::commit(ledger, change).await? != Changed::Conflict {
            return Ok(());
        }
    }
}

/// Each name must be that of one of the `matched`, or of its store.
fn named(matched: &Hosts, registry: &Registry, which: &Excuse) -> Result<Hosts, Refusal> {
    let names =
        [&which.hosts, &which.stores].map(|it| BTreeSet::from_iter(it.iter().map(String::as_str)));
    let (mut unmet, mut hosts) = (names.clone(), Hosts::new());
    for (agent, entry) in
        matched.iter().filter_map(|it| Some((it, registry.agents.get(it as usize)?)))
    {
        for (kind, label) in
            [&*entry.host, &registry.stores[entry.store.index()].name].into_iter().enumerate()
        {
            if names[kind].contains(label) {
                unmet[kind].remove(label);
                hosts.insert(agent);
            }
        }
    }
    match unmet.iter().flatten().next() {
        None => Ok(hosts),
        Some(name) => {
            Err(Refusal::conflict(format!("the hunt has no match that is, or is in, {name:?}")))
        }
    }
}
