//! The texts that stand for hashes in an [abridged](crate::abridged) question.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use crate::spelled::Spelled;
use crate::spelling::HEX_LENGTHS;

/// A stand-in has its fingerprint twice in each run of so many digits. Any that are left over stay.
pub const HEX_RUN: usize = 32;
const PRINT_DIGITS: usize = HEX_RUN / 2;

/// Nobody may know it before the question is sent, or they could make a text with a hash's fingerprint.
#[derive(Clone, Copy, Debug)]
pub struct PrintKey(pub [u8; 32]);

#[derive(Debug)]
pub(crate) struct StandIns {
    pub key: PrintKey,
    pub texts: Vec<String>,
}

/// What one evaluation has put back, by stand-in.
pub(crate) struct Restored {
    stand_ins: Arc<StandIns>,
    hashes: OnceCell<Box<[OnceCell<Box<Spelled>>]>>,
}

impl PrintKey {
    fn print(self, digits: &[u8]) -> [u8; PRINT_DIGITS] {
        let hex = blake3::keyed_hash(&self.0, digits).to_hex();
        *hex.as_bytes().first_chunk().expect("a digest is longer")
    }

    pub(crate) fn stand_in(self, hash: &str) -> String {
        let print = self.print(hash.as_bytes());
        let (covered, rest) = hash.split_at(hash.len() / HEX_RUN * HEX_RUN);
        print.into_iter().cycle().take(covered.len()).map(char::from).chain(rest.chars()).collect()
    }
}

impl Restored {
    pub fn new(stand_ins: Arc<StandIns>) -> Self {
        Self { stand_ins, hashes: OnceCell::new() }
    }

    pub fn all(&self) -> impl Iterator<Item = &Spelled> {
        self.hashes.get().into_iter().flatten().filter_map(|it| Some(&**it.get()?))
    }

    /// Which of the stand-ins this text is.
    pub fn position(&self, text: &[u8]) -> Option<usize> {
        is_stand_in(text)
            .then(|| self.stand_ins.texts.iter().position(|it| it.as_bytes() == text))?
    }

    /// The hash that this text stands for, if that has been put back.
    pub fn hash(&self, text: &[u8]) -> Option<&Spelled> {
        Some(self.hashes.get()?[self.position(text)?].get()?)
    }

    /// Puts these digits back for any stand-in that has their fingerprint, and says whether one has.
    pub fn try_hash(&self, digits: &[u8]) -> bool {
        let StandIns { key, texts } = &*self.stand_ins;
        if texts.iter().all(|it| it.len() != digits.len()) {
            return false;
        }
        let (print, mut is_found) = (key.print(digits), false);
        for (at, text) in texts.iter().enumerate().filter(|it| it.1.as_bytes().starts_with(&print))
        {
            let hash = str::from_utf8(digits).unwrap_or_default();
            if key.stand_in(hash) == *text {
                let all =
                    self.hashes.get_or_init(|| texts.iter().map(|_| OnceCell::new()).collect());
                all[at].get_or_init(|| Spelled::new(hash).into());
                is_found = true;
            }
        }
        is_found
    }
}

pub fn is_digit(byte: &u8) -> bool {
    matches!(byte, b'0'..=b'9' | b'a'..=b'f')
}

/// Where the text has just as many digits in a row as some hash does.
pub fn runs(text: &[u8]) -> impl Iterator<Item = Range<usize>> + Clone {
    let chunks = text.chunk_by(|a, b| is_digit(a) == is_digit(b));
    let all = chunks.scan(0, |end, it| Some(std::mem::replace(end, *end + it.len())..*end));
    all.filter(move |it| {
        it.len() >= HEX_RUN && HEX_LENGTHS.contains(&it.len()) && is_digit(&text[it.start])
    })
}

pub fn is_stand_in(text: &[u8]) -> bool {
    text.len() >= HEX_RUN && text[..PRINT_DIGITS] == text[PRINT_DIGITS..HEX_RUN]
}
