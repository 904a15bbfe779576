//! Published lists: their rows in the ledger. `content` keeps their entries, and hands them to hosts.
//!
//! A row has a list's newest version, and outlasts its withdrawal so that no number is used twice.
//! The audit log has every version. A restore can still repeat a number, so hosts go by the digest.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::lists::{NewList, PublishedList, contents};
use tallyproof_ledger::{Change, Changed, Ledger, Scan};
use tallyproof_protocol::content::{ContentId, id_of};
use tallyproof_question::list::{self, Encoded, List, ListKind};
use tallyproof_sketch::ListVersion;
use tokio::sync::Mutex;

use crate::blocking::run_blocking;
use crate::deadlines::ledger_deadline;
use crate::refusal::Refusal;
use crate::{callers, content, tables};

/// By the list's name.
pub const LISTS: &str = "lists";
/// One row, which every change to a list expects and replaces, since lists share the room on hosts,
/// and may share their entries.
pub const LAST_CHANGE: (&str, &str) = ("list-changes", "last");
/// An empty row for each version that hosts must keep for an open hunt, by its digest and the hunt.
const HOLDS: &str = "list-holds";
const MAX_DESCRIPTION_BYTES: usize = 1000;
/// One change wins each race, and each querier makes one at a time.
const ATTEMPTS: usize = 20;
const SHA256_DIGITS: usize = 64;

#[derive(Serialize, Deserialize)]
struct Row {
    list: PublishedList,
    /// By whom, and when.
    withdrawn: Option<(String, Timestamp)>,
}

/// Returns the list, and whether it has a new version. The same entries again make none.
///
/// `may_change` is asked about any list that has, or had, this name.
pub async fn publish(
    ledger: &Ledger,
    by: &str,
    name: &str,
    NewList { kind, entries, description, owner }: NewList,
    may_change: impl Fn(&PublishedList) -> Result<(), Refusal>,
) -> Result<(PublishedList, bool), Refusal> {
    if description.as_ref().is_some_and(|it| it.len() > MAX_DESCRIPTION_BYTES) {
        return Err(Refusal::bad_request(format!(
            "a description may have {MAX_DESCRIPTION_BYTES} bytes"
        )));
    }
    let (Encoded { bytes, size }, digest, other_hashes) =
        run_blocking(move || encode(kind, &entries)).await?;
    change(ledger, name, |old| {
        old.map_or(Ok(()), |it| may_change(&it.list))?;
        let in_force = old.filter(|it| it.withdrawn.is_none()).map(|it| &it.list);
        if let Some(other) = in_force.map(|it| it.kind).filter(|&it| it != kind) {
            return Err(Refusal::conflict(format!(
                "{name} is a list of {}, and questions rely on that: choose another name, or withdraw it first",
                other.name()
            )));
        }
        let same = in_force.filter(|it| it.digest == digest);
        let mut list = same.cloned().unwrap_or_else(|| PublishedList {
            name: name.into(),
            kind,
            size: size as u64,
            version: old.map_or(1, |it| it.list.version + 1),
            digest,
            bytes: bytes.len() as u64,
            other_hashes,
            publisher: by.into(),
            published_at: tables::now(),
            owner: in_force.map_or(by, |it| &it.owner).into(),
            description: in_force.map_or("", |it| &it.description).into(),
        });
        list.owner = owner.clone().unwrap_or(list.owner);
        list.description = description.clone().unwrap_or(list.description);
        if same == Some(&list) {
            return Ok((None, (list, false)));
        }
        let subject = format!("{name} (version {}, {}, {digest}, owner {})", list.version, contents(kind, list.size), list.owner);
        let row = tables::encode(&Row { list: list.clone(), withdrawn: None });
        let mut change = tables::audited(by, "list.publish", &subject).put(LISTS, name, row);
        if same.is_none() {
            let freed = in_force.map(|it| own_content(ledger, it)).transpose()?.flatten();
            change = content::replace(ledger, change, freed, &bytes)?;
        }
        Ok((Some(change), (list, same.is_none())))
    })
    .await
}

pub async fn withdraw(
    ledger: &Ledger,
    by: &str,
    name: &str,
    may_change: impl Fn(&PublishedList) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    change(ledger, name, |old| {
        let Row { list, withdrawn: None } = old.ok_or_else(|| unknown(ledger, name))? else {
            return Ok((None, ()));
        };
        may_change(list)?;
        let row = Row { list: list.clone(), withdrawn: Some((by.into(), tables::now())) };
        let change =
            tables::audited(by, "list.withdraw", name).put(LISTS, name, tables::encode(&row));
        Ok((Some(own_content(ledger, list)?.into_iter().fold(change, content::remove)), ()))
    })
    .await
}

/// The lists in force, in order of name. Like [`named`], it reads the local copy.
pub fn all(ledger: &Ledger) -> Result<Vec<PublishedList>, Refusal> {
    let rows = tables::all::<Row>(ledger, LISTS)?.into_iter();
    Ok(rows.filter(|it| it.withdrawn.is_none()).map(|it| it.list).collect())
}

/// A 404 unless the list is in force.
pub fn named(ledger: &Ledger, name: &str) -> Result<PublishedList, Refusal> {
    match tables::get(ledger, LISTS, name)?.ok_or_else(|| unknown(ledger, name))? {
        Row { list, withdrawn: None } => Ok(list),
        Row { withdrawn: Some((by, at)), .. } => {
            Err(Refusal::not_found(format!("{by} withdrew the list `{name}` at {at}")))
        }
    }
}

pub async fn entries(
    ledger: &Ledger,
    list: &PublishedList,
    most: usize,
) -> Result<Vec<String>, Refusal> {
    let (ledger, digest) = (ledger.clone(), list.digest);
    run_blocking(move || {
        let bytes = content::read(&ledger, digest)?;
        let list = List::open(&bytes)
            .ok_or_else(|| Refusal::unavailable("cannot read this list: upgrade this querier"))?;
        Ok(list.entries().take(most).collect())
    })
    .await
}

/// Also gives the digest, and how many hashes are not a SHA-256.
fn encode(kind: ListKind, entries: &[String]) -> Result<(Encoded, ContentId, u64), Refusal> {
    if entries.is_empty() {
        // A feed that comes back empty is more often broken than cured.
        return Err(Refusal::bad_request(
            "a list needs an entry, or every host would say no: to end one, withdraw it",
        ));
    }
    let encoded = list::encode(kind, entries).map_err(|it| Refusal::bad_request(it.to_string()))?;
    let hashes = List::open(&encoded.bytes).filter(|_| kind == ListKind::Hashes);
    let others = hashes.into_iter().flat_map(List::entries).filter(|it| it.len() != SHA256_DIGITS);
    let (digest, others) = (id_of(&encoded.bytes), others.count() as u64);
    Ok((encoded, digest, others))
}

/// Makes any change that `decide` works out from the list's row, as that is when it is made.
async fn change<T>(
    ledger: &Ledger,
    name: &str,
    decide: impl Fn(Option<&Row>) -> Result<(Option<Change>, T), Refusal>,
) -> Result<T, Refusal> {
    static TURN: Mutex<()> = Mutex::const_new(());
    let busy = || Refusal::unavailable("too many lists are changing at once: try again");
    let _turn =
        tokio::time::timeout_at(ledger_deadline().into(), TURN.lock()).await.map_err(|_| busy())?;
    let (table, key) = LAST_CHANGE;
    for _ in 0..ATTEMPTS {
        ledger.sync(ledger_deadline()).await?;
        let last = ledger.get(table, key)?.map(|row| row.revision);
        let (change, outcome) = decide(tables::get(ledger, LISTS, name)?.as_ref())?;
        let Some(change) = change else { return Ok(outcome) };
        callers::count_change()?;
        let change = change.expect(table, key, last).put(table, key, Vec::new());
        if ledger.change(change, ledger_deadline()).await? != Changed::Conflict {
            return Ok(outcome);
        }
    }
    Err(busy())
}

/// Adds to `change` that hosts keep these versions for `holder`, whatever becomes of their lists.
pub fn hold(
    ledger: &Ledger,
    change: Change,
    holder: &str,
    versions: &[ListVersion],
) -> Result<Change, Refusal> {
    let mut change = in_turn(ledger, change, versions)?;
    for it in versions {
        if named(ledger, &it.name)?.digest != it.digest {
            return Err(Refusal::unavailable(format!("{} has just changed: try again", it.name)));
        }
        change = change.put(HOLDS, &format!("{}/{holder}", it.digest), Vec::new());
    }
    Ok(change)
}

/// The reverse of [`hold`].
pub fn release(
    ledger: &Ledger,
    change: Change,
    holder: &str,
    versions: &[ListVersion],
) -> Result<Change, Refusal> {
    let mut change = in_turn(ledger, change, versions)?;
    for &ListVersion { digest, .. } in versions {
        if holders(ledger, digest)? <= 1 && all(ledger)?.iter().all(|it| it.digest != digest) {
            change = content::remove(change, digest);
        }
        change = change.delete(HOLDS, &format!("{digest}/{holder}"));
    }
    Ok(change)
}

/// Makes a change about any versions fail if a list changes first.
fn in_turn(ledger: &Ledger, change: Change, versions: &[ListVersion]) -> Result<Change, Refusal> {
    let (table, key) = LAST_CHANGE;
    let last = ledger.get(table, key)?.map(|row| row.revision);
    Ok(match versions {
        [] => change,
        _ => change.expect(table, key, last).put(table, key, Vec::new()),
    })
}

fn holders(ledger: &Ledger, digest: ContentId) -> Result<usize, Refusal> {
    Ok(ledger.scan(HOLDS, Scan { prefix: digest.to_string(), ..Scan::default() })?.len())
}

/// Its entries, unless another list has the same, or they are held.
fn own_content(ledger: &Ledger, list: &PublishedList) -> Result<Option<ContentId>, Refusal> {
    let is_shared = all(ledger)?.iter().any(|it| it.digest == list.digest && it.name != list.name);
    Ok((!is_shared && holders(ledger, list.digest)? == 0).then_some(list.digest))
}

fn unknown(ledger: &Ledger, name: &str) -> Refusal {
    let all = all(ledger).unwrap_or_default();
    let of_one_file = all.iter().find(|it| it.name == format!("{name}_{}", it.kind.name()));
    let meant = of_one_file
        .map(|it| &*it.name)
        .or_else(|| tallyproof_question::nearest(name, all.iter().map(|it| &*it.name)));
    let hint = meant.map_or(String::new(), |it| format!("; did you mean `{it}`?"));
    Refusal::not_found(format!("no list is named `{name}`{hint}"))
}
