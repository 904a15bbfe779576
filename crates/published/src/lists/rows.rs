//! Published lists: their rows in the ledger. `content` keeps their entries, and hands them to hosts.
//!
//! A row has a list's newest version, and outlasts its withdrawal so that no number is used twice.
//! The audit log has every version. A restore can still repeat a number, so hosts go by the digest.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tallyproof_api::lists::{NamedList, NewList, Publication, PublishedList, contents};
use tallyproof_ledger::{Change, Changed, Ledger, Scan, Table};
use tallyproof_membership::restore::mark::awaits_row;
use tallyproof_protocol::content::{ContentId, id_of};
use tallyproof_question::list::{self, Encoded, List, ListKind};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::callers;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::ListVersion;
use tallyproof_tables as tables;
use tallyproof_tables::{LISTS, once};
use tokio::sync::Mutex;

use crate::content;

/// One row, which every change to a list expects and replaces, since lists share the room on hosts,
/// and may share their entries.
const LAST_CHANGE: (Table, &str) = (tables::LIST_CHANGES, "last");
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

/// A list to publish, with its entries as hosts hold them.
struct Prepared {
    name: String,
    new: NewList,
    encoded: Encoded,
    digest: ContentId,
    other_hashes: u64,
    looked_for_in: Vec<String>,
}

/// The name of a file of lists.
#[derive(Clone, Copy)]
pub struct Family<'a> {
    pub name: &'a str,
    /// Whether the caller says that the lists which have no family are of this one.
    pub adopts: bool,
}

/// Publishes all of these lists or none. The same entries again make no new version.
///
/// `may_change` is given each name, and the owner of any list that has had it. `reply` makes the
/// request's reply, which is saved with the change. `family` is the lists' file, if any.
pub async fn publish<T: Serialize>(
    ledger: &Ledger,
    by: &str,
    family: Option<Family<'_>>,
    lists: Vec<NamedList>,
    may_change: impl Fn(&str, Option<&str>) -> Result<(), Refusal>,
    reply: impl Fn(Vec<Publication>) -> T,
) -> Result<(once::Success, T), Refusal> {
    let prepare_all = || lists.into_iter().map(prepare).collect::<Result<Vec<_>, _>>();
    let lists = run_blocking(prepare_all).await?;
    change(ledger, || {
        let (mut change, mut published, mut added) = (None, Vec::new(), Vec::new());
        for prepared in &lists {
            let old: Option<Row> = tables::get(ledger, LISTS, &prepared.name)?;
            may_change(&prepared.name, old.as_ref().map(|it| &*it.list.owner))?;
            let family = family.unwrap_or(Family { name: &prepared.name, adopts: false });
            let list = prepared.after(old.as_ref(), by, family)?;
            let is_new = old.as_ref().is_none_or(|it| it.list.version != list.version);
            if old.is_none_or(|it| it.list != list) || awaits_row(ledger, LISTS, &list.name)? {
                change = Some(with_version(change.unwrap_or_default(), by, &list));
            }
            added.extend(is_new.then_some(&prepared.encoded.bytes[..]));
            published.push(Publication { list: list.into(), is_new });
        }
        let is_replaced = |it: &PublishedList| lists.iter().any(|new| new.name == it.name);
        let mut freed = own_content(ledger, is_replaced)?;
        freed.retain(|digest| lists.iter().all(|new| new.digest != *digest));
        let change = change.map(|it| content::replace(ledger, it, &freed, &added)).transpose()?;
        let status = if added.is_empty() { once::Success::Done } else { once::Success::Created };
        let body = reply(published);
        once::will_reply(status, &body);
        Ok((change, (status, body)))
    })
    .await
}

/// Withdraws every list in force that `is_meant`, or none. If there is none, `name` must have been one.
pub async fn withdraw(
    ledger: &Ledger,
    by: &str,
    name: &str,
    is_meant: impl Fn(&PublishedList) -> bool,
    may_change: impl Fn(&str, Option<&str>) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    change(ledger, || {
        let (lists, mut change) =
            (Vec::from_iter(all(ledger)?.into_iter().filter(&is_meant)), Change::new());
        if lists.is_empty() {
            return ledger
                .get(LISTS, name)?
                .map(|_| (None, ()))
                .ok_or_else(|| unknown(ledger, name));
        }
        for list in lists {
            if list.is_unclaimed_by(name) {
                return Err(unclaimed(&list, name));
            }
            may_change(&list.name, Some(&list.owner))?;
            let row = Row { list, withdrawn: Some((by.into(), tables::now())) };
            change = tables::also_audited(change, by, "list.withdraw", &row.list.name);
            change = change.put(LISTS, &row.list.name, tables::encode(&row));
        }
        let freed = own_content(ledger, &is_meant)?;
        Ok((Some(content::replace(ledger, change, &freed, &[])?), ()))
    })
    .await
}

impl Prepared {
    /// The list as it is once this is published.
    fn after(
        &self,
        old: Option<&Row>,
        by: &str,
        Family { name: family, adopts }: Family<'_>,
    ) -> Result<PublishedList, Refusal> {
        let Self { name, new: NewList { kind, description, owner, reading, .. }, encoded, .. } =
            self;
        let in_force = old.filter(|it| it.withdrawn.is_none()).map(|it| &it.list);
        if let Some(other) = in_force.map(|it| it.kind).filter(|it| it != kind) {
            return Err(Refusal::conflict(format!(
                "the existing {name} is a list of {}, and questions rely on that: choose another name, or withdraw it first",
                other.name()
            )));
        }
        if in_force.is_some_and(|it| !it.goes_by(family)) {
            return Err(Refusal::conflict(format!(
                "the existing {name} was published apart from {family}, and would be replaced: choose another name, or withdraw it first"
            )));
        }
        let same = in_force.filter(|it| it.digest == self.digest);
        let unclaimed_list = in_force.filter(|it| it.is_unclaimed_by(family));
        if let Some(list) = unclaimed_list.filter(|_| !adopts && same.is_none()) {
            return Err(unclaimed(list, family));
        }
        let mut list = same.cloned().unwrap_or_else(|| PublishedList {
            name: name.into(),
            kind: *kind,
            size: encoded.size as u64,
            version: old.map_or(1, |it| it.list.version + 1),
            digest: self.digest,
            bytes: encoded.bytes.len() as u64,
            other_hashes: self.other_hashes,
            looked_for_in: self.looked_for_in.clone(),
            publisher: by.into(),
            published_at: tables::now(),
            owner: in_force.map_or(by, |it| &it.owner).into(),
            description: in_force.map_or("", |it| &it.description).into(),
            family: in_force.map_or(Some(family.into()), |it| it.family.clone()),
            reading: in_force.and_then(|it| it.reading.clone()),
        });
        if adopts {
            list.family.get_or_insert(family.into());
        }
        list.reading = reading.clone().or(list.reading).filter(|it| *it != Default::default());
        list.owner = owner.clone().unwrap_or(list.owner);
        list.description = description.clone().unwrap_or(list.description);
        Ok(list)
    }
}

fn unclaimed(PublishedList { name, .. }: &PublishedList, family: &str) -> Refusal {
    Refusal::conflict(format!(
        "an earlier release published {name}, and did not record whether with {family} or apart \
         from it: if it is of that file, publish the file once with `--adopt`, and otherwise choose \
         another name; to withdraw it, give its own name"
    ))
}

fn with_version(change: Change, by: &str, list: &PublishedList) -> Change {
    let PublishedList { name, version, digest, owner, .. } = list;
    let contents = contents(list.kind, list.size);
    let subject = format!("{name} (version {version}, {contents}, {digest}, owner {owner})");
    let row = tables::encode(&Row { list: list.clone(), withdrawn: None });
    tables::also_audited(change, by, "list.publish", &subject).put(LISTS, name, row)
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
            Err(Refusal::not_found(format!("the user {by} withdrew the list `{name}` at {at}")))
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

fn prepare(NamedList { name, list: mut new }: NamedList) -> Result<Prepared, Refusal> {
    if new.description.as_ref().is_some_and(|it| it.len() > MAX_DESCRIPTION_BYTES) {
        return Err(Refusal::bad_request(format!(
            "a description may have {MAX_DESCRIPTION_BYTES} bytes"
        )));
    }
    if new.reading.iter().flat_map(|it| &it.column).any(|it| it.len() > MAX_DESCRIPTION_BYTES) {
        return Err(Refusal::bad_request(format!(
            "a column's name may have {MAX_DESCRIPTION_BYTES} bytes"
        )));
    }
    let (kind, entries) = (new.kind, std::mem::take(&mut new.entries));
    if entries.is_empty() {
        // A feed that comes back empty is more often broken than cured.
        return Err(Refusal::bad_request(
            "a list needs an entry, or every host would say no: to end one, withdraw it",
        ));
    }
    let encoded =
        list::encode(kind, &entries).map_err(|it| Refusal::bad_request(it.to_string()))?;
    let hashes = List::open(&encoded.bytes).filter(|_| kind == ListKind::Hashes);
    let others = hashes.into_iter().flat_map(List::entries).filter(|it| it.len() != SHA256_DIGITS);
    let (digest, other_hashes) = (id_of(&encoded.bytes), others.count() as u64);
    let facts = List::open(&encoded.bytes).into_iter().flat_map(List::looked_for_in);
    let looked_for_in = facts.map(Into::into).collect();
    Ok(Prepared { name, new, encoded, digest, other_hashes, looked_for_in })
}

/// Makes any change that `decide` works out from the lists, as they are when it is made.
async fn change<T>(
    ledger: &Ledger,
    decide: impl Fn() -> Result<(Option<Change>, T), Refusal>,
) -> Result<T, Refusal> {
    static TURN: Mutex<()> = Mutex::const_new(());
    let busy = || Refusal::unavailable("too many lists are changing at once: try again");
    let _turn =
        tokio::time::timeout_at(ledger_deadline().into(), TURN.lock()).await.map_err(|_| busy())?;
    let (table, key) = LAST_CHANGE;
    for _ in 0..ATTEMPTS {
        ledger.sync(ledger_deadline()).await?;
        let last = ledger.get(table, key)?.map(|row| row.revision);
        let (change, outcome) = decide()?;
        let Some(change) = change else { return Ok(outcome) };
        callers::count_change()?;
        let change = change.expect(table, key, last).put(table, key, Vec::new());
        if once::commit(ledger, change).await? != Changed::Conflict {
            return Ok(outcome);
        }
    }
    Err(busy())
}

/// The entries of the lists that are `going`, unless another list has the same, or they are held.
fn own_content(
    ledger: &Ledger,
    going: impl Fn(&PublishedList) -> bool,
) -> Result<Vec<ContentId>, Refusal> {
    let (going, staying): (Vec<_>, Vec<_>) = all(ledger)?.into_iter().partition(going);
    let mut own = Vec::new();
    for PublishedList { digest, .. } in going {
        if staying.iter().all(|it| it.digest != digest) && holders(ledger, digest)? == 0 {
            own.push(digest);
        }
    }
    Ok(own)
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
        change = change.put(tables::LIST_HOLDS, &format!("{}/{holder}", it.digest), Vec::new());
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
    let (mut change, mut unused) = (in_turn(ledger, change, versions)?, Vec::new());
    for &ListVersion { digest, .. } in versions {
        if holders(ledger, digest)? <= 1 && all(ledger)?.iter().all(|it| it.digest != digest) {
            unused.push(digest);
        }
        change = change.delete(tables::LIST_HOLDS, &format!("{digest}/{holder}"));
    }
    content::replace(ledger, change, &unused, &[])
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
    Ok(ledger
        .scan(tables::LIST_HOLDS, Scan { prefix: digest.to_string(), ..Scan::default() })?
        .len())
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn c2_domains(entry: &str) -> Prepared {
        let list = json!({"name": "c2_domains", "list": {"kind": "domains", "entries": [entry]}});
        prepare(serde_json::from_value(list).unwrap()).unwrap()
    }

    /// As a release stored it that knew neither families nor readings.
    fn old_row() -> Row {
        let list = c2_domains("a.test").after(None, "ann", Family { name: "x", adopts: false });
        let mut row = json!({"list": list.unwrap(), "withdrawn": null});
        row["list"].as_object_mut().unwrap().retain(|key, _| key != "family" && key != "reading");
        serde_json::from_value(row).unwrap()
    }

    #[test]
    fn a_list_of_no_known_family_is_replaced_only_under_its_own_name_until_it_is_adopted() {
        let publish = |old: &Row, entry, name, adopts| {
            let list = c2_domains(entry).after(Some(old), "ann", Family { name, adopts });
            list.map(|list| Row { list, withdrawn: None })
        };
        assert!(publish(&old_row(), "b.test", "c2", false).is_err());
        assert!(publish(&old_row(), "a.test", "c2", false).is_ok());
        let corrected = publish(&old_row(), "b.test", "c2_domains", false).unwrap();
        let adopted = publish(&corrected, "c.test", "c2", true).unwrap();
        assert_eq!(publish(&adopted, "d.test", "c2", false).unwrap().list.version, 4);
    }

    #[tokio::test]
    async fn a_list_of_no_known_family_is_withdrawn_only_under_its_own_name() {
        let rows = Change::default().put(LISTS, "c2_domains", tables::encode(&old_row()));
        let dir = tempfile::tempdir().unwrap();
        let ledger = tallyproof_serving::testing::lone_ledger(dir.path(), rows).await;
        for (name, left) in [("c2", 1), ("c2_domains", 0)] {
            let outcome =
                withdraw(&ledger, "ann", name, |it| it.goes_by(name), |_, _| Ok(())).await;
            assert_eq!((outcome.is_ok(), all(&ledger).unwrap().len()), (left == 0, left));
        }
    }
}
