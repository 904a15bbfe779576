//! A question's *scope*: the hosts that could match it, going by their labels.

use tallyproof_question::Question;
use tallyproof_registry::AgentId;

use super::Topology;
use crate::wire::Seats;

/// The seats in scope, by part. An expression that does not compile has every host in scope.
pub fn scope(topology: &Topology, expression: &str) -> Vec<Seats> {
    let question = Question::compile(expression).ok();
    let could_match = |agent: AgentId| {
        let host = &topology.registry.agents[agent.index()];
        let store = &topology.registry.stores[host.store.index()].name;
        question.as_ref().is_none_or(|it| it.could_match(&host.host, store, &host.region))
    };
    let reads = |label| question.as_ref().is_some_and(|it| it.reads_label(label));
    let (by_host, by_region) = (reads("host"), reads("region"));
    let parts = topology.parts.iter().enumerate().map(|(at, part)| {
        if by_host || (by_region && !part.has_one_region) {
            let hosts = part.seats.iter().zip(topology.agents(at, part.seats));
            hosts.filter(|&(_, agent)| could_match(agent)).map(|(seat, _)| seat).collect()
        } else if could_match(topology.hosts[part.first].0) {
            part.seats
        } else {
            Seats::default()
        }
    });
    parts.collect()
}
