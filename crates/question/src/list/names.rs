//! The names that each origin's packages can have. An entry with another would be a certain no.

use super::Origin;
use crate::Ecosystem;
use crate::source_names::architectures;

impl Origin {
    pub fn could_name(&self, name: &str) -> bool {
        match self {
            Self::Library(Ecosystem::Maven) => name.splitn(2, ':').all(|it| is_word(it, "+")),
            Self::Library(Ecosystem::Npm) => {
                let scoped = name.strip_prefix('@').and_then(|it| it.split_once('/'));
                let (scope, name) = scoped.unwrap_or((name, name));
                is_word(scope, "~!$") && is_word(name, "~!$")
            }
            Self::Library(Ecosystem::PyPI) => is_word(name, ""),
            Self::Library(Ecosystem::Go) => name.split('/').all(|it| is_word(it, "~+")),
            Self::System(_) => is_word(without_architecture(name).unwrap_or(name), "~+"),
            Self::Any => {
                let all = Ecosystem::ALL.map(Self::Library).into_iter();
                all.chain([Self::System(String::new())]).any(|it| it.could_name(name))
            }
        }
    }

    /// Whether it ends as `libc6:amd64` does, and is not a group with an artifact such as `all`.
    pub fn has_architecture(name: &str) -> bool {
        let starts_a_label = |it: &str| it.starts_with(char::is_alphabetic);
        without_architecture(name).is_some_and(|it| !it.split('.').skip(1).any(starts_a_label))
    }

    /// As an entry has it.
    pub(super) fn usual(&self, name: &str) -> String {
        match (self, without_architecture(name)) {
            (Self::Library(ecosystem), _) => ecosystem.usual(name),
            (Self::System(_), Some(bare)) => bare.into(),
            (Self::Any, Some(bare)) if Self::has_architecture(name) => bare.into(),
            _ => name.into(),
        }
    }
}

fn without_architecture(name: &str) -> Option<&str> {
    let (bare, ending) = name.rsplit_once(':')?;
    architectures().any(|it| it == ending).then_some(bare)
}

/// A full stop at its end would be a sentence's.
fn is_word(text: &str, signs: &str) -> bool {
    let is_allowed =
        |it: char| it.is_ascii_alphanumeric() || "._-".contains(it) || signs.contains(it);
    !text.is_empty() && text.chars().all(is_allowed) && !text.ends_with('.')
}
