//! What a sweep encrypts: the hint of content, the questions in DEFLATE (RFC 1951), the tags of
//! the indicators that they read, their errands, periods and lists, extensions, and zeros.
//!
//! Questions have most of their words in common. Their text goes to every store several times, so
//! its size decides both how many share a datagram and what each costs a narrow uplink.

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use tallyproof_question::{HEX_RUN, PrintKey};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{AskOptions, Fingerprints, ListVersion, QueryMask};

use super::{
    Form, More, Prompt,
    content::Hint,
    definitions::{Definitions, Tag, has_tag},
};

/// The whole is padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

/// Holds the longest question, and leaves a datagram room for an order.
pub const MAX_PACKED_BYTES: usize = 928;

/// The most that the hint, the lengths, DEFLATE and the padding add to the questions.
pub const FIXED_BYTES: usize = 128;

/// These follow each question, and come before a list's name. UTF-8 has neither,
/// and they compress better than lengths would.
const END: u8 = 0xff;
const LIST: u8 = 0xfd;

/// In a paged sweep, this stands for the next [`HEX_RUN`] digits of the hashes.
const HEX: u8 = 0xfe;

/// In a brief, these stand for half as many twice over, and for the same digits as last time.
const TWICE: u8 = 0xfc;
const AGAIN: u8 = 0xfb;

/// The extension that has each [`GroupBy`]. An agent that skips it answers the plain question.
const GROUP_BY: u8 = 1;

/// The extension that has the hashes as bytes, in DEFLATE in case questions share some.
const HASHES: u8 = 2;

/// The extension of a brief that says which questions are abridged.
const ABRIDGED: u8 = 3;

const BEST_COMPRESSION: u8 = 9;

/// For each abridged query, where its hashes are in the whole text.
pub type Places = Vec<(u8, std::ops::Range<u16>)>;

/// How a text is packed.
#[derive(Clone, Copy)]
enum Packing {
    Plain,
    Paged,
    /// Its hashes are not compressed, so that relays can cut each query's out.
    BeforeBrief,
    Brief(QueryMask),
}

/// All that a sweep tells the agents, and hides from the relays.
#[derive(Clone, Copy)]
pub struct Contents<'a> {
    pub prompts: &'a [&'a Prompt],
    pub hint: Hint,
    pub definitions: &'a Definitions,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    hint: Hint,
    deflated: Vec<u8>,
    tags: Vec<Tag>,
    /// By the query's position. Each is encoded apart, so that an unknown one spoils no other.
    errands: Vec<(u8, Vec<u8>)>,
    /// Only of the queries that have a period or a list.
    terms: Vec<Terms>,
}

#[derive(Serialize, Deserialize)]
struct GroupBy<'a> {
    query: u8,
    text: &'a str,
    tag: Option<Tag>,
}

#[derive(Serialize, Deserialize)]
struct Terms {
    query: u8,
    since_s: Option<u32>,
    /// Each list's version and digest. Its name is among the texts, where it compresses well.
    lists: Vec<(u32, Bytes<16>)>,
}

impl Terms {
    fn of((query, Prompt { options, .. }): (u8, &&Prompt)) -> Option<Self> {
        let lists = Vec::from_iter(options.lists.iter().map(|it| (it.version, it.digest)));
        let since_s = options.since_s;
        (since_s.is_some() || !lists.is_empty()).then_some(Self { query, since_s, lists })
    }
}

/// One question of a sweep, decrypted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuestionText {
    pub prompt: Prompt,
    /// Whether its errand is of a later release.
    pub has_unknown_errand: bool,
    /// Whether its expression has stand-ins for hashes.
    pub is_abridged: bool,
    /// For its `where` and its `group_by`, if they may read indicators.
    tags: [Option<Tag>; 2],
}

impl QuestionText {
    /// Whether the names in its `where` stand for these definitions.
    pub fn means(&self, definitions: Option<&Definitions>) -> bool {
        self.tags[0].zip(definitions).is_none_or(|(tag, it)| it.tag(&self.prompt.expression) == tag)
    }

    /// The same for its `group_by`.
    pub fn groups_by(&self, definitions: Option<&Definitions>) -> bool {
        let text = self.prompt.wording().group_by.unwrap_or_default();
        self.tags[1].zip(definitions).is_none_or(|(tag, it)| it.tag(text) == tag)
    }
}

/// Whether a plain sweep can carry all of these, whatever its hint.
pub fn fit_plainly(prompts: &[&Prompt]) -> bool {
    prompts.len() <= Form::Plain.max_queries()
        && grouped(prompts) <= Fingerprints::MAX
        && text(prompts).len() <= Form::Plain.max_text_bytes()
        && pack(prompts, Hint::LONGEST, |_| Tag::default(), Packing::Plain).len()
            <= MAX_PACKED_BYTES
}

/// No fewer than a prompt takes uncompressed, with its separators, tags and positions.
pub fn most_bytes(prompt: &Prompt) -> usize {
    let size = postcard::experimental::serialized_size(prompt).expect("prompts always encode");
    size + 2 * size_of::<Tag>() + 4
}

pub fn grouped(prompts: &[&Prompt]) -> usize {
    prompts.iter().filter(|it| it.options.needs_fingerprints()).count()
}

pub fn encode(Contents { prompts, hint, definitions }: Contents<'_>, form: Form) -> Vec<u8> {
    let packing = if form == Form::Plain { Packing::Plain } else { Packing::Paged };
    pack(prompts, hint, |text| definitions.tag(text), packing)
}

/// The whole text, the brief, and where the first has the hashes that the second lacks. `None` if no question
/// can be abridged.
pub fn encode_with_brief(
    contents: Contents<'_>,
    key: PrintKey,
) -> Option<(Vec<u8>, Vec<u8>, Places)> {
    let Contents { prompts, hint, definitions } = contents;
    let abridge = |it: &&Prompt| {
        let expression = it.errand.is_none().then(|| key.abridge(&it.expression))??;
        Some(Prompt::new(expression, it.options.clone()))
    };
    let short = Vec::from_iter(prompts.iter().map(abridge));
    let abridged: QueryMask =
        (0..=u8::MAX).zip(&short).filter(|it| it.1.is_some()).map(|it| it.0).collect();
    (!abridged.is_empty()).then_some(())?;
    let short = Vec::from_iter(short.iter().zip(prompts).map(|it| it.0.as_ref().unwrap_or(it.1)));
    let tag = |text: &str| definitions.tag(text);
    let whole = pack(prompts, hint, tag, Packing::BeforeBrief);
    let hashes = |text: &[u8]| take_out_hashes(text, false).1;
    let all = hashes(&text(prompts));
    let mut at = whole.windows(all.len()).position(|it| it == all)?;
    let mut places = Places::new();
    for (query, prompt) in (0..=u8::MAX).zip(prompts) {
        let end = (at + hashes(prompt.expression.as_bytes()).len()).try_into().ok()?;
        places.extend(abridged.contains(query).then_some((query, at as u16..end)));
        at += hashes(&text(&[prompt])).len();
    }
    Some((whole, pack(&short, hint, tag, Packing::Brief(abridged)), places))
}

/// The expression that has these hashes where the abridged one has any.
pub fn unabridge(abridged: &str, hashes: &[u8]) -> Option<String> {
    String::from_utf8(put_back_hashes(&take_out_hashes(abridged.as_bytes(), false).0, hashes)?).ok()
}

fn pack(prompts: &[&Prompt], hint: Hint, tag: impl Fn(&str) -> Tag, packing: Packing) -> Vec<u8> {
    let errand =
        |(at, it): (u8, &&Prompt)| Some((at, postcard::to_stdvec(it.errand.as_ref()?).ok()?));
    let tag_of = |text: &str| has_tag(text).then(|| tag(text));
    let group_by = Vec::from_iter((0..=u8::MAX).zip(prompts).filter_map(|(query, it)| {
        it.options.asked_group_by().map(|text| GroupBy { query, text, tag: tag_of(text) })
    }));
    let more = More::default().with_any(GROUP_BY, Some(group_by).filter(|it| !it.is_empty()));
    let abridged = if let Packing::Brief(it) = packing { Some(it) } else { None };
    let (text, hashes) = match packing {
        Packing::Plain => (text(prompts), Vec::new()),
        _ => take_out_hashes(&text(prompts), abridged.is_some()),
    };
    let level = if let Packing::BeforeBrief = packing { 0 } else { BEST_COMPRESSION };
    let hashes = (!hashes.is_empty()).then(|| compress_to_vec(&hashes, level));
    let more = more.with_any(HASHES, hashes).with_any(ABRIDGED, abridged);
    let packed = Packed {
        hint,
        deflated: compress_to_vec(&text, BEST_COMPRESSION),
        tags: prompts.iter().filter_map(|it| tag_of(&it.expression)).collect(),
        errands: (0..=u8::MAX).zip(prompts).filter_map(errand).collect(),
        terms: (0..=u8::MAX).zip(prompts).filter_map(Terms::of).collect(),
    };
    let mut bytes = postcard::to_stdvec(&(packed, more)).expect("bytes always encode");
    bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES).max(2 * PADDING_BYTES), 0);
    bytes
}

pub fn decode(bytes: &[u8], form: Form) -> Option<(Vec<QuestionText>, Hint)> {
    let (Packed { hint, deflated, tags, errands, terms }, more) = More::after(bytes)?;
    let group_by: Vec<GroupBy<'_>> = more.get(GROUP_BY).unwrap_or_default();
    let inflate = |bytes| decompress_to_vec_with_limit(bytes, form.max_text_bytes()).ok();
    let hashes = more.get(HASHES).map_or(Some(Vec::new()), inflate)?;
    let text = put_back_hashes(&inflate(&deflated)?, &hashes)?;
    (text.len() <= form.max_text_bytes()).then_some(())?;
    let (mut tags, abridged) =
        (tags.into_iter(), more.get::<QueryMask>(ABRIDGED).unwrap_or_default());
    let question = |(at, bytes): (usize, &[u8])| {
        let mut names = bytes.split(|&it| it == LIST);
        let expression = String::from_utf8(names.next()?.into()).ok()?;
        let group_by = group_by.iter().find(|it| usize::from(it.query) == at);
        let encoded = errands.iter().find(|it| usize::from(it.0) == at);
        let errand = encoded.and_then(|it| postcard::from_bytes(&it.1).ok());
        let has_unknown_errand = encoded.is_some() && errand.is_none();
        let terms = terms.iter().find(|it| usize::from(it.query) == at);
        let named = |&(version, digest)| {
            Some(ListVersion {
                name: String::from_utf8(names.next()?.into()).ok()?,
                version,
                digest,
            })
        };
        let lists = terms.iter().flat_map(|it| &it.lists).map(named).collect::<Option<_>>()?;
        let options = AskOptions {
            group_by: group_by.map(|it| it.text.into()),
            since_s: terms.and_then(|it| it.since_s),
            lists,
            patience: None,
        };
        let tag = has_tag(&expression).then(|| tags.next()).flatten();
        let prompt = Prompt { expression, options, errand };
        let tags = [tag, group_by.and_then(|it| it.tag)];
        let is_abridged = abridged.contains(at.try_into().ok()?);
        Some(QuestionText { prompt, has_unknown_errand, is_abridged, tags })
    };
    let questions = text.strip_suffix(&[END])?.split(|&it| it == END).enumerate().map(question);
    Some((questions.collect::<Option<_>>()?, hint))
}

fn text(prompts: &[&Prompt]) -> Vec<u8> {
    let mut text = Vec::new();
    for Prompt { expression, options, .. } in prompts {
        text.extend(expression.as_bytes());
        for list in &options.lists {
            text.push(LIST);
            text.extend(list.name.as_bytes());
        }
        text.push(END);
    }
    text
}

/// DEFLATE alone takes over a tenth more for them.
fn take_out_hashes(mut text: &[u8], is_brief: bool) -> (Vec<u8>, Vec<u8>) {
    let (mut words, mut hashes, mut last) = (Vec::new(), Vec::new(), &[][..]);
    let is_digit = |it: &u8| matches!(it, b'0'..=b'9' | b'a'..=b'f');
    while let Some(&next) = text.first() {
        let run = text.get(..HEX_RUN).filter(|it| it.iter().all(is_digit));
        let (word, digits) = match run.map(|it| (it, it.split_at(HEX_RUN / 2))) {
            None => (next, &[][..]),
            Some((run, _)) if is_brief && run == last => (AGAIN, &[][..]),
            Some((_, (first, second))) if is_brief && first == second => (TWICE, first),
            Some((run, _)) => (HEX, run),
        };
        hashes.extend(hex::decode(digits).unwrap_or_default());
        words.push(word);
        (last, text) = (run.unwrap_or(last), &text[run.map_or(1, <[u8]>::len)..]);
    }
    (words, hashes)
}

fn put_back_hashes(words: &[u8], mut hashes: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut run) = (Vec::new(), String::new());
    for &word in words {
        match word {
            HEX => run = hex::encode(hashes.split_off(..HEX_RUN / 2)?),
            TWICE => run = hex::encode(hashes.split_off(..HEX_RUN / 4)?).repeat(2),
            AGAIN => {}
            _ => {
                text.push(word);
                continue;
            }
        }
        text.extend(run.bytes());
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_question_keeps_its_own_period_and_lists() {
        let list = |name: &str, version| ListVersion {
            name: name.into(),
            version,
            digest: Bytes([version as u8; 16]),
        };
        let prompt = |group_by: Option<&str>, since_s, lists| {
            Prompt::new(
                "x in lists.a",
                AskOptions { group_by: group_by.map(Into::into), since_s, lists, patience: None },
            )
        };
        let prompts = [
            prompt(None, None, vec![list("a", 255)]),
            prompt(None, None, vec![]),
            prompt(Some("y in lists.b"), Some(0), vec![list("a", 253), list("b", 254)]),
            prompt(Some("y"), Some(604_800), vec![]),
        ];
        let bytes =
            pack(&prompts.each_ref(), Default::default(), |_| Tag::default(), Packing::Plain);
        assert!(decode(&bytes, Form::Plain).unwrap().0.into_iter().map(|it| it.prompt).eq(prompts));
    }

    #[test]
    fn an_agent_that_skips_the_extensions_reads_the_plain_questions_with_their_own_tags() {
        let by = |it: &str| AskOptions::grouped_by(Some(it.into()));
        let grouped = [
            Prompt::new("true", by("indicators['a']")),
            Prompt::new("indicators['bc']", by("store")),
        ];
        let plain = grouped.each_ref().map(|it| Prompt::from(&*it.expression));
        let [grouped, plain] = [grouped, plain].map(|all| {
            pack(&all.each_ref(), Hint::default(), |it| [it.len() as u8; 4], Packing::Plain)
        });
        let tags =
            Vec::from_iter(decode(&grouped, Form::Plain).unwrap().0.iter().map(|it| it.tags));
        assert_eq!(tags, [[None, Some([15; 4])], [Some([16; 4]), None]]);

        let known = postcard::to_stdvec(&postcard::from_bytes::<Packed>(&grouped).unwrap());
        assert_eq!(decode(&known.unwrap(), Form::Plain), decode(&plain, Form::Plain));
    }

    #[test]
    fn an_errand_of_a_later_release_spoils_only_its_own_question() {
        let errand = Prompt::with_errand("true", crate::Errand::Why([0; 16]));
        let prompts = [&errand, &errand, &"true // why".into()];
        let bytes = pack(&prompts, Hint::default(), |_| Tag::default(), Packing::Plain);
        let mut packed: Packed = postcard::from_bytes(&bytes).unwrap();
        packed.errands[0].1 = vec![100, 1, 2];
        let (texts, _) =
            decode(&postcard::to_stdvec(&(packed, "a new field")).unwrap(), Form::Plain).unwrap();
        assert_eq!(
            Vec::from_iter(texts.iter().map(|it| it.has_unknown_errand)),
            [true, false, false]
        );
        assert_eq!([&texts[1].prompt, &texts[2].prompt], prompts[1..]);
    }
}
