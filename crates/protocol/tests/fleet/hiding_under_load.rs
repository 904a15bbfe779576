//! Relays that hide a fifth of a busy fleet are flagged, and cannot have the questions refused instead.

use crate::{
    overload::ask_steadily,
    world::{World, ms},
};

/// Host `n` is in store `n % 20`.
fn with_replies_held(delay_ms: fn(usize) -> u64) -> World {
    let mut world = World::with_stores(1500, 20, 24, 3, 1);
    (0..1500).for_each(|n| world.plug(n, (n % 20) as u32));
    world.wait(3);
    world.warm_up();
    let first = world.agent_port(0);
    world.queue = Box::new(move |sent| {
        let host = sent.from.checked_sub(first).filter(|_| sent.to() < first);
        Some(ms(host.map_or(0, delay_ms)))
    });
    world
}

/// A quarter of the stores' replies come so late that no answer has them, as if from a queue.
#[test]
fn releasing_the_hidden_receipts_after_the_answer_gets_no_more_questions_refused() {
    let mut world = with_replies_held(|n| if n % 4 == 0 { 4500 } else { 400 });
    let letters = ask_steadily(&mut world, 100, 200);
    assert!(!letters.contains('v') && letters.matches('x').count() >= 95, "{letters}");
    world.heal();
    let letters = ask_steadily(&mut world, 30, 200);
    assert!(letters.ends_with(&"v".repeat(20)), "{letters}");
}

/// Each store is later than the last, and a third of them too late, just as behind one long queue.
#[test]
// Known bug (misleading): journal/bugs/r3-k36-hiding-under-load-is-refused.md
#[should_panic(expected = "they were refused")]
fn nor_does_keeping_late_receipts_coming_until_the_deadline() {
    let mut world = with_replies_held(|n| 400 + 270 * (n as u64 % 20));
    let letters = ask_steadily(&mut world, 40, 200);
    assert!(!letters.contains('v'), "{letters}");
    assert!(letters.matches('x').count() >= 38, "they were refused: {letters}");
}
