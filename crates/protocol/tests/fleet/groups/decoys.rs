//! Relays try to tell a match that is asked for its text from the decoys.

use std::collections::{BTreeMap, BTreeSet};

use tallyproof_protocol::wire::{Content, Work};

use crate::world::World;

#[test]
fn all_are_first_asked_together_and_all_again_if_their_texts_are_spoiled() {
    for spoiled in [1, 4, 31] {
        let mut world = World::new(600, 12, 3, 12);
        // A second relay on the route would undo the change.
        let tops = world.registry.serving().filter(|it| it.1.parents.is_empty());
        let relays = Vec::from_iter(tops.map(|it| it.0));
        world.corrupt(&relays, move |_, mut reply| {
            if let Content::Text { text, .. } = &mut reply.content {
                text[spoiled] ^= 1;
            }
            Some(reply)
        });
        let orders = world
            .tap(|sent| Vec::from_iter(sent.orders().into_iter().map(|it| (sent.now, it.task))));
        world.ask_by("n == 3", "host");
        let mut asked = BTreeMap::new();
        for (now, task) in orders.try_iter() {
            let Work::Texts(requests) = task.work else { continue };
            for (seat, _) in requests {
                asked.entry((task.part, seat)).or_insert((now, now)).1 = now;
            }
        }
        assert_eq!((asked.len(), BTreeSet::from_iter(asked.values().map(|it| it.0)).len()), (9, 1));
        assert!(asked.values().all(|&(first, last)| (last - first).as_secs() >= 1));
    }
}
