//! How many questions one sweep takes.

use tallyproof_question::HEX_RUN;
use tallyproof_sketch::{Fingerprints, Verdicts};

use super::{
    Prompt,
    questions::{self, MAX_PACKED_BYTES},
};

/// The widest kind of sweep that the fleet's agents can read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Form {
    /// Its questions are in the datagram that names it. Every agent reads this.
    #[default]
    Plain,
    /// Its questions may come apart from it, in pages.
    Paged,
}

impl Form {
    pub const fn max_queries(self) -> usize {
        match self {
            Self::Plain => Verdicts::FIRST,
            Self::Paged => Verdicts::MAX_QUERIES,
        }
    }

    /// Of packed text. Each host that is on no LAN needs all of it over its store's uplink.
    pub const fn max_bytes(self) -> usize {
        match self {
            Self::Plain => MAX_PACKED_BYTES,
            Self::Paged => 12 << 10,
        }
    }

    /// Bounds what one sweep can make an agent inflate and compile.
    pub(super) const fn max_text_bytes(self) -> usize {
        match self {
            Self::Plain => 8 << 10,
            Self::Paged => 40 << 10,
        }
    }
}

/// The prompts that have been chosen for one sweep so far.
pub struct Fill<'a> {
    form: Form,
    prompts: Vec<&'a Prompt>,
    size: Size,
}

#[derive(Clone, Copy, Default)]
struct Size {
    grouped: usize,
    /// No fewer than it takes uncompressed.
    most_bytes: usize,
    likely_bytes: usize,
}

impl<'a> Fill<'a> {
    pub fn new(form: Form) -> Self {
        Self { form, prompts: Vec::new(), size: Size::default() }
    }

    /// Returns false, and changes nothing, if it does not fit. Only a plain sweep that may be full is
    /// compressed to find that out.
    pub fn add(&mut self, prompt: &'a Prompt) -> bool {
        let size = Size {
            grouped: self.size.grouped + usize::from(prompt.options.needs_fingerprints()),
            most_bytes: self.size.most_bytes + questions::most_bytes(prompt),
            likely_bytes: self.size.likely_bytes + Self::weight(prompt),
        };
        self.prompts.push(prompt);
        let has_room = self.prompts.len() <= self.form.max_queries()
            && size.grouped <= Fingerprints::MAX
            && match self.form {
                Form::Plain => {
                    size.most_bytes + questions::FIXED_BYTES <= MAX_PACKED_BYTES
                        || questions::fit_plainly(&self.prompts)
                }
                Form::Paged => {
                    size.most_bytes <= self.form.max_text_bytes()
                        && size.likely_bytes <= self.form.max_bytes()
                }
            };
        match has_room {
            true => self.size = size,
            false => _ = self.prompts.pop(),
        }
        has_room
    }

    pub fn len(&self) -> usize {
        self.prompts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.prompts.is_empty()
    }

    /// About what they take when packed.
    pub fn bytes(&self) -> usize {
        self.size.likely_bytes
    }

    /// About what a prompt adds to a sweep. Hashes pack to a half, and words that other questions share
    /// to a third.
    pub fn weight(prompt: &Prompt) -> usize {
        let runs = prompt.expression.as_bytes().split(|it| !it.is_ascii_hexdigit());
        let hex: usize = runs.map(<[u8]>::len).filter(|&it| it >= HEX_RUN).sum();
        hex / 2 + (questions::most_bytes(prompt) - hex).div_ceil(3)
    }
}
