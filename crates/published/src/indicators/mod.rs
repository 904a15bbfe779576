//! Published indicators in the ledger.
//!
//! A name is never used twice, and what it looks for never changes, so a saved answer means one
//! thing. Only a restore frees a name, and sweeps' tags keep hosts from answering by its older rule.

mod questions;

use std::time::Duration;

use tallyproof_api::indicators::{Act, Published};
use tallyproof_indicators::{Definition, Indicator, MAX_INDICATORS, MAX_LIST_BYTES, scanner};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_serving::blocking::run_blocking;
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, INDICATOR_DEFINITIONS, INDICATOR_VERSION, INDICATORS, once,
};
use tokio::sync::Semaphore;

pub use self::questions::{are_read_by, check, scanned, warning};

/// The time allowed for compiling rules. The scanner is killed 2 s later, which leaves time to save
/// and to reply within 5 s.
const COMPILE_WITHIN: Duration = Duration::from_secs(1);
const VERSION_KEY: &str = "version";
const RACED: &str = "another indicator changed at the same moment: try again";

/// Oldest first.
pub fn in_force(ledger: &Ledger) -> Result<Vec<Indicator>, Refusal> {
    let mut all: Vec<Published> = tables::all(ledger, INDICATORS)?;
    all.retain(|it| it.withdrawn.is_none());
    all.sort_by_key(|it| it.published.version);
    let defined = |Published { name, .. }| {
        let definition = tables::get(ledger, INDICATOR_DEFINITIONS, &name)?.ok_or_else(|| {
            Refusal::unavailable(format!("the indicator {name} has no definition yet"))
        })?;
        Ok(Indicator { name, definition })
    };
    all.into_iter().map(defined).collect()
}

pub fn any_was_published(ledger: &Ledger) -> bool {
    ledger.get(INDICATOR_VERSION, VERSION_KEY).is_ok_and(|row| row.is_some())
}

/// Returns the indicator, and whether it is new. A repeat with the same definition changes nothing.
pub async fn publish(
    ledger: &Ledger,
    by: &str,
    (name, description): (String, String),
    mut definition: Definition,
) -> Result<(Published, bool), Refusal> {
    definition.hashes.iter_mut().for_each(|hash| hash.make_ascii_lowercase());
    definition.check().map_err(|error| Refusal::bad_request(error.to_string()))?;
    let rules = compile(&definition).await?;
    let (change, published) = next_version(ledger, by).await?;
    let (mut all, digest): (Vec<Published>, _) =
        (tables::all(ledger, INDICATORS)?, definition.digest());
    match all.iter().find(|it| it.name == name) {
        Some(same) if same.digest == digest && same.withdrawn.is_none() => {
            return Ok((same.clone(), false));
        }
        Some(Published { published: Act { by, at, .. }, .. }) => {
            return Err(Refusal::conflict(format!(
                "the user {by} published {name} at {at}, and a name is used only once, so that answers \
                 about it mean one thing: choose another"
            )));
        }
        None => all.retain(|it| it.withdrawn.is_none()),
    }
    let bytes = definition.bytes();
    if all.len() >= MAX_INDICATORS
        || all.iter().map(|it| it.bytes).sum::<usize>() + bytes > MAX_LIST_BYTES
    {
        return Err(Refusal::conflict(format!(
            "hosts scan for at most {MAX_INDICATORS} indicators, of {} KiB in all: withdraw some",
            MAX_LIST_BYTES >> 10
        )));
    }
    let change =
        tables::also_audited(change, by, "indicator.publish", &format!("{name} ({digest})"));
    let row = Published {
        expression: format!("{}[{name:?}]", questions::VERDICTS),
        name,
        description,
        rules,
        hash_count: definition.hashes.len(),
        path_count: definition.paths.len(),
        bytes,
        digest,
        published,
        withdrawn: None,
    };
    let change = change.put(INDICATOR_DEFINITIONS, &row.name, tables::encode(&definition));
    let change = change.put(INDICATORS, &row.name, tables::encode(&row));
    once::will_reply(once::Success::Created, &row);
    tables::commit(ledger, change, RACED).await?;
    Ok((row, true))
}

pub async fn withdraw(ledger: &Ledger, by: &str, name: &str) -> Result<(), Refusal> {
    let (change, act) = next_version(ledger, by).await?;
    let mut row = named(ledger, name)?;
    if row.withdrawn.replace(act).is_some() {
        return Ok(());
    }
    let change = tables::also_audited(change, by, "indicator.withdraw", name);
    tables::commit(ledger, change.put(INDICATORS, name, tables::encode(&row)), RACED).await
}

/// Reads the local copy, so the caller should sync the ledger first.
pub fn named(ledger: &Ledger, name: &str) -> Result<Published, Refusal> {
    tables::get(ledger, INDICATORS, name)?
        .ok_or_else(|| Refusal::not_found(format!("no indicator is named {name}")))
}

/// Starts a change that conflicts with any concurrent change to the indicators. Versions follow the
/// clock, so that a version made after a restore is still newer than any that agents hold.
async fn next_version(ledger: &Ledger, by: &str) -> Result<(Change, Act), Refusal> {
    ledger.sync(ledger_deadline()).await?;
    let (row, at) = (ledger.get(INDICATOR_VERSION, VERSION_KEY)?, tables::now());
    let last: u32 = row.as_ref().map(tables::decode).transpose()?.unwrap_or(0);
    let version = (last + 1).max((ledger.agreed_time_ms() / 1000).try_into().unwrap_or(0));
    let change = Change::new()
        .expect(INDICATOR_VERSION, VERSION_KEY, row.map(|row| row.revision))
        .put(INDICATOR_VERSION, VERSION_KEY, tables::encode(&version));
    Ok((change, Act { by: by.into(), at, version }))
}

/// Compiles the YARA rules and returns their names. It uses the agents' engine, in a separate
/// process, so that a bad rule cannot crash the querier.
async fn compile(definition: &Definition) -> Result<Vec<String>, Refusal> {
    static TURN: Semaphore = Semaphore::const_new(1);
    if !definition.has_rules() {
        return Ok(Vec::new());
    }
    let (source, turn) = (definition.yara.clone(), TURN.acquire().await);
    run_blocking(move || (scanner::compile(&source, COMPILE_WITHIN), turn).0)
        .await
        .map_err(|error| Refusal::unavailable(format!("cannot check the rules here: {error:#}")))?
        .map_err(|complaint| Refusal::bad_request(format!("fix the YARA rules: {}", complaint.0)))
}
