//! What a bundle's signatures bear out.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use tallyproof_api::figures::plural;
use tallyproof_api::hunt_statement::{SignedMatch, SignedStatement, Statement};
use tallyproof_hunts::Terms;
use tallyproof_registry::{Bytes, Registry};
use tallyproof_sketch::Evidence;

use super::bundle::{Bundle, Packed, SavedAnswer};
use crate::analyst::trust::{Signer, Verified};

#[derive(Serialize)]
pub struct Checked {
    #[serde(skip)]
    pub bundle: Bundle,
    #[serde(skip)]
    pub first_key: Bytes<32>,
    /// In the bundle's order.
    pub answers: Vec<Verified>,
    pub hunts: Vec<CheckedHunt>,
}

#[derive(Serialize)]
pub struct CheckedHunt {
    pub statement: Statement,
    #[serde(flatten)]
    pub signer: Signer,
}

impl Checked {
    pub fn new(bundle: Bundle, given: Option<Bytes<32>>) -> Result<Self> {
        let answers = check_answers(&bundle, given)?;
        let hunts = (1..).zip(&bundle.hunts).map(|(number, hunt)| {
            CheckedHunt::new(hunt, given).with_context(|| format!("hunt {number}"))
        });
        let hunts: Vec<_> = hunts.collect::<Result<_>>()?;

        let mut ids = HashSet::new();
        ensure!(answers.iter().all(|it| ids.insert(it.answer.id)), "an answer is there twice");
        let mut signers =
            answers.iter().map(|it| it.signer).chain(hunts.iter().map(|it| it.signer));
        let first_key = signers.next().context("the report has no answer and no hunt")?.first_key;
        // Or one real answer would lend its key to forged ones.
        ensure!(signers.all(|it| it.first_key == first_key), "its parts are of different fleets");
        Ok(Self { bundle, first_key, answers, hunts })
    }

    /// Such as "2 answers and 1 hunt".
    pub fn contents(&self) -> String {
        let kinds = [(self.answers.len(), "answer"), (self.hunts.len(), "hunt")];
        let kinds = kinds.into_iter().filter(|&(count, _)| count > 0);
        Vec::from_iter(kinds.map(|(count, noun)| plural(count as u64, noun))).join(" and ")
    }

    /// Each key that signed a part, once. It is retired if any part shows that.
    pub fn signers(&self) -> Vec<Signer> {
        let mut signers = BTreeMap::new();
        let of_hunts = self.hunts.iter().map(|it| it.signer);
        for it in self.answers.iter().map(|it| it.signer).chain(of_hunts) {
            signers.entry(it.signed_by.0).or_insert(it).signer_retired |= it.signer_retired;
        }
        signers.into_values().collect()
    }
}

/// Reads each registry once, and drops it when its answers are checked.
fn check_answers(bundle: &Bundle, given: Option<Bytes<32>>) -> Result<Vec<Verified>> {
    let mut by_registry = HashMap::<_, Vec<_>>::new();
    for (number, answer) in (1_usize..).zip(&bundle.answers) {
        by_registry.entry(answer.registry).or_default().push((number, answer));
    }
    let read = |answers: &[(usize, &SavedAnswer)]| {
        let json =
            bundle.registries.get(answers[0].1.registry).context("its registry is missing")?;
        anyhow::Ok(match answers {
            [(_, only)] => Evidence::read_registry(&json.unpack()?, &only.evidence.unpack()?)?,
            // An extract would misname the hosts of any answer but its own.
            _ => Registry::from_signed_json(&json.unpack()?)?,
        })
    };
    let check_all = |answers: &Vec<(usize, &SavedAnswer)>| {
        let registry = read(answers).with_context(|| format!("answer {}", answers[0].0))?;
        let check = |&(number, answer)| {
            let verified = check_answer(answer, &registry, given);
            Ok((number, verified.with_context(|| format!("answer {number}"))?))
        };
        answers.iter().map(check).collect::<Result<Vec<_>>>()
    };
    let checked: Vec<_> =
        by_registry.par_iter().map(|it| check_all(it.1)).collect::<Result<_>>()?;
    Ok(BTreeMap::from_iter(checked.into_iter().flatten()).into_values().collect())
}

fn check_answer(
    answer: &SavedAnswer,
    registry: &Registry,
    given: Option<Bytes<32>>,
) -> Result<Verified> {
    let evidence = answer.evidence.unpack()?;
    let verified = Verified::check(&evidence, registry, given)?;
    match &answer.late {
        Some(late) => verified.with_late(&late.unpack()?, &evidence, registry),
        None => Ok(verified),
    }
}

impl CheckedHunt {
    fn new(packed: &Packed, given: Option<Bytes<32>>) -> Result<Self> {
        let statement = serde_json::from_slice::<SignedStatement>(&packed.unpack()?)?.open()?;
        let signer = Signer::check(statement.keys(), statement.keys().in_force().key, given)?;
        let terms: Terms = serde_json::from_value(statement.terms.clone())?;
        let shown = &statement.hunt.summary;
        ensure!(
            (&terms.expression, &terms.select, terms.since_s, terms.started_s, &terms.lists)
                == (
                    &shown.expression,
                    &shown.select,
                    shown.since_s,
                    shown.started_at.as_second(),
                    &statement.hunt.lists
                ),
            "its hosts were asked another question"
        );
        let (signed, mut agents) =
            (statement.findings.iter().flat_map(|it| &it.signed), HashSet::new());
        for SignedMatch { host, agent, key, value, signature, asked, lists, .. } in signed {
            ensure!(agents.insert(*agent), "{host:?} has signed twice");
            let terms = Terms {
                expression: asked.as_ref().unwrap_or(&terms.expression).clone(),
                lists: lists.as_ref().unwrap_or(&terms.lists).clone(),
                ..terms.clone()
            };
            let is_valid = key.verify(&terms.signed_bytes(*agent, value), signature);
            ensure!(is_valid, "{host:?} did not sign this match with this value");
        }
        ensure!(
            agents.len() as u64 <= statement.hunt.ever_matched,
            "more hosts signed than it counts"
        );
        Ok(Self { statement, signer })
    }
}
