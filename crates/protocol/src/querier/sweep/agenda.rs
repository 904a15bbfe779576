//! When a sweep next looks at each flow, and at all of them together.
//!
//! A flow is visited when it has news, or when its own timer is due. The rules also go by how the whole
//! fleet stands, so now and then there is a review, which visits every flow that is not finished.

use std::time::Duration;

use super::TICK;
use crate::{Time, tuning::TUNING};

/// Reviews are further apart by one tick for every so many flows that they must look into.
const FLOWS_PER_TICK: usize = 800;

/// So many flows that lack nothing take as long as one that does.
const GLANCES_PER_FLOW: usize = 8;

const LONGEST_GAP: Duration = Duration::from_millis(64);

/// On a real clock, a review is followed by a rest of so many times as long as its wake took. A wake that is
/// behind serves every open sweep, so together they leave the thread most of its time for replies.
const REST_FACTOR: u32 = 10;

/// The path with no relay repeats only in reviews, and its hosts must have their tries.
const LONGEST_REST: Duration = TUNING.shortest_pause;

pub struct Agenda {
    /// By part. `None` for a flow that has no more orders to send, unless it gets news.
    due: Vec<Option<Time>>,
    review_at: Time,
    /// When the last review began, until its wake has ended.
    began_at: Option<Time>,
    /// Whether the present tick is a review.
    pub is_review: bool,
}

impl Agenda {
    pub fn new(parts: usize) -> Self {
        let due = vec![Some(Time::default()); parts];
        Self { due, review_at: Time::default(), began_at: None, is_review: true }
    }

    /// Begins a tick, at which this many flows lack something.
    pub fn begin(&mut self, now: Time, lacking: usize) {
        self.is_review = self.review_at <= now;
        if self.is_review {
            let work = lacking + self.due.len() / GLANCES_PER_FLOW;
            self.review_at = now + (TICK * (work / FLOWS_PER_TICK) as u32).min(LONGEST_GAP);
            self.began_at = Some(now);
        }
    }

    /// A wake has just ended.
    pub fn rest(&mut self, now: Time) {
        if let Some(began) = self.began_at.take() {
            let rest = (REST_FACTOR * (now - began)).min(LONGEST_REST);
            self.review_at = self.review_at.max(began + rest);
        }
    }

    pub fn note_news(&mut self, part: usize) {
        self.due[part] = Some(Time::default());
    }

    /// The parts to visit now. Each must then be given its [next time](Self::set).
    pub fn due(&self, now: Time) -> Vec<usize> {
        let is_due = |&part: &usize| self.due[part].is_some_and(|at| at <= now || self.is_review);
        (0..self.due.len()).filter(is_due).collect()
    }

    pub fn set(&mut self, part: usize, next: Option<Time>) {
        self.due[part] = next;
    }

    pub fn is_empty(&self) -> bool {
        self.due.iter().all(Option::is_none)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(tick: u32) -> Time {
        (TICK * tick).into()
    }

    /// Which of 20 ticks are reviews.
    fn reviews(parts: usize, lacking: usize) -> Vec<u32> {
        let mut agenda = Agenda::new(parts);
        let is_review = |&tick: &u32| {
            agenda.begin(at(tick), lacking);
            agenda.is_review
        };
        (0..20).filter(is_review).collect()
    }

    #[test]
    fn a_sweep_is_reviewed_at_every_tick_unless_many_of_its_flows_lack_something() {
        assert_eq!(reviews(2000, 300).len(), 20);
        assert_eq!(reviews(5000, 2000), [0, 3, 6, 9, 12, 15, 18]);
        assert_eq!(reviews(20_000, 20_000), [0, 8, 16]);
    }

    #[test]
    fn reviews_that_take_long_come_less_often_but_still_at_every_shortest_pause() {
        let reviews = |took_ms| {
            let mut agenda = Agenda::new(100);
            let is_review = |&tick: &u32| {
                agenda.begin(at(tick), 10);
                agenda.rest(at(tick) + Duration::from_millis(took_ms));
                agenda.is_review
            };
            (0..20).filter(is_review).count()
        };
        assert_eq!([0, 2, 100].map(reviews), [20, 7, 4]);
    }

    #[test]
    fn between_reviews_only_flows_with_news_or_a_due_timer_are_visited() {
        let mut agenda = Agenda::new(20_000);
        agenda.begin(at(0), 20_000);
        agenda.due(at(0)).into_iter().for_each(|part| agenda.set(part, None));
        agenda.set(1, Some(at(2)));
        agenda.set(2, Some(Time::NEVER));
        agenda.note_news(3);
        let visited = [1, 2, 8].map(|tick| {
            agenda.begin(at(tick), 20_000);
            agenda.due(at(tick))
        });
        assert_eq!(visited, [vec![3], vec![1, 3], vec![1, 2, 3]]);
    }
}
