//! The registries that libraries come from, and how each spells names and orders versions.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// No real version is longer, and comparing one is paid for by its length.
const MAX_VERSION_BYTES: usize = 128;
/// What reading two versions takes, in the meter's steps.
pub(crate) const COMPARING_STEPS: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Ecosystem {
    Maven,
    Npm,
    PyPI,
    Go,
}

impl Ecosystem {
    pub const ALL: [Self; 4] = [Self::Maven, Self::Npm, Self::PyPI, Self::Go];
    /// As OSV has them.
    pub const NAMES: [&str; 4] = ["Maven", "npm", "PyPI", "Go"];

    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize]
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name))
    }

    /// A library's name as OSV has it.
    pub fn usual(self, name: &str) -> String {
        if self == Self::PyPI { folded(name) } else { name.into() }
    }

    /// Whether the two can name one library. Many jars do not say which group they are of.
    pub fn is_same(self, ours: &str, theirs: &str) -> bool {
        match (self, ours.split_once(':'), theirs.split_once(':')) {
            (Self::Maven, Some((_, artifact)), None) => artifact.eq_ignore_ascii_case(theirs),
            (Self::Maven, None, Some((_, artifact))) => artifact.eq_ignore_ascii_case(ours),
            (Self::PyPI, ..) => letters(ours).eq(letters(theirs)),
            _ => ours.eq_ignore_ascii_case(theirs),
        }
    }

    /// False if no library here can have this name.
    pub(crate) fn could_name(self, name: &str) -> bool {
        match self {
            Self::Maven => !name.contains(['/', '@']),
            Self::Npm => !name.contains(':') && (name.starts_with('@') || !name.contains('/')),
            Self::PyPI => !name.contains([':', '/', '@']),
            Self::Go => !name.contains([':', '@']),
        }
    }

    /// `None` if either is no version here.
    pub fn order(self, installed: &str, asked: &str) -> Option<Ordering> {
        let is_readable = |it: &&str| it.len() <= MAX_VERSION_BYTES && it.is_ascii();
        let [installed, asked] = [installed, asked].map(|it| Some(it).filter(is_readable));
        let (installed, asked) = (installed?, asked?);
        match self {
            Self::Maven => {
                maven_version::compare_version(&hyphenated(installed), &hyphenated(asked)).ok()
            }
            Self::Npm | Self::Go => Some(semantic(installed)?.cmp_precedence(&semantic(asked)?)),
            Self::PyPI => {
                let [installed, asked] = [installed, asked].map(str::parse::<pep440_rs::Version>);
                let (installed, asked) = (installed.ok()?, asked.ok()?);
                // As with pip, `2.1.0` covers the build `2.1.0+cpu`.
                let installed =
                    if asked.is_local() { installed } else { installed.without_local() };
                Some(installed.cmp(&asked))
            }
        }
    }
}

/// In lower case, with one hyphen for each run of `-`, `_` and `.`.
pub(crate) fn folded(name: &str) -> String {
    letters(name).collect()
}

fn letters(name: &str) -> impl Iterator<Item = char> {
    let all = name.chars().map(|it| if "_.".contains(it) { '-' } else { it.to_ascii_lowercase() });
    let mut last = '\0';
    all.filter(move |&it| std::mem::replace(&mut last, it) != '-' || it != '-')
}

/// Since 3.8.7, Maven orders `2.0.RC1` as `2.0-RC1`. The library has the order from before that.
fn hyphenated(version: &str) -> String {
    let is_before_a_qualifier = |rest: &str| {
        let after = rest.trim_start_matches(|it: char| it.is_ascii_alphabetic());
        after.len() < rest.len() && !after.starts_with(['.', '-'])
    };
    let letters = version.char_indices();
    letters
        .map(
            |(at, it)| {
                if it == '.' && is_before_a_qualifier(&version[at + 1..]) { '-' } else { it }
            },
        )
        .collect()
}

/// It may start with `v`, and leave out its last numbers.
fn semantic(text: &str) -> Option<semver::Version> {
    let text = text.trim_start_matches(['v', 'V']);
    let (numbers, rest) = text.split_at(text.find(['-', '+']).unwrap_or(text.len()));
    let zeros = ".0".repeat(2_usize.saturating_sub(numbers.matches('.').count()));
    [numbers, &zeros, rest].concat().parse().ok()
}
