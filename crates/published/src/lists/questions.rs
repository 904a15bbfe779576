//! The versions of lists that a question is asked with, and what its answer says of them.

use std::collections::BTreeSet;

use tallyproof_api::figures::number;
use tallyproof_api::lists::{PublishedList, contents};
use tallyproof_ledger::Ledger;
use tallyproof_question::Question;
use tallyproof_question::list::{ListKind, ListUse, written_name};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_sketch::{Doubt, ListVersion, Warning};

const MAY_BE_OLD: &str = "This querier could not confirm that it knows the newest version of each \
    list. The answer names the versions that it used.";

pub struct Pinned {
    /// In order of name.
    lists: Vec<PublishedList>,
    pub warnings: Vec<Warning>,
}

fn names_in(questions: &[Question]) -> BTreeSet<&String> {
    questions.iter().flat_map(Question::lists).collect()
}

/// Refuses a question that reads a list which is not in force.
pub async fn check(ledger: &Ledger, question: &Question) -> Result<Pinned, Refusal> {
    let catch_up = async { ledger.sync(ledger_deadline()).await.is_ok() };
    Pinned::newest(ledger, std::slice::from_ref(question), catch_up).await
}

impl Pinned {
    /// `catch_up` says whether the ledger has been synced. It is awaited only if a list is read.
    pub async fn newest(
        ledger: &Ledger,
        questions: &[Question],
        catch_up: impl Future<Output = bool>,
    ) -> Result<Self, Refusal> {
        let names = names_in(questions);
        let is_current = names.is_empty() || catch_up.await;
        let refuse = |refusal: Refusal| match refusal.ground {
            Ground::NotFound if is_current => Refusal::bad_request(refusal.reason),
            Ground::NotFound => Refusal::not_ready(Some(
                "it is out of touch with the others, and knows no such list".into(),
            )),
            _ => refusal,
        };
        let lists = names.into_iter().map(|name| super::rows::named(ledger, name).map_err(refuse));
        let lists = lists.collect::<Result<Vec<_>, _>>()?;
        questions.iter().try_for_each(|it| refuse_other_hashes(it, &lists))?;
        let doubt =
            |it: ListUse<'_>| misfit(it.member?, lists.iter().find(|list| list.name == it.list)?);
        let doubts =
            BTreeSet::from_iter(questions.iter().flat_map(Question::list_uses).filter_map(doubt));
        let warnings = (doubts.into_iter().map(|it| Doubt::Wording.saying(it)))
            .chain((!is_current).then(|| Doubt::ListOutOfDate.saying(MAY_BE_OLD)))
            .collect();
        Ok(Self { lists, warnings })
    }

    pub fn versions(&self) -> Vec<ListVersion> {
        let version = |it: &PublishedList| ListVersion {
            name: it.name.clone(),
            version: it.version,
            digest: it.digest,
        };
        self.lists.iter().map(version).collect()
    }

    /// Says, for each list, what a host's no covers.
    pub fn sentences(&self) -> impl Iterator<Item = String> {
        self.lists.iter().map(|it| {
            format!(
                "`{}` is version {}, with {}, which {} published at {}.",
                written_name(&it.name),
                it.version,
                contents(it.kind, it.size),
                it.publisher,
                it.published_at
            )
        })
    }
}

/// Refuses a question that only looks for a SHA-256 in lists that have none. One that asks anything
/// else too can still find hosts, and gets a warning.
fn refuse_other_hashes(question: &Question, lists: &[PublishedList]) -> Result<(), Refusal> {
    let is_in_vain = |it: &ListUse<'_>| {
        let lacks_any = |list: &PublishedList| list.size > 0 && list.other_hashes == list.size;
        it.member == Some("sha256")
            && lists.iter().any(|list| list.name == it.list && lacks_any(list))
    };
    let uses = question.list_uses();
    match uses.first() {
        Some(first) if uses.iter().all(is_in_vain) && question.facts().count() == 1 => {
            Err(Refusal::bad_request(format!(
                "`{}` has no SHA-256, and hosts keep no other hash of their programs; scan for its \
                 entries with `tallyproof indicator publish --hashes`",
                written_name(first.list)
            )))
        }
        _ => Ok(()),
    }
}

/// A warning if a member of this name cannot be some of the list's entries.
fn misfit(member: &str, list: &PublishedList) -> Option<String> {
    let (name, kind) = (written_name(&list.name), list.kind);
    if kind == ListKind::Packages && member == "name" {
        return Some(format!(
            "`name` is in `{name}` whatever its version. To go by versions, look up the whole item, as in `libraries.exists(l, l in {name})`."
        ));
    }
    let needed = match member {
        "sha256" | "sha1" | "md5" => ListKind::Hashes,
        "remote_address" | "local_address" => ListKind::Addresses,
        "name" if kind != ListKind::Domains => ListKind::Text,
        _ => return None,
    };
    if kind != needed && kind != ListKind::Text {
        return Some(format!(
            "`{name}` holds {}, so `{member}` is unlikely to be in it on any host.",
            kind.name()
        ));
    }
    (member == "sha256" && list.other_hashes > 0).then(|| {
        format!(
            "`sha256` cannot equal {} of the {} in `{name}`, such as an MD5 or a SHA-1. Unless the list \
             also has those files' SHA-256, scan for them with `tallyproof indicator publish --hashes`.",
            number(list.other_hashes), contents(kind, list.size)
        )
    })
}
