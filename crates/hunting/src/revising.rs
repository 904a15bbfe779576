//! What a hunt with `until_no` is to ask, with the lists and indicators as they are now.

use std::collections::BTreeSet;

use tallyproof_hunts::{Revised, Terms};
use tallyproof_ledger::{Change, Ledger};
use tallyproof_monitors::family;
use tallyproof_protocol::wire::Definitions;
use tallyproof_published::{indicators, lists};
use tallyproof_question::Question;
use tallyproof_serving::refusal::{Ground, Refusal};
use tallyproof_sketch::ListVersion;
use tallyproof_tables as tables;

use super::stored::Definition;

pub const OUTGROWN: &str = "Its advisory has gained a list that does not fit in its question, so it will \
    not close by itself. Start a hunt with the question that `tallyproof list check` prints.";

pub struct Wanted {
    /// With the families that it follows.
    hunt: Definition,
    pub asks: Revised,
    /// Whether `asks` leaves out a list of such a family, for want of room.
    pub is_outgrown: bool,
}

impl Wanted {
    pub fn by(ledger: &Ledger, hunt: &Definition) -> Result<Self, Refusal> {
        let mut hunt = hunt.clone();
        if hunt.follows.is_none() && !hunt.lists().is_empty() {
            hunt.note_families(&lists::all(ledger)?);
        }
        let wider = asking(ledger, &hunt, &family::question(ledger, hunt.follower())?)?;
        let is_outgrown = wider.is_none();
        let asks = match wider {
            Some(wider) => wider,
            None => {
                asking(ledger, &hunt, hunt.follower().expression)?.unwrap_or_else(|| asked(&hunt))
            }
        };
        Ok(Self { hunt, asks, is_outgrown })
    }

    pub fn is_news(&self) -> bool {
        self.asks != asked(&self.hunt)
    }

    /// Saves it in the definition, and has hosts keep its lists in place of those that they replace.
    pub fn change(&self, ledger: &Ledger) -> Result<Change, Refusal> {
        let only_in = |some: &[ListVersion], others: &[ListVersion]| {
            let is_own = |it: &&ListVersion| others.iter().all(|other| other.digest != it.digest);
            Vec::from_iter(some.iter().filter(is_own).cloned())
        };
        let Self { hunt, asks, .. } = self;
        let (id, old) = (hunt.id().to_string(), hunt.lists());
        let change = lists::release(ledger, Change::new(), &id, &only_in(old, &asks.lists))?;
        let change = lists::hold(ledger, change, &id, &only_in(&asks.lists, old))?;
        // Not `write`, by which a restore would take the hunt for lost.
        let row = tables::encode(&Definition { revised: Some(asks.clone()), ..hunt.clone() });
        Ok(change.put(tables::HUNTS, &hunt.name, row))
    }
}

fn asked(Definition { terms, tags, revised, .. }: &Definition) -> Revised {
    revised.clone().unwrap_or_else(|| Revised {
        expression: terms.expression.clone(),
        lists: terms.lists.clone(),
        tags: tags.clone(),
    })
}

/// With this `where`. `None` if hosts could not be asked that.
fn asking(ledger: &Ledger, hunt: &Definition, text: &str) -> Result<Option<Revised>, Refusal> {
    let held = asked(hunt);
    let mut terms = Terms { expression: text.into(), ..hunt.terms.clone() };
    let Ok(questions) = terms.texts().map(Question::compile).collect::<Result<Vec<_>, _>>() else {
        return Ok(None);
    };
    let names = BTreeSet::from_iter(questions.iter().flat_map(Question::lists));
    let lists = names.into_iter().map(|name| newest(ledger, name, &held.lists));
    terms.lists = lists.collect::<Result<_, _>>()?;

    // Without an indicator that it names, no host could answer again. So the no's stand.
    let in_force = definitions(ledger, &terms)?;
    let keys = |it| ["indicators", "indicator_scans"].map(|fact| Question::keys_of(it, fact));
    let mut named = questions.iter().flat_map(keys).flatten().flatten();
    let has_all = named.all(|it| in_force.0.contains_key(it));
    let tags = if has_all { terms.tags(&in_force) } else { held.tags };
    let fits = terms.pack(&tags).is_some();
    Ok(fits.then_some(Revised { expression: terms.expression, lists: terms.lists, tags }))
}

/// One that is withdrawn, or has the same entries, stays as it was.
fn newest(ledger: &Ledger, name: &str, held: &[ListVersion]) -> Result<ListVersion, Refusal> {
    match (lists::named(ledger, name), held.iter().find(|it| it.name == name)) {
        (Ok(it), Some(held)) if it.digest == held.digest => Ok(held.clone()),
        (Ok(it), _) => Ok(ListVersion { name: it.name, version: it.version, digest: it.digest }),
        (Err(Refusal { ground: Ground::NotFound, .. }), Some(held)) => Ok(held.clone()),
        (Err(refusal), _) => Err(refusal),
    }
}

/// The indicators in force, if the hunt may read any.
pub fn definitions(ledger: &Ledger, terms: &Terms) -> Result<Definitions, Refusal> {
    let may_read = terms.texts().any(|it| it.contains("indicator"));
    let all = if may_read { indicators::in_force(ledger)? } else { Vec::new() };
    Ok(Definitions(all.into_iter().map(|it| (it.name, it.definition.digest())).collect()))
}
