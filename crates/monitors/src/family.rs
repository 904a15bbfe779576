//! A monitor or a hunt of an advisory follows that advisory's lists as they are now. See journal/bugs/r4-monitor-follows-its-advisory.md.
//!
//! A question is about a whole family of lists if it has the tests that `list check` makes of them, joined
//! by `||`. Each check then adds the tests that the family has gained, such as for its first hash.

use std::collections::BTreeSet;
use std::ops::Range;

use jiff::Timestamp;
use tallyproof_api::lists::{PublishedList, is_named_after, tests_of};
use tallyproof_ledger::Ledger;
use tallyproof_published::lists;
use tallyproof_question::list::ListKind;
use tallyproof_question::{LIBRARIES, SYSTEM_PACKAGES};
use tallyproof_serving::refusal::Refusal;

use super::stored::Definition;

/// A question that is asked again and again.
#[derive(Clone, Copy)]
pub struct Follower<'a> {
    pub expression: &'a str,
    /// What [`covered`] gave.
    pub follows: Option<&'a BTreeSet<String>>,
    pub set_at: Timestamp,
}

impl Definition {
    pub fn follower(&self) -> Follower<'_> {
        let Self { expression, follows, set_at, .. } = self;
        Follower { expression, follows: follows.as_ref(), set_at: *set_at }
    }
}

impl<'a> Follower<'a> {
    fn families(self) -> impl Iterator<Item = &'a String> {
        self.follows.into_iter().flatten()
    }
}

/// The question that it is to ask next.
pub fn question(ledger: &Ledger, follower: Follower) -> Result<String, Refusal> {
    Ok(match follower.families().next() {
        None => follower.expression.into(),
        Some(_) => widened(follower, &lists::all(ledger)?, |_| Vec::new()),
    })
}

/// The most that it could ask once the list `name` has been published, whatever that holds. That may be too
/// long to compile, so its own question follows, and each test that it could make of that list.
pub fn questions_with(follower: Follower, lists: &[PublishedList], name: &str) -> Vec<String> {
    let known = lists.iter().find(|it| it.name == name).map(|it| it.kind);
    let tests = |family: &str| -> Vec<_> {
        let fits =
            |&kind: &_| is_named_after(family, name, kind) && known.is_none_or(|it| it == kind);
        ListKind::ALL.into_iter().filter(fits).flat_map(|kind| any_tests(name, kind)).collect()
    };
    let mut questions = vec![widened(follower, lists, tests), follower.expression.into()];
    questions.dedup();
    questions.extend(follower.families().flat_map(|it| tests(it)));
    questions
}

/// The lists of the family that it follows, if `name` could be among them.
pub fn kin_of<'a>(
    name: &'a str,
    follower: Follower<'a>,
    lists: &'a [PublishedList],
) -> impl Iterator<Item = &'a PublishedList> {
    let fits = move |it: &&String| ListKind::ALL.iter().any(|&kind| is_named_after(it, name, kind));
    follower.families().filter(fits).flat_map(|family| members(family, lists))
}

/// The families that its question is about: those that it covered when it was set, and those
/// that it followed `before`, if it still has the same tests of them. `None` if it reads no list.
pub fn covered(
    Follower { expression, set_at, .. }: Follower,
    before: Option<Follower>,
    lists: &[PublishedList],
) -> Option<BTreeSet<String>> {
    let is_covered = |family: &&str| {
        let Some(run) = Run::find(expression, family, lists) else { return false };
        // Of a monitor that an earlier release set, only times tell what the family has gained since.
        let is_later = |it: &PublishedList| {
            let is_read = any_tests(&it.name, it.kind).iter().any(|it| run.tests.contains(it));
            it.published_at > set_at && (it.version == 1 || is_read)
        };
        let was_followed = |old: Follower| {
            let follows = old.follows.cloned().or_else(|| covered(old, None, lists));
            follows.is_some_and(|it| it.contains(*family))
                && Run::find(old.expression, family, lists).is_some_and(|it| it.tests == run.tests)
        };
        members(family, lists)
            .all(|it| is_later(it) || it.tests().iter().all(|it| run.tests.contains(it)))
            || before.is_some_and(was_followed)
    };
    let families = BTreeSet::from_iter(lists.iter().map(family_of));
    expression
        .contains("lists")
        .then(|| families.into_iter().filter(is_covered).map(Into::into).collect())
}

fn widened(
    follower: Follower,
    lists: &[PublishedList],
    more: impl Fn(&str) -> Vec<String>,
) -> String {
    let mut question = follower.expression.to_owned();
    for family in follower.families() {
        let Some(Run { tests, last }) = Run::find(&question, family, lists) else { continue };
        let all = members(family, lists).flat_map(PublishedList::tests).chain(more(family));
        let gained = Vec::from_iter(&BTreeSet::from_iter(all) - &tests);
        if !gained.is_empty() {
            let wider = format!("({} || {})", &question[last.clone()], gained.join(" || "));
            question.replace_range(last, &wider);
        }
    }
    question
}

/// Earlier releases saved no family, and named lists after their file.
fn family_of(list: &PublishedList) -> &str {
    let by_name = || list.name.strip_suffix(list.kind.name())?.strip_suffix('_');
    list.family.as_deref().or_else(by_name).unwrap_or(&list.name)
}

/// By names alone, as for `list check`.
fn members<'a>(
    family: &'a str,
    lists: &'a [PublishedList],
) -> impl Iterator<Item = &'a PublishedList> {
    lists.iter().filter(move |it| is_named_after(family, &it.name, it.kind))
}

/// Those that any version of such a list can need.
fn any_tests(name: &str, kind: ListKind) -> Vec<String> {
    tests_of(name, kind, &[LIBRARIES, SYSTEM_PACKAGES])
}

/// A question's tests of one family, if `||` is all that stands between them.
struct Run {
    tests: BTreeSet<String>,
    last: Range<usize>,
}

impl Run {
    fn find(question: &str, family: &str, lists: &[PublishedList]) -> Option<Self> {
        let tests = members(family, lists).flat_map(|it| any_tests(&it.name, it.kind));
        let mut found = Vec::from_iter(tests.filter_map(|it| Some((place_of(&it, question)?, it))));
        found.sort_by_key(|it| it.0.start);
        let is_or = |between: &str| between.replace(['(', ')'], "").trim() == "||";
        let is_run =
            found.windows(2).all(|it| question.get(it[0].0.end..it[1].0.start).is_some_and(is_or));
        let last = found.last().filter(|_| is_run)?.0.clone();
        Some(Self { tests: found.into_iter().map(|it| it.1).collect(), last })
    }
}

/// Where the question has this test, however it is spaced.
fn place_of(test: &str, question: &str) -> Option<Range<usize>> {
    let is_in_a_name = |it: char| it.is_alphanumeric() || matches!(it, '_' | '.');
    let mut starts = question.match_indices(test.split('.').next()?).map(|it| it.0);
    starts.find_map(|start| {
        let mut rest = &question[start..];
        for letter in test.chars().filter(|it| !it.is_whitespace()) {
            rest = rest.trim_start().strip_prefix(letter)?;
        }
        (!question[..start].ends_with(is_in_a_name)).then(|| start..question.len() - rest.len())
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tallyproof_api::token::{Role, Token};
    use tallyproof_question::Question;

    use super::*;

    const ADDRESSES: &str = "seen.connections.exists(c, c.remote_address in lists.aa_addresses)";
    const DOMAINS: &str = "seen.domains.exists(d, d.name in lists.aa_domains)";
    const HASHES: &str = "seen.processes.exists(p, p.sha256 in lists.aa_hashes)";

    /// Each was published a second after the last.
    fn advisory(kinds: &[&str]) -> Vec<PublishedList> {
        let list = |(at, kind)| {
            json!({
                "name": format!("aa_{kind}"), "kind": kind, "family": "aa", "version": 1, "size": 1,
                "digest": tallyproof_registry::Bytes([0; 16]), "bytes": 1, "other_hashes": 0,
                "publisher": "", "owner": "", "description": "", "looked_for_in": [LIBRARIES],
                "published_at": Timestamp::from_second(at).unwrap(),
            })
        };
        serde_json::from_value((0..).zip(kinds).map(list).collect()).unwrap()
    }

    fn set(question: &str, before: Option<&Definition>, lists: &[PublishedList]) -> Definition {
        let new = serde_json::from_value(json!({ "where": question })).unwrap();
        let monitor = Definition::new("m", &new, &Token::new("a".into(), Role::Admin), before);
        Definition {
            follows: covered(monitor.follower(), before.map(Definition::follower), lists),
            ..monitor
        }
    }

    fn asks(monitor: &Definition, lists: &[PublishedList]) -> String {
        widened(monitor.follower(), lists, |_| Vec::new())
    }

    #[test]
    fn only_a_question_about_all_of_an_advisory_gains_its_new_kinds() {
        let all = advisory(&["addresses", "domains", "hashes"]);
        let after_revision = |question: &str| asks(&set(question, None, &all[..2]), &all);
        assert_eq!(
            after_revision(&format!("region == 'é' && ({DOMAINS}\n  ||{ADDRESSES})")),
            format!("region == 'é' && ({DOMAINS}\n  ||({ADDRESSES} || {HASHES}))")
        );
        assert!(
            after_revision(&format!("{ADDRESSES} || {DOMAINS}").replace(", ", ","))
                .contains(HASHES)
        );
        for other in [
            DOMAINS.into(),
            format!("{ADDRESSES} && {DOMAINS}"),
            format!("{ADDRESSES} || my.{DOMAINS}"),
        ] {
            assert_eq!(after_revision(&other), other);
        }
    }

    #[test]
    fn a_monitor_reads_its_lists_though_its_wider_question_is_too_long() {
        let all = advisory(&["addresses", "hashes"]);
        let monitor =
            set(&format!("host != '{}' && {ADDRESSES}", "x".repeat(680)), None, &all[..1]);
        assert!(Question::compile(&asks(&monitor, &all)).is_err());
        for name in ["aa", "aa_addresses", "aa_domains", "aa_hashes", "other"] {
            let questions = questions_with(monitor.follower(), &all, name);
            let mut compiled = questions.iter().flat_map(|it| Question::compile(it));
            assert_eq!(compiled.any(|it| it.lists().contains(&name.into())), name != "other");
        }
    }

    #[test]
    fn a_list_of_libraries_that_gains_a_systems_package_is_looked_up_in_both() {
        let mut lists = advisory(&["packages"]);
        let monitor = set("libraries.exists(p, p in lists.aa_packages)", None, &lists);
        lists[0].looked_for_in.push(SYSTEM_PACKAGES.into());
        assert_eq!(asks(&monitor, &lists), format!("({})", lists[0].tests().join(" || ")));
    }

    #[test]
    fn a_monitor_follows_its_advisory_when_it_is_set_again_or_an_earlier_release_set_it() {
        let all = advisory(&["addresses", "hashes"]);
        let first = set(ADDRESSES, None, &all[..1]);
        let older = Definition { follows: None, set_at: Timestamp::UNIX_EPOCH, ..first.clone() };
        assert_eq!(covered(older.follower(), None, &all), first.follows);
        for before in [first, older] {
            let again = set(&format!("store == 's' && {ADDRESSES}"), Some(&before), &all);
            assert!(asks(&again, &all).contains(HASHES));
        }
        assert_eq!(asks(&set(ADDRESSES, None, &all), &all), ADDRESSES);
    }

    #[test]
    // Known bug (degraded): journal/bugs/r4-long-monitor-stops-as-its-advisory-grows.md
    #[should_panic(expected = "outgrew a question")]
    fn a_long_monitor_can_still_be_asked_once_its_advisory_gains_a_list() {
        let all = advisory(&["addresses", "hashes"]);
        let can_be_asked = |bytes, lists| {
            let question = format!("host != '{}' && {ADDRESSES}", "x".repeat(bytes));
            Question::compile(&asks(&set(&question, None, &all[..1]), lists)).is_ok()
        };
        assert!(can_be_asked(680, &all[..1]) && can_be_asked(100, &all));
        assert!(can_be_asked(680, &all), "outgrew a question");
    }
}
