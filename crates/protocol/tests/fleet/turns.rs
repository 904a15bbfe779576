//! Queries that wait for their turn to ask for witnesses.

use tallyproof_protocol::wire::FromAgent;
use tallyproof_sketch::Status;

use crate::world::{World, ms};

#[test]
fn relays_that_hide_a_fifth_get_no_question_of_a_volley_refused_by_holding_up_witnesses() {
    for held_ms in [1, 3500] {
        let mut world = World::with_stores(1000, 20, 12, 3, 1);
        world.ask("n < 0");
        world.wait(2);
        let (first, relays) = (world.agent_port(0), world.relay_ports());
        world.queue = Box::new(move |sent| {
            let Some(n) = sent.from.checked_sub(first).filter(|_| relays.contains(&sent.to()))
            else {
                return Some(ms(0));
            };
            let delay = match sent.frame().peek() {
                Some(FromAgent::Witness { .. } | FromAgent::Witnesses { .. }) => n * 7,
                _ => 0,
            };
            (n % 20 >= 5).then_some(ms(delay as u64 % held_ms))
        });
        let questions = (0..40).map(|it| format!("n < 500 && n != {it}"));
        let tickets = Vec::from_iter(questions.map(|it| world.submit(&it).unwrap()));
        world.wait(6);
        let statuses = tickets.iter().map(|it| world.replies[it].as_ref().map(|it| it.status));
        assert_eq!(Vec::from_iter(statuses), [Some(Status::Suspect); 40], "{held_ms}");
    }
}
