//! Brings a keepsake's rows back into the ledger.
//!
//! A write or a deletion comes back if the ledger does not know of it. A row that the keepsake does not
//! know of stands, except that a token's secret ends as soon as either side says.

use std::collections::{BTreeMap, HashSet};

use jiff::Timestamp;
use tallyproof_api::token::Token;
use tallyproof_ledger::{Change, Ledger, Revision, Row, Scan, Table};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, BARS, DECLARED, DEFINITIONS, DNS_NAMES, InRestore, QUESTIONS, REGAINED,
    RETENTION, SUCCESSORS, TOKEN_NAMES, TOKENS,
};

use super::logging;
use crate::bars::Barred;
use crate::clones::successors;
use crate::relay_addresses;
use crate::restore::done_since::DoneSince;
use crate::restore::keepsake::{Contents, KeptRow};
use crate::restore::knowledge::{Knowledge, Moment, Regained};
use crate::restore::loss::Loss;

/// Adds what follows for a monitor's other rows when this row of its definition gets that value.
pub type Redefine = fn(&Ledger, Change, &Row, &[u8]) -> Result<Change, Refusal>;

pub struct Merge<'a> {
    redefine_monitor: Redefine,
    ledger: &'a Ledger,
    kept: &'a Contents,
    regained: Regained,
    /// The ledger knows the keepsake's changes up to this revision of the keepsake's.
    known_here: Revision,
    /// The keepsake knows the ledger's changes up to this revision of the ledger's.
    known_there: Revision,
    /// The later revisions at which the ledger only got back what the keepsake knows too.
    also_known_there: HashSet<Revision>,
}

/// A row as the ledger has it, and as the keepsake does.
type Sides<'a> = (Option<Row>, Option<&'a KeptRow>);

impl<'a> Merge<'a> {
    /// `parted_at` stands in for the last revision that both know, if they have no term in common.
    pub fn new(
        ledger: &'a Ledger,
        kept: &'a Contents,
        parted_at: Revision,
        redefine_monitor: Redefine,
    ) -> Result<Self, Refusal> {
        let (here, there) = (Knowledge::of(ledger)?, kept.knowledge());
        let mut also_known_there = HashSet::new();
        for row in ledger.scan(REGAINED, Scan::default())? {
            let Regained { made_at, learned } = tables::decode(&row)?;
            if made_at < kept.made_at && learned.into_iter().all(|it| there.has(it)) {
                also_known_there.insert(row.revision);
            }
        }
        Ok(Self {
            redefine_monitor,
            ledger,
            kept,
            regained: Regained { made_at: kept.made_at, learned: there.beyond(&here) },
            known_here: here.reach_in(&kept.terms).unwrap_or(0),
            known_there: there.reach_in(&ledger.terms()?).unwrap_or(parted_at.min(kept.made_at.1)),
            also_known_there,
        })
    }

    /// Also returns what cannot come back.
    pub fn add_to(self, mut change: Change) -> Result<(Change, Vec<Loss>), Refusal> {
        let mut lost = Vec::from_iter(self.kept.owed.iter().filter(|it| it.row.is_none()).cloned());
        for declared in DECLARED {
            let table = declared.table;
            match declared.in_restore {
                InRestore::Kept if table == TOKENS => change = self.with_tokens(change)?,
                InRestore::Kept
                    if table == QUESTIONS && (self.kept.lacks_questions || self.owes(table)) =>
                {
                    lost.extend(self.lost_in(table, "named question")?)
                }
                // The restore may be meant to undo just that.
                InRestore::Kept
                    if table == RETENTION && (self.shortens_retention()? || self.owes(table)) =>
                {
                    lost.extend(self.lost_in(table, "ledger's setting")?)
                }
                InRestore::Kept => change = self.with_table(change, table)?,
                // They only add names to a warning that such a hunt has anyway.
                InRestore::KeptLatest(_) if table == tables::HUNT_FIRST_MATCHES => {
                    change = self.with_table(change, table)?
                }
                InRestore::KeptLatest(what) => {
                    change = self.with_table(change, table)?;
                    if self.kept.left_out.get(table.name()) > Some(&self.known_here) {
                        lost.push(Loss::of(format!("some {what}, which were too many to keep")));
                    }
                }
                InRestore::Named(noun) => lost.extend(self.lost_in(table, noun)?),
                _ => {}
            }
        }
        Ok((change.append(REGAINED, tables::encode(&self.regained)), lost))
    }

    fn lost_in(&self, table: Table, noun: &str) -> Result<Vec<Loss>, Refusal> {
        let (mut all, mut owed) = (self.sides(table)?, BTreeMap::new());
        for loss in &self.kept.owed {
            if let Some((_, key, _)) = loss.row.as_ref().filter(|it| it.0 == table.name()) {
                all.entry(key.clone()).or_default();
                owed.insert(key, loss.made_at);
            }
        }
        let own_past = Knowledge::new(&self.ledger.terms()?, &[]);
        let lose = |(key, sides): (String, Sides)| {
            let made_at = match owed.get(&key) {
                Some(&at) => at.is_none_or(|it| !own_past.has(it)).then_some(at)?,
                None => self.is_behind(table, &sides).then(|| {
                    let revision = sides.1.map_or(self.kept.made_at.1, |it| it.revision);
                    let term = self.kept.terms.iter().rfind(|it| it.first <= revision)?;
                    Some(Moment { term: term.id, revision })
                })?,
            };
            let what = format!("a change to the {noun} {key}");
            Some(Loss {
                what,
                row: Some((table.name().into(), key, sides.0.map(|it| it.revision))),
                made_at,
            })
        };
        Ok(all.into_iter().filter_map(lose).collect())
    }

    fn with_table(&self, mut change: Change, table: Table) -> Result<Change, Refusal> {
        let companions: Vec<_> = tables::with_fate(InRestore::KeptWith(table))
            .map(|it| self.sides(it).map(|sides| (it, sides)))
            .collect::<Result<_, _>>()?;
        let mut all = self.sides(table)?;
        all.retain(|_, sides| self.is_behind(table, sides));
        self.drop_those_settled_here(table, &mut all)?;
        for (key, sides) in &all {
            change = replace(change, table, key, sides);
            let value = sides.1.map(|it| it.value.bytes());
            if value != sides.0.as_ref().map(|it| &it.value[..]) {
                change = logging::row(change, table, key, value);
            }
            if let Some(value) = value.filter(|_| table == SUCCESSORS) {
                change = successors::regain(change, key, value);
            }
            for (companion, rows) in &companions {
                change = rows
                    .get(key)
                    .into_iter()
                    .fold(change, |all, it| replace(all, *companion, key, it));
            }
            if sides.1.is_none() || is_a_namesake(sides) {
                change = self.without_parts(change, table, key)?;
            } else if let Some((held, value)) = sides.0.as_ref().zip(value)
                && table == DEFINITIONS
            {
                change = (self.redefine_monitor)(self.ledger, change, held, value)?;
            }
        }
        Ok(change)
    }

    /// Drops the keys that people have deleted since the histories parted, and the DNS names of relays
    /// that they have given an address. Only the audit log shows those.
    fn drop_those_settled_here(
        &self,
        table: Table,
        all: &mut BTreeMap<String, Sides>,
    ) -> Result<(), Refusal> {
        let done = || DoneSince::read(self.ledger, self.known_there);
        if let Some(deletion) = logging::deletion_from(table) {
            done()?.subjects(deletion).for_each(|key| _ = all.remove(key));
        } else if table == DNS_NAMES {
            let done = done()?;
            all.retain(|key, _| !relay_addresses::was_given(&done, key));
        }
        Ok(())
    }

    /// A keepsake from an unfinished restore lacks what that did not bring back, and only names it.
    fn owes(&self, table: Table) -> bool {
        self.kept.owed.iter().filter_map(|it| it.row.as_ref()).any(|it| it.0 == table.name())
    }

    fn shortens_retention(&self) -> Result<bool, Refusal> {
        let period = |row: Option<&[u8]>| {
            row.and_then(|it| serde_json::from_slice(it).ok()).unwrap_or(u64::MAX)
        };
        Ok(self.sides(RETENTION)?.values().any(|(held, kept)| {
            period(kept.map(|it| it.value.bytes())) < period(held.as_ref().map(|it| &it.value[..]))
        }))
    }

    fn with_tokens(&self, mut change: Change) -> Result<Change, Refusal> {
        let sides = self.sides(TOKENS)?;
        let mut revoked = HashSet::new();
        for held in sides.values().filter_map(|it| it.0.as_ref()) {
            let Token { name, revoked_at, .. } = tables::decode(held)?;
            revoked.extend(revoked_at.map(|_| name));
        }
        let is_new_here = |table, key: &str| {
            self.ledger.get(table, key).map(|row| row.is_some_and(|it| !self.is_known_there(&it)))
        };
        let mut logged = revoked.clone();
        for (key, (held, kept)) in sides {
            let kept = kept.and_then(|it| serde_json::from_slice::<Token>(it.value.bytes()).ok());
            let token = match (&held, kept) {
                (_, None) => None,
                (Some(held), Some(kept)) => ended_sooner(tables::decode(held)?, &kept),
                // What was done to its name meanwhile was meant for this secret too.
                (None, Some(mut kept)) => {
                    if revoked.contains(&kept.name)
                        || is_new_here(BARS, &Barred::Token(&kept.name).row_key())?
                    {
                        kept.revoked_at.get_or_insert_with(tables::now);
                    } else if is_new_here(TOKEN_NAMES, &kept.name)? {
                        kept.expires_at = Some(Timestamp::UNIX_EPOCH);
                    }
                    Some(kept)
                }
            };
            if let Some(token) = token {
                // The first admin's secret is from the config, and has no dates.
                if held.is_none() && token.rotated_at.or(token.created_at).is_some() {
                    change = logging::secret(change, &token);
                }
                if token.revoked_at.is_some() && logged.insert(token.name.clone()) {
                    change = logging::revocation(change, &token.name);
                }
                change = change.expect(TOKENS, &key, held.map(|it| it.revision));
                change = change.put(TOKENS, &key, tables::encode(&token));
            }
        }
        Ok(change)
    }

    fn without_parts(
        &self,
        mut change: Change,
        whole: Table,
        key: &str,
    ) -> Result<Change, Refusal> {
        for table in tables::with_fate(InRestore::GoesWith(whole)) {
            let under = Scan { prefix: format!("{key}/"), ..Scan::default() };
            let rows = self.ledger.scan(table, under)?;
            change =
                rows.iter().fold(change.delete(table, key), |all, it| all.delete(table, &it.key));
        }
        Ok(change)
    }

    fn sides(&self, table: Table) -> Result<BTreeMap<String, Sides<'a>>, Refusal> {
        let held = self.ledger.scan(table, Scan::default())?.into_iter();
        let mut all = BTreeMap::from_iter(held.map(|row| (row.key.clone(), (Some(row), None))));
        for row in self.kept.rows.iter().filter(|it| it.table == table.name()) {
            all.entry(row.key.clone()).or_default().1 = Some(row);
        }
        Ok(all)
    }

    fn is_behind(&self, table: Table, (held, kept): &Sides) -> bool {
        let is_news = match kept {
            Some(kept) => kept.revision > self.known_here,
            None => self.kept.tables.iter().any(|it| it == table.name()),
        };
        is_news && held.as_ref().is_none_or(|it| self.is_known_there(it))
    }

    fn is_known_there(&self, held: &Row) -> bool {
        held.revision <= self.known_there || self.also_known_there.contains(&held.revision)
    }
}

/// Whether the rows have different IDs, as when a monitor was deleted and made again.
fn is_a_namesake((held, kept): &Sides) -> bool {
    let id =
        |json: &[u8]| serde_json::from_slice::<serde_json::Value>(json).ok()?.get("id").cloned();
    held.as_ref().zip(*kept).is_some_and(|(held, kept)| id(&held.value) != id(kept.value.bytes()))
}

/// It writes even an equal value, so that the row's revision shows that it has changed.
fn replace(change: Change, table: Table, key: &str, (held, kept): &Sides) -> Change {
    let change = change.expect(table, key, held.as_ref().map(|it| it.revision));
    match kept {
        Some(kept) => change.put(table, key, kept.value.bytes().to_vec()),
        None => change.delete(table, key),
    }
}

/// `old`, if `new` revokes it or cuts it short.
fn ended_sooner(old: Token, new: &Token) -> Option<Token> {
    let expires_at = old.expires_at.into_iter().chain(new.expires_at).min();
    let revoked_at = old.revoked_at.or(new.revoked_at);
    ((expires_at, revoked_at) != (old.expires_at, old.revoked_at)).then_some(Token {
        expires_at,
        revoked_at,
        ..old
    })
}
