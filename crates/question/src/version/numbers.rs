//! The numbers at the start of a version.

use smallvec::{SmallVec, smallvec};

pub type Numbers = SmallVec<[u64; 6]>;

/// The numbers that `text` starts with, each after one of the `joints`, and what follows them.
pub fn numbers<'a>(text: &'a str, joints: &str) -> (Numbers, &'a str) {
    let (mut all, mut rest, mut next) = (smallvec![], text, Some(text));
    while let Some(text) = next
        && let (digits, after) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
        && let Ok(number) = digits.parse()
    {
        Numbers::push(&mut all, number);
        (rest, next) = (after, after.strip_prefix(|it| joints.contains(it)));
    }
    (all, rest)
}
