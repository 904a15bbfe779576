//! The texts of values that a relay has of one part, and whom to ask for the rest. It can neither read
//! nor check them.

use std::collections::BTreeMap;

use tallyproof_sketch::ReceiptKey;

use super::job::Wanted;
use crate::wire::{Content, PartId, Request, Seats, WitnessRequest};

/// What a text is taken to cost until one has come.
const USUAL_BYTES: usize = 128;

#[derive(Default)]
pub struct Texts {
    /// What the querier lacked in its latest round, by seat.
    requests: BTreeMap<u8, WitnessRequest>,
    /// By seat and query, all that any order has had.
    texts: BTreeMap<(u8, u8), Option<Vec<u8>>>,
    news: Vec<(u8, u8)>,
    latest_bytes: Option<usize>,
}

impl Texts {
    /// Returns the seats whose requests are new.
    pub fn take_order(&mut self, requests: &[(u8, WitnessRequest)], is_new_round: bool) -> Seats {
        self.requests.retain(|_, _| !is_new_round);
        self.requests.extend(requests.iter().copied());
        let all = requests.iter().flat_map(|(seat, it)| keys((seat, it)));
        let new = Vec::from_iter(all.filter(|it| !self.texts.contains_key(it)));
        self.texts.extend(new.iter().map(|&it| (it, None)));
        new.iter().map(|it| it.0).collect()
    }

    /// Returns whether the text is news.
    pub fn take_text(&mut self, key: (u8, u8), text: &[u8]) -> bool {
        let slot = self.texts.get_mut(&key).filter(|_| text.len() <= ReceiptKey::MAX_TEXT_BYTES);
        let Some(slot @ None) = slot else { return false };
        (*slot, self.latest_bytes) = (Some(text.into()), Some(text.len()));
        self.news.push(key);
        true
    }

    pub fn wanted(&self) -> Wanted {
        let lacking =
            self.requests.iter().filter(|&it| keys(it).any(|it| self.texts[&it].is_none()));
        Wanted { in_turn: lacking.map(|it| *it.0).collect(), ..Wanted::default() }
    }

    pub fn request(&self, seat: u8) -> Option<Request> {
        self.requests.get(&seat).copied().map(Request::Text)
    }

    pub fn likely_bytes(&self) -> usize {
        self.latest_bytes.unwrap_or(USUAL_BYTES)
    }

    /// Those of these texts that have come.
    pub fn reported(&self, part: PartId, requests: &[(u8, WitnessRequest)]) -> Vec<Content> {
        let all = requests.iter().flat_map(|(seat, it)| keys((seat, it)));
        all.filter_map(|it| self.content(part, it)).collect()
    }

    pub fn news(&mut self, part: PartId) -> Vec<Content> {
        std::mem::take(&mut self.news).into_iter().filter_map(|it| self.content(part, it)).collect()
    }

    fn content(&self, part: PartId, key @ (seat, query): (u8, u8)) -> Option<Content> {
        Some(Content::Text { part, seat, query, text: self.texts.get(&key)?.clone()? })
    }
}

/// The seat with each query of its request.
fn keys((&seat, request): (&u8, &WitnessRequest)) -> impl Iterator<Item = (u8, u8)> + use<> {
    request.queries.iter().map(move |query| (seat, query))
}
