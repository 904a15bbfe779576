//! What a sweep encrypts: the indicator hint, the questions in DEFLATE (RFC 1951), the tags of
//! the indicators that they read, and zeros.
//!
//! Questions have most of their words in common. Their text goes to every store several times, so
//! its size decides both how many share a datagram and what each costs a narrow uplink.

use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};
use tallyproof_sketch::{Verdicts, Wording};

use super::definitions::{Definitions, Tag, tagged_texts};

/// The whole is padded to a multiple of this, and to at least twice this.
const PADDING_BYTES: usize = 32;

/// Holds the longest question, and leaves a datagram room for an order.
pub const MAX_PACKED_BYTES: usize = 928;

/// Bounds what one sweep can make an agent inflate and compile.
const MAX_TEXT_BYTES: usize = 8 << 10;

/// These follow each question, and come before a `group_by`. UTF-8 has neither, and they compress
/// better than lengths would.
const END: u8 = 0xff;
const GROUP_BY: u8 = 0xfe;

const BEST_COMPRESSION: u8 = 9;

/// Which indicator list is in force. The hint is encrypted with a sweep's questions, so relays
/// cannot see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndicatorHint {
    pub version: u32,
    /// An agent that is behind fetches the list at a random moment within this long.
    pub spread_s: u16,
}

/// One question of a sweep, decrypted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuestionText {
    expression: String,
    group_by: Option<String>,
    /// For each of those two that may read indicators. An older querier sends none.
    tags: [Option<Tag>; 2],
}

impl QuestionText {
    /// Whether the names in its `where`, and those in its `group_by`, stand for these definitions.
    pub fn means(&self, definitions: Option<&Definitions>) -> [bool; 2] {
        let texts = [&*self.expression, self.group_by.as_deref().unwrap_or_default()];
        [0, 1].map(|at| {
            self.tags[at].zip(definitions).is_none_or(|(tag, it)| it.tag(texts[at]) == tag)
        })
    }

    pub fn wording(&self) -> Wording<'_> {
        Wording { expression: &self.expression, group_by: self.group_by.as_deref() }
    }
}

/// Whether one sweep can carry all of these, whatever its hint.
pub fn fit(questions: &[Wording<'_>]) -> bool {
    let longest = IndicatorHint { version: u32::MAX, spread_s: u16::MAX };
    let tags = Vec::from_iter(questions.iter().flat_map(tagged_texts).flatten().map(|_| [0; 4]));
    questions.len() <= Verdicts::MAX_QUERIES
        && text(questions).len() <= MAX_TEXT_BYTES
        && encode(questions, longest, &tags).len() <= MAX_PACKED_BYTES
}

pub fn encode(questions: &[Wording<'_>], hint: IndicatorHint, tags: &[Tag]) -> Vec<u8> {
    let deflated = compress_to_vec(&text(questions), BEST_COMPRESSION);
    let mut bytes = postcard::to_stdvec(&(hint, deflated)).expect("bytes always encode");
    if !tags.is_empty() {
        bytes = postcard::to_extend(tags, bytes).expect("bytes always encode");
    }
    bytes.resize(bytes.len().next_multiple_of(PADDING_BYTES).max(2 * PADDING_BYTES), 0);
    bytes
}

pub fn decode(bytes: &[u8]) -> Option<(Vec<QuestionText>, IndicatorHint)> {
    let ((hint, deflated), rest) = postcard::take_from_bytes(bytes).ok()?;
    let mut tags = postcard::from_bytes::<Vec<Tag>>(rest).unwrap_or_default().into_iter();
    let text = decompress_to_vec_with_limit(deflated, MAX_TEXT_BYTES).ok()?;
    let question = |bytes: &[u8]| {
        let mut texts =
            bytes.splitn(2, |&it| it == GROUP_BY).map(|it| String::from_utf8(it.into()));
        let (expression, group_by) = (texts.next()?.ok()?, texts.next().transpose().ok()?);
        let wording = Wording { expression: &expression, group_by: group_by.as_deref() };
        let tags = tagged_texts(&wording).map(|text| text.and_then(|_| tags.next()));
        Some(QuestionText { expression, group_by, tags })
    };
    let questions = text.strip_suffix(&[END])?.split(|&it| it == END).map(question);
    Some((questions.collect::<Option<_>>()?, hint))
}

fn text(questions: &[Wording<'_>]) -> Vec<u8> {
    let mut text = Vec::new();
    for Wording { expression, group_by } in questions {
        text.extend(expression.as_bytes());
        if let Some(group_by) = group_by {
            text.push(GROUP_BY);
            text.extend(group_by.as_bytes());
        }
        text.push(END);
    }
    text
}
