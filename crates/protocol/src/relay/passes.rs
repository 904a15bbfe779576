//! How a middle relay tells the querier's orders from those that a parent has invented.

use std::collections::VecDeque;

use constant_time_eq::constant_time_eq;
use tallyproof_registry::RelayId;

use crate::wire::{LinkKey, Mac, Order, SignedSweep};

/// A pass is sent right before its order, so few ever wait.
const MAX_WAITING: usize = 128;

/// Through a top relay of 0.2.0 a pass travels as an order of its own, and either may come first.
/// These wait for the other, from one parent in one sweep.
#[derive(Default)]
pub struct Passes {
    detached: VecDeque<Mac>,
    /// Each with the pass that it needs.
    orders: VecDeque<(Mac, Order)>,
}

impl Passes {
    /// Returns the orders that end here, and those that now have their pass.
    pub fn admit(
        &mut self,
        orders: Vec<Order>,
        own: RelayId,
        key: &LinkKey,
        sweep: &SignedSweep,
    ) -> Vec<Order> {
        let admit = |mut order: Order| {
            if order.route.last() == Some(&own) {
                return match order.is_authentic(key, &sweep.digest) {
                    true => Some(order),
                    false => self.take_detached(order.mac),
                };
            }
            let needed = order.pass_under(key, &sweep.digest);
            let is_right = |pass: &Mac| constant_time_eq(pass, &needed);
            match order.pass.take() {
                Some(pass) => is_right(&pass).then_some(order),
                None if self.detached.iter().any(is_right) => Some(order),
                None => {
                    keep(&mut self.orders, (needed, order));
                    None
                }
            }
        };
        orders.into_iter().filter_map(admit).collect()
    }

    fn take_detached(&mut self, pass: Mac) -> Option<Order> {
        keep(&mut self.detached, pass);
        let at = self.orders.iter().position(|it| constant_time_eq(&it.0, &pass))?;
        self.orders.remove(at).map(|it| it.1)
    }
}

fn keep<T>(waiting: &mut VecDeque<T>, new: T) {
    if waiting.len() == MAX_WAITING {
        waiting.pop_front();
    }
    waiting.push_back(new);
}
