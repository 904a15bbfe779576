//! Holding each reply up against the truth.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use tallyproof::client::{Client, Reply};
use tallyproof_registry::Registry;
use tallyproof_sketch::{Answer, Evidence, NamedRelay, Status};

use super::{load::Asked, sabotage::Blow};
use crate::{
    Lab,
    larkspur::{Fleet, Profile},
};

#[derive(Default, Serialize)]
pub(super) struct Outcome {
    pub at_s: f64,
    pub wait_s: f64,
    #[serde(rename = "where")]
    pub expression: String,
    /// Among the hosts that were online.
    pub truth: u64,
    /// An answer's status, or `unsaved` if it is verified but not saved, or `no_reply`.
    pub status: String,
    pub reason: Option<String>,
    pub count: Option<u64>,
    pub interval: Option<[u64; 2]>,
    pub exact: bool,
    pub witnesses: usize,
    pub named_relays: Vec<NamedRelay>,
    /// A promise that this answer broke. Sampling error is not one.
    pub wrong: Option<String>,
}

impl Outcome {
    pub fn is_hit(&self) -> bool {
        self.status == "verified"
    }

    pub fn is_within_15_percent(&self) -> bool {
        self.count.is_some_and(|count| count.abs_diff(self.truth) * 100 <= self.truth * 15)
    }
}

pub(super) fn judge_all(
    lab: &Lab,
    fleet: &Fleet,
    blow: &Blow,
    asked: Vec<Asked>,
) -> Result<Vec<Outcome>> {
    let client = lab.client()?;
    let registry = Registry::from_signed_json(&client.get("/v1/fleet")?.success()?.body)?;
    let hosts = fleet.hosts.iter().map(|host| (host.name(), host)).collect();
    let judge = Judge { client, registry, fleet, hosts, blow };
    // Few threads, so that no querier mistakes this for overload.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build()?;
    Ok(pool.install(|| asked.into_par_iter().map(|asked| judge.judge(asked)).collect()))
}

struct Judge<'a> {
    client: Client,
    registry: Registry,
    fleet: &'a Fleet,
    hosts: HashMap<String, &'a Profile>,
    blow: &'a Blow,
}

impl Judge<'_> {
    fn judge(&self, asked: Asked) -> Outcome {
        let mut outcome = Outcome {
            at_s: asked.at.as_secs_f64(),
            wait_s: asked.wait.as_secs_f64(),
            expression: asked.probe.condition.to_string(),
            truth: self.truth(&asked) as u64,
            status: "no_reply".into(),
            ..Outcome::default()
        };
        let reply = match &asked.reply {
            Ok(reply) => reply,
            Err(error) => return Outcome { reason: Some(format!("{error:#}")), ..outcome },
        };
        let fields = reply.json::<serde_json::Value>().unwrap_or_default();
        outcome.status = fields["status"].as_str().unwrap_or("no_reply").into();
        outcome.reason = fields["reason"].as_str().map(Into::into);
        if reply.status != 200 {
            return outcome;
        }
        let answer = match reply.json::<Answer>() {
            Ok(answer) => answer,
            Err(error) => return Outcome { wrong: Some(format!("{error:#}")), ..outcome },
        };
        if answer.status == Status::Verified && !answer.saved {
            outcome.status = "unsaved".into();
        }
        let wrong = self.check(&asked, reply, &answer).err().map(|error| format!("{error:#}"));
        let Answer { count, interval, exact, witnesses, named_relays, .. } = answer;
        Outcome { count, interval, exact, witnesses, named_relays, wrong, ..outcome }
    }

    fn truth(&self, Asked { probe, at, .. }: &Asked) -> usize {
        if self.blow.offline_stores.is_empty() || *at < self.blow.at {
            return probe.truth;
        }
        let online = |host: &&Profile| !self.blow.offline_stores.contains(&host.store);
        self.fleet.hosts.iter().filter(online).filter(|host| probe.condition.holds(host)).count()
    }

    fn check(&self, Asked { probe, .. }: &Asked, reply: &Reply, answer: &Answer) -> Result<()> {
        ensure!(answer.expression == probe.condition.to_string(), "it answers another question");
        for host in &answer.hosts {
            let matches = self.hosts.get(host).is_some_and(|host| probe.condition.holds(host));
            ensure!(matches, "it lists {host}, which does not match");
        }
        let (count, listed) = (answer.count.unwrap_or(0), answer.hosts.len() as u64);
        ensure!(!answer.exact || count == listed, "it is exact at {count}, but lists {listed}");
        for NamedRelay { relay, proven, .. } in &answer.named_relays {
            ensure!(!proven || self.blow.hostile.contains(relay), "it convicts honest {relay}");
        }
        if answer.saved {
            let read =
                |part| self.client.get(&format!("/v1/queries/{}{part}", answer.id))?.success();
            ensure!(read("")?.body == reply.body, "it reads back changed");
            let proven = Evidence::from_json(&read("/evidence")?.body)?.verify(&self.registry)?;
            let agrees = (proven.count, proven.status) == (answer.count, answer.status);
            ensure!(agrees, "its evidence shows {:?}, {:?}", proven.count, proven.status);
        }
        Ok(())
    }
}
