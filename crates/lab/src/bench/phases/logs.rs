//! Reads each answer's times from the logs of this machine's queriers.

use std::{collections::HashMap, fs};

use anyhow::{Context, Result};
use tallyproof_protocol::Timeline;

use crate::{Lab, manifest::State};

#[derive(Clone, Copy)]
pub(super) struct Logged {
    pub timeline: Timeline,
    /// When the querier that swept had verified the answer and signed its evidence.
    pub collected_unix_ms: u64,
    /// When the querier that was asked had saved it.
    pub answered_unix_ms: u64,
}

/// By the answer's ID.
pub(super) fn read(lab: &Lab) -> Result<HashMap<String, Logged>> {
    let mut text = String::new();
    for querier in lab.manifest()?.queriers.iter().filter(|it| it.state != State::Elsewhere) {
        let path = lab.dir().join(format!("logs/{}.log", querier.name));
        let log = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        text += &String::from_utf8_lossy(&log);
    }
    let answered = HashMap::<_, _>::from_iter(events(&text, "answered").map(|it| (it.0, it.1)));
    let join = |(id, collected_unix_ms, fields): (&str, u64, &str)| {
        let timeline = serde_json::from_str(fields.strip_prefix("timeline=")?).ok()?;
        Some((
            id.into(),
            Logged { timeline, collected_unix_ms, answered_unix_ms: *answered.get(id)? },
        ))
    };
    Ok(events(&text, "collected").filter_map(join).collect())
}

/// The ID, the time and the other fields of each line with this message.
fn events<'a>(log: &'a str, message: &str) -> impl Iterator<Item = (&'a str, u64, &'a str)> {
    let marker = format!(": {message} id=");
    log.lines().filter_map(move |line| {
        let (start, fields) = line.split_once(&marker)?;
        let at: jiff::Timestamp = start.split_whitespace().next()?.parse().ok()?;
        let (id, others) = fields.split_once(' ')?;
        Some((id, at.as_millisecond() as u64, others))
    })
}
