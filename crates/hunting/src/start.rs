//! Starting and stopping a hunt.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tallyproof_access::sensitive;
use tallyproof_api::hunts::{ClosedBecause, Hunt, LONGEST_S, NewHunt, WaitFor};
use tallyproof_api::period;
use tallyproof_api::token::{Role, Token};
use tallyproof_hunts::{Hosts, Patience, Settle, Terms};
use tallyproof_ledger::{Change, Changed, Ledger};
use tallyproof_membership::presence::hosts::Snapshot;
use tallyproof_monitors::destination::{
    Webhook, check_headers, check_secret, check_url, new_secret,
};
use tallyproof_overlay::Overlay;
use tallyproof_protocol::{Prompt, Scope};
use tallyproof_published::indicators;
use tallyproof_published::lists::{self, Pinned};
use tallyproof_question::{Question, lint};
use tallyproof_registry::Bytes;
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables as tables;
use tallyproof_tables::once;
use tallyproof_tables::places::Places;
use tokio::time::timeout;

use super::report::{FleetNow, describe};
use super::revising::definitions;
use super::shelf::{Loaded, Shelf};
use super::stored::{Definition, now_s};

const MAX_OPEN: usize = 256;
const MAX_OPEN_PER_ANALYST: usize = 128;
const MAX_HOSTS_FOR_ALL_FACTS: u64 = 10;
/// How long to wait for the newest hosts to be in force.
const NEWEST_WITHIN: Duration = Duration::from_secs(4);

pub enum Started {
    Now(Box<Hunt>),
    /// By a request that was the same.
    Earlier(Box<Definition>),
}

pub async fn start(
    (shelf, snapshot): (&Arc<Shelf>, Snapshot),
    (overlay, console_url): (&Overlay, &str),
    token: &Token,
    (name, new): (&str, NewHunt),
) -> Result<Started, Refusal> {
    let Shelf { ledger, fleet, outsiders, .. } = &**shelf;
    if !(1..=LONGEST_S).contains(&new.for_s) {
        return Err(Refusal::bad_request("a hunt may stay open for between a second and 30 days"));
    }
    let (webhook, patience) = (webhook(token, &new)?, patience(&new)?);
    ledger.sync(ledger_deadline()).await?;
    if let Some(earlier) = Definition::named(ledger, name)? {
        return if_repeated(ledger, earlier, &new);
    }
    let (terms, mut warnings) = terms(ledger, token, &new).await?;
    let status = ledger.saving_status();
    if !status.ready {
        return Err(Refusal::not_ready(status.reason));
    }
    // A hunt's hosts are fixed at its start, so it would close without those that come back later.
    let outsiders = outsiders.refresh().await?;
    if outsiders.may_mislead_a_hunt {
        let reason =
            "the ledger may lack hosts, lists or indicators: see `tallyproof restore status`";
        return Err(Refusal::unavailable(reason));
    }
    warnings.extend(outsiders.warning());
    let newest = async { fleet.await_in_force(fleet.current().await.version).await };
    let too_new = |_| Refusal::unavailable("the newest hosts are not in force yet: try again");
    timeout(NEWEST_WITHIN, newest).await.map_err(too_new)?;
    let scope = scope((ledger, overlay), &terms, &token.name).await?;

    let mut definition = Definition {
        name: name.into(),
        terms,
        tags: Vec::new(),
        for_s: new.for_s,
        wait_for: new.wait_for,
        patience,
        started_by: token.name.clone(),
        webhook,
        url: format!("{console_url}/#/hunts?name={name}"),
        warnings,
        unregistered: outsiders.turned_away().len() as u64,
        revised: None,
        follows: None,
        closed: None,
        final_counts: None,
        revision: None,
    };
    let (own, token, shelf) = (ledger.clone(), token.clone(), Arc::clone(shelf));
    let fleet = FleetNow { registry: fleet.current().await, snapshot };
    let change = run_blocking(move || {
        // These are never asked, so they count as failed.
        let question = Question::compile(&definition.terms.expression).ok();
        let expired = outsiders.expired_in_scope(question.as_ref());
        let hosts = Hosts::from_iter(scope.agents().chain(expired).map(|it| it.0));
        definition.tags = definition.terms.tags(&definitions(&own, &definition.terms)?);
        check_size(&definition, &hosts)?;
        definition.note_families(&lists::all(&own)?);
        let (Definition { name, terms, started_by, .. }, id) =
            (&definition, definition.id().to_string());
        let select = terms.select.as_ref().map_or(String::new(), |it| format!(", select {it}"));
        let subject = format!("{name} (where {}{select})", terms.expression);
        let change = definition.write(tables::audited(started_by, "hunt.start", &subject));
        let change = take_place(&own, change, &definition, &token)?;
        let change = lists::hold(
            &own,
            change.put(tables::HUNT_HOSTS, &id, tables::pack(&hosts)),
            &id,
            &terms.lists,
        )?;
        let hunt = describe(&shelf, &definition, &Loaded::new(&definition, hosts), &fleet)?;
        Ok::<_, Refusal>((change, Hunt { secret: definition.webhook.map(|it| it.secret), ..hunt }))
    });
    let (change, hunt) = change.await?;
    once::will_reply(once::Success::Done, &hunt);
    callers::count_change()?;
    if once::commit(ledger, change).await? != Changed::Conflict {
        return Ok(Started::Now(hunt.into()));
    }
    ledger.sync(ledger_deadline()).await?;
    let saved = Definition::named(ledger, name)?;
    let raced = || {
        Refusal::unavailable("its lists have changed, or another hunt took its place: try again")
    };
    if_repeated(ledger, saved.ok_or_else(raced)?, &new)
}

/// The hosts in force that their labels do not rule out.
pub(crate) async fn scope(
    (ledger, overlay): (&Ledger, &Overlay),
    terms: &Terms,
    asker: &str,
) -> Result<Scope, Refusal> {
    let mut prompt = Prompt::new(&terms.expression, <_>::default());
    prompt.options.lists.clone_from(&terms.lists);
    let lists = lists::for_sweep(ledger, &prompt, ledger_deadline()).await;
    let lists = lists.ok_or_else(|| Refusal::unavailable("its lists are changing: try again"))?;
    overlay.scope((prompt.expression, lists), asker).await
}

pub(crate) fn check_owner(
    token: &Token,
    Definition { name, started_by, .. }: &Definition,
) -> Result<(), Refusal> {
    match token.may_act_for(started_by) {
        true => Ok(()),
        false => {
            Err(Refusal::forbidden(format!("only {started_by} or an admin may change {name}")))
        }
    }
}

/// Stopping a closed hunt changes nothing.
pub async fn stop(ledger: &Ledger, token: &Token, name: &str) -> Result<(), Refusal> {
    loop {
        ledger.sync(ledger_deadline()).await?;
        let hunt = Definition::find(ledger, name).await?;
        check_owner(token, &hunt)?;
        let (because, by) = (ClosedBecause::Stopped, Some(&*token.name));
        let change = tables::audited(&token.name, "hunt.stop", name);
        if hunt.closed.is_some()
            || hunt.close(ledger, change, because, by).await? != Changed::Conflict
        {
            return Ok(());
        }
    }
}

/// The sensitive paths that `token` may not see. It is refused if the hunt's `select` reads one.
pub fn hidden_from(ledger: &Ledger, token: &Token, terms: &Terms) -> Result<Vec<String>, Refusal> {
    let hidden = if token.may_see_sensitive() { [].into() } else { sensitive::list(ledger)? };
    // An expression that this release cannot compile might read anything.
    let select = terms.texts().nth(1).map(|it| Question::compile(it).ok());
    let is_read = |path: &&String| {
        select.as_ref().is_some_and(|it| it.as_ref().is_none_or(|it| it.reads_now_or_seen(path)))
    };
    match hidden.iter().find(is_read) {
        None => Ok(hidden.into_iter().collect()),
        Some(path) => Err(Refusal::forbidden(format!(
            "`select` reads `{path}`, so its values need the right to see sensitive facts: ask an admin"
        ))),
    }
}

/// Also gives the warnings about them.
async fn terms(
    ledger: &Ledger,
    token: &Token,
    new: &NewHunt,
) -> Result<(Terms, Vec<String>), Refusal> {
    let mut terms = Terms {
        nonce: Bytes(rand::random()),
        started_s: now_s(ledger),
        expression: new.expression.clone(),
        select: new.select.clone(),
        since_s: new.since_s,
        lists: Vec::new(),
    };
    let mut questions = vec![Question::compile(&terms.expression)?];
    for select in terms.texts().skip(1) {
        let refuse = |error| Refusal::bad_request(format!("in `select`: {error}"));
        questions.push(Question::compile(select).map_err(refuse)?);
    }
    let no_period = period::check(new.since_s, &questions).map_err(Refusal::bad_request)?;
    sensitive::check_question(ledger, token, &questions[0])?;
    hidden_from(ledger, token, &terms)?;
    for question in &questions {
        indicators::check(ledger, question).await?;
    }
    let pinned = Pinned::newest(ledger, &questions, async { true }).await?;
    terms.lists = pinned.versions();
    let warnings = terms.texts().flat_map(|it| lint(it).warnings).chain(no_period.map(Into::into));
    let warnings = warnings.chain(pinned.warnings.into_iter().map(|it| it.sentence)).collect();
    Ok((terms, warnings))
}

fn patience(&NewHunt { wait_for, settle_s, until_no, .. }: &NewHunt) -> Result<Patience, Refusal> {
    let settle = match (wait_for, settle_s) {
        (WaitFor::RunningHosts, None) if !until_no => Settle::Never,
        (WaitFor::RunningHosts, _) => {
            return Err(Refusal::bad_request("a stack takes neither `settle_s` nor `until_no`"));
        }
        // Staff restart a sick host, and that alone must not take it off the list.
        (WaitFor::AllHosts, None) if until_no => Settle::USUAL,
        (WaitFor::AllHosts, None) => Settle::WhileOpen,
        (WaitFor::AllHosts, Some(seconds)) if (1..=LONGEST_S).contains(&seconds) => {
            Settle::After(seconds)
        }
        (WaitFor::AllHosts, Some(_)) => {
            return Err(Refusal::bad_request("a host may settle for between a second and 30 days"));
        }
    };
    Ok(Patience { settle, until_no })
}

fn webhook(token: &Token, new: &NewHunt) -> Result<Option<Webhook>, Refusal> {
    let NewHunt { webhook, format, secret, headers, .. } = new.clone();
    let Some(url) = webhook else {
        return match secret.is_some() || !headers.is_empty() {
            true => Err(Refusal::bad_request("`secret` and `headers` need a `webhook`")),
            false => Ok(None),
        };
    };
    if token.role != Role::Admin {
        return Err(Refusal::forbidden("only an admin may start a hunt that has a webhook"));
    }
    let secret = secret.unwrap_or_else(new_secret);
    check_url(&url).and(check_headers(&headers)).and(check_secret(&secret))?;
    Ok(Some(Webhook { url, format, secret, headers }))
}

/// A closed hunt is no reply to a later wish to ask the hosts, since its no's may be long out of date.
fn if_repeated(ledger: &Ledger, earlier: Definition, new: &NewHunt) -> Result<Started, Refusal> {
    let Definition { name, terms, for_s, wait_for, webhook, .. } = &earlier;
    let is_same = (&terms.expression, &terms.select, terms.since_s, *for_s, *wait_for)
        == (&new.expression, &new.select, new.since_s, new.for_s, new.wait_for)
        && earlier.patience == patience(new)?
        && webhook.as_ref().map(|it| (&it.url, it.format as u8, &it.headers))
            == new.webhook.as_ref().map(|url| (url, new.format as u8, &new.headers))
        && new.secret.iter().zip(webhook).all(|(secret, it)| *secret == it.secret);
    let age = Duration::from_secs(now_s(ledger).abs_diff(terms.started_s));
    let state = match is_same {
        true if earlier.closed.is_none() || once::may_repeat_one_of(age) => {
            return Ok(Started::Earlier(earlier.into()));
        }
        true => "has closed",
        false => "cannot change",
    };
    Err(Refusal::conflict(format!(
        "a hunt is already named {name}, and {state}: choose a new name"
    )))
}

fn take_place(
    ledger: &Ledger,
    change: Change,
    new: &Definition,
    by: &Token,
) -> Result<Change, Refusal> {
    let places = Places::read(ledger, tables::HUNT_PLACES)?;
    let mut open = Definition::all(ledger)?;
    open.retain(|it| it.closed.is_none());
    let ids = Vec::from_iter(open.iter().map(|it| (it.id(), by.is(&it.started_by))));
    let holders = |only_own: bool| {
        HashSet::from_iter(ids.iter().filter(|it| it.1 || !only_own).map(|it| &it.0.0[..]))
    };
    let (id, own) = (new.id().0, format!("of/{}", by.name.to_lowercase()));
    let change = places.take(change, ("all", MAX_OPEN), &holders(false), &id);
    let change = match by.role {
        Role::Admin => change,
        _ => {
            change.and_then(|it| places.take(it, (&own, MAX_OPEN_PER_ANALYST), &holders(true), &id))
        }
    };
    change.ok_or_else(|| {
        Refusal::conflict(format!(
            "there may be {MAX_OPEN} open hunts, and {MAX_OPEN_PER_ANALYST} for one analyst: stop some"
        ))
    })
}

fn check_size(Definition { terms, tags, .. }: &Definition, hosts: &Hosts) -> Result<(), Refusal> {
    let reason = if hosts.is_empty() {
        "its tests of `host`, `store` and `region` rule out every host: check those names".into()
    } else if terms.selects_all_facts() && hosts.len() > MAX_HOSTS_FOR_ALL_FACTS {
        format!(
            "`*` is for at most {MAX_HOSTS_FOR_ALL_FACTS} hosts: name them, as in `host == \"NAME\"`"
        )
    } else if terms.pack(tags).is_none() {
        "`where` and `select` are too long together: shorten one".into()
    } else {
        return Ok(());
    };
    Err(Refusal::bad_request(reason))
}
