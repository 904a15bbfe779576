//! Facts whose values only some may see.
//!
//! A value leaves its host only as a group. So an answer is sensitive if its `group_by` reads a
//! sensitive fact. That is judged at each reading and is not saved, so marking a fact also covers
//! the answers from before.
//!
//! A `where` shows only one bit of a value, but enough of them spell it out. So asking one needs the
//! same right, unless an admin has made the fact searchable.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::{Map, Value};
use tallyproof_api::sensitive::first_read;
use tallyproof_api::token::Token;
use tallyproof_ledger::{Ledger, Scan};
use tallyproof_question::{Host, Question};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_sketch::Answer;
use tallyproof_tables as tables;
pub use tallyproof_tables::{MARKS, SEARCHABLE};

const DEFAULTS: [&str; 4] =
    ["processes.command", "autostarts.command", "osquery.*.cmdline", "osquery.*.command"];
const MAX_MARKS: usize = 256;
const MAX_PATH_BYTES: usize = 256;

/// The paths that a caller may not see.
pub struct Hidden(BTreeSet<String>);

/// The sensitive paths, in this querier's copy of the ledger.
pub fn list(ledger: &Ledger) -> Result<BTreeSet<String>, Refusal> {
    let mut paths = BTreeSet::from(DEFAULTS.map(String::from));
    for row in ledger.scan(MARKS, Scan::default())? {
        match tables::decode(&row)? {
            true => paths.insert(row.key),
            false => paths.remove(&row.key),
        };
    }
    Ok(paths)
}

/// Those of [`list`] that any analyst's `where` may read.
pub fn searchable(ledger: &Ledger) -> Result<BTreeSet<String>, Refusal> {
    Ok(ledger.scan(SEARCHABLE, Scan::default())?.into_iter().map(|row| row.key).collect())
}

pub async fn mark(ledger: &Ledger, by: &str, path: &str, searchable: bool) -> Result<(), Refusal> {
    check_path(path)?;
    ledger.sync(ledger_deadline()).await?;
    if list(ledger)?.iter().filter(|other| *other != path).count() >= MAX_MARKS {
        return Err(Refusal::conflict(format!("{MAX_MARKS} facts are sensitive: unmark some")));
    }
    let subject = if searchable { &format!("{path}, searchable") } else { path };
    let change = tables::audited(by, "fact.mark", subject).put(MARKS, path, tables::encode(&true));
    let change = match searchable {
        true => change.put(SEARCHABLE, path, Vec::new()),
        false => change.delete(SEARCHABLE, path),
    };
    tables::commit(ledger, change, "try again").await
}

pub async fn unmark(ledger: &Ledger, by: &str, path: &str) -> Result<(), Refusal> {
    ledger.sync(ledger_deadline()).await?;
    if !list(ledger)?.contains(path) {
        return Err(Refusal::not_found("no fact is marked as sensitive under exactly this path"));
    }
    let change = tables::audited(by, "fact.unmark", path).delete(SEARCHABLE, path);
    let change = match DEFAULTS.contains(&path) {
        true => change.put(MARKS, path, tables::encode(&false)),
        false => change.delete(MARKS, path),
    };
    tables::commit(ledger, change, "try again").await
}

/// Refuses a `where` that `token` may not ask. `catch_up` is awaited only if it reads a sensitive
/// fact, whose mark may just have changed at another querier.
pub async fn check_where(
    ledger: &Ledger,
    token: &Token,
    expression: &str,
    catch_up: impl Future<Output = ()>,
) -> Result<(), Refusal> {
    // An expression that does not compile is refused later, with what is wrong with it.
    let Ok(question) = Question::compile(expression) else { return Ok(()) };
    if !Hidden::from(ledger, token)?.0.iter().any(|path| question.reads_now_or_seen(path)) {
        return Ok(());
    }
    catch_up.await;
    check_question(ledger, token, &question)
}

/// Like [`check_where`], by this querier's copy as it is now.
pub fn check_question(ledger: &Ledger, token: &Token, question: &Question) -> Result<(), Refusal> {
    if token.may_see_sensitive() {
        return Ok(());
    }
    match list(ledger)?
        .difference(&searchable(ledger)?)
        .find(|path| question.reads_now_or_seen(path))
    {
        None => Ok(()),
        Some(path) => Err(Refusal::forbidden(format!(
            "the question reads `{path}`, which is sensitive: ask an admin for the right to see \
             such facts, or to make this one searchable"
        ))),
    }
}

/// The `group_by` of an answer or of its evidence, in any version.
pub fn group_by_of(json: &[u8]) -> Result<Option<String>, Refusal> {
    #[derive(Deserialize)]
    struct Grouped {
        group_by: Option<String>,
    }
    Ok(parse::<Grouped>(json)?.group_by)
}

impl Hidden {
    pub fn from(ledger: &Ledger, token: &Token) -> Result<Self, Refusal> {
        if token.may_see_sensitive() { Ok(BTreeSet::new()) } else { list(ledger) }.map(Self)
    }

    pub fn check(&self, group_by: &str) -> Result<(), Refusal> {
        match first_read(group_by, &self.0) {
            None => Ok(()),
            Some(path) => Err(Refusal::forbidden(format!(
                "`group_by` reads `{path}`, so its groups need the right to see sensitive facts: \
                 ask an admin"
            ))),
        }
    }

    /// A saved answer for a listing. One that is hidden has a warning in place of its groups.
    pub fn redact(&self, answer: &[u8]) -> Result<Vec<u8>, Refusal> {
        // Release 0.2.0 saved groups with this key, which only an `Answer` can read.
        let reserved = r#"{"$serde_json::private::"#;
        let answer = match str::from_utf8(answer).is_ok_and(|it| it.contains(reserved)) {
            true => &tables::encode(&parse::<Answer>(answer)?),
            false => answer,
        };
        let Some(Err(refusal)) = group_by_of(answer)?.map(|it| self.check(&it)) else {
            return Ok(answer.into());
        };
        let mut fields: Map<String, Value> = parse(answer)?;
        fields.retain(|name, _| !name.contains("groups"));
        let mut warnings =
            fields.get("warnings").and_then(Value::as_array).cloned().unwrap_or_default();
        warnings.insert(0, refusal.reason.into());
        fields.insert("warnings".into(), warnings.into());
        Ok(tables::encode(&fields))
    }
}

/// Refuses what could never match an expression, since such a mark would protect nothing.
fn check_path(path: &str) -> Result<(), Refusal> {
    let is_plain = |c: char| c.is_alphanumeric() || "-_/:@+".contains(c);
    let is_step = |step: &str| step == "*" || (!step.is_empty() && step.chars().all(is_plain));
    if path.len() > MAX_PATH_BYTES || !path.split('.').all(is_step) || path.starts_with('*') {
        return Err(Refusal::bad_request(
            "give a fact's name and then any members, with `*` for any one and nothing for a \
             list's items, as in `till.pin` or `osquery.*.cmdline`",
        ));
    }
    if Host::LABELS.contains(&path) {
        return Err(Refusal::bad_request("every reader sees labels, in the registry"));
    }
    Ok(())
}

/// Reads a saved answer, or a part of one.
pub fn parse<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, Refusal> {
    // serde's message could quote a value.
    serde_json::from_slice(json)
        .map_err(|_| Refusal::unavailable("cannot read a saved answer: upgrade this querier"))
}
