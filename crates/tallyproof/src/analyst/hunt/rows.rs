//! A hunt's rows: exporting them, and checking their signatures offline.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use tallyproof_api::client::Client;
use tallyproof_api::figures::{number, plural};
use tallyproof_api::hunts::Hunt;
use tallyproof_files as files;
use tallyproof_hunts::{Row, RowState, Terms};
use tallyproof_registry::{Bytes, Registry};

use crate::analyst::terminal::{DIM, GREEN, YELLOW, harmless, paint, with_progress, wrap};

/// At 64 KiB each, these still fit a reply.
const ROWS_AT_ONCE: usize = 1000;

/// What some rows prove.
#[derive(Serialize)]
pub struct Proven {
    hunt: Terms,
    /// The hosts whose signatures on that `where` are valid.
    signed: Vec<String>,
    /// The same for each other `where`, which a hunt asks once its advisory has gained a list.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    other_questions: BTreeMap<String, Vec<String>>,
    /// How many other rows there are.
    unsigned: u64,
    fleet_key: Bytes<32>,
}

/// `route` is the hunt's. A file gets its name only once it is whole.
pub fn export(
    client: &Client,
    route: &str,
    output: Option<&Path>,
    fleet: Option<&Path>,
) -> Result<()> {
    let format = output.map_or(Some("jsonl"), |it| it.extension()?.to_str());
    let format = format
        .filter(|it| ["csv", "jsonl"].contains(it))
        .context("end the file's name in .csv or .jsonl")?;
    let hunt: Hunt = client.get(route)?.success()?.json()?;
    let matched = hunt.ever_matched as usize;
    let write = |to: &mut dyn Write| {
        (0..matched.max(1)).step_by(ROWS_AT_ONCE).try_for_each(|after| {
            let limit = ROWS_AT_ONCE.min(matched - after);
            let page =
                client.get(&format!("{route}/rows?format={format}&after={after}&limit={limit}"));
            let page = page?.success()?;
            ensure!(!page.is_out_of_date, "the queriers are out of touch, so rows may be missing");
            anyhow::Ok(to.write_all(&page.body)?)
        })
    };
    match output {
        None => write(&mut io::stdout().lock())?,
        Some(output) => {
            let partial = output.with_added_extension("partial");
            let mut file = File::create(&partial)
                .with_context(|| format!("cannot write {}", partial.display()))?;
            with_progress("Downloading", || write(&mut file))?;
            fs::rename(partial, output)?;
        }
    }
    if let Some(fleet) = fleet {
        files::write(fleet, &client.get("/v1/fleet")?.success()?.body)?;
    }
    eprintln!("{}", harmless(&hunt.headline));
    Ok(())
}

/// Whether a file begins with a hunt's row, and is not an answer's evidence.
pub fn are_in(file: &Path) -> bool {
    let first = |file| serde_json::Deserializer::from_reader(file).into_iter::<Row>().next();
    // A pipe can be read only once.
    file.is_file() && open(file).ok().and_then(first).is_some_and(|it| it.is_ok())
}

pub fn verify(file: &Path, registry: &Registry, fleet_key: Bytes<32>) -> Result<Proven> {
    let (mut hunt, mut hosts, mut listed) = (None, HashMap::new(), HashSet::new());
    let (mut questions, mut unsigned) = (BTreeMap::<_, Vec<_>>::new(), 0);
    for (number, row) in
        (1..).zip(serde_json::Deserializer::from_reader(open(file)?).into_iter::<Row>())
    {
        let row = row.with_context(|| format!("cannot read row {number}"))?;
        // A name may have been revoked, and given to another machine.
        let machine = (row.host.clone(), row.proof.as_ref().map(|it| it.agent));
        let earlier = hosts.insert(machine.clone(), row.state);
        let may_match_anew = earlier.is_none_or(|it| it == RowState::Cleared);
        ensure!(may_match_anew, "row {number} is a second one for {:?}", row.host);
        if let Some(terms) = row.verify(registry).map_err(|it| anyhow!("row {number}: {it}"))? {
            ensure!(
                hunt.get_or_insert_with(|| terms.clone()).is_same_hunt(terms),
                "row {number} is from another hunt"
            );
            if listed.insert((machine, terms.expression.clone())) {
                questions.entry(terms.expression.clone()).or_default().push(row.host);
            }
        } else {
            unsigned += 1;
        }
    }
    let hunt: Terms = hunt.context("no row is signed")?;
    let signed = questions.remove(&hunt.expression).unwrap_or_default();
    Ok(Proven { hunt, signed, other_questions: questions, unsigned, fleet_key })
}

fn open(file: &Path) -> io::Result<impl BufRead> {
    File::open(file).map(BufReader::new)
}

impl Proven {
    pub fn lines(&self) -> Vec<String> {
        let Self { hunt, signed, other_questions, unsigned, fleet_key } = self;
        let Terms { expression, select, started_s, .. } = hunt;
        let questions = || [(expression, signed)].into_iter().chain(other_questions);
        let hosts = HashSet::<_>::from_iter(questions().flat_map(|it| it.1));
        let hosts = plural(hosts.len() as u64, "host");
        let mut lines = vec![paint(GREEN, format!("Valid rows of a hunt: {hosts} signed a match"))];
        lines.push(format!("Fleet key: {fleet_key}"));
        if *unsigned > 0 {
            lines.push(paint(
                YELLOW,
                format!(
                    "{} more rows are not signed, and rest on the queriers' word.",
                    number(*unsigned)
                ),
            ));
        }
        lines.push(paint(DIM, "This cannot prove that no row was left out."));
        lines.push(format!(
            "\nStarted at {}",
            jiff::Timestamp::from_second(*started_s).unwrap_or_default()
        ));
        for (expression, signed) in questions() {
            lines.push(format!("where  {}", harmless(expression)));
            lines.extend(select.iter().map(|it| format!("select {}", harmless(it))));
            let names = Vec::from_iter(signed.iter().map(|it| harmless(it)));
            lines.extend(wrap("  ", names.iter().map(String::as_str)));
        }
        lines
    }
}
