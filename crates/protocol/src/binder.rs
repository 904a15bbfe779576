//! Gathers the pages of the sweeps that a relay or an agent cannot read yet, and keeps the requests that
//! wait for them.
//!
//! Only a whole text can be checked. The pages of all links are tried together, and if that shows a
//! forgery, each link's are tried apart. So a link can spoil only what it brings itself. A host can
//! read either of a sweep's two texts, and takes the first that it can bind.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use crate::{
    Time,
    tuning::TUNING,
    wire::{Imprint, Page, Pages, SignedSweep, SweepId, Text, Unbound},
};

/// Bounds what one link can make a node keep: so many sweeps, each with so many pages and requests.
const MAX_SWEEPS: usize = 8;
const MAX_PAGES: usize = Page::MOST_NEEDED + 2;
const MAX_REQUESTS: usize = 256;

/// Pages leave ahead of their request. Once none has come for this long, the rest were lost.
const QUIET: Duration = Duration::from_millis(20);

/// For this long after a link has begun to supply a text, no other is asked for it. Each has only one
/// such turn, so none can keep the others out.
pub const FIRST_CLAIM: Duration = Duration::from_millis(400);

/// `L` tells links apart, and `R` is a request.
pub struct Binder<L, R> {
    /// Oldest first.
    bundles: Vec<Bundle<L, R>>,
    reads_briefs: bool,
}

struct Bundle<L, R> {
    /// The label of either text.
    id: SweepId,
    reads_briefs: bool,
    began_at: Time,
    /// It comes with a request.
    sweep: Option<SignedSweep>,
    is_whole: bool,
    /// Whether pages have come since they were last tried.
    has_news: bool,
    sheaves: Vec<Sheaf<L, R>>,
}

/// What one link has brought.
struct Sheaf<L, R> {
    link: L,
    pages: Vec<Page>,
    is_apart: bool,
    requests: VecDeque<R>,
    /// When its requests have waited long enough for their pages.
    quiet_at: Option<Time>,
    /// When it first brought a page, or was asked for some.
    began_at: Option<Time>,
}

pub enum Due<L, R> {
    /// The sweep can be read. These requests came for it, by link and oldest first.
    Whole(Box<SignedSweep>, Vec<(L, VecDeque<R>)>),
    /// This link's latest request is still short of so many pages of this text, and came in so many copies.
    Short { sweep: SweepId, request: R, text: Text, pages: usize, copies: usize },
}

impl<L, R> Default for Binder<L, R> {
    fn default() -> Self {
        Self { bundles: Vec::new(), reads_briefs: false }
    }
}

impl<L: Copy + Eq, R: Clone> Binder<L, R> {
    pub fn for_host() -> Self {
        Self { reads_briefs: true, ..Self::default() }
    }

    pub fn take(&mut self, now: Time, link: L, page: Page) {
        let (bundle, at) = self.sheaf(now, link, page.sweep);
        let sheaf = &mut bundle.sheaves[at];
        if !bundle.is_whole
            && sheaf.pages_of(page.sweep).count() < MAX_PAGES
            && sheaf.pages_of(page.sweep).all(|it| it.number != page.number)
        {
            sheaf.pages.push(page);
            sheaf.began_at.get_or_insert(now);
            sheaf.quiet_at = sheaf.quiet_at.map(|_| now + QUIET);
            bundle.has_news = true;
            bundle.try_to_bind();
        }
    }

    /// The sweep with its text, if that has come. Otherwise the request waits, and if it `can_ask` for
    /// more pages it is soon [`Due::Short`].
    ///
    /// If another node of this process has bound the text, `sweep` may have it. The pages must have come
    /// all the same, and are compared with it.
    pub fn bind(
        &mut self,
        now: Time,
        (link, sweep): (L, SignedSweep),
        (request, can_ask): (R, bool),
    ) -> Option<SignedSweep> {
        let id = sweep.id();
        let (bundle, at) = self.sheaf(now, link, id);
        bundle.sweep.get_or_insert(sweep);
        bundle.try_to_bind();
        let sheaf = &mut bundle.sheaves[at];
        if !bundle.is_whole {
            sheaf.requests.drain(..sheaf.requests.len().saturating_sub(MAX_REQUESTS - 1));
            sheaf.requests.push_back(request);
            sheaf.quiet_at = can_ask.then(|| sheaf.quiet_at.unwrap_or(now + QUIET));
            return None;
        }
        if bundle.has_requests() {
            return bundle.sweep.clone();
        }
        let whole = bundle.sweep.take();
        self.bundles.retain(|it| !Text::is_of(it.id, id));
        self.forget_old(now);
        whole
    }

    /// Keeps a request that came without its sweep, if pages of that have come.
    pub fn keep(&mut self, (link, id): (L, SweepId), request: R) -> Option<()> {
        let sheaves = &mut self.bundles.iter_mut().find(|it| Text::is_of(it.id, id))?.sheaves;
        let requests = &mut sheaves.iter_mut().find(|it| it.link == link)?.requests;
        (requests.len() < MAX_REQUESTS).then(|| requests.push_back(request))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.bundles.iter().filter_map(Bundle::due_at).min()
    }

    /// The next thing that is due. A link that `is_trusted` is asked for pages whatever the others claim.
    pub fn poll(&mut self, now: Time, is_trusted: impl Fn(L) -> bool) -> Option<Due<L, R>> {
        self.forget_old(now);
        let at = self.bundles.iter().position(|it| it.due_at().is_some_and(|due| due <= now))?;
        if self.bundles[at].is_whole {
            let Bundle { sweep, sheaves, .. } = self.bundles.remove(at);
            let requests = sheaves.into_iter().map(|it| (it.link, it.requests));
            return Some(Due::Whole(sweep?.into(), requests.collect()));
        }
        let bundle = &mut self.bundles[at];
        let at = bundle.sheaves.iter().position(|it| it.quiet_at.is_some_and(|due| due <= now))?;
        let (signed, link) = (bundle.sweep.as_ref()?, bundle.sheaves[at].link);
        // A link that sends the whole text may know of no other.
        let sends_whole = bundle.sheaves[at].pages_of(signed.id()).next().is_some();
        let (sweep, text) =
            (signed.id(), if sends_whole { Text::Whole } else { signed.shortest() });
        let held = bundle.pages_with(at, text.label(sweep)).len();
        let pages = signed.imprint_of(text)?.needed().saturating_sub(held).max(1);
        let has_claim = |it: &Sheaf<L, R>| it.began_at.is_some_and(|at| now - at < FIRST_CLAIM);
        let is_claimed = bundle.sheaves.iter().any(|it| it.link != link && has_claim(it));
        let sheaf = &mut bundle.sheaves[at];
        // If they were answered later, their stamps would make the link seem slow.
        let mut requests = std::mem::take(&mut sheaf.requests);
        sheaf.quiet_at = None;
        let (copies, request) = (requests.len(), requests.pop_back()?);
        if is_claimed && !has_claim(sheaf) && !is_trusted(link) {
            return self.poll(now, is_trusted);
        }
        sheaf.began_at.get_or_insert(now);
        Some(Due::Short { sweep, request, text, pages, copies })
    }

    fn forget_old(&mut self, now: Time) {
        self.bundles
            .retain(|it| now - it.began_at < TUNING.sweep_lifetime && !it.sheaves.is_empty());
        if self.bundles.is_empty() {
            self.bundles = Vec::new();
        }
    }

    fn sheaf(&mut self, now: Time, link: L, id: SweepId) -> (&mut Bundle<L, R>, usize) {
        let has_link = |it: &Bundle<L, R>| it.sheaves.iter().any(|it| it.link == link);
        let mut others =
            self.bundles.iter_mut().filter(|it| !Text::is_of(it.id, id) && has_link(it));
        if let Some(oldest) = others.next().filter(|_| others.count() + 1 >= MAX_SWEEPS) {
            oldest.sheaves.retain(|it| it.link != link);
        }
        self.forget_old(now);
        let bundle = match self.bundles.iter().position(|it| Text::is_of(it.id, id)) {
            Some(known) => &mut self.bundles[known],
            None => {
                let (sweep, is_whole, has_news, sheaves) = Default::default();
                self.bundles.push_mut(Bundle {
                    id,
                    reads_briefs: self.reads_briefs,
                    began_at: now,
                    sweep,
                    is_whole,
                    has_news,
                    sheaves,
                })
            }
        };
        let at = bundle.sheaves.iter().position(|it| it.link == link).unwrap_or_else(|| {
            let (pages, is_apart, requests, quiet_at, began_at) = Default::default();
            bundle.sheaves.push(Sheaf { link, pages, is_apart, requests, quiet_at, began_at });
            bundle.sheaves.len() - 1
        });
        (bundle, at)
    }
}

impl<L, R> Sheaf<L, R> {
    fn pages_of(&self, label: SweepId) -> impl Iterator<Item = &Page> {
        self.pages.iter().filter(move |it| it.sweep == label)
    }
}

impl<L, R> Bundle<L, R> {
    fn has_requests(&self) -> bool {
        self.sheaves.iter().any(|it| !it.requests.is_empty())
    }

    fn due_at(&self) -> Option<Time> {
        let due_at = |it: &Sheaf<L, R>| match self.is_whole {
            true => (!it.requests.is_empty()).then(Time::default),
            false => it.quiet_at,
        };
        self.sheaves.iter().filter_map(due_at).min()
    }

    /// The pages that are tried together with those of this sheaf.
    fn pages_with(&self, at: usize, label: SweepId) -> Vec<&Page> {
        let is_with = |&other: &usize| {
            other == at || !(self.sheaves[at].is_apart || self.sheaves[other].is_apart)
        };
        let sheaves = (0..self.sheaves.len()).filter(is_with);
        let mut pages = Vec::from_iter(sheaves.flat_map(|it| self.sheaves[it].pages_of(label)));
        pages.sort_by_key(|it| it.number);
        pages.dedup_by_key(|it| it.number);
        pages
    }

    fn try_to_bind(&mut self) -> Option<()> {
        (self.sweep.is_some() && !self.is_whole && std::mem::take(&mut self.has_news))
            .then_some(())?;
        let mut texts = [Text::Whole].into_iter().chain(self.reads_briefs.then_some(Text::Brief));
        let (text, pages) = texts.find_map(|it| Some((it, self.try_text(it)?)))?;
        self.sweep.as_mut()?.set_pages(text, pages);
        self.is_whole = true;
        Some(())
    }

    fn try_text(&mut self, text: Text) -> Option<Arc<Pages>> {
        let sweep = self.sweep.as_ref()?;
        let (imprint, label) = (sweep.imprint_of(text)?, text.label(sweep.id()));
        let held: usize = self.sheaves.iter().map(|it| it.pages_of(label).count()).sum();
        (held >= imprint.needed()).then_some(())?;
        let pool = self.sheaves.iter().position(|it| !it.is_apart);
        let mut bound = pool.and_then(|at| {
            let outcome = self.bind((text, imprint, label), at);
            if matches!(outcome, Err(Unbound::Forged)) {
                self.sheaves.iter_mut().for_each(|it| it.is_apart = true);
            }
            outcome.ok()
        });
        for at in 0..self.sheaves.len() {
            if bound.is_none() && self.sheaves[at].is_apart {
                match self.bind((text, imprint, label), at) {
                    Ok(pages) => bound = Some(pages),
                    Err(Unbound::Forged) => self.sheaves[at].pages.retain(|it| it.sweep != label),
                    Err(Unbound::TooFew) => {}
                }
            }
        }
        bound
    }

    fn bind(
        &self,
        (text, imprint, label): (Text, Imprint, SweepId),
        at: usize,
    ) -> Result<Arc<Pages>, Unbound> {
        let pages = self.pages_with(at, label);
        match self.sweep.as_ref().and_then(|it| it.pages_of(text)) {
            _ if pages.len() < imprint.needed() => Err(Unbound::TooFew),
            Some(known) if known.has(&pages) => Ok(Arc::clone(known)),
            _ => imprint.bind(&pages),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_registry::{Bytes, QuerierId, SecretKey};
    use tallyproof_sketch::Serial;

    use super::*;
    use crate::wire::{Contents, Prompt, Sweep};

    const START: Time = Time { micros: 0 };

    /// As its querier has it, and as it comes with a request. It needs three pages.
    fn sweep(number: u32) -> [SignedSweep; 2] {
        let prompts = Vec::from_iter((0..90).map(|n| Prompt::from(&*blake3::hash(&[n]).to_hex())));
        let (prompts, definitions) = (&Vec::from_iter(&prompts), &Default::default());
        let serial = Serial { querier: QuerierId(0), boot: Bytes([0; 4]), number };
        let contents = Contents { prompts, hint: Default::default(), definitions };
        let sent = Sweep::new(serial, 1, Bytes([2; 16]), contents, &Bytes([1; 32]))
            .sign(&SecretKey::from_seed([3; 32]));
        assert_eq!(sent.pages_needed(), 3);
        let read = SignedSweep::parse(sent.id(), &sent.bytes).unwrap();
        [sent, read]
    }

    #[test]
    fn a_request_is_told_once_how_many_pages_it_lacks_and_those_of_different_links_add_up() {
        let ([sent, read], mut binder) = (sweep(0), Binder::default());
        sent.draw_pages(1, 1).for_each(|it| binder.take(START, 'a', it));
        assert!(binder.bind(START, ('a', read.clone()), ("request", true)).is_none());
        assert!(binder.poll(START, |_| false).is_none());
        assert!(matches!(binder.poll(START + QUIET, |_| false), Some(Due::Short { pages: 2, .. })));
        sent.draw_pages(2, 1).for_each(|it| binder.take(START + QUIET, 'a', it));
        assert!(binder.poll(START + 2 * QUIET, |_| false).is_none());

        assert!(binder.bind(START + 2 * QUIET, ('b', read), ("request", true)).is_none());
        sent.draw_pages(3, 2).for_each(|it| binder.take(START + 2 * QUIET, 'b', it));
        let Some(Due::Whole(whole, _)) = binder.poll(START + 2 * QUIET, |_| false) else {
            panic!("short")
        };
        assert_eq!(whole.to_copy(), sent.to_copy());
        assert!(binder.bundles.is_empty());
    }

    #[test]
    fn a_link_that_drips_pages_keeps_another_from_being_asked_only_once_and_a_querier_never() {
        let ([sent, read], mut binder) = (sweep(0), Binder::default());
        let mut is_asked = |now: Time, link| {
            sent.draw_pages(1, 1).for_each(|it| binder.take(now, 'a', it));
            binder.bind(now, (link, read.clone()), ((), true));
            binder.poll(now + QUIET, |it| it == 'q').is_some()
        };
        assert!(!is_asked(START, 'b') && is_asked(START, 'q') && is_asked(START, 'a'));
        assert!(is_asked(START + FIRST_CLAIM, 'b'));
    }

    #[test]
    fn a_link_that_forges_and_floods_spoils_only_its_own_pages_and_is_kept_little_of() {
        let ([sent, read], mut binder) = (sweep(0), Binder::default());
        let mut honest = sent.draw_pages(1, 4);
        binder.take(START, 'a', honest.next().unwrap());
        assert!(binder.bind(START, ('a', read.clone()), ((), false)).is_none());
        for (n, page) in (0..).zip(sent.draw_pages(2, 2000)) {
            let sweep = if n < 100 { page.sweep } else { Bytes([(n / 100) as u8; 8]) };
            binder.take(
                START,
                'b',
                Page { sweep, bytes: vec![7; page.bytes.len()].into(), ..page },
            );
        }
        let kept = binder.bundles.iter().flat_map(|it| &it.sheaves).map(|it| it.pages.len());
        assert!(kept.sum::<usize>() <= MAX_SWEEPS * MAX_PAGES + 1);

        honest.for_each(|it| binder.take(START, 'a', it));
        assert_eq!(binder.bind(START, ('a', read), ((), false)).unwrap().to_copy(), sent.to_copy());
    }

    #[test]
    fn a_text_that_another_node_has_bound_does_not_stand_in_for_pages_that_are_missing_or_forged() {
        let ([sent, _], mut binder) = (sweep(0), Binder::default());
        let mut bind = |pages: Vec<Page>| {
            pages.into_iter().for_each(|it| binder.take(START, 'a', it));
            binder.bind(START, ('a', sent.clone()), ((), false)).is_some()
        };
        let forged =
            sweep(1)[0].draw_pages(2, 1).map(|it| Page { sweep: sent.id(), ..it }).collect();
        assert!(!bind(sent.draw_pages(1, 2).collect()) && !bind(forged));
        assert!(bind(sent.draw_pages(3, 4).collect()));
    }
}
