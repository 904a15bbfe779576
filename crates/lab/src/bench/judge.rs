//! Reads back all that was saved of each reply, and brings it before the judge.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::OnceLock,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyproof_api::client::{Client, Reply};
use tallyproof_api::hosts::HostPage;
use tallyproof_registry::{AgentId, Registry, RelayId};
use tallyproof_sketch::{Answer, Evidence, NamedRelay, Status};

use super::{
    fault_plan::FaultPlan,
    load::{Asked, Due, Kind},
    truth::History,
};
use crate::{
    Lab,
    judge::{
        Case, Damaged, GroupTally, Hearing, Record, RollCall, Truth, estimates::Sample,
        is_scope_switched_off,
    },
    summary::{Fate, SCOPE_OFF},
};

#[derive(Default, Serialize)]
pub(super) struct Outcome {
    pub id: Option<String>,
    pub at_s: f64,
    pub wait_s: f64,
    /// Until the first progress with nine tenths of the hosts that should be running. `None` if the
    /// reply came first.
    pub progress_s: Option<f64>,
    pub waited_for: Option<tallyproof_sketch::WaitedFor>,
    pub kind: Kind,
    pub census: bool,
    pub group_by: Option<String>,
    #[serde(rename = "where")]
    pub expression: String,
    /// Hosts that matched and ran from the question until its reply.
    pub truth: u64,
    /// `truth`, plus the hosts that matched and ran for only part of that time.
    pub truth_at_most: u64,
    /// An answer's status, or `unsaved` if it is verified but not saved, `scope_off` or `no_reply`.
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
        !self.fate().is_miss()
    }

    pub fn fate(&self) -> Fate<'_> {
        let Self { ref status, wait_s, is_under_faults, ref hearing, .. } = *self;
        Fate { status, wait_s, is_wrong: self.wrong.is_some(), is_under_faults, hearing }
    }

    pub fn bounds(&self) -> [u64; 2] {
        [self.truth, self.truth_at_most]
    }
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
    let ids = history.fleet.hosts.iter().map(|host| host.name()).zip((0..).map(AgentId)).collect();
    let judge = Judge { client, registry, history, ids, faults, switched_off: OnceLock::new() };
    // Leave cores for the queriers, which serve these reads.
    let threads = (rayon::current_num_threads() * 3 / 4).max(4);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    Ok(pool.install(|| asked.into_par_iter().map(|asked| judge.judge(asked)).collect()))
}

struct Judge<'a> {
    client: Client,
    registry: Registry,
    history: &'a History<'a>,
    ids: HashMap<String, AgentId>,
    faults: &'a FaultPlan,
    /// The switched-off hosts, fetched when an answer first reports any.
    switched_off: OnceLock<Result<HashSet<AgentId>, String>>,
}

impl Judge<'_> {
    fn judge(&self, Asked { due, wait, progress, reply }: Asked) -> Outcome {
        let in_flight = due.at..due.at + wait;
        let truth = self.history.truth(&due.probe.condition, in_flight.clone());
        let [least, most] = truth.bounds();
        let mut outcome = Outcome {
            at_s: due.at.as_secs_f64(),
            wait_s: wait.as_secs_f64(),
            progress_s: progress.map(|it| it.as_secs_f64()),
            kind: due.kind,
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
        let answer = reply.json::<Answer>()?;
        if answer.status == Status::Verified && !answer.saved {
            outcome.status = "unsaved".into();
        } else if answer.saved && is_scope_switched_off(&answer) {
            outcome.status = SCOPE_OFF.into();
        }
        (outcome.count, outcome.interval, outcome.exact) =
            (answer.count, answer.interval, answer.exact);
        (outcome.id, outcome.waited_for) = (Some(answer.id.to_string()), answer.waited_for);
        (outcome.witnesses, outcome.unheard_count) = (answer.witnesses, Some(answer.unheard_count));
        outcome.estimate = answer.estimate;
        outcome.named_relays.clone_from(&answer.named_relays);

        ensure!(answer.options() == due.options(), "it answers another question");
        let off = if answer.switched_off > 0 { self.switched_off()? } else { &HashSet::new() };
        let mut evidence = None;
        if answer.saved {
            ensure!(self.read(&answer, "")?.body == reply.body, "it reads back changed");
            let json = self.read(&answer, "/evidence")?.body;
            outcome.evidence_bytes = json.len();
            let evidence = evidence.insert(Evidence::from_json(&json)?);
            self.check_saved_lists(&answer, evidence)?;
            let unheard: HashSet<_> = evidence.statement.hosts.silent().collect();
            outcome.hearing = self.faults.roll.call(&RollCall {
                answer: &answer,
                span_ms: self.history.span_ms(in_flight),
                damaged: self.history.damaged(in_flight),
                is_unheard: &|host| unheard.contains(&host),
                is_excused: &|host| {
                    let profile = self.history.fleet.hosts.get(host.index());
                    profile.is_some_and(|it| !due.probe.condition.is_in_scope(it))
                        || off.contains(&host)
                },
            });
        }
        let case = Case {
            registry: &self.registry,
            expression: &outcome.expression,
            truth,
            may_be_off: &|host| off.contains(&host),
            is_stolen: &|_| false,
            may_be_convicted: &|relay: RelayId| {
                self.faults.hostile.contains(&self.registry.relays[relay.index()].name)
            },
        };
        let record = evidence.as_ref().map_or(Record::Unsaved(&self.ids), Record::Saved);
        let claim = case.read_claim(&answer, record)?;
        (outcome.exactly_right, outcome.sample) =
            (claim.is_exactly_right(truth), claim.sample(truth));
        let groups = due.group_by.map_or(Ok(GroupTally::default()), |by| {
            let values_of = |host| self.history.values(host, by, in_flight);
            if let Some(evidence) = &evidence {
                return case.judge_groups((&answer, evidence), values_of);
            }
            if claim.lists_all {
                Case::judge_unsaved_groups(&answer, claim.listed.iter().copied(), values_of)?;
            }
            Ok(GroupTally::default())
        });
        outcome.groups = groups.as_ref().copied().unwrap_or_default();
        case.check_claim(&claim).and(groups.map(drop))
    }

    /// The API's whole lists must be those of the evidence, where the answer's own are cut short.
    fn check_saved_lists(&self, answer: &Answer, evidence: &Evidence) -> Result<()> {
        let check = |state: &str, hosts: &mut dyn Iterator<Item = AgentId>| {
            let mut saved =
                self.read(answer, &format!("/hosts?state={state}"))?.json::<HostList>()?;
            let mut proven = Vec::from_iter(hosts.map(|it| &self.registry.agents[it.index()].host));
            saved.hosts.sort_unstable();
            proven.sort_unstable();
            ensure!(
                saved.hosts.iter().eq(proven),
                "its saved {state} hosts are not its evidence's"
            );
            Ok(())
        };
        let hosts = &evidence.statement.hosts;
        if !answer.exact {
            check("matched", &mut hosts.matched.iter())?;
        }
        if answer.unheard_count > answer.unheard_hosts.len() as u64 {
            check("unheard", &mut hosts.silent())?;
        }
        Ok(())
    }

    /// Lists the switched-off hosts, which an answer only counts. The benchmark switches no host
    /// off or on, so the list at the end of the run is valid for every answer.
    fn switched_off(&self) -> Result<&HashSet<AgentId>> {
        let fetch = || -> Result<_> {
            let (mut hosts, mut next) = (HashSet::new(), Some(0));
            while let Some(from) = next {
                let path = format!("/v1/hosts?state=switched_off&limit=10000&from={from}");
                let page: HostPage = self.client.get(&path)?.success()?.json()?;
                hosts.extend(page.hosts.iter().filter_map(|listed| self.ids.get(&listed.host)));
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
        self.client.until_done(|it| it.get(&format!("/v1/queries/{}{part}", answer.id)))
    }
}
