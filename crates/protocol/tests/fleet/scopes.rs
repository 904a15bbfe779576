//! What the registry's labels say about who can match, and what it costs to find that out.

use tallyproof_protocol::{Scope, TooCostly, wire::FromAgent};
use tallyproof_registry::{AgentId, Edit};
use tallyproof_sketch::{Opening, Status, Verdict, Witness, Wording};

use crate::{
    interception::matching_receipt,
    world::{BUDGET, World, assert_exactly, key},
};

/// Host `h0` of store `s0` says that it matches, and signs that.
fn claim_a_match(world: &mut World, wording: Wording<'static>) {
    let (registry, agent, own) = (world.registry.clone(), AgentId(0), key(world.agent_port(0)));
    world.steal(0, move |sweep, mut message| {
        let digest = sweep.query(0)?.digest();
        let opening = Opening::new(&registry.agent_secret(&key(0), agent), &digest, Verdict::Match);
        let sealed = opening.seal(wording);
        match &mut message {
            FromAgent::Receipt { receipt, .. } => *receipt = matching_receipt(&registry, sweep, 0),
            FromAgent::Witness { seal, signature, .. } => {
                (*seal, *signature) =
                    (sealed, Witness::sign(&own, &digest, agent, sealed).signature);
            }
            _ => {}
        }
        Some(message)
    });
}

#[test]
fn a_match_that_the_labels_rule_out_is_not_counted_and_its_agent_is_named() {
    for question in ["store == 's1' && n < 0", "host == 'h12' && n < 0", "host == 'nobody'"] {
        let mut world = World::new(120, 12, 3, 73);
        world.loss = 0.0;
        world.warm_up();
        claim_a_match(&mut world, question.into());
        let answer = world.ask(question);
        assert_exactly(&answer, 0);
        assert_eq!((answer.interval, answer.named_relays), (Some([0, 0]), vec![]));
        assert!(answer.warnings.iter().any(|it| it.contains("rules out: h0.")), "{question}");
    }
}

#[test]
fn hosts_on_which_a_question_can_only_fail_are_not_taken_to_say_no() {
    let mut world = World::new(120, 12, 3, 74);
    for (question, failed) in [
        ("host == 'h5' && [n].filter(it, it > 0)", 1),
        ("store == 's1' && n >= 0 && [n].filter(it, it > 0)", 10),
        ("store == 's1' && int(host) > 0", 10),
    ] {
        let answer = world.ask(question);
        assert_eq!(
            (answer.status, answer.failed_count),
            (Status::Incomplete, failed),
            "{question}"
        );
    }
}

#[test]
fn the_whole_fleet_shares_one_budget_for_a_scope() {
    let world = World::new(1200, 12, 3, 75);
    // The text is so long that the pattern takes a host's whole budget, before it is even tried.
    let costly = format!("(host + '{}').matches('(.?){{100}}!')", "a".repeat(600));
    let scope = |question: &str| Scope::new(world.querier.topology(), question).err();
    assert_eq!(scope(&costly), Some(TooCostly));
    assert_eq!(scope(&format!("store == 's1' && {costly}")), None);
}

#[test]
fn a_host_that_enrols_while_a_question_is_queued_is_in_its_scope_only_if_it_could_match() {
    let mut world = World::new(120, 12, 3, 76);
    world.loss = 0.0;
    let question = "host in ['h1', 'h2', 'h120']";
    let scope = Scope::new(world.querier.topology(), question).unwrap();
    let add = |n: usize| Edit::AddAgent {
        host: format!("h{n}"),
        store: "s0".into(),
        region: "west".into(),
        key: key(world.agent_port(n)).public(),
    };
    let edits = [Edit::RemoveAgent(AgentId(2)), Edit::RemoveAgent(AgentId(0)), add(120), add(121)];
    world.amend(&edits);
    world.wait(3);
    let ticket = world.querier.ask_in(world.now, 0, (question.into(), scope), BUDGET).unwrap();
    world.pass(BUDGET);
    assert_exactly(world.replies[&ticket].as_ref().unwrap(), 2);
    assert_eq!(world.evidence.unwrap().statement.coverage.scope.total(), 2);
}

#[test]
fn a_scope_has_the_same_hosts_whether_or_not_the_question_only_compares_their_names() {
    let world = World::new(120, 12, 3, 76);
    let scope = |question: &str| {
        Vec::from_iter(Scope::new(world.querier.topology(), question).unwrap().agents())
    };
    for (question, hosts) in [
        ("host == 'h0' && n > 0", 1),
        ("host != 'h0' && 'h13' != host", 118),
        ("host in ['h1', 'h13', 'nobody'] || store == 's2'", 12),
        ("!(host in ['h1', 'h2']) && store == 's1'", 9),
        ("host == 'h1' || host.startsWith('h11')", 12),
        ("host == 'h1' ? n > 0 : host == 'h2'", 2),
    ] {
        assert_eq!(scope(question).len(), hosts, "{question}");
        assert_eq!(scope(question), scope(&question.replace("host", "(host + '')")), "{question}");
    }
}

#[test]
fn hosts_that_a_question_does_not_name_cost_its_scope_as_much_as_one() {
    let world = World::new(1200, 12, 3, 75);
    let costly = format!("(store + '{}').matches('(.?){{100}}!')", "a".repeat(600));
    assert!(Scope::new(world.querier.topology(), &format!("host != 'h1' && {costly}")).is_ok());
}
