//! A relay that invents witnesses is named, and no other is.

use std::collections::BTreeSet;

use tallyproof_protocol::Relay;
use tallyproof_protocol::wire::{
    Content, FromAgent, Kind, Reply, Route, Stamp, Up, WITNESSES_PER_REPORT,
};
use tallyproof_registry::{AgentId, Bytes, Edit, Registry, RelayId, RelayViews, StoreId};
use tallyproof_sketch::{NamedRelay, Offence, Proof, Report, Witness};

use crate::{
    interception::{datagram, matching_witness, report},
    world::{STORES, World, assert_exactly, key, ms, port},
};

/// The relay passes on all that it should. Beside each report it sends one that `forge` has made.
fn answers_that_name(
    pick: fn(&World) -> RelayId,
    forge: fn(&World, RelayId) -> (Vec<AgentId>, bool),
) -> usize {
    let mut world = World::new(1200, 150, 3, 72);
    let (forger, registry) = (pick(&world), world.registry.clone());
    let (agents, is_signed) = forge(&world, forger);
    let invent = |agent| Witness { agent, seal: Bytes([0; 16]).into(), signature: Bytes([1; 64]) };
    world.corrupt(&[forger], move |sweep, reply| {
        let mut forged = report(&registry, (sweep, 0), forger, &[invent(agents[0])]);
        if !is_signed {
            forged.signature = Bytes([1; 64]);
        }
        let route = reply.route.iter().position(|&it| it == forger).unwrap();
        let route = reply.route[..=route].try_into().unwrap();
        let content = Content::Witnesses { query: 0.into(), report: forged };
        let is_report = matches!(reply.content, Content::Witnesses { .. });
        let forged = is_report.then(|| Reply { route, content, ..reply.clone() });
        [reply].into_iter().chain(forged)
    });
    let name = format!("r{}", forger.0);
    let is_named = |_: &_| {
        world.wait(2);
        let named = world.ask("n < 300").named_relays;
        let is_right = |it: &NamedRelay| {
            (&it.relay, it.offence, it.proven) == (&name, Offence::ForgedWitness, is_signed)
        };
        assert!(named.iter().all(is_right), "{named:?}");
        !named.is_empty()
    };
    (0..10).filter(is_named).count()
}

#[test]
fn a_relay_of_any_layer_that_invents_witnesses_is_named_even_if_it_does_not_sign_for_them() {
    fn above(world: &World, layers: usize) -> RelayId {
        let parent = |relay: RelayId, _| world.registry.relays[relay.index()].parents[0];
        (0..layers).fold(world.store_relays(0)[0], parent)
    }
    for pick in [|it: &_| above(it, 0), |it: &_| above(it, 1), |it: &_| above(it, 2)] {
        assert!(answers_that_name(pick, |_, _| (vec![AgentId(0)], true)) > 0);
        assert!(
            answers_that_name(pick, |_, _| (vec![AgentId(0)], false)) > 0,
            "it was never named"
        );
    }
}

/// A host for which none of the relay's parents has a key.
fn distant(world: &World, relay: RelayId) -> (Vec<AgentId>, bool) {
    let parents = &world.registry.relays[relay.index()].parents;
    let is_known = |&agent: &AgentId| {
        parents.iter().any(|it| world.relays[it.index()].view().agent_key(agent).is_some())
    };
    (Vec::from_iter((0..1200).map(AgentId).find(|it| !is_known(it))), true)
}

/// It signs its reports, and all its parents are honest.
#[test]
fn a_relay_that_signs_for_an_invented_witness_of_a_distant_host_is_named() {
    let leaf = |world: &World| world.store_relays(0)[0];
    assert!(answers_that_name(leaf, |_, _| (vec![AgentId(0)], true)) > 0);
    assert!(answers_that_name(leaf, distant) > 0, "it was never named");
}

#[test]
fn one_relay_cannot_get_its_children_named_as_forgers() {
    let mut world = World::new(1200, 150, 3, 72);
    let middle = world.registry.relays[world.store_relays(0)[0].index()].parents[0];
    for liar in [middle, world.registry.relays[middle.index()].parents[0]] {
        world.heal();
        world.corrupt(&[liar], |_, reply| {
            let Content::Witnesses { query, report } = reply.content.clone() else {
                return vec![reply];
            };
            let report = Report { signature: Bytes([1; 64]), ..report };
            vec![Reply { content: Content::Rejected { query, report }, ..reply.clone() }, reply]
        });
        (0..5).for_each(|_| assert_eq!(world.ask("n < 300").named_relays, []));
        world.wait(130);
    }
}

#[test]
fn a_relay_that_invents_witnesses_is_named_even_if_it_first_sends_a_harmless_rejected_report() {
    let mut world = World::new(1200, 150, 3, 72);
    let forger = world.store_relays(0)[0];
    world.corrupt(&[forger], |_, reply| {
        let Content::Witnesses { query, report } = reply.content.clone() else {
            return vec![reply];
        };
        let forged = Report { signature: Bytes([1; 64]), ..report.clone() };
        let both = [
            Content::Rejected { query: query.clone(), report },
            Content::Witnesses { query, report: forged },
        ];
        let both = both.map(|content| Reply { content, ..reply.clone() });
        [reply].into_iter().chain(both).collect()
    });
    // The decoy arrives first.
    world.loss = 0.0;
    world.queue = Box::new(move |sent| {
        let up = sent.message::<Up<'_>>(Kind::FromChild).filter(|_| sent.from == port(forger));
        let is_late =
            up.is_some_and(|it| matches!(it.replies[0].content, Content::Witnesses { .. }));
        Some(ms(if is_late { 15 } else { 0 }))
    });
    let is_named = (0..10).any(|_| !world.ask("n < 300").named_relays.is_empty());
    assert!(is_named, "it was never named");
}

/// Ahead of each forgery go reports that its parents reject, and that prove nothing.
#[test]
fn no_other_decoy_saves_a_forger_of_either_lower_layer() {
    for layers_up in 0..2 {
        let mut world = World::new(1200, 150, 3, 72);
        let registry = world.registry.clone();
        let parent = |relay: RelayId, _| world.registry.relays[relay.index()].parents[0];
        let forger = (0..layers_up).fold(world.store_relays(0)[0], parent);
        world.loss = 0.0;
        world.corrupt(&[forger], move |_, reply| {
            let Content::Witnesses { query, report } = reply.content.clone() else {
                return vec![reply];
            };
            let report = Report { signature: Bytes([1; 64]), ..report };
            let stranger = Witness { agent: AgentId(1200), ..report.witnesses[0] };
            let decoy = Report { witnesses: vec![stranger], ..report.clone() };
            // A middle relay also accuses a child, which nobody will confirm.
            let children = (0..150).map(RelayId).filter(|it| {
                reply.route.len() == 3 && registry.relays[it.index()].parents.contains(&forger)
            });
            let accuse = |child| Reply {
                route: [reply.route[0], forger, child].into(),
                content: Content::Rejected { query: query.clone(), report: report.clone() },
                ..reply.clone()
            };
            let own = [decoy, report.clone()].map(|report| Reply {
                content: Content::Witnesses { query: query.clone(), report },
                ..reply.clone()
            });
            children.map(accuse).take(1).chain(own).collect()
        });
        // The decoys arrive first.
        world.queue = Box::new(move |sent| {
            let up = sent.message::<Up<'_>>(Kind::FromChild).filter(|_| sent.from == port(forger));
            let is_late = up.is_some_and(|it| {
                matches!(&it.replies[0].content, Content::Witnesses { report, .. }
                    if report.witnesses[0].agent != AgentId(1200))
            });
            Some(ms(if is_late { 15 } else { 0 }))
        });
        let is_forger = |it: &NamedRelay| {
            (&it.relay, it.offence) == (&format!("r{}", forger.0), Offence::ForgedWitness)
        };
        let is_named = (0..10).any(|_| world.ask("n < 300").named_relays.iter().any(is_forger));
        assert!(is_named, "it was never named, {layers_up} layers up");
    }
}

/// A store is being moved below the middle relay, which hears of that before its parents do. So it
/// passes on a report that they reject.
#[test]
fn a_child_cannot_get_its_parent_named_with_a_report_that_only_the_parent_can_check() {
    let mut world = World::new(1200, 150, 3, 72);
    let child = world.store_relays(0)[0];
    let middle = world.registry.relays[child.index()].parents[0];
    let is_distant = |&it: &AgentId| world.relays[middle.index()].view().agent_key(it).is_none();
    let host = (0..1200).map(AgentId).find(is_distant).unwrap();
    // In a larger fleet, no other child would have put the host below them.
    for top in &world.registry.relays[middle.index()].parents {
        let mut view = world.relays[top.index()].view().clone();
        view.agents_below.retain(|it| it.0 != host);
        world.relays[top.index()].update(view);
    }
    let (mut newer, store) = ((*world.registry).clone(), world.registry.agents[host.index()].store);
    newer.amend(newer.amendment(&[Edit::MoveStore(store, world.store_relays(0))]));
    world.relays[middle.index()].update(RelayViews::new(&newer).of(middle));

    let (same, registry) = (World::new(1200, 150, 3, 72), world.registry.clone());
    world.corrupt(&[child], move |sweep, reply| {
        let witness = matching_witness(&same, sweep, host.index(), "n < 300");
        let report = report(&registry, (sweep, 0), child, &[witness]);
        [Reply { content: Content::Witnesses { query: 0.into(), report }, ..reply.clone() }, reply]
    });
    for _ in 0..10 {
        let named = world.ask("n < 300").named_relays;
        assert!(named.iter().all(|it| it.relay == format!("r{}", child.0)), "{named:?}");
        world.wait(2);
    }
}

#[test]
fn a_relay_that_invents_a_witness_of_a_host_that_never_enrolled_is_named() {
    let mut world = World::new(1200, 150, 3, 72);
    world.corrupt(&[world.store_relays(0)[0]], |_, mut reply| {
        let genuine = reply.clone();
        if let Content::Witnesses { report, .. } = &mut reply.content {
            report.witnesses[0].agent = AgentId(999_999);
        }
        [reply, genuine]
    });
    let is_named = (0..10).any(|_| !world.ask("n < 300").named_relays.is_empty());
    assert!(is_named, "it was never named");
}

fn named_in_ten_answers(world: &mut World) -> BTreeSet<String> {
    (0..10).flat_map(|_| world.ask("n < 300").named_relays).map(|it| it.relay).collect()
}

#[test]
fn a_relay_that_invents_a_host_in_the_name_of_another_relay_is_named() {
    for layers_up in 1..=2 {
        let mut world = World::new(1200, 150, 3, 72);
        let registry = world.registry.clone();
        let parent = |relay: RelayId, _| registry.relays[relay.index()].parents[0];
        let forger = (0..layers_up).fold(world.store_relays(0)[0], parent);
        world.corrupt(&[forger], |_, mut reply| {
            let genuine = reply.clone();
            if let Content::Witnesses { report, .. } = &mut reply.content {
                report.witnesses[0].agent = AgentId(1200);
            }
            [reply, genuine]
        });
        assert_eq!(named_in_ten_answers(&mut world), [format!("r{}", forger.0)].into());
    }
}

/// The relays above the forger have the new host's key, so they find its signature valid.
#[test]
fn relays_that_are_ahead_of_the_querier_are_not_named_for_a_new_host() {
    for layers_ahead in 1..=3 {
        let mut world = World::new(1200, 150, 3, 72);
        let (forger, mut newer) = (world.store_relays(0)[0], (*world.registry).clone());
        newer.add_agent("new".into(), "west".into(), StoreId(0), key(9999).public());
        let (views, mut ahead) = (RelayViews::new(&newer), world.store_relays(0));
        for _ in 0..layers_ahead {
            ahead.iter().for_each(|&it| world.relays[it.index()].update(views.of(it)));
            ahead = ahead.iter().flat_map(|it| newer.relays[it.index()].parents.clone()).collect();
        }
        assert_eq!(named_in_ten_answers(&mut world), [].into());

        let registry = newer.clone();
        world.corrupt(&[forger], move |sweep, reply| {
            let (seal, signature) = (Bytes([0; 16]).into(), Bytes([1; 64]));
            let witness = Witness { agent: AgentId(1200), seal, signature };
            let report = report(&registry, (sweep, 0), forger, &[witness]);
            [
                Reply { content: Content::Witnesses { query: 0.into(), report }, ..reply.clone() },
                reply,
            ]
        });
        let named = named_in_ten_answers(&mut world);
        assert!(named.iter().all(|it| *it == format!("r{}", forger.0)), "{named:?}");
        assert_eq!(named.len(), 1, "{layers_ahead} layers ahead");
    }
}

fn with_a_host_more(world: &World) -> Registry {
    let mut lost = (*world.registry).clone();
    lost.add_agent("forgotten".into(), "west".into(), StoreId(0), key(9999).public());
    lost
}

/// Every querier's disk was rolled back, so they take their registry for the newest.
#[test]
fn a_child_cannot_get_a_top_relay_named_with_a_host_that_the_queriers_forgot() {
    let mut world = World::new(1200, 150, 3, 72);
    let lost = with_a_host_more(&world);
    let parent = |relay: RelayId| lost.relays[relay.index()].parents[0];
    let (child, views) = (world.store_relays(0)[0], RelayViews::new(&lost));
    let top = parent(parent(child));
    [top, parent(child)].iter().for_each(|&it| world.relays[it.index()].update(views.of(it)));
    world.corrupt(&[child], move |sweep, reply| {
        let (seal, signature) = (Bytes([0; 16]).into(), Bytes([1; 64]));
        let witness = Witness { agent: AgentId(1200), seal, signature };
        let report = report(&lost, (sweep, 0), child, &[witness]);
        [Reply { content: Content::Witnesses { query: 0.into(), report }, ..reply.clone() }, reply]
    });
    let named = named_in_ten_answers(&mut world);
    assert!(!named.contains(&format!("r{}", top.0)), "an honest relay was named");
}

/// Its seat has gone to another host, whose witness the relay with the old view is ordered to get.
#[test]
fn a_stolen_agent_that_the_queriers_forgot_cannot_get_its_relay_named() {
    let mut world = World::new(1200, 150, 3, 72);
    let lost = with_a_host_more(&world);
    let (host, store, region) = ("h1200".into(), "s0".into(), "west".into());
    world.amend(&[Edit::AddAgent {
        host,
        store,
        region,
        key: key(world.agent_port(1200)).public(),
    }]);
    let leaf = world.store_relays(0)[0];
    let (relay, view) = (&mut world.relays[leaf.index()], RelayViews::new(&lost).of(leaf));
    let contacts = relay.contacts();
    *relay = Relay::new(key(port(leaf)), view, 0);
    relay.restore(contacts);
    let named = (0..10).flat_map(|_| {
        let answer = world.ask_while("n == 1200", |world| {
            let sweep = world.sweeps.last().unwrap();
            let (agent, digest) = (AgentId(1200), sweep.query(0).unwrap().digest());
            let Witness { seal, signature, .. } =
                Witness::sign(&key(9999), &digest, agent, Bytes([0; 16]).into());
            let sent_ms = (world.now.micros / 1000) as u16;
            let (sweep, echo) = (sweep.id(), Stamp { sent_ms, is_counted: false });
            let witness = FromAgent::Witness { sweep, query: 0, seal, signature, echo };
            let link = (9999, port(leaf));
            world.inject(link.0, link.1, datagram(link, (Kind::FromAgent, agent.0), &witness, &[]));
        });
        answer.named_relays
    });
    let is_forger = |it: &NamedRelay| it.offence == Offence::ForgedWitness;
    let named = Vec::from_iter(named.filter(is_forger));
    assert!(named.iter().all(|it| !it.proven), "{named:?}");
    assert!(named.is_empty(), "an honest relay was named: {named:?}");
}

/// Their orders say who is in each seat, which takes room.
#[test]
fn witnesses_of_hosts_that_joined_later_fit_beside_the_longest_question() {
    let mut world = World::with_stores(1, 1, 12, 3, 72);
    let join = |n| {
        let (host, store, region) = (format!("h{n}"), "s0".into(), "west".into());
        Edit::AddAgent { host, store, region, key: key(world.agent_port(n)).public() }
    };
    world.amend(&Vec::from_iter((1..200).map(join)));
    let mut noise = blake3::Hasher::new().finalize_xof();
    let letter = |_| {
        let mut byte = [0];
        noise.fill(&mut byte);
        char::from(b'(' + byte[0] % 52)
    };
    let text = String::from_iter((0..740).map(letter));
    let answer = world.ask(&format!("n < 150 && host != '{text}'"));
    assert_exactly(&answer, 150);
    assert_eq!((answer.withheld_hosts, answer.named_relays), (vec![], vec![]));
}

#[test]
fn a_relay_that_invents_more_witnesses_than_a_report_may_have_is_named() {
    let mut world = World::new(1200, 150, 3, 72);
    let (forger, registry) = (world.store_relays(0)[0], world.registry.clone());
    world.corrupt(&[forger], move |sweep, reply| {
        let (seal, signature) = (Bytes([0; 16]).into(), Bytes([1; 64]));
        let witnesses = [Witness { agent: AgentId(0), seal, signature }; WITNESSES_PER_REPORT + 1];
        let report = report(&registry, (sweep, 0), forger, &witnesses);
        [Reply { content: Content::Witnesses { query: 0.into(), report }, ..reply }]
    });
    let is_forger = |it: &NamedRelay| {
        (&it.relay, it.offence) == (&format!("r{}", forger.0), Offence::ForgedWitness)
    };
    assert!((0..10).any(|_| world.ask("n < 300").named_relays.iter().any(is_forger)));
}

#[test]
fn a_relay_that_forges_only_after_using_up_its_quota_is_named() {
    let mut world = World::new(1200, 150, 3, 72);
    let forger = world.store_relays(0)[0];
    world.loss = 0.0;
    world.corrupt(&[forger], |_, reply| {
        let Content::Witnesses { query, report } = reply.content.clone() else {
            return vec![reply];
        };
        let report = Report { signature: Bytes([1; 64]), ..report };
        let forged = Reply { content: Content::Witnesses { query, report }, ..reply.clone() };
        (0..=255).map(|round| Reply { round, ..reply.clone() }).chain([forged]).collect()
    });
    let is_forgery = |it: &Reply| matches!(&it.content, Content::Witnesses { report, .. } if report.signature == Bytes([1; 64]));
    world.queue = Box::new(move |sent| {
        let up = sent.message::<Up<'_>>(Kind::FromChild).filter(|_| sent.from == port(forger));
        Some(ms(if up.is_some_and(|it| it.replies.iter().any(is_forgery)) { 15 } else { 0 }))
    });
    let is_forger = |it: &NamedRelay| it.offence == Offence::ForgedWitness;
    let is_named = (0..10).any(|_| world.ask("n < 300").named_relays.iter().any(is_forger));
    assert!(is_named, "it was never named");
}

/// Ahead of each forgery go hundreds of reports that all differ, and are all true. Some have the
/// witnesses of a stolen agent, which signs as many as the relay likes.
#[test]
fn no_number_of_true_reports_hides_an_invented_witness() {
    for (layers_up, is_signed) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut world = World::new(1200, 150, 3, 72);
        let (registry, stolen) = (world.registry.clone(), key(world.agent_port(STORES)));
        let parent = |relay: RelayId, _| registry.relays[relay.index()].parents[0];
        let forger = (0..layers_up).fold(world.store_relays(0)[0], parent);
        let (seal, signature) = (Bytes([0; 16]).into(), Bytes([1; 64]));
        let invented = Witness { agent: AgentId(0), seal, signature };
        let mut flooded = BTreeSet::new();
        world.loss = 0.0;
        world.corrupt(&[forger], move |sweep, reply| {
            let at = reply.route.iter().position(|&it| it == forger).unwrap();
            let route = Route::try_from(&reply.route[..=at]).unwrap();
            if !matches!(reply.content, Content::Witnesses { .. })
                || !flooded.insert((sweep.id(), route.clone()))
            {
                return vec![reply];
            }
            let digest = sweep.query(0).unwrap().digest();
            let true_one = |n: u16| {
                let seal = Bytes::truncated(blake3::hash(&n.to_be_bytes()).as_bytes()).into();
                let witness = Witness::sign(&stolen, &digest, AgentId(STORES as u32), seal);
                report(&registry, (sweep, 0), forger, &[witness])
            };
            let mut forged = report(&registry, (sweep, 0), forger, &[invented]);
            forged.signature = if is_signed { forged.signature } else { signature };
            let own = |report| Reply {
                route: route.clone(),
                content: Content::Witnesses { query: 0.into(), report },
                ..reply.clone()
            };
            (0..700).map(true_one).chain([forged]).map(own).collect()
        });
        let is_forgery = move |it: &Reply| matches!(&it.content, Content::Witnesses { report, .. } if report.witnesses == [invented]);
        world.queue = Box::new(move |sent| {
            let up = sent.message::<Up<'_>>(Kind::FromChild).filter(|_| sent.from == port(forger));
            Some(ms(if up.is_some_and(|it| it.replies.iter().any(is_forgery)) { 15 } else { 0 }))
        });
        let forgers = |_| {
            let named = world.ask("n < 300").named_relays.into_iter();
            Some(Vec::from_iter(named.filter(|it| it.offence == Offence::ForgedWitness)))
                .filter(|it| !it.is_empty())
        };
        let named = (0..10).find_map(forgers).expect("it was never named");
        let named = Vec::from_iter(named.into_iter().map(|it| (it.relay, it.proven)));
        assert_eq!(named, [(format!("r{}", forger.0), is_signed)], "{layers_up} layers up");
    }
}

/// Only the last witness of a report is spoiled, and only if it is of another query than the first.
#[test]
fn a_report_of_several_queries_convicts_its_signer_only_for_the_queries_that_it_signed() {
    let mut world = World::new(240, 12, 3, 5);
    let (forgers, registry) = (world.store_relays(0), world.registry.clone());
    let (keep, kept) = std::sync::mpsc::channel();
    world.corrupt(&forgers, move |sweep, mut reply| {
        if let Content::Witnesses { query, report: signed } = &mut reply.content
            && !query.later.is_empty()
        {
            let digests = query.try_map(|it| Some(sweep.query(it)?.digest())).unwrap();
            keep.send(Proof::new(digests, signed.clone())).unwrap();
            signed.witnesses.last_mut().unwrap().seal.hash.0[0] ^= 1;
            *signed = report(&registry, (sweep, query.clone()), signed.relay, &signed.witnesses);
        }
        Some(reply)
    });
    (1..=8).for_each(|it| _ = world.submit(&format!("n < {it}")).unwrap());
    world.wait(5);
    assert!(!world.proofs.is_empty());
    for proof in &world.proofs {
        let saved: Proof = serde_json::from_value(serde_json::json!(proof)).unwrap();
        assert!(saved.holds(&world.registry) && forgers.contains(&saved.relay()));
        assert!(!Proof { later_digests: Vec::new(), ..saved }.holds(&world.registry));
    }
    let honest = kept.recv().unwrap();
    let Proof { query_digest, later_digests, .. } = honest.clone();
    let shifted = [&[query_digest][..], &later_digests].concat();
    for later_digests in [vec![query_digest; later_digests.len()], later_digests, shifted, vec![]] {
        assert!(!Proof { later_digests, ..honest.clone() }.holds(&world.registry));
    }
}
