//! Takes names and versions out of paths and manifests.

use tallyproof_question::BEFORE_CLUES;

use super::Library;

/// No registry takes a longer name or version.
const MAX_WORD_BYTES: usize = 256;

/// A path's names, from its end.
pub fn names(path: &str) -> impl Iterator<Item = &str> {
    path.rsplit(['/', std::path::MAIN_SEPARATOR])
}

pub fn is_plausible(library: &Library) -> bool {
    let is_a_word =
        |it: &String| !it.is_empty() && it.len() <= MAX_WORD_BYTES && !it.contains(BEFORE_CLUES);
    is_a_word(&library.name) && library.version.iter().all(is_a_word)
}

/// The value of the first line that gives `key` one.
pub fn field<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    let pairs = text.lines().filter_map(|it| it.split_once([':', '=']));
    pairs.filter(|it| it.0.trim_end().eq_ignore_ascii_case(key)).map(|it| it.1.trim()).next()
}
