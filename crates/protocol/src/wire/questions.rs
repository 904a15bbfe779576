//! What a sweep encrypts: the hint of content, the questions in DEFLATE (RFC 1951), the tags of
//! the indicators that they read, their errands, periods and lists, which are monitors' checks, and
//! zeros. A later field must read zeros as "none".
//!
//! Questions have most of their words in common. Their text goes to every store several times, so
//! its size decides both how many share a datagram and what each costs a narrow uplink.

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use tallyproof_registry::Bytes;
use tallyproof_sketch::{AskOptions, Fingerprints, ListVersion, Verdicts};

use super::{
    Line, Prompt,
    content::Hint,
    definitions::{Definitions, Tag, tagged_texts},
};

/// The whole is padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

/// Holds the longest question, and leaves a datagram room for an order.
pub const MAX_PACKED_BYTES: usize = 928;

/// Bounds what one sweep can make an agent inflate and compile.
const MAX_TEXT_BYTES: usize = 8 << 10;

/// These follow each question, and come before a `group_by` and a list's name. UTF-8 has none of
/// them, and they compress better than lengths would.
const END: u8 = 0xff;
const GROUP_BY: u8 = 0xfe;
const LIST: u8 = 0xfd;

const BEST_COMPRESSION: u8 = 9;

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
    /// How many of the queries, at the end, are monitors' checks.
    checks: u8,
    /// The pages that hold some questions' texts.
    pages: Vec<OnPage>,
}

#[derive(Serialize, Deserialize)]
struct Terms {
    query: u8,
    since_s: Option<u32>,
    /// Each list's version and digest. Its name is among the texts, where it compresses well.
    lists: Vec<(u32, Bytes<16>)>,
}

#[derive(Serialize, Deserialize)]
struct OnPage {
    page: Bytes<16>,
    /// Each query's position, and the number of its line.
    lines: Vec<(u8, u16)>,
}

impl OnPage {
    fn all(prompts: &[&Prompt]) -> Vec<Self> {
        let mut lines =
            Vec::from_iter((0..).zip(prompts).filter_map(|(at, it)| Some((at, it.line?))));
        lines.sort_by_key(|it| it.1.page.0);
        let on_page = |all: &[(u8, Line)]| Self {
            page: all[0].1.page,
            lines: all.iter().map(|&(at, line)| (at, line.number)).collect(),
        };
        lines.chunk_by(|a, b| a.1.page == b.1.page).map(on_page).collect()
    }

    fn line_of(&self, query: usize) -> Option<Line> {
        let &(_, number) = self.lines.iter().find(|it| usize::from(it.0) == query)?;
        Some(Line { page: self.page, number })
    }
}

impl Terms {
    fn of((query, Prompt { options, .. }): (u8, &&Prompt)) -> Option<Self> {
        let lists = Vec::from_iter(options.lists.iter().map(|it| (it.version, it.digest)));
        let since_s = options.since_s;
        (since_s.is_some() || !lists.is_empty()).then_some(Self { query, since_s, lists })
    }
}

/// One question of a sweep, decrypted.
#[derive(Clone, Debug, PartialEq)]
pub struct QuestionText {
    pub prompt: Prompt,
    /// Whether its errand is of a later release.
    pub has_unknown_errand: bool,
    /// Whether a monitor asks it.
    pub is_check: bool,
    /// For its `where` and its `group_by`, if they may read indicators.
    tags: [Option<Tag>; 2],
}

impl QuestionText {
    /// Whether the names in its `where`, and those in its `group_by`, stand for these definitions.
    pub fn means(&self, definitions: Option<&Definitions>) -> [bool; 2] {
        let wording = self.prompt.wording();
        let texts = [wording.expression, wording.group_by.unwrap_or_default()];
        [0, 1].map(|at| {
            self.tags[at].zip(definitions).is_none_or(|(tag, it)| it.tag(texts[at]) == tag)
        })
    }
}

/// Whether one sweep can carry all of these, whatever its hint.
pub fn fit(prompts: &[&Prompt]) -> bool {
    prompts.len() <= Verdicts::MAX_QUERIES
        && grouped(prompts) <= Fingerprints::MAX
        && text(prompts).len() <= MAX_TEXT_BYTES
        && pack(prompts, Hint::LONGEST, |_| Tag::default()).len() <= MAX_PACKED_BYTES
}

pub fn grouped(prompts: &[&Prompt]) -> usize {
    prompts.iter().filter(|it| it.options.needs_fingerprints()).count()
}

pub fn encode(Contents { prompts, hint, definitions }: Contents<'_>) -> Vec<u8> {
    pack(prompts, hint, |text| definitions.tag(text))
}

fn pack(prompts: &[&Prompt], hint: Hint, tag: impl Fn(&str) -> Tag) -> Vec<u8> {
    let errand =
        |(at, it): (u8, &&Prompt)| Some((at, postcard::to_stdvec(it.errand.as_ref()?).ok()?));
    let packed = Packed {
        hint,
        deflated: compress_to_vec(&text(prompts), BEST_COMPRESSION),
        tags: prompts
            .iter()
            .flat_map(|it| tagged_texts(&it.wording()))
            .flatten()
            .map(tag)
            .collect(),
        errands: (0..).zip(prompts).filter_map(errand).collect(),
        terms: (0..).zip(prompts).filter_map(Terms::of).collect(),
        checks: prompts.iter().rev().take_while(|it| it.check.is_some()).count() as u8,
        pages: OnPage::all(prompts),
    };
    let mut bytes = postcard::to_stdvec(&packed).expect("bytes always encode");
    bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES).max(2 * PADDING_BYTES), 0);
    bytes
}

pub fn decode(bytes: &[u8]) -> Option<(Vec<QuestionText>, Hint)> {
    let Packed { hint, deflated, tags, errands, terms, checks, pages } =
        postcard::from_bytes(bytes).ok()?;
    let (text, mut tags) =
        (decompress_to_vec_with_limit(&deflated, MAX_TEXT_BYTES).ok()?, tags.into_iter());
    let first_check = text.iter().filter(|&&it| it == END).count().checked_sub(checks.into())?;
    let question = |(at, bytes): (usize, &[u8])| {
        let mut names = bytes.split(|&it| it == LIST);
        let mut texts =
            names.next()?.splitn(2, |&it| it == GROUP_BY).map(|it| String::from_utf8(it.into()));
        let (expression, group_by) = (texts.next()?.ok()?, texts.next().transpose().ok()?);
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
            group_by,
            since_s: terms.and_then(|it| it.since_s),
            lists,
            patience: None,
        };
        let line = pages.iter().find_map(|it| it.line_of(at));
        let prompt = Prompt { expression, options, errand, line, check: None };
        let tags = tagged_texts(&prompt.wording()).map(|text| text.and_then(|_| tags.next()));
        Some(QuestionText { prompt, has_unknown_errand, is_check: at >= first_check, tags })
    };
    let questions = text.strip_suffix(&[END])?.split(|&it| it == END).enumerate().map(question);
    Some((questions.collect::<Option<_>>()?, hint))
}

fn text(prompts: &[&Prompt]) -> Vec<u8> {
    let mut text = Vec::new();
    for Prompt { expression, options, line, .. } in prompts {
        text.extend(expression.bytes().filter(|_| line.is_none()));
        if let Some(group_by) = &options.group_by {
            text.push(GROUP_BY);
            text.extend(group_by.as_bytes());
        }
        for list in &options.lists {
            text.push(LIST);
            text.extend(list.name.as_bytes());
        }
        text.push(END);
    }
    text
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
        let bytes = pack(&prompts.each_ref(), Default::default(), |_| Tag::default());
        assert!(decode(&bytes).unwrap().0.into_iter().map(|it| it.prompt).eq(prompts));
    }

    #[test]
    fn an_errand_of_a_later_release_spoils_only_its_own_question() {
        let errand = Prompt::with_errand("true", crate::Errand::Why([0; 16]));
        let prompts = [&errand, &errand, &"true // why".into()];
        let bytes = pack(&prompts, Hint::default(), |_| Tag::default());
        let mut packed: Packed = postcard::from_bytes(&bytes).unwrap();
        packed.errands[0].1 = vec![100, 1, 2];
        let (texts, _) = decode(&postcard::to_stdvec(&(packed, "a new field")).unwrap()).unwrap();
        assert_eq!(
            Vec::from_iter(texts.iter().map(|it| it.has_unknown_errand)),
            [true, false, false]
        );
        assert_eq!([&texts[1].prompt, &texts[2].prompt], prompts[1..]);
    }
}
