//! Hosts and their facts, one JSON object a line.

mod seen;

use std::{
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, value::RawValue};
use tallyproof_question::{Host, SEEN};

const EXAMPLE: &str =
    r#"{"host": "s0017-pos-04", "store": "s0017", "region": "west", "facts": {"patch": "7.2"}}"#;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub host: String,
    pub store: String,
    pub region: String,
    /// A JSON object, kept as text because parsed facts take ten times the memory.
    pub facts: Box<RawValue>,
}

impl Entry {
    /// What this host's agent evaluates questions on.
    pub fn to_host(&self) -> Result<Host> {
        let mut facts: Map<_, _> = serde_json::from_str(self.facts.get())
            .with_context(|| format!("cannot read the facts of {}", self.host))?;
        let seen = facts.get_mut(SEEN).filter(|it| it.is_object()).map(Value::take);
        let host = Host::new(&self.host, &self.store, &self.region, facts);
        Ok(match seen {
            Some(seen) => host.with_record(Arc::new(seen::Listed(seen))),
            None => host,
        })
    }

    /// Whether both have the same host, store and region.
    pub fn same_labels(&self, other: &Self) -> bool {
        (&self.host, &self.store, &self.region) == (&other.host, &other.store, &other.region)
    }
}

pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path)
        .with_context(|| format!("cannot open the inventory {}", path.display()))?;
    parse(BufReader::new(file)).with_context(|| format!("bad inventory {}", path.display()))
}

pub fn write<'a>(entries: impl IntoIterator<Item = &'a Entry>, to: impl Write) -> Result<()> {
    let mut to = BufWriter::new(to);
    for entry in entries {
        serde_json::to_writer(&mut to, entry)?;
        to.write_all(b"\n")?;
    }
    Ok(to.flush()?)
}

fn parse(text: impl BufRead) -> Result<Vec<Entry>> {
    let (mut entries, mut first_lines) = (Vec::new(), HashMap::new());
    for (number, line) in (1..).zip(text.lines()) {
        let line = line.with_context(|| format!("line {number}"))?;
        if line.trim().is_empty() {
            continue;
        }
        let entry = parse_line(&line)
            .map_err(|error| anyhow!("line {number}: {error}. Write each host like {EXAMPLE}"))?;
        if let Some(first) = first_lines.insert(entry.host.clone(), number) {
            bail!("line {number}: host {:?} is also on line {first}. List it once", entry.host);
        }
        entries.push(entry);
    }
    Ok(entries)
}

fn parse_line(line: &str) -> Result<Entry> {
    // The parser sees one line at a time, so its own line number is always 1.
    let plain = |error: serde_json::Error| anyhow!(error.to_string().replace("line 1 ", ""));
    let entry: Entry = serde_json::from_str(line).map_err(plain)?;
    ensure!(!entry.host.is_empty() && !entry.store.is_empty(), "`host` or `store` is empty");
    ensure!(entry.facts.get().starts_with('{'), "`facts` is not an object");
    serde_json::from_str::<serde_json::Value>(entry.facts.get()).map_err(plain)?;
    Ok(entry)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_line_is_named_by_its_number() {
        let no_store = r#"{"host": "a", "region": "west", "facts": {}}"#;
        let list = r#"{"host": "a", "store": "s", "region": "west", "facts": []}"#;
        for (bad, why) in [("{", "EOF"), (no_store, "`store`"), (list, "object"), (EXAMPLE, "also")]
        {
            let error = parse(format!("{EXAMPLE}\n\n{bad}\n").as_bytes()).unwrap_err().to_string();
            assert!(error.starts_with("line 3: ") && error.contains(why), "{error}");
        }
    }
}
