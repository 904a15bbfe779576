//! Checks each reply against the truth.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::OnceLock,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyproof_api::client::{Client, Reply};
use tallyproof_api::hosts::HostPage;
use tallyproof_registry::Registry;
use tallyproof_sketch::{Answer, Evidence, NamedRelay, Status};

use super::{
    counts::{Claim, Flaw, Sample},
    fault_plan::FaultPlan,
    groups::{self, GroupTally},
    load::{Asked, Due},
    truth::{History, Truth},
};
use crate::{
    Lab,
    larkspur::store_name,
    summary::{Case, Damaged, Fate, Hearing},
};

#[derive(Default, Serialize)]
pub(super) struct Outcome {
    pub at_s: f64,
    pub wait_s: f64,
    pub in_burst: bool,
    pub census: bool,
    pub group_by: Option<String>,
    #[serde(rename = "where")]
    pub expression: String,
    /// Hosts that matched and ran from the question until its reply.
    pub truth: u64,
    /// `truth`, plus the hosts that matched and ran for only part of that time.
    pub truth_at_most: u64,
    /// An answer's status, or `unsaved` if it is verified but not saved, or `no_reply`.
    pub status: String,
    pub reason: Option<String>,
    pub count: Option<u64>,
    pub estimate: Option<u64>,
    pub interval: Option<[u64; 2]>,
    pub exact: bool,
    /// Whether the answer lists every running match, and nothing else.
    pub exactly_right: bool,
    pub unheard_count: Option<u64>,
    pub witnesses: usize,
    pub evidence_bytes: usize,
    pub groups: GroupTally,
    pub named_relays: Vec<NamedRelay>,
    /// The promise that this answer broke, if any. Sampling error does not count as one.
    pub wrong: Option<String>,
    #[serde(skip)]
    pub sample: Option<Sample>,
    pub is_under_faults: bool,
    /// Empty unless the answer was saved, with its list of unheard hosts.
    pub hearing: Hearing,
}

impl Outcome {
    pub fn is_hit(&self) -> bool {
        self.status == "verified"
    }

    pub fn fate(&self) -> Fate<'_> {
        let Self { ref status, wait_s, is_under_faults, ref hearing, .. } = *self;
        Fate { status, wait_s, is_wrong: self.wrong.is_some(), is_under_faults, hearing }
    }

    pub fn bounds(&self) -> [u64; 2] {
        [self.truth, self.truth_at_most]
    }
}

/// What an answer says of the hosts that it could not count.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Uncounted {
    unheard_count: Option<u64>,
    unheard_hosts: Vec<String>,
    unheard_stores: Vec<String>,
    silent_hosts: Vec<String>,
    switched_off: u64,
}

#[derive(Deserialize)]
struct HostList {
    hosts: Vec<String>,
}

pub(super) fn judge_all(
    lab: &Lab,
    history: &History,
    faults: &FaultPlan,
    asked: Vec<Asked>,
) -> Result<Vec<Outcome>> {
    let client = lab.client()?;
    let registry = Registry::from_signed_json(&client.get("/v1/fleet")?.success()?.body)?;
    let ids = history.fleet.hosts.iter().map(|host| host.name()).zip(0..).collect();
    let judge = Judge { client, registry, history, ids, faults, switched_off: OnceLock::new() };
    // Use few threads, so that these reads do not overload a querier.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build()?;
    Ok(pool.install(|| asked.into_par_iter().map(|asked| judge.judge(asked)).collect()))
}

struct Judge<'a> {
    client: Client,
    registry: Registry,
    history: &'a History<'a>,
    ids: HashMap<String, usize>,
    faults: &'a FaultPlan,
    /// The switched-off hosts, fetched when an answer first reports any.
    switched_off: OnceLock<Result<Vec<String>, String>>,
}

impl Judge<'_> {
    fn judge(&self, Asked { due, wait, reply }: Asked) -> Outcome {
        let in_flight = due.at..due.at + wait;
        let truth = self.history.truth(&due.probe.condition, in_flight.clone());
        let [least, most] = truth.bounds();
        let mut outcome = Outcome {
            at_s: due.at.as_secs_f64(),
            wait_s: wait.as_secs_f64(),
            in_burst: due.in_burst,
            census: due.census,
            group_by: due.options().group_by,
            expression: due.probe.condition.to_string(),
            truth: least,
            truth_at_most: most,
            status: "no_reply".into(),
            is_under_faults: !self.faults.description.is_empty()
                && self.history.damaged(&in_flight) == Damaged::Earlier,
            ..Outcome::default()
        };
        let reply = match reply {
            Ok(reply) => reply,
            Err(error) => return Outcome { reason: Some(format!("{error:#}")), ..outcome },
        };
        let fields = reply.json::<serde_json::Value>().unwrap_or_default();
        outcome.status = fields["status"].as_str().unwrap_or("no_reply").into();
        outcome.reason = fields["reason"].as_str().map(Into::into);
        if reply.status == 200 {
            let checked = self.check((&due, &in_flight), &reply, &truth, &mut outcome);
            outcome.wrong = checked.err().map(|error| format!("{error:#}"));
        }
        outcome
    }

    /// Fills in `outcome`, and stops with an error at the first thing that is wrong.
    fn check(
        &self,
        (due, in_flight): (&Due, &Range<Duration>),
        reply: &Reply,
        truth: &Truth,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let (answer, uncounted) = (reply.json::<Answer>()?, reply.json::<Uncounted>()?);
        if answer.status == Status::Verified && !answer.saved {
            outcome.status = "unsaved".into();
        }
        (outcome.count, outcome.interval, outcome.exact) =
            (answer.count, answer.interval, answer.exact);
        (outcome.witnesses, outcome.unheard_count) = (answer.witnesses, uncounted.unheard_count);
        outcome.estimate = answer.estimate;
        outcome.named_relays.clone_from(&answer.named_relays);

        let is_same = answer.expression == outcome.expression && answer.options() == due.options();
        ensure!(is_same, "it answers another question");
        for NamedRelay { relay, proven, .. } in &answer.named_relays {
            ensure!(!proven || self.faults.hostile.contains(relay), "it convicts honest {relay}");
        }
        let claim = self.claim(&answer, uncounted)?;
        (outcome.exactly_right, outcome.sample) =
            (claim.is_exactly_right(truth), claim.sample(truth));
        // Exact groups are checked against the list of matches, which an unsaved answer may lack.
        let groups =
            due.group_by.filter(|_| claim.lists_all).map_or(Ok(GroupTally::default()), |by| {
                groups::judge((&answer, &claim), (self.history, truth), by, in_flight)
            });
        outcome.groups = groups.as_ref().copied().unwrap_or_default();
        self.check_count(&claim, truth)?;
        groups?;
        if answer.saved {
            ensure!(self.read(&answer, "")?.body == reply.body, "it reads back changed");
            let evidence = self.read(&answer, "/evidence")?.body;
            outcome.evidence_bytes = evidence.len();
            let evidence = Evidence::from_json(&evidence)?;
            outcome.hearing = self.hearing(&answer, &evidence, in_flight)?;
            let proven = evidence.verify(&self.registry)?;
            ensure!(proven.groups == answer.groups, "its evidence shows other groups");
            let agrees = (proven.count, proven.status) == (answer.count, answer.status);
            ensure!(agrees, "its evidence shows {:?}, {:?}", proven.count, proven.status);
        }
        Ok(())
    }

    fn hearing(
        &self,
        answer: &Answer,
        evidence: &Evidence,
        in_flight: &Range<Duration>,
    ) -> Result<Hearing> {
        let unheard: HashSet<_> = evidence.statement.hosts.silent().collect();
        let off = if answer.switched_off > 0 { self.switched_off()? } else { &[] };
        let off: HashSet<_> = off.iter().filter_map(|host| self.ids.get(host)).collect();
        Ok(self.faults.roll.call(&Case {
            answer,
            span_ms: self.history.span_ms(in_flight),
            damaged: self.history.damaged(in_flight),
            is_unheard: &|host| unheard.contains(&host),
            is_switched_off: &|host| off.contains(&host.index()),
        }))
    }

    fn check_count(&self, claim: &Claim, truth: &Truth) -> Result<()> {
        let (count, listed) = (claim.count, claim.listed.len() as u64);
        ensure!(!claim.lists_all || count == listed, "it counts {count}, but lists {listed}");
        let name = |host: usize| self.history.fleet.hosts[host].name();
        match claim.flaw(truth) {
            None => Ok(()),
            Some(Flaw::Lists(host)) => {
                bail!("it lists {}, which did not match or was not running", name(host))
            }
            Some(Flaw::Lacks(hosts)) => bail!(
                "it counts {count}, but lacks {} matches that it does not mention, such as {}",
                hosts.len(),
                name(hosts[0])
            ),
            Some(Flaw::Outside([least, most])) => {
                bail!("it counts {count}, where {least} to {most} hosts matched")
            }
        }
    }

    fn claim(&self, answer: &Answer, uncounted: Uncounted) -> Result<Claim> {
        let id = |host: &String| {
            self.ids.get(host).copied().with_context(|| format!("it lists unknown host {host}"))
        };
        let saved = |state| -> Result<_> {
            Ok(self.read(answer, &format!("/hosts?state={state}"))?.json::<HostList>()?.hosts)
        };
        let matches =
            if answer.saved && !answer.exact { &saved("matched")? } else { &answer.hosts };
        let listed: HashSet<_> = matches.iter().map(id).collect::<Result<_>>()?;
        ensure!(listed.len() == matches.len(), "it lists a host twice");
        ensure!(answer.error_share == 0.0, "it says that the question failed on some hosts");

        let (mut unheard, unheard_count) = (uncounted.unheard_hosts, uncounted.unheard_count);
        if answer.saved && unheard_count > Some(unheard.len() as u64) {
            unheard = saved("unheard")?;
            let saved = unheard.len() as u64;
            ensure!(unheard_count == Some(saved), "its saved list has {saved} unheard hosts");
        }
        let off = if uncounted.switched_off > 0 { self.switched_off()? } else { &[] };
        let named = [&unheard[..], &uncounted.silent_hosts, off];
        // A fleet that was already running may have enrolled hosts that we do not know.
        let mut excused: HashSet<_> = named.into_iter().flatten().flat_map(id).collect();
        if unheard_count.is_none() && !uncounted.unheard_stores.is_empty() {
            let is_dark = |store| uncounted.unheard_stores.contains(&store_name(store));
            let hosts = self.history.fleet.hosts.iter().zip(0..);
            excused.extend(hosts.filter(|(host, _)| is_dark(host.store)).map(|(_, id)| id));
        }
        Ok(Claim {
            verified: answer.status == Status::Verified,
            lists_all: answer.exact || answer.saved,
            is_sampled: !answer.exact,
            estimate: answer.estimate.unwrap_or(0),
            count: answer.count.unwrap_or(0),
            interval: answer.interval,
            listed,
            excused,
            unnamed: unheard_count.unwrap_or(0).saturating_sub(unheard.len() as u64),
            accounts_for_every_host: unheard_count.is_some(),
        })
    }

    /// Lists the switched-off hosts, which an answer only counts. The benchmark switches no host
    /// off or on, so the list at the end of the run is valid for every answer.
    fn switched_off(&self) -> Result<&[String]> {
        let fetch = || -> Result<_> {
            let (mut hosts, mut next) = (Vec::new(), Some(0));
            while let Some(from) = next {
                let path = format!("/v1/hosts?state=switched_off&limit=10000&from={from}");
                let page: HostPage = self.client.get(&path)?.success()?.json()?;
                hosts.extend(page.hosts.into_iter().map(|listed| listed.host));
                next = page.next;
            }
            Ok(hosts)
        };
        match self.switched_off.get_or_init(|| fetch().map_err(|error| format!("{error:#}"))) {
            Ok(hosts) => Ok(hosts),
            Err(error) => bail!("cannot list the hosts that are switched off: {error}"),
        }
    }

    fn read(&self, answer: &Answer, part: &str) -> Result<Reply> {
        self.client.get(&format!("/v1/queries/{}{part}", answer.id))?.success()
    }
}
