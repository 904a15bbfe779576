use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use chacha20::{
    ChaCha20, KeyIvInit,
    cipher::{StreamCipher, StreamCipherSeek},
};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use tallyproof_question::PrintKey;
use tallyproof_registry::{Bytes, PublicKey, Registry, Secret, SecretKey};
use tallyproof_sketch::{
    Ciphertext, Digest, Fingerprint, Fingerprints, Query, QueryMask, Report, Serial, Verdicts,
};

use super::{
    BriefImprint, Contents, Form, Hashes, Hint, Imprint, More, MovedStore, Page, Pages, Prompt,
    QuestionText, Text, questions,
};

const DOMAIN: &[u8] = b"tallyproof sweep v5";

/// The numbers of a sweep's extensions.
const EXTENT: u8 = 1;
const GROUPED: u8 = 2;
const IMPRINT: u8 = 3;
const BRIEF: u8 = 4;
const CALLERS: u8 = 5;

/// The most that the last of those takes.
const CALLERS_BYTES: usize = 8;

/// What a sweep's key encrypts. Each has a keystream of its own.
#[derive(Clone, Copy)]
enum Stream {
    Plain,
    Whole,
    Brief,
    PrintKey,
}

/// A nonce starts with a date, which only agents of earlier releases read. See journal/handover.md.
const DATE_BYTES: usize = size_of::<u32>();

/// The start of a signed sweep's digest, by which messages name it.
pub type SweepId = Bytes<8>;

/// The questions that are being put to the fleet at one moment. Extensions may follow it,
/// which the signature covers and which relays pass on unread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    pub serial: Serial,
    /// Its sweeper's epoch, by which relays tell present sweeps from recordings.
    pub term: u32,
    /// How many sweeps before this one the querier's oldest open one is, up to 255.
    pub open_behind: u8,
    pub registry_version: u32,
    /// Its date, and then 12 random bytes, so that nobody can foresee the queries' IDs.
    pub nonce: Bytes<16>,
    pub queries: u8,
    pub moved: Vec<MovedStore>,
    /// The questions, compressed and encrypted for the agents. The signature covers them.
    ///
    /// To an agent that cannot read pages, a paged sweep has one question, which does not compile. Its
    /// receipt then shows that it is running and too old.
    pub questions: Vec<u8>,
    /// How many of the queries have a fingerprint in each receipt. It travels in an extension.
    #[serde(skip)]
    pub grouped: u8,
    #[serde(skip)]
    pub paged: Option<Paged>,
    /// While some hosts answer without leave: how many may be waiting to ask for it. It travels in an extension.
    #[serde(skip)]
    pub callers: Option<u32>,
}

/// The questions of a sweep that has no room for them. Only the imprints travel with it, in extensions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paged {
    imprint: Imprint,
    brief: Option<BriefImprint>,
    /// By [`Text`]. Whoever has the whole has the brief too.
    pages: [Option<Arc<Pages>>; 2],
}

impl Paged {
    fn set_pages(&mut self, text: Text, pages: Arc<Pages>) {
        self.pages = match text {
            Text::Whole => {
                let known = self.pages[1].take();
                [Some(pages.clone()), known.or_else(|| self.brief?.pages_in(&pages))]
            }
            Text::Brief => [None, Some(pages)],
        };
    }

    fn of(whole: Arc<Pages>, brief: Option<BriefImprint>) -> Self {
        let mut paged = Self { imprint: whole.imprint(), brief, pages: [None, None] };
        paged.set_pages(Text::Whole, whole);
        paged
    }
}

/// How many hosts and relays a sweep's registry has IDs for. Relays may hold a later version, or one that
/// the queriers have lost, and cannot otherwise tell whom the querier knows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    agents: u32,
    relays: u32,
}

impl Extent {
    const MAX_BYTES: usize = 13;

    pub fn of(registry: &Registry) -> Self {
        Self { agents: registry.agents.len() as u32, relays: registry.relays.len() as u32 }
    }

    pub fn covers(self, report: &Report) -> bool {
        report.relay.0 < self.relays && report.witnesses.iter().all(|it| it.agent.0 < self.agents)
    }
}

/// A sweep and the bytes that carry it, which end in a signature that may not have been checked.
#[derive(Clone, Debug)]
pub struct SignedSweep {
    pub sweep: Sweep,
    pub bytes: Vec<u8>,
    pub digest: Digest,
    extent: Option<Extent>,
}

impl Sweep {
    /// Whether a plain sweep can carry all of these.
    pub fn can_carry(prompts: &[&Prompt]) -> bool {
        questions::fit_plainly(prompts)
    }

    /// It is plain if the prompts allow that. They must fit a [`Fill`](super::Fill).
    pub fn new(
        serial: Serial,
        registry_version: u32,
        nonce: Bytes<16>,
        contents: Contents<'_>,
        question_secret: &Secret,
    ) -> Self {
        let mut sweep = Self {
            serial,
            term: 0,
            open_behind: 0,
            registry_version,
            nonce,
            queries: contents.prompts.len() as u8,
            moved: Vec::new(),
            questions: Vec::new(),
            grouped: questions::grouped(contents.prompts) as u8,
            paged: None,
            callers: None,
        };
        let seal = |contents: Contents<'_>, form| {
            let stream = if form == Form::Plain { Stream::Plain } else { Stream::Whole };
            sweep.apply_keystream(question_secret, questions::encode(contents, form), (stream, 0))
        };
        (sweep.questions, sweep.paged) = if Self::can_carry(contents.prompts) {
            (seal(contents, Form::Plain), None)
        } else {
            let pages = Pages::new(sweep.queries, seal(contents, Form::Paged));
            let unreadable = Contents { prompts: &[&Prompt::default()], ..contents };
            (seal(unreadable, Form::Plain), Some(Paged::of(pages, None)))
        };
        sweep
    }

    /// Whether its text takes several pages.
    pub fn is_long(&self) -> bool {
        self.paged.as_ref().is_some_and(|it| it.imprint.needed() > 1)
    }

    /// Gives a paged sweep of these contents a brief, if that would save a third of the text.
    pub fn add_brief(&mut self, contents: Contents<'_>, secret: &Secret) -> Option<()> {
        let (whole, brief, places) =
            questions::encode_with_brief(contents, self.print_key(secret))?;
        (3 * brief.len() <= 2 * self.paged.as_ref()?.imprint.bytes()).then_some(())?;
        let whole = self.apply_keystream(secret, whole, (Stream::Whole, 0));
        let brief = self.apply_keystream(secret, brief, (Stream::Brief, 0));
        let (brief, all) = BriefImprint::bind(self.queries, (whole, brief), &places)?;
        self.paged = Some(Paged::of(all, Some(brief)));
        Some(())
    }

    pub fn print_key(&self, secret: &Secret) -> PrintKey {
        let key = self.apply_keystream(secret, vec![0; 32], (Stream::PrintKey, 0));
        PrintKey(key.try_into().expect("it is as long as the zeros"))
    }

    /// What an abridged expression becomes with these hashes. They may be forged.
    pub fn unabridge(&self, abridged: &str, hashes: Hashes, secret: &Secret) -> Option<String> {
        let clear = self.apply_keystream(secret, hashes.bytes, (Stream::Whole, hashes.at));
        questions::unabridge(abridged, &clear)
    }

    /// The fullest text that it has the pages of.
    pub fn text(&self) -> Option<Text> {
        let pages = &self.paged.as_ref()?.pages;
        [Text::Whole, Text::Brief].into_iter().find(|&it| pages[it as usize].is_some())
    }

    pub fn nonce(began_s: u32, random: [u8; 16]) -> Bytes<16> {
        let mut nonce = Bytes(random);
        nonce.0[..DATE_BYTES].copy_from_slice(&began_s.to_be_bytes());
        nonce
    }

    pub fn queries(&self) -> usize {
        self.queries.into()
    }

    pub fn form(&self) -> Form {
        if self.paged.is_some() { Form::Paged } else { Form::Plain }
    }

    /// The width of each host's ciphertext.
    pub fn receipt_bits(&self) -> usize {
        Verdicts::bits(self.queries()) + 8 * size_of::<Fingerprint>() * usize::from(self.grouped)
    }

    /// How many words of eight bytes follow the first verdicts in a receipt.
    pub fn receipt_words(&self) -> usize {
        usize::from(self.grouped) + Verdicts::words(self.queries())
    }

    /// The widest form that this ciphertext's agent reads. It is wider than the verdicts that an older
    /// agent gives, unless a plain sweep is so full that it has no room for that.
    pub fn form_read_by(&self, text: Ciphertext) -> Option<Form> {
        let beyond = text.verdicts.checked_shr(2 * u32::from(self.plain_queries()))?;
        Some(if beyond == 0 { Form::Plain } else { Form::Paged })
    }

    fn plain_queries(&self) -> u8 {
        if self.paged.is_some() { 1 } else { self.queries }
    }

    pub fn decrypt(&self, question_secret: &Secret) -> Option<(Vec<QuestionText>, Hint)> {
        let (sealed, stream) = match &self.paged {
            None => (&self.questions[..], Stream::Plain),
            Some(Paged { pages: [Some(whole), _], .. }) => (whole.text(), Stream::Whole),
            Some(Paged { pages: [None, brief], .. }) => (brief.as_ref()?.text(), Stream::Brief),
        };
        let clear = self.apply_keystream(question_secret, sealed.into(), (stream, 0));
        questions::decode(&clear, self.form()).filter(|(all, _)| all.len() == self.queries())
    }

    /// Each sweep has a key of its own, so the cipher's nonce need only tell its streams apart.
    fn apply_keystream(
        &self,
        secret: &Secret,
        mut bytes: Vec<u8>,
        (stream, at): (Stream, u16),
    ) -> Vec<u8> {
        let unique =
            postcard::to_stdvec(&(self.serial, self.nonce)).expect("numbers always encode");
        let key: [u8; 32] = blake3::keyed_hash(&secret.0, &unique).into();
        let mut cipher = ChaCha20::new(&key.into(), &[stream as u8; 12].into());
        cipher.seek(u32::from(at));
        cipher.apply_keystream(&mut bytes);
        bytes
    }

    pub fn sign(self, fleet: &SecretKey) -> SignedSweep {
        self.sign_with(None, fleet)
    }

    /// Leaves out the callers, then the extent, and then the moved stores, if the questions leave no room for them.
    pub fn sign_with(mut self, extent: Option<Extent>, fleet: &SecretKey) -> SignedSweep {
        let room = questions::MAX_PACKED_BYTES.saturating_sub(self.questions.len());
        if room < MovedStore::MAX_BYTES {
            self.moved.clear();
        }
        let extent = extent.filter(|_| room >= MovedStore::MAX_BYTES + Extent::MAX_BYTES);
        self.callers.take_if(|_| room < MovedStore::MAX_BYTES + Extent::MAX_BYTES + CALLERS_BYTES);
        let grouped = Some(self.grouped).filter(|&it| it > 0);
        let more = More::default().with_any(EXTENT, extent).with_any(GROUPED, grouped);
        let more = more.with_any(IMPRINT, self.paged.as_ref().map(|it| it.imprint));
        let more = more.with_any(BRIEF, self.paged.as_ref().and_then(|it| it.brief));
        let more = more.with_any(CALLERS, self.callers);
        let sent = Self { queries: self.plain_queries(), ..self.clone() };
        let bytes = match more.0.is_empty() {
            true => postcard::to_stdvec(&sent),
            false => postcard::to_stdvec(&(sent, more)),
        };
        let mut bytes = bytes.expect("a sweep always encodes");
        bytes.extend(fleet.sign(&[DOMAIN, &bytes].concat()).0);
        SignedSweep { sweep: self, digest: Bytes(blake3::hash(&bytes).into()), bytes, extent }
    }
}

impl SignedSweep {
    /// `None` unless `bytes` are the sweep that has this ID. A paged one then lacks its pages.
    pub fn parse(id: SweepId, bytes: &[u8]) -> Option<Self> {
        let (sweep, more) = More::after(bytes.split_last_chunk::<64>()?.0)?;
        let imprint = more.get::<Imprint>(IMPRINT);
        let brief = more.get::<BriefImprint>(BRIEF).filter(|it| it.imprint.is_sound());
        let sweep: Sweep = Sweep { grouped: more.get(GROUPED).unwrap_or(0), ..sweep };
        let sweep = Sweep {
            queries: imprint.map_or(sweep.queries, |it| it.queries),
            paged: imprint.map(|imprint| Paged { imprint, brief, pages: [None, None] }),
            callers: more.get(CALLERS),
            ..sweep
        };
        let fits = imprint.map_or(sweep.queries() <= Verdicts::FIRST, Imprint::is_sound)
            && usize::from(sweep.grouped) <= Fingerprints::MAX;
        let digest = Bytes(blake3::hash(bytes).into());
        let signed = Self { sweep, digest, bytes: bytes.to_vec(), extent: more.get(EXTENT) };
        (fits && signed.id() == id).then_some(signed)
    }

    /// All of it, for another querier.
    pub fn to_copy(&self) -> Vec<u8> {
        let text = self.pages().map_or(&[][..], |it| it.text());
        postcard::to_stdvec(&(&self.bytes, text)).expect("bytes always encode")
    }

    pub fn from_copy(id: SweepId, copy: &[u8]) -> Option<Self> {
        let (bytes, text): (&[u8], Vec<u8>) = postcard::from_bytes(copy).ok()?;
        let mut signed = Self::parse(id, bytes)?;
        if let Some(imprint) = signed.imprint() {
            signed.set_pages(Text::Whole, imprint.check(text)?);
        }
        Some(signed)
    }

    /// That of the whole text. `None` for a plain sweep.
    pub fn imprint(&self) -> Option<Imprint> {
        self.imprint_of(Text::Whole)
    }

    pub fn imprint_of(&self, text: Text) -> Option<Imprint> {
        let paged = self.sweep.paged.as_ref()?;
        if text == Text::Whole { Some(paged.imprint) } else { Some(paged.brief?.imprint) }
    }

    /// The text that hosts are sent, unless they ask for the other.
    pub fn shortest(&self) -> Text {
        if self.imprint_of(Text::Brief).is_some() { Text::Brief } else { Text::Whole }
    }

    pub fn pages(&self) -> Option<&Arc<Pages>> {
        self.pages_of(Text::Whole)
    }

    pub fn pages_of(&self, text: Text) -> Option<&Arc<Pages>> {
        self.sweep.paged.as_ref()?.pages[text as usize].as_ref()
    }

    pub(crate) fn set_pages(&mut self, text: Text, pages: Arc<Pages>) {
        self.sweep.paged.as_mut().map(|it| it.set_pages(text, pages)).unwrap_or_default()
    }

    /// The fewest pages that give the whole text.
    pub fn pages_needed(&self) -> usize {
        self.imprint().map_or(0, Imprint::needed)
    }

    pub fn draw_pages(&self, lot: impl Hash, count: usize) -> impl Iterator<Item = Page> {
        self.draw_pages_of(Text::Whole, lot, count)
    }

    /// So many pages of this text, if it has that. Another `lot` nearly always draws others.
    pub fn draw_pages_of(
        &self,
        text: Text,
        lot: impl Hash,
        count: usize,
    ) -> impl Iterator<Item = Page> {
        self.pages_of(text).into_iter().flat_map(move |pages| {
            let mut hasher = SipHasher13::new();
            lot.hash(&mut hasher);
            let (label, first) = (text.label(self.id()), hasher.finish() as u16);
            (0..count as u16).map(move |n| pages.page(label, first.wrapping_add(n)))
        })
    }

    /// What a host that has read the brief needs to testify in these queries, in lots that each fit a request.
    pub fn hashes_for(&self, queries: QueryMask) -> Vec<Vec<Hashes>> {
        let brief = self.sweep.paged.as_ref().and_then(|it| it.brief);
        brief
            .zip(self.pages())
            .map(|(brief, all)| brief.hashes_in(all, queries))
            .unwrap_or_default()
    }

    pub fn is_by(&self, fleet: &PublicKey) -> bool {
        (self.bytes.split_last_chunk()).is_some_and(|(text, &signature)| {
            fleet.verify(&[DOMAIN, text].concat(), &Bytes(signature))
        })
    }

    /// Relays reject any report beyond it.
    pub fn extent(&self) -> Option<Extent> {
        self.extent
    }

    pub fn id(&self) -> SweepId {
        Bytes::truncated(&self.digest.0)
    }

    /// The query for the sweep's question at `index`.
    pub fn query(&self, index: u8) -> Option<Query> {
        let Sweep { serial, registry_version, nonce, queries, .. } = self.sweep;
        let id =
            Bytes::truncated(blake3::hash(&[&nonce.0[DATE_BYTES..], &[index]].concat()).as_bytes());
        (index < queries).then_some(Query { id, serial, registry_version })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use tallyproof_question::MAX_EXPRESSION_BYTES;
    use tallyproof_registry::{QuerierId, RelayId, StoreId};
    use tallyproof_sketch::AskOptions;

    use super::*;
    use crate::wire::{
        Definitions, Fill, Method, Order, PartId, Task, Turn, WitnessRequest, Work, fits,
        split_requests,
    };

    const SECRET: Secret = Bytes([1; 32]);
    const HINT: Hint = Hint::LONGEST;

    fn sweep(prompts: &[&Prompt]) -> Sweep {
        let serial = Serial { querier: QuerierId(0), boot: Bytes([0; 4]), number: 0 };
        let contents = Contents { prompts, hint: HINT, definitions: &Definitions::default() };
        Sweep::new(serial, 1, Bytes([2; 16]), contents, &SECRET)
    }

    /// Nothing is left to compress in it.
    fn noise(bytes: usize) -> String {
        let mut rng = SmallRng::seed_from_u64(bytes as u64);
        (0..bytes).map(|_| char::from(rng.random_range(0..128_u8))).collect()
    }

    #[test]
    fn the_longest_question_fits_and_comes_back_whole() {
        let (longest, other) = (noise(MAX_EXPRESSION_BYTES), noise(MAX_EXPRESSION_BYTES - 1));
        let (expression, group_by) = longest.split_at(300);
        let grouped = [group_by, ""]
            .map(|it| Prompt::new(expression, AskOptions::grouped_by(Some(it.into()))));
        let [longest, other, foreign] = [&*longest, &*other, "größe"].map(Prompt::from);
        assert!(!Sweep::can_carry(&[&longest, &other]));
        let errand = Prompt::with_errand("true", crate::Errand::Why([0; 16]));
        for prompt in [&longest, &grouped[0], &grouped[1], &foreign, &errand] {
            assert!(Sweep::can_carry(&[prompt]));
            let (texts, hint) = sweep(&[prompt]).decrypt(&SECRET).unwrap();
            assert_eq!((&texts[0].prompt, hint), (prompt, HINT));
        }
    }

    #[test]
    fn text_that_inflates_beyond_the_limit_is_neither_sent_nor_read() {
        let longest = Prompt::from(&*"x".repeat(MAX_EXPRESSION_BYTES));
        for (form, most) in [(Form::Plain, 10), (Form::Paged, 53)] {
            let mut fill = Fill::new(form);
            while fill.add(&longest) {}
            assert!(fill.len() <= most);
            for count in [most, most + 1] {
                let (prompts, definitions) = (&vec![&longest; count], &Definitions::default());
                let bytes = questions::encode(Contents { prompts, hint: HINT, definitions }, form);
                assert_eq!(questions::decode(&bytes, form).is_some(), count == most);
                assert_eq!(Sweep::can_carry(prompts), count == 10);
            }
        }
    }

    fn hashes(question: usize) -> Prompt {
        let hash = |n| format!("'{}' in files", blake3::hash(&[question as u8, n]));
        Prompt::from(&*Vec::from_iter((0..9).map(hash)).join(" || "))
    }

    #[test]
    fn whatever_fills_a_sweep_comes_back_whole_from_a_copy_and_is_about_as_long_as_was_thought() {
        let kinds: [fn(usize) -> Prompt; 4] = [
            hashes,
            |n| Prompt::from(&*format!("patch == '7.{n}' && '{}' in users", "ab".repeat(n % 40))),
            |n| Prompt::from(&*noise(500 + n)),
            |n| {
                Prompt::with_errand(format!("indicators['{n}']"), crate::Errand::Why([n as u8; 16]))
            },
        ];
        for (kind, form) in kinds.into_iter().flat_map(|it| [(it, Form::Plain), (it, Form::Paged)])
        {
            let (all, mut fill) = (Vec::from_iter((0..256).map(kind)), Fill::new(form));
            let taken = Vec::from_iter(all.iter().filter(|it| fill.add(it)));
            let sent = sweep(&taken).sign(&SecretKey::from_seed([3; 32]));
            let read = SignedSweep::from_copy(sent.id(), &sent.to_copy()).unwrap();
            let (texts, hint) = read.sweep.decrypt(&SECRET).unwrap();
            assert!(texts.iter().map(|it| &it.prompt).eq(taken) && hint == HINT);
            assert_eq!(read.sweep.form(), form);
            assert!(sent.pages().is_none_or(|it| it.text().len() < 3 * fill.bytes()));
        }
    }

    #[test]
    fn a_hash_in_a_paged_sweep_takes_little_more_than_its_bytes() {
        let volley = Vec::from_iter((0..20).map(hashes));
        let sent = sweep(&Vec::from_iter(&volley)).sign(&SecretKey::from_seed([3; 32]));
        assert!(sent.pages().unwrap().text().len() < 20 * 9 * 33);
    }

    #[test]
    fn to_an_older_agent_a_paged_sweep_is_one_question_that_fails() {
        let sent = sweep(&[&"true".into(); 200]).sign(&SecretKey::from_seed([3; 32]));
        let read: Sweep = postcard::from_bytes(&sent.bytes).unwrap();
        let (texts, hint) = read.decrypt(&SECRET).unwrap();
        assert_eq!((texts.len(), hint), (1, HINT));
        assert!(tallyproof_question::Question::compile(&texts[0].prompt.expression).is_err());
    }

    #[test]
    fn the_largest_orders_fit_beside_the_largest_sweep() {
        let mut sweep = sweep(&[&"true".into()]);
        sweep.questions = vec![0; questions::MAX_PACKED_BYTES];
        (sweep.serial.number, sweep.registry_version) = (u32::MAX, u32::MAX);
        let sweep =
            Sweep { term: u32::MAX, grouped: 1, ..sweep }.sign(&SecretKey::from_seed([3; 32]));
        let seats = (0..=255).step_by(2).collect();
        let requests =
            [(0, WitnessRequest { queries: u64::MAX.into(), token: Bytes([0; 8]) }); 256];
        let witnesses = split_requests(&requests, &sweep).map(|it| Work::Witnesses(it.into()));
        let receipts = Work::Receipts { expected: seats, absent: seats, method: Method::OverLan };
        for work in witnesses.chain([receipts]) {
            let part = PartId { store: StoreId(u32::MAX), number: u32::MAX };
            let task = Task { round: 0, part, turn: Turn::ALONE, copies: 1, last_copies: 1, work };
            let order = Order {
                route: [RelayId(u32::MAX); 3].into(),
                task,
                mac: [0; 8],
                pass: Some([0; 8]),
                more: More::default(),
            };
            assert!(fits(&order, sweep.bytes.len()));
        }
    }

    #[test]
    fn each_extension_of_a_sweep_is_read_whichever_others_it_has() {
        let key = SecretKey::from_seed([3; 32]);
        let extents = [None, Some(Extent { agents: 400_000, relays: 3000 })];
        for (grouped, extent) in [0, 8].into_iter().flat_map(|it| extents.map(|own| (it, own))) {
            let sent = Sweep { grouped, ..sweep(&[&"true".into()]) }.sign_with(extent, &key);
            let read = SignedSweep::parse(sent.id(), &sent.bytes).unwrap();
            assert_eq!((read.extent(), read.sweep), (extent, sent.sweep));
        }

        let more = More::default().with(99, &"later").with(GROUPED, &2_u8);
        let bytes = postcard::to_stdvec(&(sweep(&[&"true".into()]), more, Bytes([0; 64]))).unwrap();
        let id = Bytes::truncated(blake3::hash(&bytes).as_bytes());
        assert_eq!(SignedSweep::parse(id, &bytes).unwrap().sweep.grouped, 2);
    }

    #[test]
    fn an_idle_sweep_is_as_long_as_a_short_question_and_neither_shows() {
        let question = sweep(&[&"patch == '7.2' && 'X' in signatures".into()]).questions;
        assert_eq!(sweep(&[&"false".into()]).questions.len(), question.len());
        assert!(!question.windows(5).any(|window| window == b"patch"));
    }
}
