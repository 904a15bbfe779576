//! What changes a hunt, other than answers: the fleet, its lists and indicators, and excuses.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyproof_api::monitor::Excuse;
use tallyproof_api::token::Token;
use tallyproof_hunts::{Batch, Followed, Hosts, Results};
use tallyproof_ledger::{Change, Changed, Revision};
use tallyproof_membership::registry::Fleet;
use tallyproof_overlay::Overlay;
use tallyproof_registry::{AgentId, Registry};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, once};

use super::batches::with_batch;
use super::revising::Wanted;
use super::second_machines::Lacking;
use super::shelf::{Loaded, Shelf};
use super::start::{check_owner, scope};
use super::stored::{Definition, now_s};

const MAX_EXCUSED_NAMES: usize = 1000;

/// What a hunt is up to date with.
#[derive(Clone, Copy)]
pub struct Seen {
    version: u32,
    /// Of the lists' and the indicators' tables.
    revisions: [Revision; 2],
    /// See [`Wanted::is_outgrown`].
    pub is_outgrown: bool,
}

/// Brings a hunt up to date with the registry, the lists and the indicators. `seen` is what this last
/// returned. That is `None` unless the hunt needed no change.
pub async fn follow(
    (shelf, overlay): (&Arc<Shelf>, &Overlay),
    (definition, hunt): (&Definition, &Arc<Loaded>),
    seen: Option<Seen>,
) -> Result<Option<Seen>, Refusal> {
    let (ledger, registry) = (&shelf.ledger, shelf.fleet.current().await);
    let revisions = [tables::LISTS, tables::INDICATORS].map(|it| *ledger.watch(it).borrow());
    let seen = seen.filter(|it| it.version == registry.version);
    if seen.is_some_and(|it| it.revisions == revisions) {
        return Ok(seen);
    }
    let wanted = Wanted::by(ledger, definition)?;
    let now = Seen { version: registry.version, revisions, is_outgrown: wanted.is_outgrown };
    if seen.is_some() && !wanted.is_news() {
        return Ok(Some(now));
    }
    // A scope has only the hosts that are in force.
    let now = (shelf.fleet.in_force() == Some(registry.version)).then_some(now);
    let terms = wanted.asks.of(&definition.terms);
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
        let revised = wanted.is_news().then(|| wanted.asks.clone());
        let followed = Followed { joined, successors, revised, ..Followed::default() };
        if followed == Followed::default() {
            return Ok(None);
        }
        let change = if wanted.is_news() { wanted.change(&shelf.ledger)? } else { Change::new() };
        let row = tables::pack(&Batch { followed, ..batch });
        with_batch(&shelf.ledger, change, (&definition, number), row).map(Some)
    });
    let Some(change) = change.await? else { return Ok(now) };
    ledger.change(change, ledger_deadline()).await?;
    Ok(None)
}

/// The revision of the second machines and the version of the registry that a hunt is up to date with.
pub type SeenPartings = (Revision, u32);

/// Adds to an open hunt the machines that have parted from its hosts. `seen` is what this last returned.
/// That is `None` unless the hunt needed no change.
pub async fn follow_partings(
    (shelf, overlay): (&Arc<Shelf>, &Overlay),
    (definition, hunt): (&Definition, &Arc<Loaded>),
    seen: Option<SeenPartings>,
) -> Result<Option<SeenPartings>, Refusal> {
    let (ledger, revision) = (&shelf.ledger, *shelf.ledger.watch(tables::SECOND_MACHINES).borrow());
    let registry = shelf.fleet.current().await;
    let now = Some((revision, registry.version));
    if seen == now {
        return Ok(now);
    }
    let own = (Arc::clone(shelf), Arc::clone(hunt), Arc::clone(&registry));
    let Lacking { parted, batches, .. } =
        run_blocking(move || Lacking::of(&own.0, &own.1, &own.2)).await?;
    if parted.is_empty() {
        return Ok(now);
    }
    // A scope has only the hosts that are in force.
    if shelf.fleet.in_force() < Some(registry.version) {
        return Ok(None);
    }
    let now_s = now_s(ledger);
    let (terms, batch) = hunt.read(move |it| (it.terms.clone(), it.empty_batch(now_s))).await;
    let scope = scope((ledger, overlay), &terms, "querier:hunts").await?;
    let in_scope = Hosts::from_iter(scope.agents().map(|it| it.0));
    let (joined, ruled_out): (Vec<_>, _) =
        parted.into_iter().partition(|it| in_scope.contains(it.1.0));
    let followed = Followed { joined: joined.iter().map(|it| it.1.0).collect(), ..<_>::default() };
    let row = tables::pack(&Batch { followed, ruled_out, ..batch });
    let change = with_batch(ledger, Change::new(), (definition, batches), row)?;
    ledger.change(change, ledger_deadline()).await?;
    Ok(None)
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
        let fleet = Arc::clone(&shelf.fleet);
        let read = move |it: &Results| {
            (
                named(&it.matched, (&fleet, &registry), &which),
                it.next_batch(),
                it.empty_batch(now_s),
            )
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
fn named(
    matched: &Hosts,
    (fleet, registry): (&Fleet, &Registry),
    which: &Excuse,
) -> Result<Hosts, Refusal> {
    let of_host = |name| {
        let agents = fleet.agents_to_excuse(registry, name, |it| matched.contains(it.0));
        Hosts::from_iter(agents.iter().map(|it| it.0)) & matched
    };
    let mut of_stores = BTreeMap::from_iter(which.stores.iter().map(|it| (it, Hosts::new())));
    for (agent, entry) in
        matched.iter().filter_map(|it| Some((it, registry.agents.get(it as usize)?)))
    {
        of_stores
            .entry(&registry.stores[entry.store.index()].name)
            .and_modify(|it| _ = it.insert(agent));
    }
    let mut each = which.hosts.iter().map(|it| (it, of_host(it))).chain(of_stores);
    each.try_fold(Hosts::new(), |all, (name, hosts)| match hosts.is_empty() {
        false => Ok(all | hosts),
        true => {
            Err(Refusal::conflict(format!("the hunt has no match that is, or is in, {name:?}")))
        }
    })
}
